package traces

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
)

// A block has a row for each span, in order of tenant, cluster, minute, key and start.
// Nearly all rows have no cluster, so a trace lies together, and a row group covers little time.
// The row groups that a merge has copied come last, each in that order by itself. The columns
// below come first, then one for each of the commonest attributes, and last hashColumn.
const (
	tenantColumn = iota
	traceColumn
	serviceColumn
	nameColumn
	startColumn
	durationColumn
	spanColumn // the first that a search without tags does not need
	parentBackColumn
	parentColumn
	kindColumn
	statusColumn
	statusMessageColumn
	flagsColumn
	originColumn
	restColumn
	orderColumn
	otherAttributesColumn
	fixedColumns
)

var schema = []columns.Column{
	tenantColumn:   {Name: "tenant", Type: columns.Text, Encoding: columns.Dictionary, Bounds: true},
	traceColumn:    {Name: "trace_id", Type: columns.Bytes},
	serviceColumn:  {Name: "service", Type: columns.Text, Encoding: columns.Dictionary},
	nameColumn:     {Name: "name", Type: columns.Text, Encoding: columns.Dictionary},
	startColumn:    {Name: "start", Type: columns.TimeNanos, Encoding: columns.Split, Bounds: true},
	durationColumn: {Name: "duration_ns", Type: columns.Int, Encoding: columns.Split},
	spanColumn:     {Name: "span_id", Type: columns.Uint},
	// A parent is usually a few rows back, and its id is then not stored again.
	parentBackColumn:    {Name: "parent_rows_back", Type: columns.Int, Encoding: columns.Dictionary},
	parentColumn:        {Name: "parent_span_id", Type: columns.Uint, Shape: columns.Optional},
	kindColumn:          {Name: "kind", Type: columns.Int, Encoding: columns.Dictionary},
	statusColumn:        {Name: "status", Type: columns.Int, Encoding: columns.Dictionary},
	statusMessageColumn: {Name: "status_message", Type: columns.Text, Encoding: columns.Dictionary},
	flagsColumn:         {Name: "flags", Type: columns.Int, Encoding: columns.Dictionary},
	// The place of the resource and scope among those of the service, in a directory.
	originColumn: {Name: "origin", Type: columns.Int, Encoding: columns.Split},
	restColumn:   {Name: "events_and_links", Type: columns.Bytes, Encoding: columns.Dictionary},
	// A byte for each attribute, in order: the number of its column.
	orderColumn:           {Name: "attribute_order", Type: columns.Bytes, Encoding: columns.Dictionary},
	otherAttributesColumn: {Name: "other_attributes", Type: columns.Bytes, Encoding: columns.Dictionary},
}

// hashColumn tells apart the spans that have the same ids, name and times, which is why 32 bits are enough. Only SQL reads it.
// It is null in row groups from before format 5, and their blocks may lack it.
var hashColumn = columns.Column{Name: "content_hash", Type: columns.Int, Encoding: columns.Split, Shape: columns.Optional}

var headColumns = []int{tenantColumn, traceColumn, serviceColumn, nameColumn, startColumn, durationColumn}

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
	Operations, Origins []part
	// Uses counts the values in each attribute's column.
	Uses []int64
	// Copied is how many of the last row groups are out of order. They may repeat spans of any other.
	Copied int `json:",omitempty"`
	// Longest has the longest duration in each row group, from format 4 on.
	Longest []time.Duration `json:",omitempty"`
}

// block is a block of spans whose footer has been read.
type block struct {
	columns.File
	*blockLayout
}

type blockLayout struct {
	manifest
	attributes []attributeColumn // by column, from fixedColumns
}

func openBlock(ctx context.Context, b signal.Block) (*block, error) {
	file, err := columns.Open(ctx, b, schema)
	if err != nil {
		return nil, err
	}
	return blockOf(ctx, file)
}

func blockOf(ctx context.Context, file columns.File) (*block, error) {
	layout, err := file.Block.Memo(ctx, "layout", func(context.Context) (any, int64, error) {
		l, err := readLayout(file)
		return l, int64(64 * len(file.Columns)), err
	})
	if err != nil {
		return nil, err
	}
	return &block{file, layout.(*blockLayout)}, nil
}

func readLayout(file columns.File) (*blockLayout, error) {
	l := new(blockLayout)
	if err := json.Unmarshal([]byte(file.Metadata[manifestKey]), &l.manifest); err != nil {
		return nil, refusal.Damaged.Errorf("read the manifest of a block of spans: %w", err)
	}
	if l.Version != blockVersion && l.Version != sortedVersion {
		return nil, refusal.Damaged.Errorf("a block of spans %w", wire.OtherVersion(l.Version, blockVersion))
	}
	if !partsCover(l.Origins, len(file.Groups)) || !partsCover(l.Operations, len(file.Groups)) {
		return nil, refusal.Damaged.Errorf("a directory of a block of spans does not match its row groups")
	}
	ofAttributes := file.Columns[fixedColumns:]
	if last := len(ofAttributes) - 1; last >= 0 && ofAttributes[last].Name == hashColumn.Name {
		ofAttributes = ofAttributes[:last]
	}
	for _, c := range ofAttributes {
		a, ok := attributeOf(c)
		if !ok || len(l.Uses) != len(ofAttributes) {
			return nil, refusal.Damaged.Errorf("a block of spans has the unknown column %q", c.Name)
		}
		l.attributes = append(l.attributes, attributeColumn{a, appendKey(nil, []byte(a.key))})
	}
	return l, nil
}

// mayHold reports whether the row groups from first up to end may have rows of a tenant.
func (b *block) mayHold(tenant string, first, end int) bool {
	return slices.ContainsFunc(b.Groups[first:end], func(g columns.Group) bool {
		least, greatest := g.TextBounds(tenantColumn)
		return least <= tenant && (tenant <= greatest || greatest == "")
	})
}

// groupFilter is what the term index says of one row group.
type groupFilter struct {
	keys           keys.Range
	oldest, newest int64
	columns.Bloom
}

func (f *groupFilter) write(w *wire.Writer) {
	w.Fixed(f.keys.Lo)
	w.Fixed(f.keys.Hi)
	w.Int(f.oldest)
	w.Int(f.newest)
	w.Bytes(f.Bloom)
}

// termOf returns what the term index holds for a tenant's seed and a service,
// with an operation or without. Without a service it is the tenant's own term.
func termOf(seed uint64, service, operation []byte) uint64 {
	if len(service) > 0 {
		if seed = xxh3.HashSeed(service, seed); len(operation) > 0 {
			seed = xxh3.HashSeed(operation, seed)
		}
	}
	return seed
}

// filters returns the term index: a filter for each row group.
func (b *block) filters(ctx context.Context, inFlight inFlight) ([]groupFilter, error) {
	memo, err := b.Block.Memo(ctx, "terms", func(ctx context.Context) (any, int64, error) {
		leave, err := inFlight.enter(ctx, 2*b.Terms.Length, blocksAtOnce)
		if err != nil {
			return nil, 0, err
		}
		defer leave()
		parts, err := b.Block.Read(ctx, b.Terms)
		if err != nil {
			return nil, 0, fmt.Errorf("read a block's index of terms: %w", err)
		}
		r := wire.NewReader(append([]byte(nil), parts[0]...))
		filters := make([]groupFilter, len(b.Groups))
		for i := range filters {
			filters[i] = groupFilter{keys.Range{Lo: r.Fixed(), Hi: r.Fixed()}, r.Int(), r.Int(), r.Bytes()}
		}
		if err := r.Done(); err != nil {
			return nil, 0, refusal.Damaged.Errorf("decode a block's index of terms: %w", err)
		}
		return filters, int64(len(parts[0]) + len(filters)*int(unsafe.Sizeof(groupFilter{}))), nil
	})
	if err != nil {
		return nil, err
	}
	return memo.([]groupFilter), nil
}
