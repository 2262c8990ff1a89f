package columns

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortNumbersAgreesWithAnySort(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var spare []uint64
	for range 300 {
		lowBits, mask := 12+r.IntN(52), r.Uint64()|r.Uint64()>>r.IntN(64)
		numbers := make([]uint64, r.IntN(1<<r.IntN(12)))
		for i := range numbers {
			numbers[i] = r.Uint64()&mask>>lowBits<<lowBits | uint64(i)
		}
		want := slices.Sorted(slices.Values(numbers))
		SortNumbers(numbers, &spare, lowBits)
		require.True(t, slices.Equal(want, numbers))
	}
}
