package repair_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/store/bucket"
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

// countedOnce returns the rows as a query counts them.
func countedOnce(n *compacttest.Node) []compacttest.Row { return slices.Compact(n.Rows()) }

func TestARepairThatShowsAnUnacknowledgedWriteShowsAllOfItAndReportsALoss(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		flushed := row(1)
		unflushed := row(200)
		committed := row(300)
		loseARecordThatOneShardHasFlushed(t, n, []compacttest.Row{flushed, unflushed}, committed)

		plan := mend(t, n)
		all := []compacttest.Row{flushed, unflushed, committed}
		require.Equal(t, all, countedOnce(n))
		require.Len(t, plan.Losses(), 1)
		require.Equal(t, "the writes of one flush", plan.Losses()[0].What)
		require.Contains(t, plan.Steps[0].Advice[0], "never acknowledged")

		n.Compact()
		n.Sweep()
		require.Equal(t, all, countedOnce(n))
		require.Empty(t, damaged(t, n))
	})
}

// fewPuts is a bucket that ends a context once it has taken so many puts.
type fewPuts struct {
	bucket.Bucket
	left *atomic.Int64
	kill func()
}

func (b fewPuts) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	left := b.left.Add(-1)
	if left <= 0 {
		defer b.kill()
	}
	if left < 0 {
		return "", context.Canceled
	}
	return b.Bucket.Put(ctx, key, data, cond)
}

func TestARepairThatIsKilledAtAnyPutShowsNoPartOfAnUnacknowledgedWrite(t *testing.T) {
	for puts, finished := int64(1), false; !finished; puts++ {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			all := []compacttest.Row{row(1), row(200), row(300)}
			loseARecordThatOneShardHasFlushed(t, n, all[:2], all[2])

			ctx, kill := context.WithCancel(t.Context())
			defer kill()
			dying := fewPuts{n.Stage, new(atomic.Int64), kill}
			dying.left.Store(puts)
			client := bucket.NewClient(dying, bucket.ClientOptions{NoHedging: true})
			defer client.Close()
			_, _ = repair.Run(ctx, client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
			synctest.Wait()
			finished = ctx.Err() == nil

			if len(damaged(t, n)) > 0 {
				mend(t, n)
			}
			require.Equal(t, all, countedOnce(n), puts)
		})
		require.False(t, t.Failed())
	}
}

func TestARepairWhoseOwnLaneIsFencedTakesAnother(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		all := []compacttest.Row{row(1), row(200), row(300)}
		loseARecordThatOneShardHasFlushed(t, n, all[:2], all[2])
		before := n.Keys(commit.LanesFolder)

		stall := n.HoldPuts(segment.Folder)
		var repairing sync.WaitGroup
		repairing.Go(func() { mend(t, n) })
		stall.Reached()
		opened := slices.DeleteFunc(n.Keys(commit.LanesFolder), func(key string) bool { return slices.Contains(before, key) })
		lane, _, _ := commit.ParseKey(commit.LanesFolder, opened[0])
		_, err := commit.Fence(t.Context(), n.Client, commit.ID{Lane: lane})
		require.NoError(t, err)
		stall.Release()
		repairing.Wait()
		require.Equal(t, all, countedOnce(n))
	})
}
