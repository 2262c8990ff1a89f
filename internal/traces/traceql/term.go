package traceql

import "slices"

// Term is a part of a query whose value for a span follows from some of its fields alone.
// So it needs to be evaluated only once for all the spans that agree in those.
type Term struct {
	// Fields are those that it reads, some perhaps twice.
	Fields []Field
	of     expr
}

func termOf(e expr) Term { return Term{appendFields(nil, e), e} }

// Conditions returns, in the order of their evaluation, the terms that must all pass for Evaluator.MayYield.
func (q *Query) Conditions() []Term { return appendConditions(nil, q.sieve) }

func appendConditions(terms []Term, e expr) []Term {
	if both, ok := e.(logical); ok && both.op == "&&" {
		return appendConditions(appendConditions(terms, both.left), both.right)
	}
	if constant, ok := e.(literal); ok && constant.isTrue() {
		return terms
	}
	return append(terms, termOf(e))
}

// Passes reports whether a span meets a condition. The values are by the query's Fields, and need only be those of the term's.
func (ev *Evaluator) Passes(t Term, values []Value) (bool, error) {
	return ev.evaluate(t, values).isTrue(), ev.err
}

func (ev *Evaluator) evaluate(t Term, values []Value) Value {
	ev.beginSpan(values)
	return ev.value(t.of, subject{values: values})
}

// IsDuration reports whether the term is the span's duration and no more.
func (t Term) IsDuration() bool { return isDuration(t.of) }

func isDuration(e expr) bool {
	field, ok := e.(reference)
	return ok && field.Intrinsic == SpanDuration
}

// DurationTest returns nil unless the term compares the span's duration with a number. Then it returns a quicker Passes, which takes nanoseconds.
func (t Term) DurationTest() func(nanos int64) bool {
	c, _ := t.of.(comparison)
	limit, _ := c.right.(literal)
	if !isDuration(c.left) || limit.Type != Duration && limit.Type != Int || c.pattern != nil {
		return nil
	}
	below, at, above := holds(c.op, IntOf(-1), IntOf(0)), holds(c.op, IntOf(0), IntOf(0)), holds(c.op, IntOf(1), IntOf(0))
	return func(nanos int64) bool {
		return nanos < limit.Number && below || nanos == limit.Number && at || nanos > limit.Number && above
	}
}

// Compares reports whether the function is compare, which counts spans by each of their Grouped fields and their Pairs.
func (m *Metric) Compares() bool { return m.contrast != nil }

// CountsRepeats reports whether the answer would change if a span were given twice.
func (m *Metric) CountsRepeats() bool { return m.function != minOverTime && m.function != maxOverTime }

// Measured returns the term whose numbers the function takes in.
func (m *Metric) Measured() Term { return termOf(m.of) }

// AppendMeasures appends the numbers that a span has for a term.
func (ev *Evaluator) AppendMeasures(numbers []float64, t Term, values []Value) ([]float64, error) {
	for item := range ev.evaluate(t, values).Each {
		if item.isMeasure() {
			numbers = append(numbers, item.Float())
		}
	}
	return numbers, ev.err
}

// Grouped returns the fields that by(...) reads.
func (m *Metric) Grouped() (fields []Field) {
	for _, g := range m.by {
		fields = appendFields(fields, g.by)
	}
	return fields
}

// Group returns a span's values for by(...), in the memory of an earlier result.
func (ev *Evaluator) Group(earlier, values []Value) ([]Value, error) {
	ev.beginSpan(values)
	group := slices.Grow(earlier[:0], len(ev.query.Metric.by))
	for _, g := range ev.query.Metric.by {
		group = append(group, g.keyOf(ev, values))
	}
	return group, ev.err
}
