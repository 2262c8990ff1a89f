package block

import (
	"context"
	"math"
	"slices"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// purge rewrites one block group by group, so no index or filter keeps a trace of the rows that it leaves out.
//
// A group that is cut keeps its id, and so still counts once beside its retries, which are cut alike before they merge with it.
type purge struct {
	judge *judge
	out   Output
	// strays takes the groups that have lost their last rows, and so belong before one that has been written.
	strays      Output
	strayStream Stream

	stream Stream
	last   group.Header // of the stream's groups that are in order
}

// Purge is signal.CopyPurger.PurgeWithCopies, given each tenant's erasers.
func Purge(ctx context.Context, b signal.Block, others []signal.Block, erasers map[string]logql.Erasers, sink signal.BlockSink) (rewritten []int, err error) {
	j := &judge{erasers: erasers, byExtras: map[uint64]bool{}}
	if err := purgeBlock(ctx, b, j, sink); err != nil {
		return nil, err
	}
	if rewritten, err = j.findCopies(ctx, b, others); err != nil {
		return nil, err
	}
	for _, i := range rewritten {
		if err := purgeBlock(ctx, others[i], j, sink); err != nil {
			return nil, err
		}
	}
	return rewritten, nil
}

func purgeBlock(ctx context.Context, b signal.Block, j *judge, sink signal.BlockSink) error {
	out := Output{Sink: sink, unknown: signal.ArrivalsOf(b).Unknown, parses: true}
	p := purge{judge: j, out: out, strays: out}
	defer p.out.Stop(ctx)
	defer p.strays.Stop(ctx)
	if err := eachGroup(ctx, b, p.take); err != nil {
		return err
	}
	if err := p.strays.Finish(ctx); err != nil {
		return err
	}
	return p.out.Finish(ctx)
}

func eachGroup(ctx context.Context, b signal.Block, visit func(context.Context, *cursor) error) error {
	f, err := Open(ctx, b)
	if err != nil {
		return err
	}
	c := f.newCursor(f.allRowGroups(), maxReadAhead)
	for err = c.advance(ctx); err == nil && !c.done(); err = c.advance(ctx) {
		if err := visit(ctx, c); err != nil {
			return err
		}
	}
	return err
}

// take writes what is left of c's group.
func (p *purge) take(ctx context.Context, c *cursor) error {
	rows, err := p.judge.spare(ctx, c)
	if err != nil || len(rows.Times) == 0 {
		return err
	}
	h := group.Header{ID: c.header.ID, MinTime: slices.Min(rows.Times), MaxTime: slices.Max(rows.Times), Rows: len(rows.Times)}
	out, err := p.outputFor(ctx, c, &h)
	if err != nil {
		return err
	}
	return out.Add(ctx, c.stream(), &h, c.groupOrigins(), rows)
}

// outputFor returns the output that can take a group next. A row group that is out of order has one stream.
func (p *purge) outputFor(ctx context.Context, c *cursor, h *group.Header) (_ *Output, err error) {
	unsorted := c.file.isUnsorted(c.run().rowGroup)
	newStream := *c.stream() != p.stream
	if newStream {
		p.stream = *c.stream()
		p.last = group.Header{MaxTime: math.MinInt64}
	}
	if !unsorted && h.Compare(&p.last) < 0 {
		if p.strayStream != p.stream {
			p.strayStream = p.stream
			err = p.strays.setUnsorted(ctx, true)
		}
		return &p.strays, err
	}
	if !unsorted {
		p.last = *h
	}
	if unsorted != p.out.unsorted || unsorted && newStream {
		err = p.out.setUnsorted(ctx, unsorted)
	}
	return &p.out, err
}
