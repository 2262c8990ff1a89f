package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const oops = `groups: [{name: g, interval: %ds, rules: [{alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [%ds])'}]}]`

func TestALineThatIsUpToTwoMinutesLateTripsItsAlertOnce(t *testing.T) {
	for _, c := range []struct{ interval, window int }{{1, 15}, {10, 10}, {10, 30}, {60, 60}, {60, 300}, {45, 45}, {300, 300}} {
		for _, late := range []int{0, 20, 40, 70, 110} {
			for _, restart := range []bool{false, true} {
				t.Run(fmt.Sprint(c, late, restart), func(t *testing.T) {
					withRig(t, func(r *rig) {
						t0 := loadFile(r, fmt.Sprintf(oops, c.interval, c.window))
						kill := r.start()
						until(t0, 298+late)
						r.log(plus(t0, 298), "oops")
						if restart {
							kill()
							time.Sleep(200 * time.Second)
							r.start()
						}
						until(t0, 1100+c.window)
						assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
					})
				})
			}
		}
	}
}

func TestALateLinesAlertComesSoonAndIsShownForItsWholeWindow(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, fmt.Sprintf(oops, 5, 40))
		r.start()
		until(t0, 100)
		r.log(plus(t0, 28), "oops")
		until(t0, 113)
		assert.Equal(r.t, []string{"Oops true"}, r.story())
		until(t0, 139)
		assert.Empty(r.t, r.story())
		until(t0, 400)
		assert.Equal(r.t, []string{"Oops false"}, r.story())
	})
}

func TestANewExpressionIsNotAskedOfThePast(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} [10s]) > 5'`)
		r.log(plus(t0, 200), "oops")
		r.start()
		until(t0, 230)
		r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} [10s]) > 0'`)
		until(t0, 600)
		assert.Empty(r.t, r.story())
	})
}

func TestRechecksDoNotMakeASlowGroupLate(t *testing.T) {
	for _, takes := range []time.Duration{25, 40, 55} {
		withRig(t, func(r *rig) {
			t0 := loadFile(r, fmt.Sprintf(oops, 60, 60))
			startWith(r, faulty{readTakes: takes * time.Second})
			until(t0, 1800+75)
			r.log(plus(t0, 1800+75), "oops")
			until(t0, 1800+120+15+60)
			assert.Equal(r.t, []string{"Oops true"}, r.story())
		})
	}
}
