package series

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// Float is a float sample or a staleness marker.
type Float = promql.FPoint

// FloatBytes is the memory that a Float takes.
const FloatBytes = int(unsafe.Sizeof(Float{}))

// Blob is a point that is not a float: a native histogram, an exemplar, or one that Wraps.
// Data is immutable and never empty.
type Blob struct {
	T    int64
	Data []byte
}

// Points are some points of one series. They are normal when both lists are in
// order of time and no timestamp has two samples, other than deltas.
type Points struct {
	Floats []Float
	Blobs  []Blob
}

// Len returns the number of points.
func (p *Points) Len() int { return len(p.Floats) + len(p.Blobs) }

// Bytes returns the memory that the points take, with their blobs' data.
func (p *Points) Bytes() int {
	size := FloatBytes * len(p.Floats)
	for _, b := range p.Blobs {
		size += int(unsafe.Sizeof(b)) + len(b.Data)
	}
	return size
}

// Reset empties p and keeps its memory.
func (p *Points) Reset() { p.Floats, p.Blobs = p.Floats[:0], p.Blobs[:0] }

// Append adds the points of o.
func (p *Points) Append(o Points) {
	p.Floats, p.Blobs = append(p.Floats, o.Floats...), append(p.Blobs, o.Blobs...)
}

// Span returns the first and last timestamps of normal points.
func (p *Points) Span() (minTime, maxTime int64) {
	minTime, maxTime = math.MaxInt64, math.MinInt64
	if n := len(p.Floats); n > 0 {
		minTime, maxTime = p.Floats[0].T, p.Floats[n-1].T
	}
	if n := len(p.Blobs); n > 0 {
		minTime, maxTime = min(minTime, p.Blobs[0].T), max(maxTime, p.Blobs[n-1].T)
	}
	return minTime, maxTime
}

// Between returns the normal points from minTime to maxTime, in p's memory.
func (p *Points) Between(minTime, maxTime int64) Points {
	f, b := p.Floats, p.Blobs
	if len(f) > 0 && f[0].T < minTime {
		f = f[sort.Search(len(f), func(i int) bool { return f[i].T >= minTime }):]
	}
	if len(f) > 0 && f[len(f)-1].T > maxTime {
		f = f[:sort.Search(len(f), func(i int) bool { return f[i].T > maxTime })]
	}
	if len(b) > 0 {
		b = b[sort.Search(len(b), func(i int) bool { return b[i].T >= minTime }):]
		b = b[:sort.Search(len(b), func(i int) bool { return b[i].T > maxTime })]
	}
	return Points{f, b}
}

// Normalize orders the points and keeps one sample for each timestamp: a
// histogram before a float, the greater of two floats, a number before NaN, and
// anything before a staleness marker. Of two histograms, the one whose encoding
// sorts last stays. If the two differed, the one that stays is wrapped as disputed.
// Exemplars and deltas are dropped only if they are equal, and displace any other sample.
//
// This is a maximum over a total order, so it does not matter in what order or
// in what batches the points meet.
func (p *Points) Normalize() {
	for i := 1; i < len(p.Floats); i++ {
		if p.Floats[i-1].T >= p.Floats[i].T {
			p.normalizeFloats()
			break
		}
	}
	if len(p.Blobs) > 0 {
		p.normalizeBlobs()
	}
}

func (p *Points) normalizeFloats() {
	if !sortNearly(p.Floats) {
		slices.SortFunc(p.Floats, func(a, b Float) int { return cmp.Compare(a.T, b.T) })
	}
	kept := p.Floats[:1]
	for _, f := range p.Floats[1:] {
		if last := &kept[len(kept)-1]; last.T != f.T {
			kept = append(kept, f)
		} else if differ(f.F, last.F) {
			p.Blobs = append(p.Blobs, Blob{f.T, dispute(Value{F: f.F}, Value{F: last.F})})
		} else if beats(f.F, last.F) {
			last.F = f.F
		}
	}
	p.Floats = kept
}

// sortNearly sorts by insertion, which suits a few late points, and gives up if there are many.
func sortNearly(floats []Float) bool {
	budget := 4 * len(floats)
	for i := 1; i < len(floats) && budget >= 0; i++ {
		for j := i; j > 0 && floats[j-1].T > floats[j].T; j-- {
			floats[j-1], floats[j] = floats[j], floats[j-1]
			budget--
		}
	}
	return budget >= 0
}

var marker = math.Float64frombits(value.StaleNaN)

func isMarker(f float64) bool { return value.IsStaleNaN(f) }

func beats(a, b float64) bool {
	if staleA, staleB := isMarker(a), isMarker(b); staleA || staleB {
		return staleB
	}
	return cmp.Or(cmp.Compare(a, b), cmp.Compare(math.Float64bits(b), math.Float64bits(a))) > 0
}

func (p *Points) normalizeBlobs() {
	slices.SortFunc(p.Blobs, func(a, b Blob) int {
		if a.T != b.T {
			return cmp.Compare(a.T, b.T)
		}
		return bytes.Compare(b.Data, a.Data)
	})
	kept := p.Blobs[:1]
	for _, b := range p.Blobs[1:] {
		switch last := &kept[len(kept)-1]; {
		case last.T != b.T:
			kept = append(kept, b)
		case bytes.Equal(last.Data, b.Data):
		case SharesTime(b.Data):
			kept = append(kept, b)
		case !SharesTime(last.Data) && !sameHistogram(last.Data, b.Data):
			last.Data = dispute(last.Value(), b.Value())
		}
	}
	clear(p.Blobs[len(kept):])
	p.Blobs = kept
	p.Floats = slices.DeleteFunc(p.Floats, func(f Float) bool {
		i, taken := slices.BinarySearchFunc(kept, f.T, func(b Blob, t int64) int { return cmp.Compare(b.T, t) })
		if taken && !isMarker(f.F) && !SharesTime(kept[i].Data) {
			kept[i].Data = dispute(kept[i].Value(), Value{F: f.F})
		}
		return taken
	})
}

// The most that one Encoded holds.
const (
	MaxPoints    = 4096
	maxBlobBytes = 1 << 20 // passed by one blob at most
)

// Cut removes and returns as many of the first normal points as one Encoded holds.
func (p *Points) Cut() Points {
	floats, blobs := min(MaxPoints, len(p.Floats)), 0
	for size := 0; blobs < min(MaxPoints, len(p.Blobs)) && size < maxBlobBytes; blobs++ {
		size += len(p.Blobs[blobs].Data)
	}
	for floats > 0 && blobs < len(p.Blobs) && p.Floats[floats-1].T > p.Blobs[blobs].T {
		floats--
	}
	for floats+blobs > MaxPoints {
		if p.Floats[floats-1].T > p.Blobs[blobs-1].T {
			floats--
		} else {
			blobs--
		}
	}
	first := Points{p.Floats[:floats], p.Blobs[:blobs]}
	p.Floats, p.Blobs = p.Floats[floats:], p.Blobs[blobs:]
	return first
}
