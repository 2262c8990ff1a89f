package traceql

import (
	"cmp"
	"context"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

// stepsBetweenYields is some hundred microseconds of work.
const stepsBetweenYields = 4096

// Evaluator evaluates one query, for one goroutine. It gives way to other work as it goes,
// so its caller must hold no lock that others need. Once it has failed, it goes on failing.
type Evaluator struct {
	ctx    context.Context
	query  *Query
	charge func(bytes int) error
	trace  *Trace
	steps  int
	// items counts those of the Lists that it has made of the present span, and paidItems is the most that it has been.
	items, paidItems int
	err              error
}

// Evaluator returns an Evaluator, which charges for the spansets that it makes.
func (q *Query) Evaluator(ctx context.Context, charge func(bytes int) error) *Evaluator {
	return &Evaluator{ctx: ctx, query: q, charge: charge}
}

// work counts some steps, and reports whether to go on.
func (ev *Evaluator) work(steps int) bool {
	if ev.steps += steps; ev.steps >= stepsBetweenYields && ev.err == nil {
		ev.steps = 0
		ev.err = cmp.Or(sched.Yield(ev.ctx), ev.ctx.Err())
	}
	return ev.err == nil
}

func (ev *Evaluator) hold(bytes int) {
	if ev.err == nil {
		ev.err = ev.charge(bytes)
	}
}

// mayMake pays for a new List, and reports whether to go on.
func (ev *Evaluator) mayMake(items int) bool {
	if ev.items += items; ev.items > ev.paidItems {
		ev.hold(ValueBytes * (ev.items - ev.paidItems))
		ev.paidItems = ev.items
	}
	return ev.work(items)
}

// MayYield reports whether the query could yield a span, in some trace. The values are by the query's Fields.
func (ev *Evaluator) MayYield(values []Value) (bool, error) {
	ev.beginSpan(values)
	passes := ev.value(ev.query.sieve, subject{values: values}).isTrue()
	return passes, ev.err
}

func (ev *Evaluator) beginSpan(values []Value) {
	for i := range values {
		ev.work(len(values[i].Items) + len(values[i].Text)>>8) // which it took to read them
	}
	ev.items = 0
}

// subject is what an expression is about: the values of a span, or some spans of the trace.
type subject struct {
	values []Value
	spans  []int
}

func (ev *Evaluator) valueOf(e expr, span int) Value {
	ev.items = 0
	return ev.value(e, subject{values: ev.trace.Spans[span].Values})
}

func (ev *Evaluator) value(e expr, of subject) Value {
	if !ev.work(1) {
		return Value{}
	}
	switch e := e.(type) {
	case literal:
		return e.Value
	case reference:
		return of.values[e.place]
	case aggregate:
		return ev.aggregate(e, of.spans)
	case arithmetic:
		return ev.calculate(e.op, ev.value(e.left, of), ev.value(e.right, of))
	case comparison:
		return BoolOf(ev.compare(&e, ev.value(e.left, of), ev.value(e.right, of)))
	case logical:
		if left := ev.value(e.left, of).isTrue(); left == (e.op == "||") {
			return BoolOf(left)
		}
		return BoolOf(ev.value(e.right, of).isTrue())
	case not:
		if v := ev.value(e.of, of); v.hasBool() {
			return BoolOf(!v.isTrue())
		}
	}
	return Value{}
}

var errTwoLists = refusal.Invalid.Errorf("arithmetic between two fields that both have several values in one span, as arrays, events and links do, is not supported")

// calculate takes a List item by item.
func (ev *Evaluator) calculate(op string, left, right Value) Value {
	if left.Type != List && right.Type != List {
		return calculate(op, left, right)
	}
	if len(left.Items) > 1 && len(right.Items) > 1 {
		ev.err = cmp.Or(ev.err, errTwoLists)
	}
	n := len(left.Items) + len(right.Items)
	if !ev.mayMake(n) {
		return Value{}
	}
	items := make([]Value, 0, n)
	for a := range left.Each {
		for b := range right.Each {
			if v := calculate(op, a, b); v.Type != Nil {
				items = append(items, v)
			}
		}
	}
	return OneOrList(items)
}

func isNil(e expr) bool {
	v, ok := e.(literal)
	return ok && v.Type == Nil
}

// compare needs != and !~ to hold for all the items of a List, and the others for one.
func (ev *Evaluator) compare(c *comparison, left, right Value) bool {
	forAll := c.op[0] == '!'
	switch {
	case isNil(c.left) || isNil(c.right):
		return c.op == "=" && left.Type == right.Type || c.op == "!=" && left.Type != right.Type
	case left.Type == Nil || right.Type == Nil || !ev.work(1+len(left.Text)>>10):
		return false
	case left.Type == List:
		return ev.quantify(forAll, left.Items, func(item Value) bool { return ev.compare(c, item, right) })
	case right.Type == List:
		return ev.quantify(forAll, right.Items, func(item Value) bool { return ev.compare(c, left, item) })
	case c.pattern == nil:
		return holds(c.op, left, right)
	case left.Type != String:
		return false
	}
	var found bool
	found, ev.err = c.pattern.Matches(ev.ctx, left.Text)
	return found != forAll
}

func (ev *Evaluator) quantify(forAll bool, items []Value, test func(Value) bool) bool {
	for _, item := range items {
		if test(item) != forAll || ev.err != nil {
			return !forAll
		}
	}
	return forAll
}

// aggregate takes every number that the spans have, and is Nil if there is none.
func (ev *Evaluator) aggregate(a aggregate, spans []int) (result Value) {
	if a.function == "count" {
		return IntOf(int64(len(spans)))
	}
	var count int64
	for _, span := range spans {
		for v := range ev.valueOf(a.of, span).Each {
			if !v.isMeasure() || !ev.work(1) {
				continue
			}
			switch count++; {
			case count == 1, a.function == "min" && compare(v, result) < 0, a.function == "max" && compare(v, result) > 0:
				result = v
			case a.function == "sum" || a.function == "avg":
				result = calculate("+", result, v)
			}
		}
	}
	if a.function == "avg" {
		return calculate("/", result, IntOf(count))
	}
	return result
}
