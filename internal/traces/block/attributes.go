package block

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/columns"
	"pail/internal/signal/pack"
	"pail/internal/traces/proto"
	"pail/internal/traces/span"
)

// An attribute gets a column in a block if it is one of the commonest, and on at least one span in so many.
const (
	MaxAttributeColumns = 64
	rarestColumn        = 500
	MaxColumnKeyBytes   = 128
	// A census counts no more attributes than this. A common one is met early.
	maxCensus = 16 << 10
)

// attribute is a key with one type of value.
type attribute struct {
	Key  string
	kind protowire.Number // the field of AnyValue, or span.ValueUUID
}

// columnKinds lists the types of value that can have columns.
var columnKinds = [span.ValueUUID + 1]struct {
	prefix string
	columns.Type
	columns.Encoding
}{
	proto.ValueString: {"text.", columns.Text, columns.Dictionary},
	proto.ValueInt:    {"int.", columns.Int, columns.Split},
	proto.ValueDouble: {"double.", columns.Float, columns.Dictionary},
	span.ValueUUID:    {"uuid.", columns.UUID, columns.Dictionary},
}

func (a attribute) column() columns.Column {
	kind := columnKinds[a.kind]
	return columns.Column{Name: kind.prefix + a.Key, Type: kind.Type, Encoding: kind.Encoding, Shape: columns.Optional}
}

func attributeOf(c columns.Column) (attribute, bool) {
	for num, kind := range columnKinds {
		if key, ok := strings.CutPrefix(c.Name, kind.prefix); ok && kind.prefix != "" {
			return attribute{key, protowire.Number(num)}, c.Type == kind.Type && c.Shape == columns.Optional
		}
	}
	return attribute{}, false
}

// census counts how many of some spans have each attribute.
type census struct {
	spans int64
	uses  map[attribute]int64
}

func (c *census) add(a attribute, uses int64) {
	if c.uses == nil {
		c.uses = map[attribute]int64{}
	}
	if len(c.uses) < maxCensus || c.uses[a] > 0 {
		c.uses[a] += uses
	}
}

func (c *census) addSpan(s *span.Span) {
	c.spans++
	for r := (span.PairReader{Rest: s.Attributes}); r.Next(); {
		if r.Kind != 0 && fitsColumnName(r.Key) {
			c.add(attribute{string(r.Key), r.Kind}, 1)
		}
	}
}

func fitsColumnName(key []byte) bool {
	return len(key) <= MaxColumnKeyBytes && !slices.ContainsFunc(key, func(b byte) bool { return b < ' ' })
}

// commonest returns the attributes that deserve columns.
func (c *census) commonest() []attribute {
	maps.DeleteFunc(c.uses, func(_ attribute, uses int64) bool { return uses*rarestColumn < c.spans })
	all := slices.SortedFunc(maps.Keys(c.uses), func(a, b attribute) int {
		return cmp.Or(cmp.Compare(c.uses[b], c.uses[a]), cmp.Compare(a.Key, b.Key), cmp.Compare(a.kind, b.kind))
	})
	// SQL engines ignore the case of a column's name, so only the commonest spelling gets one.
	named := map[string]bool{}
	all = slices.DeleteFunc(all, func(a attribute) bool {
		name := strings.ToLower(a.column().Name)
		taken := named[name]
		named[name] = true
		return taken
	})
	return all[:min(len(all), MaxAttributeColumns)]
}

// columnsOfKey has a key's column for each kind of value, or zero.
type columnsOfKey [len(columnKinds)]byte

// shredder deals the attributes of spans to their columns.
type shredder struct {
	conventional [256]columnsOfKey // by the key's number
	keys         columns.Interner  // the others
	others       []columnsOfKey
}

func newShredder(attributes []attribute) *shredder {
	s := &shredder{others: make([]columnsOfKey, len(attributes))}
	for i, a := range attributes {
		key := []byte(a.Key)
		if code := span.Conventions.Number(key); code != 0 {
			s.conventional[code][a.kind] = byte(FixedColumns + i)
		} else {
			s.others[s.keys.Add(key)][a.kind] = byte(FixedColumns + i)
		}
	}
	return s
}

// columnOf returns zero for an attribute that has no column.
func (s *shredder) columnOf(p *span.Pair) byte {
	if p.Code != 0 {
		return s.conventional[p.Code][p.Kind]
	}
	if k := s.keys.Find(p.Key); k >= 0 {
		return s.others[k][p.Kind]
	}
	return 0
}

// shred adds a row to the attribute columns among vectors, and to terms, and returns the size of its
// attributes and the sum of their hashes. It leaves behind the columns for which the row has no value.
func (s *shredder) shred(attributes []byte, vectors []columns.Vector, row int, terms *columns.Terms, i *span.Identifier) (size int, sum uint64) {
	order := &vectors[OrderColumn].Strings
	other := &vectors[OtherAttributesColumn].Strings
	r := span.PairReader{Rest: attributes}
	for r.Next() {
		size += r.Size()
		terms.Add(r.Term())
		sum += i.OfPair(&r.Pair)
		column := s.columnOf(&r.Pair)
		v := &vectors[column]
		if column == 0 || len(v.Ends) > row { // a span may repeat a key
			order.Data = append(order.Data, OtherAttributesColumn)
			other.Data = r.AppendOTLP(other.Data)
			continue
		}
		skipTo(v, row)
		if r.Kind == proto.ValueString || r.Kind == span.ValueUUID {
			v.AppendBytes(r.Bytes)
		} else {
			v.AppendInt(int64(r.Number))
		}
		v.EndRow()
		order.Data = append(order.Data, column)
	}
	order.End()
	other.End()
	return size, sum
}

// skipTo gives a column empty rows until it has so many.
func skipTo(v *columns.Vector, rows int) {
	for end := int32(v.Len()); len(v.Ends) < rows; {
		v.Ends = append(v.Ends, end)
	}
}

// attributeColumn is an attribute that has a column in a block being read.
type attributeColumn struct {
	attribute
	shortKey []byte // what span.AppendKey makes of it
}

// assemble undoes shred. It appends a row's attributes to b, and fails if its columns disagree.
func assemble(b []byte, attributes []attributeColumn, vectors []columns.Vector, row int) (_ []byte, ok bool) {
	other := pack.Message(vectors[OtherAttributesColumn].Bytes(row))
	for _, column := range vectors[OrderColumn].Bytes(row) {
		if column == OtherAttributesColumn && other.Next() {
			b = span.Shorten(b, other.Bytes())
			continue
		}
		if column < FixedColumns || int(column) >= len(vectors) {
			return b, false
		}
		v := &vectors[column]
		i, end := v.Row(row)
		if i == end {
			return b, false
		}
		b = attributes[column-FixedColumns].AppendPair(b, v, i)
	}
	return b, true
}

// AppendPair appends, in the short form, the attribute that has value i of a column.
func (a *attributeColumn) AppendPair(b []byte, v *columns.Vector, i int) []byte {
	b = append(b, a.shortKey...)
	switch a.kind {
	case proto.ValueString:
		return span.AppendText(b, v.Bytes(i))
	case span.ValueUUID:
		return append(append(b, span.UuidForm), v.Bytes(i)...)
	case proto.ValueInt:
		return binary.AppendUvarint(append(b, span.IntForm), uint64(v.Ints[i]))
	}
	return binary.LittleEndian.AppendUint64(append(b, span.DoubleForm), uint64(v.Ints[i]))
}
