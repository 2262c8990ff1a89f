package commit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/store/commit"
)

var anyPositions = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) commit.Position {
	small := rapid.Uint64Range(0, 4)
	return commit.Position{Lane: commit.LaneID(small.Draw(t, "lane")), Next: small.Draw(t, "next"), Done: small.Draw(t, "done")}
}), 0, 6)

func TestFrontiersAreSetsOfCommits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		inA := anyPositions.Draw(t, "a")
		inB := anyPositions.Draw(t, "b")
		a := commit.NewFrontier(inA...)
		b := commit.NewFrontier(inB...)
		holds := func(positions []commit.Position, id commit.ID) bool {
			return slices.ContainsFunc(positions, func(p commit.Position) bool { return p.Lane == id.Lane && id.Seq < p.Next })
		}
		var onlyInA []commit.ID
		for lane := range commit.LaneID(6) {
			require.Equal(t, slices.ContainsFunc(inA, func(p commit.Position) bool { return p.Lane == lane }), a.Lists(lane))
			require.Equal(t, max(a.At(lane).Done, b.At(lane).Done), a.Join(b).At(lane).Done)
			for seq := range uint64(6) {
				id := commit.ID{Lane: lane, Seq: seq}
				require.Equal(t, holds(inA, id) || holds(inB, id), a.Join(b).Holds(id))
				require.Equal(t, holds(inA, id) && holds(inB, id), a.Meet(b).Holds(id))
				if holds(inA, id) && !holds(inB, id) {
					onlyInA = append(onlyInA, id)
				}
			}
		}
		require.Equal(t, onlyInA, slices.Collect(a.Since(b)))
		require.Equal(t, len(onlyInA) == 0, b.Covers(a))
		require.Equal(t, commit.NewFrontier(inA...), a, "a frontier is never changed")

		var w wire.Writer
		a.Encode(&w)
		r := wire.NewReader(w.B)
		require.True(t, slices.Equal(a, commit.DecodeFrontier(r)))
		require.NoError(t, r.Done())
	})
}

func TestAFrontierOutOfOrderIsNotDecoded(t *testing.T) {
	var w wire.Writer
	commit.Frontier{{Lane: 2}, {Lane: 1}}.Encode(&w)
	r := wire.NewReader(w.B)
	commit.DecodeFrontier(r)
	require.Error(t, r.Done())
}

func TestAKeySetHasTheBitsOfItsKeysAndNoOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const width = 1 << 58
		r := keys.One(rapid.Uint64().Draw(t, "one")).Hull(keys.One(^rapid.Uint64().Draw(t, "other")))
		for bit := range uint64(64) {
			part := keys.Range{Lo: bit * width, Hi: bit*width + width - 1}
			require.Equal(t, r.Overlaps(part), commit.KeySetOf(r)>>bit&1 == 1)
		}
	})
}
