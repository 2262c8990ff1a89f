package block

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// copyGroups copies the row groups that c has yet to read.
func (w *writer) copyGroups(ctx context.Context, in *mergeInput, c *cursor) error {
	// renumbered has, for each column of the input, its number in the new block.
	var renumbered [256]byte
	for column := range FixedColumns {
		renumbered[column] = byte(column)
	}
	for i, a := range in.Attributes {
		if place := slices.Index(w.attributes, a.attribute); place >= 0 {
			renumbered[FixedColumns+i] = byte(FixedColumns + place)
		}
	}
	renumbered[FixedColumns+len(in.Attributes)] = byte(FixedColumns + len(w.attributes)) // HashColumn
	var tags columns.SieveWalker
	for {
		ok, err := c.nextGroup(ctx)
		if !ok || err != nil {
			return err
		}
		name, _ := in.Groups[c.reader.Group].TextBounds(TenantColumn)
		g := copiedGroup{GroupReader: c.reader, from: in, tenant: w.newTenant(name), renumbered: &renumbered}
		if g.tags, err = tags.Of(ctx, in.File, g.Group); err != nil {
			return err
		}
		if err := w.open(ctx).copyGroup(ctx, g); err != nil {
			return fmt.Errorf("copy a row group of spans: %w", err)
		}
		if err := w.endGroup(ctx); err != nil {
			return err
		}
	}
}

// copiedGroup is a row group of one tenant, with its head decoded.
type copiedGroup struct {
	*GroupReader
	from       *mergeInput
	tenant     *tenant
	renumbered *[256]byte
	tags       columns.Sieve // which it keeps, even if that is empty
}

// copyGroup indexes a row group from its narrow columns. It encodes again only the two that hold numbers which
// the block gives out: the places of origins, and the columns of attributes. No row group may be open.
func (w *blockWriter) copyGroup(ctx context.Context, g copiedGroup) error {
	if err := w.pipeline.Drain(ctx); err != nil {
		return err
	}
	for _, column := range []int{KindColumn, OriginColumn, OrderColumn} {
		if err := g.DecodeColumns(column, column+1); err != nil {
			return err
		}
	}
	w.beginGroup(g.tenant)
	if err := w.indexRows(g); err != nil {
		return err
	}
	order := g.Vectors[OrderColumn].Strings.Data
	for i, column := range order {
		order[i] = g.renumbered[column]
	}

	all := w.file.Columns()
	encoded := columns.Encoded{Rows: g.Rows, Chunks: make([]columns.Chunk, len(all))}
	stored := &g.from.Groups[g.Group]
	for column := range g.from.Columns {
		to := int(g.renumbered[column])
		var err error
		switch {
		case stored.Empty(column):
			continue
		case column == OriginColumn || column == OrderColumn:
			encoded.Chunks[to], err = columns.EncodeChunk(&all[to], level, &g.Vectors[column])
		default:
			encoded.Chunks[to], err = g.from.Chunk(&g.Pages, column)
		}
		if err != nil {
			return err
		}
		if to >= FixedColumns && all[to].Name != HashColumn.Name {
			w.manifest.Uses[to-FixedColumns] += int64(stored.Values(column))
		}
	}
	f := &g.from.byGroup[g.Group]
	w.group = signal.Contents{Keys: f.Keys, MinTime: f.Oldest, MaxTime: f.Newest, Rows: int64(g.Rows), Tenants: g.tenant.set}
	w.indexGroup(g.tags)
	return w.file.Append(encoded)
}

// indexRows adds the group's traces, names and origins to the block's indexes, and gives its rows the new places of their origins.
func (w *blockWriter) indexRows(g copiedGroup) error {
	// A service or a name stands here for its entry in its column's dictionary.
	type operation struct{ service, name, kind int32 }
	operations := map[operation]struct{}{}
	places := map[uint64]int32{}
	v := g.Vectors
	r := row{tenant: g.tenant, Span: new(span.Span)}
	for i := range g.Rows {
		if id := v[TraceColumn].Bytes(i); i == 0 || !bytes.Equal(id, r.Trace[:]) {
			copy(r.Trace[:], id)
			w.addTrace(r.Trace.Key(g.tenant.seed))
		}
		start := uint64(v[StartColumn].Ints[i])
		w.longest = max(w.longest, traceql.Between(start, start+uint64(v[DurationColumn].Ints[i])))
		service := v[ServiceColumn].Entry(i)
		r.Service = v[ServiceColumn].Strings.At(service)

		op := operation{int32(service), int32(v[NameColumn].Entry(i)), int32(v[KindColumn].Ints[i])}
		if _, known := operations[op]; !known {
			operations[op] = struct{}{}
			r.Name = v[NameColumn].Bytes(i)
			r.Kind = op.kind
			w.addNames(&r)
		}

		place := &v[OriginColumn].Ints[i]
		origin := uint64(service)<<32 | uint64(uint32(*place))
		moved, known := places[origin]
		if !known {
			var listed bool
			r.RawResource, r.RawScope, listed = g.Origins.origin(r.Service, *place)
			if !listed {
				return refusal.Damaged.Errorf("row %d of group %d has an origin that its block does not list", i, g.Group)
			}
			moved = w.origins.place(&r.Origin)
			places[origin] = moved
		}
		*place = int64(moved)
	}
	return nil
}
