package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact/compacttest"
	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestBugANodeThatSleptThroughManyTermsNoticesARollback(t *testing.T) {
	if known.Bug(t, "K2", `the store contradicts its checkpoint" in chain but got nil`) {
		return
	}
	withNode(t, func(t *testing.T, sleeper *compacttest.Node) {
		putBack := backUpCatalog(sleeper)
		sleeper.Checkpoint()
		putBack()
		for seed := range uint64(40) {
			compacttest.Start(t, sleeper.Bucket, 2+seed).Checkpoint()
		}
		_, err := sleeper.Catalog.Refresh(t.Context())
		require.ErrorIs(t, err, catalog.ErrStale)
	})
}

func TestBugARebuildFromTheBucketAloneBringsBackNoExpiredRow(t *testing.T) {
	if known.Bug(t, "tools-15", `Should be empty, but was \[\{default`) {
		return
	}
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		keepFor(t, n, time.Second)
		n.Write(row(1))
		n.Compact()
		time.Sleep(20 * time.Second)
		n.Checkpoint()
		n.Merge()
		n.Checkpoint()
		require.Empty(t, n.Rows(), "before the repair")
		erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
		mend(t, n)
		require.Empty(t, n.Rows())
	})
}

func TestBugALiftThatOnlyAnEarlierReleaseHasSeenOutlastsABackup(t *testing.T) {
	if known.Bug(t, "lifts-3", `Should be empty, but was \[\{\{default`) {
		return
	}
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, _ := liftAndWrite(t, n)
		backup.copyOver(n)
		tryRepair(t, n)
		require.Empty(t, compacttest.Start(t, n.Bucket, 2).Refresh().Deletions.Standing)
	})
}

func TestBugTheNoteOfALiftIsSweptAtLast(t *testing.T) {
	if known.Bug(t, "lifts-6", `Should be empty, but was \[lifts/0000000000000002\]`) {
		return
	}
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		for range 400 {
			time.Sleep(day)
			n.Checkpoint()
		}
		n.Sweep()
		require.Empty(t, n.Keys(catalog.LiftsFolder))
	})
}
