package logs

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/logs/derive"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// DecodeOTLP turns an ExportLogsServiceRequest into a write. Some attributes of
// the resource are stream labels, and all else is structured metadata.
func DecodeOTLP(src signal.Source, protobuf []byte) (signal.Write, error) {
	return group.Build(src, func(b *group.Builder) error {
		d := otlpDecoders.Get().(*otlpDecoder)
		d.builder, d.labeller.builder = b, b
		err := eachField(protobuf, 1, d.resourceLogs)
		d.release()
		return err
	})
}

// maxPooledBytes is the most memory that a decoder leaves to the next request, besides its knownKeys.
const maxPooledBytes = 128 << 10

var otlpDecoders = sync.Pool{New: func() any { return new(otlpDecoder) }}

// release leaves d and the keys that it knows to another request, unless it has grown large.
func (d *otlpDecoder) release() {
	pairs := cap(d.list) + cap(d.ofResource.hashes) + cap(d.ofScope.hashes) + cap(d.ofRecord.hashes)
	if pairs*speltBytes+cap(d.pairs)+cap(d.sorted)+cap(d.name)+cap(d.line)+cap(d.text)+cap(d.path)+d.originals.size() > maxPooledBytes {
		return
	}
	d.builder, d.labeller.builder = nil, nil
	d.plain.forget()
	d.originals.lost = ""
	d.hidden = nil
	d.scopeFields = [2][]byte{}
	otlpDecoders.Put(d)
}

// eachField calls visit with the bytes of every field of one number.
func eachField(message []byte, number protowire.Number, visit func([]byte) error) error {
	f := pack.Message(message)
	for f.Next() {
		if f.Num == number {
			if err := visit(f.Bytes()); err != nil {
				return err
			}
		}
	}
	return f.Err()
}

type otlpDecoder struct {
	builder  *group.Builder
	labeller labeller
	plain    plainReader
	// stream and resource hold the labels and the metadata of the current resource.
	stream, resource []byte
	// pairs gathers the attributes of a resource, a scope or a record.
	pairs, sorted    []byte
	name, line, text []byte
	list             []logql.Pair
	// speller is one of these three, for the pairs being gathered.
	speller                       *speller
	ofResource, ofScope, ofRecord speller
	// hidden has what is lost where a field and an attribute have one name. The first hiddenInScope hold for all the scope's records.
	hidden        []spelt
	hiddenInScope int
	// scopeFields has the values of scopeFieldNames.
	scopeFields [2][]byte
	// path is name as it was sent.
	path      []byte
	originals originals
	// The heights of originals after the current resource, and after the current scope.
	afterResource, afterScope height
}

// gatherFor begins the pairs of a resource, a scope or a record.
func (d *otlpDecoder) gatherFor(s, outer *speller) {
	d.pairs = d.pairs[:0]
	d.speller = s
	s.outer = outer
	s.reset()
}

// keepApart ends them, unless gathering has failed.
func (d *otlpDecoder) keepApart(failure error) (err error) {
	if failure != nil {
		return failure
	}
	d.pairs, err = d.speller.keepApart(d.pairs, d.builder)
	return err
}

func (d *otlpDecoder) resourceLogs(message []byte) error {
	d.gatherFor(&d.ofResource, nil)
	d.originals.returnTo(height{})
	err := eachField(message, 1, func(resource []byte) error { return eachField(resource, 1, d.attribute) })
	err = d.keepApart(err)
	if errors.Is(err, group.ErrLongRow) {
		return eachField(message, pack.ScopesField(message), d.rejectLong)
	}
	if err != nil {
		return err
	}
	if err := d.ofResource.share(d.pairs, d.builder); err != nil {
		return err
	}
	d.divideResource()
	d.afterResource = d.originals.height()
	return eachField(message, pack.ScopesField(message), d.scopeLogs)
}

// divideResource makes each of d.pairs a label of the stream or metadata of the resource.
func (d *otlpDecoder) divideResource() {
	d.stream = d.stream[:0]
	d.resource = d.resource[:0]
	d.list = group.ReadPairs(d.list[:0], d.pairs)
	isPromoted := d.takePromotion()
	for _, p := range d.list {
		if derive.IsStreamLabel(p.Name) || isPromoted != nil && isPromoted(string(p.Name)) {
			d.stream = group.AppendValidPair(d.stream, p.Name, p.Value)
		} else {
			d.resource = group.AppendValidPair(d.resource, p.Name, p.Value)
		}
	}
}

var promotionName = string(group.AppendName(nil, []byte(signal.PromotionKey)))

// takePromotion removes signal.PromotionKey from d.list, and returns a test of the names that it lists, or nil.
func (d *otlpDecoder) takePromotion() func(name string) bool {
	i := slices.IndexFunc(d.list, func(p logql.Pair) bool { return string(p.Name) == promotionName })
	if i < 0 {
		return nil
	}
	list := string(d.list[i].Value)
	d.list = slices.Delete(d.list, i, i+1)
	names := make([]string, len(d.list))
	for i, p := range d.list {
		names[i] = string(p.Name)
	}
	return signal.Promoted(list, names)
}

func (d *otlpDecoder) scopeLogs(message []byte) error {
	d.gatherFor(&d.ofScope, &d.ofResource)
	d.originals.returnTo(d.afterResource)
	d.hidden = nil
	d.scopeFields = [2][]byte{}
	err := d.keepApart(eachField(message, 1, d.scope))
	d.hiddenInScope = len(d.hidden)
	d.afterScope = d.originals.height()
	if err == nil {
		err = d.ofScope.share(d.pairs, d.builder)
	}
	d.pairs = slices.Insert(d.pairs, 0, d.resource...)
	if errors.Is(err, group.ErrLongRow) || err == nil && len(d.pairs) > group.MaxRowBytes {
		return cmp.Or(d.builder.Spend(len(d.pairs)), d.rejectLong(message))
	}
	if err != nil {
		return err
	}
	if err := d.sortPairs(math.MaxInt); err != nil {
		return err
	}
	if err := d.labeller.begin(d.stream, d.pairs); err != nil {
		return err
	}
	d.plain.enter(&d.ofScope)
	d.plain.givenUp = d.plain.givenUp || d.hiddenInScope > 0
	return eachField(message, 2, func(record []byte) error {
		err := d.record(record)
		if errors.Is(err, errTooDeep) || errors.Is(err, group.ErrLongRow) {
			d.builder.Reject(err.Error())
			return nil
		}
		return err
	})
}

// sortPairs puts the first n of d.pairs in the order of their names, and lists all in d.list.
// OTLP gives attributes no order, so a retry may have them in another.
func (d *otlpDecoder) sortPairs(n int) error {
	d.list = group.ReadPairs(d.list[:0], d.pairs)
	first := d.list[:min(n, len(d.list))]
	if !slices.IsSortedFunc(first, byName) {
		slices.SortStableFunc(first, byName)
		d.sorted = d.sorted[:0]
		for _, p := range d.list {
			d.sorted = group.AppendValidPair(d.sorted, p.Name, p.Value)
		}
		d.pairs, d.sorted = d.sorted, d.pairs
	}
	return d.builder.Hold(cap(d.list)*group.PairBytes + cap(d.sorted))
}

// rejectLong rejects the records of a scope, because what they share is too long for any.
func (d *otlpDecoder) rejectLong(scopeLogs []byte) error {
	return eachField(scopeLogs, 2, func([]byte) error {
		d.builder.Reject(group.ErrLongRow.Error())
		return nil
	})
}

func (d *otlpDecoder) scope(message []byte) error {
	name, version, err := readTwo(message)
	if err == nil {
		err = eachField(message, 3, d.attribute)
	}
	d.scopeFields = [2][]byte{name, version}
	return cmp.Or(err, d.add(scopeFieldNames[0], name), d.add(scopeFieldNames[1], version))
}

// record is the fields of a LogRecord but its attributes.
type record struct {
	time, observed, severity, flags                uint64
	severityText, body, traceID, spanID, eventName []byte
}

func (d *otlpDecoder) record(message []byte) error {
	var r record
	d.originals.returnTo(d.afterScope)
	if pairs, ok := d.plain.read(message, &r, &d.labeller.own); ok {
		if body, err := readValue(r.body); err == nil {
			return d.addRow(&r, body, pairs, nil)
		}
	}
	d.plain.givenUp = true
	return d.anyRecord(message)
}

// anyRecord takes those that are not plain too.
func (d *otlpDecoder) anyRecord(message []byte) error {
	var r record
	d.gatherFor(&d.ofRecord, &d.ofScope)
	f := pack.Message(message)
	for f.Next() {
		if f.Num != 6 {
			r.set(&f)
		} else if err := d.attribute(f.Bytes()); err != nil {
			return err
		}
	}
	body, err := readValue(r.body)
	if err = cmp.Or(f.Err(), err); err != nil {
		return err
	}
	attributes := len(d.speller.spellings)
	d.hidden = d.hidden[:d.hiddenInScope]
	for i, name := range scopeFieldNames {
		d.noteHidden(name, d.scopeFields[i], d.speller.sentAs(d.pairs, name))
	}
	err = cmp.Or(
		d.add("severity_text", r.severityText),
		d.addNumber("severity_number", int64(int32(r.severity))),
		d.addID("trace_id", r.traceID, 16),
		d.addID("span_id", r.spanID, 8),
		d.addNumber("flags", int64(r.flags)),
		d.add("event_name", r.eventName),
	)
	if err := d.keepApart(err); err != nil {
		return err
	}
	if err := d.sortPairs(attributes); err != nil {
		return err
	}
	d.labeller.own.Set(d.list)
	extra, err := d.renameHidden()
	if err != nil {
		return err
	}
	d.pairs = slices.Grow(d.pairs, levelBytes)
	return d.addRow(&r, body, d.pairs, extra)
}

// noteHidden keeps a value whose name another takes.
func (d *otlpDecoder) noteHidden(name string, value, by []byte) {
	if len(value) > 0 && len(by) > 0 && !bytes.Equal(value, by) {
		d.hidden = append(d.hidden, spelt{Pair: logql.Pair{Name: []byte(name), Value: bytes.Clone(value)}})
	}
}

// renameHidden returns the hidden pairs under names that the record leaves free.
func (d *otlpDecoder) renameHidden() (pairs []byte, err error) {
	if len(d.hidden) == 0 {
		return nil, nil
	}
	moved := slices.Clone(d.hidden)
	tried := d.speller.rename(moved)
	for _, p := range moved {
		pairs = group.AppendPair(pairs, p.Name, p.Value)
	}
	return pairs, d.builder.Spend(tried)
}

func (d *otlpDecoder) addRow(r *record, body value, pairs, extra []byte) error {
	line, err := body.text(&d.line)
	if err != nil {
		return err
	}
	row := group.Row{Time: cmp.Or(r.time, r.observed), Observed: r.observed, Line: line, Pairs: pairs, Extra: extra}
	if row.Originals, err = d.originals.forRow(d.builder); err != nil {
		return err
	}
	return d.labeller.add(&row, int32(r.severity))
}

func (r *record) set(f *pack.Fields) {
	switch f.Num {
	case 1:
		r.time = f.Fixed64()
	case 2:
		r.severity = f.Uint()
	case 3:
		r.severityText = f.Bytes()
	case 5:
		r.body = f.Bytes()
	case 8:
		r.flags = uint64(f.Fixed32())
	case 9:
		r.traceID = f.Bytes()
	case 10:
		r.spanID = f.Bytes()
	case 11:
		r.observed = f.Fixed64()
	case 12:
		r.eventName = f.Bytes()
	}
}

func (d *otlpDecoder) add(name string, value []byte) error {
	d.noteHidden(name, d.speller.sentAs(d.pairs, name), value)
	return d.gather([]byte(name), []byte(name), value, asSent)
}

// gather adds a pair whose name was sent as key.
func (d *otlpDecoder) gather(key, name, value []byte, sent spelling) (err error) {
	d.pairs, err = d.speller.gather(d.pairs, name, value, sent)
	if err == nil {
		d.originals.note(key, value)
	}
	return err
}

func (d *otlpDecoder) addNumber(name string, n int64) error {
	if n == 0 {
		return nil
	}
	d.text = strconv.AppendInt(d.text[:0], n, 10)
	return d.add(name, d.text)
}

// addID leaves out an invalid id, which OTLP says to treat as none, and warns of a malformed one.
func (d *otlpDecoder) addID(name string, id []byte, size int) error {
	if !isSet(id) {
		return nil
	}
	if len(id) != size {
		d.builder.Warn(fmt.Sprintf("a %s has %d bytes and not %d, so its row is stored without it", name, len(id), size))
		return nil
	}
	d.text = hex.AppendEncode(d.text[:0], id)
	return d.add(name, d.text)
}

func isSet(id []byte) bool { return slices.ContainsFunc(id, func(c byte) bool { return c != 0 }) }

func (d *otlpDecoder) attribute(message []byte) error {
	if key, text, ok := cutShortText(message); ok {
		if pairs := d.speller.gatherPlain(d.pairs, d.plain.keys.nameOf(key), text); pairs != nil {
			d.pairs = pairs
			return nil
		}
	}
	d.path = d.path[:0]
	return d.flatten(message, 0, asSent, 0)
}

// flatten adds a KeyValue as one pair, or a map as a pair for each of its
// leaves. The first prefix bytes of d.name are the name of the enclosing maps, d.path has their keys, and outer is their spelling.
func (d *otlpDecoder) flatten(message []byte, prefix int, outer spelling, depth int) error {
	key, v, err := readKeyValue(message)
	if err != nil {
		return err
	}
	if prefix+len(key) > group.MaxRowBytes {
		return group.ErrLongRow
	}
	d.name = group.AppendName(d.name[:prefix], key)
	d.path = append(d.path, key...)
	if v.kind == mapValue {
		if depth == maxDepth {
			return errTooDeep
		}
		d.name = append(d.name, '_')
		d.path = append(d.path, 0) // which no key is likely to have
		prefix, path := len(d.name), len(d.path)
		outer := spellingOf(outer, key, d.name)
		return eachField(v.bytes, 1, func(entry []byte) error {
			if err := d.builder.Spend(path); err != nil {
				return err
			}
			d.path = d.path[:path]
			return d.flatten(entry, prefix, outer, depth+1)
		})
	}
	text, err := v.text(&d.text)
	if err != nil {
		return err
	}
	return d.gather(d.path, d.name, text, spellingOf(outer, key, d.name))
}
