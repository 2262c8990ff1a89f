package chunk

import (
	"bytes"
	"cmp"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// chunkOverhead is the memory that a chunk takes besides its data, with room for the list of them to grow.
const chunkOverhead = 128

// emitter holds the parts of the chunk being made.
type emitter struct {
	rows int
	keys keys.Range
	time int64

	labels                           labelWriter
	header, preamble, sections, body wire.Writer
	compressor                       compressor
}

// Finish returns the write. The Builder must not be used again.
func (b *Builder) Finish() (signal.Write, error) {
	if b.full() {
		return signal.Write{}, cmp.Or(b.refused, errTooLarge)
	}
	w := signal.Write{Kind: signal.Metrics, Rows: b.rows(), Rejected: b.rejected, Reason: b.reason, Sent: b.stale, MinTime: b.minTime, MaxTime: b.maxTime}
	b.scratch.labels.symbols = &b.symbols
	b.scratch.labels.chunk = 0
	slices.SortFunc(b.sections, func(x, y section) int {
		if x.job != y.job {
			return cmp.Compare(x.job, y.job)
		}
		return cmp.Compare(uint64(x.piece)<<32|uint64(x.first), uint64(y.piece)<<32|uint64(y.first))
	})
	for rest := b.sections; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].job == rest[0].job && rest[n].piece == rest[0].piece {
			n++
		}
		c := b.emitChunk(rest[:n])
		w.Chunks = append(w.Chunks, c)
		sent := b.scratch.rows
		for _, s := range rest[:n] {
			sent -= s.fingerprints
		}
		w.Services.Next(b.valueOf(rest[0].job)).Rows += sent
		// Each chunk has its own copy of the labels that several jobs share. It is
		// never copied to grow, so it counts half.
		b.besides += (chunkOverhead + len(c.Data)) / 2
		b.pay()
		if b.refused != nil {
			return signal.Write{}, b.refused
		}
		rest = rest[n:]
	}
	if len(b.text)+len(b.values)+len(b.pairs)+sampleKeyBytes*len(b.seen) <= maxPooled {
		builders.Put(b)
	}
	return w, nil
}

func (b *Builder) emitChunk(sections []section) signal.Chunk {
	out := &b.scratch
	middle := &b.entries[sections[len(sections)/2].last]
	out.rows = 0
	out.keys = keys.One(middle.key)
	out.time = b.points[middle.points.start].t
	out.sections.B = out.sections.B[:0]
	base := b.pairsOf(&b.entries[sections[0].first])
	out.labels.beginChunk(base)
	for i := range sections {
		b.emitSection(&sections[i])
	}
	w := &out.header
	w.B = append(w.B[:0], version)
	w.Bytes(b.valueOf(sections[0].job))
	w.Count(out.rows)
	w.Int(out.time)
	w = &out.preamble
	w.B = w.B[:0]
	w.Fixed(b.seed)
	w.Count(len(base))
	w.Count(int(out.labels.count))
	data := out.compressor.join(out.header.B, w.B, out.labels.lengths, out.labels.text, out.sections.B)
	return signal.Chunk{Tenant: b.src.Tenant, Keys: out.keys, Data: data}
}

func (b *Builder) pairsOf(e *entry) []uint32 { return b.pairs[e.pairs.start:e.pairs.end] }

func (b *Builder) emitSection(s *section) {
	out := &b.scratch
	out.labels.beginSection()
	for at := s.first; at != absent; at = b.entries[at].next {
		e := &b.entries[at]
		out.labels.add(b.pairsOf(e))
		out.rows += e.points.len()
		out.keys = out.keys.Hull(keys.One(e.key))
	}
	out.body.B = out.body.B[:0]
	out.body.Bytes(out.labels.steps)
	b.emitPoints(s.first)

	out.sections.Byte(byte(s.stream))
	out.sections.Bytes(b.valueOf(s.name))
	out.sections.Bytes(out.body.B)
}

// emitPoints writes the points of a list of entries.
func (b *Builder) emitPoints(first uint32) {
	w := &b.scratch.body
	time := b.scratch.time
	var value []byte
	for at, run := first, 0; at != absent; at = b.entries[at].next {
		e := &b.entries[at]
		points := b.points[e.points.start:e.points.end]
		if len(points) > 1 {
			w.Count(ownTimes)
			w.Count(len(points))
			for _, p := range points {
				w.Int(p.t - time)
				time = p.t
				value = b.emitValue(p, value)
			}
			continue
		}
		if run == 0 {
			run = b.runFrom(at)
			w.Count(run)
			w.Int(points[0].t - time)
			time = points[0].t
		}
		run--
		value = b.emitValue(points[0], value)
	}
}

// runFrom counts the entries in a row that have one point, at the time of the first.
func (b *Builder) runFrom(at uint32) (run int) {
	time := b.points[b.entries[at].points.start].t
	for ; at != absent; at = b.entries[at].next {
		points := b.entries[at].points
		if points.len() > 1 || b.points[points.start].t != time {
			break
		}
		run++
	}
	return run
}

// emitValue writes the value of a point, and returns it.
func (b *Builder) emitValue(p point, last []byte) []byte {
	w := &b.scratch.body
	value := b.values[p.value.start:p.value.end]
	if mayRepeat(last) && bytes.Equal(value, last) {
		w.Byte(series.SameValue)
	} else {
		w.B = append(w.B, value...)
	}
	return value
}
