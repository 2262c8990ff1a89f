package direct

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"pail/internal/metrics/series"
)

// Under an aggregation, a scan may give hundreds of series at once, as series.Rows. A function's formula then takes
// one step of all of them, where it otherwise takes all steps of one. Each row still becomes a line for the operators
// above. The aggregation adds up the lines of each class first, and so looks for their group only once.

// maxRowSteps is the most steps for which rows are taken. With more, finding the windows in one series is quicker.
const maxRowSteps = 64

// rowSink takes some rows, and the pairs of their name and job, from several workers at once.
type rowSink func(w *worker, family []series.Pair, rows *series.Rows) error

// takeRows is the part of a selector's scan that is for rows.
func (s *sameness) takeRows(one *series.Series, wary bool) error {
	rows := one.Rows
	s.series.Add(int64(len(rows.List)))
	if !one.AsStored {
		return s.breaks()
	}
	for i := 0; i < len(rows.List) && wary; i++ {
		if row := rows.List[i]; row.End-row.First >= 5 {
			t := rows.Times[row.End-5 : row.End]
			s.noteSpacing([]int64{int64(t[0]), int64(t[1]), int64(t[2]), int64(t[3]), int64(t[4])})
		}
	}
	return nil
}

// rowWindows is what a selector asks of each row.
type rowWindows struct {
	stops Grid
	width int64
	// marked says that a staleness marker at a row's end is within its windows.
	marked bool
	// compute is like a formula, for one window in each row.
	compute func(c *series.Columns, w *windows, results []float64) error
	// finish, unless it is nil, may change a line before it is passed on.
	finish func(*line)
}

// rowScratch is the memory for making lines of some rows.
type rowScratch struct {
	windows
	columns series.Columns
	// A row has the samples from its begin up to its end in the current window.
	begins, ends []int32
	results      []float64 // by step, and then by row
	pairs        []series.Pair
	classPairs   [][]series.Pair
	values       []float64
	line         line
}

var idleRowScratch = sync.Pool{New: func() any { return new(rowScratch) }}

// pass makes a line of each row.
func (r *rowWindows) pass(w *worker, family []series.Pair, rows *series.Rows, memory *account, out sink) error {
	s := idleRowScratch.Get().(*rowScratch)
	defer s.release()
	count, steps := len(rows.List), r.stops.Steps
	held := 8*len(rows.Times) + count*(2*windowBytes+valueBytes*steps)
	defer memory.held.Add(int64(-held)) // what is paid for stays, for the next rows
	if err := memory.add(held); err != nil {
		return err
	}
	s.begin(rows, r)
	for step := range steps {
		s.advance(rows, r.stops.at(step), r.marked)
		if err := cmp.Or(r.compute(&s.columns, &s.windows, s.results[step*count:][:count]), w.did(count*s.longest)); err != nil {
			return err
		}
	}
	w.batch++
	defer func() { w.class = 0 }()
	l := &s.line
	for i, row := range rows.List {
		valued := false
		for step := range s.values {
			s.values[step] = s.results[step*count+i]
			valued = valued || present(s.values[step])
		}
		if s.classPairs[row.Class] == nil && !s.findPairs(family, rows, row.Class) {
			return ErrIrregular
		}
		if !valued {
			continue
		}
		l.pairs, l.first, l.values = s.classPairs[row.Class], 0, s.values
		if r.finish != nil {
			r.finish(l)
		}
		w.class = 1 + int(row.Class)
		if err := w.pass(l, out); err != nil {
			return err
		}
	}
	return nil
}

func sized[T any](list []T, length int) []T { return slices.Grow(list[:0], length)[:length] }

func (s *rowScratch) begin(rows *series.Rows, r *rowWindows) {
	count := len(rows.List)
	s.columns.Lend(rows)
	s.width, s.times = r.width, sized(s.times, max(len(rows.Times), 2))
	s.firsts, s.lasts = sized(s.firsts, count), sized(s.lasts, count)
	s.begins, s.ends = s.begins[:0], s.ends[:0]
	s.results, s.values = sized(s.results, count*r.stops.Steps), sized(s.values, r.stops.Steps)
	s.pairs, s.classPairs = s.pairs[:0], sized(s.classPairs, rows.Classes.Len())
	// Neighbours were mostly scraped together, so each row's window is looked for where the one before had it.
	stop := r.stops.Start - rows.Base
	var skipped, left int32
	for _, row := range rows.List {
		times := rows.Times[row.First:row.End]
		skipped = countFrom(times, min(skipped, row.End-row.First), stop-r.width)
		left = int32(len(times)) - countFrom(times, max(int32(len(times))-left, 0), stop)
		s.begins, s.ends = append(s.begins, row.First+skipped), append(s.ends, row.End-left)
	}
}

// countFrom counts the times up to one, from a guess.
func countFrom(times []int32, count int32, at int64) int32 {
	for count > 0 && int64(times[count-1]) > at {
		count--
	}
	for int(count) < len(times) && int64(times[count]) <= at {
		count++
	}
	return count
}

// advance moves each row's window on to some stop. Of the times, it sets those that formulas read.
func (s *rowScratch) advance(rows *series.Rows, stop int64, marked bool) {
	s.stops, s.factors = Grid{Start: stop}, s.factors[:0]
	times, base, wide := rows.Times, rows.Base, s.times
	stop -= base
	var longest int32
	for i, row := range rows.List {
		first, end := s.begins[i], s.ends[i]
		for first < row.End && int64(times[first]) <= stop-s.width {
			first++
		}
		for end < row.End && int64(times[end]) <= stop {
			end++
		}
		s.begins[i], s.ends[i] = first, end
		if end == row.End && !marked && !present(rows.Values[end-1]) {
			end--
		}
		if end <= first {
			s.firsts[i], s.lasts[i] = 1, 0
			continue
		}
		last, before := end-1, max(end-2, first)
		s.firsts[i], s.lasts[i] = first, last
		wide[first], wide[before], wide[last] = base+int64(times[first]), base+int64(times[before]), base+int64(times[last])
		longest = max(longest, end-first)
	}
	s.longest = int(longest)
}

// findPairs reports false for a class that has a label which functions drop.
func (s *rowScratch) findPairs(family []series.Pair, rows *series.Rows, class int32) bool {
	first := len(s.pairs)
	s.pairs = rows.Classes.AppendPairs(append(s.pairs, family...), class)
	s.classPairs[class] = slices.Clip(s.pairs[first:])
	return !slices.ContainsFunc(s.pairs[first+len(family):], isKind)
}

func (s *rowScratch) release() {
	const mostPoints = 1 << 16
	if cap(s.times)+cap(s.results) <= mostPoints {
		clear(s.pairs)
		clear(s.classPairs)
		s.columns, s.line = series.Columns{}, line{}
		idleRowScratch.Put(s)
	}
}

// latestOfRows is that of a selector without a range.
func latestOfRows(stops Grid, lookback int64, memory *account, out sink) rowSink {
	r := rowWindows{stops: stops, width: lookback, marked: true, compute: func(c *series.Columns, w *windows, results []float64) error {
		lasts(c, w, 0, results)
		return nil
	}}
	return func(w *worker, family []series.Pair, rows *series.Rows) error {
		return r.pass(w, family, rows, memory, out)
	}
}

// passRows is compute for rows, and passes their lines on.
func (s *sweep) passRows(w *worker, family []series.Pair, rows *series.Rows, out sink) error {
	r := rowWindows{stops: s.stops, width: s.width.Milliseconds(), finish: s.finish}
	r.compute = func(c *series.Columns, each *windows, results []float64) (err error) {
		if s.formula != nil {
			s.formula(c, each, 0, results)
		} else {
			each.each(0, results, func(_, _ int32) float64 { return math.NaN() })
		}
		for i := 0; i < len(results) && err == nil; i++ {
			if !Finite(results[i]) && present(results[i]) { // the formula has declined
				s.floats = s.floats[:0]
				for at := each.firsts[i]; at <= each.lasts[i]; at++ {
					s.floats = append(s.floats, series.Float{T: rows.Base + int64(rows.Times[at]), F: rows.Values[at]})
				}
				results[i], err = s.callEngine(s.floats, each.stop(i)+s.offset)
			}
		}
		return err
	}
	return r.pass(w, family, rows, s.memory, out)
}

// subtotals is the cells of each class of the rows that one worker is at.
type subtotals struct {
	batch  int
	places []int32 // by class, from 1
	keys   []byte
	ends   []int // of keys
	cells  []Cell
}

// cellsOf returns the cells of a line's class, at all steps.
func (s *subtotals) cellsOf(a *aggregation, w *worker, l *line, memory *account) (cells []Cell, err error) {
	steps := a.steps.Steps
	if more := w.class - len(s.places); more > 0 {
		s.places = append(s.places, make([]int32, more)...)
	}
	place := &s.places[w.class-1]
	if *place == 0 {
		before := cap(s.keys) + cellBytes*cap(s.cells)
		s.keys = append(s.keys, w.keyOf(a.grouping, l.pairs)...)
		s.ends = append(s.ends, len(s.keys))
		s.cells = append(s.cells, make([]Cell, steps)...)
		*place = int32(len(s.ends))
		err = memory.add(cap(s.keys) + cellBytes*cap(s.cells) - before)
	}
	return s.cells[int(*place-1)*steps:][:steps], err
}

// flush gives each class to join, and begins again.
func (s *subtotals) flush(steps int, join func(key []byte, first int, cells []Cell) error) error {
	start := 0
	for i, end := range s.ends {
		cells, first := s.cells[i*steps:][:steps], 0
		for len(cells) > 0 && cells[len(cells)-1].Count == 0 {
			cells = cells[:len(cells)-1]
		}
		for first < len(cells) && cells[first].Count == 0 {
			first++
		}
		if first < len(cells) {
			if err := join(s.keys[start:end], first, cells[first:]); err != nil {
				return err
			}
		}
		start = end
	}
	*s = subtotals{places: s.places[:0], keys: s.keys[:0], ends: s.ends[:0], cells: s.cells[:0]}
	return nil
}
