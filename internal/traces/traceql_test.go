package traces

import (
	"cmp"
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

var naiveSeeds = flag.Uint64("traceql.seeds", 16, "how many stores to compare TraceQL with the naive evaluator on")

func parsed(t testing.TB, text string) *traceql.Query {
	q, err := traceql.Parse(text, new(regex.Budget))
	require.NoError(t, err, text)
	return q
}

// trial is a store beside the distinct spans that tenant "a" has written to it.
type trial struct {
	*testing.T
	dice
	store  *signaltest.Store
	traces int
	all    []sent
	known  map[string]bool
	byID   map[span.ID][]sent
	// isShared says that tenant "c" has some of those spans in its place.
	isShared bool
}

func (r *trial) scanner() signal.Scanner {
	if r.isShared {
		return signal.Federate([]signal.Scope{{Tenant: "a", Keys: keys.All}, {Tenant: "c", Keys: keys.All}}, r.store.Scanner)
	}
	return r.store.Scanner("a")
}

func (r *trial) cuts() keys.Cuts {
	return oneOf(r.dice, nil, keys.Cuts{1 << 63}, keys.Cuts{1 << 62, 3 << 62})
}

// write sends new spans, retries, and spans that differ from earlier ones only where no query looks.
func (r *trial) write() {
	tenant := oneOf(r.dice, "a", "a", "a", "b")
	var spans []sent
	for range 1 + r.IntN(3*r.traces) {
		s := r.span(r.traces)
		if len(r.all) > 0 && r.IntN(4) == 0 {
			oneOf(r.dice, r.all...).CopyTo(s.Traces)
			if r.IntN(3) == 0 {
				s.span().Attributes().PutInt("unasked", r.Int64N(3))
			}
		}
		spans = append(spans, s)
		if id := span.ID(s.span().TraceID()); tenant == "a" && !r.known[s.String()] {
			r.known[s.String()] = true
			r.all, r.byID[id] = append(r.all, s), append(r.byID[id], s)
		}
	}
	for some := range slices.Chunk(spans, oneOf(r.dice, 1, 1000)) {
		w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher, Cuts: r.cuts()}, encode(r, some...))
		require.NoError(r, err)
		require.Equal(r, len(some), w.Rows)
		_, err = r.store.Commit(w)
		require.NoError(r, err)
	}
}

func (r *trial) compact() {
	step := r.IntN(8)
	if step < 5 {
		require.NoError(r, r.store.Flush(r.Context()))
	}
	if step < 4 {
		r.store.Trim()
	}
	if step == 0 {
		require.NoError(r, r.store.Merge(r.Context(), keepAll))
	}
	if step == 1 {
		require.NoError(r, r.store.Restart(r.Context(), r.cuts(), false))
	}
}

func describeSets(sets [][]string) string {
	var texts []string
	for _, set := range sets {
		if slices.Sort(set); len(set) > 0 {
			texts = append(texts, fmt.Sprint(set))
		}
	}
	slices.Sort(texts)
	return strings.Join(texts, " ")
}

func (r *trial) checkSearch(q naiveStage, w span.Window) (traces int) {
	newest, described := map[span.ID]uint64{}, map[span.ID]string{}
	for id, trace := range r.byID {
		var sets [][]string
		for i, set := range q.apply(trace, trace) {
			sets = append(sets, nil)
			for _, s := range set {
				if sets[i] = append(sets[i], fmt.Sprint(s.span().SpanID()[7], s.start(), s.span().Name())); w.Has(s.start()) {
					newest[id] = max(newest[id], s.start())
				}
			}
		}
		failed := where(trace, func(s sent) bool { return s.span().Status().Code() == span.StatusError })
		described[id] = fmt.Sprintln(id, len(trace), len(failed), describeSets(sets))
	}
	ids := slices.SortedFunc(maps.Keys(newest), func(a, b span.ID) int { return cmp.Or(cmp.Compare(newest[b], newest[a]), cmp.Compare(a[15], b[15])) })
	limit := oneOf(r.dice, 1, 3, 100)
	var want, got []string
	for _, id := range ids[:min(limit, len(ids))] {
		want = append(want, described[id])
	}
	found, err := query.MatchTraces(r.Context(), r.scanner(), parsed(r, q.text), w, limit, math.MaxInt)
	require.NoError(r, err, q.text)
	for _, m := range found {
		sets, spans, failed := make([][]string, len(m.Spansets)), 0, 0
		for i, set := range m.Spansets {
			for _, s := range set.Spans {
				sets[i] = append(sets[i], fmt.Sprint(s.ID, s.Start, s.Name))
			}
		}
		for _, tally := range m.Services {
			spans += tally.Spans
			failed += tally.Errors
		}
		got = append(got, fmt.Sprintln(m.ID, spans, failed, describeSets(sets)))
	}
	require.Equal(r, want, got, "%s in %v", q.text, w)
	return len(got)
}

func (r *trial) checkMetric(q naiveStage, w span.Window) {
	const step = uint64(time.Minute)
	function, of := r.function(r.attribute())
	by := r.groupField()
	values := map[string][]any{}
	for _, trace := range r.byID {
		for _, s := range where(q.spans(trace, trace), func(s sent) bool { return w.Has(s.start()) }) {
			point := fmt.Sprintf("%v at %d", by.value(s, trace), (s.start()+step-1)/step*step)
			values[point] = append(values[point], of.value(s, trace))
		}
	}
	want, got := map[string]any{}, map[string]any{}
	for point, all := range values {
		if v := naiveAggregate(function, all); v != nil {
			want[point] = v
		}
	}
	text := fmt.Sprintf("%s | %s_over_time(%s) by (%s)", q.text, function, of.text, by.text)
	series, err := query.Measure(r.Context(), r.scanner(), parsed(r, text), w, traceql.Grid{First: epoch, Step: step, Points: 5})
	require.NoError(r, err, text)
	for _, s := range series {
		for _, p := range slices.DeleteFunc(s.Points, func(p traceql.Point) bool { return p.Value == 0 }) {
			got[fmt.Sprintf("%v at %d", s.Labels[0].Value, p.Time)] = p.Value
		}
	}
	require.Equal(r, want, got, "%s in %v", text, w)
}

func TestTraceQLAgainstANaiveEvaluator(t *testing.T) {
	asked, answered := 0, 0
	for seed := range *naiveSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &trial{T: t, dice: dice{rand.New(rand.NewPCG(seed, 0))}, known: map[string]bool{}, byID: map[span.ID][]sent{}}
			r.traces = oneOf(r.dice, 1, 2, 2, 3, 3, 5, 8, 50)
			r.store = signaltest.New(oneOf[signal.Signal](r.dice, New(signaltest.Hasher), sized(0, 2<<10)), r.cuts())
			for range 6 {
				r.write()
				r.compact()
				for range 10 {
					a, b := r.time(), r.time()
					q, w := r.query(r.IntN(4)), oneOf(r.dice, span.Window{Start: 0, End: epoch + uint64(4*time.Minute)}, span.Window{Start: min(a, b), End: max(a, b)})
					asked++
					answered += min(r.checkSearch(q, w), 1)
					r.checkMetric(q, w)
				}
			}
		})
	}
	t.Log(answered, "of", asked, "searches found a trace")
	require.Greater(t, answered, asked/4)
}

// wideStore has one flush for each of some minutes, of traces with ten spans. Most of a span's bytes are in one attribute.
func wideStore(t testing.TB, minutes, tracesInEach, noiseBytes int) *signaltest.Store {
	store, random, noise := newStore(), rand.NewChaCha8([32]byte{}), make([]byte, noiseBytes)
	for minute := range minutes {
		var spans [][]byte
		for n := range 10 * tracesInEach {
			_, _ = random.Read(noise) // it cannot fail
			spans = append(spans, spanOf(1+minute*tracesInEach+n/10, byte(1+n%10), nest(proto.SpanParent, []byte{7: byte(n % 10)}),
				startAt(epoch+uint64(minute)*uint64(time.Minute)+uint64(n)*1e5), nest(proto.SpanName, fmt.Append(nil, "step ", n%10)),
				textPair(proto.SpanAttributes, "minute", fmt.Sprint("m", minute)),
				textPair(proto.SpanAttributes, "noise", hex.EncodeToString(noise))))
		}
		commitSpans(t, store, spans...)
		require.NoError(t, store.Flush(t.Context()))
		store.Trim()
	}
	return store
}

var onePoint = traceql.Grid{First: math.MaxUint64, Step: 1, Points: 1}

func TestTraceQLReadsOnlyTheGroupsAndColumnsThatItNeeds(t *testing.T) {
	const minutes, each = 4, 150
	store := wideStore(t, minutes, each, 700)
	bytesRead := func(selector string, want int) (read int64) {
		series, err := query.Measure(t.Context(), store.Scanner("a"), parsed(t, selector+" | count_over_time()"), span.AllTime, onePoint)
		require.NoError(t, err)
		require.EqualValues(t, want, series[0].Points[0].Value, selector)
		for _, b := range store.Blocks() {
			read += b.(*signaltest.Block).BytesRead.Swap(0)
			b.(*signaltest.Block).Forget()
		}
		t.Log(read, "bytes for", selector)
		return read
	}
	all := bytesRead(`{ span.noise != "" }`, 10*minutes*each)
	require.Less(t, bytesRead(`{ span.minute != "" }`, 10*minutes*each), all/5)
	require.Less(t, bytesRead(`{ name = "step 1" } > { span.minute != "" }`, minutes*each), all/3)
	require.Less(t, bytesRead(`{ span.minute = "m2" && span.noise != "" }`, 10*each), all*2/3, "a filter may let a group through by chance")
	require.Less(t, bytesRead(`{ status = error && span.noise != "" }`, 0), all/10)
}

// scanWithin answers a request from a store's blocks, for a query that may keep so many bytes.
func scanWithin(t *testing.T, store *signaltest.Store, limit int64, request protocol.Request) error {
	var held atomic.Int64
	view := signal.View{Tenant: "a", Keys: keys.All, Borrow: func(int64) error { return nil }}
	view.Blocks = func(_, _ int64) []signal.Block {
		return slices.SortedFunc(slices.Values(store.Blocks()), func(a, b signal.Block) int { return cmp.Compare(b.Contents().MaxTime, a.Contents().MaxTime) })
	}
	view.Charge = func(bytes int64) error {
		if held.Add(bytes) > limit && bytes > 0 {
			return protocol.ErrAnswerTooLarge
		}
		return nil
	}
	s, err := scan.New(view, signaltest.Hasher, nil, scan.Limits{InFlight: limit / 2})
	require.NoError(t, err)
	reply, err := s.Answer(t.Context(), request)
	if err != nil {
		require.Zero(t, len(reply), "a refused answer is not built")
	}
	return err
}

func TestAnAnswerThatIsRefusedForItsSizeIsNotBuilt(t *testing.T) {
	text := "{} | by(span:id) | by(." + strings.Repeat("x", 60_000) + ")"
	request := protocol.Request{Verb: protocol.MatchVerb, Filter: span.Filter{Window: span.AllTime}, TraceQL: protocol.TraceQLRequest{Text: text}}
	require.ErrorIs(t, scanWithin(t, wideStore(t, 1, 1, 1), 500<<10, request), protocol.ErrAnswerTooLarge)
}

func TestTracesThatFitOnlyOneAtATimeAreEvaluatedSo(t *testing.T) {
	store := newStore()
	for trace := range 8 {
		commitSpans(t, store, spanOf(1+trace, 1, nest(proto.SpanName, make([]byte, 400<<10))))
	}
	require.NoError(t, store.Flush(t.Context()))
	request := protocol.Request{Verb: protocol.MatchVerb, Filter: span.Filter{Window: span.AllTime}, TraceQL: protocol.TraceQLRequest{Text: "{} > {}"}}
	require.NoError(t, scanWithin(t, store, 2<<20, request))
	require.ErrorIs(t, scanWithin(t, store, 200<<10, request), protocol.ErrAnswerTooLarge)
}

func BenchmarkTraceQL(b *testing.B) {
	store := wideStore(b, 10, 10_000, 50)
	for _, text := range []string{
		`{}`, `{ span.minute = "m2" }`, `{ duration > 1h }`, `{ name = "none" } >> {}`,
		`{} | rate() by (name)`, `{} | quantile_over_time(duration, .99) by (span.minute)`, `{ name = "step 1" } >> {} | rate()`,
	} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				var err error
				if q := parsed(b, text); q.Metric != nil {
					_, err = query.Measure(b.Context(), store.Scanner("a"), q, span.AllTime, onePoint)
				} else {
					_, err = query.MatchTraces(b.Context(), store.Scanner("a"), q, span.AllTime, 20, 3)
				}
				require.NoError(b, err)
			}
		})
	}
}

func TestTraceQLSeesATraceOfTwoTenantsWhole(t *testing.T) {
	s := newStore()
	for tenant, span := range map[string][]byte{"a": spanOf(1, 1), "b": spanOf(1, 2, nest(proto.SpanParent, []byte{7: 1}))} {
		w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher}, requestOf(span))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	both := signal.Federate([]signal.Scope{{Tenant: "a", Keys: keys.All}, {Tenant: "b", Keys: keys.All}}, s.Scanner)
	found, err := query.MatchTraces(t.Context(), both, parsed(t, "{} > {}"), span.AllTime, 20, 3)
	require.NoError(t, err)
	require.Len(t, found, 1)
}
