package compact_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

type (
	node = compacttest.Node
	row  = compacttest.Row
)

const day = 24 * time.Hour

// twoNodes runs a test in virtual time, on two nodes of a new store.
func twoNodes(t *testing.T, test func(t *testing.T, a, b *node)) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		test(t, compacttest.Start(t, store, 1), compacttest.Start(t, store, 2))
	})
}

// aged returns a row whose event was some time ago.
func aged(key uint64, age time.Duration) row {
	return row{Tenant: "default", Key: key, Time: time.Now().Add(-age).UnixMilli()}
}

// paused runs step until it reaches hold, and returns a function that lets it finish.
func paused(hold *compacttest.Hold, step func()) (resume func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		step()
	}()
	hold.Reached()
	return func() {
		hold.Release()
		<-done
	}
}

func TestHazard4PausedCheckpointerCannotOverwrite(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		rows := []row{aged(1, 0), aged(2, 0)}
		b.Write(rows[0])
		resume := paused(a.HoldPuts(catalog.CheckpointKey), func() { a.Checkpoint() })
		b.Write(rows[1])
		b.Compact()
		b.Sweep()
		resume()
		assert.Equal(t, rows, compacttest.Start(t, b.Bucket, 3).Rows())
	})
}

func TestHazard5ClosedLaneStaysClosed(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		written := aged(1, 0)
		id := a.Write(written)
		copies := map[string][]byte{}
		for _, key := range []string{id.Lane.Key(), id.Key(), commit.ObjectKey(segment.Folder, id.Lane, 0)} {
			copies[key] = b.Object(key)
		}
		require.NoError(t, a.Lanes.Close(t.Context()))
		b.Compact()
		b.Sweep()
		for range 20 {
			b.Checkpoint()
		}
		b.Write(aged(2, 0))
		b.Compact() // so that no frontier lists the lane any more
		b.Sweep()
		for key, data := range copies {
			require.Empty(t, b.Keys(key))
			b.Plant(key, data)
		}
		b.Compact()
		assert.Len(t, b.Rows(), 2)
		assert.True(t, b.Refresh().Retired(id.Lane))
		assert.True(t, b.Refresh().Compacted(id), "its token still works")

		b.Sweep()
		fence := commit.ID{Lane: id.Lane, Seq: id.Seq + 1}
		assert.Equal(t, []string{fence.Key()}, b.Keys(commit.CommitsFolder+id.Lane.String()))
		assert.Empty(t, b.Keys(id.Lane.Key()))
		assert.Empty(t, b.Keys(segment.Folder))
	})
}

func TestHazard8LosingCandidateIsNeverCompactedBy(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		rows := []row{aged(1, 0), aged(2, 0)}
		b.Write(rows[0])
		resume := paused(a.HoldPuts(catalog.CheckpointKey), func() { a.Checkpoint() })
		b.Write(rows[1])
		b.Checkpoint()          // the same epoch, with one more commit
		time.Sleep(time.Minute) // a's If-Match times out
		resume()
		a.Flush()
		require.Empty(t, b.Checkpoint())
		b.Sweep()
		assert.Empty(t, b.Keys(segment.Folder))
		assert.Equal(t, rows, b.Rows())
	})
}

func TestHazard9PageOfACandidateIsNotSwept(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		var outputs [][]row
		for key := range uint64(300) {
			outputs = append(outputs, []row{aged(key, 0)})
		}
		b.Write(aged(0, 0))
		b.Checkpoint()
		b.Propose(catalog.Proposal{Keys: keys.All, To: 1}, outputs...)

		resumeA := paused(a.HoldPuts(catalog.CheckpointKey), func() { a.Checkpoint() })
		loser := compacttest.Start(t, b.Bucket, 3)
		resumeLoser := paused(loser.HoldPuts(catalog.CheckpointKey), func() { loser.Checkpoint() })
		require.Len(t, b.Keys(catalog.PagesFolder), 2)
		b.Sweep()
		resumeA()
		resumeLoser()
		b.Sweep()
		assert.Len(t, b.Keys(catalog.PagesFolder), 1, "the loser's page goes once its generation has passed")
		assert.Len(t, compacttest.Start(t, b.Bucket, 4).Rows(), len(outputs))
	})
}

func TestHazard10NewerRecordDoesNotMakeGarbage(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		rows := []row{aged(1, 0), aged(2, 0), aged(3, 0)}
		a.Write(rows[0])
		a.Compact() // so the checkpoint knows both lanes
		a.Write(rows[1])
		a.Checkpoint()
		// The checkpoint needs neither the next block nor the next segment, and
		// each lane's newest record says that it is done with that number.
		a.Flush()
		a.Write(rows[2])
		b.Sweep()
		require.Empty(t, b.Checkpoint())
		assert.Equal(t, rows, b.Rows())
	})
}

func TestHazard11CreatorsAgreeOnTheSecret(t *testing.T) {
	for _, key := range []string{catalog.CheckpointKey, catalog.StoreKey} {
		synctest.Test(t, func(t *testing.T) {
			store := bucket.NewMemory()
			loser := compacttest.Connect(t, store, 1)
			resume := paused(loser.HoldPuts(key), func() { assert.NoError(t, loser.Join()) })
			winner := compacttest.Start(t, store, 2)
			winner.Write(aged(1, 0))
			winner.Compact()
			resume()
			assert.Equal(t, winner.Catalog.Store, loser.Catalog.Store, key)
			assert.Len(t, loser.Rows(), 1, key)
		})
	}
}

func TestHazard11LostIdentityIsNotMadeAnew(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Write(aged(1, 0))
		a.Compact()
		a.Sweep()
		require.NoError(t, a.Client.Delete(t.Context(), append(a.Keys(commit.CommitsFolder), catalog.StoreKey)))
		err := compacttest.Connect(t, b.Bucket, 3).Join()
		assert.Equal(t, refusal.Damaged, refusal.Of(err), err)
	})
}

func TestHazard12MissingCheckpointIsNotAnEmptyStore(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Write(aged(1, 0))
		a.Compact()
		require.NoError(t, b.Client.Delete(t.Context(), []string{catalog.CheckpointKey, catalog.WitnessKey}))
		before := b.Keys("")

		err := compacttest.Connect(t, b.Bucket, 3).Join()
		assert.Equal(t, refusal.Damaged, refusal.Of(err), err)
		err = compact.NewSweeper(a.Client, a.Catalog, compact.SweeperOptions{}).Pass(t.Context())
		assert.Equal(t, refusal.Damaged, refusal.Of(err), err)
		assert.ElementsMatch(t, append(before, catalog.WitnessKey), b.Keys(""))
	})
}

func TestHazard12FastClockExpiresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * day
		n := compacttest.Connect(t, bucket.NewMemory(), 1)
		n.Behind = year
		require.NoError(t, n.Join())
		fresh := aged(1, year)
		n.Write(fresh)
		n.Compact()
		time.Sleep(2 * time.Hour)
		n.Checkpoint()
		assert.Zero(t, n.Merge(), "the merger goes by the bucket's clock")

		n.Propose(catalog.Proposal{Keys: keys.All, Inputs: n.Blocks(), Expired: time.Now().Unix()})
		assert.Len(t, n.Checkpoint(), 1, "and the checkpoint would not believe one that did not")
		assert.Equal(t, []row{fresh}, n.Rows())
	})
}

func TestHazard13HalfOfABlockCannotReplaceIt(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		const middle = 1 << 63
		rows := []row{aged(1, 0), aged(2, 0), aged(math.MaxUint64-1, 0), aged(math.MaxUint64, 0)}
		for i := range 2 {
			a.Write(rows[i], rows[i+2])
			a.Compact()
		}
		a.Checkpoint(func(next *catalog.Checkpoint) { next.Split(compacttest.Kind, middle) })

		b.Propose(catalog.Proposal{Keys: keys.Range{Hi: middle - 1}, Inputs: b.Blocks()}, rows[:2])
		assert.Len(t, a.Checkpoint(), 1)
		assert.Equal(t, rows, a.Rows())

		time.Sleep(time.Minute)
		a.Checkpoint()
		assert.Equal(t, 1, b.Merge())
		assert.Empty(t, a.Checkpoint())
		assert.Len(t, a.Blocks(), 1)
		assert.Equal(t, rows, a.Rows())
	})
}

func TestHazard14IdleShardPinsNothing(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Checkpoint(func(next *catalog.Checkpoint) { next.Split(compacttest.Kind, 1<<63) })
		a.Write(aged(1, 0))
		a.Compact()
		b.Sweep()
		assert.Empty(t, b.Keys(segment.Folder))
		assert.Len(t, b.Rows(), 1)
	})
}

func TestHazard14ExpiryLeavesTheWatermark(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Write(aged(1, 40*day))
		b.Checkpoint() // and b knows no later one
		a.Compact()
		time.Sleep(31 * day)
		a.Checkpoint()
		require.Equal(t, 1, a.Merge())
		require.Empty(t, a.Checkpoint())
		require.Empty(t, a.Blocks())

		b.Flush()
		assert.Len(t, a.Checkpoint(), 3, "one for each signal")
		assert.Empty(t, a.Rows())
	})
}

func TestHazard14FlushIsTakenWhole(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		rows := []row{aged(1, time.Hour), aged(2, 0), aged(3, 0)}
		a.Write(rows...)
		a.Checkpoint()
		b.Refresh()
		a.Flush()
		b.Flush()
		require.Len(t, a.Keys("blocks/"), 4)
		assert.Len(t, a.Checkpoint(), 3)
		a.Sweep()
		assert.Len(t, a.Keys("blocks/"), 2)
		assert.Equal(t, rows, a.Rows())
	})
}
