package logs

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"pail/internal/logs/derive"
	"pail/internal/signal/pack"
)

// maxPlainBytes keeps a plain record far below the limits of a row.
const maxPlainBytes = 64 << 10

// fieldNames are those that a record's own fields have as metadata.
var fieldNames = []string{"severity_text", "severity_number", "trace_id", "span_id", "flags", "event_name"}

// scopeFieldNames are those of its scope's fields.
var scopeFieldNames = []string{"scope_name", "scope_version"}

func isOfField(name string) bool {
	return slices.Contains(fieldNames, name) || slices.Contains(scopeFieldNames, name)
}

// plainReader reads in one pass the records that need no repair, as nearly all are: they are short and
// well formed, no attribute is a map, and no name is in another script or hides another.
//
// Its pairs are part of a write's id, so they must be those of otlpDecoder.anyRecord, byte for byte.
type plainReader struct {
	keys knownKeys

	outer *speller
	scope uint64 // counts the calls of enter
	// givenUp holds until the end of the scope: the record after one that was not plain is seldom plain.
	givenUp bool

	attributes   plainPairs
	texts, pairs []byte
	severities   [32]severity // by number
}

// severity remembers what a record's two fields of that name came to.
type severity struct {
	number      uint64
	text, pairs []byte
	stated      derive.Stated // by them alone
}

// enter begins the records of a scope.
func (p *plainReader) enter(outer *speller) {
	p.outer = outer
	p.scope++
	p.givenUp = slices.ContainsFunc(fieldNames, func(name string) bool {
		_, found := outer.find(xxh3.HashString(name))
		return found
	})
}

// read returns the pairs of a record until the next call, and sets r and own. It reports whether the record is plain.
func (p *plainReader) read(message []byte, r *record, own *derive.Stated) (pairs []byte, ok bool) {
	if p.givenUp || len(message) > maxPlainBytes {
		return nil, false
	}
	p.attributes = p.attributes[:0]
	p.texts = p.texts[:0]
	f := pack.Message(message)
	for f.Next() {
		if f.Num != 6 {
			r.set(&f)
		} else if !p.addAttribute(f.Bytes()) {
			return nil, false
		}
	}
	if f.Err() != nil || len(r.traceID) != 0 && len(r.traceID) != 16 || len(r.spanID) != 0 && len(r.spanID) != 8 {
		return nil, false
	}
	pairs, isStated := p.attributes.encode(p.pairs[:0], own)
	if isStated {
		pairs = r.appendSeverity(pairs, own)
	} else {
		pairs = append(pairs, p.severityOf(r, own)...)
	}
	p.pairs = slices.Grow(r.appendOtherFields(pairs), levelBytes)
	// A byte of ASCII stands on either side of each value, so one test serves them all, unless a length takes two bytes.
	return p.pairs, utf8.Valid(p.pairs) || p.isEachValid(r)
}

// severityOf is record.appendSeverity, if own has been told nothing.
func (p *plainReader) severityOf(r *record, own *derive.Stated) (pairs []byte) {
	const longest = 32
	if len(r.severityText) > longest {
		return r.appendSeverity(nil, own)
	}
	s := &p.severities[r.severity%uint64(len(p.severities))]
	if s.number != r.severity || string(s.text) != string(r.severityText) {
		s.number = r.severity
		s.text = append(s.text[:0], r.severityText...)
		s.stated.Reset()
		s.pairs = r.appendSeverity(s.pairs[:0], &s.stated)
	}
	own.Level, own.Numbered, own.OfLoggers = s.stated.Level, s.stated.Numbered, s.stated.OfLoggers
	return s.pairs
}

func (p *plainReader) isEachValid(r *record) bool {
	return utf8.Valid(r.severityText) && utf8.Valid(r.eventName) &&
		!slices.ContainsFunc(p.attributes, func(a plainPair) bool { return !utf8.Valid(a.value) })
}

// addAttribute reports whether a KeyValue is plain.
func (p *plainReader) addAttribute(message []byte) bool {
	key, text, ok := cutShortText(message)
	if !ok {
		var v value
		var err error
		if key, v, err = readKeyValue(message); err != nil || v.kind == mapValue {
			return false
		}
		start := len(p.texts)
		if p.texts, err = v.appendText(p.texts); err != nil {
			return false
		}
		text = p.texts[start:]
	}
	if len(key) == 0 || len(text) == 0 {
		return true
	}
	name := p.keys.nameOf(key)
	if name == nil || name.isOfField {
		return false
	}
	if name.clearIn != p.scope {
		if p.outer.isHiddenBy(name.hash, name.spelling) {
			return false
		}
		name.clearIn = p.scope
	}
	return p.attributes.insert(plainPair{name, text})
}

// forget lets go of the request's bytes.
func (p *plainReader) forget() { clear(p.attributes[:cap(p.attributes)]) }

// appendSeverity appends the pairs of the first two fieldNames that r has, and tells own of them.
func (r *record) appendSeverity(pairs []byte, own *derive.Stated) []byte {
	var scratch [32]byte
	if len(r.severityText) > 0 {
		pairs = appendPlainPair(pairs, "severity_text", r.severityText)
		own.Note([]byte("severity_text"), r.severityText)
	}
	if severity := int32(r.severity); severity != 0 {
		digits := strconv.AppendInt(scratch[:0], int64(severity), 10)
		pairs = appendPlainPair(pairs, "severity_number", digits)
		own.Note([]byte("severity_number"), digits)
	}
	return pairs
}

func (r *record) appendOtherFields(pairs []byte) []byte {
	var scratch [32]byte
	if isSet(r.traceID) {
		pairs = appendPlainPair(pairs, "trace_id", hex.AppendEncode(scratch[:0], r.traceID))
	}
	if isSet(r.spanID) {
		pairs = appendPlainPair(pairs, "span_id", hex.AppendEncode(scratch[:0], r.spanID))
	}
	if r.flags != 0 {
		pairs = appendPlainPair(pairs, "flags", strconv.AppendUint(scratch[:0], r.flags, 10))
	}
	if len(r.eventName) > 0 {
		pairs = appendPlainPair(pairs, "event_name", r.eventName)
	}
	return pairs
}

// appendPlainPair is group.AppendPair for a short name, and leaves it to the caller to check the value.
func appendPlainPair(pairs []byte, name string, value []byte) []byte {
	pairs = append(append(pairs, byte(len(name))), name...)
	return append(binary.AppendUvarint(pairs, uint64(len(value))), value...)
}
