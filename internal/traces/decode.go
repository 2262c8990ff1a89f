package traces

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/signal"
	"pail/internal/signal/pack"
	"pail/internal/traces/chunk"
	"pail/internal/traces/proto"
	"pail/internal/traces/span"
)

const (
	maxSpansPerWrite = 250_000
	// A row group holds at least one span, and a merge holds a row group of each input.
	maxSpanBytes = 4 << 20
	// No large span's size is so many times its encoding. An empty attribute has two bytes, and counts as eight.
	maxGrowth = 8
	// An origin is copied to every piece that its spans go to.
	maxOriginBytes = 64 << 10
	// So the chunks of a write can be much larger than its body. This bounds them, decompressed.
	maxWriteBytes = 128 << 20
	// A service is repeated in every row of a row group.
	maxServiceBytes = 1024
	maxPooledBytes  = 4 << 20
)

var (
	requests = sync.Pool{New: func() any { return new(request) }}
)

// request is an export request on its way to being chunks.
type request struct {
	span.Canonicalizer
	write   signal.Write
	arena   []byte // the bytes of spans and origins
	scratch []byte // an attribute or value that is being made canonical
	spans   []span.Span
	placed  []placed
	encoder chunk.Encoder

	checkTimes func(start, end uint64) error
	deleted    span.IDSet
	// covered is the spans of deleted traces, and altered those that are stored with other bytes than were sent.
	covered, altered someSpans
}

// someSpans counts spans, and names the first.
type someSpans struct {
	count int
	first string
}

func (some *someSpans) add(s *span.Span) {
	some.count++
	if some.count == 1 {
		some.first = fmt.Sprintf("span %016x of trace %s", s.ID, s.Trace)
	}
}

// placed is a span's place among the chunks.
type placed struct {
	key          uint64
	origin, span int32
}

// DecodeOTLP turns an ExportTraceServiceRequest into a write, with chunks for each piece of src.Cuts that has spans.
func DecodeOTLP(src signal.Source, protobuf []byte) (signal.Write, error) {
	return decodeOTLP(src, protobuf, checkTimes)
}

// decodeOTLP takes the rule for times apart, since storage holds any: earlier releases took them all.
func decodeOTLP(src signal.Source, protobuf []byte, checkTimes func(start, end uint64) error) (signal.Write, error) {
	if err := src.Charge(3*len(protobuf) + 2*span.Overhead*min(countSpans(protobuf), maxSpansPerWrite)); err != nil {
		return signal.Write{}, err
	}
	r := requests.Get().(*request)
	defer r.release(len(protobuf))
	r.checkTimes = checkTimes
	r.deleted = span.IDSet{}
	for _, d := range src.Deletions {
		if err := r.deleted.Add(d.Selectors); err != nil {
			return signal.Write{}, err
		}
	}
	r.arena = slices.Grow(r.arena, len(protobuf)) // spans would keep every outgrown arena alive
	seed := src.Hasher.Seed(src.Tenant)
	f := pack.Message(protobuf)
	for f.Next() {
		if f.Num == proto.DataResources {
			r.addResource(f.Bytes(), seed)
		}
	}
	if r.Finish(&f); r.Malformed {
		return signal.Write{}, refusal.Invalid.Errorf("the body is not an OTLP export request for traces: %w", pack.ErrProtobuf)
	}
	if len(r.spans) > maxSpansPerWrite {
		return signal.Write{}, refusal.TooLarge.Errorf("the request passes the limit of %d spans: send smaller batches", maxSpansPerWrite)
	}
	r.write.Kind, r.write.Rows = signal.Traces, len(r.spans)
	if r.covered.count > 0 {
		r.write.RejectDeleted(r.covered.count, r.covered.first)
	}
	if r.altered.count > 0 {
		r.write.Warn(fmt.Sprintf("%d spans, such as %s, have text that is not UTF-8, and are stored with U+FFFD in its place: send it as a bytesValue", r.altered.count, r.altered.first))
	}
	if err := r.cut(src, len(protobuf)); err != nil {
		return signal.Write{}, err
	}
	return r.write, nil
}

// countSpans leaves it to the decoder to find what is malformed.
func countSpans(protobuf []byte) (n int) {
	for resource := range proto.Each(protobuf, proto.DataResources) {
		n += proto.CountFields(resource, pack.ScopesField(resource), proto.ListField)
	}
	return n
}

func (r *request) release(bodySize int) {
	if bodySize <= maxPooledBytes {
		clear(r.spans)
		*r = request{arena: r.arena[:0], scratch: r.scratch, spans: r.spans[:0], placed: r.placed[:0], encoder: r.encoder}
		requests.Put(r)
	}
}

// keep returns the canonical form of some fields of src.
func (r *request) keep(src []byte, fields []span.Field) []byte {
	start := len(r.arena)
	r.arena = r.AppendFields(r.arena, src, fields)
	return r.arena[start:]
}

func (r *request) addResource(src []byte, seed uint64) {
	r.Flaw = ""
	r.Replaced = false
	origin := span.Origin{RawResource: r.keep(src, span.ResourceFields)}
	origin.Service = serviceOf(origin.RawResource)
	resourceFlaw, scopes := r.Flaw, pack.ScopesField(src)
	inResource := r.Replaced
	f := pack.Message(src)
	for f.Next() {
		if f.Num == scopes {
			r.Flaw = resourceFlaw
			r.Replaced = inResource
			r.addScope(f.Bytes(), origin, seed)
		}
	}
	r.Finish(&f)
}

func serviceOf(resource []byte) []byte {
	for t := range span.TagsOf(proto.BytesOf(resource, proto.HeadField), proto.ResourceAttributes) {
		if string(t.Key) == "service.name" && t.Raw.Kind == proto.ValueString && len(t.Raw.Bytes) > 0 {
			return t.Raw.Bytes
		}
	}
	return span.UnknownService
}

func (r *request) addScope(src []byte, origin span.Origin, seed uint64) {
	if origin.RawScope = r.keep(src, span.ScopeFields); len(origin.RawResource)+len(origin.RawScope) > maxOriginBytes {
		r.Flaw = "a span's resource and scope pass the limit of 64 KiB"
	} else if len(origin.Service) > maxServiceBytes {
		r.Flaw = "service.name passes the limit of 1024 bytes"
	}
	originFlaw, firstSpan := r.Flaw, int32(len(r.spans))
	inOrigin := r.Replaced
	f := pack.Message(src)
	for f.Next() && len(r.spans) <= maxSpansPerWrite {
		if f.Num != proto.ListField {
			continue
		}
		r.Flaw = originFlaw
		r.Replaced = inOrigin
		s := span.Span{Origin: origin}
		if r.parseSpan(&s, f.Bytes()); r.Flaw != "" {
			r.write.Rejected++
			r.write.Reason = cmp.Or(r.write.Reason, r.Flaw)
			continue
		}
		if r.deleted[s.Trace] {
			r.covered.add(&s)
			continue
		}
		if r.Replaced {
			r.altered.add(&s)
		}
		r.placed = append(r.placed, placed{s.Trace.Key(seed), firstSpan, int32(len(r.spans))})
		r.spans = append(r.spans, s)
	}
	if added := len(r.spans) - int(firstSpan); added > 0 {
		r.write.Services.Next(origin.Service).Rows += added
	}
	r.Finish(&f)
}

func (r *request) parseSpan(s *span.Span, src []byte) {
	start, hasRest := len(r.arena), false
	f := pack.Message(src)
	for f.Next() {
		switch f.Num {
		case proto.SpanTraceID:
			s.Trace = span.ID{}
			copy(s.Trace[:], r.ID(f.Bytes(), len(span.ID{}), "a trace id is not 16 bytes"))
		case proto.SpanID:
			s.ID = proto.SpanNumber(r.ID(f.Bytes(), 8, "a span id is not 8 bytes"))
		case proto.SpanParent:
			s.Parent = proto.SpanNumber(r.ID(f.Bytes(), 8, "a parent span id is not 8 bytes"))
		case proto.SpanName:
			s.Name = r.Text(f.Bytes())
		case proto.SpanKind:
			s.Kind = int32(f.Uint())
		case proto.SpanStart:
			s.Start = f.Fixed64()
		case proto.SpanEnd:
			s.End = f.Fixed64()
		case proto.SpanAttributes:
			r.addAttribute(f.Bytes())
		case proto.SpanStatus:
			r.parseStatus(s, f.Bytes())
		case proto.SpanFlags:
			s.Flags = f.Fixed32()
		default:
			hasRest = true
		}
	}
	r.Finish(&f)
	if s.Attributes = r.arena[start:]; hasRest {
		s.Rest = r.keep(src, span.RestFields)
	}
	if len(src) > maxSpanBytes/maxGrowth && s.Size() > maxSpanBytes {
		r.Flaw = cmp.Or(r.Flaw, "a span passes the limit of 4 MiB")
	}
	if s.Trace == (span.ID{}) || s.ID == 0 {
		r.Flaw = cmp.Or(r.Flaw, "a span's trace id or span id is missing or all zeros")
	}
	if err := r.checkTimes(s.Start, s.End); err != nil {
		r.Flaw = cmp.Or(r.Flaw, err.Error())
	}
}

// checkTimes refuses a span that would lie where no search looks.
func checkTimes(start, end uint64) error {
	if start == 0 {
		return errors.New("a span has no start: send startTimeUnixNano")
	}
	if max(start, end) > math.MaxInt64 {
		return errors.New("a span's start or end is after 2262: send Unix nanoseconds")
	}
	return cmp.Or(unixtime.Check(int64(start), time.Nanosecond), unixtime.Check(int64(end), time.Nanosecond))
}

// addAttribute appends a span's KeyValue to the arena, in the short form.
func (r *request) addAttribute(src []byte) {
	key, anyValue, ok := span.SplitPair(src)
	if !ok {
		r.scratch = r.RewritePair(r.scratch[:0], proto.SpanAttributes, src, 0)
		canonical, _ := proto.CutField(r.scratch)
		r.arena = span.Shorten(r.arena, canonical)
		return
	}
	if code := span.Conventions.Number(key); code != 0 {
		r.arena = append(r.arena, code)
	} else {
		r.arena = span.AppendOtherKey(r.arena, r.Text(key))
	}
	if text, ok := span.PlainText(anyValue); ok {
		r.arena = span.AppendString(r.arena, text)
		return
	}
	if number, ok := span.PlainInt(anyValue); ok {
		r.arena = binary.AppendUvarint(append(r.arena, span.IntForm), number)
		return
	}
	r.scratch = r.AppendValue(r.scratch[:0], proto.PairValue, anyValue, 0)
	canonical, _ := proto.CutField(r.scratch)
	r.arena = span.AppendAnyValue(r.arena, canonical)
}

func (r *request) parseStatus(s *span.Span, src []byte) {
	f := pack.Message(src)
	for f.Next() {
		switch f.Num {
		case proto.StatusMessage:
			s.StatusMessage = r.Text(f.Bytes())
		case proto.StatusCode:
			s.Status = int32(f.Uint())
		}
	}
	r.Finish(&f)
}

// cut makes the chunks, and charges for their bytes beyond those that are paid.
func (r *request) cut(src signal.Source, paid int) error {
	slices.SortFunc(r.placed, func(a, b placed) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(bytes.Compare(r.spans[a.span].Trace[:], r.spans[b.span].Trace[:]), cmp.Compare(a.span, b.span))
	})
	r.write.Chunks = make([]signal.Chunk, 0, min(len(r.placed), len(src.Cuts)+1))
	stored, unpacked := 0, 0
	for rest := r.placed; len(rest) > 0; {
		piece := takePiece(rest, src.Cuts)
		rest = rest[len(piece):]
		for len(piece) > 0 {
			var held keys.Range
			held, piece = r.fillChunk(piece)
			unpacked += r.encoder.Size()
			chunk := signal.Chunk{Tenant: src.Tenant, Keys: held, Data: r.encoder.Finish()}
			r.write.Chunks = append(r.write.Chunks, chunk)
			stored += len(chunk.Data)
			if unpacked > maxWriteBytes {
				return refusal.TooLarge.Errorf("with its resources copied to each shard, the request passes the limit of %d MiB: send smaller batches", maxWriteBytes>>20)
			}
			if stored > paid {
				if err := src.Charge(stored - paid); err != nil {
					return err
				}
				paid = stored
			}
		}
	}
	return nil
}

// takePiece returns those of the sorted spans that lie in the first one's piece. It puts
// each origin's together, so that few chunks need a copy of it, and within that each trace's.
func takePiece(sorted []placed, cuts keys.Cuts) []placed {
	last := cuts.Range(cuts.Piece(sorted[0].key)).Hi
	n := 1
	for n < len(sorted) && sorted[n].key <= last {
		n++
	}
	slices.SortStableFunc(sorted[:n], func(a, b placed) int { return cmp.Compare(a.origin, b.origin) })
	return sorted[:n]
}

// fillChunk gives the encoder as many of the spans as make a chunk.
func (r *request) fillChunk(spans []placed) (held keys.Range, rest []placed) {
	held = keys.One(spans[0].key)
	for len(spans) > 0 && r.encoder.Size() < chunk.FullBytes {
		r.encoder.Add(&r.spans[spans[0].span], spans[0].origin)
		held = held.Hull(keys.One(spans[0].key))
		spans = spans[1:]
	}
	return held, spans
}
