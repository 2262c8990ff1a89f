package group

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/logs/logql"
)

// A group's columns are, each with its length in front:
//
//	times  the step from each row's time to the next
//	codes  of the metadata, plain or else compressed after compressedCodes
//	texts  of the metadata, compressed
//	lines  compressed
//
// They are apart so that a scan decompresses only what it needs.

// maxColumnBytes is more than the lines of a valid group can take, or its encoded pairs.
const maxColumnBytes = 2 * (MaxRowBytes + maxBytes)

const (
	// compressedCodes is a code that plain ones cannot begin with. Stores have it from format 3 on.
	compressedCodes = newValue
	// Fewer than minCompressedCodes bytes seldom repeat.
	minCompressedCodes = 160
)

// encoder makes a group's columns from a Builder's content.
type encoder struct {
	columns, plain wire.Writer
	metadata       metadataEncoder
	compressor     compressor
}

func (e *encoder) encode(content, extras []byte, shared span, sharedExtras []byte, rows []row, arrival time.Time) []byte {
	e.columns.B = e.columns.B[:0]
	e.plain.B = e.plain.B[:0]
	for i, r := range rows[1:] {
		e.plain.Uint(uint64(r.time - rows[i].time))
	}
	e.columns.Bytes(e.plain.B)

	e.metadata.reset()
	e.metadata.addList(shared.bare(content), sharedExtras, row{}, arrival)
	for _, r := range rows {
		e.metadata.addList(r.pairs.bare(content), extras[r.extra.start:r.extra.end], r, arrival)
	}
	e.addCodes(e.metadata.codes.B)
	e.columns.Bytes(e.compressor.compress(e.metadata.texts.B))

	e.plain.B = e.plain.B[:0]
	for _, r := range rows {
		e.plain.B = append(e.plain.B, content[r.line.start:r.line.end]...)
	}
	e.columns.Bytes(e.compressor.compress(e.plain.B))
	return e.columns.B
}

func (e *encoder) addCodes(codes []byte) {
	if len(codes) >= minCompressedCodes {
		e.plain.B = append(append(e.plain.B[:0], compressedCodes), e.compressor.compress(codes)...)
		if len(e.plain.B) < len(codes) {
			codes = e.plain.B
		}
	}
	e.columns.Bytes(codes)
}

// Wanted says what to decode besides the times.
type Wanted struct {
	Lines bool
	// Metadata names the pairs that are needed, unless AllMetadata.
	AllMetadata bool
	Metadata    []string
	// A group is of no use unless its lines have all of InLines somewhere, and its
	// metadata all of InMetadata.
	InLines    [][]byte
	InMetadata []logql.Pair
}

// Whole is all of a group.
var Whole = &Wanted{Lines: true, AllMetadata: true}

func (w *Wanted) needs(name []byte) bool {
	return w.AllMetadata || slices.Contains(w.Metadata, string(name))
}

// Decoder decodes groups into memory that it reuses.
type Decoder struct {
	batch        logql.Batch
	codes        []byte
	texts, lines []byte
	metadata     metadataDecoder
	decompressor decompressor
	used         int
}

// Decode returns the rows of g in order of time, without their Stream, or nil if
// they are of no use. They are valid until the next call.
func (d *Decoder) Decode(g *Group, want *Wanted) (*logql.Batch, error) {
	b := &d.batch
	*b = logql.Batch{Shared: b.Shared[:0], Times: b.Times[:0], Lines: b.Lines[:0], Pairs: b.Pairs[:0], Ends: b.Ends[:0]}
	d.used = 0
	useful, err := d.decode(g, want)
	if err != nil {
		return nil, fmt.Errorf("read the rows of a log chunk: %w", err)
	}
	if !useful {
		return nil, nil
	}
	return b, nil
}

// Used returns the memory that the last Decode took.
func (d *Decoder) Used() int64 { return int64(d.used) }

// decode begins with the columns that may show the group to be of no use.
func (d *Decoder) decode(g *Group, want *Wanted) (useful bool, err error) {
	r := wire.Reader{B: g.Columns}
	r.Bytes() // the times
	codes := r.Bytes()
	texts := r.Bytes()
	lines := r.Bytes()
	if err := r.Done(); err != nil {
		return false, err
	}
	if len(want.InMetadata) > 0 {
		if useful, err := d.decodeMetadata(g, codes, texts, want); !useful {
			return false, err
		}
	}
	if want.Lines || len(want.InLines) > 0 {
		if useful, err := d.decodeLines(g, lines, want); !useful {
			return false, err
		}
	}
	if len(want.InMetadata) == 0 && (want.AllMetadata || len(want.Metadata) > 0) {
		if useful, err := d.decodeMetadata(g, codes, texts, want); !useful {
			return false, err
		}
	}
	d.batch.Times, err = g.AppendTimes(d.batch.Times)
	return true, err
}

func (d *Decoder) decodeMetadata(g *Group, codes, texts []byte, want *Wanted) (useful bool, err error) {
	if len(codes) > 0 && codes[0] == compressedCodes {
		if d.codes, err = d.decompressor.decompress(d.codes, codes[1:]); err != nil {
			return false, err
		}
		codes = d.codes
		d.used += len(codes)
	}
	d.texts, err = d.decompressor.decompress(d.texts, texts)
	if err != nil {
		return false, err
	}
	if err := d.metadata.decode(&d.batch, g.Rows, codes, d.texts, want); err != nil {
		return false, err
	}
	d.used += len(d.texts) + d.metadata.used() + PairBytes*(len(d.batch.Shared)+len(d.batch.Pairs))
	return !slices.ContainsFunc(want.InMetadata, func(p logql.Pair) bool { return !d.metadata.has(p) }), nil
}

func (d *Decoder) decodeLines(g *Group, lines []byte, want *Wanted) (useful bool, err error) {
	d.lines, err = d.decompressor.decompress(d.lines, lines)
	if err != nil {
		return false, err
	}
	d.used += len(d.lines)
	if slices.ContainsFunc(want.InLines, func(needle []byte) bool { return !bytes.Contains(d.lines, needle) }) {
		return false, nil
	}
	r := wire.Reader{B: d.lines}
	for range g.Rows {
		d.batch.Lines = append(d.batch.Lines, r.Bytes())
	}
	err = r.Done()
	return err == nil, err
}

// AppendTimes appends those of the group's rows.
func (g *Group) AppendTimes(times []int64) ([]int64, error) {
	r := wire.Reader{B: g.Columns}
	r.B = r.Bytes()
	t := g.MinTime
	times = append(times, t)
	for range g.Rows - 1 {
		t += int64(r.Uint())
		times = append(times, t)
	}
	if t != g.MaxTime {
		return times, wire.ErrMalformed
	}
	return times, r.Done()
}
