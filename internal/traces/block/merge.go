package block

import (
	"bytes"
	"context"
	"math"
	"slices"

	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/traces/span"
)

const readAhead = 4 << 20

// cursor stands on one row of a block after another. It holds one decoded row group.
type cursor struct {
	row
	builder  Builder
	block    *Reader
	groups   *columns.Cursor
	reader   *GroupReader
	origins  Part // that the reader has
	clusters clusterer
	next     int // row, in the reader's group
	leftOut
	oldest  int64      // the horizon of the row's tenant
	deleted span.IDSet // of that tenant
}

// leftOut says which of each tenant's spans a merge drops.
type leftOut struct {
	horizon func(tenant string) int64
	purged  map[string]span.IDSet // nil except in a purge
}

func (t Builder) newCursor(b *Reader, groups *columns.Cursor, left leftOut) *cursor {
	return &cursor{row: row{Span: new(span.Span)}, builder: t, block: b, groups: groups, reader: new(GroupReader), leftOut: left}
}

// advance moves to the next row that is not left out, and reports whether there is one.
func (c *cursor) advance(ctx context.Context) (bool, error) {
	for {
		if c.next == c.reader.Rows {
			if ok, err := c.nextGroup(ctx); !ok || err != nil {
				return false, err
			}
		}
		row := c.next
		c.next++
		if name := c.reader.Tenant(row); c.tenant == nil || !bytes.Equal(name, c.tenant.name) {
			c.tenant, c.oldest = c.builder.newTenant(string(name)), c.horizon(string(name))
			c.deleted = c.purged[string(name)]
		}
		if c.reader.ReadHead(row, c.Span); c.StartMillis() >= c.oldest && !c.deleted[c.Trace] {
			c.key = c.Trace.Key(c.tenant.seed)
			err := c.reader.ReadRest(row, c.Span)
			c.cluster = c.clusters.of(&c.Origin, c.tenant)
			return err == nil, err
		}
	}
}

func (c *cursor) nextGroup(ctx context.Context) (bool, error) {
	pages, ok, err := c.groups.Next(ctx)
	if !ok || err != nil {
		*c.reader = GroupReader{} // the merge may go on for long
		return false, err
	}
	if p := PartFor(c.block.Origins, pages.Group); p != c.origins || c.reader.Origins == nil {
		if c.reader.Origins, err = c.block.readDirectory(ctx, p); err != nil {
			return false, err
		}
		c.origins = p
	}
	c.next = 0
	return true, c.reader.start(c.block, pages)
}

// merger holds the cursors that have rows left, in the order of those rows.
type merger []*cursor

// push advances c and gives it its place. A row that another cursor stands on is a repeat, and is passed over.
func (m *merger) push(ctx context.Context, c *cursor) error {
	for {
		if ok, err := c.advance(ctx); !ok || err != nil {
			return err
		}
		if len(*m) == 0 || compareRows(&c.row, &(*m)[0].row) < 0 {
			*m = slices.Insert(*m, 0, c)
			return nil
		}
		if i, repeat := slices.BinarySearchFunc(*m, c, func(a, b *cursor) int { return compareRows(&a.row, &b.row) }); !repeat {
			*m = slices.Insert(*m, i, c)
			return nil
		}
	}
}

// Merge implements signal.Signal. Besides a row group and a directory part of each
// input it holds the same of the new block, and its indexes and footer, which are bounded.
func (t Builder) Merge(ctx context.Context, inputs []signal.Block, horizon func(tenant string) int64, out signal.BlockSink) error {
	return t.merge(ctx, inputs, leftOut{horizon: horizon}, nil, out)
}

// Weigh implements signal.Signal.
func (Builder) Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	opened, err := Open(ctx, b)
	if err != nil {
		return signal.Weight{}, err
	}
	if _, err := ReadNote(b); err != nil {
		return signal.Weight{}, err
	}
	weight, err := columns.Weigh(ctx, b, readAhead)
	var largest int64
	for _, p := range opened.Origins {
		// One part is still held while the next is fetched, decompressed and decoded.
		largest = max(largest, p.Length+min(int64(len(opened.Origins))+1, 3)*p.Memory)
		weight.Unpacked += p.Memory
	}
	weight.Memory += largest + opened.SieveMemory()
	return weight, err
}

// merge has the first new block carry d, unless that is nil.
func (t Builder) merge(ctx context.Context, inputs []signal.Block, left leftOut, d *digest, out signal.BlockSink) error {
	t = t.Within(ctx)
	sources, attributes, err := t.planMerge(ctx, inputs, left)
	if err != nil {
		return err
	}
	w := writer{Builder: t, out: out, attributes: attributes, digest: d}
	defer w.stop(ctx)
	var cursors []*cursor
	for _, s := range sources {
		cursors = append(cursors, t.newCursor(s.Reader, s.CursorOf(s.sorted, readAhead), left))
	}
	if err := w.addMerged(ctx, cursors...); err != nil {
		return err
	}
	w.unsorted = true
	for _, s := range sources {
		if err := w.copyGroups(ctx, s, t.newCursor(s.Reader, s.CursorOf(s.copied, readAhead), left)); err != nil {
			return err
		}
		for _, group := range s.thinned {
			if err := w.addMerged(ctx, t.newCursor(s.Reader, s.CursorOf([]int{group}, readAhead), left)); err != nil {
				return err
			}
		}
	}
	return w.endBlock(ctx)
}

// addMerged writes the distinct rows of some cursors in order, and ends the row group.
func (w *writer) addMerged(ctx context.Context, cursors ...*cursor) error {
	var m merger
	for _, c := range cursors {
		if err := m.push(ctx, c); err != nil {
			return err
		}
	}
	for len(m) > 0 {
		c := m[0]
		if err := w.add(ctx, &c.row); err != nil {
			return err
		}
		m = slices.Delete(m, 0, 1)
		if err := m.push(ctx, c); err != nil {
			return err
		}
	}
	return w.endGroup(ctx)
}

// Purge implements signal.Signal. It copies no row group, and drops the block's digest.
func (t Builder) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	purged := map[string]span.IDSet{}
	whole := map[string]bool{}
	for _, d := range deletions {
		whole[d.Tenant] = whole[d.Tenant] || d.Kind == signal.WholeTenant
		if purged[d.Tenant] == nil {
			purged[d.Tenant] = span.IDSet{}
		}
		if err := purged[d.Tenant].Add(d.Selectors); err != nil {
			return err
		}
	}
	horizon := func(tenant string) int64 {
		if whole[tenant] {
			return math.MaxInt64
		}
		return math.MinInt64
	}
	return t.merge(ctx, []signal.Block{b}, leftOut{horizon, purged}, nil, out)
}
