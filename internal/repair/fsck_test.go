package repair_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/faults"
)

func signals(*keys.Hasher) signal.Set { return compacttest.Signals }

func row(key uint64) compacttest.Row {
	return compacttest.Row{Tenant: "default", Key: key, Time: time.Now().UnixMilli()}
}

func damaged(t *testing.T, n *compacttest.Node) (found []string) {
	report, err := repair.Fsck(t.Context(), n.Client, signals)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	for _, flaw := range report.Damaged {
		found = append(found, flaw.Key)
		assert.Contains(t, text.String(), flaw.Key)
	}
	return found
}

// variedStore has no garbage, and one or more of everything else.
func variedStore(t *testing.T) *compacttest.Node {
	store := bucket.NewMemory()
	n, retired, closed, unseen := compacttest.Start(t, store, 1), compacttest.Start(t, store, 2), compacttest.Start(t, store, 3), compacttest.Start(t, store, 4)
	retired.Write(row(1))
	require.NoError(t, retired.Lanes.Close(t.Context()))
	n.Compact()
	for key := range uint64(60) { // enough epochs for a page
		n.Write(row(key))
		n.Checkpoint()
	}
	closed.Write(row(2))
	require.NoError(t, closed.Lanes.Close(t.Context()))
	n.Checkpoint()
	n.Flush()
	for _, late := range []*compacttest.Node{n, unseen} {
		late.Write(row(3))
		late.Write(row(4))
	}
	n.Sweep()
	return n
}

func TestFsckNamesEachDamagedObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := variedStore(t)
		require.Empty(t, damaged(t, n))
		require.NotEmpty(t, n.Keys(catalog.PagesFolder))
		all, cp := n.Keys(""), n.Refresh()
		for i, key := range all {
			id, seq, isSlot := commit.ParseKey(commit.CommitsFolder, key)
			if isSlot && seq < compact.Spent(cp, id).Next {
				continue // a lane's last record stays, but nothing reads it
			}
			sound := n.Object(key)
			for _, at := range []int{0, len(sound) / 2, len(sound) - 1} {
				flipped := slices.Clone(sound)
				flipped[at] ^= 1
				n.Plant(key, flipped)
				require.Equal(t, []string{key}, damaged(t, n), "a bit flipped at %d", at)
			}
			n.Plant(key, sound[:len(sound)-1])
			require.Equal(t, []string{key}, damaged(t, n), "cut short")

			// Nothing names a lane's last record until a checkpoint does.
			lane, _ := cp.Lane(id)
			named := !isSlot || lane.Closed || seq < lane.Next || strings.Contains(all[i+1], id.String())
			optional := key == catalog.WitnessKey || key == catalog.RollKey || key == catalog.SpareStoreKey // which an earlier build's store lacks
			if named && !optional {
				require.NoError(t, n.Client.Delete(t.Context(), []string{key}))
				require.Equal(t, []string{key}, damaged(t, n), "missing")
			}
			n.Plant(key, sound)
		}

		several := append(n.Keys("blocks/"), n.Keys("segments/")...)
		require.NoError(t, n.Client.Delete(t.Context(), several))
		assert.Equal(t, several, damaged(t, n))
	})
}

func TestAWriterThatDiesBetweenItsTwoRegistrationsLeavesNoDamage(t *testing.T) {
	for _, folder := range commit.RegistrationFolders {
		synctest.Test(t, func(t *testing.T) {
			n := compacttest.Start(t, bucket.NewMemory(), 1)
			const lane = commit.LaneID(7)
			require.NoError(t, commit.Register(t.Context(), n.Client, commit.Registration{Lane: lane}))
			erase(t, n, lane.KeyIn(folder))
			require.Empty(t, damaged(t, n), folder)
			n.Checkpoint()
			require.Empty(t, damaged(t, n), folder)
			_, err := commit.Fence(t.Context(), n.Client, commit.ID{Lane: lane})
			require.NoError(t, err)
			require.Empty(t, damaged(t, n), folder)
			n.Checkpoint()
			n.Sweep()
			require.NotContains(t, n.Keys(""), lane.Key())
			require.NotContains(t, n.Keys(""), lane.KeyIn(commit.SecondLanesFolder))
		})
	}
}

// The roll is made anew after an upgrade, from the slots of all lanes that no checkpoint lists.
func TestANewCompactionLaneOnARollThatWasMadeAnewIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		n.Write(row(1))
		n.Checkpoint()
		n.Flush()
		require.NoError(t, n.Client.Delete(t.Context(), []string{catalog.RollKey}))
		_, err := n.Catalog.AuditRoll(t.Context())
		require.NoError(t, err)
		require.NoError(t, n.Catalog.MendRoll(t.Context()))
		roll, err := n.Catalog.AuditRoll(t.Context())
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(roll, func(reg commit.Registration) bool { return reg.Kind == commit.Compaction }))
		assert.Empty(t, damaged(t, n))
	})
}

// miscounting finds one row fewer in every block.
type miscounting struct{ signal.Signal }

func (m miscounting) Verify(ctx context.Context, b signal.Block) (signal.Contents, error) {
	c, err := m.Signal.Verify(ctx, b)
	c.Rows--
	return c, err
}

func TestFsckCountsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		n.Write(row(1), row(2))
		n.Compact()
		n.Write(row(3))
		report, err := repair.Fsck(t.Context(), n.Client, signals)
		require.NoError(t, err)
		assert.Equal(t, [2]int64{2, 1}, [2]int64{report.BlockRows, report.SegmentRows})

		report, err = repair.Fsck(t.Context(), n.Client, func(*keys.Hasher) signal.Set {
			return signal.Set{compacttest.Kind: miscounting{compacttest.Signals[compacttest.Kind]}}
		})
		require.NoError(t, err)
		require.Len(t, report.Damaged, 1)
		assert.Equal(t, n.Blocks()[0].Key(), report.Damaged[0].Key)

		_, err = repair.Fsck(t.Context(), compacttest.Connect(t, bucket.NewMemory(), 2).Client, signals)
		assert.ErrorIs(t, err, catalog.ErrNoStore)
	})
}

func TestFsckBesideCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		n := compacttest.Start(t, store, 1)
		slow := compacttest.Connect(t, faults.Wrap(store, faults.NewModel(faults.Stalls, 1)), 2)
		ctx, stop := context.WithCancel(t.Context())
		var checking sync.WaitGroup
		moved := 0
		checking.Go(func() {
			for ctx.Err() == nil {
				report, err := repair.Fsck(t.Context(), slow.Client, signals)
				assert.NoError(t, err)
				assert.Empty(t, report.Damaged)
				moved += report.Moved
			}
		})
		for i := range uint64(300) {
			writer := compacttest.Start(t, store, 10+i)
			writer.Write(row(i))
			writer.Write(row(i))
			require.NoError(t, writer.Lanes.Close(t.Context()))
			n.Compact()
			n.Merge()
			n.Checkpoint()
			n.Sweep()
		}
		stop()
		checking.Wait()
		assert.Positive(t, moved, "the check was overtaken")
	})
}
