package sources

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"pail/internal/base/refusal"
	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// joiner is the scratch memory of join.
type joiner struct {
	joined series.Points
	deltas []series.Wrapped
}

func damaged(err error) error { return refusal.Damaged.Errorf("the points of a metric: %w", err) }

// join gives r.out the points of some strands, and adds to its doubts and deltas.
func (r *reading) join(strands []strand) error {
	all := &r.joined
	all.Reset()
	for _, s := range strands {
		all.Append(s.Points)
	}
	if len(strands) > 1 {
		all.Normalize()
	}
	if r.asStored || !slices.ContainsFunc(all.Blobs, series.Blob.Wraps) {
		r.out.Points, r.joined = *all, r.out.Points
	} else if err := r.unwrap(*all); err != nil {
		return err
	}
	r.spanned = r.withoutMargin(r.spanned[:0], strands)
	if r.Stream == series.Samples && startsOverlap(r.spanned) {
		r.out.Doubt |= series.TwoSenders
	}
	r.noteMixedLives(r.spanned)
	return nil
}

// withoutRetried leaves out each point without a source that an OTLP sender has sent too. Builds before format 3
// stored no source, so it is the first try of a write that was sent again after an upgrade.
func withoutRetried(strands []strand) []strand {
	at := slices.IndexFunc(strands, func(s strand) bool { return s.source == noSource })
	if at < 0 {
		return strands
	}
	old := &strands[at]
	retried := map[int64]bool{}
	for _, s := range strands {
		if s.Labels[series.Sender] == "" {
			continue
		}
		for t, v := range valuesOf(s.Between(old.Span())) {
			for _, first := range valuesOf(old.Between(t, t)) {
				retried[t] = retried[t] || cmp.Compare(level(first), level(v)) == 0
			}
		}
	}
	old.Floats = slices.DeleteFunc(old.Floats, func(f series.Float) bool { return retried[f.T] })
	old.Blobs = slices.DeleteFunc(old.Blobs, func(b series.Blob) bool { return retried[b.T] })
	return slices.DeleteFunc(strands, func(s strand) bool { return s.Len() == 0 })
}

// valuesOf yields the times and values of some samples.
func valuesOf(p series.Points) iter.Seq2[int64, series.Value] {
	return func(yield func(int64, series.Value) bool) {
		for _, f := range p.Floats {
			if !yield(f.T, series.Value{F: f.F}) {
				return
			}
		}
		for _, b := range p.Blobs {
			if !yield(b.T, b.Value()) {
				return
			}
		}
	}
}

// doubt notes what is amiss with the point of some time.
func (r *reading) doubt(t int64, why series.Doubt) {
	if r.inSpan(t) {
		r.out.Doubt |= why
	}
}

func (r *reading) unwrap(p series.Points) error {
	out := &r.out
	out.Reset()
	out.Floats = append(out.Floats, p.Floats...)
	earlier, deltas := len(out.Deltas), 0
	for blobs := p.Blobs; len(blobs) > 0; {
		t := blobs[0].T
		if !blobs[0].Wraps() {
			out.Blobs, blobs = append(out.Blobs, blobs[0]), blobs[1:]
			continue
		}
		n := 1
		for n < len(blobs) && blobs[n].T == t {
			n++
		}
		var err error
		if r.deltas, err = series.UnwrapAll(r.deltas[:0], blobs[:n]); err != nil {
			return damaged(err)
		}
		if blobs = blobs[n:]; len(r.deltas) == 0 { // a repair has given up the part of a fingerprint
			continue
		}
		if w := r.deltas[0]; !w.Delta {
			r.doubt(t, series.TwoValues)
			out.AddValue(t, w.Value)
		} else if err := r.addDeltas(t); err != nil {
			return err
		} else if r.inSpan(t) {
			deltas++
		}
	}
	out.Normalize()
	forgetFixedStarts(out.Deltas[earlier:])
	all := out.Between(r.MinTime, r.MaxTime)
	if r.Counter && 0 < deltas && deltas < all.Len()-markers(all.Floats) {
		out.Doubt |= series.TwoKinds
	}
	return nil
}

// forgetFixedStarts takes the lengths from deltas that all claim to begin at one time, as if they were cumulative.
func forgetFixedStarts(deltas []series.Delta) {
	start := func(d series.Delta) float64 { return float64(d.T) - d.Length }
	near := func(d series.Delta, t float64) int { return int(math.Trunc(start(d) - t)) } // within a millisecond
	byEnd := slices.Clone(deltas)
	slices.SortStableFunc(deltas, func(a, b series.Delta) int { return cmp.Compare(start(a), start(b)) })
	for first, end := 0, 1; first < len(deltas); first, end = end, end+1 {
		for end < len(deltas) && near(deltas[end], start(deltas[first])) == 0 {
			end++
		}
		fixed := end-first > 1
		if fixed { // they are those of several processes if others go on from the shortest, one for each that ends there
			soonest := slices.MinFunc(deltas[first:end], func(a, b series.Delta) int { return cmp.Compare(a.T, b.T) }).T
			ending := series.FirstDelta(byEnd, soonest+1) - series.FirstDelta(byEnd, soonest)
			next, _ := slices.BinarySearchFunc(deltas[end:], float64(soonest), near)
			last := end + next + min(ending, end-first-1) - 1
			fixed = last >= len(deltas) || near(deltas[last], float64(soonest)) != 0
		}
		if at := int64(start(deltas[first])); fixed { // they are those of several processes if as many ended there, or all end together
			ended := series.FirstDelta(byEnd, at+3) - series.FirstDelta(byEnd, at-1)
			fixed = ended < end-first && slices.ContainsFunc(deltas[first:end], func(d series.Delta) bool { return distance(d.T, deltas[first].T) > startLeeway })
		}
		for i := first; i < end && fixed; i++ {
			deltas[i].Length = 0
		}
	}
	series.SortDeltas(deltas)
}

func markers(floats []series.Float) (count int) {
	for _, f := range floats {
		if value.IsStaleNaN(f.F) {
			count++
		}
	}
	return count
}

// addDeltas adds up r.deltas, which end in one millisecond. Their order depends only on what they hold.
func (r *reading) addDeltas(t int64) error {
	if len(r.deltas) > 1 {
		r.deltas = series.Distinct(r.deltas)
	}
	histograms := 0
	for i, d := range r.deltas {
		if d.Histogram != nil {
			histograms++
		}
		if i > 0 && d.Interval == r.deltas[i-1].Interval { // a retry of either could not be told from a third sender's
			r.doubt(t, series.TwoSenders)
		}
	}
	if 0 < histograms && histograms < len(r.deltas) {
		r.doubt(t, series.TwoValues)
	}
	sum, err := r.sumOf(r.deltas)
	if err != nil {
		return err
	}
	r.out.AddValue(t, sum)
	slices.SortStableFunc(r.deltas, func(a, b series.Wrapped) int { return cmp.Compare(a.Length, b.Length) })
	for alike := range runsOf(r.deltas, func(a, b series.Wrapped) bool { return a.Length == b.Length }) {
		d := series.Delta{T: t, Length: float64(alike[0].Length) / float64(time.Millisecond)}
		if len(alike) < len(r.deltas) {
			part, err := r.sumOf(alike)
			if err != nil {
				return err
			}
			d.Part = &part
		}
		for range alike {
			r.out.Deltas = append(r.out.Deltas, d)
		}
	}
	return nil
}

func (r *reading) sumOf(deltas []series.Wrapped) (sum series.Value, err error) {
	var histograms [][]byte
	for _, d := range deltas {
		sum.F += d.F
		if d.Histogram != nil {
			histograms = append(histograms, d.Histogram)
		}
	}
	if len(histograms) > 0 {
		sum.Histogram, err = r.addHistograms(histograms)
	}
	return sum, err
}

func (r *reading) addHistograms(blobs [][]byte) ([]byte, error) {
	// A bucket may be a byte in a blob. Adding may move every one that follows it.
	const decodedBytes, mostBuckets = 3 * 8, 40_000
	if len(blobs) == 1 {
		return blobs[0], nil
	}
	all := make([]**histogram.FloatHistogram, len(blobs))
	for i, data := range blobs {
		if err := r.hold(decodedBytes * len(data)); err != nil {
			return nil, err
		}
		h, err := series.Blob{Data: data}.Histogram()
		if err != nil {
			return nil, damaged(err)
		}
		series.MendHistogram(h)
		all[i] = &h
	}
	r.Align(all)
	sum := *all[0]
	for _, h := range all[1:] {
		if len(sum.PositiveBuckets)+len(sum.NegativeBuckets)+len((*h).PositiveBuckets)+len((*h).NegativeBuckets) > mostBuckets {
			return nil, refusal.OverLimit.Errorf("the deltas of one millisecond pass the limit of %d buckets in a sum of histograms: send a coarser schema", mostBuckets)
		}
		if _, _, _, err := sum.Add(*h); err != nil {
			return nil, damaged(err) // OTLP's are all exponential
		}
		if err := sched.Yield(r.ctx); err != nil {
			return nil, err
		}
	}
	return series.AppendHistogram(nil, sum), nil
}
