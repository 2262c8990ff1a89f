// Package chunk turns metrics requests into chunks, and reads chunks back.
//
// A chunk holds the rows of one write that share a job and a shard:
//
//	chunk    = version, job, rows, a typical time, contents (see compress.go)
//	contents = seed, the size of the base, the length of each pair, the pairs, section...
//	section  = stream, name, labels, points
//	labels   = for each series, the steps from the pairs of the series before (see labels.go)
//	points   = runs of series with one point each at one time, and other series (see cursor.go)
//
// The first series of a section follows the base, which is the first few pairs, so a section
// is read without the others. A series' id is not stored: it would be larger than all the rest,
// so a reader adds up the hashes of the pairs. Every row is checked before it enters a chunk.
package chunk

import (
	"math"
	"slices"
	"unsafe"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

const version = 2

// Header is what can be known of a chunk without decompressing it.
type Header struct {
	Job []byte
	// Keys are those of the whole job.
	Keys keys.Range
	Rows int
	// Time is the timestamp of one row in the middle.
	Time int64

	contents []byte
}

// ReadHeader reads the header of a chunk.
func ReadHeader(c signal.Chunk) (Header, error) {
	r := wire.Reader{B: c.Data}
	if v := r.Byte(); v != version {
		return Header{}, refusal.Damaged.Errorf("a metrics chunk %w", wire.OtherVersion(int(v), version))
	}
	h := Header{Job: r.Bytes(), Rows: int(min(r.Uint(), maxRows+1)), Time: r.Int()}
	h.Keys = keys.Range{Lo: c.Keys.Lo &^ math.MaxUint32, Hi: c.Keys.Lo | math.MaxUint32}
	h.contents = r.B
	return h, damaged(r.Err())
}

// Reader reads the sections of a chunk.
type Reader struct {
	Header
	seed     uint64
	table    table
	sections wire.Reader
	buffer   []byte
}

// table is the distinct pairs of a chunk.
type table struct {
	text     []byte
	pairs    []tablePair
	base     int // how many of them the base has
	baseSums sums
}

type tablePair struct {
	span        // of the text
	hash uint64 // zero for a source
	mark uint64 // zero for a label
	rest uint32
}

// Open returns a Reader of c.
func Open(c signal.Chunk) (*Reader, error) {
	r := new(Reader)
	return r, r.Reset(c)
}

// Reset begins to read another chunk. Nothing that r has returned stays valid.
func (r *Reader) Reset(c signal.Chunk) (err error) {
	r.Header, err = ReadHeader(c)
	if err != nil {
		return err
	}
	r.sections = wire.Reader{B: r.contents}
	in := &r.sections
	r.buffer = decompress(in, r.buffer)
	r.seed = in.Fixed()
	r.table.read(in, r.seed)
	return r.Err()
}

func (t *table) read(in *wire.Reader, seed uint64) {
	t.base = in.Count()
	count := in.Count()
	if t.base > min(count, maxLabels) || count > maxSymbols {
		in.Fail()
		return
	}
	t.pairs = slices.Grow(t.pairs[:0], count)
	var end uint64
	for range count {
		start := end
		size := in.Uint()
		end += size
		if size > maxSetBytes || end > math.MaxInt32 {
			in.Fail()
			return
		}
		t.pairs = append(t.pairs, tablePair{span: span{uint32(start), uint32(end)}})
	}
	t.text = in.Take(int(end))
	if in.Err() != nil {
		return
	}
	t.baseSums = sums{}
	for i := range t.pairs {
		p := &t.pairs[i]
		pair := series.Pair(t.text[p.start:p.end])
		if p.rest = pair.Rest(seed); pair.IsSource() {
			p.mark = series.Mark(pair.Hash(seed))
		} else {
			p.hash = pair.Hash(seed)
		}
		if i < t.base {
			t.baseSums.add(p)
		}
	}
}

// PairCount returns how many distinct pairs the chunk has.
func (r *Reader) PairCount() int { return len(r.table.pairs) }

// Pair returns one of them by its number.
func (r *Reader) Pair(number uint32) series.Pair {
	p := &r.table.pairs[number]
	return r.table.text[p.start:p.end:p.end]
}

// Memory returns what r holds besides its chunk, for as long as it or a Body of it is kept.
func (r *Reader) Memory() int {
	return int(unsafe.Sizeof(*r)) + cap(r.buffer) + cap(r.table.pairs)*int(unsafe.Sizeof(tablePair{}))
}

// Release lets go of the chunk, and keeps only such memory as an ordinary chunk needs.
func (r *Reader) Release() {
	const ordinary = 128 << 10
	if r.Memory() > ordinary {
		*r = Reader{}
	}
	*r = Reader{buffer: r.buffer, table: table{pairs: r.table.pairs}}
}

// Next reads the next section into s, and reports whether there was one.
func (r *Reader) Next(s *Section) bool {
	in := &r.sections
	if len(in.B) == 0 {
		return false
	}
	s.Stream = series.Stream(in.Byte())
	s.Name = in.Bytes()
	s.Body = Body{r, in.Bytes()}
	if s.Stream >= series.Streams {
		in.Fail()
	}
	return in.Err() == nil
}

// Err returns the error that ended Next, if any.
func (r *Reader) Err() error { return damaged(r.sections.Err()) }

func damaged(err error) error {
	if err != nil {
		return refusal.Damaged.Errorf("read a metrics chunk: %w", err)
	}
	return nil
}

// Section is the series of one family in a chunk.
type Section struct {
	Stream series.Stream
	Name   []byte
	Body   Body
}

// Body is the series of a section, for a Cursor.
type Body struct {
	chunk *Reader
	data  []byte
}

// Len returns the size of b in bytes.
func (b Body) Len() int { return len(b.data) }
