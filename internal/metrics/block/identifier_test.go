package block

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
	"pail/internal/signal/signaltest"
)

// drawSet returns labels that are often alike, and sometimes have a source.
func drawSet(random *rand.Rand) []byte {
	var pairs []series.Pair
	for _, name := range []string{"", "a", "ab", "b", "instance", "z"} {
		if random.IntN(4) > 0 {
			value := []string{"x", "x", "x", "xy", `x"`, "x\x00", "a value of more than sixteen bytes", "a value of more than that"}[random.IntN(8)]
			pairs = append(pairs, series.AppendPair(nil, []byte(name), []byte(value)))
		}
	}
	return series.AppendSet(nil, pairs)
}

func TestAnIdentifierAgreesWithHashingEveryPair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ids := identifier{keyer: keyer{hasher: signaltest.Hasher}}
	family := series.Family{Tenant: "a"}
	var set []byte
	for range 20_000 {
		if random.IntN(10) == 0 {
			family = series.Family{Tenant: []string{"a", "b"}[random.IntN(2)], Job: []string{"", "api"}[random.IntN(2)]}
		}
		set = append(set[:0], drawSet(random)...)
		jobKeys, id := ids.identify(&family, set)
		require.Equal(t, signaltest.Hasher.Service(family.Tenant, family.Job), jobKeys)
		require.Equal(t, series.StrandIDOf(set, signaltest.Hasher.Seed(family.Tenant)), id, "%s", set)
	}
}
