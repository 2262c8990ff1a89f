package repair_test

import (
	"context"
	"math/rand/v2"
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

// loseManyUnprovenRecords is loseARecordThatOneShardHasFlushed for every record of some lanes. It returns all the rows.
func loseManyUnprovenRecords(t *testing.T, n *compacttest.Node, lanes, recordsEach int) (all []compacttest.Row) {
	var lost []string
	for range lanes {
		lane, err := n.Lanes.Open(t.Context(), commit.Ingest, nil)
		require.NoError(t, err)
		for range recordsEach {
			i := uint64(len(lost))
			rows := []compacttest.Row{row(i), row(10_000 + i), row(20_000 + i)}
			all = append(all, rows...)
			abandoned := lane.Claim()
			upload(n, lane.Lane, abandoned, rows[:2]...)
			claim := lane.Claim()
			id, err := claim.Commit(t.Context(), upload(n, lane.Lane, claim, rows[2]), nil)
			require.NoError(t, err)
			abandoned.Abandon()
			lost = append(lost, id.Key())
		}
	}
	synctest.Wait()
	n.Checkpoint(func(next *catalog.Checkpoint) { next.Split(compacttest.Kind, 10_000) })
	n.Propose(catalog.Proposal{Kind: compacttest.Kind, Keys: keys.Range{Hi: 9_999}, To: n.Refresh().Epoch})
	require.Empty(t, n.Checkpoint())
	for _, key := range n.Keys(segment.Folder) {
		if _, ok := commit.DecodeCorrection(n.Object(key)); ok {
			lost = append(lost, key)
		}
	}
	erase(t, n, lost...)
	return all
}

func requireAllOnceAndSound(t *testing.T, n *compacttest.Node, all []compacttest.Row) {
	require.ElementsMatch(t, all, countedOnce(n))
	n.Compact()
	n.Sweep()
	require.ElementsMatch(t, all, countedOnce(n))
	require.Empty(t, damaged(t, n))
}

func TestARepairOfManyUnprovenRecordsShowsAllTheirRows(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		all := loseManyUnprovenRecords(t, n, 5, 12)
		mend(t, n)
		requireAllOnceAndSound(t, n, all)
	})
}

// repairUntilKilled is a repair that dies after so many puts.
func repairUntilKilled(t *testing.T, n *compacttest.Node, puts int64) {
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	dying := fewPuts{n.Stage, new(atomic.Int64), kill}
	dying.left.Store(puts)
	client := bucket.NewClient(dying, bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	_, _ = repair.Run(ctx, client, repair.Options{Apply: true, Signals: signals, Random: rand.Uint64})
}

func TestTwoRepairsAtOnceThatAreKilledShowNoPartOfAnUnacknowledgedWrite(t *testing.T) {
	for puts := range int64(20) {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			all := loseManyUnprovenRecords(t, n, 2, 2)
			var both sync.WaitGroup
			both.Go(func() { repairUntilKilled(t, n, 1+puts) })
			both.Go(func() { repairUntilKilled(t, n, 1+2*puts) })
			both.Wait()
			synctest.Wait()
			if len(damaged(t, n)) > 0 {
				mend(t, n)
			}
			requireAllOnceAndSound(t, n, all)
		})
	}
}
