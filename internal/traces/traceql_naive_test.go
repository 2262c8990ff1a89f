package traces

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// The naive evaluator shares nothing with the real one. A query is drawn as a text together with a function
// that says what it means for pdata's spans. Its values are nil, bool, float64, string and []any.

type dice struct{ *rand.Rand }

func oneOf[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

const someUUID = "01234567-89ab-cdef-0123-456789abcdef"

func (d dice) attributes(m pcommon.Map) {
	for range d.IntN(4) {
		value := oneOf[any](d, 1, 2, 2.0, 2.5, "a", "b", "", "2", someUUID, true, false, []any{"a", "c"}, []any{1, 3}, nil)
		_ = m.PutEmpty(oneOf(d, "x", "http.route", "unasked")).FromRaw(value) // it takes all of those
	}
}

func (d dice) time() uint64 {
	return epoch + oneOf[uint64](d, 0, 1, 2e6, 59e9) + uint64(d.IntN(4))*uint64(time.Minute)
}

// span draws ids from so few that traces have shared ids, loops, several roots and none.
func (d dice) span(traces int) sent {
	s := sent{ptrace.NewTraces()}
	resource := s.ResourceSpans().AppendEmpty()
	if service := oneOf(d, services...); service != "unknown_service" {
		resource.Resource().Attributes().PutStr("service.name", service)
	}
	d.attributes(resource.Resource().Attributes())
	scope := resource.ScopeSpans().AppendEmpty()
	scope.Scope().SetName(oneOf(d, "", "a"))
	d.attributes(scope.Scope().Attributes())
	span, id := scope.Spans().AppendEmpty(), 1+d.IntN(6)
	span.SetTraceID(pcommon.TraceID(idOf(1 + d.IntN(traces))))
	span.SetSpanID(pcommon.SpanID{7: byte(id)})
	span.SetParentSpanID(pcommon.SpanID{7: byte(d.IntN(oneOf(d, id, id, id, 8)))})
	span.SetName(oneOf(d, "a", "b", ""))
	span.SetKind(ptrace.SpanKind(d.IntN(4)))
	span.Status().SetCode(ptrace.StatusCode(d.IntN(3)))
	span.Status().SetMessage(oneOf(d, "", "a"))
	span.SetStartTimestamp(pcommon.Timestamp(d.time()))
	span.SetEndTimestamp(span.StartTimestamp() + pcommon.Timestamp(d.IntN(4)))
	d.attributes(span.Attributes())
	for range oneOf(d, 0, 0, 1, 2) {
		event := span.Events().AppendEmpty()
		event.SetName(oneOf(d, "", "a", "b"))
		d.attributes(event.Attributes())
		d.attributes(span.Links().AppendEmpty().Attributes())
	}
	return s
}

func naiveValue(raw any) any {
	switch v := raw.(type) {
	case int64:
		return float64(v)
	case []any:
		for i := range v {
			v[i] = naiveValue(v[i])
		}
	}
	return raw
}

func naiveAttribute(m pcommon.Map, key string) any { return naiveValue(m.AsRaw()[key]) }

func naiveItems(v any) []any {
	if list, ok := v.([]any); ok || v == nil {
		return list
	}
	return []any{v}
}

func naiveList(n int, item func(int) any) any {
	var all []any
	for i := range n {
		all = append(all, naiveItems(item(i))...)
	}
	switch len(all) {
	case 0:
		return nil
	case 1:
		return all[0]
	}
	return all
}

type naiveExpr struct {
	text  string
	value func(s sent, trace []sent) any
}

func stored(text string, value func(sent) any) naiveExpr {
	return naiveExpr{text, func(s sent, _ []sent) any { return value(s) }}
}

func constant(text string, v any) naiveExpr { return stored(text, func(sent) any { return v }) }

func (s sent) scope() pcommon.InstrumentationScope { return s.resource().ScopeSpans().At(0).Scope() }
func (s sent) start() uint64                       { return uint64(s.span().StartTimestamp()) }
func (s sent) isParentOf(o sent) bool              { return s.span().SpanID() == o.span().ParentSpanID() }

func where(spans []sent, test func(sent) bool) []sent {
	return slices.DeleteFunc(slices.Clone(spans), func(s sent) bool { return !test(s) })
}

func (d dice) attribute() naiveExpr {
	key := oneOf(d, "x", "http.route")
	own := func(s sent) any { return naiveAttribute(s.span().Attributes(), key) }
	ofResource := func(s sent) any { return naiveAttribute(s.resource().Resource().Attributes(), key) }
	return oneOf(d, stored("span."+key, own), stored("resource."+strconv.Quote(key), ofResource),
		stored("instrumentation."+key, func(s sent) any { return naiveAttribute(s.scope().Attributes(), key) }),
		stored("event."+key, func(s sent) any {
			return naiveList(s.span().Events().Len(), func(i int) any { return naiveAttribute(s.span().Events().At(i).Attributes(), key) })
		}),
		stored("link."+key, func(s sent) any {
			return naiveList(s.span().Links().Len(), func(i int) any { return naiveAttribute(s.span().Links().At(i).Attributes(), key) })
		}),
		stored("."+key, func(s sent) any {
			if own(s) != nil {
				return own(s)
			}
			return ofResource(s)
		}))
}

func (d dice) textField() naiveExpr {
	return oneOf(d, d.attribute(), d.attribute(),
		stored("name", func(s sent) any { return s.span().Name() }),
		stored("span:statusMessage", func(s sent) any { return s.span().Status().Message() }),
		stored("instrumentation:name", func(s sent) any { return s.scope().Name() }),
		stored("event:name", func(s sent) any {
			return naiveList(s.span().Events().Len(), func(i int) any { return s.span().Events().At(i).Name() })
		}))
}

func (d dice) numberField() naiveExpr {
	return oneOf(d, d.attribute(), d.attribute(), d.attribute(),
		stored("duration", func(s sent) any { return float64(uint64(s.span().EndTimestamp()) - s.start()) }),
		naiveExpr{"span:childCount", func(s sent, trace []sent) any { return float64(len(where(trace, s.isParentOf))) }},
		naiveExpr{"trace:duration / 1m", func(s sent, trace []sent) any {
			first, last := s.start(), s.start()
			for _, o := range trace {
				first, last = min(first, o.start()), max(last, uint64(o.span().EndTimestamp()))
			}
			return float64(last-first) / 60e9
		}})
}

func (d dice) number() naiveExpr {
	return oneOf(d, constant("1", 1.0), constant("2", 2.0), constant("2.0", 2.0), constant("2.5", 2.5), constant("1ns", 1.0), constant("4 - 3 * 1", 1.0))
}

var naiveOrders = []string{"=", "=", "!=", "<", "<=", ">", ">="}

func naiveHolds(op string, a, b any) bool {
	if a == nil || fmt.Sprintf("%T", a) != fmt.Sprintf("%T", b) {
		return false
	}
	if strings.HasSuffix(op, "~") {
		return regexp.MustCompile("^("+b.(string)+")$").MatchString(a.(string)) == (op == "=~")
	}
	var less, more bool
	switch a := a.(type) {
	case float64:
		less, more = a < b.(float64), a > b.(float64)
	case string:
		less, more = a < b.(string), a > b.(string)
	}
	return map[string]bool{"=": a == b, "!=": a != b, "<": less, "<=": less || a == b, ">": more, ">=": more || a == b}[op]
}

func naiveComparison(field naiveExpr, op string, with naiveExpr) naiveExpr {
	return naiveExpr{field.text + " " + op + " " + with.text, func(s sent, trace []sent) any {
		items, b := naiveItems(field.value(s, trace)), with.value(s, trace)
		if b == nil {
			return (items == nil) == (op == "=")
		}
		passed := len(slices.DeleteFunc(slices.Clone(items), func(a any) bool { return !naiveHolds(op, a, b) }))
		return passed > 0 && (op[0] != '!' || passed == len(items))
	}}
}

func (d dice) comparison() naiveExpr {
	text := func(from ...string) naiveExpr { s := oneOf(d, from...); return constant(strconv.Quote(s), s) }
	word := func(from ...string) naiveExpr { s := oneOf(d, from...); return constant(s, s) }
	equality := oneOf(d, "=", "=", "!=")
	switch d.IntN(11) {
	case 0:
		return naiveComparison(d.textField(), oneOf(d, "=~", "!~"), text("a|b", "[b-z]", ".*", "0123.+", "a|"))
	case 1:
		return naiveComparison(d.attribute(), equality, oneOf(d, constant("nil", nil), constant("true", true)))
	case 2:
		return naiveComparison(stored("resource.service.name", func(s sent) any { return s.service() }), equality, text(services...))
	case 3:
		return naiveComparison(stored("status", func(s sent) any { return strings.ToLower(s.span().Status().Code().String()) }), equality, word("ok", "error", "unset"))
	case 4:
		return naiveComparison(stored("kind", func(s sent) any { return strings.ToLower(s.span().Kind().String()) }), equality, word("server", "unspecified"))
	case 5:
		return naiveComparison(stored("trace:id", func(s sent) any { return s.span().TraceID().String() }), equality, constant(`"2"`, idOf(2).String()))
	case 6, 7:
		return naiveComparison(d.numberField(), oneOf(d, naiveOrders...), d.number())
	}
	return naiveComparison(d.textField(), oneOf(d, "=", oneOf(d, naiveOrders...)), text("a", "b", "", "2", someUUID))
}

func (d dice) condition(depth int) naiveExpr {
	if depth == 0 {
		return d.comparison()
	}
	a, b := d.condition(d.IntN(depth)), d.condition(d.IntN(depth))
	return oneOf(d,
		naiveExpr{"!(" + a.text + ")", func(s sent, t []sent) any { return a.value(s, t) == false }},
		naiveExpr{a.text + " && " + b.text, func(s sent, t []sent) any { return a.value(s, t) == true && b.value(s, t) == true }},
		naiveExpr{"(" + a.text + " || " + b.text + ")", func(s sent, t []sent) any { return a.value(s, t) == true || b.value(s, t) == true }})
}

type naiveStage struct {
	text string
	// apply may return empty spansets, which count for nothing.
	apply func(in, trace []sent) [][]sent
}

func (n naiveStage) spans(in, trace []sent) []sent { return slices.Concat(n.apply(in, trace)...) }

func isAncestor(a, b sent, trace []sent) bool {
	below := where(trace, a.isParentOf)
	for i := 0; i < len(below); i++ {
		below = append(below, where(trace, func(s sent) bool { return below[i].isParentOf(s) && !slices.Contains(below, s) })...)
	}
	return slices.Contains(below, b)
}

var naiveRelations = map[string]func(left, right sent, trace []sent) bool{
	">":  func(l, r sent, _ []sent) bool { return l.isParentOf(r) },
	"<":  func(l, r sent, _ []sent) bool { return r.isParentOf(l) },
	">>": isAncestor,
	"<<": func(l, r sent, trace []sent) bool { return isAncestor(r, l, trace) },
	"~": func(l, r sent, _ []sent) bool {
		return l != r && l.span().ParentSpanID() == r.span().ParentSpanID() && !l.span().ParentSpanID().IsEmpty()
	},
}

func (d dice) structure(a, b naiveStage) naiveStage {
	variant, relation := oneOf(d, "", "!", "&"), oneOf(d, slices.Sorted(maps.Keys(naiveRelations))...)
	return naiveStage{"(" + a.text + ") " + variant + relation + " (" + b.text + ")", func(in, trace []sent) [][]sent {
		right := b.spans(in, trace)
		var paired []sent
		for _, l := range a.spans(in, trace) {
			partners := where(right, func(r sent) bool { return naiveRelations[relation](l, r, trace) })
			if paired = append(paired, partners...); variant == "&" && len(partners) > 0 {
				paired = append(paired, l)
			}
		}
		if variant == "!" {
			return [][]sent{where(right, func(s sent) bool { return !slices.Contains(paired, s) })}
		}
		return [][]sent{where(in, func(s sent) bool { return slices.Contains(paired, s) })}
	}}
}

func (d dice) combination(a, b naiveStage) naiveStage {
	op := oneOf(d, "&&", "||")
	return naiveStage{"(" + a.text + ") " + op + " (" + b.text + ")", func(in, trace []sent) [][]sent {
		left, right := a.spans(in, trace), b.spans(in, trace)
		if op == "&&" && len(left)*len(right) == 0 {
			return nil
		}
		return [][]sent{where(in, func(s sent) bool { return slices.Contains(left, s) || slices.Contains(right, s) })}
	}}
}

// naiveAggregate returns nil for no numbers.
func naiveAggregate(function string, values []any) any {
	var numbers []float64
	var sum float64
	for _, v := range naiveItems(naiveList(len(values), func(i int) any { return values[i] })) {
		if n, ok := v.(float64); ok {
			numbers, sum = append(numbers, n), sum+n
		}
	}
	if numbers == nil {
		return nil
	}
	count := float64(len(numbers))
	return map[string]any{"count": count, "sum": sum, "avg": sum / count, "min": slices.Min(numbers), "max": slices.Max(numbers)}[function]
}

func (d dice) function(of naiveExpr) (string, naiveExpr) {
	if d.IntN(3) == 0 {
		return "count", constant("", 1.0)
	}
	return oneOf(d, "sum", "avg", "min", "max"), of
}

func (d dice) having() naiveStage {
	function, of := d.function(oneOf(d, d.attribute(), stored("duration", func(s sent) any { return float64(uint64(s.span().EndTimestamp()) - s.start()) })))
	op, bound := oneOf(d, naiveOrders...), d.number()
	return naiveStage{fmt.Sprintf("%s(%s) %s %s", function, of.text, op, bound.text), func(in, trace []sent) [][]sent {
		var values []any
		for _, s := range in {
			values = append(values, of.value(s, trace))
		}
		return [][]sent{where(in, func(s sent) bool { return naiveHolds(op, naiveAggregate(function, values), bound.value(s, nil)) })}
	}}
}

func (d dice) groupField() naiveExpr {
	return oneOf(d, stored("name", func(s sent) any { return s.span().Name() }), stored("resource.service.name", func(s sent) any { return s.service() }),
		stored("statusMessage", func(s sent) any { return s.span().Status().Message() }), d.comparison())
}

func (d dice) grouping() naiveStage {
	by := d.groupField()
	return naiveStage{"by(" + by.text + ")", func(in, trace []sent) [][]sent {
		groups := map[any][]sent{}
		for _, s := range in {
			groups[by.value(s, trace)] = append(groups[by.value(s, trace)], s)
		}
		return slices.Collect(maps.Values(groups))
	}}
}

func piped(a, b naiveStage) naiveStage {
	return naiveStage{a.text + " | " + b.text, func(in, trace []sent) (out [][]sent) {
		for _, set := range a.apply(in, trace) {
			out = append(out, b.apply(set, trace)...)
		}
		return out
	}}
}

func (d dice) query(depth int) naiveStage {
	if depth == 0 {
		test := oneOf(d, constant("", true), d.condition(0), d.condition(0), d.condition(1), d.condition(2))
		return naiveStage{"{" + test.text + "}", func(in, trace []sent) [][]sent {
			return [][]sent{where(in, func(s sent) bool { return test.value(s, trace) == true })}
		}}
	}
	a, b := d.query(depth-1), d.query(d.IntN(depth))
	coalesced := naiveStage{a.text + " | coalesce()", func(in, trace []sent) [][]sent { return [][]sent{a.spans(in, trace)} }}
	return oneOf(d, d.structure(a, b), d.structure(a, b), d.combination(a, b), coalesced,
		piped(a, d.having()), piped(a, d.grouping()), piped(a, naiveStage{"(" + b.text + ")", b.apply}))
}
