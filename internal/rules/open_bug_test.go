package rules

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestBugALateSampleTripsAnAlertThatAlsoReadsAlerts(t *testing.T) {
	if known.Bug(t, "RUL-9") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Repairs, expr: repairs > 0", `alert: Hot, expr: 'heat > 5 unless on() ALERTS{alertname="Repairs"}'`)
		r.start()
		until(t0, 300)
		r.write(plus(t0, 58), 9, "heat")
		r.write(plus(t0, 98), 0, "heat")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// No evaluation saw the heat, since the next sample came a second later. The repair gives that one up.
func TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp(t *testing.T) {
	if known.Bug(t, "ALE-13") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5}]}]")
		r.write(plus(t0, 101), 9, "heat")
		r.write(plus(t0, 102), 0, "heat")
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
		assert.Empty(r.t, r.story())
	})
}

// The repair gives up the ALERTS and the states, and the line that was the alert's cause is still there.
func TestBugAnAlertWhoseSeriesAndStatesARepairGaveUpDoesNotPageAgain(t *testing.T) {
	if known.Bug(t, "ALE-16") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'count_over_time({service_name="shop"}[1m]) > 0'}]}]`)
		r.log(plus(t0, 101), "oops")
		node := r.newRuler()
		checkpoint := new(atomic.Pointer[catalog.Checkpoint])
		checkpoint.Store(new(catalog.Checkpoint))
		node.Members = repaired{node.Members, checkpoint}
		r.run(node)
		until(t0, 1400)
		r.forget(signal.Metrics)
		r.forget(signal.Logs)
		r.log(plus(t0, 101), "oops")
		checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
		until(t0, 5400)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// stalledRows is a Backend whose reads of the tenant's rows wait until some time. Its proofs and commits are quick.
type stalledRows struct {
	Backend
	until time.Time
}

func (b stalledRows) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant && !round.Sleep(ctx, time.Until(b.until)) {
		return nil, errDown
	}
	return b.Backend.Read(ctx, q, run)
}

func TestBugADeletedGroupLosesNoAlertToAStallOfBlocksAlone(t *testing.T) {
	if known.Bug(t, "ALE-17") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 80), 0, "heat")
		until(t0, 95)
		r.edit("")
		node := r.newRuler()
		node.store = store{stalledRows{r, plus(t0, 140)}}
		r.run(node)
		until(t0, 1000)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// The request at 60 s shows that Alertmanager has gone, and the node dies before a state says so.
func TestBugASuccessorAnnouncesAnEndedAlertThatAlertmanagerMayHaveForgotten(t *testing.T) {
	if known.Bug(t, "ALE-20") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		kill := r.start()
		until(t0, 12)
		r.noAlertmanager.Store(true)
		r.take()
		time.AfterFunc(time.Until(plus(t0, 200)), func() { r.noAlertmanager.Store(false) })
		until(t0, 65)
		kill()
		r.start()
		until(t0, 900)
		assert.GreaterOrEqual(r.t, longestFiring(r.take()), 50*time.Second-time.Millisecond)
	})
}
