// Package logs is the log signal: it turns requests into chunks, keeps chunks in
// tails, writes and merges blocks, and feeds the rows of both to LogQL.
//
// Every line of a write is counted once, however often the write was sent and
// wherever its copies lie. Equal lines within one write are all kept. Package
// group says how, and package block owns the Parquet files.
package logs

import (
	"context"

	"pail/internal/base/keys"
	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/signal"
)

// New returns the log signal.
func New() signal.Signal { return logs{} }

type logs struct{}

func (logs) NewTail(r keys.Range, _ []signal.Block) signal.Tail {
	return &tail{keys: r}
}

// Lines counts those of some chunks, as far as they can be read. It decompresses nothing.
func Lines(chunks []signal.Chunk) (lines int) {
	for _, c := range chunks {
		_ = group.Each(c.Data, func(_ group.Stream, g group.Group) error {
			lines += g.Rows
			return nil
		})
	}
	return lines
}

func (logs) Count(c signal.Chunk) (rows int, err error) {
	var d group.Decoder
	err = group.Each(c.Data, func(_ group.Stream, g group.Group) error {
		rows += g.Rows
		_, err := d.Decode(&g, group.Whole)
		return err
	})
	return rows, err
}

func (logs) Merge(ctx context.Context, inputs []signal.Block, horizon func(tenant string) int64, out signal.BlockSink) error {
	return block.Merge(ctx, inputs, horizon, out)
}

var _ signal.Thinner = logs{}

func (logs) Thin(ctx context.Context, b signal.Block, horizons signal.Horizons, out signal.BlockSink) error {
	return block.Thin(ctx, []signal.Block{b}, horizons, out)
}

func (logs) Expiring(ctx context.Context, b signal.Block, horizons signal.Horizons, found func(signal.Covered)) error {
	return block.Expiring(ctx, b, horizons, found)
}

func (logs) Verify(ctx context.Context, b signal.Block) (signal.Contents, error) {
	return block.Verify(ctx, b)
}

func (logs) Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	return block.Weigh(ctx, b)
}
