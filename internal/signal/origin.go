package signal

import (
	"cmp"

	"pail/internal/base/wire"
)

// Origin names the commit that brought some rows, and its epoch. Epochs begin at 1.
// The zero Origin is that of rows whose commit is not known, and lies inside every cursor.
type Origin struct {
	Epoch, Lane, Seq uint64
	// Lacks, in a block, is how many rows fewer the commit had left than the copy that was kept in its place.
	Lacks int
}

// Compare orders origins by epoch, and within one lane as they were committed.
func (o Origin) Compare(p Origin) int {
	return cmp.Or(cmp.Compare(o.Epoch, p.Epoch), cmp.Compare(o.Lane, p.Lane), cmp.Compare(o.Seq, p.Seq))
}

// Epochs spans the epochs of some known origins. The zero value is empty.
type Epochs struct{ First, Last uint64 }

// Hull returns the span of both.
func (e Epochs) Hull(o Epochs) Epochs {
	switch {
	case e.Last == 0:
		return o
	case o.Last == 0:
		return e
	}
	return Epochs{min(e.First, o.First), max(e.Last, o.Last)}
}

// Overlaps reports whether some epoch is in both.
func (e Epochs) Overlaps(o Epochs) bool {
	return e.Last != 0 && o.Last != 0 && e.First <= o.Last && o.First <= e.Last
}

// Arrivals says when the rows of a log block came. It is the block's Note.
type Arrivals struct {
	Epochs
	// Unknown, unless it is zero, is when the last row without an origin was flushed, in Unix seconds by
	// the bucket's clock. Such rows were flushed by an older build, or mended from a hole whose epoch is forgotten.
	Unknown int64
}

// Note returns a as a block's Note, which is empty if a is.
func (a Arrivals) Note() string {
	if a == (Arrivals{}) {
		return ""
	}
	var w wire.Writer
	w.Uint(a.First)
	w.Uint(a.Last - a.First)
	w.Int(a.Unknown)
	return string(w.B)
}

// ArrivalsOf reads the Note of a log block.
func ArrivalsOf(b Block) Arrivals { return ReadArrivals(b.Contents().Note) }

// ReadArrivals reads what Note wrote.
func ReadArrivals(note string) (a Arrivals) {
	r := wire.NewReader([]byte(note))
	a.First = r.Uint()
	a.Last = a.First + r.Uint()
	a.Unknown = r.Int()
	return a
}

// Flushed is a step from one cursor to another, as it is told from the origins in blocks.
type Flushed struct {
	// Since and Until report whether a commit is inside each cursor.
	Since, Until func(Origin) bool
	// Epochs spans the commits that are inside Until alone. All earlier epochs are inside Since.
	Epochs Epochs
	// Time is a second of the bucket's clock. Whatever was flushed before it is inside Since.
	Time int64
}
