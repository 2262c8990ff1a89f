package rules

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs"
	"pail/internal/metrics"
	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/store/catalog"
)

// forget takes away all rows of one signal.
func (r *rig) forget(kind signal.Kind) {
	r.reveal()
	r.stores[kind] = signaltest.New(logs.New(), nil)
	if kind == signal.Metrics {
		r.stores[kind] = signaltest.New(metrics.New(signaltest.Hasher), keys.Cuts{1 << 63})
	}
}

// The backup is there for each evaluation that is made, and expires after the last that needs it.
func TestAReplayDoesNotFireForRowsThatHaveExpired(t *testing.T) {
	for name, rules := range map[string]string{
		"range":  "{alert: A, expr: 'absent_over_time(backup[1d])'}",
		"offset": "{alert: A, expr: 'absent_over_time(backup[1h] offset 23h) unless on() backup'}",
		"lines":  `{alert: A, expr: 'absent_over_time({service_name="shop"} |= "" [1d])', for: 1m}`,
		"source": "{record: a, expr: 'count_over_time(backup[1d])'}, {alert: A, expr: absent(a)}",
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
				r.write(plus(t0, 650-24*3600), 1, "backup")
				r.log(plus(t0, 650-24*3600), "backup")
				node := r.newRuler()
				node.Members = keeping{node.Members, 24 * time.Hour}
				r.run(node)
				until(t0, 651)
				r.forget(signal.Metrics)
				r.forget(signal.Logs)
				for s := 651; s < 2400; s += 100 {
					r.write(plus(t0, s), 1, "backup")
					r.log(plus(t0, s), "backup")
				}
				until(t0, 2400)
				assert.Empty(r.t, r.story())
			})
		})
	}
}

// repaired is the view of a node whose store may be repaired.
type repaired struct {
	Members
	checkpoint *atomic.Pointer[catalog.Checkpoint]
}

func (m repaired) Current() *catalog.Checkpoint { return m.checkpoint.Load() }

// The repair gives up the heartbeats, and the samples that show that the oven's alert has fired.
func TestAReplayMarksWhatItFindsWhereARepairGaveRowsUp(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Gone, expr: absent(beat)}, {alert: Hot, for: 1m, expr: heat > 5}]}]")
		beat := func(from int) {
			for s := from; s < 2400; s += 100 {
				r.write(plus(t0, s), 1, "beat")
			}
			r.giveCause(plus(t0, 101))
		}
		beat(0)
		node := r.newRuler()
		checkpoint := new(atomic.Pointer[catalog.Checkpoint])
		checkpoint.Store(new(catalog.Checkpoint))
		node.Members = repaired{node.Members, checkpoint}
		r.run(node)
		until(t0, 890)
		r.forget(signal.Metrics)
		beat(800)
		checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
		until(t0, 2400)
		got := r.take()
		assert.Equal(r.t, []string{"", doubtRepaired}, doubtsOf(got))
		assert.Equal(r.t, "Gone", got[len(got)-1].Labels.Get("alertname"))
		assert.False(r.t, got[len(got)-1].firing())
		assert.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
	})
}

func TestALateRowOutlastsAChangeOfRetentionAndARepair(t *testing.T) {
	repair, change := catalog.Retention{Version: 1}, catalog.Retention{Version: 1, Changed: 1}
	for name, rules := range lateRules {
		for _, retention := range []catalog.Retention{repair, change} {
			t.Run(fmt.Sprint(name, retention.Changed), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
					node := r.newRuler()
					checkpoint := new(atomic.Pointer[catalog.Checkpoint])
					checkpoint.Store(new(catalog.Checkpoint))
					node.Members = repaired{node.Members, checkpoint}
					r.run(node)
					until(t0, 600)
					checkpoint.Store(&catalog.Checkpoint{Retention: retention})
					until(t0, 700)
					r.giveCause(plus(t0, 101))
					until(t0, 2400)
					doubt := ""
					if retention.Changed == 0 {
						doubt = doubtRepaired
					}
					assert.Equal(r.t, []string{doubt}, doubtsOf(r.take()))
				})
			})
		}
	}
}

// After the repair, the store is just as it would be had the sample been on time, and the repair had given up one that followed it.
func TestALateSampleThatCameJustBeforeARepairTripsItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5}]}]")
		r.write(plus(t0, 102), 0, "heat", "oven", "2")
		node := r.newRuler()
		checkpoint := new(atomic.Pointer[catalog.Checkpoint])
		checkpoint.Store(new(catalog.Checkpoint))
		node.Members = repaired{node.Members, checkpoint}
		r.run(node)
		until(t0, 890)
		r.forget(signal.Metrics)
		r.write(plus(t0, 101), 9, "heat")
		checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
		until(t0, 2400)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// What a client writes at just the rule's times looks like a result that late rows have taken away.
func TestAReplayDoesNotOverlookWhatAClientWroteToARecordedSeries(t *testing.T) {
	for name, c := range map[string]struct {
		rules           string
		from, to, every int
		doubts          []string
	}{
		"seldom":   {"{record: a, expr: heat}, {alert: A, expr: absent(a)}", -60, 1500, 240, []string{doubtReplaced}},
		"backfill": {"{record: a, expr: vector(1)}, {alert: A, expr: 'count_over_time(a[30m]) < 20'}", -3610, -60, 60, nil},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+c.rules+"]}]")
				for s := c.from; s < c.to; s += c.every {
					r.write(plus(t0, s), 1, "a")
				}
				r.start()
				until(t0, 1500)
				assert.Equal(r.t, c.doubts, doubtsOf(r.take()))
			})
		})
	}
}

func TestAReplayDoesNotAskAnExpressionOfTheTimeWhenAnotherWasInForce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		const file = "groups: [{name: g, interval: 1m, limit: 1, rules: [{alert: Hot, expr: '%s'}]}]"
		t0 := loadFile(r, fmt.Sprintf(file, "heat > 5"))
		r.giveCause(plus(t0, 201))
		r.write(plus(t0, 100), 0, "heat", "oven", "2")
		r.write(plus(t0, 350), 0, "heat", "oven", "2")
		r.write(plus(t0, 100), 0, "heat", "oven", "3")
		r.write(plus(t0, 350), 0, "heat", "oven", "3")
		r.start()
		until(t0, 130)
		loadFile(r, fmt.Sprintf(file, "heat == 0")) // which passes the limit
		until(t0, 490)
		loadFile(r, fmt.Sprintf(file, "heat > 5"))
		until(t0, 2400)
		assert.Empty(r.t, r.story())
	})
}

func TestRulesThatAreNotReplayedShowInAMetric(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot, "record: limit, expr: vector(5)", "alert: Ahead, expr: heat offset -1m > on() limit", "alert: Long, expr: 'changes(heat[30d]) > 9'")
		node := r.newRuler()
		node.Members = keeping{node.Members, catalog.DefaultRetention}
		r.run(node)
		until(t0, 30)
		assert.EqualValues(r.t, 2, testutil.ToFloat64(node.meters.notReplayed))
	})
}

// The rows up to 700 s expire while no node runs, and then the retention is raised.
func TestAReplayDoesNotFireForRowsThatExpiredUnderAnEarlierRetention(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Gone, expr: absent(beat)}]}]")
		runWith := func(from int, retention catalog.Retention) (kill func()) {
			r.forget(signal.Metrics)
			for s := from; s < 6000; s += 100 {
				r.write(plus(t0, s), 1, "beat")
			}
			node := r.newRuler()
			checkpoint := new(atomic.Pointer[catalog.Checkpoint])
			checkpoint.Store(&catalog.Checkpoint{Retention: retention})
			node.Members = repaired{node.Members, checkpoint}
			return r.run(node)
		}
		kill := runWith(0, catalog.Retention{Default: time.Hour})
		until(t0, 2000)
		kill()
		until(t0, 4400)
		runWith(700, catalog.Retention{Version: 1, Changed: plus(t0, 4300).Unix(), Default: 24 * time.Hour})
		until(t0, 6000)
		assert.Empty(r.t, r.story())
	})
}

// Format 4 took the deletion for a repair, and stopped the rule's followers there.
func TestALateRowFiresThoughAnEarlierFormatHadStoppedTheReplays(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		kill := r.start()
		until(t0, 300)
		kill()
		r.reveal()
		g, stored := r.group("g"), records{client: r.client}
		found, err := stored.read(r.t.Context(), g, "")
		require.NoError(r.t, err)
		found.state, err = store{r}.latest(r.t.Context(), g, found.state)
		require.NoError(r.t, err)
		found.state.Seq++
		found.state.RepairedAt = found.state.At
		result := found.state.Rules[g.Rules[0].key]
		result.Followers.raiseFloor(result.Last)
		found.state.Rules[g.Rules[0].key] = result
		_, err = stored.replace(r.t.Context(), g, found)
		require.NoError(r.t, err)

		r.start()
		r.giveCause(plus(t0, 50))
		until(t0, 2000)
		got := r.take()
		require.Equal(r.t, 1, episodesIn(got))
		assert.Equal(r.t, doubtRepaired, got[0].Annotations[alertmanager.DoubtAnnotation])
	})
}
