package metrics

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

func TestHazards34And35AGraphThatIsAskedAgainHasTheEnginesAnswer(t *testing.T) {
	t.Parallel()
	for seed := range *expressionSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 1))}
			b := newBench(t, []keys.Cuts{nil, cutsWithin(3, "api")}[seed%2])
			var graphs []query.Query
			for range 16 {
				text := fmt.Sprintf("%s %s (round(%s))", oneOf(d, "sum", "sum", "avg", "count"), d.grouping(), d.exact(d.IntN(3)))
				graphs = append(graphs, query.Query{Text: text, Step: oneOf[int64](d, 40_000, minute, 3*minute)})
			}
			rows := d.rows()
			for b.now = epoch - 70*minute; b.now <= epoch; b.now += minute * d.Int64N(3) * d.Int64N(5) {
				var due, later []row
				rows = slices.DeleteFunc(rows, func(r row) bool {
					late := r.t < b.now-7*minute && len(b.rows) > 0
					if r.t > b.now || late && d.IntN(200) > 0 || !late && d.IntN(100) == 0 {
						return false
					}
					if due = append(due, r); d.IntN(300) == 0 {
						later = append(later, r)
					}
					return true
				})
				rows = append(rows, later...)
				seen := len(b.rows)
				if commit := b.write(due); d.IntN(3) == 0 {
					b.Hide(commit)
				} else {
					seen = len(b.rows)
				}
				for _, q := range graphs {
					q.End = (b.now - oneOf[int64](d, 0, 0, 0, 9*minute)) / q.Step * q.Step
					q.Start = q.End - 60*minute
					requireSameAnswer(t, b.rows[:seen], clientOf(b.Store, tenant), q)
				}
				if seen < len(b.rows) || d.IntN(2) == 0 {
					b.compact()
				}
				if d.IntN(5) == 0 {
					require.NoError(t, b.Merge(t.Context(), forever))
				}
			}
		})
	}
}

// viewed is a tail whose views are changed.
type viewed struct {
	signal.Tail
	change func(*signal.View)
}

func (t viewed) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	t.change(&v)
	return t.Tail.Scan(ctx, v, request)
}

func TestAGraphThatIsAskedAgainReadsOnlyItsLastSteps(t *testing.T) {
	now := int64(epoch)
	sig, sink := newAt(&now), new(signaltest.Sink)
	tail := sig.NewTail(keys.All, nil)
	var rows naive
	for at := now - 600*minute; at <= now; at += minute {
		rows = append(rows, scrape(at, 1, 4)...)
	}
	chunks := writeOf(t, tenant, nil, rows...).Chunks
	require.NoError(t, tail.Add(0, chunks))
	require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, sink))
	tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })
	before := tail.Bytes()

	readsBlocks := func(want naive, change func(*signal.View)) (reads bool) {
		watched := viewed{tail, func(v *signal.View) {
			blocks := v.Blocks
			v.Blocks = func(minTime, maxTime int64) []signal.Block { reads = true; return blocks(minTime, maxTime) }
			change(v)
		}}
		c := query.Client{Scanner: onePiece{tail: watched, blocks: sink.Blocks}, Hasher: hasher, Tenant: tenant}
		requireSameAnswer(t, want, c, query.Query{Text: "sum(sum_over_time(m[5m]))", Start: now - 500*minute, End: now, Step: 5 * minute})
		return reads
	}
	plain := func(*signal.View) {}
	require.True(t, readsBlocks(rows, plain))
	require.True(t, readsBlocks(rows, plain))
	require.False(t, readsBlocks(rows, plain))
	require.Greater(t, tail.Bytes(), before+100*24)
	require.True(t, readsBlocks(rows, func(v *signal.View) { v.Uncached = true }))
	require.True(t, readsBlocks(rows, func(v *signal.View) { v.Expired = now - 450*minute }))
	require.True(t, readsBlocks(nil, func(v *signal.View) { v.Tenant = "other" }))

	late := scrape(now-400*minute, 7, 8)
	require.NoError(t, tail.Add(1, writeOf(t, tenant, nil, late...).Chunks))
	older := func(v *signal.View) { v.Visible = func(signal.Ref) bool { return false } }
	all := slices.Concat(rows, late)
	require.True(t, readsBlocks(rows, older))
	require.True(t, readsBlocks(all, plain))
	require.False(t, readsBlocks(all, plain))
	require.True(t, readsBlocks(rows, older))
}

func TestAGraphThatIsAskedAgainHasTheNotesAndTheSendersOfItsWholeSpan(t *testing.T) {
	b := newBench(t, nil)
	ask := func(text string) {
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), query.Query{Text: text, Start: b.now - 60*minute, End: b.now, Step: minute})
	}
	b.write(slices.Concat(scrape(epoch-57*minute, 1, 2), scrape(epoch-56*minute, 1, 2)))
	for ; b.now < epoch+10*minute; b.now += minute {
		ask("sum(rate(m[2m]))") // which notes that m may be no counter, until it has left the graph
	}

	for range 10 {
		b.now += minute
		one := scrape(b.now, 5, 6)[0]
		for _, replica := range []string{"a", "b"} {
			sent := one
			sent.labels = labels.NewBuilder(one.labels).Set("__replica__", replica).Labels()
			_, err := b.Commit(writeOf(b, tenant, nil, sent))
			require.NoError(t, err)
		}
		b.rows = append(b.rows, one)
		ask("sum(rate(m[2m]))")
	}
}

func TestAGraphOfManySeriesIsKeptTheFirstTime(t *testing.T) {
	kept := map[int]int64{}
	for _, count := range []int{manySeries - 1, manySeries} {
		tail, rows := atEpoch().NewTail(keys.All, nil), scrape(epoch-59*minute, 0, count)
		require.NoError(t, tail.Add(0, writeOf(t, tenant, nil, rows...).Chunks))
		before := tail.Bytes()
		c := query.Client{Scanner: onePiece{tail: tail}, Hasher: hasher, Tenant: tenant}
		requireSameAnswer(t, rows, c, query.Query{Text: "sum(last_over_time(m[1h]))", Start: epoch - 59*minute, End: epoch, Step: minute})
		kept[count] = tail.Bytes() - before
	}
	require.Greater(t, kept[manySeries], kept[manySeries-1]+60*24)
}

func TestAGraphIsNotComputedAgainUntilASampleOfItsOwnArrives(t *testing.T) {
	now := int64(epoch)
	sig, sink := newAt(&now), new(signaltest.Sink)
	rows := naive(scrape(now-200*minute, 1, 4))
	require.NoError(t, sig.Flush(t.Context(), keys.All, writeOf(t, tenant, nil, rows...).Chunks, sink))
	tail := sig.NewTail(keys.All, sink.Blocks)
	var commits, hidden signal.Ref
	add := func(added ...row) {
		commits++
		require.NoError(t, tail.Add(commits, writeOf(t, tenant, nil, added...).Chunks))
	}
	scans := func() (reads bool) {
		watched := viewed{tail, func(v *signal.View) {
			v.Blocks = func(_, _ int64) []signal.Block { reads = true; return sink.Blocks }
			v.Visible = func(commit signal.Ref) bool { return commit != hidden }
		}}
		c := query.Client{Scanner: onePiece{tail: watched}, Hasher: hasher, Tenant: tenant}
		requireSameAnswer(t, rows, c, query.Query{Text: "sum(m)", Start: now - 260*minute, End: now - 200*minute, Step: minute})
		return reads
	}
	require.Equal(t, []bool{true, true, false}, []bool{scans(), scans(), scans()})
	add(row{labels: labels.FromStrings("__name__", "other"), t: now - 230*minute})
	add(scrape(now-200*minute+1, 1, 4)...)
	require.False(t, scans())

	for _, later := range []int64{0, 1000} { // which is more than a tail lists
		late := scrape(now-200*minute, int(5+later), int(6+later))
		add(late...)
		hidden = commits
		for i := range later {
			add(scrape(now+i, 1, 2)...)
		}
		scans()
		hidden, rows = 0, append(rows, late...)
		require.Equal(t, []bool{true, false}, []bool{scans(), scans()})
	}
}

func TestGraphsThatArePrintedAlikeAreKeptApart(t *testing.T) {
	b := newBench(t, nil)
	b.write(scrape(epoch-20*minute, 1, 3))
	for _, factor := range []string{"1001ms", "1001ms", "1s", "1s3ms", "1s3ms", "1s2ms"} {
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), query.Query{Text: "sum(m * " + factor + ")", Start: epoch - 30*minute, End: epoch, Step: minute})
	}
}

func TestAGraphOfOneServerIsComputedAgainWhenTheOtherComesBackJustAfterIt(t *testing.T) {
	b := newBench(t, nil)
	for at := int64(epoch - 30*minute - second); at < epoch+minute; at += interval {
		b.write([]row{replicaRow("m", "b", at, float64(at%997))})
	}
	for range 3 {
		b.values("sum(m)", epoch-30*minute, epoch, minute)
	}
	b.write([]row{replicaRow("m", "a", epoch+second, 0), replicaRow("m", "a", epoch+second+interval, 0)})
	b.graph("sum(m)", epoch-30*minute, epoch, minute)
}

func TestBothEvaluatorsWarnOfTheSameSpan(t *testing.T) {
	for _, at := range []int64{epoch - 7*minute - second, epoch + second} {
		b := newBench(t, nil)
		set := labels.FromStrings("__name__", "m")
		b.write([]row{{labels: set, t: at, f: 1}, {labels: set, t: at, f: 2}})
		const end = epoch + 2*second
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), query.Query{Text: "max_over_time(sum(m)[3m:1m])", Start: end, End: end})
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), query.Query{Text: "sum(m)", Start: epoch - minute, End: end, Step: minute})
	}
}
