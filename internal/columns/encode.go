package columns

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"pail/internal/signal/pack"
)

// The most that one column of one group may hold.
const (
	maxPageBytes = 256 << 20
	maxValues    = 32 << 20
)

// longText is the mean length from which a few repeats pay for a sorted dictionary.
const longText = 16

var (
	compact      = new(thrift.CompactProtocol)
	deltaInts    = new(delta.BinaryPackedEncoding)
	deltaLengths = new(delta.LengthByteArrayEncoding)
	deltaStrings = new(delta.ByteArrayEncoding)

	encoders pack.Pool[encoder]
)

// encoder turns a vector into a column chunk.
type encoder struct {
	level    pack.Level
	chunk    []byte // the pages so far
	unpacked int    // their size before zstd

	page, part, packed   []byte
	breaks               []int // where page goes from one kind of bytes to another
	repeats, defined     []byte
	distinct             Interner
	index, order, places []int32
	sorted               Strings
	slice                Vector
}

// encode leaves the chunk in e.chunk, and describes it with offsets from its start.
func (e *encoder) encode(c *Column, v *Vector) (info chunkInfo, err error) {
	e.chunk, e.unpacked, e.breaks = e.chunk[:0], 0, e.breaks[:0]
	dictionary, index := &v.Strings, v.Index
	if len(index) == 0 && c.Encoding == Dictionary && !v.Varied && e.findDictionary(c.Type, v) {
		dictionary, index = &e.distinct.Strings, e.index
		if e.sorts(c.Type) {
			dictionary = e.sortDictionary()
		}
	}
	if slicesWell(c, v, dictionary) {
		return e.encodeSlices(c, v)
	}
	useDictionary := len(index) > 0
	if useDictionary {
		if err := e.dictionaryPage(c.Type, dictionary); err != nil {
			return info, err
		}
	}
	info.dataOffset, e.page = int32(len(e.chunk)), e.page[:0]
	count, err := e.levels(c.Shape, v)
	if err != nil {
		return info, err
	}
	if e.breaks = append(e.breaks, len(e.page)); useDictionary {
		info.encoding, err = format.RLEDictionary, e.indexes(index, dictionary.Len())
	} else {
		info.encoding, err = e.values(c, v)
	}
	if err != nil {
		return info, err
	}
	if count > maxValues {
		return info, fmt.Errorf("%d values are too many for one row group", count)
	}
	level := e.level
	if !useDictionary && c.Type.isString() && len(v.Strings.Data) <= longText*v.Len() {
		level = pack.Fast // among short strings that seldom repeat, a longer search finds only matches that do not pay
	}
	err = e.endPage(level, dataPage(count, info.encoding))
	info.values, info.nulls = int32(count), int32(count-v.Len())
	info.size, info.unpacked = int32(len(e.chunk)), int32(e.unpacked)
	info.decoded = info.unpacked
	if info.encoding == format.DeltaByteArray {
		info.decoded = max(info.unpacked, int32(len(v.Strings.Data)))
	}
	return info, err
}

func (e *encoder) endPage(level pack.Level, h format.PageHeader) error {
	if len(e.page) > maxPageBytes {
		return fmt.Errorf("%d bytes are too many for one row group", len(e.page))
	}
	e.packed = level.Compress(e.packed[:0], e.page, e.breaks...)
	e.breaks = e.breaks[:0]
	h.UncompressedPageSize, h.CompressedPageSize = int32(len(e.page)), int32(len(e.packed))
	header, err := thrift.Marshal(compact, &h)
	e.chunk = append(append(e.chunk, header...), e.packed...)
	e.unpacked += len(header) + len(e.page)
	return err
}

// findDictionary numbers v's values, and reports whether a dictionary pays.
func (e *encoder) findDictionary(t Type, v *Vector) bool {
	e.distinct.Reset()
	e.index = sized(e.index, v.Len())
	most := len(e.index) / 2
	if e.sorts(t) && len(v.Strings.Data) >= longText*len(e.index) {
		most = 3 * len(e.index) / 4
	}
	var number [8]byte
	for i := range e.index {
		switch {
		case t.isString() && i > 0 && bytes.Equal(v.Strings.At(i), v.Strings.At(i-1)):
			e.index[i] = e.index[i-1]
		case t.isString():
			e.index[i] = e.distinct.Add(v.Bytes(i))
		case i > 0 && v.Ints[i] == v.Ints[i-1]:
			e.index[i] = e.index[i-1]
		default:
			binary.LittleEndian.PutUint64(number[:], uint64(v.Ints[i]))
			e.index[i] = e.distinct.Add(number[:])
		}
		if e.distinct.Len() > most {
			return false
		}
	}
	return len(e.index) > 0
}

func (e *encoder) sorts(t Type) bool { return t == Text && e.level == pack.Sorted }

// sortDictionary returns e.distinct in order, and renumbers e.index to suit.
func (e *encoder) sortDictionary() *Strings {
	e.order, e.places = sized(e.order, e.distinct.Len()), sized(e.places, e.distinct.Len())
	for i := range e.order {
		e.order[i] = int32(i)
	}
	slices.SortFunc(e.order, func(a, b int32) int { return bytes.Compare(e.distinct.At(int(a)), e.distinct.At(int(b))) })
	e.sorted.Reset()
	for place, entry := range e.order {
		e.places[entry] = int32(place)
		e.sorted.Append(e.distinct.At(int(entry)))
	}
	for i, entry := range e.index {
		e.index[i] = e.places[entry]
	}
	return &e.sorted
}

func (e *encoder) dictionaryPage(t Type, dictionary *Strings) error {
	e.page = e.page[:0]
	for i := range dictionary.Len() {
		value := dictionary.At(i)
		if t.isString() && t != UUID {
			e.page = binary.LittleEndian.AppendUint32(e.page, uint32(len(value)))
		}
		e.page = append(e.page, value...)
	}
	return e.endPage(e.level, format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{
		NumValues: int32(dictionary.Len()), Encoding: format.Plain,
	})})
}

// indexes rounds their width up to a power of two: zstd sees only whole bytes,
// and finds no pattern in numbers that straddle them.
func (e *encoder) indexes(index []int32, entries int) (err error) {
	needed := max(bits.Len(uint(entries-1)), 1)
	runs := rle.Encoding{BitWidth: 1 << bits.Len(uint(needed-1))}
	e.part, err = runs.EncodeInt32(e.part[:0], index)
	e.page = append(append(e.page, byte(runs.BitWidth)), e.part...)
	return err
}

// levels says which rows have values, and returns the number of values and empty rows.
func (e *encoder) levels(shape Shape, v *Vector) (count int, err error) {
	if shape == Required {
		return v.Len(), nil
	}
	if shape == Optional {
		return len(v.Ends), e.optionalLevels(v)
	}
	e.repeats, e.defined = e.repeats[:0], e.defined[:0]
	first := int32(0)
	for _, end := range v.Ends {
		e.repeats, e.defined = append(e.repeats, 0), append(e.defined, byte(min(end-first, 1)))
		for range end - first - 1 {
			e.repeats, e.defined = append(e.repeats, 1), append(e.defined, 1)
		}
		first = end
	}
	if int(first) != v.Len() {
		return 0, fmt.Errorf("%d values do not fit its %d rows", v.Len(), len(v.Ends))
	}
	if err := e.appendLevels(e.repeats); err != nil {
		return 0, err
	}
	return len(e.defined), e.appendLevels(e.defined)
}

func (e *encoder) optionalLevels(v *Vector) error {
	defined := sized(e.defined, len(v.Ends))
	var first, counts int32
	for row, end := range v.Ends {
		defined[row] = byte(end - first)
		counts |= end - first
		first = end
	}
	e.defined = defined
	if int(first) != v.Len() || counts&^1 != 0 {
		return fmt.Errorf("%d values do not fit its %d rows", v.Len(), len(v.Ends))
	}
	return e.appendLevels(defined)
}

func (e *encoder) appendLevels(levels []byte) (err error) {
	runs := rle.Encoding{BitWidth: 1}
	e.part, err = runs.EncodeLevels(e.part[:0], levels)
	e.page = append(binary.LittleEndian.AppendUint32(e.page, uint32(len(e.part))), e.part...)
	return err
}

func (e *encoder) values(c *Column, v *Vector) (encoding format.Encoding, err error) {
	e.part = e.part[:0]
	switch {
	case v.Len() == 0:
		return format.Plain, nil
	case c.Type == UUID:
		encoding, e.page = format.Plain, append(e.page, v.Strings.Data...)
	case c.Type.isString() && c.Encoding == Delta:
		if len(v.Strings.Data) > maxPageBytes {
			return 0, fmt.Errorf("%d bytes are too many for one row group", len(v.Strings.Data))
		}
		encoding = format.DeltaByteArray
		e.part, err = deltaStrings.EncodeByteArray(e.part, v.Strings.Data, v.Strings.Offsets)
	case c.Type.isString():
		encoding = format.DeltaLengthByteArray
		e.order = sized(e.order, v.Strings.Len())
		for i := range e.order {
			e.order[i] = int32(v.Strings.Offsets[i+1] - v.Strings.Offsets[i])
		}
		e.part, err = deltaInts.EncodeInt32(e.part, e.order)
		data := len(e.page) + len(e.part)
		e.breaks = append(e.breaks, data)
		for _, at := range v.Breaks {
			e.breaks = append(e.breaks, data+at)
		}
		e.page = append(append(e.page, e.part...), v.Strings.Data...) // deltaLengths would copy them once more
		return encoding, err
	case c.Encoding == Split || c.Type == Float && c.Encoding == Delta:
		encoding, e.part = format.ByteStreamSplit, sized(e.part, 8*len(v.Ints))
		for b := range 8 {
			e.breaks = append(e.breaks, len(e.page)+b*len(v.Ints))
			stream := e.part[b*len(v.Ints):]
			for i, n := range v.Ints {
				stream[i] = byte(n >> (8 * b))
			}
		}
	case c.Encoding == Delta:
		encoding = format.DeltaBinaryPacked
		e.part, err = deltaInts.EncodeInt64(e.part, v.Ints)
	default:
		encoding = format.Plain
		for _, n := range v.Ints {
			e.page = binary.LittleEndian.AppendUint64(e.page, uint64(n))
		}
	}
	e.page = append(e.page, e.part...)
	return encoding, err
}
