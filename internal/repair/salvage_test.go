package repair_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/segment"
)

// operators counts the processes that salvage, each of which needs a seed of its own.
var operators atomic.Uint64

func trySalvage(ctx context.Context, t *testing.T, source, target bucket.Bucket) (*repair.Plan, error) {
	from, to := compacttest.Connect(t, source, 0), compacttest.Connect(t, target, 1000+operators.Add(1))
	result, err := backup.Salvage(ctx, from.Client, to.Client, signals, backup.RestoreOptions{Random: to.Random})
	if err != nil {
		return nil, err
	}
	return &repair.Plan{Steps: result.Salvage}, nil
}

// salvage makes n a node of the store that is salvaged from its bucket.
func salvage(t *testing.T, n *compacttest.Node) *repair.Plan {
	return salvageTo(t, n, bucket.NewMemory())
}

func salvageTo(t *testing.T, n *compacttest.Node, target bucket.Bucket) *repair.Plan {
	before := snapshot{}.take(n, "")
	plan, err := trySalvage(t.Context(), t, n.Bucket, target)
	require.NoError(t, err)
	require.Equal(t, before, snapshot{}.take(n, ""), "the source is left alone")
	*n = *compacttest.Start(t, target, 1000+operators.Add(1))
	require.Empty(t, damaged(t, n))
	return plan
}

// afterBlockPut is a bucket that calls a function whenever it has taken a block.
type afterBlockPut struct {
	bucket.Bucket
	then func()
}

func (b afterBlockPut) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := b.Bucket.Put(ctx, key, data, cond)
	if strings.HasPrefix(key, block.Folder) {
		b.then()
	}
	return etag, err
}

func TestRepairLeavesAStoreAloneWhoseCheckpointWasPutBack(t *testing.T) {
	for shownBy, change := range map[string]func(*testing.T, *compacttest.Node){
		catalog.WitnessKey:   func(_ *testing.T, n *compacttest.Node) { n.Sweep() },
		catalog.DeletionsKey: func(t *testing.T, n *compacttest.Node) { deleteTenant(t, n, "other") },
		catalog.RetentionKey: func(t *testing.T, n *compacttest.Node) { keepFor(t, n, 400*day) },
	} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			n.Compact()
			old := snapshot{}.take(n, catalog.CheckpointKey, catalog.WitnessKey)
			n.Write(row(2))
			n.Compact()
			change(t, n)
			delete(old, shownBy)
			old.copyOver(n)

			before := snapshot{}.take(n, "")
			plan := tryRepair(t, n)
			require.Empty(t, plan.Steps, shownBy)
			require.Contains(t, textOf(t, plan), "pail restore --salvage", shownBy)
			require.Equal(t, before, snapshot{}.take(n, ""), shownBy)
			for _, loss := range salvage(t, n).Losses() {
				assert.Equal(t, []string{"other"}, loss.Tenants, "only the deleted tenant may lose rows")
			}
			assert.Len(t, slices.Compact(n.Rows()), 2, shownBy)
		})
	}
}

func TestASalvageKeepsTheRowsThatASoundCatalogDoesNotName(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		n.Sweep()
		copied := snapshot{}.take(n, "")
		n.Write(row(2))
		n.Compact()
		copied.take(n, block.Folder).putBack(t, n)
		require.Len(t, compacttest.Start(t, n.Bucket, 2).Rows(), 1)
		salvage(t, n)
		assert.Len(t, slices.Compact(n.Rows()), 2)
	})
}

// The snapshot's checkpoint and witness know nothing of the commits that have since been flushed and swept.
func TestASalvageOfASnapshotThatWasCopiedOverItsStoreClaimsNoLoss(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(0))
		n.Compact()
		n.Sweep()
		n.Write(row(1))
		n.Checkpoint()
		n.Flush()
		n.Write(row(2)) // so each lane has a slot that the checkpoint has not counted, and its gap lies further on
		old := snapshot{}.take(n, "")
		n.Checkpoint()
		for i := range uint64(18) {
			n.Write(row(3 + i))
		}
		n.Compact()
		n.Sweep()
		n.Write(row(21))
		old.copyOver(n)
		text := textOf(t, salvage(t, n))
		assert.Len(t, slices.Compact(n.Rows()), 22)
		assert.NotContains(t, text, "LOSES")
		assert.Contains(t, text, "Nothing is left to show whether rows are missing")
		assert.Equal(t, 2, strings.Count(text, "MAY LOSE"), "once for the swept commits, and once for the last, whose record is spared")
	})
}

func TestASalvageSaysThatItLosesACommitWhichNoBlockCanHold(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(0))
		n.Compact()
		n.Sweep()
		n.Write(row(1))
		segments := n.Keys(segment.Folder)
		require.NoError(t, n.Client.Delete(t.Context(), segments[len(segments)-1:]))
		assert.Contains(t, textOf(t, salvage(t, n)), "LOSES: a section of the segment")
	})
}
