package block

import (
	"context"

	"pail/internal/sched"
	"pail/internal/signal"
)

// PieceRows is how many rows are read or written before other work is given its turn.
const PieceRows = 256

// writer takes distinct rows in order, and writes them as one block after another.
// A block ends when its footer or its indexes have reached their bound. Its user must stop it in the end.
type writer struct {
	Builder
	out        signal.BlockSink
	attributes []attribute
	digest     *digest      // for the first block to carry, or nil
	unsorted   bool         // once the rows that come in order have ended
	block      *blockWriter // nil between blocks
}

func (w *writer) add(ctx context.Context, r *row) error {
	if w.block != nil && w.block.endsBefore(r) {
		if err := w.endGroup(ctx); err != nil {
			return err
		}
	}
	w.open(ctx).add(r)
	if w.block.group.Rows%PieceRows == 0 {
		return sched.Yield(ctx)
	}
	return nil
}

// open returns the open block, which it may begin.
func (w *writer) open(ctx context.Context) *blockWriter {
	if w.block == nil {
		w.block = newBlockWriter(w.out.NewBlock(ctx), w.attributes, w.groupBytes())
		w.block.groupRows = groupRowsIn(ctx)
		w.block.digest = w.digest
		w.digest = nil
	}
	w.block.unsorted = w.unsorted
	return w.block
}

// endGroup ends the open row group, if there is one, and its block if that is full.
func (w *writer) endGroup(ctx context.Context) error {
	if w.block == nil {
		return nil
	}
	if err := w.block.endGroup(ctx); err != nil {
		return err
	}
	if w.block.full(w.indexBytes()) {
		return w.endBlock(ctx)
	}
	return nil
}

// endBlock finishes the open block, if there is one. The next row may be any.
func (w *writer) endBlock(ctx context.Context) error {
	if w.block == nil {
		return nil
	}
	block := w.block
	w.block = nil
	return block.finish(ctx)
}

// stop gives up the open block, if there is one.
func (w *writer) stop(ctx context.Context) {
	if w.block != nil {
		w.block.pipeline.Stop(ctx)
		w.block = nil
	}
}
