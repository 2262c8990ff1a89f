package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"pail/internal/sched"
	"pail/internal/signal/pack"
	"pail/internal/traces/block"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

const (
	// frameRowBytes is about the memory that a frame takes for a row, besides the columns.
	frameRowBytes        = 64
	samplesBetweenYields = 32 << 10
)

var frames pack.Pool[frame]

// frame is some chosen rows of a row group, which a query evaluates a column at a time.
//
// The rows that have the same entries in the columns of some fields are a class. A term of the query is evaluated
// for the first row of each class, by the code that evaluates any span, and holds for the rest.
type frame struct {
	*block.GroupReader
	groupRef
	ctx     context.Context
	decoded []bool  // by column
	rows    []int32 // that are chosen, in order

	query     *traceql.Query
	evaluator *traceql.Evaluator
	charge    func(bytes int) error
	tested    int // how many times it has evaluated a row
	samples   int // that it has added since it last gave way

	frameBuffers
}

// frameBuffers are kept from one row group to the next.
type frameBuffers struct {
	chosen   []int32
	classes  classes
	entries  []int32
	passing  []bool
	numbers  []float64
	ends     []int32 // of each class's numbers
	measured []int32 // the class of each row, for those
	subtotal traceql.Subtotal
}

// withFrame fetches some columns of a row group, and lends use a frame that has chosen no rows yet.
func (s *Scan) withFrame(ctx context.Context, g groupRef, columns []int, use func(*frame) error) error {
	return s.fetchGroup(ctx, g, columns, func(ctx context.Context, r *block.GroupReader) error {
		memory := int64(frameRowBytes * r.Rows)
		if err := s.view.Borrow(memory); err != nil {
			return err
		}
		f := frames.Take()
		defer func() {
			*f = frame{frameBuffers: f.frameBuffers}
			frames.Put(f)
			_ = s.view.Borrow(-memory) // giving back cannot fail
		}()
		*f = frame{GroupReader: r, groupRef: g, ctx: ctx, decoded: make([]bool, len(r.Vectors)), frameBuffers: f.frameBuffers}
		return use(f)
	})
}

// need decodes those of some columns that are not decoded yet.
func (f *frame) need(columns ...int) error {
	for _, column := range columns {
		if f.decoded[column] {
			continue
		}
		if err := cmp.Or(f.DecodeColumns(column, column+1), sched.Yield(f.ctx)); err != nil {
			return err
		}
		f.decoded[column] = true
	}
	return nil
}

// columnsToChoose returns those that can leave a row of a group out of the view or a window. As a rule there are none.
func (s *Scan) columnsToChoose(g groupRef, w span.Window) (columns []int) {
	if least, greatest := g.block.Groups[g.group].TextBounds(block.TenantColumn); least != s.view.Tenant || greatest != least || least == "" || s.view.Only != nil {
		columns = append(columns, block.TenantColumn)
	}
	if len(s.deleted) > 0 || !s.view.Keys.Covers(g.block.Block.Contents().Keys) {
		columns = append(columns, block.TraceColumn)
	}
	if starts := g.block.StartsIn(g.group); !w.Has(starts.Start) || !w.Has(starts.End) {
		columns = append(columns, block.StartColumn)
	}
	return columns
}

// choose chooses the rows that are in a scan's view and in a window.
func (f *frame) choose(s *Scan, w span.Window) error {
	f.chosen = resized(f.chosen, f.Rows)
	f.rows = f.chosen
	for row := range f.rows {
		f.rows[row] = int32(row)
	}
	for _, column := range s.columnsToChoose(f.groupRef, w) {
		if err := f.need(column); err != nil {
			return err
		}
		switch v := &f.Vectors[column]; column {
		case block.TenantColumn:
			f.keepRows(func(_ int, row int32) bool { return string(f.Tenant(int(row))) == s.view.Tenant })
		case block.StartColumn:
			f.keepRows(func(_ int, row int32) bool { return w.Has(uint64(v.Ints[row])) })
		case block.TraceColumn:
			var last span.ID
			inView := s.inView(&last)
			f.keepRows(func(_ int, row int32) bool {
				if id := v.Bytes(int(row)); !bytes.Equal(id, last[:]) {
					copy(last[:], id)
					inView = s.inView(&last)
				}
				return inView
			})
		}
	}
	return nil
}

// keepRows asks about each chosen row in order, with its place among them.
func (f *frame) keepRows(wanted func(place int, row int32) bool) {
	kept := 0
	for place, row := range f.rows {
		f.rows[kept] = row
		if wanted(place, row) {
			kept++
		}
	}
	f.rows = f.rows[:kept]
}

// duration needs the columns of starts and durations.
func (f *frame) duration(row int32) int64 {
	start := uint64(f.Vectors[block.StartColumn].Ints[row])
	return int64(traceql.Between(start, start+uint64(f.Vectors[block.DurationColumn].Ints[row])))
}

// keep leaves out the rows that do not meet a condition.
func (f *frame) keep(condition traceql.Term) error {
	if test := condition.DurationTest(); test != nil {
		if err := f.need(block.StartColumn, block.DurationColumn); err != nil {
			return err
		}
		f.keepRows(func(_ int, row int32) bool { return test(f.duration(row)) })
		return nil
	}
	classes, err := f.test(condition)
	if err == nil {
		f.keepRows(func(place int, _ int32) bool { return f.passing[classes[place]] })
	}
	return err
}

// test returns the classes for a condition, and sets which of them pass.
func (f *frame) test(condition traceql.Term) ([]int32, error) {
	f.passing = f.passing[:0]
	return f.classify(condition.Fields, func(values []traceql.Value) error {
		passes, err := f.evaluator.Passes(condition, values)
		f.passing = append(f.passing, passes)
		return err
	})
}

// pace is told of the samples of a row, which an array can make very many, and gives way to other work.
func (f *frame) pace(samples int) error {
	if f.samples += samples; f.samples < samplesBetweenYields {
		return nil
	}
	f.samples = 0
	return sched.Yield(f.ctx)
}

// measure adds the chosen rows to a table.
func (f *frame) measure(m *traceql.Metric, table *traceql.Table) error {
	if m.Compares() {
		return f.compare(m, table)
	}
	isDuration := m.Measured().IsDuration()
	err := f.need(block.StartColumn)
	if err == nil && isDuration {
		err = f.need(block.DurationColumn)
	} else if err == nil {
		err = f.findNumbers(m.Measured())
	}
	if err != nil {
		return err
	}
	f.subtotal.Reset(table, len(f.rows))
	defer f.subtotal.Release()
	groups, err := f.findGroups(m)
	if err != nil {
		return err
	}
	starts := f.Vectors[block.StartColumn].Ints
	for place, row := range f.rows {
		group, start := groups[place], uint64(starts[row])
		if isDuration {
			f.subtotal.Add(group, start, float64(f.duration(row)))
			continue
		}
		numbers := f.numbersOf(f.measured[place])
		for _, number := range numbers {
			f.subtotal.Add(group, start, number)
		}
		if err := f.pace(len(numbers)); err != nil {
			return err
		}
	}
	return f.subtotal.Flush()
}

func (f *frame) numbersOf(class int32) []float64 { return f.numbers[f.ends[class]:f.ends[class+1]] }

// findNumbers evaluates a term, and leaves out the rows for which it has no number.
func (f *frame) findNumbers(term traceql.Term) error {
	f.numbers, f.ends, f.measured = f.numbers[:0], append(f.ends[:0], 0), f.measured[:0]
	classes, err := f.classify(term.Fields, func(values []traceql.Value) (err error) {
		f.numbers, err = f.evaluator.AppendMeasures(f.numbers, term, values)
		f.ends = append(f.ends, int32(len(f.numbers)))
		return err
	})
	if err != nil {
		return err
	}
	f.keepRows(func(place int, _ int32) bool {
		some := len(f.numbersOf(classes[place])) > 0
		if some {
			f.measured = append(f.measured, classes[place])
		}
		return some
	})
	return nil
}

// findGroups returns the classes for by(...), and gives the subtotal a group for each.
func (f *frame) findGroups(m *traceql.Metric) ([]int32, error) {
	var group []traceql.Value
	return f.classify(m.Grouped(), func(values []traceql.Value) (err error) {
		if group, err = f.evaluator.Group(group, values); err != nil {
			return err
		}
		return f.subtotal.AddGroup(group)
	})
}

func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
