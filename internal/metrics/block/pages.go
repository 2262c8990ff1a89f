package block

import (
	"context"
	"fmt"
	"strconv"

	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
)

// smallGroupBytes is the size up to which a group's points are fetched with its directory, to save a round trip.
const smallGroupBytes = 64 << 10

// page is the least that a scan reads and caches: a slice of times or values, or under labelsColumn a group's directory.
type page struct {
	file          *file
	group, column int
	columns.Slice
}

// content is a page once it is decoded.
type content struct {
	*directory
	columns.Vector
	size int64
}

func (p *page) name() string {
	name := strconv.AppendInt(append(make([]byte, 0, 32), byte('A'+p.column)), int64(p.group), 32)
	return string(strconv.AppendInt(append(name, ' '), int64(p.First), 32))
}

func (f *file) directoryOf(ctx context.Context, group int, withPoints bool) page {
	g := &f.Groups[group]
	span := g.Span(0, timesColumn)
	if whole := g.Span(0, columnCount); withPoints && whole.Length <= sizesIn(ctx).SmallGroupBytes {
		span = whole
	}
	return page{f, group, labelsColumn, columns.Slice{Span: span, Rows: g.Rows, Size: g.Size + 8*columnCount*int64(g.Rows)}}
}

// fetch calls use with the content of each page. It reads those that are not cached, several at once, so calls may overlap.
func (s *scan) fetch(ctx context.Context, pages []page, use func(ctx context.Context, i int, c *content) error) error {
	var reads [][]int // each is some pages of one file
	var bytes int64
	for i := range pages {
		p := &pages[i]
		if cached, ok := p.file.Block.Recall(p.name()); ok {
			if err := sched.Yield(ctx); err != nil {
				return err
			}
			if err := use(ctx, i, cached.(*content)); err != nil {
				return err
			}
			continue
		}
		if len(reads) == 0 || bytes >= readAhead || pages[reads[len(reads)-1][0]].file != p.file {
			reads = append(reads, nil)
			bytes = 0
		}
		reads[len(reads)-1] = append(reads[len(reads)-1], i)
		bytes += max(p.Length, p.Size/4) // so that much decoding is shared out too
	}
	if len(reads) == 0 {
		return nil
	}
	return round.Each(ctx, reads, 2*parallelReads, func(ctx context.Context, some []int) error {
		share := min(costOf(pages, some), s.memory)
		if !s.reading.TryAcquire(share) {
			sched.Pause(ctx)
			if err := s.reading.Acquire(ctx, share); err != nil {
				return context.Cause(ctx)
			}
		}
		defer s.reading.Release(share)
		return s.read(ctx, pages, some, use)
	})
}

// costOf returns the most memory that reading some pages takes at a time.
func costOf(pages []page, some []int) (bytes int64) {
	var largest int64
	for _, i := range some {
		bytes += pages[i].Length
		largest = max(largest, pages[i].Size)
	}
	return bytes + 2*largest
}

// read is fetch for some pages of one file, in one round trip.
func (s *scan) read(ctx context.Context, pages []page, some []int, use func(ctx context.Context, i int, c *content) error) error {
	giveBack, err := columns.Borrowed(s.view)(ctx, costOf(pages, some))
	if err != nil {
		return err
	}
	defer giveBack()
	spans := make([]signal.Span, len(some))
	for at, i := range some {
		spans[at] = pages[i].Span
	}
	b := pages[some[0]].file.Block
	stored, err := b.Read(ctx, spans...)
	if err != nil {
		return fmt.Errorf("read %d pages of a metrics block: %w", len(spans), err)
	}
	for at, i := range some {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		c, err := s.decode(&pages[i], stored[at])
		if err != nil {
			return err
		}
		b.Remember(pages[i].name(), c, c.size)
		if err := use(ctx, i, c); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) decode(p *page, stored []byte) (c *content, err error) {
	c = new(content)
	if p.column != labelsColumn {
		err = p.file.DecodeSlice(p.group, p.column, p.Slice, stored, &c.Vector)
		c.size = c.Size()
		return c, err
	}
	rows := newVectors()
	defer rows.release()
	for column := range timesColumn {
		length := p.file.Groups[p.group].Span(column, column+1).Length
		if err := p.file.DecodeSlice(p.group, column, p.Slice, stored[:length], &rows[column]); err != nil {
			return nil, err
		}
		stored = stored[length:]
	}
	if c.directory, err = newDirectory(s.hasher, rows); err != nil {
		return nil, err
	}
	c.size = c.directory.size()
	return c, nil
}
