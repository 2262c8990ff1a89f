package traces

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

var sizeSeeds = flag.Uint64("traces.seeds", 8, "how many stores of random sizes to compare with a list of their spans")

// drawnSignal writes row groups of few spans, and its scans see the deletions that stand.
type drawnSignal struct {
	traces
	rows    int
	deleted []signal.Hidden
}

func (d *drawnSignal) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	return d.traces.Flush(context.WithValue(ctx, block.GroupRowsKey{}, d.rows), r, chunks, out)
}

// Merge leaves the older half of the blocks as they are, and may digest them.
func (d *drawnSignal) Merge(ctx context.Context, all []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	settled := all[:len(all)/2]
	out.(*signaltest.Sink).Blocks = slices.Clone(settled)
	return d.MergeBeside(context.WithValue(ctx, block.GroupRowsKey{}, d.rows), settled, all[len(settled):], horizon, out)
}

func (d *drawnSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return drawnTail{d.traces.NewTail(r, blocks), d}
}

type drawnTail struct {
	signal.Tail
	of *drawnSignal
}

func (t drawnTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	v.Deleted = t.of.deleted
	return t.Tail.Scan(ctx, v, request)
}

// drawnTrial is a trial whose traces come and go.
type drawnTrial struct {
	*trial
	sig     *drawnSignal
	deleted map[span.ID]bool
	written []sent
}

// write sends spans of new traces and old ones, and retries.
func (r *drawnTrial) write() {
	older, oneIn := r.traces, oneOf(r.dice, 3, 30)
	r.traces += 1 + r.IntN(12)
	byTenant := map[string][]sent{"b": {r.span(r.traces)}}
	for range 1 + r.IntN(40) {
		s := r.span(r.traces)
		if r.IntN(oneIn) > 0 {
			s.span().SetTraceID(pcommon.TraceID(idOf(1 + older + r.IntN(r.traces-older))))
		} else if len(r.written) > 0 && r.IntN(2) == 0 {
			s = oneOf(r.dice, r.written...)
		}
		r.written = append(r.written, s)
		tenant := "a"
		if r.isShared && s.service() == "cart" {
			tenant = "c"
		}
		byTenant[tenant] = append(byTenant[tenant], s)
		if id := span.ID(s.span().TraceID()); !r.known[s.String()] && !r.deleted[id] {
			r.known[s.String()] = true
			r.byID[id] = append(r.byID[id], s)
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher, Cuts: r.cuts()}, encode(r, byTenant[tenant]...))
		require.NoError(r, err)
		_, err = r.store.Commit(w)
		require.NoError(r, err)
	}
}

func (r *drawnTrial) delete(id span.ID) {
	d := signal.Deletion{Kind: signal.Traces, Keys: keys.All, Selectors: []string{fmt.Sprintf("%x", id[:])}}
	r.sig.deleted = append(r.sig.deleted, signal.Hidden{Deletion: d, InBlocks: true})
	r.deleted[id] = true
	delete(r.byID, id)
}

func textsOf(spans []sent) (texts []string) {
	for _, s := range spans {
		texts = append(texts, s.String())
	}
	slices.Sort(texts)
	return texts
}

func (r *drawnTrial) checkFind(id span.ID, w span.Window) {
	found, err := query.Find(r.Context(), r.scanner(), keys.All, []span.ID{id}, w)
	require.NoError(r, err)
	var got []string
	for _, trace := range found {
		got = append(got, spansOf(r, trace)...)
	}
	require.Equal(r, textsOf(where(r.byID[id], func(s sent) bool { return w.Has(s.start()) })), got)
}

func (r *drawnTrial) checkFilter(f span.Filter, limit int) {
	newest, services := map[span.ID]uint64{}, map[string]bool{}
	for id, trace := range r.byID {
		for _, s := range where(trace, func(s sent) bool { return f.Has(s.start()) }) {
			services[s.service()] = true
			if s.matches(f) {
				newest[id] = max(newest[id], s.start())
			}
		}
	}
	want := slices.SortedFunc(maps.Keys(newest), func(a, b span.ID) int { return cmp.Or(cmp.Compare(newest[b], newest[a]), cmp.Compare(a[15], b[15])) })
	found, err := query.Search(r.Context(), r.scanner(), f, limit)
	require.NoError(r, err)
	summaries, err := query.SearchSummaries(r.Context(), r.scanner(), f, limit)
	require.NoError(r, err)
	require.Len(r, found, min(limit, len(want)))
	require.Len(r, summaries, len(found))
	for i, trace := range found {
		require.Equal(r, textsOf(r.byID[want[i]]), spansOf(r, trace), "%+v", f)
		require.Equal(r, want[i], summaries[i].ID)
	}
	listed, err := query.Services(r.Context(), r.scanner(), f.Window)
	require.NoError(r, err)
	require.ElementsMatch(r, slices.Collect(maps.Keys(services)), listed)
}

func TestOneWarmStoreOfAnySizesAnswersAsAListOfItsSpansWould(t *testing.T) {
	for seed := range *sizeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 33))}
			r := &drawnTrial{trial: &trial{T: t, dice: d, known: map[string]bool{}, byID: map[span.ID][]sent{}, isShared: seed%2 == 1}, deleted: map[span.ID]bool{}}
			r.sig = &drawnSignal{traces: sized(oneOf[int64](d, 0, scan.DefaultRecentBytes), 1<<oneOf(d, 9, 12, 30)), rows: 1 << d.IntN(6)}
			r.store = signaltest.New(r.sig, r.cuts())
			for range 12 {
				r.write()
				r.compact()
				if d.IntN(3) == 0 {
					require.NoError(t, r.store.Merge(t.Context(), keepAll))
				}
				if d.IntN(4) == 0 {
					r.delete(idOf(1 + d.IntN(r.traces)))
				}
				r.store.CheckMemos("parquet footer") // which is slow to load
				for range 2 {
					a, b := d.time(), d.time()
					q, w := d.query(d.IntN(4)), oneOf(d, span.Window{Start: 0, End: epoch + uint64(4*time.Minute)}, span.Window{Start: min(a, b), End: max(a, b)})
					r.checkSearch(q, w)
					r.checkMetric(q, w)
					r.checkFind(idOf(1+d.IntN(r.traces)), w)
					tags := oneOf(d, nil, map[string]string{"x": "b"}, map[string]string{"error": "true"})
					r.checkFilter(span.Filter{Window: w, Service: oneOf(d, "", "cart"), Operation: oneOf(d, "", "a"), MinDuration: time.Duration(d.IntN(3)), Tags: tags}, oneOf(d, 1, 5))
				}
			}
		})
	}
}
