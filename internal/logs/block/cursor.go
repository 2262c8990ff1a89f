package block

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"pail/internal/columns"
	"pail/internal/logs/group"
)

// runWalker walks the runs of a block in order, one section in memory at a time.
type runWalker struct {
	file *File
	// streams is the rest of one section, and sections those after it.
	streams  []indexedStream
	sections []Section
	next     int // run, of streams[0]
}

func (f *File) walkRuns() runWalker { return runWalker{file: f, sections: f.sections} }

func (w *runWalker) done() bool { return len(w.streams) == 0 }

func (w *runWalker) stream() *Stream { return &w.streams[0].Stream }

func (w *runWalker) run() *run { return &w.streams[0].runs[w.next-1] }

// step moves to the next run, or is done.
func (w *runWalker) step(ctx context.Context) (err error) {
	for {
		switch {
		case len(w.streams) > 0 && w.next < len(w.streams[0].runs):
			w.next++
			return nil
		case len(w.streams) > 0:
			w.streams = w.streams[1:]
			w.next = 0
		case len(w.sections) > 0:
			w.streams, err = w.file.readStreams(ctx, &w.sections[0])
			if err != nil {
				return err
			}
			w.sections = w.sections[1:]
		default:
			return nil
		}
	}
}

// cursor walks the groups of some row groups of a block, one row group in memory at a time.
type cursor struct {
	runWalker
	unread  []int // row groups, from the current one on
	pages   *columns.Cursor
	decoder Decoder
	all     []int // the columns to decode
	// A cursor that is whole stands on one row group after another, and decodes none until it is divided.
	whole  bool
	sheets [filterKinds]heldSheet
	// origins are those of the row group's entries, once it is divided.
	origins     []Origins
	originSheet heldSheet

	// The current group is one of those that the run divides into.
	header        group.Header
	group, groups int
}

// newCursor returns a cursor that stands before its first row group.
func (f *File) newCursor(rowGroups []int, readAhead int64) *cursor {
	c := &cursor{runWalker: f.walkRuns(), unread: rowGroups, pages: f.file.CursorOf(rowGroups, readAhead)}
	for column := groupColumn; column < len(f.names); column++ {
		c.all = append(c.all, column)
	}
	return c
}

// compare puts a stream's whole row groups before its other groups.
func (c *cursor) compare(o *cursor) int {
	if order := c.stream().Compare(o.stream()); order != 0 {
		return order
	}
	switch {
	case c.whole && o.whole:
		return cmp.Compare(c.run().maxTime, o.run().maxTime)
	case c.whole:
		return -1
	case o.whole:
		return 1
	}
	if order := c.header.Compare(&o.header); order != 0 {
		return order
	}
	return c.rank().Compare(o.rank())
}

func (c *cursor) rank() group.Rank {
	rows, err := c.decoder.gather(c.decoder.rowsOf(c.group))
	if err != nil {
		return group.Rank{Worth: math.MaxUint32} // so it comes first, and fails the merge
	}
	return group.RankOf(c.header.ID, rows)
}

// advance moves to the next group, or to the next row group if c is whole.
func (c *cursor) advance(ctx context.Context) error {
	if !c.whole && c.group+1 < c.groups {
		return c.moveTo(c.group + 1)
	}
	if err := c.nextRun(ctx); err != nil || c.done() || c.whole {
		return err
	}
	return c.divide(ctx)
}

func (c *cursor) nextRun(ctx context.Context) error {
	for {
		if err := c.step(ctx); err != nil || c.done() {
			return err
		}
		for len(c.unread) > 0 && c.unread[0] < c.run().rowGroup {
			c.unread = c.unread[1:]
		}
		if len(c.unread) == 0 {
			c.runWalker = runWalker{}
			return nil
		}
		if c.unread[0] == c.run().rowGroup {
			break
		}
	}
	if c.run().first > 0 {
		return nil
	}
	pages, _, err := c.pages.Next(ctx)
	if err == nil {
		c.decoder.begin(c.file, &pages)
	}
	return err
}

// divide decodes the run, and moves to its first group.
func (c *cursor) divide(ctx context.Context) error {
	d := &c.decoder
	r := c.run()
	if r.first == 0 {
		if err := d.prepare(c.all); err != nil {
			return err
		}
		if _, err := c.readOrigins(ctx); err != nil {
			return err
		}
	}
	d.rows = appendRange(d.rows[:0], r.first, r.end)
	c.groups = d.divide(d.rows)
	return c.moveTo(0)
}

// readOrigins decodes the origins of the row group, whose ids are decoded. It also returns them as they are stored.
func (c *cursor) readOrigins(ctx context.Context) (stored storedOrigins, err error) {
	rowGroup := c.run().rowGroup
	stored = storedOrigins{epochs: c.file.origins.epochs[rowGroup], groups: c.decoder.vectors[groupColumn].Strings.Len()}
	stored.bytes, err = c.originSheet.read(ctx, c.file, c.file.originSheets, rowGroup, c.file.origins.spans[rowGroup])
	if err != nil {
		return stored, fmt.Errorf("read the origins of a log block: %w", err)
	}
	c.origins, err = stored.decode()
	for _, list := range c.origins {
		stored.origins += len(list)
	}
	return stored, err
}

func (c *cursor) groupOrigins() Origins { return c.origins[c.decoder.entryOf(c.group)] }

func (c *cursor) moveTo(group int) (err error) {
	c.group = group
	c.header, err = c.decoder.header(c.stream(), c.run(), c.decoder.rowsOf(group))
	return err
}

// storedID returns the current group's value in groupColumn.
func (c *cursor) storedID() []byte {
	return c.decoder.vectors[groupColumn].Bytes(int(c.decoder.rowsOf(c.group)[0]))
}
