package repair

import (
	"context"
	"math"

	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// ownLane numbers the blocks that a repair writes. It is not registered, so no leader closes it before the checkpoint that names them does.
type ownLane struct {
	signals signal.Set
	lane    commit.LaneID
	numbers uint64
}

func (l *ownLane) writeBlocks(to *bucket.Client, kind signal.Kind, write func(signal.BlockSink) error) ([]block.Meta, error) {
	sink := block.NewSink(to, kind, func() block.ID {
		l.numbers++
		return block.ID{Lane: uint64(l.lane), N: l.numbers}
	})
	defer sink.Discard()
	if err := write(sink.WeighWith(l.signals[kind].Weigh)); err != nil {
		return nil, err
	}
	return sink.Finished(), nil
}

// mergeAlone replaces a live block by what a merge makes of it.
func (m *mender) mergeAlone(ctx context.Context, b *catalog.Block) error {
	own := ownLane{signals: m.checker.signals, lane: commit.LaneID(m.Random())}
	made, err := own.writeBlocks(m.client, b.Kind, func(out signal.BlockSink) error {
		keepAll := func(string) int64 { return math.MinInt64 }
		return own.signals[b.Kind].Merge(ctx, []signal.Block{block.OpenUncached(m.client, b.Dated())}, keepAll, out)
	})
	if err == nil {
		_, err = commit.Fence(ctx, m.client, commit.ID{Lane: own.lane})
	}
	if err != nil {
		return err
	}
	closed := catalog.Sighting{Registration: commit.Registration{Lane: own.lane, Kind: commit.Compaction}, Fenced: true}
	return m.edit(ctx, func(c *catalog.Checkpoint) { c.Correct(b.ID, made...) }, closed)
}
