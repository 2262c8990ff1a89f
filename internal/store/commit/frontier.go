// Package commit owns lanes, records, fences, frontiers and tokens.
//
// A lane is one writer's gapless sequence of slots. A slot is won by a
// put-if-absent, either by the writer's record or by a fence, after which the
// writer can commit nothing more. Nothing here depends on a clock.
package commit

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"pail/internal/base/wire"
)

// LaneID names a lane. It is random and never used again.
type LaneID uint64

func (l LaneID) String() string { return fmt.Sprintf("%016x", uint64(l)) }

// ID names a commit: a slot that holds a record.
type ID struct {
	Lane LaneID
	Seq  uint64
}

func (id ID) String() string { return fmt.Sprintf("%s/%d", id.Lane, id.Seq) }

// Encode appends id.
func (id ID) Encode(w *wire.Writer) {
	w.Fixed(uint64(id.Lane))
	w.Uint(id.Seq)
}

// DecodeID reads what ID.Encode wrote.
func DecodeID(r *wire.Reader) ID { return ID{LaneID(r.Fixed()), r.Uint()} }

// Position says how far a lane is known to have come.
type Position struct {
	Lane LaneID
	// Next is a slot below which every slot was won by a record.
	Next uint64
	// Done is an object number below which no record from Next on names anything.
	Done uint64
}

// Join returns the further of two positions of one lane.
func (p Position) Join(o Position) Position {
	return Position{p.Lane, max(p.Next, o.Next), max(p.Done, o.Done)}
}

// Encode appends p.
func (p Position) Encode(w *wire.Writer) {
	w.Fixed(uint64(p.Lane))
	w.Uint(p.Next)
	w.Uint(p.Done)
}

// DecodePosition reads what Position.Encode wrote.
func DecodePosition(r *wire.Reader) Position {
	return Position{LaneID(r.Fixed()), r.Uint(), r.Uint()}
}

// Frontier is a set of commits: a position for each lane, in order of lane.
// A frontier is never changed once it is shared.
type Frontier []Position

// NewFrontier joins positions that come in any order.
func NewFrontier(positions ...Position) (f Frontier) {
	byLane := func(a, b Position) int { return cmp.Compare(a.Lane, b.Lane) }
	for _, p := range slices.SortedFunc(slices.Values(positions), byLane) {
		if last := len(f) - 1; last >= 0 && f[last].Lane == p.Lane {
			f[last] = f[last].Join(p)
		} else {
			f = append(f, p)
		}
	}
	return f
}

func (f Frontier) search(lane LaneID) (int, bool) {
	return slices.BinarySearchFunc(f, lane, func(p Position, l LaneID) int { return cmp.Compare(p.Lane, l) })
}

// Lists reports whether f has a position for the lane, even one at its start.
func (f Frontier) Lists(lane LaneID) bool {
	_, ok := f.search(lane)
	return ok
}

// At returns the position of a lane, which is its start if f does not list it.
func (f Frontier) At(lane LaneID) Position {
	i, ok := f.search(lane)
	if !ok {
		return Position{Lane: lane}
	}
	return f[i]
}

// Holds reports whether a commit is inside f.
func (f Frontier) Holds(id ID) bool { return id.Seq < f.At(id.Lane).Next }

// Covers reports whether every commit of o is inside f.
func (f Frontier) Covers(o Frontier) bool {
	return !slices.ContainsFunc(o, func(p Position) bool { return f.At(p.Lane).Next < p.Next })
}

// Since yields the commits that are in f and not in an earlier frontier.
func (f Frontier) Since(earlier Frontier) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for _, p := range f {
			for seq := earlier.At(p.Lane).Next; seq < p.Next; seq++ {
				if !yield(ID{p.Lane, seq}) {
					return
				}
			}
		}
	}
}

// Meet returns the commits that are in both f and o.
func (f Frontier) Meet(o Frontier) Frontier {
	out := make(Frontier, len(f))
	for i, p := range f {
		out[i] = Position{Lane: p.Lane, Next: min(p.Next, o.At(p.Lane).Next)}
	}
	return out
}

// Join returns the commits that are in f or in o.
func (f Frontier) Join(o Frontier) Frontier {
	if len(o) == 0 {
		return f
	}
	out := make(Frontier, 0, max(len(f), len(o)))
	for len(f) > 0 && len(o) > 0 {
		switch {
		case f[0].Lane < o[0].Lane:
			out = append(out, f[0])
			f = f[1:]
		case f[0].Lane > o[0].Lane:
			out = append(out, o[0])
			o = o[1:]
		default:
			out = append(out, f[0].Join(o[0]))
			f = f[1:]
			o = o[1:]
		}
	}
	return append(append(out, f...), o...)
}

// Encode appends f.
func (f Frontier) Encode(w *wire.Writer) { wire.WriteList(w, f, Position.Encode) }

// DecodeFrontier reads what Frontier.Encode wrote.
func DecodeFrontier(r *wire.Reader) Frontier {
	f := wire.ReadList(r, DecodePosition)
	for i := 1; i < len(f); i++ {
		if f[i-1].Lane >= f[i].Lane {
			r.Fail()
		}
	}
	return f
}
