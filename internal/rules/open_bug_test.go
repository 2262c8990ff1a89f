package rules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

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
