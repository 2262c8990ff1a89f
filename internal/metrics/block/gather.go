package block

import (
	"context"
	"math"

	"pail/internal/columns"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// gatherer is one core of a flush. It makes rows of one family at a time.
type gatherer struct {
	*flusher
	groupers [signal.Latenesses]grouper
	pacer    pacer

	previous   <-chan struct{} // nil once the stretch before has been written
	ready      []readyGroup    // that wait for it
	readyBytes int64

	cursor chunk.Cursor
	found  seriesList
	pile   series.Pile
	held   int64 // the memory of those two
	points series.Points
}

type readyGroup struct {
	encodedGroup
	to *writer
}

func newGatherer(f *flusher) *gatherer {
	g := &gatherer{flusher: f}
	encoder := new(columns.Encoder)
	for class, w := range f.writers {
		emit := func(ctx context.Context, group encodedGroup) error { return g.emit(ctx, readyGroup{group, w}) }
		g.groupers[class] = grouper{maxRows: f.writers[class].sizes.FlushedGroupRows, level: pack.Fast, encoder: encoder, emit: emit}
	}
	return g
}

func (g *gatherer) release() {
	for class := range g.groupers {
		g.groupers[class].release()
	}
}

func (g *gatherer) writeStretch(ctx context.Context, s stretch) error {
	g.previous = s.previous
	for _, family := range s.families {
		for _, body := range family.list {
			if err := g.gather(ctx, family, body); err != nil {
				return err
			}
		}
		if err := g.makeRows(ctx, family); err != nil {
			return err
		}
	}
	if err := g.endGroups(ctx); err != nil {
		return err
	}
	close(s.written)
	return nil
}

// emit writes a row group, or keeps it until the stretch before has been written.
func (g *gatherer) emit(ctx context.Context, group readyGroup) error {
	g.ready = append(g.ready, group)
	g.readyBytes += group.Size()
	if g.previous != nil && g.held+g.readyBytes < aheadBytes {
		return nil
	}
	return g.writeReady(ctx)
}

// writeReady waits for the stretch before, and writes the row groups that are ready.
func (g *gatherer) writeReady(ctx context.Context) error {
	if g.previous != nil {
		sched.Pause(ctx)
		select {
		case <-g.previous:
			g.previous = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for _, group := range g.ready {
		if err := group.to.write(group.encodedGroup); err != nil {
			return err
		}
	}
	clear(g.ready)
	g.ready = g.ready[:0]
	g.readyBytes = 0
	return nil
}

// endGroups writes all the rows that have been made.
func (g *gatherer) endGroups(ctx context.Context) error {
	for class := range g.groupers {
		if err := g.groupers[class].endGroup(ctx); err != nil {
			return err
		}
	}
	return g.writeReady(ctx)
}

// gather piles up the points of one of a family's sections.
func (g *gatherer) gather(ctx context.Context, family *sections, body chunk.Body) (err error) {
	c := &g.cursor
	number := -1
	for c.Reset(body); c.Next(); {
		if !g.within.Contains(series.Key(family.jobKeys, c.ID)) {
			continue
		}
		number = g.numberOf(c, number+1)
		for t, value := c.Point(); value != nil; t, value = c.Point() {
			if g.previous != nil && g.held+g.readyBytes >= aheadBytes {
				err = g.writeReady(ctx)
			}
			if err == nil && g.held >= g.memory {
				number, err = g.spill(ctx, family)
			}
			if err != nil {
				return err
			}
			g.pile.Add(number, t, value)
			g.held += pointBytes
		}
	}
	if err := c.Err(); err != nil {
		return err
	}
	return g.pacer.did(ctx, rowBytes*body.Len())
}

// spill writes the part of a family that is gathered, and ends the blocks, since the
// rest of it may sort anywhere. It returns the new number of the cursor's series.
func (g *gatherer) spill(ctx context.Context, family *sections) (int, error) {
	if err := g.makeRows(ctx, family); err != nil {
		return 0, err
	}
	if err := g.endGroups(ctx); err != nil {
		return 0, err
	}
	if err := g.endBlocks(); err != nil {
		return 0, err
	}
	return g.numberOf(&g.cursor, 0), nil
}

// numberOf numbers the cursor's series, trying a guess first.
func (g *gatherer) numberOf(c *chunk.Cursor, guess int) int {
	count, bytes := len(g.found.all), len(g.found.sets)
	number := g.found.number(c.StrandID(), guess, c.Pairs)
	g.held += int64(seriesBytes*(len(g.found.all)-count) + len(g.found.sets) - bytes)
	return number
}

// makeRows makes rows of the series that are gathered, and forgets them.
func (g *gatherer) makeRows(ctx context.Context, family *sections) error {
	order, err := g.found.sorted(ctx)
	if err != nil {
		return err
	}
	for _, item := range order {
		number := numberIn(item)
		key := series.Key(family.jobKeys, g.found.all[number].id.ID)
		set := g.found.set(number)
		g.points.Reset()
		g.pile.AppendTo(&g.points, number)
		g.points.Normalize()
		for rest := g.points; rest.Len() > 0; {
			class, part := g.firstClass(rest)
			if err := g.groupers[class].add(ctx, &family.Family, key, set, part); err != nil {
				return err
			}
			rest.Floats = rest.Floats[len(part.Floats):]
			rest.Blobs = rest.Blobs[len(part.Blobs):]
		}
		if err := g.pacer.did(ctx, len(set)+g.points.Len()); err != nil {
			return err
		}
	}
	g.found.reset()
	g.pile.Reset()
	g.held = 0
	return nil
}

// firstClass returns the Lateness of the first point, and all points that share it.
func (g *gatherer) firstClass(p series.Points) (signal.Lateness, series.Points) {
	inside, outside := p.Span()
	class := signal.LatenessOf(inside, g.median)
	if signal.LatenessOf(outside, g.median) == class {
		return class, p
	}
	for uint64(outside-inside) > 1 {
		if middle := inside + int64(uint64(outside-inside)/2); signal.LatenessOf(middle, g.median) == class {
			inside = middle
		} else {
			outside = middle
		}
	}
	return class, p.Between(math.MinInt64, inside)
}
