package metrics

import (
	"math/rand/v2"
	"testing"

	"pail/internal/signal"
)

func TestAGraphOfLongAndShortDeltasEqualsItsInstants(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		var writes []signal.Write
		for end := int64(epoch - 6*60*minute); end < epoch; {
			start := end
			end += anyOf[int64](random, 10*minute, 20*minute, 20*minute, 31*minute, 40*minute, 60*minute)
			if random.IntN(8) > 0 {
				writes = append(writes, process{}.deltas(b.T, start, end, 1+random.Int64N(100)))
			}
		}
		b.deliver(random, writes)
		for _, function := range []string{"increase", "irate"} {
			for _, window := range []string{"21m", "35m", "65m", "2h"} {
				b.graph(function+"(jobs_total["+window+"])", epoch-4*60*minute, epoch, anyOf[int64](random, 7*minute, 20*minute, 50*minute))
			}
		}
	})
}

// The graph's first step believes the long deltas, and its second has only the short one.
func TestADeltaAfterLongOnesCountsInAGraphAsAtAnInstant(t *testing.T) {
	const from = epoch - 78*minute
	writes := []signal.Write{
		process{}.deltas(t, from-31*minute, from, 31),
		process{}.deltas(t, from, from+31*minute, 31),
		process{}.deltas(t, from+31*minute, from+60*minute, 29),
	}
	benchOf(t, writes).graph("increase(jobs_total[45m])", epoch-38*minute, epoch, 38*minute)
}
