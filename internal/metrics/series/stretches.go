package series

import (
	"iter"
	"math"
	"slices"

	"pail/internal/base/wire"
)

// stretch is points of one part that no other's come between. A part is one stretch, unless late points lie in another.
type stretch struct {
	part, first, end int
	at               int // its place in the columns
	previous         int // the part's stretch before, from 1
}

// A part stays packed if it has more than shortPart points, and at least sparseStride for each step.
const (
	shortPart    = 2 * frameLen
	sparseStride = 10
)

// fillColumns reports whether the series is plain: all floats, none twice, and its loose ones last.
func (d *Decoder) fillColumns(of *Selector) (plain bool, err error) {
	if d.Loose.Normalize(); len(d.Loose.Blobs) > 0 || len(d.parts) > maxTimelines {
		return false, nil
	}
	spacings := noDifferences
	for i := range d.parts {
		timeline, err := d.cut(i, of.MinTime, of.MaxTime)
		if err != nil || d.parts[i].HasBlobs() {
			return false, err
		}
		spacings = spacings.join(timeline.spacings)
	}
	if d.interleaved = !d.follow(); d.interleaved && !d.interleave() {
		return false, nil
	}
	loose := d.Loose.Between(of.MinTime, of.MaxTime).Floats
	if !d.fillTimes(loose, spacings) {
		return false, nil
	}
	c := &d.columns
	for i := range d.parts {
		if p := &d.parts[i]; p.first < p.end {
			if err := d.fillValues(p, of.Stride); err != nil {
				return false, err
			}
		}
	}
	encoded := len(c.values) - len(loose)
	for i, f := range loose {
		c.values[encoded+i] = f.F
	}
	for _, s := range d.stretches {
		c.noteValues(s.at, s.at+1)
	}
	c.noteValues(encoded, len(c.values))
	return true, nil
}

func (d *Decoder) addStretch(part, first, end int) {
	p := &d.parts[part]
	s := stretch{part: part, first: first, end: end}
	if first > p.first {
		s.previous = p.stretch
	}
	if n := len(d.stretches); n > 0 {
		s.at = d.stretches[n-1].endAt()
	}
	d.stretches = append(d.stretches, s)
	p.stretch = len(d.stretches)
}

func (s *stretch) endAt() int { return s.at + s.end - s.first }

// follow makes a stretch of each part, and reports whether each comes after the one before.
func (d *Decoder) follow() bool {
	d.stretches = d.stretches[:0]
	var last int64
	for i := range d.parts {
		if p := &d.parts[i]; p.first < p.end {
			if len(d.stretches) > 0 && p.times[p.first] <= last {
				return false
			}
			d.addStretch(i, p.first, p.end)
			last = p.times[p.end-1]
		}
	}
	return true
}

// interleave cuts the parts into stretches, unless two share a time, or finding them takes longer than merging the points would.
func (d *Decoder) interleave() bool {
	d.stretches, d.heads = d.stretches[:0], d.heads[:0]
	for i := range d.parts {
		d.heads = append(d.heads, d.parts[i].first)
	}
	for budget := 256 + 2*d.encodedPoints(); budget > 0; budget -= len(d.parts) + 8 {
		earliest, first, second := -1, int64(math.MaxInt64), int64(math.MaxInt64)
		for i, head := range d.heads {
			if p := &d.parts[i]; head < p.end && p.times[head] <= first {
				earliest, first, second = i, p.times[head], first
			} else if head < p.end {
				second = min(second, p.times[head])
			}
		}
		if first == second {
			return earliest < 0
		}
		p, head := &d.parts[earliest], d.heads[earliest]
		count, _ := slices.BinarySearch(p.times[head:p.end], second)
		d.addStretch(earliest, head, head+count)
		d.heads[earliest] += count
	}
	return false
}

// fillTimes is given the spacings within parts. It reports whether the loose floats come last.
func (d *Decoder) fillTimes(loose []Float, spacings differences) bool {
	c, encoded := &d.columns, 0
	if n := len(d.stretches); n > 0 {
		last := &d.stretches[n-1]
		if encoded = last.endAt(); len(loose) > 0 && loose[0].T <= d.parts[last.part].times[last.end-1] {
			return false
		}
	}
	same := len(c.Times) == encoded+len(loose)
	c.begin(encoded + len(loose))
	for _, s := range d.stretches {
		same = c.setTimes(s.at, d.parts[s.part].times[s.first:s.end]) && same
		if s.at > 0 {
			spacings = spacings.with(c.Times[s.at] - c.Times[s.at-1])
		}
	}
	for i, f := range loose {
		at := encoded + i
		same = same && c.Times[at] == f.T
		if c.Times[at] = f.T; at > 0 {
			spacings = spacings.with(f.T - c.Times[at-1])
		}
	}
	if !same {
		c.Rhythm++
	}
	if d.interleaved {
		spacings = differencesOf(c.Times) // late points may have filled the gaps of a part
	}
	if spacings.even() {
		c.Traits |= Even
	}
	if spacings.least == spacings.most {
		c.Interval = spacings.least
	}
	return true
}

// fillValues puts those of a part in its stretches. It takes note of all but the first of each.
func (d *Decoder) fillValues(p *part, stride int64) error {
	c := &d.columns
	if wanted := p.end - p.first; p.count > shortPart {
		sparse := stride/sparseStride*int64(wanted) >= p.times[p.end-1]-p.times[p.first]
		if (sparse || 2*wanted < p.count) && c.pack(p, d.stretches) {
			return nil
		}
	}
	r := wire.Reader{B: p.Values}
	if form := r.Byte(); form <= maxDecimals {
		d.codec.floats = resize(d.codec.floats, p.count)
		if readInts(&r, d.codec.floats).least < 0 {
			c.Traits &^= Rising
		}
		for s := range p.stretchesIn(d.stretches) {
			divide(c.values[s.at:], d.codec.floats[s.first:s.end], powersOfTen[form])
		}
		return r.Done()
	}
	values, err := d.codec.decodeFloats(p.count, p.Values)
	if err != nil {
		return err
	}
	for s := range p.stretchesIn(d.stretches) {
		copy(c.values[s.at:], values[s.first:s.end])
		c.noteValues(s.at+1, s.endAt())
	}
	return nil
}

func (p *part) stretchesIn(all []stretch) iter.Seq[*stretch] {
	return func(yield func(*stretch) bool) {
		for at := p.stretch; at > 0 && yield(&all[at-1]); {
			at = all[at-1].previous
		}
	}
}
