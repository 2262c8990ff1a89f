package group

import (
	"bytes"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal/pack"
)

// A group's metadata is lists of pairs: the shared one, and then one for each row. A name
// or a pair is spelt out in the texts, seldom more than once, and numbered in the order in
// which they come. A list is a code for each of its pairs, and then endOfList.
const (
	endOfList = iota
	newName   // the number of a known name follows, and the value is the next text
	newValue  // plus twice the number of a name: the value is the next text
	oldPair   // plus twice the number of a pair
)

// metadataEncoder encodes the metadata of one group after another.
type metadataEncoder struct {
	codes, texts wire.Writer
	names, pairs recent
	added        []byte // the group's pairs that are not in the Builder's content
}

func (e *metadataEncoder) reset() {
	e.codes.B = e.codes.B[:0]
	e.texts.B = e.texts.B[:0]
	e.names.reset()
	e.pairs.reset()
	e.added = e.added[:0]
}

// size returns the memory that e holds.
func (e *metadataEncoder) size() int {
	return cap(e.codes.B) + cap(e.texts.B) + cap(e.added) + e.names.size() + e.pairs.size()
}

// addList adds encoded pairs, and one each for a row's place and arrival if it has them.
func (e *metadataEncoder) addList(pairs, extra []byte, r row, arrival time.Time) {
	e.addPairs(pairs)
	if len(extra) > 0 {
		e.addPairs(extra)
	}
	if r.place != 0 && r.isEnclosed && !IsCoarse(r.time) {
		e.addNumber(pipeline.PlaceName, pipeline.EnclosedMark, int64(r.place))
	} else if r.place != 0 {
		e.addNumber(pipeline.PlaceName, "", int64(r.place))
	}
	if r.mayShareTime {
		e.addNumber(pipeline.DelayName, "", arrival.UnixMicro()-r.time/int64(time.Microsecond))
	}
	e.codes.Byte(endOfList)
}

func (e *metadataEncoder) addNumber(name, prefix string, n int64) {
	var digits [20]byte
	start := len(e.added)
	e.added = AppendPair(e.added, []byte(name), strconv.AppendInt(append(digits[:0], prefix...), n, 10))
	e.addPairs(e.added[start:])
}

func (e *metadataEncoder) addPairs(pairs []byte) {
	for len(pairs) > 0 {
		name, value, end := measureShortPair(pairs)
		if end == 0 {
			name, value, end = measurePair(pairs)
		}
		pair := pairs[:end]
		pairs = pairs[end:]
		if number, isNew := e.pairs.add(pair, xxh3.Hash(pair)); !isNew {
			e.codes.Count(oldPair + 2*number)
			continue
		}
		if number, isNew := e.names.add(pair[:value], pack.Glance(pair[:value])); isNew {
			e.codes.Byte(newName)
			writeName(&e.codes, &e.texts, pair[name:value])
		} else {
			e.codes.Count(newValue + 2*number)
		}
		e.texts.B = append(e.texts.B, pair[value:]...)
	}
}

// metadataDecoder decodes the metadata of one group after another.
type metadataDecoder struct {
	codes, texts wire.Reader
	names        []listedName
	pairs        []listedPair
	// spelt is the size of the lists so far as encoded pairs, which a few codes could make vast.
	spelt int
}

type listedName struct {
	text   []byte
	needed bool
}

type listedPair struct {
	logql.Pair
	needed bool
}

// used returns the memory that the last group took, besides its texts and its batch.
func (d *metadataDecoder) used() int {
	return len(d.names)*int(unsafe.Sizeof(listedName{})) + len(d.pairs)*int(unsafe.Sizeof(listedPair{}))
}

// decode fills in the metadata of a batch of so many rows.
func (d *metadataDecoder) decode(b *logql.Batch, rows int, codes, texts []byte, want *Wanted) error {
	*d = metadataDecoder{codes: wire.Reader{B: codes}, texts: wire.Reader{B: texts}, names: d.names[:0], pairs: d.pairs[:0]}
	b.Shared = d.appendList(b.Shared, want)
	for range rows {
		b.Pairs = d.appendList(b.Pairs, want)
		b.Ends = append(b.Ends, int32(len(b.Pairs)))
	}
	if err := d.codes.Done(); err != nil {
		return err
	}
	return d.texts.Done()
}

// appendList appends the needed pairs of the next list.
func (d *metadataDecoder) appendList(dst []logql.Pair, want *Wanted) []logql.Pair {
	for d.spelt <= maxColumnBytes {
		code := d.codes.Uint()
		if code == endOfList {
			return dst
		}
		p := d.pairOf(code, want)
		if p == nil {
			break
		}
		d.spelt += len(p.Name) + len(p.Value) + 2
		if p.needed {
			dst = append(dst, p.Pair)
		}
	}
	d.codes.Fail()
	return dst
}

// pairOf returns nil if the code is not valid.
func (d *metadataDecoder) pairOf(code uint64, want *Wanted) *listedPair {
	number := code/2 - 1
	switch {
	case code == newName:
		name := readName(&d.codes, &d.texts)
		d.names = append(d.names, listedName{name, want.needs(name)})
		return d.readValue(&d.names[len(d.names)-1])
	case code%2 == oldPair%2 && number < uint64(len(d.pairs)):
		return &d.pairs[number]
	case code%2 == newValue%2 && number < uint64(len(d.names)):
		return d.readValue(&d.names[number])
	}
	return nil
}

func (d *metadataDecoder) readValue(name *listedName) *listedPair {
	value := d.texts.Bytes()
	if len(name.text) == 0 || len(value) == 0 {
		return nil
	}
	d.pairs = append(d.pairs, listedPair{logql.Pair{Name: name.text, Value: value}, name.needed})
	return &d.pairs[len(d.pairs)-1]
}

// has reports whether some list of the last group had a pair.
func (d *metadataDecoder) has(pair logql.Pair) bool {
	return slices.ContainsFunc(d.pairs, func(p listedPair) bool {
		return bytes.Equal(p.Value, pair.Value) && bytes.Equal(p.Name, pair.Name)
	})
}
