package rules

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/signal"
)

// A LogQL rule of a minute, whose query takes 3 s, is refused for ten minutes. Hours later it must be in the present again.
func TestARefusedRuleWithASlowQueryCatchesUp(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [
			{alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [5m])'}]}]`)
		startWith(r, faulty{readTakes: 3 * time.Second})
		until(t0, 30)
		r.noLogs.Store(true)
		until(t0, 630)
		r.noLogs.Store(false)

		const later = 3 * 3600
		until(t0, later+30)
		assert.Empty(r.t, r.results()[0].Error, "three hours after the refusals ended")
		r.log(plus(t0, later+30), "oops")
		until(t0, later+150)
		assert.Equal(r.t, []string{"Oops true"}, slices.Compact(r.story()), "two evaluations after the line was written")
	})
}

// docs/rules.md says to watch the metrics, and deploy/monitoring/alerts.yaml does.
func TestAGroupThatIsStuckMovesAMetric(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0, config, registry := r.load(hot), r.newRuler().Config, prometheus.NewRegistry()
		config.Registerer = registry
		node := NewRuler(config)
		shown := func() string {
			families, err := registry.Gather()
			require.NoError(r.t, err)
			return fmt.Sprint(families)
		}
		r.run(node)
		until(t0, 15)
		r.noCommits.Store(true)
		before := shown()
		until(t0, 3600)
		require.Contains(r.t, r.results()[0].Error, "has not been committed")
		assert.False(r.t, before == shown(), "no pail_rules_* metric has changed in the hour that the group has failed")
	})
}

// Each query takes 15 s and one is due every 10 s. That costs evaluations, but an alert must not come later and later.
func TestAGroupThatIsSlowerThanItsIntervalStaysNearThePresent(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [5m])'`)
		startWith(r, faulty{readTakes: 15 * time.Second})
		const later = 3 * 3600
		until(t0, later)
		r.log(plus(t0, later), "oops")
		until(t0, later+2*3600)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.Less(r.t, got[0].at.Sub(plus(t0, later)), 10*time.Minute, "from the line to its alert")
	})
}

// The sample is acknowledged, and every node dies before any evaluates it.
func TestAnAlertOutlivesANightWithoutNodes(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5}]}]`)
		kill := r.start()
		until(t0, 5)
		r.write(plus(t0, 5), 9, "heat")
		kill()
		const back = 7 * 3600
		until(t0, back)
		r.start()
		until(t0, back+600)
		require.Empty(r.t, r.results()[0].Error)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// Queries are refused for seven hours, and the oven is hot in the first. To leave evaluations out is admitted, but they must be counted.
func TestOwedEvaluationsThatAreDroppedAreCounted(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTooLate, reasonOverdue)
		t0, refused := loadFile(r, `groups: [{name: g, interval: 5m, rules: [{alert: Hot, expr: heat > 5}]}]`), new(atomic.Bool)
		r.write(plus(t0, 600), 9, "heat")
		node := r.newRuler()
		node.store = store{faulty{Backend: r, noMetrics: refused}}
		refused.Store(true)
		r.run(node)
		until(t0, 7*3600)
		refused.Store(false)
		until(t0, 8*3600)
		require.Empty(r.t, r.results()[0].Error)
		if len(r.story()) == 0 {
			assert.Positive(r.t, testutil.ToFloat64(node.meters.missed), "nothing was sent, and pail_rules_missed_evaluations_total")
		}
	})
}

// damaged is a Backend on which the tenant's queries meet a damaged object.
type damaged struct {
	Backend
	from, to time.Time
}

func (b damaged) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if now := time.Now(); q.Tenant == tenant && now.After(b.from) && now.Before(b.to) {
		return nil, refusal.Damaged.Errorf("blocks/1 is missing")
	}
	return b.Backend.Read(ctx, q, run)
}

// A block is missing for ten minutes, and is put back. docs/runbook.md: nothing is lost.
func TestABlockThatIsPutBackLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0, node := r.load(hot), r.newRuler()
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 300), 0, "heat")
		node.store = store{damaged{r, plus(t0, 5), plus(t0, 605)}}
		r.run(node)
		until(t0, 1200)
		require.Empty(r.t, r.results()[0].Error)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// All nodes are down for seven hours. The new one is scraped every 15 s, and PailRulesLate must see that it left evaluations out.
func TestPailRulesLateSeesWhatANewNodeLeftOut(t *testing.T) {
	text, err := os.ReadFile("../../deploy/monitoring/alerts.yaml")
	require.NoError(t, err)
	groups, err := Parse(tenant, "alerts.yaml", text)
	require.NoError(t, err)
	var late *Rule
	for _, g := range groups {
		if i := slices.IndexFunc(g.Rules, func(r *Rule) bool { return r.Name == "PailRulesLate" }); i >= 0 {
			late = g.Rules[i]
		}
	}
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTooLate)
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5}]}]`)
		until(t0, 7*3600) // a group with no state, as when that has expired, leaves out at once what is too old
		config, registry := r.newRuler().Config, prometheus.NewRegistry()
		config.Registerer = registry
		node, holds := NewRuler(config), time.Duration(0)
		r.run(node)
		for range 80 {
			round.Sleep(r.t.Context(), 15*time.Second)
			families, err := registry.Gather()
			require.NoError(r.t, err)
			for _, f := range families {
				m := f.Metric[0]
				if m.Histogram == nil {
					r.write(time.Now(), m.GetCounter().GetValue()+m.GetGauge().GetValue(), f.GetName(), "job", "pail")
					continue
				}
				for _, b := range m.Histogram.Bucket {
					r.write(time.Now(), float64(b.GetCumulativeCount()), f.GetName()+"_bucket", "job", "pail", "le", fmt.Sprint(b.GetUpperBound()))
				}
				r.write(time.Now(), float64(m.Histogram.GetSampleCount()), f.GetName()+"_bucket", "job", "pail", "le", "+Inf")
			}
			if len(r.values(late.Expr)) > 0 {
				holds += 15 * time.Second
			}
		}
		missed := testutil.ToFloat64(node.meters.missed)
		require.Positive(r.t, missed)
		assert.GreaterOrEqual(r.t, holds, late.For, "%v evaluations were left out, and its expression held for %s of the %s that it needs", missed, holds, late.For)
	})
}

func TestDamageThatOnlyThePastNeedsDoesNotSilenceThePresent(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonDamaged, reasonOverdue)
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" | logfmt [1m])'`)
		node := r.newRuler()
		node.store = store{lostLines{r}}
		r.log(plus(t0, 30), "oops in=lostblock")
		r.log(plus(t0, 300), "oops")
		r.run(node)
		until(t0, 600)
		assert.Contains(r.t, r.results()[0].Error, "missing")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, r.story())
		assert.EqualValues(r.t, 6, testutil.ToFloat64(node.meters.missed))
	})
}

// lostLines is a Backend whose scans meet damage if they find a line that says so.
type lostLines struct{ Backend }

type lostScanner struct{ signal.Scanner }

func (l lostLines) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	return l.Backend.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) error { return run(ctx, lostScanner{scanner}) })
}

func (l lostScanner) Scan(ctx context.Context, r keys.Range, body []byte) ([][]byte, error) {
	replies, err := l.Scanner.Scan(ctx, r, body)
	if bytes.Contains(bytes.Join(replies, nil), []byte("lostblock")) {
		return nil, refusal.Damaged.Errorf("blocks/1 is missing")
	}
	return replies, err
}

type throttle struct{ from, to time.Time }

func (t throttle) RoomToRecord(string) error {
	if now := time.Now(); now.After(t.from) && now.Before(t.to) {
		return refusal.Busy.Errorf("it writes too fast")
	}
	return nil
}

func TestATenantThatMustWriteLessRecordsLaterAndStillAlerts(t *testing.T) {
	withRig(t, func(r *rig) {
		t0, node := r.load("record: ticks, expr: vector(1)", hot), r.newRuler()
		r.write(plus(t0, 10), 9, "heat")
		node.Throttle = throttle{plus(t0, 5), plus(t0, 95)}
		r.run(node)
		until(t0, 11)
		assert.Equal(r.t, []string{"Hot true"}, r.story())
		until(t0, 90)
		assert.Equal(r.t, []float64{1}, r.values("count_over_time(ticks[1h])"))
		assert.Contains(r.t, r.results()[0].Error, "too fast")
		until(t0, 105)
		assert.Equal(r.t, []float64{11}, r.values("count_over_time(ticks[1h])"))
	})
}

// After a day without nodes, the evaluations that are over 6 hours late would take 18 minutes. The rule may read its own series, so they are made one by one.
func TestWhatIsLeftOutAfterALongOutageIsNeitherItsStartNorUnseen(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTooLate, reasonStalled)
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Oops, expr: 'count_over_time(oops[1m]) unless ALERTS{alertstate="none"}'}]}]`)
		kill := r.start()
		until(t0, 20)
		r.write(plus(t0, 20), 1, "oops")
		kill()
		const day = 24 * 3600
		until(t0, day)
		node := r.newRuler()
		node.store = store{faulty{Backend: r, readTakes: time.Second}}
		r.run(node)
		until(t0, day+900)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
		assert.Empty(r.t, r.results()[0].Error)
		assert.True(r.t, r.wasBlindAt(plus(t0, 17*3600)))
		assert.InDelta(r.t, 18*60-300, testutil.ToFloat64(node.meters.missed), 10)
		assert.InDelta(r.t, plus(t0, day+300).Unix(), testutil.ToFloat64(node.meters.lastMissed), 10)
	})
}

func TestOnlyAGroupThatStaysTooSlowLeavesEvaluationsOut(t *testing.T) {
	for slowFor, leavesOut := range map[int]bool{600: false, 3600: true} {
		withRig(t, func(r *rig) {
			r.allowBlind(reasonTooSlow, reasonStalled)
			t0, node := r.load("record: a, expr: vector(1)", "record: b, expr: a"), r.newRuler()
			node.store = store{reading{r, func(q signal.Query) {
				if q.Tenant == tenant && time.Now().Before(plus(t0, slowFor)) {
					time.Sleep(8 * time.Second)
				}
			}}}
			r.run(node)
			until(t0, slowFor)
			assert.Less(r.t, r.values("time() - max_over_time(timestamp(b)[1h:10s])")[0], 400.0)
			until(t0, slowFor+105)
			missed := testutil.ToFloat64(node.meters.missed)
			assert.Equal(r.t, leavesOut, missed > 0)
			assert.EqualValues(r.t, 2*(slowFor/10+11), r.values("count_over_time(a[2h]) + count_over_time(b[2h])")[0]+missed)
		})
	}
}
