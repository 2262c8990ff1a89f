package metrics

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/block"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var (
	sizeSeeds     = flag.Uint64("sizes.seeds", 8, "how many stores of random sizes each test draws")
	firstSizeSeed = flag.Uint64("sizes.from", 0, "the seed of the first of those")
)

// drawnStore has blocks of small parts, and its scans see the deletions that stand.
type drawnStore struct {
	*bench
	dice     dice
	sizes    block.Sizes
	deleted  []signal.Hidden
	uncached bool
}

type drawnSignal struct {
	signal.Signal
	of *drawnStore
}

func (s drawnSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return drawnTail{s.Signal.NewTail(r, blocks).(*shard), s.of}
}

type drawnTail struct {
	*shard
	of *drawnStore
}

func (t drawnTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	if v.Uncached = t.of.uncached; v.Tenant == tenant {
		v.Deleted = t.of.deleted
	}
	return t.shard.Scan(block.WithSizes(ctx, t.of.sizes), v, request)
}

func eachDrawnStore(t *testing.T, test func(*drawnStore, dice)) {
	t.Parallel()
	for seed := *firstSizeSeed; seed < *firstSizeSeed+*sizeSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 48))}
			upTo := func(bits int) int { return 1 << d.IntN(bits+1) }
			s := &drawnStore{bench: &bench{T: t, now: epoch - 70*minute}, dice: d, sizes: block.Sizes{
				FlushedGroupRows: upTo(6), MergedGroupRows: upTo(6), MinHeadRows: upTo(5), MaxHeadBytes: 4000 + d.IntN(4000),
				StretchBytes: upTo(14), SheetBytes: upTo(12), RangeRows: upTo(7), BatchPoints: upTo(14),
				FooterBytes: int64(256 * upTo(10)), SmallGroupBytes: int64(upTo(16)),
			}}
			s.Store = signaltest.New(drawnSignal{newAt(&s.now), s}, s.cuts())
			test(s, d)
		})
	}
}

func (s *drawnStore) cuts() keys.Cuts {
	return oneOf(s.dice, nil, cutsWithin(1+s.dice.Uint64N(4), "api", "db"))
}

// age may flush, merge, or hand the shards to new owners at other cuts.
func (s *drawnStore) age() {
	ctx := block.WithSizes(s.Context(), s.sizes)
	if s.dice.IntN(2) == 0 {
		require.NoError(s, s.Flush(ctx))
	}
	if s.dice.IntN(2) == 0 {
		s.Trim()
	}
	if s.dice.IntN(3) == 0 {
		require.NoError(s, s.Merge(ctx, forever))
		for _, b := range s.Blocks() {
			found, err := newAt(&s.now).Verify(ctx, b)
			require.NoError(s, err)
			require.Equal(s, b.Contents(), found)
		}
	}
	if s.dice.IntN(6) == 0 {
		require.NoError(s, s.Restart(ctx, s.cuts(), s.dice.IntN(3) > 0))
	}
}

// delete makes a deletion stand, and returns a function that reports whether it covers a row.
func (s *drawnStore) delete(selector string) func(row) bool {
	from := s.now - s.dice.Int64N(100*minute)
	to := from + s.dice.Int64N(120*minute)
	deletion := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Keys: keys.All, Start: from * 1e6, End: to * 1e6, Selectors: []string{selector}}
	s.deleted = append(s.deleted, signal.Hidden{Deletion: deletion, InBlocks: true})
	matchers, err := query.Parser.ParseMetricSelector(selector)
	require.NoError(s, err)
	return func(r row) bool { return from <= r.t && r.t <= to && labels.Selector(matchers).Matches(r.labels) }
}

// match draws a listing. One without a selector is answered by the blocks' heads.
func (s *drawnStore) match(selector string) query.Match {
	m := query.Match{MaxTime: s.now - oneOf(s.dice, 0, s.dice.Int64N(120*minute))}
	m.MinTime = m.MaxTime - oneOf[int64](s.dice, 10*second, 20*minute, 600*minute)
	if s.dice.IntN(2) == 0 {
		matchers, err := query.Parser.ParseMetricSelector(selector)
		require.NoError(s, err)
		m.Selectors = append(m.Selectors, matchers)
	}
	return m
}

// refreshed returns a dashboard's graph as it is asked now. Some end between two steps.
func (s *drawnStore) refreshed(q query.Query) query.Query {
	q.End = (s.now - oneOf[int64](s.dice, 0, 0, 0, 9*minute)) / q.Step * q.Step
	q.Start = q.End - 40*minute
	q.End += oneOf(s.dice, 0, 0, q.Step/2)
	return q
}

func TestOneWarmStoreOfAnySizesAnswersAsAListOfItsSamplesWould(t *testing.T) {
	eachDrawnStore(t, func(s *drawnStore, d dice) {
		var graphs []query.Query
		for range 5 {
			text := fmt.Sprintf("%s %s (round(%s))", oneOf(d, "sum", "avg", "count"), d.grouping(), d.exact(d.IntN(2)))
			graphs = append(graphs, query.Query{Text: text, Step: oneOf[int64](d, 40*second, 3*minute)})
		}
		var deletions []func(row) bool
		for unsent := d.rows(); s.now <= epoch; s.now += minute * d.Int64N(4) * d.Int64N(8) {
			var due []row
			unsent = slices.DeleteFunc(unsent, func(r row) bool {
				if r.t > s.now || d.IntN(400) == 0 {
					return false
				}
				due = append(due, r)
				return true
			})
			s.write(due)
			if from := d.IntN(3*len(s.rows) + 1); from < len(s.rows) { // a retry, or a second value
				again := slices.Clone(s.rows[from:min(from+200, len(s.rows))])
				if !math.IsNaN(again[0].f) {
					again[0].f += float64(d.IntN(2))
				}
				s.write(again)
			}
			if d.IntN(20) == 0 {
				deletions = append(deletions, s.delete(d.selector()))
			}
			for _, covers := range deletions {
				s.rows = slices.DeleteFunc(s.rows, covers)
			}
			s.age()
			c := clientOf(s.Store, tenant)
			for _, q := range graphs {
				requireSameAnswer(s, s.rows, c, s.refreshed(q))
				requireSameAnswer(s, s.rows, c, d.query())
				requireSameListings(s, s.rows, c, s.match(d.selector()), oneOf(d, "__name__", "job", "i", "z", "le"))
			}
		}
	})
}

// sentBetween draws what a failing pair, colliding processes and senders of deltas write in some time.
func sentBetween(t *testing.T, d dice, from, to int64) (writes []signal.Write) {
	for i, replica := range []string{"a", "b"} {
		for at, up := from+int64(i)*4*second, d.IntN(3) > 0; at < to && up; at += interval {
			writes = append(writes, scrapeAs(t, "__replica__", replica, at, at))
		}
	}
	for i, p := range []process{{"a", "app"}, {"b", "app"}, {"a", "library"}} {
		if first := from + int64(i)*3*second; d.IntN(2+2*i) < 2 && first < to {
			writes = slices.Concat(writes, p.gauging(t, first, to-1), []signal.Write{p.deltas(t, first, to, 2*d.Int64N(9))})
		}
	}
	return writes
}

func TestSeveralSendersHaveTheSameAnswersInAWarmStoreOfAnySizesAsInOneTail(t *testing.T) {
	texts := []string{
		"sum(up)", "sum by (i) (rate(jobs_total[3m]))", "sum(heat)", "count_over_time(heat[2m])", "count by (__replica__) (up)",
		"sum by (otel_scope_name) (heat)", "sum(classic_count)", "sum by (le) (increase(classic_bucket[9m]))", "histogram_count(sum(rate(wait[2m])))",
		"max_over_time(sum(heat)[7m:2m])", "heat / classic_count",
	}
	eachDrawnStore(t, func(s *drawnStore, d dice) {
		plain := &drawnStore{bench: &bench{T: s.T, now: epoch}, uncached: true}
		plain.Store = signaltest.New(drawnSignal{newAt(&plain.now), plain}, nil)
		var unsent []signal.Write
		for s.now < epoch {
			from := s.now
			s.now += minute * d.Int64N(4) * d.Int64N(9)
			var due []signal.Write
			unsent = slices.DeleteFunc(append(unsent, sentBetween(s.T, d, from, s.now)...), func(w signal.Write) bool {
				if d.IntN(30) == 0 {
					return false
				}
				due = append(due, w)
				return d.IntN(30) > 0
			})
			for _, store := range []*drawnStore{s, plain} {
				_, err := store.Commit(due...)
				require.NoError(s, err)
			}
			if d.IntN(20) == 0 {
				s.delete(oneOf(d, "heat", `{i="1"}`, `{otel_scope_name="library"}`))
				plain.deleted = s.deleted
			}
			s.age()
			for _, text := range texts {
				q := s.refreshed(query.Query{Text: text, Step: minute})
				want, got := plain.ask(text, q.Start, q.End, q.Step), s.ask(text, q.Start, q.End, q.Step)
				requireSamePoints(s, want.Value, got.Value, q)
				require.Equal(s, want.Warnings, got.Warnings, q)
			}
			require.Equal(s, plain.listed(`{job="api"}`), s.listed(`{job="api"}`))
		}
	})
}
