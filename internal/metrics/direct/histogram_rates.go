package direct

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
)

// histogramRates is one worker's part of SumOfRates. It holds one series at a time.
type histogramRates struct {
	windows *windows
	per     growth
	memory  *account

	scale
	times  []series.Float
	timed  ownColumns
	counts series.HistogramCounts
	fields []field // that the series has had so far
	places []int   // among those, of the numbers of the current layout
	// The samples at the ends of windows and before resets have a row, with a number for each field that there was by then.
	rows              []float64
	rowEnds           []int32 // from 1, by sample
	resets            []int32 // the samples that follow one
	current, previous []float64
}

// read finds the windows, the rows and the resets of a series.
func (r *histogramRates) read(w *worker, one *series.Series) error {
	hasFloats := slices.ContainsFunc(one.Floats, func(f series.Float) bool { return present(f.F) }) ||
		one.Columns != nil && slices.ContainsFunc(one.Columns.Values(), present)
	if hasFloats || len(one.Deltas) > 0 || slices.ContainsFunc(one.Pairs, isKind) {
		return ErrIrregular
	}
	if len(one.Blobs) == 0 {
		return nil
	}
	if err := r.findWindows(one.Blobs); err != nil {
		return err
	}
	r.fields = append(r.fields[:0], field{index: series.CountPlace}, field{index: series.SumPlace}, field{index: series.ZeroPlace})
	r.rows, r.resets, r.current = r.rows[:0], r.resets[:0], r.current[:0]
	for i, b := range one.Blobs {
		reset, err := r.next(b, i == 0)
		if reset {
			r.resets = append(r.resets, int32(i))
		}
		if i > 0 && err == nil {
			err = cmp.Or(r.endRow(i-1, r.previous, reset), w.did(len(r.current)))
		}
		if err != nil {
			return err
		}
	}
	return r.endRow(len(one.Blobs)-1, r.current, false)
}

// findWindows leaves a mark in rowEnds for each sample at an end of one.
func (r *histogramRates) findWindows(blobs []series.Blob) error {
	if err := cmp.Or(resize(&r.times, len(blobs), series.FloatBytes, r.memory), resize(&r.rowEnds, 1+len(blobs), 8, r.memory)); err != nil {
		return err
	}
	for i := range blobs {
		r.times[i] = series.Float{T: blobs[i].T}
	}
	if err := r.timed.set(r.times, r.memory); err != nil {
		return err
	}
	err := r.windows.find(&r.timed.Columns, len(blobs), r.memory)
	clear(r.rowEnds)
	for i, first := range r.windows.firsts {
		r.rowEnds[1+first], r.rowEnds[1+r.windows.lasts[i]] = 1, 1
	}
	return err
}

func (r *histogramRates) endRow(sample int, numbers []float64, beforeReset bool) error {
	before := cap(r.rows)
	if beforeReset || r.rowEnds[1+sample] != 0 {
		r.rows = append(r.rows, numbers...)
	}
	r.rowEnds[1+sample] = int32(len(r.rows))
	return r.memory.add(valueBytes * (cap(r.rows) - before))
}

func (r *histogramRates) number(sample int32, place int) float64 {
	if at := r.rowEnds[sample] + int32(place); at < r.rowEnds[1+sample] {
		return r.rows[at]
	}
	return 0
}

// next reads a sample, and reports whether any of its counts has fallen.
func (r *histogramRates) next(b series.Blob, first bool) (reset bool, err error) {
	if r.counts.Read(b) != nil || (first || r.counts.NewLayout) && !r.placeFields(b, first) || len(r.places) != len(r.counts.Numbers) {
		return false, ErrIrregular
	}
	r.previous, r.current = r.current, append(r.previous[:0], make([]float64, len(r.fields))...)
	for i, number := range r.counts.Numbers {
		r.current[r.places[i]] = number
	}
	for place, before := range r.previous {
		reset = reset || r.current[place] < before && place != series.SumPlace
	}
	return reset, nil
}

// placeFields reports whether a sample's layout is one that needs no more than adding.
func (r *histogramRates) placeFields(b series.Blob, first bool) bool {
	h, err := b.Histogram()
	if err != nil || h.CounterResetHint == histogram.GaugeType || !histogram.IsExponentialSchema(h.Schema) || series.CheckHistogram(h) != nil || h.Validate() != nil {
		return false
	}
	if first {
		r.scale = scale{h.Schema, h.ZeroThreshold}
	}
	r.places = append(r.places[:0], series.CountPlace, series.SumPlace, series.ZeroPlace)
	return r.scale == scale{h.Schema, h.ZeroThreshold} && r.placeBuckets(1, h.PositiveBucketIterator()) && r.placeBuckets(-1, h.NegativeBucketIterator())
}

func (r *histogramRates) placeBuckets(side int8, buckets histogram.BucketIterator[float64]) bool {
	for buckets.Next() {
		b := buckets.At()
		place := r.places[len(r.places)-1] + 1
		if f := (field{side, b.Index}); place == len(r.fields) || r.fields[place] != f {
			if place = slices.Index(r.fields, f); place < 0 {
				place, r.fields = len(r.fields), append(r.fields, f)
			}
		}
		if min(math.Abs(b.Lower), math.Abs(b.Upper)) < r.threshold || len(r.fields) > maxFields {
			return false
		}
		r.places = append(r.places, place)
	}
	return true
}

// grown returns the growth of a field in a window.
func (r *histogramRates) grown(place int, first, last int32) float64 {
	next, _ := slices.BinarySearch(r.resets, first+1)
	grown := r.number(last, place)
	if next < len(r.resets) && r.resets[next] == first+1 {
		next++ // the engine neither takes the first sample away nor adds it
	} else {
		grown -= r.number(first, place)
	}
	for ; next < len(r.resets) && r.resets[next] <= last; next++ {
		grown += r.number(r.resets[next]-1, place)
	}
	return grown
}

func (r *histogramRates) addTo(sum *histogramSum) error {
	const mostWork = 1 << 22 // in one go, under a lock
	w := r.windows
	if len(w.firsts)*len(r.fields)*(1+min(len(r.resets), w.longest)) > mostWork {
		return ErrIrregular
	}
	w.factors = slices.Grow(w.factors[:0], len(w.firsts))[:len(w.firsts)]
	for i, first := range w.firsts {
		if first < w.lasts[i] {
			sinceZero := math.Inf(1)
			if grown := r.grown(series.CountPlace, first, w.lasts[i]); grown > 0 {
				sinceZero = r.number(first, series.CountPlace) / grown
			}
			w.factors[i] = r.per.factor(w.spacing(i), sinceZero)
		}
	}
	for place := 0; place < len(r.fields) && len(w.firsts) > 0; place++ {
		cells, err := sum.cellsOf(r.scale, r.fields[place], w.firstStep, w.firstStep+len(w.firsts), r.memory)
		if err != nil {
			return err
		}
		for i, first := range w.firsts {
			if first < w.lasts[i] {
				cells[i].Add(parser.SUM, r.grown(place, first, w.lasts[i])*w.factors[i])
			}
		}
	}
	return nil
}
