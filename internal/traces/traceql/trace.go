package traceql

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// Span is what a query sees of a span.
type Span struct {
	ID, Parent uint64 // an ID is never zero, and a root's Parent is
	Start, End uint64 // Unix nanoseconds
	// Values are by the query's Fields. The caller sets those that are stored.
	Values        []Value
	Name, Service string
	Failed        bool  // its status is error
	Kind          int32 // OTLP's number
}

// Trace is all the distinct spans of a trace, at least one.
type Trace struct {
	Spans []Span

	byID, byParent map[uint64][]int
}

func (t *Trace) idOf(span int) uint64     { return t.Spans[span].ID }
func (t *Trace) parentOf(span int) uint64 { return t.Spans[span].Parent }

func (t *Trace) withID(id uint64) []int {
	if t.byID == nil {
		t.byID = t.index(t.idOf)
	}
	return t.byID[id]
}

func (t *Trace) children(id uint64) []int {
	if t.byParent == nil {
		t.byParent = t.index(t.parentOf)
	}
	return t.byParent[id]
}

func (t *Trace) index(key func(span int) uint64) map[uint64][]int {
	index := map[uint64][]int{}
	for span := range t.Spans {
		index[key(span)] = append(index[key(span)], span)
	}
	return index
}

// root returns the first span without a parent, or nil.
func (t *Trace) root() *Span {
	if i := slices.IndexFunc(t.Spans, func(s Span) bool { return s.Parent == 0 }); i >= 0 {
		return &t.Spans[i]
	}
	return nil
}

func (t *Trace) duration() time.Duration {
	last := slices.MaxFunc(t.Spans, func(a, b Span) int { return cmp.Compare(a.End, b.End) })
	return Between(t.Spans[0].Start, last.End)
}

// Between returns the time from a start to an end, or zero if the end is the earlier.
func Between(start, end uint64) time.Duration {
	return time.Duration(min(max(end, start)-start, math.MaxInt64))
}

// deriver returns what works out an intrinsic that is not stored.
func (t *Trace) deriver(in Intrinsic) func(*Span) Value {
	var same Value
	switch root := t.root(); {
	case in == childCount:
		return func(s *Span) Value { return IntOf(int64(len(t.children(s.ID)))) }
	case in == parentService:
		return t.parentServices()
	case in == traceDuration:
		same = DurationOf(t.duration())
	case in == rootName && root != nil:
		same = StringOf(root.Name)
	case in == rootService && root != nil:
		same = StringOf(root.Service)
	}
	return func(*Span) Value { return same }
}

// parentServices takes, of the spans that have the parent's id, a server or a consumer, since its client may share its id. Otherwise it takes the last.
func (t *Trace) parentServices() func(*Span) Value {
	const server, consumer = 2, 5
	receives := func(s *Span) bool { return s != nil && (s.Kind == server || s.Kind == consumer) }
	parents := map[uint64]*Span{}
	for i := range t.Spans {
		if s := &t.Spans[i]; receives(s) || !receives(parents[s.ID]) {
			parents[s.ID] = s
		}
	}
	return func(s *Span) Value {
		if parent := parents[s.Parent]; parent != nil {
			return StringOf(parent.Service)
		}
		return Value{}
	}
}

func orderSpans(a, b Span) int {
	if order := cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Name, b.Name), cmp.Compare(a.End, b.End),
		cmp.Compare(a.Parent, b.Parent), slices.CompareFunc(a.Values, b.Values, Order))
}

// Result is what a query yields of one trace.
type Result struct {
	query *Query
	trace *Trace
	sets  []spanset // no span is in two
}

// Evaluate puts a trace through the query's pipeline. It sorts the spans, and completes their values.
func (ev *Evaluator) Evaluate(t *Trace) (Result, error) {
	slices.SortFunc(t.Spans, orderSpans)
	for place, f := range ev.query.Fields {
		if f.Stored() || !ev.work(len(t.Spans)) {
			continue
		}
		derive := t.deriver(f.Intrinsic)
		for i := range t.Spans {
			t.Spans[i].Values[place] = derive(&t.Spans[i])
		}
	}
	all := make([]int, len(t.Spans))
	for i := range all {
		all[i] = i
	}
	ev.trace = t
	sets := ev.query.root.apply(ev, spanset{spans: all})
	return Result{ev.query, t, sets}, ev.err
}

// Spans yields the spans of all the spansets, once each.
func (r Result) Spans() iter.Seq[*Span] {
	return func(yield func(*Span) bool) {
		for _, set := range r.sets {
			for _, span := range set.spans {
				if !yield(&r.trace.Spans[span]) {
					return
				}
			}
		}
	}
}
