package repair_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/block"
)

// misdigesting has a digest that is wrong about the live blocks, until it has merged any.
type misdigesting struct {
	signal.Signal
	merged *bool
}

func (m misdigesting) VerifyDigest(_ context.Context, _ signal.Block, others []signal.Block) error {
	if *m.merged || len(others) == 0 {
		return nil
	}
	return signal.ErrWrongDigest
}

func (m misdigesting) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	*m.merged = true
	return m.Signal.Merge(ctx, inputs, horizon, out)
}

func TestFsckNamesAWrongDigestAndRepairKeepsItsRows(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		carriers, rows := n.Keys(block.Folder), n.Rows()
		set, merged := compacttest.Signals, false
		for kind := range set {
			set[kind] = misdigesting{set[kind], &merged}
		}
		signals := func(*keys.Hasher) signal.Set { return set }

		report, err := repair.Fsck(t.Context(), n.Client, signals)
		require.NoError(t, err)
		require.Len(t, report.Damaged, 1)
		require.Contains(t, carriers, report.Damaged[0].Key)

		plan, err := repair.Run(t.Context(), n.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
		require.NoError(t, err)
		require.Empty(t, plan.Losses())
		require.True(t, merged)
		n.Checkpoint()
		require.Equal(t, rows, n.Rows())
	})
}
