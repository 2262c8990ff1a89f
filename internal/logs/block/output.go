package block

import (
	"context"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// Output writes groups as blocks, and begins another whenever one is full. Only a
// block's footer is held whole, and by its writer the origins of one stream, so only those can fill up.
// It encodes on several cores, and its user must call Stop in the end.
type Output struct {
	Sink     signal.BlockSink
	unknown  int64 // see signal.Arrivals
	level    pack.Level
	parses   bool // the fields of JSON, which a flush only says are due
	current  *writer
	unsorted bool
}

// Add appends a group. Groups must come in order of stream, and then of header.
// The rows' shared metadata must begin with their instance labels.
func (o *Output) Add(ctx context.Context, stream *Stream, h *group.Header, origins Origins, rows *logql.Batch) error {
	w, err := o.open(ctx)
	if err != nil {
		return err
	}
	return w.add(ctx, stream, h, origins, rows)
}

func (o *Output) isFull() bool {
	w := o.current
	return w != nil && (w.footerBytes >= signal.MaxFooterBytes || w.origins.bytes >= signal.MaxIndexBytes)
}

// open returns the writer of a block that has room.
func (o *Output) open(ctx context.Context) (*writer, error) {
	if err := sched.Yield(ctx); err != nil {
		return nil, err
	}
	if o.isFull() {
		if err := o.Finish(ctx); err != nil {
			return nil, err
		}
	}
	if o.current == nil {
		o.current = newWriter(o.Sink.NewBlock(ctx))
		o.current.unknown = o.unknown
		o.current.level = o.level
		o.current.parses = o.parses
		o.current.filterBytes = filterBytes(ctx)
		o.current.sizes = sizesIn(ctx)
	}
	o.current.unsorted = o.unsorted
	return o.current, nil
}

// setUnsorted ends the row group, and says whether the groups that follow are out of order.
func (o *Output) setUnsorted(ctx context.Context, unsorted bool) error {
	o.unsorted = unsorted
	if o.current == nil {
		return nil
	}
	return o.current.endRowGroup(ctx)
}

// Finish completes the last block, if there is one.
func (o *Output) Finish(ctx context.Context) error {
	w := o.current
	if w == nil {
		return nil
	}
	o.current = nil
	if w.contents.Rows == 0 {
		return nil // it was opened for a row group that it could not take
	}
	return w.finish(ctx)
}

// Stop gives up the block that is not finished, if there is one.
func (o *Output) Stop(ctx context.Context) {
	if o.current != nil {
		o.current.pipeline.Stop(ctx)
		o.current = nil
	}
}
