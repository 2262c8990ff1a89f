package block

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
)

func TestASeriesListAgreesWithAMapAndAPlainSort(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var l seriesList
	for range 200 {
		l.reset()
		numbers := map[string]int{}
		values := 1 << random.IntN(16)
		for range 1 << random.IntN(16) >> random.IntN(4) {
			pairs := series.SplitSet(nil, drawSet(random))
			if random.IntN(2) == 0 { // of which each is the beginning of the next, so the sort goes deep
				pairs = append(pairs, series.AppendPair(nil, []byte("zz"), fmt.Append(nil, strings.Repeat("7", random.IntN(100)), random.IntN(values))))
			}
			set := series.AppendSet(nil, pairs)
			if _, known := numbers[string(set)]; !known {
				numbers[string(set)] = len(numbers)
			}
			got := l.number(series.StrandIDOf(set, 1), random.IntN(len(numbers)+1), func() []series.Pair { return pairs })
			require.Equal(t, numbers[string(set)], got)
		}
		order, err := l.sorted(t.Context())
		require.NoError(t, err)
		var sets []string
		for _, item := range order {
			sets = append(sets, string(l.set(numberIn(item))))
		}
		require.Equal(t, slices.Sorted(maps.Keys(numbers)), sets)
	}
}
