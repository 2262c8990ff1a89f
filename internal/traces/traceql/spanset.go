package traceql

import (
	"math"
	"slices"
	"time"
)

// spanset is some spans of a trace, by their places in it, in order. It is never empty, and never changed.
type spanset struct {
	spans []int
	// labels has the values by which it was grouped, and its aggregates.
	labels []Label
}

// Label is a named value.
type Label struct {
	Key   string
	Value Value
}

// The memory of a spanset with its place in a map, and of a label.
const (
	spansetBytes = 128
	labelBytes   = 16 + ValueBytes
)

func (ev *Evaluator) labelled(set spanset, key string, v Value) spanset {
	ev.hold(spansetBytes + labelBytes*(len(set.labels)+1))
	return spanset{set.spans, slices.Concat(set.labels, []Label{{key, v}})}
}

// only returns a spanset with these spans in place of its own, unless there are none.
func (s spanset) only(spans []int) []spanset {
	if len(spans) == 0 {
		return nil
	}
	return []spanset{{spans, s.labels}}
}

// spansOf returns the spans that are in any of some spansets.
func (ev *Evaluator) spansOf(sets ...spanset) (spans []int) {
	if len(sets) == 1 {
		return sets[0].spans
	}
	for _, set := range sets {
		spans = append(spans, set.spans...)
	}
	ev.work(len(spans))
	slices.Sort(spans)
	return slices.Compact(spans)
}

func (ev *Evaluator) keep(spans []int, test func(span int) bool) (kept []int) {
	for _, span := range spans {
		if !ev.work(1) {
			return nil
		}
		if test(span) {
			kept = append(kept, span)
		}
	}
	return kept
}

func (p pipeline) apply(ev *Evaluator, in spanset) []spanset {
	sets := []spanset{in}
	for _, s := range p {
		var next []spanset
		for _, set := range sets {
			if !ev.work(1) {
				return nil
			}
			next = append(next, s.apply(ev, set)...)
		}
		sets = next
	}
	return sets
}

func (f filter) apply(ev *Evaluator, in spanset) []spanset {
	return in.only(ev.keep(in.spans, func(span int) bool { return ev.valueOf(f.test, span).isTrue() }))
}

func (h having) apply(ev *Evaluator, in spanset) []spanset {
	if !ev.value(h.test, subject{spans: in.spans}).isTrue() {
		return nil
	}
	for _, a := range h.aggregates {
		v := ev.aggregate(a, in.spans)
		if v.Type == Float && a.of.yields() == Duration && math.Abs(v.Float()) < math.MaxInt64 {
			v = DurationOf(time.Duration(v.Float())) // which a division has made a float
		}
		in = ev.labelled(in, a.text, v)
	}
	return []spanset{in}
}

// keyOf returns what a span is grouped by. Of its events or links that is their distinct values, so two that are alike count as one.
func (g grouping) keyOf(ev *Evaluator, values []Value) Value {
	v := ev.value(g.by, subject{values: values})
	if v.Type != List || !slices.ContainsFunc(appendFields(nil, g.by), Field.isOfParts) || !ev.mayMake(len(v.Items)) {
		return v
	}
	items := slices.Clone(v.Items)
	slices.SortFunc(items, Order)
	return OneOrList(slices.CompactFunc(items, func(a, b Value) bool { return Order(a, b) == 0 }))
}

func (g grouping) apply(ev *Evaluator, in spanset) (groups []spanset) {
	places := map[string]int{}
	var key []byte
	for _, span := range in.spans {
		ev.items = 0
		v := g.keyOf(ev, ev.trace.Spans[span].Values)
		if key = v.AppendKey(key[:0]); !ev.work(len(key) >> 8) {
			return nil
		}
		place, known := places[string(key)]
		if !known {
			ev.hold(len(key) + ValueBytes*cap(v.Items))
			place = len(groups)
			places[string(key)] = place
			groups = append(groups, ev.labelled(spanset{labels: in.labels}, g.label, v))
		}
		groups[place].spans = append(groups[place].spans, span)
	}
	return groups
}

func (c coalescing) apply(ev *Evaluator, in spanset) []spanset {
	return in.only(ev.spansOf(c.of.apply(ev, in)...))
}

func (c combination) apply(ev *Evaluator, in spanset) []spanset {
	left, right := c.left.apply(ev, in), c.right.apply(ev, in)
	if c.op == "&&" && (len(left) == 0 || len(right) == 0) {
		return nil
	}
	return in.only(ev.spansOf(append(left, right...)...))
}

var inverses = map[string]string{">": "<", ">>": "<<", "<": ">", "<<": ">>", "~": "~"}

func (s structural) apply(ev *Evaluator, in spanset) []spanset {
	left, right := ev.spansOf(s.left.apply(ev, in)...), ev.spansOf(s.right.apply(ev, in)...)
	isRelated := ev.related(s.relation, left)
	found := ev.keep(right, func(span int) bool { return isRelated(span) != (s.variant == "!") })
	if s.variant == "&" {
		found = ev.spansOf(spanset{spans: found}, spanset{spans: ev.keep(left, ev.related(inverses[s.relation], right))})
	}
	return in.only(found)
}

// related returns a test of whether a span is a child, descendant, parent, ancestor or sibling of any of some others.
// It goes by ids, in linear time, even if spans share an id or their parents form a loop.
func (ev *Evaluator) related(relation string, others []int) func(span int) bool {
	t := ev.trace
	if relation == "~" {
		return t.siblingOf(others)
	}
	// A step leads from a span to those whose arrival is its departure.
	departure, arrival, arriving := t.idOf, t.parentOf, t.children
	if relation[0] == '<' {
		departure, arrival, arriving = t.parentOf, t.idOf, t.withID
	}
	reached := map[uint64]bool{}
	for queue := slices.Clone(others); len(queue) > 0 && ev.work(1); queue = queue[1:] {
		id := departure(queue[0])
		if transitive := len(relation) == 2; transitive && !reached[id] {
			queue = append(queue, arriving(id)...)
		}
		reached[id] = true
	}
	return func(span int) bool { return reached[arrival(span)] }
}

func (t *Trace) siblingOf(others []int) func(span int) bool {
	children := map[uint64]int{}
	for _, span := range others {
		children[t.parentOf(span)]++
	}
	return func(span int) bool {
		siblings := children[t.parentOf(span)]
		if _, itself := slices.BinarySearch(others, span); itself {
			siblings--
		}
		return t.parentOf(span) != 0 && siblings > 0
	}
}
