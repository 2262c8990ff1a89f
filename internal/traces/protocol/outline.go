package protocol

import (
	"cmp"

	"pail/internal/base/wire"
)

// OutlinedSpan is a span without its content.
type OutlinedSpan struct {
	Start, ID uint64
	Hash      uint64 // of all of it, as it came
	Identity  uint64 // see identifier; it is not sent to other nodes
	// Bytes is about how much memory it takes, its resource and scope aside.
	Bytes int
}

func (o OutlinedSpan) Position() position { return position{o.Start, o.ID, o.Hash} }

func (o OutlinedSpan) Write(w *wire.Writer) {
	w.Fixed(o.Start)
	w.Fixed(o.Hash)
	w.Count(o.Bytes)
}

func ReadOutlinedSpan(r *wire.Reader) OutlinedSpan {
	return OutlinedSpan{Start: r.Fixed(), Hash: r.Fixed(), Bytes: int(uint32(r.Uint()))}
}

// SurveyBytes is what the sketches of all of a query's sections take together.
const SurveyBytes = 1 << 20

// Section is what a survey keeps of the spans of a trace from one position to another.
type Section struct {
	Bounds  Bounds
	Sketch  sketch
	Largest OutlinedSpan
}

// position orders the spans of a trace.
type position struct{ Start, ID, Hash uint64 }

func (p position) Compare(o position) int {
	return cmp.Or(cmp.Compare(p.Start, o.Start), cmp.Compare(p.ID, o.ID), cmp.Compare(p.Hash, o.Hash))
}

// Bounds are two positions, both included. Nil bounds have every span.
type Bounds struct{ First, Last position }

func (b *Bounds) Has(p position) bool {
	return b == nil || b.First.Compare(p) <= 0 && p.Compare(b.Last) <= 0
}

func (s Section) Write(w *wire.Writer) {
	s.Bounds.write(w)
	s.Sketch.write(w)
	s.Largest.Write(w)
}

func ReadSection(r *wire.Reader) Section {
	return Section{Bounds: readBounds(r), Sketch: readSketch(r), Largest: ReadOutlinedSpan(r)}
}

func (b *Bounds) write(w *wire.Writer) {
	for _, p := range []position{b.First, b.Last} {
		w.Fixed(p.Start)
		w.Fixed(p.ID)
		w.Fixed(p.Hash)
	}
}

func readBounds(r *wire.Reader) Bounds {
	return Bounds{position{r.Fixed(), r.Fixed(), r.Fixed()}, position{r.Fixed(), r.Fixed(), r.Fixed()}}
}
