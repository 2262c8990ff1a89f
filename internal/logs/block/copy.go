package block

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// A merge cannot better a row group that one stream has half filled, so it copies that with its filters.
// Late rows make nearly all such row groups overlap in time, so their groups are then out of order, and
// the block's directory says so. Repeats of those groups are found by their ids, which the merge remembers.
const (
	// maxIDBytesPerRow leaves out row groups of groups so small that their ids would be many.
	maxIDBytesPerRow = 3
	// maxInstanceBytes leaves out streams with so many instances that each copy would fill a section.
	maxInstanceBytes = sectionBytes / 4
)

// divideRowGroups returns those that a merge takes whole, and the rest.
func (f *File) divideRowGroups(ctx context.Context) (whole, rest []int, err error) {
	rows := sizesIn(ctx).Rows
	runs := f.walkRuns()
	for err = runs.step(ctx); err == nil && !runs.done(); err = runs.step(ctx) {
		r := runs.run()
		if r.first > 0 {
			continue
		}
		g := &f.file.Groups[r.rowGroup]
		alone := r.end == g.Rows
		full := g.Rows >= rows/2 || g.Size >= maxRawBytes/2
		fewIDs := g.Span(groupColumn, groupColumn+1).Length <= maxIDBytesPerRow*int64(g.Rows*maxRows/rows)
		switch unsorted := f.isUnsorted(r.rowGroup); {
		case unsorted && !alone:
			return nil, nil, refusal.Damaged.Errorf("row group %d of a log block is out of order, and has several streams", r.rowGroup)
		case unsorted, alone && full && fewIDs && g.Empty(otherValuesColumn):
			whole = append(whole, r.rowGroup)
		default:
			rest = append(rest, r.rowGroup)
		}
	}
	return whole, rest, err
}

// takeWhole copies c's row group. If that has a repeat, an expired row or a name for which there is no column, it is rewritten by itself.
func (m *merge) takeWhole(ctx context.Context, c *cursor) error {
	if err := m.makeRoom(ctx); err != nil {
		return err
	}
	if err := c.decoder.decode(groupColumn); err != nil {
		return err
	}
	ids := &c.decoder.vectors[groupColumn].Strings
	if m.keepsAll(c, ids) {
		copied, err := m.out.copyRowGroup(ctx, c, ids)
		if err != nil {
			return err
		}
		if copied {
			m.noteCopied(c, ids)
			return nil
		}
	}
	return m.rewriteWhole(ctx, c)
}

// noteCopied remembers the groups of the row group that was just copied.
func (m *merge) noteCopied(c *cursor, ids *columns.Strings) {
	m.unsorted.copied = append(m.unsorted.copied, copiedRowGroup{c.file, c.run().rowGroup})
	first := m.out.current.origins.next() - ids.Len()
	for entry := range ids.Len() {
		m.unsorted.add(ids.At(entry), writtenGroup{number: int32(first + entry), copied: int32(len(m.unsorted.copied))})
	}
}

// keepsAll reports whether the merge keeps every row of c's row group, and every instance of its stream.
func (m *merge) keepsAll(c *cursor, ids *columns.Strings) bool {
	var serials columns.Interner
	for i := range ids.Len() {
		id := ids.At(i)
		_, isWritten := m.unsorted.find(id)
		if isWritten || len(id) != idBytes || m.apart[readID(0, id).Serial] != nil || int(serials.Add(serialOf(id))) != i {
			return false
		}
	}
	expired := func(in instance) bool { return group.Millis(in.minTime) < m.horizon }
	return group.Millis(c.run().minTime) >= m.horizon && !slices.ContainsFunc(c.streams[0].instances, expired)
}

func (m *merge) rewriteWhole(ctx context.Context, c *cursor) error {
	if err := c.divide(ctx); err != nil {
		return err
	}
	if err := m.out.setUnsorted(ctx, true); err != nil {
		return err
	}
	for group := range c.groups {
		if err := c.moveTo(group); err != nil {
			return err
		}
		if err := m.rewriteGroup(ctx, c, c.groupOrigins()); err != nil {
			return err
		}
	}
	return m.out.setUnsorted(ctx, false)
}

// copyRowGroup reports false, and writes nothing, if the block cannot take c's row group as it is.
func (o *Output) copyRowGroup(ctx context.Context, c *cursor, ids *columns.Strings) (bool, error) {
	var instanceBytes int64
	for i := range c.streams[0].instances {
		instanceBytes += instanceMemory(&c.streams[0].instances[i])
	}
	if c.file.isEarly() || !c.file.hasSeconds() || instanceBytes > maxInstanceBytes || !c.decoder.isEmpty(otherValuesColumn) {
		return false, nil
	}
	w, err := o.open(ctx)
	if err != nil {
		return false, err
	}
	g := rowGroup{Encoded: columns.Encoded{Rows: c.run().end, Chunks: make([]columns.Chunk, maxColumns)}}
	for column, name := range c.file.names {
		if c.decoder.isEmpty(column) {
			continue
		}
		to := column
		if column >= firstMetadata {
			to = w.columnOf(name)
		}
		if to == otherValuesColumn {
			return false, nil
		}
		g.Chunks[to], err = c.file.file.Chunk(c.decoder.pages, column)
		if err != nil {
			return false, err
		}
	}
	g.pairBytes = c.file.pairBytes[c.run().rowGroup]
	g.traits = traits(c.file.traits[c.run().rowGroup])
	for kind := range filterKinds {
		g.filters[kind], err = c.filter(ctx, kind)
		if err != nil {
			return false, fmt.Errorf("read the filters of a log block: %w", err)
		}
	}
	if err := w.pipeline.Drain(ctx); err != nil { // which has the use of w.fields
		return false, err
	}
	if g.filters[fieldsKind], err = w.fields.fieldsOf(ctx, c, g.filters[fieldsKind]); err != nil {
		return false, err
	}
	origins, err := c.readOrigins(ctx)
	if err != nil {
		return false, err
	}
	origins.bytes = slices.Clone(origins.bytes)
	contents, ok := contentsOfRun(c.stream(), c.run(), ids)
	if !ok {
		return false, c.decoder.damaged(groupColumn)
	}
	w.contents.Include(contents)
	return true, w.addCopy(ctx, &c.streams[0], *c.run(), g, origins)
}

// heldSheet is the last sheet that a cursor has read.
type heldSheet struct {
	sheet
	data []byte
}

// read returns the span that a row group has in some sheets.
func (held *heldSheet) read(ctx context.Context, f *File, sheets []sheet, rowGroup int, span signal.Span) ([]byte, error) {
	if span.Length == 0 {
		return nil, nil
	}
	if rowGroup >= held.endGroup {
		s := sheetOf(sheets, rowGroup)
		data, err := f.file.Block.Read(ctx, s.Span)
		if err != nil {
			return nil, err
		}
		*held = heldSheet{s, s.inOrder(data[0])}
	}
	return held.part(held.data, span), nil
}

// filter returns one filter of c's row group.
func (c *cursor) filter(ctx context.Context, kind int) ([]byte, error) {
	if c.file.filters[kind] == nil {
		return nil, nil
	}
	rowGroup := c.run().rowGroup
	return c.sheets[kind].read(ctx, c.file, c.file.sheets[kind], rowGroup, c.file.filters[kind][rowGroup])
}

// contentsOfRun reports false if an id is malformed.
func contentsOfRun(s *Stream, r *run, ids *columns.Strings) (signal.Contents, bool) {
	c := signal.Contents{Tenants: signal.TenantOf(s.Tenant), Rows: int64(r.end), MinTime: group.Millis(r.minTime), MaxTime: group.Millis(r.maxTime)}
	for i := range ids.Len() {
		if len(ids.At(i)) != idBytes {
			return c, false
		}
		key := keys.One(uint64(s.Service)<<32 | uint64(binary.BigEndian.Uint32(ids.At(i))))
		if i == 0 {
			c.Keys = key
		}
		c.Keys = c.Keys.Hull(key)
	}
	return c, true
}

// addCopy writes a row group that is all one run of a stream in another block.
func (w *writer) addCopy(ctx context.Context, from *indexedStream, r run, g rowGroup, origins storedOrigins) error {
	if err := w.endRowGroup(ctx); err != nil {
		return err
	}
	if err := w.pipeline.Drain(ctx); err != nil {
		return err
	}
	if _, err := w.beginStream(ctx, &from.Stream, new(logql.Batch)); err != nil {
		return err
	}
	// The index does not say which instances a run has, so it gets all that were writing meanwhile.
	for _, in := range from.instances {
		if in.minTime <= r.maxTime && r.minTime <= in.maxTime {
			w.widenInstance([]byte(in.values), in.minTime, in.maxTime)
		}
	}
	r.rowGroup = w.rowGroups
	w.lastStream().runs = append(w.lastStream().runs, r)
	w.section.memory += runMemory
	w.index.unsorted = append(w.index.unsorted, w.rowGroups)
	w.rowGroups++
	w.origins.endRowGroup(origins)
	return w.writeRowGroup(g)
}
