package rules

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/lab/known"
)

// Its expression reads both a recorded series and one that a client writes.
func TestBugALateSampleTripsAnAlertThatAlsoReadsARecordedSeries(t *testing.T) {
	if known.Bug(t, "RUL-9") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("record: limit, expr: vector(5)", "alert: Hot, expr: heat > on() limit")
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
