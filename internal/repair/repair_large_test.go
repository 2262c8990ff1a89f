//go:build large

package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/store/catalog"
	"pail/lab/faults"
)

// The store has more blocks, closed lanes and commits than a page or a listing holds.
func TestLargeRebuildFromTheBucketAlone(t *testing.T) {
	const blocks, lanes, commits = 20_000, 3000, 20_000
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		key := uint64(0)
		next := func() compacttest.Row {
			key++
			return row(key)
		}
		for i := range uint64(lanes) {
			writer := compacttest.Start(t, n.Bucket, 10+i)
			writer.Write(next())
			require.NoError(t, writer.Lanes.Close(t.Context()))
			if i%100 == 99 {
				n.Compact()
				n.Sweep()
			}
		}
		for range blocks / 500 {
			outputs := make([][]compacttest.Row, 500)
			for i := range outputs {
				outputs[i] = []compacttest.Row{next()}
			}
			n.Write(outputs[0]...)
			n.Checkpoint()
			cp := n.Refresh()
			n.Propose(catalog.Proposal{Keys: keys.All, From: cp.Shards[compacttest.Kind][0].Watermark, To: cp.Epoch}, outputs...)
			require.Empty(t, n.Checkpoint())
		}
		n.Compact()
		n.Sweep()
		for range commits {
			n.Write(next())
		}
		erase(t, n, append(n.Keys("catalog/"), catalog.WitnessKey)...)

		operator := compacttest.Connect(t, faults.Wrap(n.Bucket, faults.NewModel(faults.S3, 1)), 2)
		began := time.Now()
		plan, err := repair.Run(t.Context(), operator.Client, repair.Options{Apply: true, Signals: signals, Random: operator.Random})
		require.NoError(t, err)
		t.Logf("%s and %+v, of which %s before the nodes could go on", time.Since(began), operator.Client.Requests(), n.Refresh().Stored.Sub(began))
		assert.Empty(t, plan.Losses())
		assert.Greater(t, n.Refresh().Epoch-n.Refresh().LowWatermark(), uint64(100), "the backlog can be flushed in steps")
		n.Compact()
		n.Sweep()
		assert.Len(t, slices.Compact(n.Rows()), int(key))
		assert.Empty(t, damaged(t, n))
	})
}
