package metrics

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
)

func TestTheInstantRateOfDeltasThatBeginAtTheirFirstEventIsTrue(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += minute {
		writes = append(writes, process{}.deltas(t, end-second, end, 60))
	}
	require.EqualValues(t, 1, benchOf(t, writes).value("irate(jobs_total[5m])"))
}

func TestALoneDeltaWhoseStartIsFixedCountsAsInAGraph(t *testing.T) {
	var writes []signal.Write
	for _, ago := range []int64{37, 36, 35, 0} {
		writes = append(writes, process{}.deltas(t, long, epoch-ago*minute, 100))
	}
	b := benchOf(t, writes)
	require.EqualValues(t, 100, b.graph("increase(jobs_total[1m])", epoch-36*minute, epoch, 36*minute)[epoch])
	b.graph("irate(jobs_total[1m])", epoch-36*minute, epoch, 36*minute)
}

func TestHourlyDeltasHaveTheirTrueRateOrAWarning(t *testing.T) {
	const hour = 60 * minute
	var writes []signal.Write
	for end := int64(epoch - 8*hour); end <= epoch; end += hour {
		writes = append(writes, process{}.deltas(t, end-hour, end, 3600))
	}
	b := benchOf(t, writes)
	for _, text := range []string{"rate(jobs_total[2h])", "rate(jobs_total[150m])", "irate(jobs_total[3h])"} {
		b.requireSteady(text, 1, 1e-9, epoch-4*hour, epoch, 7*minute)
		b.graph(text, epoch-4*hour, epoch, 7*minute)
	}
	b.graph("rate(jobs_total[80m])", epoch-4*hour, epoch, 7*minute)
	require.Equal(t, []float64{3600}, b.warningOf("counts whole where it ends").values("increase(jobs_total[5m])", epoch))
}

func TestSparseDeltasThatGoThroughEitherServerOfAPairAllCount(t *testing.T) {
	var writes []signal.Write
	for _, at := range []int64{30, 50, 80, 100, 120, 150, 160, 170, 180, 220, 230, 250, 300, 320, 330, 340, 350, 390, 430, 460, 480, 530, 570} {
		replica := "a"
		if 155 <= at && at < 230 {
			replica = "b"
		}
		writes = append(writes, through(t, replica, begin+(at-10)*second, begin+at*second, 1))
	}
	require.Equal(t, []float64{23}, benchOf(t, writes).warningOf(ofTwoWays).values("increase(jobs_total[1h])", epoch))
}

func TestADeltaOverFailedScrapesCountsOnceBesideTheOtherServers(t *testing.T) {
	writes := []signal.Write{through(t, "a", begin+2*minute, begin+5*minute, 180)}
	for end := int64(begin + 10*second); end <= epoch; end += 10 * second {
		if writes = append(writes, through(t, "b", end-14*second, end-4*second, 10)); end <= begin+2*minute || end > begin+5*minute {
			writes = append(writes, through(t, "a", end-10*second, end, 10))
		}
	}
	b := benchOf(t, writes)
	require.Equal(t, []float64{600}, b.values("increase(jobs_total[1h])", epoch))
	first := b.graph(`sum(rate(jobs_total{prometheus_replica="a"}[1m]))`, begin+minute, epoch, 7*second)
	require.Equal(t, first, b.graph("rate(jobs_total[1m])", begin+minute, epoch, 7*second))
}

func TestEachDeltaOfOneSenderCountsOnceWhicheverWaysItTakes(t *testing.T) {
	eachHistory(t, func(b *bench, random *rand.Rand) {
		ways := anyOf(random, [][]string{{"a"}, {"b"}}, [][]string{{"a"}, {"b"}, {"a", "b"}}, [][]string{{"a"}, {"b"}, {"c"}, {"b", "c"}})
		var writes []signal.Write
		var total float64
		for end := int64(begin); end <= epoch; end += 10 * second * (1 + random.Int64N(3)) {
			count, length := 1+random.Int64N(100), anyOf[int64](random, second, 10*second)
			total += float64(count)
			for _, replica := range anyOf(random, ways...) {
				writes = append(writes, through(b, replica, end-length, end, count))
			}
		}
		b.deliver(random, writes)
		require.Equal(b, total, b.value("sum_over_time(jobs_total[1h])"))
		require.Equal(b, total, b.value("increase(jobs_total[1h])"))
		b.graph("increase(jobs_total[45s])", begin, epoch, 47*second)
	})
}

func TestAPairThatMakesItsOwnDeltasCountsOnceWithoutAWarning(t *testing.T) {
	for behind := int64(0); behind < 10*second; behind += 1250 {
		var writes []signal.Write
		for end := int64(begin + 10*second); end <= epoch; end += 10 * second {
			writes = append(writes, through(t, "a", end-10*second, end, 10), through(t, "b", end-10*second-behind, end-behind, 10))
		}
		require.Equal(t, []float64{600}, benchOf(t, writes).values("increase(jobs_total[1h])", epoch), behind)
	}
}

func TestAnAnswerWarnsIfAPairsDeltasMayBeTheSameEventsOrNot(t *testing.T) {
	const start = epoch - 2*minute
	for name, writes := range map[string][]signal.Write{
		"short ones by two clocks":        {through(t, "a", start, start+2*second, 10), through(t, "b", start+4*second, start+6*second, 10)},
		"different ones for one interval": {through(t, "a", start, start+minute, 1), through(t, "b", start, start+minute, 2)},
		"relayed ones that overlap": {
			through(t, "a", start-minute, start, 1), through(t, "b", start-minute, start, 1),
			through(t, "a", start, start+minute, 1), through(t, "b", start+second, start+61*second, 2),
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := benchOf(t, writes)
			b.everywhere(func() {
				require.Len(t, b.warningOf(ofTwoWays).values("sum(increase(jobs_total[5m]))", epoch), 1)
				require.Len(t, b.values("sum by (prometheus_replica) (increase(jobs_total[5m]))", epoch), 2)
			})
		})
	}
}

func TestASubqueryOfDeltasThatCannotBeRewrittenIsRefused(t *testing.T) {
	var writes []signal.Write
	for end := int64(begin); end <= epoch; end += 10 * second {
		writes = append(writes, process{}.deltas(t, end-10*second, end, 100))
	}
	b := benchOf(t, writes)
	b.everywhere(func() {
		for _, text := range []string{
			"rate((jobs_total > 5)[5m:10s])",
			"sum(increase(abs(jobs_total)[5m:10s]))",
			"rate(jobs_total[5m:10s] @ 1800000000) + irate((jobs_total @ 1800000000)[5m:10s])",
			`rate(sum({__name__=~"jobs_total|classic_count"})[5m:10s])`,
		} {
			_, err := evaluate(b.Context(), b.Scanner(tenant), text, epoch)
			require.ErrorContains(t, err, "apply the function to the selector", text)
		}
		require.Equal(t, []float64{100}, b.values("max_over_time((jobs_total > 5)[5m:10s])", epoch))
	})
}
