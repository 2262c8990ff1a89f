package series

import (
	"math"
	"slices"
	"sort"

	"pail/internal/base/refusal"
)

// Decoder joins the parts of one series after another. Neighbours mostly have the same timestamps in their first parts, and in their second, and so on.
type Decoder struct {
	// Loose takes the series' points that are not encoded, in any order.
	Loose Points

	parts     []part
	stretches []stretch
	heads     []int
	timelines []Timeline
	codec     Codec
	columns   Columns
	points    Points
	overlap   []Float
	// interleaved says that some part has points between those of another.
	interleaved bool
}

// part is encoded points, of which those between two times are wanted.
type part struct {
	Encoded
	minTime, maxTime int64
	// Those are the ones from first up to end.
	count, first, end int
	times             []int64 // all of them, unless there are more parts than timelines
	stretch           int     // its last, from 1
}

// maxTimelines bounds how many parts' timestamps are remembered.
const maxTimelines = 1024

// Begin begins a series.
func (d *Decoder) Begin() {
	clear(d.Loose.Blobs)
	clear(d.points.Blobs)
	d.Loose.Reset()
	d.points.Reset()
	d.parts = d.parts[:0]
}

// Release lets go of what was decoded, for a Decoder that is put aside.
func (d *Decoder) Release() {
	d.Begin()
	clear(d.parts[:cap(d.parts)])
	clear(d.columns.packed[:cap(d.columns.packed)])
	clear(d.columns.frames[:cap(d.columns.frames)])
}

// Add adds the points of a part between two times. It must not change until the series has been used.
func (d *Decoder) Add(e Encoded, minTime, maxTime int64) {
	d.parts = resize(d.parts, len(d.parts)+1)
	p := &d.parts[len(d.parts)-1] // cut sets the rest
	p.Encoded, p.minTime, p.maxTime, p.stretch = e, minTime, maxTime, 0
}

// Bytes returns about the memory that d holds for points.
func (d *Decoder) Bytes() int {
	columns, floats := cap(d.columns.values), cap(d.points.Floats)
	return ColumnBytes*columns + FloatBytes*floats + 8*max(columns, floats) // and the timelines
}

// Fill gives a series its normal points in the span of a selector, in a form that it takes, and reports whether there are any.
func (d *Decoder) Fill(s *Series, of *Selector) (some bool, err error) {
	s.Points, s.Columns = Points{}, nil
	if of.Columns {
		plain, err := d.fillColumns(of)
		if plain || err != nil {
			s.Columns = &d.columns
			return len(d.columns.Times) > 0, damaged(err)
		}
	}
	s.Points, err = d.Normal(of.MinTime, of.MaxTime)
	return s.Len() > 0, err
}

func damaged(err error) error {
	if err != nil {
		return refusal.Damaged.Errorf("the points of a metrics block: %w", err)
	}
	return nil
}

// cut finds the wanted points of a part.
func (d *Decoder) cut(i int, minTime, maxTime int64) (*Timeline, error) {
	if i == len(d.timelines) && i < maxTimelines {
		d.timelines = append(d.timelines, Timeline{})
	}
	p, timeline := &d.parts[i], &d.timelines[min(i, maxTimelines-1)]
	times, err := timeline.Decode(p.Times)
	if err != nil {
		return nil, err
	}
	p.times = times
	p.count, p.first, p.end = len(times), 0, len(times)
	if maxTime = min(maxTime, p.maxTime); times[p.end-1] > maxTime {
		p.end, _ = slices.BinarySearch(times, maxTime+1)
	}
	if minTime = max(minTime, p.minTime); times[0] < minTime {
		p.first, _ = slices.BinarySearch(times[:p.end], minTime)
	}
	return timeline, nil
}

func (d *Decoder) encodedPoints() (points int) {
	for i := range d.parts {
		points += d.parts[i].Len()
	}
	return points
}

// Normal returns the series' normal points between two times.
func (d *Decoder) Normal(minTime, maxTime int64) (Points, error) {
	d.Loose.Normalize()
	if len(d.parts) == 0 {
		return d.Loose.Between(minTime, maxTime), nil
	}
	all := &d.points
	all.Reset()
	all.Floats = slices.Grow(all.Floats, d.encodedPoints()+len(d.Loose.Floats))
	clash := false
	for i := range d.parts {
		p := &d.parts[i]
		before := len(all.Floats)
		timeline, err := d.cut(i, minTime, maxTime)
		if err == nil && p.first < p.end {
			err = d.codec.decodeSome(all, timeline.times, p.Values, p.first, p.end)
		}
		if err != nil {
			return Points{}, damaged(err)
		}
		clash = d.merge(before) || clash
	}
	before := len(all.Floats)
	all.Append(d.Loose.Between(minTime, maxTime))
	if d.merge(before) || clash || len(all.Blobs) > 0 {
		all.Normalize()
	}
	return *all, nil
}

// merge puts the floats from some place on among those before, in time that grows only with their overlap.
// It drops exact repeats, and reports whether any time is left with two floats.
func (d *Decoder) merge(from int) (clash bool) {
	floats := d.points.Floats
	added := floats[from:]
	if from == 0 || len(added) == 0 || floats[from-1].T < added[0].T {
		return false
	}
	start := sort.Search(from, func(i int) bool { return floats[i].T >= added[0].T })
	d.overlap = append(d.overlap[:0], floats[start:from]...)
	merged := floats[:start] // which never overtakes added
	for _, f := range d.overlap {
		for len(added) > 0 && added[0].T < f.T {
			merged, added = append(merged, added[0]), added[1:]
		}
		if len(added) > 0 && added[0].T == f.T {
			if math.Float64bits(added[0].F) == math.Float64bits(f.F) {
				continue
			}
			clash = true
		}
		merged = append(merged, f)
	}
	d.points.Floats = append(merged, added...) //nolint:gocritic // merged is its beginning
	return clash
}
