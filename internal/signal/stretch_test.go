package signal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestStretchesMakeUpTheWholeHoweverItIsDivided(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pace := Pace{Rows: rapid.Int64Range(1, 1000).Draw(t, "rows"), Grain: 1000, PerMilli: rapid.SampledFrom([]int64{1, 1e6}).Draw(t, "unit")}
		ends := rapid.Map(rapid.SliceOfN(rapid.Int64(), 2, 2), func(ends []int64) Stretch { return Stretch{slices.Min(ends), slices.Max(ends)} })
		var blocks []Contents
		for _, s := range rapid.SliceOf(ends).Draw(t, "blocks") {
			blocks = append(blocks, Contents{MinTime: s.First, MaxTime: s.Last, Rows: 5000})
		}
		whole := ends.Draw(t, "whole")
		parts := pace.Divide(whole, blocks)
		for halved := 0; parts[0].First < parts[0].Last; halved++ {
			require.Less(t, halved, 200)
			early, late := pace.Halves(parts[0])
			parts = slices.Replace(parts, 0, 1, early, late)
		}
		next := whole.First
		for _, p := range parts {
			require.Equal(t, next, p.First)
			require.LessOrEqual(t, p.First, p.Last)
			next = p.Last + 1
		}
		require.Equal(t, whole.Last, next-1)
	})
}
