package rules

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A replay's span may end just after the cause has begun. Alertmanager says nothing of an alert that it has for only a moment.
func TestALateAlertIsShownInFullWhereverAReplayEnds(t *testing.T) {
	for start := 300; start < 420; start += 10 {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.start()
				until(t0, start+110)
				r.write(plus(t0, start), 9, "heat")
				r.write(plus(t0, start+100), 0, "heat")
				until(t0, 1000)
				got := r.take()
				assert.GreaterOrEqual(r.t, longestFiring(got), 100*time.Second-time.Millisecond)
				assert.Equal(r.t, 1, episodesIn(got))
			})
		})
	}
}

// The heat lasts for 3 minutes, and later comes back for a moment. All its rows are late.
func TestABriefLateAlertDoesNotHideALongOne(t *testing.T) {
	for _, c := range []struct{ brief, acknowledged int }{{300, 900}, {700, 900}, {1500, 1600}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.start()
				until(t0, c.acknowledged)
				r.heatFor(t0, 180)
				r.write(plus(t0, c.brief), 9, "heat")
				r.write(plus(t0, c.brief+10), 0, "heat")
				until(t0, 4500)
				assert.GreaterOrEqual(r.t, longestFiring(r.take()), 180*time.Second-time.Millisecond)
			})
		})
	}
}

// The evaluations see the cause for only a moment, which pages nobody. Late rows show that it was there for minutes.
func TestAnAlertThatFiredForAMomentDoesNotHideALongLateOne(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.start()
		r.write(plus(t0, 180), 9, "heat")
		r.write(plus(t0, 190), 0, "heat")
		until(t0, 200)
		r.write(plus(t0, 10), 9, "heat")
		until(t0, 1500)
		assert.GreaterOrEqual(r.t, longestFiring(r.take()), 180*time.Second-time.Millisecond)
	})
}
