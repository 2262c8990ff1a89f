package signal

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pail/internal/base/keys"
)

// Stretch is a span of time in a signal's own unit. Both ends are included.
type Stretch struct{ First, Last int64 }

// Lasting is the Scanner of a query that Lasts.
type Lasting interface {
	// Moved says that the client has taken more of the answer, so that the time limit begins anew.
	Moved()
	// Contents describes the blocks that may hold its rows of some keys.
	Contents(keys.Range) []Contents
}

// Pace says how to divide a long read by time.
type Pace struct {
	// Rows is about how many a stretch should have in blocks.
	Rows int64
	// Grain is in milliseconds. Every stretch but the first begins at a multiple of it.
	Grain int64
	// PerMilli is how many of the signal's units make a millisecond.
	PerMilli int64
}

// Divide returns stretches, in order, that make up the whole. The blocks decide only how even they are.
func (p Pace) Divide(whole Stretch, blocks []Contents) (parts []Stretch) {
	const mostMarks = 1000 // of one block
	type mark struct{ at, rows int64 }
	var marks []mark
	for _, b := range blocks {
		n := min(1+4*b.Rows/p.Rows, mostMarks)
		step := int64(uint64(b.MaxTime-b.MinTime) / uint64(n)) // even if it wraps, the times below do not
		for i := range n {
			if at := b.MinTime + i*step; whole.First/p.PerMilli <= at && at <= whole.Last/p.PerMilli {
				marks = append(marks, mark{at, b.Rows / n})
			}
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	var rows int64
	for _, m := range marks {
		if cut := (m.at - m.at%p.Grain) * p.PerMilli; rows >= p.Rows && whole.First < cut && cut <= whole.Last {
			parts = append(parts, Stretch{whole.First, cut - 1})
			whole.First = cut
			rows = 0
		}
		rows += m.rows
	}
	return append(parts, whole)
}

// Halves divides a stretch whose ends differ, at a multiple of the grain if it has one inside.
//
// Most rows are recent, and a stretch may have no bound. So it is halved on a logarithmic scale of age, which comes to the rows in a few steps.
func (p Pace) Halves(s Stretch) (early, late Stretch) {
	grain, now := p.Grain*p.PerMilli, float64(time.Now().UnixMilli()*p.PerMilli)
	scaled := func(t int64) float64 { return math.Asinh((float64(t) - now) / float64(grain)) }
	cut := s.First + int64(uint64(s.Last-s.First)/2) + 1
	if middle := now + math.Sinh((scaled(s.First)+scaled(s.Last))/2)*float64(grain); float64(s.First) < middle && middle < float64(s.Last) {
		cut = min(max(int64(middle), s.First+1), s.Last)
	}
	if below := cut - cut%grain; s.First < below && below <= s.Last {
		cut = below
	} else if above := below + grain; s.First < above && above <= s.Last {
		cut = above
	}
	return Stretch{s.First, cut - 1}, Stretch{cut, s.Last}
}

// IsGrain reports whether a stretch lies between two multiples of the grain.
func (p Pace) IsGrain(s Stretch) bool {
	return s.First/p.PerMilli/p.Grain == s.Last/p.PerMilli/p.Grain
}
