package logql

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestASelectedQuantileIsThatOfASort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.OneOf(rapid.Float64Range(1, 100), rapid.SampledFrom([]float64{0, 1, 2, math.NaN(), math.Inf(1), math.Inf(-1)}))
		size := rapid.IntRange(1, 300).Draw(t, "size")
		values := rapid.SliceOfN(value, size, size).Draw(t, "values")
		sorted := slices.Sorted(slices.Values(values))
		for _, q := range []float64{0, 0.01, 0.5, 0.99, 1, rapid.Float64Range(0, 1).Draw(t, "q")} {
			rank, weight := math.Modf(q * float64(size-1))
			want := sorted[int(rank)]
			if weight > 0 {
				want = want*(1-weight) + sorted[int(rank)+1]*weight
			}
			got := quantile(q, slices.Clone(values))
			require.True(t, got == want || math.IsNaN(got) && math.IsNaN(want), "%v: got %v, want %v", q, got, want)
		}
	})
}
