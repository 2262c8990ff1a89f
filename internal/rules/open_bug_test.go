package rules

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

func TestBugALineThatIsMinutesLateTripsItsAlert(t *testing.T) {
	if known.Bug(t, "RUL-9") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, fmt.Sprintf(oops, 60, 60))
		r.start()
		until(t0, 300)
		r.log(plus(t0, 58), "oops")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
	})
}

func TestBugAnEditDuringAnOutageLosesNoAlert(t *testing.T) {
	if known.Bug(t, "ALE-3") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: heat > 5")
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 120), 0, "heat")
		kill := r.start()
		until(t0, 5)
		kill()
		until(t0, 200)
		r.load("alert: Hot, expr: heat > 50")
		r.start()
		until(t0, 900)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "it was hot by the rule of that time")
	})
}
