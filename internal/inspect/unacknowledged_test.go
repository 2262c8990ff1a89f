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

// One shard has flushed the record, and so never reads what the repair puts in its place.
func TestARepairThatShowsPartOfAnUnacknowledgedWriteReportsALoss(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		lane, err := n.Lanes.Open(t.Context(), commit.Ingest, nil)
		require.NoError(t, err)
		flushed := row(1)
		unflushed := row(200)
		committed := row(300)
		upload(n, lane.Lane, lane.Claim(), flushed, unflushed)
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

		plan := repair(t, n)
		require.Equal(t, []compacttest.Row{unflushed, committed}, n.Rows())
		require.Len(t, plan.Losses(), 1)
		require.Equal(t, "the writes of one flush", plan.Losses()[0].What)
		require.Contains(t, plan.Steps[0].Advice[0], "never acknowledged")
	})
}
