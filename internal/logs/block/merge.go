package block

import (
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/signal"
)

// A merge shares readAhead between its inputs, within bounds for each.
const (
	readAhead    = 64 << 20
	minReadAhead = 2 << 20
	maxReadAhead = 8 << 20
)

// cursor walks the groups of a block in order, one row group in memory at a time.
type cursor struct {
	decoder Decoder
	pages   *columns.Cursor
	all     []int // the columns to decode
	// streams is the rest of one section, and sections those after it.
	streams  []indexedStream
	sections []Section

	// The current group is one of those that streams[0].runs[run] divides into.
	header             group.Header
	run, group, groups int
}

// openCursor returns a cursor that stands at the block's first group.
func openCursor(ctx context.Context, b signal.Block, inputs int) (*cursor, error) {
	f, err := Open(ctx, b)
	if err != nil {
		return nil, err
	}
	share := min(max(readAhead/int64(inputs), minReadAhead), maxReadAhead)
	c := &cursor{pages: f.file.Cursor(share), sections: f.sections, run: -1, decoder: Decoder{file: f}}
	for column := groupColumn; column < len(f.names); column++ {
		c.all = append(c.all, column)
	}
	return c, c.next(ctx)
}

func (c *cursor) done() bool { return len(c.streams) == 0 }

func (c *cursor) stream() *Stream { return &c.streams[0].Stream }

func (c *cursor) compare(o *cursor) int {
	if order := c.stream().Compare(o.stream()); order != 0 {
		return order
	}
	return c.header.Compare(&o.header)
}

func (c *cursor) next(ctx context.Context) (err error) {
	if c.group++; c.group >= c.groups {
		if err := c.nextRun(ctx); err != nil || c.done() {
			return err
		}
	}
	c.header, err = c.decoder.header(c.stream(), &c.streams[0].runs[c.run], c.decoder.rowsOf(c.group))
	return err
}

// findRun moves on in the index, and reads its next section when it must.
func (c *cursor) findRun(ctx context.Context) (err error) {
	c.run++
	for {
		switch {
		case len(c.streams) > 0 && c.run < len(c.streams[0].runs):
			return nil
		case len(c.streams) > 0:
			c.streams = c.streams[1:]
			c.run = 0
		case len(c.sections) > 0:
			c.streams, err = c.decoder.file.readStreams(ctx, &c.sections[0])
			if err != nil {
				return err
			}
			c.sections = c.sections[1:]
		default:
			return nil
		}
	}
}

func (c *cursor) nextRun(ctx context.Context) error {
	if err := c.findRun(ctx); err != nil || c.done() {
		return err
	}
	d, r := &c.decoder, &c.streams[0].runs[c.run]
	if r.first == 0 {
		pages, _, err := c.pages.Next(ctx)
		if err != nil {
			return err
		}
		d.begin(d.file, &pages)
		if err := d.prepare(c.all); err != nil {
			return err
		}
	}
	d.rows = appendRange(d.rows[:0], r.first, r.end)
	c.group, c.groups = 0, d.divide(d.rows)
	return nil
}

// copyTo writes the rows of the current group that are not before a horizon, in
// Unix milliseconds. There must be one.
func (c *cursor) copyTo(ctx context.Context, out *Output, horizon int64) error {
	d, h := &c.decoder, c.header
	rows := d.rowsOf(c.group)
	if group.Millis(h.MinTime) < horizon {
		rows = slices.DeleteFunc(rows, func(row int32) bool { return group.Millis(d.vectors[timeColumn].Ints[row]) < horizon })
	}
	batch, err := d.gather(rows)
	if err != nil {
		return err
	}
	h.MinTime, h.Rows = slices.Min(batch.Times), len(rows)
	return out.Add(ctx, c.stream(), &h, batch)
}

// Weigh is signal.Signal.Weigh.
func Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	f, err := Open(ctx, b)
	if err != nil {
		return signal.Weight{}, err
	}
	var section int64
	for i := range f.sections {
		section = max(section, f.sections[i].Bytes())
	}
	weight, err := columns.Weigh(ctx, b, maxReadAhead)
	weight.Memory += f.memory() + section + slices.Max(f.pairBytes)
	return weight, err
}

// Merge is signal.Signal.Merge.
func Merge(ctx context.Context, inputs []signal.Block, horizonOf func(tenant string) int64, sink signal.BlockSink) error {
	out := Output{Sink: sink}
	defer out.Stop(ctx)
	var last group.ID
	horizons := map[string]int64{}
	cursors, err := openCursors(ctx, inputs)
	for ; err == nil && len(cursors) > 0; cursors, err = advance(ctx, cursors) {
		c := cursors[0]
		horizon, known := horizons[c.stream().Tenant]
		if !known {
			horizon = horizonOf(c.stream().Tenant)
			horizons[c.stream().Tenant] = horizon
		}
		if c.header.ID == last || group.Millis(c.header.MaxTime) < horizon {
			continue
		}
		last = c.header.ID
		if err := c.copyTo(ctx, &out, horizon); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return out.Finish(ctx)
}

// openCursors returns cursors in order of their first groups.
func openCursors(ctx context.Context, inputs []signal.Block) ([]*cursor, error) {
	cursors, err := round.Map(ctx, inputs, func(ctx context.Context, b signal.Block) (*cursor, error) {
		return openCursor(ctx, b, len(inputs))
	})
	if err != nil {
		return nil, err
	}
	cursors = slices.DeleteFunc(cursors, (*cursor).done)
	slices.SortFunc(cursors, (*cursor).compare)
	return cursors, nil
}

// advance moves the first of some sorted cursors on, and keeps them sorted.
func advance(ctx context.Context, cursors []*cursor) ([]*cursor, error) {
	if err := cursors[0].next(ctx); err != nil || cursors[0].done() {
		return cursors[1:], err
	}
	for i := 1; i < len(cursors) && cursors[i].compare(cursors[i-1]) < 0; i++ {
		cursors[i], cursors[i-1] = cursors[i-1], cursors[i]
	}
	return cursors, nil
}

// Verify is signal.Signal.Verify. It also checks the order of the groups.
func Verify(ctx context.Context, b signal.Block) (found signal.Contents, err error) {
	c, err := openCursor(ctx, b, 1)
	var last cursor
	for ; err == nil && !c.done(); err = c.next(ctx) {
		if found.Rows > 0 && last.compare(c) >= 0 {
			return found, refusal.Damaged.Errorf("the groups of a log block are repeated or out of order")
		}
		last.streams, last.header = c.streams, c.header
		if _, err := c.decoder.gather(c.decoder.rowsOf(c.group)); err != nil {
			return found, err
		}
		found.Include(contentsOf(c.stream(), &c.header))
	}
	return found, err
}
