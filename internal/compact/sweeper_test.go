package compact_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// background runs a loop until the test ends.
func background(t *testing.T, run func(context.Context)) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		run(t.Context())
	}()
	t.Cleanup(func() { <-done })
}

func sweepInBackground(t *testing.T, n *node) {
	background(t, compact.NewSweeper(n.Client, n.Catalog, compact.SweeperOptions{SweepTimes: compact.DefaultSweepTimes}).Run)
}

// live lets a node checkpoint every 2 s and flush every 30 s, and calls each in between.
func live(n *node, d time.Duration, each func()) {
	for i := range int(d / (2 * time.Second)) {
		began := time.Now()
		each()
		n.Checkpoint()
		if i%15 == 14 {
			n.Flush()
		}
		time.Sleep(2*time.Second - time.Since(began))
	}
}

func TestSweeperLeavesWhatItDoesNotUnderstand(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		id := a.Write(aged(1, 0))
		require.NoError(t, a.Lanes.Close(t.Context()))
		b.Compact()
		strange := []string{
			"README", "blocks/", "blocks/notes.txt", "catalog/pages/1-2", "other/" + id.Lane.String() + "/0000000000000000",
			id.Key() + ".bak", id.Lane.Key() + "/0000000000000000",
			segment.Folder + strings.ToUpper(id.Lane.String()) + "/0000000000000000",
			commit.ObjectKey(segment.Folder, id.Lane+1, 0), (id.Lane + 1).Key(),
			commit.ID{Lane: id.Lane, Seq: 1}.Key(), commit.ID{Lane: id.Lane, Seq: 2}.Key(),
			catalog.StoreKey, catalog.CheckpointKey, catalog.WitnessKey, access.Key,
		}
		for _, key := range strange {
			assert.False(t, compact.Garbage(b.Refresh(), key), key)
		}
		assert.True(t, compact.Garbage(b.Refresh(), id.Key()))
	})
}

func TestSweeperRemovesLeftovers(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		first := a.Write(aged(1, 0))
		abandoned := a.Ingest.Claim()
		loser := commit.ObjectKey(segment.Folder, first.Lane, abandoned.Number())
		a.Plant(loser, nil)
		a.Write(aged(2, 0))
		a.Compact()
		a.Sweep()
		require.Contains(t, a.Keys(segment.Folder), loser, "an open claim may still name it")
		abandoned.Abandon()
		a.Write(aged(3, 0))

		broken := errors.New("broken")
		require.ErrorIs(t, a.Proposer.Propose(t.Context(), signal.Logs, func(out signal.BlockSink) (catalog.Proposal, error) {
			return catalog.Proposal{}, errors.Join(compacttest.WriteBlock(t.Context(), []row{aged(9, 0)}, out), broken)
		}), broken)
		a.Compact()
		a.Plant(first.Key(), commit.Record{ID: first, Fence: true}.Encode())
		a.Plant(compact.ProbesFolder+"old", nil)
		time.Sleep(time.Hour)
		a.Plant(compact.ProbesFolder+"new", nil)
		a.Checkpoint()

		b.Sweep()
		assert.Empty(t, b.Keys(segment.Folder))
		var last []string
		for _, p := range a.Lanes.Positions(commit.Ingest, commit.Compaction) {
			last = append(last, commit.ID{Lane: p.Lane, Seq: p.Next - 1}.Key())
		}
		assert.Equal(t, last, b.Keys(commit.CommitsFolder))
		assert.Len(t, b.Keys("blocks/"), 2)
		assert.Equal(t, []string{compact.ProbesFolder + "new"}, b.Keys(compact.ProbesFolder))
		assert.Len(t, b.Rows(), 3)
	})
}

func TestSweeperLeavesThePartsOfAnUploadForHours(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Plant(bucket.PartsFolder+"old", nil)
		time.Sleep(2 * time.Hour)
		a.Plant(bucket.PartsFolder+"new", nil)
		time.Sleep(5 * time.Hour)
		a.Checkpoint()
		b.Sweep()
		assert.Equal(t, []string{bucket.PartsFolder + "new"}, b.Keys(compact.ProbesFolder))
	})
}

func TestSweeperWaitsOutItsGrace(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		sweepInBackground(t, b)
		for key := range uint64(2) {
			a.Write(aged(key, 0))
			a.Compact()
		}
		time.Sleep(19 * time.Second)
		assert.Len(t, a.Keys(segment.Folder), 2)
		a.Checkpoint()
		require.Equal(t, 1, a.Merge())
		a.Checkpoint()
		time.Sleep(44 * time.Second)
		assert.Empty(t, a.Keys(segment.Folder))
		assert.Len(t, a.Keys("blocks/"), 3)
		time.Sleep(22 * time.Second)
		assert.Len(t, a.Keys("blocks/"), 1)
	})
}

func TestSweeperTakesOver(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		mine := false
		sweeper := compact.NewSweeper(b.Client, b.Catalog, compact.SweeperOptions{Mine: func(*catalog.Checkpoint) bool { return mine }})
		a.Write(aged(1, 0))
		a.Compact()
		b.Refresh()
		before := b.Client.Requests()
		require.NoError(t, sweeper.Pass(t.Context()))
		assert.Equal(t, before, b.Client.Requests())
		mine = true
		require.NoError(t, sweeper.Pass(t.Context()))
		assert.Empty(t, b.Keys(segment.Folder))
	})
}

func TestListingIsBounded(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		// These sort before every lane, as the fences of a long life may.
		for i := range 100 * bucket.PageSize {
			_, err := a.Bucket.Put(t.Context(), fmt.Sprintf("%s%016x/%016x", commit.CommitsFolder, i, 0), nil, bucket.Condition{})
			require.NoError(t, err)
		}
		sweepInBackground(t, b)
		live(a, 5*time.Minute, func() { a.Write(aged(1, 0)) })
		assert.Less(t, len(a.Keys(commit.CommitsFolder+a.Ingest.Lane.String())), 35, "records go without being listed")
		busy := b.Client.Requests().List
		t.Logf("busy: %.2f LIST/s", float64(busy)/300)
		assert.Less(t, busy, int64(300))

		live(a, 5*time.Minute, func() {})
		rested := b.Client.Requests().List
		time.Sleep(time.Hour)
		t.Logf("at rest: %.3f LIST/s", float64(b.Client.Requests().List-rested)/3600)
		assert.Less(t, b.Client.Requests().List-rested, int64(50))
	})
}

func TestABlockThatALatePutBringsBackIsSweptWithoutBeingListed(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		// These sort before every lane, so no cursor comes to a block.
		for i := range 50 * bucket.PageSize {
			_, err := a.Bucket.Put(t.Context(), fmt.Sprintf("blocks/%016x/%016x", i, 0), nil, bucket.Condition{})
			require.NoError(t, err)
		}
		sweepInBackground(t, b)
		time.Sleep(time.Second)
		writeBlocks(a, 2)
		input := slices.Collect(a.Refresh().Blocks())[0].ID.Key()
		after(a, 6*time.Second)
		require.Equal(t, 1, a.Merge())
		a.Checkpoint()
		for deadline := time.Now().Add(70 * time.Second); len(a.Keys(input)) > 0; time.Sleep(time.Second) {
			require.True(t, time.Now().Before(deadline))
		}
		a.Plant(input, nil)
		time.Sleep(20 * time.Second)
		assert.Empty(t, a.Keys(input))
	})
}

func TestBucketEmptiesAfterAShortRun(t *testing.T) {
	for _, run := range []time.Duration{16 * time.Second, 32 * time.Second, 3 * time.Minute} {
		twoNodes(t, func(t *testing.T, a, b *node) {
			sweepInBackground(t, a)
			background(t, compact.NewMerger(a.Proposer, compacttest.Signals, compact.MergerOptions{}).Run)
			written := 0
			live(a, run, func() {
				for range 8 {
					a.Write(aged(1, 0), aged(2, 0), aged(3, 20*time.Minute))
					written += 3
					time.Sleep(200 * time.Millisecond)
				}
			})
			live(a, 2*time.Minute, func() {})
			left, put := b.Keys(""), a.Client.Requests().Put
			t.Logf("after a run of %s: %d of %d objects", run, len(left), put)
			assert.Len(t, left, 12, "the store and its spare, the checkpoint, the witness, the roll, both registrations of two lanes, their last records and one block")
			assert.Len(t, b.Rows(), written)
		})
	}
}

// backdated is a bucket whose listings show every object as very old.
type backdated struct{ bucket.Bucket }

func (b backdated) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	page, err := b.Bucket.List(ctx, prefix, after)
	for i := range page.Entries {
		page.Entries[i].Modified = time.Unix(0, 0)
	}
	return page, err
}

func TestSweeperDeletesNothingByADateThatOnlyAListingHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, backdated{bucket.NewMemory()}, 1)
		n.Plant(bucket.PartsFolder+"old", []byte("part"))
		time.Sleep(7 * time.Hour)
		n.Plant(bucket.PartsFolder+"new", []byte("part"))
		n.Checkpoint()
		time.Sleep(7 * time.Minute)
		n.Checkpoint()
		n.Sweep()
		assert.Contains(t, n.Keys(compact.ProbesFolder), bucket.PartsFolder+"new")
	})
}
