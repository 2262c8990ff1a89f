package rules

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

const (
	recordDown = "record: down, expr: up == 0"
	alertDown  = "alert: Down, expr: down, for: 1m"
)

func TestASuccessorEndsASeriesThatALateSampleTookFromTheLastEvaluation(t *testing.T) {
	for name, next := range map[string]string{"kept": recordDown, "removed": "record: other, expr: up"} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(recordDown, alertDown)
				r.write(plus(t0, 15), 0, "up")
				kill := r.start()
				until(t0, 22)
				r.write(plus(t0, 19), 1, "up")
				kill()
				r.load(next, alertDown)
				r.start()
				until(t0, 31)
				assert.Empty(r.t, r.values("down"))
				until(t0, 200)
				assert.Empty(r.t, r.story())
			})
		})
	}
}

// stateless is a Backend that can be made to take samples, but no state.
type stateless struct {
	Backend
	on *atomic.Bool
}

func (b stateless) Commit(ctx context.Context, writes ...signal.Write) error {
	if b.on.Load() && slices.ContainsFunc(writes, func(w signal.Write) bool { return w.Kind == signal.Logs }) {
		return errDown
	}
	return b.Backend.Commit(ctx, writes...)
}

func TestNoSeriesIsCommittedWithoutItsState(t *testing.T) {
	for _, second := range []int{0, 20} {
		for _, replaced := range []bool{false, true} {
			t.Run(fmt.Sprint(second, replaced), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0, failing := r.load(recordDown, alertDown), new(atomic.Bool)
					r.write(plus(t0, second-5), 0, "up")
					node := r.newRuler()
					node.store = store{stateless{r, failing}}
					failing.Store(second == 0)
					kill := r.run(node)
					until(t0, second-1)
					failing.Store(true)
					until(t0, second+2)
					assert.Empty(r.t, r.values("down"))
					r.write(plus(t0, second-1), 1, "up")
					failing.Store(false)
					if replaced {
						kill()
						r.start()
					}
					until(t0, 200)
					assert.Empty(r.t, r.story())
					assert.Empty(r.t, r.values("down"))
				})
			})
		}
	}
}

// A node evaluates 20 s without the sample of 19 s, and dies. Its put or its commit lands after its successor has begun, which sees that sample.
func TestASeriesThatLandsAfterATakeoverIsEnded(t *testing.T) {
	for _, lands := range []int{23, 31, 61, 150} {
		for late, samples := range map[string][]float64{"put": nil, "commit": {1}} {
			t.Run(fmt.Sprint(late, lands), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := r.load(recordDown, alertDown)
					r.write(plus(t0, 15), 0, "up")
					node := r.newRuler()
					if late == "put" {
						node.Library = r.libraryOn(latePuts{r.bucket, plus(t0, 15), plus(t0, lands)})
					} else {
						node.store = store{r.lateCommits(plus(t0, 15), plus(t0, lands))}
					}
					kill := r.run(node)
					until(t0, 21)
					kill()
					r.write(plus(t0, 19), 1, "up")
					until(t0, 22)
					r.start()
					until(t0, lands+11)
					assert.Empty(r.t, r.values("down"))
					until(t0, 400)
					assert.Equal(r.t, samples, r.values("count_over_time(down[1h])"))
					assert.Empty(r.t, r.story())
				})
			})
		}
	}
}

func TestASuccessorEndsASeriesFromBeforeAFailedEvaluation(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := loadFile(r, "groups: [{name: g, interval: 10s, limit: 1, rules: [{"+recordDown+"}]}]")
		r.write(plus(t0, 5), 0, "up", "job", "a")
		r.write(plus(t0, 15), 0, "up", "job", "b")
		r.write(plus(t0, 35), 1, "up", "job", "a")
		kill := r.start()
		until(t0, 32)
		kill()
		r.start()
		until(t0, 41)
		assert.Empty(r.t, r.values(`down{job="a"}`))
	})
}

// Every sample of b and of c has a time of the group g, or will have had when that is taken over.
func TestASuccessorEndsNoSeriesOfAnotherWriter(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups:
- {name: slow, interval: 1m, rules: [{record: down, expr: 'up{job="b"} == 0'}]}
- {name: g, interval: 1s, rules: [{record: down, expr: 'up{job="a"} == 0'}]}
- {name: h, interval: 10s, rules: [{record: down, expr: 'up{job="d"} == 0'}]}`)
		r.write(t0, 0, "up", "job", "b")
		r.write(plus(t0, 60), 0, "down", "job", "c")
		r.write(plus(t0, 45).Add(1e6), 0, "down", "job", "c")
		kill := r.start()
		until(t0, 60)
		kill()
		r.start()
		until(t0, 100)
		assert.Len(r.t, r.values("down"), 2)
	})
}

// Its own query works from the 200th second on, but for a moment at the 5th minute. The search for its series works only later.
func TestAnEarlierTextIsNotGivenUpForASearchThatFails(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`record: warmth, expr: 'heat{job="a"}'`)
		r.write(t0, 9, "heat", "job", "a")
		old := r.keysOf(`heat{job="a"}`)
		node := r.newRuler()
		node.store = store{refusing{r, func(q signal.Query) bool {
			second := time.Since(t0) / time.Second
			return second < 330 && (q.Keys == keys.All || q.Keys == old && (second < 200 || second > 290))
		}}}
		r.run(node)
		until(t0, 101)
		r.load(`record: warmth, expr: 'heat{job="b"}'`)
		until(t0, 400)
		assert.Equal(r.t, []float64{11}, r.values("count_over_time(warmth[1h])"))
	})
}

func (r *rig) keysOf(text string) keys.Range {
	statement, err := query.Parse(query.Instant(text, time.Now()))
	require.NoError(r.t, err)
	return statement.Keys(r.Hasher(), tenant)
}

// refusing is a Backend that refuses some of the tenant's queries.
type refusing struct {
	Backend
	refuses func(signal.Query) bool
}

func (b refusing) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant && b.refuses(q) {
		return nil, errDown
	}
	return b.Backend.Read(ctx, q, run)
}

func TestAnEarlierTextIsNotGivenUpWhileARivalGetsOnWithIt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`record: warmth, expr: heat`)
		r.write(t0, 9, "heat")
		node := r.newRuler()
		node.store = store{refusing{r, func(q signal.Query) bool { return q.Keys == keys.All && time.Since(t0) < 330*time.Second }}}
		r.run(node)
		until(t0, 101)
		r.load(`record: warmth, expr: 'heat{job="b"}'`)
		until(t0, 201)

		r.oweAsARival(node.allGroups()[0], plus(t0, 50))
		until(t0, 400)
		assert.Equal(r.t, []float64{6}, r.values("count_over_time(warmth[1h])"))
	})
}

// Within a pass that catches up, the reader sees the first samples in the store and the rest in memory.
func TestARuleReadsStoredSamplesAndThoseOfItsPassAsOneSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: ticks, expr: heat", `record: seen, expr: 'sum(count_over_time({__name__=~"tick.", oven!="2"}[1h]))'`)
		r.write(t0, 1, "heat", "oven", "1")
		r.write(t0, 1, "heat", "oven", "2")
		kill := r.start()
		until(t0, 25)
		kill()
		until(t0, 95)
		r.start()
		until(t0, 96)
		assert.Equal(r.t, []float64{55}, r.values("sum_over_time(seen[1h])"))
	})
}

func TestARuleReadsWhatItsGroupRecordsOfAPairOnce(t *testing.T) {
	for _, label := range []string{"prometheus_replica", "__replica__"} {
		withRig(t, func(r *rig) {
			t0 := r.load("record: each, expr: 'sum by (job, "+label+") (queue)'", "record: all, expr: sum(each)",
				"record: servers, expr: 'count(sum by ("+label+") (each))'", "alert: Full, expr: sum(each) > 15")
			r.write(plus(t0, -1), 10, "queue", "job", "shop", label, "a")
			r.write(plus(t0, -1), 10, "queue", "job", "shop", label, "b")
			r.start()
			until(t0, 200)
			assert.Equal(r.t, []float64{10}, r.values("max_over_time(all[1h])"))
			assert.Equal(r.t, []float64{2}, r.values("min_over_time(servers[1h])"))
			assert.Empty(r.t, r.story())
		})
	}
}

func TestOfTwoRulesValuesForOneSeriesAReaderSeesTheGreater(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: a, expr: vector(2)", "record: a, expr: vector(1)", "alert: Two, expr: a == 2")
		r.start()
		until(t0, 1)
		assert.Equal(r.t, []string{"Two true"}, r.story())
	})
}

func TestANegativeHistogramKeepsNoOtherSeriesFromBeingRecorded(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := r.load("record: a, expr: '-latency or heat'")
		b := chunk.NewBuilder(store{r}.source(tenant, signal.Metrics))
		b.Series(labels.FromStrings("__name__", "latency"))
		b.Histogram(t0.UnixMilli(), &histogram.FloatHistogram{Count: 1, ZeroCount: 1})
		w, err := b.Finish()
		require.NoError(r.t, err)
		r.accept(w)
		r.write(t0, 9, "heat", "oven", "1")
		r.start()
		until(t0, 1)
		assert.Equal(r.t, []float64{9}, r.values("a"))
		assert.Contains(r.t, r.results()[0].Error, "cannot be stored")
	})
}
