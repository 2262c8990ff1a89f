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
