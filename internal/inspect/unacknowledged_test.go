package inspect_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/known"
)

// upload puts a labelled segment of some rows, and returns the entry by which its claim may commit it.
func upload(n *compacttest.Node, lane commit.LaneID, claim *commit.Claim, rows ...compacttest.Row) (entry []byte) {
	object, sections := segment.Build(compacttest.SliceOf(rows...))
	index := segment.Index{Sections: sections}
	object = segment.Labelled(object, index.Outline(object), claim.Forecast())
	index.Number = claim.Number()
	n.Plant(segment.ID{Lane: lane, Number: index.Number}.Key(), object)
	return index.Encode()
}

// loseARecordThatOneShardHasFlushed leaves an unacknowledged upload, and a commit whose record is gone, with the
// correction that tells the two apart. The shard of the keys below 100 never reads what a repair puts in its place.
func loseARecordThatOneShardHasFlushed(t *testing.T, n *compacttest.Node, unacknowledged []compacttest.Row, committed compacttest.Row) {
	lane, err := n.Lanes.Open(t.Context(), commit.Ingest, nil)
	require.NoError(t, err)
	upload(n, lane.Lane, lane.Claim(), unacknowledged...)
	claim := lane.Claim()
	id, err := claim.Commit(t.Context(), upload(n, lane.Lane, claim, committed), nil)
	require.NoError(t, err)
	synctest.Wait()
	n.Checkpoint(func(next *catalog.Checkpoint) { next.Split(compacttest.Kind, 100) })
	n.Propose(catalog.Proposal{Kind: compacttest.Kind, Keys: keys.Range{Hi: 99}, To: n.Refresh().Epoch})
	require.Empty(t, n.Checkpoint())
	correction := segment.ID{Lane: lane.Lane, Number: 2}
	require.Contains(t, n.Keys(segment.Folder), correction.Key())
	erase(t, n, id.Key(), correction.Key())
}

func TestARepairThatShowsPartOfAnUnacknowledgedWriteReportsALoss(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		flushed := row(1)
		unflushed := row(200)
		committed := row(300)
		loseARecordThatOneShardHasFlushed(t, n, []compacttest.Row{flushed, unflushed}, committed)

		plan := repair(t, n)
		require.Equal(t, []compacttest.Row{unflushed, committed}, n.Rows())
		require.Len(t, plan.Losses(), 1)
		require.Equal(t, "the writes of one flush", plan.Losses()[0].What)
		require.Contains(t, plan.Steps[0].Advice[0], "never acknowledged")
	})
}

func TestBugARepairShowsAllOfAnUnacknowledgedWriteOrNone(t *testing.T) {
	if known.Bug(t, "WRI-22") {
		return
	}
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		unacknowledged := []compacttest.Row{row(1), row(200)}
		committed := row(300)
		loseARecordThatOneShardHasFlushed(t, n, unacknowledged, committed)

		repair(t, n)
		require.Contains(t, [][]compacttest.Row{{committed}, append(unacknowledged, committed)}, n.Rows())
	})
}
