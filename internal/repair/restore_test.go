package repair_test

import (
	"context"
	"math"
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
	"pail/internal/inspect"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
)

// snapshot is a copy of some objects.
type snapshot map[string][]byte

func (s snapshot) take(n *compacttest.Node, prefixes ...string) snapshot {
	for _, prefix := range prefixes {
		for _, key := range n.Keys(prefix) {
			s[key] = n.Object(key)
		}
	}
	return s
}

func (s snapshot) putBack(t *testing.T, n *compacttest.Node) {
	erase(t, n, n.Keys("")...)
	for key, object := range s {
		n.Plant(key, object)
	}
}

// testify has a node find that the checkpoint has gone back, and store its own as the witness.
func testify(t *testing.T, n *compacttest.Node) {
	_, err := n.Catalog.Refresh(t.Context())
	assert.ErrorIs(t, err, catalog.ErrStale)
	assert.NoError(t, n.Catalog.Testify(t.Context()))
}

func textOf(t *testing.T, plan *repair.Plan) string {
	var text strings.Builder
	require.NoError(t, plan.WriteText(&text))
	return text.String()
}

func keepFor(t *testing.T, n *compacttest.Node, keep time.Duration) {
	_, err := inspect.SetSignalRetention(t.Context(), n.Client, compacttest.Kind, "", keep, n.Random)
	require.NoError(t, err)
	n.Refresh()
}

func expire(n *compacttest.Node) {
	for range 2 {
		time.Sleep(20 * time.Second)
		n.Compact()
	}
	n.Merge()
	n.Checkpoint()
	n.Sweep()
}

func deleteTenant(t *testing.T, n *compacttest.Node, tenant string) {
	n.Checkpoint(func(c *catalog.Checkpoint) {
		c.Deletions.Add(signal.Deletion{Tenant: tenant, Kind: signal.WholeTenant, Start: math.MinInt64, End: math.MaxInt64, Keys: keys.All})
	})
	require.NoError(t, n.Catalog.CopyDeletions(t.Context(), n.Refresh()))
}

func TestARestoreUndoesARetentionThatWasTooShort(t *testing.T) {
	for _, flushed := range []bool{true, false} {
		for _, putRight := range []bool{true, false} {
			withNode(t, func(t *testing.T, n *compacttest.Node) {
				n.Write(row(1))
				n.Compact()
				n.Write(row(2))
				if flushed {
					n.Compact()
				}
				before := snapshot{}.take(n, "")
				keepFor(t, n, time.Second)
				expire(n)
				require.Empty(t, n.Rows())
				if putRight {
					keepFor(t, n, 0)
				}

				before.putBack(t, n)
				testify(t, n)
				plan := salvage(t, n)
				expire(n)
				assert.Len(t, slices.Compact(n.Rows()), 2)
				assert.Equal(t, !putRight, strings.Contains(textOf(t, plan), "It becomes 30d."))
			})
		}
	}
}

func TestANodeThatSleptThroughARestoreBringsBackNoDeletion(t *testing.T) {
	withNode(t, func(t *testing.T, sleeper *compacttest.Node) {
		sleeper.Write(row(1))
		sleeper.Compact()
		before := snapshot{}.take(sleeper, "")
		deleteTenant(t, sleeper, "undone")
		deleteTenant(t, sleeper, "undone-too")
		before.putBack(t, sleeper)
		n := compacttest.Start(t, sleeper.Bucket, 2)
		deleteTenant(t, n, "meant")

		testify(t, sleeper)
		assert.Contains(t, textOf(t, salvage(t, n)), "has undone deletion 2 (all rows) of the tenant undone-too")
		deletions := n.Refresh().Deletions
		require.Len(t, deletions.Standing, 1)
		assert.Equal(t, "meant", deletions.Standing[0].Tenant)
		assert.Greater(t, deletions.Version, sleeper.Catalog.Current().Deletions.Version)
	})
}

func TestRepairNamesADeletionThatOutlastsACheckpointWhichWasPutBack(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		old := n.Object(catalog.CheckpointKey)
		deleteTenant(t, n, "default")
		n.Plant(catalog.CheckpointKey, old)
		testify(t, n)
		assert.Contains(t, textOf(t, salvage(t, n)), "LOSES: any restored rows of deletion 1")
		assert.Len(t, n.Refresh().Deletions.Standing, 1)
	})
}

func TestRepairNamesTheBlocksThatALiveCopyLacks(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1), row(2), row(3))
		copied := snapshot{}.take(n, block.Folder)
		n.Compact()
		n.Sweep()
		copied.take(n, "catalog/", "commits/", "lanes")
		restarted := compacttest.Start(t, n.Bucket, 2)
		restarted.Write(row(4))
		restarted.Compact()
		restarted.Sweep()
		copied.take(n, "segments/", catalog.StoreKey, catalog.WitnessKey).putBack(t, n)

		assert.Contains(t, textOf(t, salvage(t, n)), "LOSES: the block, 3 rows")
	})
}

func TestRepairFindsNoLossOnlyWhereACheckpointShowsThat(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		n.Sweep()
		erase(t, n, catalog.CheckpointKey)
		assert.Contains(t, textOf(t, mend(t, n)), "No loss")
		erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
		assert.NotContains(t, textOf(t, mend(t, n)), "No loss")
	})
}

func TestRepairWaitsForTheNodesBeforeItsFirstStep(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		n.Sweep()
		before := snapshot{}.take(n, "")
		n.Write(row(2))
		n.Checkpoint()
		before.putBack(t, n)
		erase(t, n, catalog.CheckpointKey)
		time.AfterFunc(9*time.Second, func() {
			_, _ = n.Catalog.Refresh(t.Context())
			assert.NoError(t, n.Catalog.Testify(t.Context()))
		})

		_, err := repair.Run(t.Context(), n.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random, Patience: repair.DefaultPatience})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		n.Write(row(3))
		n.Checkpoint()
		assert.Len(t, n.Rows(), 2)
	})
}

// badLink spoils what a sound bucket says of its blocks.
type badLink struct {
	bucket.Bucket
	// flips has each reply damaged in its own way.
	flips bool
	// emptyList is the number of the one listing that lacks its keys.
	emptyList   int64
	gets, lists atomic.Int64
}

func (b *badLink) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := b.Bucket.Get(ctx, key, opt)
	if err != nil || !strings.HasPrefix(key, block.Folder) {
		return object, err
	}
	if n := b.gets.Add(1); b.flips {
		object.Data = slices.Clone(object.Data)
		object.Data[int(n)%len(object.Data)] ^= 1
	}
	return object, nil
}

func (b *badLink) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	if prefix == block.Folder && b.lists.Add(1) == b.emptyList {
		return bucket.Page{}, nil
	}
	return b.Bucket.List(ctx, prefix, after)
}

func TestRepairKeepsABlockWhoseRepliesAreAllDamagedOnTheirWay(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		operator := compacttest.Connect(t, &badLink{Bucket: n.Bucket, flips: true}, 2)
		_, err := repair.Run(t.Context(), operator.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
		assert.ErrorIs(t, err, bucket.ErrSpoiltReply)
		assert.Len(t, n.Rows(), 1)
	})
}

func TestRepairLeavesNothingOutOnOneWrongListing(t *testing.T) {
	for wrong := range int64(8) {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			n.Compact()
			n.Sweep()
			erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
			tryRepair(t, compacttest.Connect(t, &badLink{Bucket: n.Bucket, emptyList: wrong + 1}, 2))
			assert.Len(t, n.Rows(), 1, "listing %d", wrong+1)
		})
	}
}

func TestRepairMendsTheSmallObjectsThatNothingNames(t *testing.T) {
	for _, key := range append(slices.Clone(catalog.MarkKeys), stamp.Folder) {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			keepFor(t, n, day)
			keepFor(t, n, 2*day)
			deleteTenant(t, n, "gone")
			fix := func() error {
				w := signal.Write{Chunks: []signal.Chunk{{}}, Stamp: &signal.Stamp{Move: func(int64) {}}}
				return stamp.NewStamper(n.Client, 1).Fix(t.Context(), w)
			}
			require.NoError(t, fix())
			flip(n, n.Keys(key)[0])
			assert.Equal(t, n.Keys(key)[:1], damaged(t, n))
			assert.Empty(t, mend(t, n).Losses())
			assert.NoError(t, fix())
		})
	}
}

func TestAWriteAfterARestoreDoesNotCostTheRetention(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Checkpoint()
		keepFor(t, n, 7*day)
		before := snapshot{}.take(n, "")
		n.Write(row(2))
		n.Checkpoint()
		n.Write(row(4))
		before.putBack(t, n)
		testify(t, n)
		n.Write(row(3))
		salvage(t, n)
		assert.Equal(t, 7*day, n.Refresh().Retention.Of("default", compacttest.Kind))
	})
}

func TestRepairRegistersALaneOfWhichACopyHasOnlyBlocks(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		copied := snapshot{}.take(n, "")
		n.Compact()
		copied.take(n, block.Folder).putBack(t, n)
		assert.Contains(t, textOf(t, mend(t, n)), "register the lane again")
	})
}

func TestASalvagedStoreTakesNoTokenOfACommitThatOnlyANodeRemembers(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		mint := func() commit.Mint { return commit.Mint{Store: n.Catalog.ID, Secret: n.Catalog.Secret} }
		before := snapshot{}.take(n, "")
		n.Checkpoint()
		undone := mint().Sign(commit.Token{ID: n.Write(row(1))})
		before.putBack(t, n)
		testify(t, n)
		salvage(t, n)
		_, err := mint().Parse(undone)
		assert.ErrorContains(t, err, "is from store")
	})
}

func TestANodeThatRemembersDeletionsWhichARebuildLacksStops(t *testing.T) {
	withNode(t, func(t *testing.T, sleeper *compacttest.Node) {
		before := snapshot{}.take(sleeper, "")
		deleteTenant(t, sleeper, "undone")
		delete(before, catalog.CheckpointKey)
		before.putBack(t, sleeper)
		mend(t, sleeper)
		_, err := sleeper.Catalog.Refresh(t.Context())
		assert.ErrorIs(t, err, catalog.ErrUndone)
	})
}

func TestABackupThatIsCopiedOverAStoreDoesNotShortenItsRetention(t *testing.T) {
	for _, live := range []bool{false, true} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			keepFor(t, n, time.Hour)
			n.Write(row(1))
			n.Checkpoint()
			backup := snapshot{}.take(n, "")
			n.Compact()
			n.Sweep()
			if live {
				backup.take(n, catalog.WitnessKey)
			}
			keepFor(t, n, 400*day)
			for key := range uint64(3) {
				n.Write(row(2 + key))
				n.Compact()
			}
			n.Sweep()
			for key, object := range backup {
				n.Plant(key, object)
			}
			salvage(t, n)
			assert.GreaterOrEqual(t, n.Refresh().Retention.Of("default", compacttest.Kind), 400*day)
		})
	}
}

func TestALiftOutlastsARestoreAndNoDeletedRowComesBack(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		for _, shownBy := range []string{"a node", "its note"} {
			withNode(t, func(t *testing.T, n *compacttest.Node) {
				other := compacttest.Row{Tenant: "other", Key: 2, Time: time.Now().UnixMilli()}
				ahead := compacttest.Row{Tenant: "default", Key: 1, Time: time.Now().Add(2 * time.Hour).UnixMilli()}
				selected := compacttest.Row{Tenant: "other", Key: 4, Time: other.Time - 1}
				n.Write(other, row(1), ahead, selected)
				if flushed {
					n.Compact()
				}
				deleteTenant(t, n, "default")
				n.Checkpoint(func(c *catalog.Checkpoint) {
					c.Deletions.Add(signal.Deletion{Tenant: "other", Kind: compacttest.Kind, Selectors: []string{"s"}, End: selected.Time * 1e6, Keys: keys.All})
				})
				before := snapshot{}.take(n, "")
				n.Compact()
				n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Purged: 2}, []compacttest.Row{other})
				require.Empty(t, n.Checkpoint())
				n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) }, func(c *catalog.Checkpoint) { c.Deletions.Lift(2) })
				lifted := n.Refresh()

				before.putBack(t, n)
				if shownBy == "a node" {
					testify(t, n)
				} else {
					for id := range uint64(2) {
						require.NoError(t, catalog.Lift{Deletion: catalog.Deletion{ID: id + 1}, By: lifted}.Note(t.Context(), n.Client))
					}
				}
				later := row(3)
				n.Write(later)
				plan := textOf(t, salvage(t, n))
				assert.Equal(t, 2, strings.Count(plan, "has lifted deletion"))
				assert.NotContains(t, plan, "rows that deletion")
				assert.Empty(t, n.Refresh().Deletions.Standing)
				assert.Equal(t, []compacttest.Row{other, later}, slices.Compact(n.Rows()))

				salvaged := snapshot{}.take(n, "")
				n.Checkpoint()
				salvaged.putBack(t, n)
				testify(t, n)
				salvage(t, n)
				assert.Equal(t, []compacttest.Row{other, later}, slices.Compact(n.Rows()))
			})
		}
	}
}

func TestRowsFromAfterALiftOutlastABackupThatHasTheDeletedOnes(t *testing.T) {
	copyBackupOverALift(t, "default")
}

func TestRowsFromAfterALiftDoNotMakeItsDeletionStandAgain(t *testing.T) {
	copyBackupOverALift(t, "other")
}

// copyBackupOverALift has a row of some tenant in the backup, and requires that the row from after the lift is not deleted.
func copyBackupOverALift(t *testing.T, backedUp string) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(compacttest.Row{Tenant: backedUp, Key: 2, Time: time.Now().UnixMilli()})
		deleteTenant(t, n, "default")
		backup := snapshot{}.take(n, "")
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
		n.Write(row(1))
		n.Compact()
		for key, object := range backup {
			n.Plant(key, object)
		}
		testify(t, n)
		salvage(t, n)
		assert.Empty(t, n.Refresh().Deletions.Standing)
	})
}

func TestAKilledChangeThatIsPutBackShortensNothingThoughItsReservationWasLost(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		undoChange := backUpCatalog(n)
		killAtTheCheckpoint(t, n, func(ctx context.Context, client *bucket.Client) error {
			_, err := inspect.SetRetention(ctx, client, "", day, n.Random)
			return err
		})
		redoChange := backUpCatalog(n)
		undoChange()
		erase(t, n, catalog.MarkKeys...)
		_, err := inspect.SetRetention(t.Context(), n.Client, "", 400*day, n.Random)
		require.NoError(t, err)

		redoChange()
		salvage(t, n)
		rules, err := inspect.Retention(t.Context(), n.Client)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Duration(rules.Default), 400*day)
	})
}

func TestANodeThatSleptThroughManyTermsStopsOnlyIfItsCommitsWereUndone(t *testing.T) {
	for _, want := range []error{nil, catalog.ErrUndone} {
		withNode(t, func(t *testing.T, sleeper *compacttest.Node) {
			before := snapshot{}.take(sleeper, "")
			sleeper.Write(row(1))
			sleeper.Checkpoint()
			if want != nil {
				before.putBack(t, sleeper)
			}
			for seed := range uint64(40) {
				compacttest.Start(t, sleeper.Bucket, 2+seed).Checkpoint()
			}
			_, err := sleeper.Catalog.Refresh(t.Context())
			require.ErrorIs(t, err, want)
		})
	}
}

func TestACopyThatWasMadeAcrossALiftBringsNoDeletedRowBack(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		deleted, other := row(1), compacttest.Row{Tenant: "other", Key: 2, Time: time.Now().UnixMilli()}
		n.Write(deleted, other)
		n.Compact()
		early := snapshot{}.take(n, block.Folder, "segments/", "commits/")
		deleteTenant(t, n, "default")
		n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Purged: 1}, []compacttest.Row{other})
		require.Empty(t, n.Checkpoint())
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
		n.Sweep()
		early.take(n, "catalog/", "lanes", "commits/", catalog.StoreKey, catalog.WitnessKey)
		n.Checkpoint()
		early.putBack(t, n)
		testify(t, n)
		assert.Contains(t, textOf(t, salvage(t, n)), "LOSES: the block, 1 rows")
		assert.NotContains(t, n.Rows(), deleted)
	})
}

// liftAndWrite purges and lifts a deletion without a note, and flushes a later row. It returns a backup from before the purge, and the rows that are to stay.
func liftAndWrite(t *testing.T, n *compacttest.Node) (snapshot, []compacttest.Row) {
	other := compacttest.Row{Tenant: "other", Key: 2, Time: time.Now().UnixMilli()}
	n.Write(row(1), other)
	n.Compact()
	deleteTenant(t, n, "default")
	backup := snapshot{}.take(n, "")
	n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Purged: 1}, []compacttest.Row{other})
	require.Empty(t, n.Checkpoint())
	n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(1) })
	kept := []compacttest.Row{other, row(3)}
	n.Write(kept[1])
	n.Compact()
	n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks()}, kept)
	require.Empty(t, n.Checkpoint())
	return backup, kept
}

// noteLifts puts one note for all lifts so far, as an upgrade does.
func noteLifts(t *testing.T, n *compacttest.Node) {
	cp := n.Refresh()
	require.NoError(t, catalog.Lift{Deletion: catalog.Deletion{ID: cp.Deletions.LastLift()}, By: cp}.Note(t.Context(), n.Client))
}

func (s snapshot) copyOver(n *compacttest.Node) {
	for key, object := range s {
		n.Plant(key, object)
	}
}

func TestASalvageThatIsKilledAsItPurgesKeepsTheRowsSinceALift(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, kept := liftAndWrite(t, n)
		backup.copyOver(n)
		testify(t, n)
		target := bucket.NewMemory()
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		_, err := trySalvage(ctx, t, n.Bucket, afterBlockPut{target, kill})
		require.ErrorIs(t, err, context.Canceled)
		salvageTo(t, n, target)
		assert.Equal(t, kept, slices.Compact(n.Rows()))
	})
}

func TestALiftThatAnEarlierReleaseServedOutlastsABackup(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, kept := liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		backup.copyOver(n)
		salvage(t, n)
		assert.Empty(t, n.Refresh().Deletions.Standing)
		assert.Equal(t, kept, slices.Compact(n.Rows()))
	})
}

func TestARestoredBlockThatCannotBeReadDuringItsPurgeIsGivenUp(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		backup, kept := liftAndWrite(t, n)
		noteLifts(t, n)
		n.Sweep()
		backup.copyOver(n)
		restored := n.Keys(block.Folder)[0]
		flip(n, restored)
		target := bucket.NewMemory()
		plan, err := trySalvage(t.Context(), t, n.Bucket, afterBlockPut{target, func() { n.Plant(restored, backup[restored]) }})
		require.NoError(t, err)
		assert.Contains(t, textOf(t, plan), "LOSES: the block")
		assert.Equal(t, kept, slices.Compact(compacttest.Start(t, target, 2).Rows()))
	})
}

func TestTheMarkOfTheRetentionHoldsOnlyItsVersion(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		keepFor(t, n, day)
		want := wire.Format{Magic: "PailRetention", Version: 1}.Seal(func(w *wire.Writer) { w.Uint(1) })
		assert.Equal(t, want, n.Object(catalog.RetentionKey))
	})
}

func TestAStoreOfAnEarlierReleaseGetsASpareIdentity(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Checkpoint()
		erase(t, n, catalog.SpareStoreKey)
		n.Sweep()
		erase(t, n, catalog.StoreKey, catalog.WitnessKey)
		mend(t, n)
		assert.Len(t, n.Rows(), 1)
	})
}
