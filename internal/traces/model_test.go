package traces

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

const epoch = 1_800_000_000 * uint64(time.Second)

var (
	tenants  = []string{"a", "b"}
	services = []string{"cart", "stock", "unknown_service"}
	names    = []string{"GET", "PUT", ""}
	starts   = []uint64{0, epoch - uint64(7*time.Hour), epoch - uint64(5*time.Minute), epoch - 1, epoch, epoch + 1, epoch + 2e6, epoch + uint64(time.Hour), math.MaxUint64}
)

// sent is one span with its resource and scope, as pdata sees it.
type sent struct{ ptrace.Traces }

func (s sent) resource() ptrace.ResourceSpans { return s.ResourceSpans().At(0) }
func (s sent) span() ptrace.Span              { return s.resource().ScopeSpans().At(0).Spans().At(0) }

func (s sent) service() string {
	if name, ok := s.resource().Resource().Attributes().Get("service.name"); ok {
		return name.Str()
	}
	return "unknown_service"
}

func (s sent) String() string {
	text, _ := new(ptrace.JSONMarshaler).MarshalTraces(s.Traces)
	return string(text)
}

func pick[T any](t *rapid.T, from ...T) T { return rapid.SampledFrom(from).Draw(t, "") }

func drawValue(t *rapid.T, v pcommon.Value, depth int) {
	switch rapid.IntRange(0, 7-2*(depth/2)).Draw(t, "") {
	case 0:
		v.SetStr(pick(t, "1", "", "é", string(make([]byte, span.LongTextForm-1)), string(make([]byte, span.LongTextForm)),
			"01234567-89ab-cdef-0123-456789abcdef", "01234567-89AB-cdef-0123-456789abcdef"))
	case 1:
		v.SetInt(pick[int64](t, 1, 0, -1, math.MaxInt64))
	case 2:
		v.SetDouble(pick(t, 0, 1.5, math.Inf(-1)))
	case 3:
		v.SetBool(pick(t, true, false))
	case 4:
		v.SetEmptyBytes().Append(0xff)
	case 6:
		drawAttributes(t, v.SetEmptyMap(), depth+1)
	case 7:
		list := v.SetEmptySlice()
		for range pick(t, 0, 2) {
			drawValue(t, list.AppendEmpty(), depth+1)
		}
	}
}

func drawAttributes(t *rapid.T, m pcommon.Map, depth int) {
	for range pick(t, 0, 1, 3) {
		drawValue(t, m.PutEmpty(pick(t, "x", "http.route", "")), depth)
	}
}

// decodeAnyTime also takes the times that only earlier releases did, and that stores still hold.
func decodeAnyTime(src signal.Source, body []byte) (signal.Write, error) {
	return decodeOTLP(src, body, func(_, _ uint64) error { return nil })
}

func drawID(t *rapid.T) span.ID { return span.ID{15: rapid.ByteRange(1, 12).Draw(t, "trace")} }

func drawSpan(t *rapid.T) sent {
	all := ptrace.NewTraces()
	resource := all.ResourceSpans().AppendEmpty()
	scope := resource.ScopeSpans().AppendEmpty()
	s := scope.Spans().AppendEmpty()
	if service := pick(t, services...); service != "unknown_service" {
		resource.Resource().Attributes().PutStr("service.name", service)
	}
	s.SetTraceID(pcommon.TraceID(drawID(t)))
	s.SetSpanID(pcommon.SpanID{0: pick[byte](t, 1, 2, 255)})
	s.SetParentSpanID(pcommon.SpanID{0: pick[byte](t, 0, 1, 2)})
	s.SetName(pick(t, names...))
	s.SetKind(pick[ptrace.SpanKind](t, 0, 2))
	s.SetStartTimestamp(pcommon.Timestamp(pick(t, starts...)))
	s.SetEndTimestamp(pick(t, s.StartTimestamp()+10, s.StartTimestamp()+1000, 0))
	s.Status().SetCode(pick[ptrace.StatusCode](t, 0, 1, 2, -1))
	drawAttributes(t, s.Attributes(), 0)
	if pick(t, false, true) {
		drawRareFields(t, resource)
	}
	return sent{all}
}

func drawRareFields(t *rapid.T, resource ptrace.ResourceSpans) {
	text, count := func() string { return pick(t, "", "t") }, func() uint32 { return pick[uint32](t, 0, math.MaxUint32) }
	scope := resource.ScopeSpans().At(0)
	resource.SetSchemaUrl(text())
	resource.Resource().SetDroppedAttributesCount(count())
	drawAttributes(t, resource.Resource().Attributes(), 1)
	scope.SetSchemaUrl(text())
	scope.Scope().SetName(text())
	scope.Scope().SetVersion(text())
	scope.Scope().SetDroppedAttributesCount(count())
	drawAttributes(t, scope.Scope().Attributes(), 1)
	s := scope.Spans().At(0)
	s.TraceState().FromRaw(text())
	s.Status().SetMessage(text())
	s.SetFlags(count())
	s.SetDroppedAttributesCount(count())
	s.SetDroppedEventsCount(count())
	s.SetDroppedLinksCount(count())
	for range pick(t, 0, 2) {
		event, link := s.Events().AppendEmpty(), s.Links().AppendEmpty()
		event.SetName(text())
		event.SetTimestamp(pcommon.Timestamp(pick(t, starts...)))
		event.SetDroppedAttributesCount(count())
		drawAttributes(t, event.Attributes(), 1)
		link.SetTraceID(pcommon.TraceID{pick[byte](t, 0, 1)})
		link.SetSpanID(pcommon.SpanID{pick[byte](t, 0, 1)})
		link.TraceState().FromRaw(text())
		link.SetFlags(count())
		link.SetDroppedAttributesCount(count())
		drawAttributes(t, link.Attributes(), 2)
	}
}

func encode(t require.TestingT, spans ...sent) []byte {
	var body []byte
	for _, s := range spans {
		one, err := new(ptrace.ProtoMarshaler).MarshalTraces(s.Traces)
		require.NoError(t, err)
		body = append(body, one...)
	}
	return body
}

// spansOf returns each span of a trace as sent.String does, sorted.
func spansOf(t require.TestingT, trace span.Trace) []string {
	all, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(trace.OTLP())
	require.NoError(t, err)
	return sent{all}.each()
}

// each is for a request of many spans. It returns each as String does, sorted.
func (s sent) each() (spans []string) {
	for _, resource := range s.ResourceSpans().All() {
		for i, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				one := ptrace.NewTraces()
				resource.CopyTo(one.ResourceSpans().AppendEmpty())
				scopes, n := one.ResourceSpans().At(0).ScopeSpans(), -1
				scopes.RemoveIf(func(ptrace.ScopeSpans) bool { n++; return n != i })
				scopes.At(0).Spans().RemoveIf(func(ptrace.Span) bool { return true })
				span.CopyTo(scopes.At(0).Spans().AppendEmpty())
				spans = append(spans, sent{one}.String())
			}
		}
	}
	slices.Sort(spans)
	return spans
}

// model is a store beside the list of what was written to it.
type model struct {
	ctx     context.Context
	store   *signaltest.Store
	commits []modelCommit
	flushed int
	pool    []sent
}

type modelCommit struct {
	tenant string
	spans  []sent
	hidden bool
}

func drawCuts(t *rapid.T) keys.Cuts {
	return pick(t, nil, keys.Cuts{1 << 63}, keys.Cuts{1 << 61, 1 << 62, 3 << 62})
}

func (m *model) write(t *rapid.T) {
	c := modelCommit{tenant: pick(t, tenants...), hidden: pick(t, false, false, false, true)}
	for range rapid.IntRange(1, 8).Draw(t, "spans") {
		if len(m.pool) > 0 && pick(t, false, false, true) {
			c.spans = append(c.spans, pick(t, m.pool...))
		} else {
			m.pool = append(m.pool, drawSpan(t))
			c.spans = append(c.spans, m.pool[len(m.pool)-1])
		}
	}
	w, err := decodeAnyTime(signal.Source{Tenant: c.tenant, Hasher: signaltest.Hasher, Cuts: drawCuts(t)}, encode(t, c.spans...))
	require.NoError(t, err)
	require.Equal(t, len(c.spans), w.Rows)
	ref, err := m.store.Commit(w)
	require.NoError(t, err)
	if m.commits = append(m.commits, c); c.hidden {
		m.store.Hide(ref)
	}
}

func (m *model) flush(t *rapid.T) {
	require.NoError(t, m.store.Flush(m.ctx))
	m.flushed = len(m.commits)
	for i := range m.commits {
		m.commits[i].hidden = false
	}
}

// merge drops the oldest spans of one tenant.
func (m *model) merge(t *rapid.T) {
	m.store.Trim()
	horizon := map[string]int64{"a": pick(t, 0, int64(epoch/span.NanosPerMilli))}
	require.NoError(t, m.store.Merge(m.ctx, func(tenant string) int64 { return horizon[tenant] }))
	left := map[string]bool{}
	for i := range m.commits[:m.flushed] {
		c := &m.commits[i]
		c.spans = slices.DeleteFunc(c.spans, func(s sent) bool { return int64(s.span().StartTimestamp()/span.NanosPerMilli) < horizon[c.tenant] })
		for _, s := range c.spans {
			left[c.tenant+s.String()] = true
		}
	}
	rows := 0
	for _, b := range m.store.Blocks() {
		rows += int(b.Contents().Rows)
	}
	require.Equal(t, len(left), rows)
}

func (m *model) visible(tenant string) (spans []sent) {
	for _, c := range m.commits {
		if c.tenant == tenant && !c.hidden {
			spans = append(spans, c.spans...)
		}
	}
	return spans
}

func (m *model) trace(tenant string, id span.ID, w span.Window) (spans []string) {
	for _, s := range m.visible(tenant) {
		if start := uint64(s.span().StartTimestamp()); span.ID(s.span().TraceID()) == id && w.Start <= start && start <= w.End {
			spans = append(spans, s.String())
		}
	}
	slices.Sort(spans)
	return slices.Compact(spans)
}

func drawWindow(t *rapid.T) span.Window {
	a, b := pick(t, starts...), pick(t, starts...)
	return pick(t, span.AllTime, span.Window{Start: min(a, b), End: max(a, b)})
}

func (m *model) checkFind(t *rapid.T, tenant string) {
	id, w := drawID(t), drawWindow(t)
	found, err := query.Find(m.ctx, m.store.Scanner(tenant), pick(t, keys.All, keys.One(Key(signaltest.Hasher, tenant, id))), []span.ID{id}, w)
	require.NoError(t, err)
	var got []string
	for _, trace := range found {
		got = append(got, spansOf(t, trace)...)
	}
	require.LessOrEqual(t, len(found), 1)
	require.Equal(t, m.trace(tenant, id, w), got)
}

func (s sent) matches(f span.Filter) bool {
	span := s.span()
	start, end := uint64(span.StartTimestamp()), uint64(span.EndTimestamp())
	duration := time.Duration(max(start, end) - start)
	maps := []pcommon.Map{span.Attributes(), s.resource().Resource().Attributes(), s.resource().ScopeSpans().At(0).Scope().Attributes()}
	for _, event := range span.Events().All() {
		maps = append(maps, event.Attributes())
	}
	for key, want := range f.Tags {
		has := func(m pcommon.Map) bool { v, ok := m.Get(key); return ok && v.AsString() == want }
		if !slices.ContainsFunc(maps, has) && (key != "error" || span.Status().Code() != ptrace.StatusCodeError) {
			return false
		}
	}
	return cmp.Or(f.Service, s.service()) == s.service() && cmp.Or(f.Operation, span.Name()) == span.Name() &&
		f.Start <= start && start <= f.End && f.MinDuration <= duration && duration <= cmp.Or(f.MaxDuration, duration)
}

func (m *model) checkSearch(t *rapid.T, tenant string) {
	f := span.Filter{Window: drawWindow(t), Service: pick(t, "", "cart", "unknown_service"), Operation: pick(t, "", "", "GET"), MinDuration: pick[time.Duration](t, 0, 0, 1000),
		MaxDuration: pick[time.Duration](t, 0, 0, 10), Tags: pick(t, nil, nil, map[string]string{"x": "1"}, map[string]string{"error": "true"}), MoreTags: nil}
	newest := map[span.ID]uint64{}
	for _, s := range m.visible(tenant) {
		if id := span.ID(s.span().TraceID()); s.matches(f) {
			newest[id] = max(newest[id], uint64(s.span().StartTimestamp()))
		}
	}
	want := slices.SortedFunc(maps.Keys(newest), func(a, b span.ID) int { return cmp.Or(cmp.Compare(newest[b], newest[a]), cmp.Compare(a[15], b[15])) })
	limit := pick(t, 1, 2, 5, 20)
	found, err := query.Search(m.ctx, m.store.Scanner(tenant), f, limit)
	require.NoError(t, err)
	require.Len(t, found, min(limit, len(want)))
	for i, trace := range found {
		require.Equal(t, want[i], trace.ID)
		require.Equal(t, m.trace(tenant, trace.ID, span.AllTime), spansOf(t, trace))
	}
}

func (m *model) checkNames(t *rapid.T, tenant string) {
	wantServices, wantOperations := map[string]bool{}, map[query.Operation]bool{}
	for _, s := range m.visible(tenant) {
		if wantServices[s.service()] = true; s.service() == "cart" {
			wantOperations[query.Operation{Name: s.span().Name(), Kind: map[ptrace.SpanKind]string{2: "server"}[s.span().Kind()]}] = true
		}
	}
	gotServices, err := query.Services(m.ctx, m.store.Scanner(tenant), span.AllTime)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(slices.Sorted(maps.Keys(wantServices))), fmt.Sprint(gotServices))
	gotOperations, err := query.Operations(m.ctx, m.store.Scanner(tenant), "cart", span.AllTime)
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Collect(maps.Keys(wantOperations)), gotOperations)
	m.checkNamesInAWindow(t, tenant)
}

// A list has every name of its window, and no other.
func (m *model) checkNamesInAWindow(t *rapid.T, tenant string) {
	w := drawWindow(t)
	services, err := query.Services(m.ctx, m.store.Scanner(tenant), w)
	require.NoError(t, err)
	operations, err := query.Operations(m.ctx, m.store.Scanner(tenant), "cart", w)
	require.NoError(t, err)
	var wantServices []string
	var wantOperations []query.Operation
	for _, s := range m.visible(tenant) {
		start := uint64(s.span().StartTimestamp())
		op := query.Operation{Name: s.span().Name(), Kind: map[ptrace.SpanKind]string{2: "server"}[s.span().Kind()]}
		if w.Has(start) {
			require.Contains(t, services, s.service())
			require.True(t, s.service() != "cart" || slices.Contains(operations, op), op)
			wantServices = append(wantServices, s.service())
			wantOperations = append(wantOperations, op)
		}
	}
	require.Subset(t, wantServices, services)
	require.Subset(t, wantOperations, operations)
}

func TestAgainstModel(t *testing.T) {
	ctx, sig := t.Context(), New(signaltest.Hasher)
	rapid.Check(t, func(t *rapid.T) {
		m := &model{ctx: ctx, store: signaltest.New(pick[signal.Signal](t, sig, sized(0, 2<<10)), drawCuts(t))}
		t.Repeat(map[string]func(*rapid.T){
			"write": m.write, "write more": m.write, "flush": m.flush, "merge": m.merge,
			"trim":    func(*rapid.T) { m.store.Trim() },
			"restart": func(t *rapid.T) { require.NoError(t, m.store.Restart(ctx, drawCuts(t), false)) },
			"": func(t *rapid.T) {
				tenant := pick(t, tenants...)
				m.checkFind(t, tenant)
				m.checkSearch(t, tenant)
				m.checkNames(t, tenant)
				for _, b := range m.store.Blocks() {
					found, err := sig.Verify(ctx, b)
					require.NoError(t, err)
					require.Equal(t, b.Contents(), found)
				}
			},
		})
	})
}
