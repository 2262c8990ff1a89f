package metrics

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/block"
	"pail/internal/metrics/query"
	"pail/internal/metrics/tail"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// learning is a store whose tails cache what they are asked for, beside one that has every row in the log of one tail.
type learning struct {
	*drawnStore
	plain *drawnStore
	tails []signal.Tail
	// unsent is the rows of plain senders, and late the writes that are yet to arrive.
	unsent []row
	late   []signal.Write
}

// notingSignal lists the tails that it makes.
type notingSignal struct {
	drawnSignal
	made *[]signal.Tail
}

func (s notingSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	made := s.drawnSignal.NewTail(r, blocks)
	*s.made = append(*s.made, made)
	return made
}

func newLearning(s *drawnStore, d dice) *learning {
	l := &learning{drawnStore: s, unsent: d.rows(), plain: &drawnStore{bench: &bench{T: s.T, now: epoch}, uncached: true}}
	l.plain.Store = signaltest.New(drawnSignal{newAt(&l.plain.now), l.plain}, nil)
	s.now = epoch - 100*minute
	s.memory = oneOf[int64](d, 0, 0, 1000, 1<<20)
	sig := newMetrics(hasher, func() int64 { return s.now })
	sig.spans = tail.Spans{Recent: oneOf[int64](d, 1, minute, 6*minute, 6*minute, 25*minute), Asked: oneOf[int64](d, 1, 10*minute, 24*hour, 24*hour)}
	s.Store = signaltest.New(notingSignal{drawnSignal{sig, s}, &l.tails}, s.cuts())
	return l
}

// write sends what is due, of which some comes late, some twice, and some never happens.
func (l *learning) write(from int64) {
	d := l.dice
	var due, delayed []row
	l.unsent = slices.DeleteFunc(l.unsent, func(r row) bool {
		if r.t > l.now+oneOf[int64](d, 0, 0, 0, minute) {
			return false
		}
		if d.IntN(40) == 0 {
			delayed = append(delayed, r)
		} else {
			due = append(due, r)
		}
		return true
	})
	l.late = append(l.late, writeOf(l, tenant, nil, delayed...))
	writes := []signal.Write{writeOf(l, tenant, nil, due...), writeOf(l, "other", nil, due[:len(due)/3]...)}
	for _, w := range sentBetween(l.T, d, from, l.now) {
		if d.IntN(30) == 0 {
			l.late = append(l.late, w)
		}
		if d.IntN(30) > 0 {
			writes = append(writes, w)
		}
	}
	l.late = slices.DeleteFunc(l.late, func(w signal.Write) bool {
		if d.IntN(5) > 0 {
			return false
		}
		writes = append(writes, w)
		return d.IntN(3) > 0
	})
	for _, store := range []*drawnStore{l.drawnStore, l.plain} {
		_, err := store.Commit(writes...)
		require.NoError(l, err)
	}
	if d.IntN(5) == 0 {
		ref, err := l.Commit(writeOf(l, tenant, nil, scrapeOf("b", l.now-d.Int64N(60*minute), 0, 3)...))
		require.NoError(l, err)
		l.Void(ref)
	}
}

// upkeep does some of what the core does to a shard.
func (l *learning) upkeep() {
	d := l.dice
	ctx := block.WithSizes(l.Context(), l.sizes)
	if d.IntN(15) == 0 {
		l.delete(oneOf(d, "heat", `{i="1"}`, `{otel_scope_name="library"}`, d.selector()))
		l.plain.deleted = slices.Clone(l.deleted)
	}
	if d.IntN(5) > 0 {
		require.NoError(l, l.Flush(ctx))
		l.setInBlocks(true)
	}
	if d.IntN(5) > 0 {
		l.Trim()
	}
	if d.IntN(4) == 0 {
		require.NoError(l, l.Merge(ctx, forever))
	}
	if d.IntN(12) == 0 {
		askings := l.Askings()
		l.tails = nil
		require.NoError(l, l.Restart(ctx, l.cuts(), false))
		l.Learn(askings[:d.IntN(len(askings)+1)])
	}
	if d.IntN(2) == 0 {
		require.NoError(l, l.Warm(ctx))
	}
	if d.IntN(20) == 0 {
		oneOf(d, l.tails...).(signal.Warmer).Shed(ctx)
	}
	if d.IntN(3) > 0 {
		require.NoError(l, l.Extend(ctx))
	}
	if len(l.deleted) > 0 && d.IntN(2) == 0 {
		var deletions []signal.Deletion
		for _, hidden := range l.deleted {
			deletions = append(deletions, hidden.Deletion)
		}
		require.NoError(l, l.Purge(ctx, deletions))
		l.setInBlocks(false)
	}
}

func (l *learning) setInBlocks(in bool) {
	for i := range l.deleted {
		l.deleted[i].InBlocks = in
	}
}

func (l *learning) compareQuery() {
	d := l.dice
	text := oneOf(d, "sum(up)", "sum by (i) (rate(jobs_total[3m]))", "heat", "count by (__replica__) (up)", "sum(classic_count)",
		"histogram_count(sum(rate(wait[2m])))", "a_total", `sum by (job) (count_over_time(b[2m]))`, `c_bucket{i="2"}`, "absent(never)",
		`{__name__=~"b|heat"}`, `{__name__=~".*_total"}`, `{job="db"}`, `count by (__name__) ({i=~"1|3"})`)
	q := query.Query{Text: text, End: l.now - oneOf(d, 0, 0, d.Int64N(80*minute)), Step: oneOf[int64](d, minute, 150*second)}
	q.Start = q.End - oneOf(d, 0, 0, 20, 20, d.Int64N(30))*q.Step
	want, got := l.plain.ask(text, q.Start, q.End, q.Step), l.ask(text, q.Start, q.End, q.Step)
	requireSamePoints(l, want.Value, got.Value, q)
	require.Equal(l, want.Notes, got.Notes, q)
}

func (l *learning) compareListings() {
	d := l.dice
	m := query.Match{MaxTime: l.now - oneOf(d, 0, 0, d.Int64N(8*minute), d.Int64N(80*minute))}
	m.MinTime = m.MaxTime - oneOf(d, 10*second, d.Int64N(10*minute), d.Int64N(70*minute), d.Int64N(70*minute))
	if d.IntN(2) == 0 {
		matchers, err := query.Parser.ParseMetricSelector(oneOf(d, `{job="api"}`, `{i="1"}`, "heat", d.selector()))
		require.NoError(l, err)
		m.Selectors = [][]*labels.Matcher{matchers}
	}
	owner, label := oneOf(d, tenant, tenant, tenant, "other"), oneOf(d, "__name__", "job", "i", "z")
	lists := func(s *drawnStore) []any {
		c := clientOf(s.Store, owner)
		sets, err := c.Series(l.Context(), m)
		require.NoError(l, err)
		names, err := c.LabelNames(l.Context(), m)
		require.NoError(l, err)
		values, err := c.LabelValues(l.Context(), m, label)
		require.NoError(l, err)
		counts, err := c.Count(l.Context(), m)
		require.NoError(l, err)
		byPairs, err := c.Count(query.ByPairs(l.Context()), m)
		require.NoError(l, err)
		require.Equal(l, byPairs, counts, m)
		require.Equal(l, cardinalityOf(sets), counts, m)
		return []any{fmt.Sprint(sets), names, values, counts}
	}
	require.Equal(l, lists(l.plain), lists(l.drawnStore), m)
}

func cardinalityOf(sets []labels.Labels) query.Cardinality {
	counts := query.Cardinality{}
	add := func(l labels.Label) {
		if counts[l] == nil {
			counts[l] = new(uint64)
		}
		*counts[l]++
	}
	for _, set := range sets {
		add(labels.Label{})
		set.Range(add)
	}
	return counts
}

func TestWhatAReplicaWasAskedForChangesNoAnswerAndNoWarning(t *testing.T) {
	eachDrawnStore(t, func(s *drawnStore, d dice) {
		l := newLearning(s, d)
		for askings := oneOf(d, 2, 4, 8); s.now < epoch; {
			from := s.now
			s.now += minute / 2 * (1 + d.Int64N(4)*d.Int64N(5))
			l.write(from)
			l.upkeep()
			for range d.IntN(askings) {
				oneOf(d, l.compareQuery, l.compareQuery, l.compareListings)()
			}
		}
	})
}
