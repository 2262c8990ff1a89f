// Package block writes spans to Parquet blocks, and reads their indexes and row groups.
//
// A Builder writes them. A flush sorts the spans of some chunks. A merge rewrites small row groups in order, and copies
// full ones as they are. A purge is a merge of one block that leaves out deleted traces. The memory of each is bounded
// by Builder.FlushBytes and a row group of each input.
//
// A scan reads a block in up to three steps:
//
//  1. ReadNote finds its index of trace ids from the catalog alone, which is all that a lookup needs to rule it out.
//  2. A Reader has its footer, and its indexes of services, operations and tags, which rule out row groups.
//  3. A GroupReader turns the rows of one row group back into spans, from all columns or those of a Projection.
//
// An index may lead to a row group in vain, but never misses one, and Builder.Verify checks that.
// A retried span may be in several blocks, or in several row groups of one, so whoever counts spans must drop repeats.
package block

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/traces/span"
)

// A block has a row for each span, in order of tenant, cluster, minute, key and start.
// Nearly all rows have no cluster, so a trace lies together, and a row group covers little time.
// The row groups that a merge has copied come last, each in that order by itself. The columns
// below come first, then one for each of the commonest attributes, and last HashColumn.
const (
	TenantColumn = iota
	TraceColumn
	ServiceColumn
	NameColumn
	StartColumn
	DurationColumn
	SpanColumn // the first that a search without tags does not need
	ParentBackColumn
	ParentColumn
	KindColumn
	StatusColumn
	statusMessageColumn
	flagsColumn
	OriginColumn
	RestColumn
	OrderColumn
	OtherAttributesColumn
	FixedColumns
)

// Schema has the fixed columns.
var Schema = []columns.Column{
	TenantColumn:   {Name: "tenant", Type: columns.Text, Encoding: columns.Dictionary, Bounds: true},
	TraceColumn:    {Name: "trace_id", Type: columns.Bytes},
	ServiceColumn:  {Name: "service", Type: columns.Text, Encoding: columns.Dictionary},
	NameColumn:     {Name: "name", Type: columns.Text, Encoding: columns.Dictionary},
	StartColumn:    {Name: "start", Type: columns.TimeNanos, Encoding: columns.Split, Bounds: true},
	DurationColumn: {Name: "duration_ns", Type: columns.Int, Encoding: columns.Split},
	SpanColumn:     {Name: "span_id", Type: columns.Uint},
	// A parent is usually a few rows back, and its id is then not stored again.
	ParentBackColumn:    {Name: "parent_rows_back", Type: columns.Int, Encoding: columns.Dictionary},
	ParentColumn:        {Name: "parent_span_id", Type: columns.Uint, Shape: columns.Optional},
	KindColumn:          {Name: "kind", Type: columns.Int, Encoding: columns.Dictionary},
	StatusColumn:        {Name: "status", Type: columns.Int, Encoding: columns.Dictionary},
	statusMessageColumn: {Name: "status_message", Type: columns.Text, Encoding: columns.Dictionary},
	flagsColumn:         {Name: "flags", Type: columns.Int, Encoding: columns.Dictionary},
	// The place of the resource and scope among those of the service, in a directory.
	OriginColumn: {Name: "origin", Type: columns.Int, Encoding: columns.Split},
	RestColumn:   {Name: "events_and_links", Type: columns.Bytes, Encoding: columns.Dictionary},
	// A byte for each attribute, in order: the number of its column.
	OrderColumn:           {Name: "attribute_order", Type: columns.Bytes, Encoding: columns.Dictionary},
	OtherAttributesColumn: {Name: "other_attributes", Type: columns.Bytes, Encoding: columns.Dictionary},
}

// HashColumn tells apart the spans that have the same ids, name and times, which is why 32 bits are enough. Only SQL reads it.
// It is null in row groups from before format 5, and their blocks may lack it.
var HashColumn = columns.Column{Name: "content_hash", Type: columns.Int, Encoding: columns.Split, Shape: columns.Optional}

// HeadColumns are all that a search without tags needs.
var HeadColumns = []int{TenantColumn, TraceColumn, ServiceColumn, NameColumn, StartColumn, DurationColumn}

const (
	blockVersion = 5
	// sortedVersion differs only in that no row group was ever copied.
	sortedVersion = 4
	manifestKey   = "pail.traces"
)

// manifest is kept in the footer, as JSON. It points to raw bytes between and after the row groups.
type manifest struct {
	Version             int
	Terms               signal.Span // a filter for each row group, of its tenants, services and operations
	Operations, Origins []Part
	// Uses counts the values in each attribute's column.
	Uses []int64
	// Copied is how many of the last row groups are out of order. They may repeat spans of any other.
	Copied int `json:",omitempty"`
	// Longest has the longest duration in each row group, from format 4 on.
	Longest []time.Duration `json:",omitempty"`
}

// Reader is a block of spans whose footer has been read.
type Reader struct {
	columns.File
	*Layout
}

// Layout is what a footer says of a block, besides its Parquet metadata.
type Layout struct {
	manifest
	Attributes []attributeColumn // by column, from FixedColumns
}

func Open(ctx context.Context, b signal.Block) (*Reader, error) {
	file, err := columns.Open(ctx, b, Schema)
	if err != nil {
		return nil, err
	}
	return ReaderOf(ctx, file)
}

func ReaderOf(ctx context.Context, file columns.File) (*Reader, error) {
	layout, err := file.Block.Memo(ctx, "layout", func(context.Context) (any, int64, error) {
		l, err := readLayout(file)
		return l, int64(64 * len(file.Columns)), err
	})
	if err != nil {
		return nil, err
	}
	return &Reader{file, layout.(*Layout)}, nil
}

func readLayout(file columns.File) (*Layout, error) {
	l := new(Layout)
	if err := json.Unmarshal([]byte(file.Metadata[manifestKey]), &l.manifest); err != nil {
		return nil, refusal.Damaged.Errorf("read the manifest of a block of spans: %w", err)
	}
	if l.Version != blockVersion && l.Version != sortedVersion {
		return nil, refusal.Damaged.Errorf("a block of spans %w", wire.OtherVersion(l.Version, blockVersion))
	}
	if !partsCover(l.Origins, len(file.Groups)) || !partsCover(l.Operations, len(file.Groups)) {
		return nil, refusal.Damaged.Errorf("a directory of a block of spans does not match its row groups")
	}
	ofAttributes := file.Columns[FixedColumns:]
	if last := len(ofAttributes) - 1; last >= 0 && ofAttributes[last].Name == HashColumn.Name {
		ofAttributes = ofAttributes[:last]
	}
	for _, c := range ofAttributes {
		a, ok := attributeOf(c)
		if !ok || len(l.Uses) != len(ofAttributes) {
			return nil, refusal.Damaged.Errorf("a block of spans has the unknown column %q", c.Name)
		}
		l.Attributes = append(l.Attributes, attributeColumn{a, span.AppendKey(nil, []byte(a.Key))})
	}
	return l, nil
}

// MayHold reports whether the row groups from first up to end may have rows of a tenant.
func (b *Reader) MayHold(tenant string, first, end int) bool {
	return slices.ContainsFunc(b.Groups[first:end], func(g columns.Group) bool {
		least, greatest := g.TextBounds(TenantColumn)
		return least <= tenant && (tenant <= greatest || greatest == "")
	})
}

// GroupFilter is what the term index says of one row group.
type GroupFilter struct {
	Keys           keys.Range
	Oldest, Newest int64
	columns.Bloom
}

func (f *GroupFilter) write(w *wire.Writer) {
	w.Fixed(f.Keys.Lo)
	w.Fixed(f.Keys.Hi)
	w.Int(f.Oldest)
	w.Int(f.Newest)
	w.Bytes(f.Bloom)
}

// TermOf returns what the term index holds for a tenant's seed and a service,
// with an operation or without. Without a service it is the tenant's own term.
func TermOf(seed uint64, service, operation []byte) uint64 {
	if len(service) > 0 {
		if seed = xxh3.HashSeed(service, seed); len(operation) > 0 {
			seed = xxh3.HashSeed(operation, seed)
		}
	}
	return seed
}

// Filters returns the term index: a filter for each row group.
func (b *Reader) Filters(ctx context.Context, inFlight InFlight) ([]GroupFilter, error) {
	memo, err := b.Block.Memo(ctx, "terms", func(ctx context.Context) (any, int64, error) {
		leave, err := inFlight.Enter(ctx, 2*b.Terms.Length, AtOnce)
		if err != nil {
			return nil, 0, err
		}
		defer leave()
		parts, err := b.Block.Read(ctx, b.Terms)
		if err != nil {
			return nil, 0, fmt.Errorf("read a block's index of terms: %w", err)
		}
		r := wire.NewReader(append([]byte(nil), parts[0]...))
		filters := make([]GroupFilter, len(b.Groups))
		for i := range filters {
			filters[i] = GroupFilter{keys.Range{Lo: r.Fixed(), Hi: r.Fixed()}, r.Int(), r.Int(), r.Bytes()}
		}
		if err := r.Done(); err != nil {
			return nil, 0, refusal.Damaged.Errorf("decode a block's index of terms: %w", err)
		}
		return filters, int64(len(parts[0]) + len(filters)*int(unsafe.Sizeof(GroupFilter{}))), nil
	})
	if err != nil {
		return nil, err
	}
	return memo.([]GroupFilter), nil
}

// GroupsByFooter returns the row groups that may have a span of a tenant, in a window, that lasts at least so long.
func (b *Reader) GroupsByFooter(tenant string, w span.Window, shortest time.Duration) (groups []int) {
	for i := range b.Groups {
		starts := b.StartsIn(i)
		overlaps := starts.Start <= w.End && w.Start <= starts.End
		if overlaps && (i >= len(b.Longest) || b.Longest[i] >= shortest) && b.MayHold(tenant, i, i+1) {
			groups = append(groups, i)
		}
	}
	return groups
}

// StartsIn returns a window that has the starts of a row group's spans.
func (b *Reader) StartsIn(group int) span.Window {
	oldest, newest := b.Groups[group].Bounds(StartColumn)
	if oldest < 0 { // as the times after 2262 are, in the footer
		return span.AllTime
	}
	return span.Window{Start: uint64(oldest), End: uint64(newest)}
}
