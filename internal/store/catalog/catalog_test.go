package catalog_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/faults"
)

// pagedBlocks is more blocks than a checkpoint holds without a page.
const pagedBlocks = 600

func TestRacingNodesMakeOneStoreAndOneChainOfCheckpoints(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			hostile := faults.Wrap(bucket.NewMemory(), faults.NewModel(faults.Hostile, seed))
			var secrets, generations sync.Map
			var nodes sync.WaitGroup
			for node := range uint64(4) {
				nodes.Go(func() {
					client := bucket.NewClient(hostile, bucket.ClientOptions{Seed: node})
					defer client.Close()
					require.NoError(t, catalog.Create(t.Context(), client, rand.Uint64))
					c, err := catalog.Open(t.Context(), client)
					require.NoError(t, err)
					secret, _ := secrets.LoadOrStore("the first", c.Secret)
					assert.Equal(t, secret, c.Secret)
					for c.Current().Generation < 30 {
						base := c.Current()
						next, _ := catalog.Next(base, commit.NodeID(node), nil, rand.Uint64)
						stored, err := c.Replace(t.Context(), base, next)
						require.NoError(t, err)
						assert.True(t, stored.Descends(base.Version()))
						first, _ := generations.LoadOrStore(stored.Generation, stored.Encode())
						assert.Equal(t, first, stored.Encode(), "two checkpoints have one generation")
					}
				})
			}
			nodes.Wait()
			time.Sleep(5 * time.Minute) // for the late puts
		})
	}
}

func TestACheckpointWhoseReplyIsLostIsFoundStored(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.afterPut = func(string) error { return errors.New("the connection was reset") }
		changed := r.catalog.Changed()
		r.checkpoint(splitLogs)
		<-changed
		assert.Len(t, r.current().Shards[signal.Logs], 2)
	})
}

func TestAStoreInUseIsNeverGivenANewIdentity(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		require.NoError(t, r.catalog.Witness(r.ctx, r.current()))
		r.remove(catalog.StoreKey)
		exists, err := catalog.Exists(r.ctx, r.client)
		require.NoError(t, err)
		assert.True(t, exists)
		assert.ErrorContains(t, catalog.Create(r.ctx, r.client, rand.Uint64), "the bucket is in use")

		_, restore, err := catalog.LostIdentity(r.ctx, r.client)
		require.NoError(t, err)
		require.NoError(t, restore())
		assert.Equal(t, r.catalog.Store, r.open().Store)
	})
}

// A restore copies the keys in order, and blocks come first.
func TestNoStoreIsMadeInABucketThatHoldsOnlyBlocks(t *testing.T) {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	defer client.Close()
	_, err := client.Put(t.Context(), block.ID{Lane: 1}.Key(), []byte("rows"), bucket.Condition{})
	require.NoError(t, err)
	assert.ErrorContains(t, catalog.Create(t.Context(), client, rand.Uint64), "the bucket is in use")
}

func TestAnUnreadableCheckpointIsDamageUntilItIsRestored(t *testing.T) {
	for name, spoil := range map[string]func(*rig, string){
		"missing": func(r *rig, key string) { r.remove(key) },
		"corrupt": func(r *rig, key string) { r.overwrite(key, []byte("noise")) },
	} {
		for _, page := range []bool{false, true} {
			withRig(t, func(t *testing.T, r *rig) {
				follower := r.open()
				r.flushBlocks(pagedBlocks)
				key := catalog.CheckpointKey
				if page {
					key = r.current().Pages()[0].Key()
				}
				restore := r.backup(key)
				spoil(r, key)
				_, err := follower.Refresh(r.ctx)
				require.ErrorContains(t, err, key, name)
				assert.Equal(t, refusal.Damaged, refusal.Of(follower.Damage()))
				assert.NoError(t, follower.Stale(), "reads go on")
				assert.Error(t, follower.Witness(r.ctx, follower.Current()), "nothing may be deleted")

				restore()
				cp, err := follower.Refresh(r.ctx)
				require.NoError(t, err)
				assert.NoError(t, follower.Damage())
				assert.Len(t, slices.Collect(cp.Blocks()), pagedBlocks)
			})
		}
	}
}

func TestAPageThatIsSweptUnderAReaderIsNoDamage(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		follower := r.open()
		merge := catalog.Proposal{Kind: signal.Logs, Keys: keys.All}
		for _, b := range r.flushBlocks(pagedBlocks) {
			merge.Inputs = append(merge.Inputs, b.ID)
		}
		merge.Outputs = []block.Meta{r.newBlock(keys.All, 0)}
		page := r.current().Pages()[0]
		parsed, ok := catalog.ParsePageKey(page.Key())
		require.True(t, ok)
		require.Equal(t, page, parsed)
		r.beforeGet = map[string]func(){page.Key(): func() {
			r.accepts(merge)
			r.remove(page.Key())
		}}
		cp, err := follower.Refresh(r.ctx)
		require.NoError(t, err)
		assert.Len(t, slices.Collect(cp.Blocks()), 1)
	})
}

func TestANodeThatSeesTheCheckpointGoBackStopsTheOthers(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		putBack := r.backup(catalog.CheckpointKey)
		r.flushBlocks(1)
		r.remove(r.compaction.Lane.Key()) // so that no proposal gives it away
		r.sweep(r.compaction, 1)
		newest := r.current()
		putBack()
		unaware := r.open()

		_, err := r.catalog.Refresh(r.ctx)
		require.ErrorIs(t, err, catalog.ErrStale)
		assert.Same(t, newest, r.current())
		assert.Error(t, r.catalog.Stale())
		require.NoError(t, r.catalog.Testify(r.ctx))

		assert.ErrorIs(t, r.openFails(), catalog.ErrStale)
		assert.ErrorIs(t, unaware.Witness(r.ctx, unaware.Current()), catalog.ErrStale)
		next, _ := catalog.Next(unaware.Current(), 2, nil, rand.Uint64)
		_, err = unaware.Replace(r.ctx, unaware.Current(), next)
		assert.ErrorIs(t, err, catalog.ErrStale)
	})
}

func TestAnOldCheckpointIsRefusedWhateverIsLeftToShowIt(t *testing.T) {
	for evidence, leave := range map[string]func(*rig, *commit.Lane){
		"the witness": func(r *rig, _ *commit.Lane) { require.NoError(t, r.catalog.Witness(r.ctx, r.current())) },
		"a proposal":  func(r *rig, _ *commit.Lane) { r.propose(r.flush(signal.Logs)) },
		"swept slots": func(r *rig, lane *commit.Lane) { r.sweep(lane, lane.Position().Next-1) },
		"swept slots, behind pages of others": func(r *rig, lane *commit.Lane) {
			r.sweep(lane, lane.Position().Next-1)
			for seq := range uint64(3 * bucket.PageSize) {
				rec := commit.Record{ID: commit.ID{Lane: 0, Seq: seq}}
				r.overwrite(rec.Key(), rec.Encode())
			}
		},
	} {
		t.Run(evidence, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				lane := r.lane(commit.Ingest)
				r.write(lane, 1)
				r.checkpoint()
				putBack := r.backup(catalog.CheckpointKey)
				asleep := r.open()
				r.write(lane, 5)
				r.checkpoint()
				leave(r, lane)
				_, err := r.open().Audit(r.ctx)
				require.NoError(t, err, "the newest checkpoint agrees with it")

				time.Sleep(time.Minute)
				putBack()
				assert.ErrorIs(t, r.openFails(), catalog.ErrStale)
				assert.ErrorIs(t, asleep.Verify(r.ctx), catalog.ErrStale)
			})
		})
	}
}

func TestTheWitnessNeverGoesBack(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		slow := r.open()
		r.checkpoint()
		require.NoError(t, r.catalog.Witness(r.ctx, r.current()))
		require.NoError(t, slow.Witness(r.ctx, slow.Current()))
		remains, err := catalog.ReadRemains(r.ctx, r.client)
		require.NoError(t, err)
		assert.Equal(t, r.current().Version(), remains.Witness.Version())

		r.overwrite(catalog.WitnessKey, []byte("noise"))
		damage, err := r.catalog.Audit(r.ctx)
		assert.NoError(t, err)
		assert.ErrorContains(t, damage, catalog.WitnessKey)
	})
}

func TestALaneIsNotFencedBeforeItsEnd(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		other := r.open()
		first := commit.ID{Lane: lane.Lane}
		restore := r.backup(first.Key())
		r.remove(first.Key())
		won, err := other.Fence(r.ctx, first)
		assert.False(t, won)
		assert.ErrorContains(t, err, first.Key())

		restore()
		go r.catalog.Tend(r.ctx, r.lanes)
		won, err = r.catalog.Fence(r.ctx, commit.ID{Lane: lane.Lane, Seq: 3})
		require.NoError(t, err)
		assert.True(t, won)
		assert.False(t, lane.Over())
		synctest.Wait()
		r.checkpoint()
		synctest.Wait()
		assert.True(t, lane.Over(), "its writer need not find the fence")
	})
}

func TestASurveyLooksAgainWhereTheSweeperHasPassedIt(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		slow := &catalog.Survey{Catalog: r.open()}
		r.write(lane, 3)
		r.compact()
		r.sweep(lane, 2)
		last := r.write(lane, 2)
		cp, sightings, err := slow.Run(r.ctx, commit.Ingest)
		require.NoError(t, err)
		assert.True(t, cp.Snapshot(sightings...).Frontier.Holds(last))

		r.remove(lane.Lane.Key())
		last = r.write(lane, 1)
		cp, sightings, err = slow.Run(r.ctx, commit.Ingest)
		require.NoError(t, err)
		assert.True(t, cp.Snapshot(sightings...).Frontier.Holds(last))

		r.remove(lane.Lane.KeyIn(commit.SecondLanesFolder))
		_, _, err = slow.Run(r.ctx, commit.Ingest)
		assert.ErrorContains(t, err, lane.Lane.Key(), "without its registrations, its commits would be missed")
	})
}

func TestARebuiltCheckpointSucceedsAllThatCameBefore(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		putBack := r.backup(catalog.CheckpointKey)
		blocks := r.flushBlocks(pagedBlocks)
		open := r.lane(commit.Ingest)
		r.write(open, 4)
		r.checkpoint(splitLogs)
		lost := r.current()
		require.NoError(t, r.catalog.Witness(r.ctx, lost))
		r.remove(lost.Pages()[0].Key())
		putBack()
		require.NoError(t, catalog.Halt(r.ctx, r.client))
		assert.ErrorContains(t, r.openFails(), "a repair of it has begun")

		remains, err := catalog.ReadRemains(r.ctx, r.client)
		require.NoError(t, err)
		assert.Equal(t, []*catalog.Remnant{remains.Witness, remains.Stored}, remains.All())
		assert.False(t, remains.Forked())
		assert.False(t, remains.Witness.Whole)
		swept := []bucket.Entry{{Key: commit.ID{Lane: open.Lane, Seq: 3}.Key()}}
		assert.True(t, remains.Stored.Outlived(swept, nil))
		assert.False(t, remains.Stored.Outlived(nil, nil))

		done := commit.Position{Lane: 5, Next: 2}
		rebuilt := remains.Rebuild(catalog.Inventory{
			Now:    time.Now(),
			Blocks: []catalog.Block{{Meta: blocks[2]}, {Meta: blocks[0]}, {Meta: blocks[1]}},
			Lanes: []catalog.FoundLane{
				{Lane: catalog.Lane{Position: open.Position()}, Compacted: commit.Position{Lane: open.Lane, Next: 1}},
				{Lane: catalog.Lane{Position: done, Closed: true}, Compacted: done},
			},
		}, rand.Uint64)
		rebuilt.Drop(blocks[0].ID)
		blocks[1].Rows = 7
		rebuilt.Correct(blocks[1].ID, blocks[1])
		require.NoError(t, remains.Replace(r.ctx, r.client, rebuilt))
		assert.ErrorIs(t, remains.Replace(r.ctx, r.client, rebuilt), bucket.ErrConflict, "a second repair must read the remains again")

		cp, err := r.catalog.Refresh(r.ctx)
		require.NoError(t, err)
		assert.Greater(t, cp.LowWatermark(), lost.Epoch)
		assert.Equal(t, lost.Cuts(signal.Logs), cp.Cuts(signal.Logs))
		assert.True(t, cp.Retired(done.Lane))
		assert.True(t, cp.Compacted(commit.ID{Lane: open.Lane}))
		assert.Len(t, slices.Collect(cp.Frontier(cp.Epoch).Since(cp.Frontier(cp.LowWatermark()))), 3)
		assert.Nil(t, cp.Block(blocks[0].ID))
		assert.EqualValues(t, 7, cp.Block(blocks[1].ID).Rows)
		assert.ErrorContains(t, r.catalog.Witness(r.ctx, lost), "rebuilt", "what was garbage may be needed again")
	})
}
