package traces

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

var columnSeeds = flag.Uint64("columns.seeds", 24, "how many stores to ask both by columns and by rows")

// deleting is a signal whose scans leave out some traces.
type deleting struct {
	signal.Signal
	deleted *[]signal.Hidden
}

type deletingTail struct {
	signal.Tail
	deleted *[]signal.Hidden
}

func (d deleting) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return deletingTail{d.Signal.NewTail(r, blocks), d.deleted}
}

func (d deletingTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	v.Deleted = *d.deleted
	return d.Tail.Scan(ctx, v, request)
}

// columnTrial is a store that has retries in every place, and spans that only look like retries.
type columnTrial struct {
	trial
	ctx     context.Context
	deleted []signal.Hidden
	// idsApart is how many span ids there are, if it is more than the few that the dice have.
	idsApart int
}

func reverse(m pcommon.Map) {
	reversed := pcommon.NewMap()
	var names []string
	for name := range m.All() {
		names = append(names, name)
	}
	for _, name := range slices.Backward(names) {
		v, _ := m.Get(name)
		v.CopyTo(reversed.PutEmpty(name))
	}
	reversed.CopyTo(m)
}

func (r *columnTrial) nextSpan() sent {
	s := r.span(r.traces)
	if r.idsApart > 0 {
		s.span().SetSpanID(pcommon.SpanID{7: byte(1 + r.IntN(r.idsApart))})
		s.span().SetParentSpanID(pcommon.SpanID{7: byte(r.IntN(r.idsApart))})
		if len(r.all) > 0 && r.IntN(2) == 0 {
			parent := oneOf(r.dice, r.all...).span()
			s.span().SetTraceID(parent.TraceID())
			s.span().SetParentSpanID(parent.SpanID())
		}
		s.span().SetEndTimestamp(s.span().StartTimestamp() + pcommon.Timestamp(oneOf(r.dice, -1, 1000+r.IntN(30), r.IntN(1e9))))
		s.span().Attributes().PutInt("x", oneOf[int64](r.dice, 1, 2, 1<<40, -1<<40))
	}
	if len(r.all) > 0 && r.IntN(4) == 0 {
		oneOf(r.dice, r.all...).CopyTo(s.Traces)
		switch r.IntN(6) {
		case 0:
			s.span().Attributes().PutInt("unasked", r.Int64N(3))
		case 1:
			reverse(s.span().Attributes())
			reverse(s.resource().Resource().Attributes())
		}
	}
	r.all = append(r.all, s)
	return s
}

func (r *columnTrial) write() {
	var spans []sent
	for range 1 + r.IntN(oneOf(r.dice, 5, 40, 200)) {
		spans = append(spans, r.nextSpan())
	}
	body := encode(r, spans...)
	number := nest(proto.SpanAttributes, nest(proto.PairKey, []byte("x")), nest(proto.PairValue, []byte{byte(proto.ValueInt) << 3, 1}))
	text := textPair(proto.SpanAttributes, "x", "a")
	body = append(body, requestOf(spanOf(1, byte(1+r.IntN(250)), number, text), spanOf(1, byte(1+r.IntN(250)), text, number))...)
	w, err := DecodeOTLP(signal.Source{Tenant: oneOf(r.dice, "a", "a", "a", "b"), Hasher: signaltest.Hasher, Cuts: r.cuts()}, body)
	require.NoError(r, err)
	ref, err := r.store.Commit(w)
	require.NoError(r, err)
	if r.IntN(8) == 0 {
		r.store.Hide(ref)
	}
}

func (r *columnTrial) change() {
	step := r.IntN(10)
	if step < 7 {
		require.NoError(r, r.store.Flush(r.ctx))
	}
	if step < 6 {
		r.store.Trim()
	}
	switch step {
	case 0, 1:
		horizon := int64(epoch/span.NanosPerMilli) + oneOf[int64](r.dice, 0, 0, 1)
		require.NoError(r, r.store.Merge(r.ctx, func(string) int64 { return horizon }))
	case 2:
		require.NoError(r, r.store.Restart(r.ctx, r.cuts(), false))
	case 3:
		d := signal.Deletion{Tenant: "a", Kind: signal.Traces, Selectors: []string{idOf(1 + r.IntN(r.traces)).String()}, Keys: keys.All}
		r.deleted = append(r.deleted, signal.Hidden{Deletion: d})
	}
}

func (r *columnTrial) storedField() string {
	return oneOf(r.dice, r.textField().text, r.textField().text, r.attribute().text, oneOf(r.dice, "resource.service.name", ".service.name", "kind", "status", "duration",
		"span:id", "span:parentID", "trace:id", "event:timeSinceStart", "link:traceID", "link:spanID", "instrumentation:version", "span.unasked", "span.none"))
}

func (r *columnTrial) selector() string {
	duration := fmt.Sprint("duration ", oneOf(r.dice, naiveOrders...), oneOf(r.dice, " 1ns", " 1010", " 2.5", " 100ms"))
	test := oneOf(r.dice, "", "", duration, r.condition(0).text, r.condition(2).text, duration+" && "+r.condition(1).text, r.storedField()+" != nil")
	return "{" + test + "}" + oneOf(r.dice, "", "", "", " | { name != `a` }", " || { kind = server }")
}

func (r *columnTrial) metric() string {
	of := oneOf(r.dice, "duration", "duration", "duration * 2", r.attribute().text, "span.x", "span.x - 2")
	function := oneOf(r.dice, "rate()", "count_over_time()", "sum_over_time("+of+")", "avg_over_time("+of+")", "min_over_time("+of+")", "max_over_time("+of+")",
		"quantile_over_time("+of+", 0, .5, .9)", "histogram_over_time("+of+")")
	if r.IntN(6) == 0 {
		return fmt.Sprint(r.selector(), " | compare({", r.condition(1).text, "}", oneOf(r.dice, "", ", 2", fmt.Sprint(", 100, ", r.time(), ", ", r.time())), ")")
	}
	var by []string
	for range r.IntN(4) {
		by = append(by, oneOf(r.dice, r.storedField(), r.groupField().text))
	}
	if len(by) > 0 {
		function += " by (" + strings.Join(by, ", ") + ")"
	}
	return r.selector() + " | " + function
}

// both returns what is answered by columns, which must be what is answered by rows.
func both[T any](r *columnTrial, what string, ask func(context.Context) (T, error)) T {
	want, err := ask(context.WithValue(r.ctx, scan.ByRowsKey{}, true))
	require.NoError(r, err, what)
	got, err := ask(r.ctx)
	require.NoError(r, err, what)
	require.Equal(r, want, got, what)
	return got
}

func (r *columnTrial) compareWays() (answered bool) {
	sc, a, b := r.store.Scanner(oneOf(r.dice, "a", "a", "b")), r.time(), r.time()
	w := oneOf(r.dice, span.Window{Start: 0, End: epoch + uint64(4*time.Minute)}, span.Window{Start: min(a, b), End: max(a, b)})
	grid := oneOf(r.dice, onePoint, traceql.Grid{First: epoch, Step: uint64(time.Minute), Points: 5}, traceql.Grid{First: epoch + 1, Step: uint64(7 * time.Second), Points: 40})
	text := r.metric()
	series := both(r, fmt.Sprint(text, w), func(ctx context.Context) ([]traceql.Series, error) {
		return query.Measure(ctx, sc, parsed(r, text), w, grid)
	})

	text = r.selector()
	fields := []traceql.Field{traceql.FieldNamed(r.storedField()), {Intrinsic: traceql.Keys, Scope: oneOf(r.dice, traceql.Scopes...)}}
	both(r, fmt.Sprint(text, w, fields), func(ctx context.Context) ([][]traceql.Value, error) {
		return query.Values(ctx, sc, parsed(r, text), w, fields...)
	})
	both(r, fmt.Sprint("dependencies in ", w), func(ctx context.Context) ([]query.Dependency, error) { return query.Dependencies(ctx, sc, w) })
	return len(series) > 1
}

func TestColumnsAnswerAsRowsDo(t *testing.T) {
	asked, answered := 0, 0
	for seed := range *columnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &columnTrial{trial: trial{T: t, dice: dice{rand.New(rand.NewPCG(seed, 1))}}}
			r.ctx = context.WithValue(t.Context(), block.GroupRowsKey{}, oneOf(r.dice, 3, 20, 100, block.GroupRows))
			r.traces, r.idsApart = oneOf(r.dice, 2, 8, 50, 300), oneOf(r.dice, 0, 12, 250)
			sig := oneOf[signal.Signal](r.dice, New(signaltest.Hasher), sized(0, 64<<10))
			r.store = signaltest.New(deleting{sig, &r.deleted}, r.cuts())
			for range 6 {
				r.write()
				r.change()
				for range 8 {
					if asked++; r.compareWays() {
						answered++
					}
				}
			}
		})
	}
	t.Log(answered, "of", asked, "metrics had several series")
	require.Greater(t, answered, asked/4)
}

func TestARetryIsReadWholeOnlyOnce(t *testing.T) {
	const spans = 1500
	store := wideStore(t, 1, spans/10, 700)
	for _, s := range findSpans(t, store, 7) {
		commitSpans(t, store, nest(proto.ListField, s.AppendOTLP(nil)))
	}
	block := store.Blocks()[0].(*signaltest.Block)
	bytesRead := func() int64 {
		block.BytesRead.Store(0)
		series, err := query.Measure(t.Context(), store.Scanner("a"), parsed(t, "{} | count_over_time()"), span.AllTime, onePoint)
		require.NoError(t, err)
		require.EqualValues(t, spans, series[0].Points[0].Value)
		return block.BytesRead.Load()
	}
	require.Greater(t, bytesRead(), block.Size()/2)
	require.Less(t, bytesRead(), block.Size()/20)
}

func TestDependenciesAreNotLimitedAsSeriesAre(t *testing.T) {
	const services = 230 // whose pairs are more than a metric may have series
	var body []byte
	for service := range services {
		var spans [][]byte
		for trace := range services {
			parent := nest(proto.SpanParent, []byte{7: byte(1 + trace)})
			spans = append(spans, spanOf(1+trace, byte(1+service), parent))
		}
		resource := nest(proto.HeadField, textPair(proto.ResourceAttributes, "service.name", fmt.Sprint("s", service)))
		body = append(body, nest(proto.DataResources, resource, nest(proto.ListField, spans...))...)
	}
	store := newStore()
	w, err := DecodeOTLP(source, body)
	require.NoError(t, err)
	_, err = store.Commit(w)
	require.NoError(t, err)
	require.NoError(t, store.Flush(t.Context()))
	all, err := query.Dependencies(t.Context(), store.Scanner("a"), span.AllTime)
	require.NoError(t, err)
	require.Equal(t, services*(services-1), len(all))
	require.Equal(t, query.Dependency{Parent: "s0", Child: "s1", Calls: 1}, all[0])
}
