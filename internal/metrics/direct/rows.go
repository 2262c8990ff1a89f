package direct

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
)

// Under an aggregation, a scan may give hundreds of series at once, as series.Rows. A function's formula then takes
// one step of all of them, where it otherwise takes all steps of one. If the aggregation is next, it takes those values as
// they are. Any operator between the two gets a line for each row.

// maxRowSteps is the most steps for which rows are taken. With more, finding the windows in one series is quicker.
const maxRowSteps = 64

// rowSink takes some rows, and the pairs of their name and job, from several workers at once.
type rowSink func(w *worker, family []series.Pair, rows *series.Rows) error

// takeRows is the part of a selector's scan that is for rows.
func (s *sameness) takeRows(one *series.Series, selector *series.Selector) error {
	rows := one.Rows
	s.series.Add(int64(len(rows.List)))
	if !one.AsStored {
		return s.breaks()
	}
	var few [signSpacings]int64
	for i := 0; i < len(rows.List) && selector.Wary; i++ {
		row := rows.List[i]
		times := rows.Times[row.First:row.End]
		if s.hasFewOld(len(times), func(i int) int64 { return rows.Base + int64(times[i]) }) {
			if err := s.checkBeginning(widen(few[:], rows.Base, times), rows.Values[row.First:row.End], selector.Counter); err != nil {
				return err
			}
		}
		s.noteSpacing(widen(few[:], rows.Base, times[max(len(times)-len(few), 0):]))
	}
	return nil
}

// widen returns as many of a row's first times as there is room for.
func widen(room []int64, base int64, times []int32) []int64 {
	room = room[:min(len(room), len(times))]
	for i := range room {
		room[i] = base + int64(times[i])
	}
	return room
}

// rowWindows is what a selector asks of each row.
type rowWindows struct {
	stops Grid
	width int64
	// marked says that a staleness marker at a row's end is within its windows.
	marked bool
	// compute is like a formula, for one window in each row.
	compute func(c *series.Columns, w *windows, results []float64) error
	// finish may change the labels of a line that has a value.
	finish func(*line)
	to     *rowTarget
}

// rowTarget is shared by a selector's term and an aggregation just above it, which then takes the values of rows without any lines.
type rowTarget struct {
	take func(*worker, *rowValues) error // or nil
}

// rowValues is those of some rows at all steps.
type rowValues struct {
	*series.Rows
	results []float64 // by step, and then by row
	family  []series.Pair
	finish  func(*line)
	line    line
	pairs   []series.Pair
	cells   []Cell
	places  []int32 // of classes among the cells, from 1
	classes []int32 // that have a place
}

// rowScratch is the memory for computing rowValues.
type rowScratch struct {
	windows
	rowValues
	columns series.Columns
	// A row has the samples from its begin up to its end in the current window.
	begins, ends []int32
	touched      int32 // keeps the compiler from leaving touch out
}

var idleRowScratch = sync.Pool{New: func() any { return new(rowScratch) }}

// pass computes the values of some rows, and hands them on.
func (r *rowWindows) pass(w *worker, family []series.Pair, rows *series.Rows, memory *account, out sink) error {
	s := idleRowScratch.Get().(*rowScratch)
	defer s.release()
	count, steps := len(rows.List), r.stops.Steps
	held := 8*len(rows.Times) + count*(2*windowBytes+valueBytes*steps) + min(count, rows.Classes.Len())*steps*cellBytes
	defer memory.held.Add(int64(-held)) // what is paid for stays, for the next rows
	if err := memory.add(held); err != nil {
		return err
	}
	s.Rows, s.family, s.finish = rows, family, r.finish
	s.begin(r)
	for step := range steps {
		s.advance(r.stops.at(step), r.marked)
		if err := cmp.Or(r.compute(&s.columns, &s.windows, s.results[step*count:][:count]), w.did(count*(1+s.longest))); err != nil {
			return err
		}
	}
	if r.to.take != nil {
		return r.to.take(w, &s.rowValues)
	}
	return s.passLines(w, out)
}

// passLines makes a line of each row that has a value.
func (v *rowValues) passLines(w *worker, out sink) error {
	values := make([]float64, len(v.results)/len(v.List))
	for i, row := range v.List {
		for step := range values {
			values[step] = v.results[step*len(v.List)+i]
		}
		if slices.ContainsFunc(values, present) {
			l, err := v.lineOf(row.Class, values)
			if err == nil {
				err = w.pass(l, out)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// lineOf returns a line with the labels of a class, until the next call.
func (v *rowValues) lineOf(class int32, values []float64) (*line, error) {
	v.pairs = v.Classes.AppendPairs(append(v.pairs[:0], v.family...), class)
	if slices.ContainsFunc(v.pairs[len(v.family):], isKind) {
		return nil, ErrIrregular
	}
	v.line = line{v.pairs, span[float64]{0, values}}
	v.finish(&v.line)
	return &v.line, nil
}

func sized[T any](list []T, length int) []T { return slices.Grow(list[:0], length)[:length] }

func (s *rowScratch) begin(r *rowWindows) {
	rows, count := s.Rows, len(s.List)
	s.columns.Lend(rows)
	s.width, s.times = r.width, sized(s.times, max(len(rows.Times), 2))
	s.firsts, s.lasts = sized(s.firsts, count), sized(s.lasts, count)
	s.begins, s.ends, s.results = sized(s.begins, count), sized(s.ends, count), sized(s.results, count*r.stops.Steps)
	s.touched += touch(rows)
	// Neighbours were mostly scraped together, so each row's window is looked for where the one before had it.
	stop := r.stops.Start - rows.Base
	var skipped, left int32
	for i, row := range rows.List {
		times := rows.Times[row.First:row.End]
		skipped = series.CountUpTo(times, min(skipped, row.End-row.First), stop-r.width)
		left = int32(len(times)) - series.CountUpTo(times, max(int32(len(times))-left, 0), stop)
		s.begins[i], s.ends[i] = row.First+skipped, row.End-left
	}
}

// touch reads both ends of each row's times. With no branch on them, the processor waits for many at once.
func touch(rows *series.Rows) (sum int32) {
	for _, row := range rows.List {
		sum += rows.Times[row.First] + rows.Times[row.End-1]
	}
	return sum
}

// advance moves each row's window on to some stop. Of the times, it sets those that formulas read.
func (s *rowScratch) advance(stop int64, marked bool) {
	rows := s.Rows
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
		if row.Ended && end == row.End && !marked {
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

func (s *rowScratch) release() {
	const mostPoints = 1 << 16
	if cap(s.times)+cap(s.results) <= mostPoints {
		clear(s.pairs[:cap(s.pairs)])
		s.Rows, s.family, s.finish, s.columns, s.line = nil, nil, nil, series.Columns{}, line{}
		idleRowScratch.Put(s)
	}
}

// latestOfRows is that of a selector without a range.
func latestOfRows(stops Grid, lookback int64, to *rowTarget, memory *account, out sink) rowSink {
	r := rowWindows{stops: stops, width: lookback, marked: true, finish: func(*line) {}, to: to}
	r.compute = func(c *series.Columns, w *windows, results []float64) error {
		lasts(c, w, 0, results)
		return nil
	}
	return func(w *worker, family []series.Pair, rows *series.Rows) error {
		return r.pass(w, family, rows, memory, out)
	}
}

// passRows is compute for rows, and passes their lines on.
func (s *sweep) passRows(w *worker, family []series.Pair, rows *series.Rows, to *rowTarget, out sink) error {
	r := rowWindows{stops: s.stops, width: s.width.Milliseconds(), finish: s.finish, to: to}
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

// addRows adds up the rows of each class first, and so looks for their group only once.
func (a *aggregation) addRows(w *worker, v *rowValues, tables shares[table[span[Cell]]], memory *account) error {
	if a.op == parser.AVG && slices.ContainsFunc(v.results, mayOverflow) {
		return ErrIrregular
	}
	steps := a.steps.Steps
	v.addUp(a.op, steps)
	for place, class := range v.classes {
		added := valued(v.cells[place*steps:][:steps])
		if len(added.values) == 0 {
			continue
		}
		l, err := v.lineOf(class, anyValue)
		if err != nil {
			return err
		}
		key := w.keyOf(a.grouping, l.pairs)
		own := tables.lock(w, key)
		cells, err := cellsOf(&own.value, key, added.first, added.end(), memory)
		for i := range cells {
			cells[i].Join(a.op, added.values[i])
		}
		own.Unlock()
		if err != nil {
			return err
		}
	}
	return w.did(len(v.results) + entryBytes*len(v.classes))
}

// anyValue stands for those of a line of which only the labels matter.
var anyValue = []float64{0}

// addUp gives each class that has a row its cells.
func (v *rowValues) addUp(op parser.ItemType, steps int) {
	v.places, v.classes = sized(v.places, v.Classes.Len()), v.classes[:0]
	clear(v.places)
	for _, row := range v.List {
		if v.places[row.Class] == 0 {
			v.classes = append(v.classes, row.Class)
			v.places[row.Class] = int32(len(v.classes))
		}
	}
	v.cells = sized(v.cells, len(v.classes)*steps)
	clear(v.cells)
	sums := op == parser.SUM || op == parser.AVG
	for step := range steps {
		for i, f := range v.results[step*len(v.List):][:len(v.List)] {
			switch c := &v.cells[int(v.places[v.List[i].Class]-1)*steps+step]; {
			case !present(f):
			case sums: // as Add would, but without a call
				c.addToSum(f)
				c.Count++
			default:
				c.Add(op, f)
			}
		}
	}
}

// valued leaves out the empty cells at both ends.
func valued(cells []Cell) (s span[Cell]) {
	for len(cells) > 0 && cells[len(cells)-1].Count == 0 {
		cells = cells[:len(cells)-1]
	}
	for s.first < len(cells) && cells[s.first].Count == 0 {
		s.first++
	}
	s.values = cells[s.first:]
	return s
}
