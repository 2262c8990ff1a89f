package repair_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/compact/compacttest"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestACopyThatShowsALiftOnlyInItsDeletionsBringsNoDeletedRowBack(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, kept := liftAndWrite(t, n)
		require.NoError(t, n.Catalog.CopyDeletions(t.Context(), n.Refresh()))
		backup.take(n, catalog.DeletionsKey).putBack(t, n)
		salvage(t, n)
		if n = compacttest.Start(t, n.Bucket, 2); len(n.Refresh().Deletions.Standing) == 0 {
			require.Equal(t, kept[:1], n.Rows())
		}
	})
}

func TestANoteThatAnEarlierReleaseIgnoredStopsNoUpgrade(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		early := snapshot{}.take(n, "")
		liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		early.take(n, catalog.LiftsFolder).putBack(t, n)
		require.NoError(t, compacttest.Connect(t, n.Bucket, 2).Join())
	})
}

func TestACopyAcrossALiftHidesTheDeletedRowsOfBlocksThatNoCheckpointNames(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		deleteTenant(t, n, "default")
		n.Sweep()
		copied := snapshot{}.take(n, "")
		n.Compact()
		copied.take(n, block.Folder)
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
		require.NoError(t, n.Catalog.CopyDeletions(t.Context(), n.Refresh()))
		copied.take(n, catalog.DeletionsKey).putBack(t, n)
		assert.Contains(t, textOf(t, salvage(t, n)), "stands though it may have been lifted")
		assert.Len(t, compacttest.Start(t, n.Bucket, 2).Refresh().Deletions.Standing, 1)
	})
}

func TestANoteIsHeldOnlyAgainstTheDeletionThatWasLifted(t *testing.T) {
	for _, namesake := range []bool{true, false} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Checkpoint()
			backup := snapshot{}.take(n, "")
			deleteTenant(t, n, "default")
			n.Checkpoint()
			if !namesake {
				backup.take(n, "")
			}
			time.Sleep(time.Minute)
			n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
			lift := catalog.Lift{Deletion: catalog.Deletion{ID: 1}, By: n.Refresh()}

			backup.putBack(t, n)
			old := compacttest.Start(t, n.Bucket, 2)
			if namesake {
				deleteTenant(t, old, "default")
			}
			old.Checkpoint()
			require.NoError(t, lift.Note(t.Context(), n.Client))
			assert.Equal(t, namesake, compacttest.Connect(t, n.Bucket, 3).Join() == nil)
		})
	}
}

func TestTheLineageOfAnUndoneRetentionStopsNoUpgrade(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		keepFor(t, n, 90*day)
		backup := snapshot{}.take(n, "")
		keepFor(t, n, 400*day)
		undone := snapshot{}.take(n, catalog.RetentionKey+"-lineage")
		backup.putBack(t, n)
		old := compacttest.Start(t, n.Bucket, 2)
		keepFor(t, old, 400*day)
		undone.copyOver(n) // as if a build without lineages had made that change
		time.Sleep(time.Minute)
		snapshot{catalog.RetentionKey: n.Object(catalog.RetentionKey)}.copyOver(n)
		require.NoError(t, compacttest.Connect(t, n.Bucket, 3).Join())
	})
}

// lateSpoiler spoils all blocks alike, once it has given some sound replies for them.
type lateSpoiler struct {
	bucket.Bucket
	sound atomic.Int64
}

func (b *lateSpoiler) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := b.Bucket.Get(ctx, key, opt)
	if err == nil && strings.HasPrefix(key, block.Folder) && b.sound.Add(-1) < 0 {
		object.Data = make([]byte, len(object.Data))
	}
	return object, err
}

func TestARestoredBlockThatWasReadSoundlyIsNotGivenUpDuringItsPurge(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, kept := liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		backup.copyOver(n)
		var target *bucket.Memory
		for sound, refused := int64(0), false; !refused; sound++ {
			link := &lateSpoiler{Bucket: n.Bucket}
			link.sound.Store(sound)
			target = bucket.NewMemory()
			_, err := trySalvage(t.Context(), t, link, target)
			require.Negative(t, link.sound.Load(), "the link never turned bad during the purge")
			refused = err != nil && strings.Contains(err.Error(), "nothing is given up")
		}
		assert.NotContains(t, textOf(t, salvageTo(t, n, target)), "LOSES: the block")
		assert.Equal(t, kept, slices.Compact(n.Rows()))
	})
}

func TestTwoSalvagesGiveUpTheSameRestoredBlock(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, _ := liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		backup.copyOver(n)
		flip(n, n.Keys(block.Folder)[0])
		plan, err := trySalvage(t.Context(), t, n.Bucket, bucket.NewMemory())
		require.NoError(t, err)
		require.Contains(t, textOf(t, plan), "LOSES: the block")
		assert.Equal(t, plan.Losses(), salvage(t, n).Losses())
	})
}

func TestARebuildDoesNotLiftADeletionByItsNamesakesNote(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Checkpoint()
		backup := snapshot{}.take(n, "")
		deleteTenant(t, n, "trial")
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
		require.NoError(t, catalog.Lift{Deletion: catalog.Deletion{ID: 1}, By: n.Refresh()}.Note(t.Context(), n.Client))
		backup.take(n, catalog.LiftsFolder).putBack(t, n)
		time.Sleep(time.Minute)
		n = compacttest.Start(t, n.Bucket, 2)
		deleteTenant(t, n, "default")
		erase(t, n, catalog.CheckpointKey)
		mend(t, n)
		assert.Len(t, n.Refresh().Deletions.Standing, 1)
	})
}

func TestAnUndatedDeletionIsLiftedOnlyByItsOwnNote(t *testing.T) {
	for _, lifted := range []string{"default", "namesake"} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			deleteTenant(t, n, "default")
			d := n.Refresh().Deletions.Standing[0]
			undated := wire.Format{Magic: "PailDeletions", Version: 1}.Seal(func(w *wire.Writer) {
				for _, number := range []uint64{1, 0, 0, 0, 1} { // the version, no lifts, and one deletion
					w.Uint(number)
				}
				d.Encode(w)
				w.Uint(d.ID)
				w.Int(0)
			})
			n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
			d.Tenant = lifted
			require.NoError(t, catalog.Lift{Deletion: d, By: n.Refresh()}.Note(t.Context(), n.Client))
			time.Sleep(time.Minute)
			n.Plant(catalog.DeletionsKey, undated)
			erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
			mend(t, n)
			assert.Equal(t, lifted == "default", len(n.Refresh().Deletions.Standing) == 0)
		})
	}
}

// salvagePagelessCopy salvages a bucket that has its objects from before a purge again, and has lost its pages since the lift.
func salvagePagelessCopy(t *testing.T, note func(*testing.T, *compacttest.Node, catalog.Deletion), alsoLost ...string) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		kept := []compacttest.Row{{Tenant: "other", Key: 2, Time: time.Now().UnixMilli()}}
		n.Write(row(1), kept[0])
		early := snapshot{}.take(n, "segments/", "commits/")
		n.Compact()
		early.take(n, block.Folder)
		deleteTenant(t, n, "default")
		n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Purged: 1}, kept)
		require.Empty(t, n.Checkpoint())
		n.Sweep()
		lifted := n.Refresh().Deletions.Standing[0]
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
		if note != nil {
			note(t, n, lifted)
		}
		for key := range uint64(60) { // enough epochs for a page
			kept = append(kept, row(10+key))
			n.Write(row(10 + key))
			n.Checkpoint()
		}
		n.Sweep()
		early.copyOver(n)
		erase(t, n, append(n.Keys(catalog.PagesFolder), alsoLost...)...)
		assert.Equal(t, note == nil, strings.Contains(textOf(t, salvage(t, n)), "their deleted rows show again"))
		n.Compact()
		assert.ElementsMatch(t, kept, slices.Compact(n.Rows()))
	})
}

func TestACopyThatLacksAPageBringsNoRowOfALiftedDeletionBack(t *testing.T) {
	ofTheLift := func(t *testing.T, n *compacttest.Node, d catalog.Deletion) {
		require.NoError(t, catalog.Lift{Deletion: d, By: n.Refresh()}.Note(t.Context(), n.Client))
	}
	ofAllLifts := func(t *testing.T, n *compacttest.Node, _ catalog.Deletion) { noteLifts(t, n) }
	for _, alsoLost := range [][]string{nil, {catalog.CheckpointKey}} {
		salvagePagelessCopy(t, ofTheLift, alsoLost...)
		salvagePagelessCopy(t, ofAllLifts, alsoLost...)
	}
}

func TestBugACopyThatLacksAPageAndTheNoteBringsNoRowOfALiftedDeletionBack(t *testing.T) {
	if known.Bug(t, "drills-3", `extra elements in list B`) {
		return
	}
	salvagePagelessCopy(t, nil)
}

func TestADeletionStandsAgainIfTheNoteOfItsLiftIsDamaged(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, _ := liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		backup.copyOver(n)
		flip(n, n.Keys(catalog.LiftsFolder)[0])
		assert.Contains(t, textOf(t, salvage(t, n)), "stands though it may have been lifted")
		assert.Len(t, n.Refresh().Deletions.Standing, 1)
	})
}

func TestASweptCommitIsNotMadeOfSegmentsFromBeforeAnEarlierLift(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		kept := []compacttest.Row{{Tenant: "other", Key: 3, Time: time.Now().UnixMilli()}}
		n.Write(kept[0])
		claim := n.Ingest.Claim()
		_, err := claim.Commit(t.Context(), upload(n, n.Ingest.Lane, claim, row(1)), nil)
		require.NoError(t, err)
		deleteTenant(t, n, "default")
		deleteTenant(t, n, "second")
		n.Sweep()
		kept = append(kept, compacttest.Row{Tenant: "other", Key: 4, Time: time.Now().UnixMilli()})
		n.Write(kept[1]) // no checkpoint counts this or the proposal, so the snapshot's looks recent
		n.Flush()
		early := snapshot{}.take(n, "")
		n.Checkpoint()
		for id := range uint64(2) {
			for key := range uint64(3) {
				kept = append(kept, compacttest.Row{Tenant: "other", Key: 10*(id+1) + key, Time: time.Now().UnixMilli()})
				n.Write(kept[len(kept)-1])
			}
			n.Compact()
			n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Purged: n.Refresh().Deletions.Version}, kept)
			require.Empty(t, n.Checkpoint())
			n.Sweep()
			lifted := n.Refresh().Deletions.Standing[0]
			n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(lifted.ID) })
			require.NoError(t, catalog.Lift{Deletion: lifted, By: n.Refresh()}.Note(t.Context(), n.Client))
		}
		kept = append(kept, compacttest.Row{Tenant: "other", Key: 30, Time: time.Now().UnixMilli()})
		n.Write(kept[len(kept)-1])
		n.Compact()
		n.Sweep()
		early.copyOver(n)
		salvage(t, n)
		require.Empty(t, n.Refresh().Deletions.Standing)
		assert.Equal(t, kept, slices.Compact(n.Rows()))
	})
}
