package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "" [10s]) > 5'`)
		r.log(plus(t0, 200), "oops")
		r.start()
		until(t0, 230)
		r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "" [10s]) > 0'`)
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

// The burst's alerts fit only with their labels cut.
func TestRechecksOfLongLinesLoseNoAlertAndRepeatNone(t *testing.T) {
	for name, arrives := range map[string]int{"on time": 0, "late": 50} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(`alert: Oops, annotations: {a: '{{ $labels.m }}'}, expr: 'sum by (m) (count_over_time({service_name="shop"} | logfmt [10s]))'`)
				r.log(plus(t0, 65), "m=small")
				r.start()
				until(t0, arrives)
				for i := range 100 {
					r.log(plus(t0, 25), fmt.Sprintf("m=%d%s", i, strings.Repeat("x", 60_000)))
				}
				for s := 57; s < 200; s += 10 {
					until(t0, s)
					require.Empty(r.t, r.results()[0].Error, "after %d s", s)
				}
				assert.Equal(r.t, 101, episodesIn(r.take()))
			})
		})
	}
}

func TestLateAlertsTakeNoRoomFromThePresent(t *testing.T) {
	const onTime = 60
	for late, want := range map[int]int{100: onTime + 100, 190: onTime} { // 190 do not fit even alone
		withRig(t, func(r *rig) {
			t0 := r.load(`alert: Oops, annotations: {a: '{{ printf "%30000s" "" }}'}, expr: 'sum by (m) (count_over_time({service_name="shop"} | logfmt [10s]))'`)
			for i := range onTime {
				r.log(plus(t0, 65), fmt.Sprint("m=present", i))
			}
			r.start()
			until(t0, 68)
			for i := range late {
				r.log(plus(t0, 25), fmt.Sprint("m=late", i))
			}
			until(t0, 77)
			assert.Equal(r.t, want, episodesIn(r.take()))
			assert.Len(r.t, r.results()[0].Alerts, onTime)
		})
	}
}

func TestLateAlertsOfOneRuleDoNotFailThePresentOfAnother(t *testing.T) {
	for _, late := range []int{0, 100, 130} {
		withRig(t, func(r *rig) {
			rule := `alert: %s, annotations: {a: '{{ printf "%%30000s" "" }}'}, expr: 'sum by (m) (count_over_time({service_name="shop"} |= "%[1]s" | logfmt [10s]))'`
			t0 := r.load(fmt.Sprintf(rule, "late"), strings.Replace(fmt.Sprintf(rule, "present"), "[10s]))", "[10s])) unless count_over_time({service_name=\"none\"}[1s] offset -1s)", 1)) // so it is not rechecked, like PromQL
			for i := range 60 {
				r.log(plus(t0, 65), fmt.Sprint("m=present", i))
			}
			r.start()
			until(t0, 68)
			for i := range late {
				r.log(plus(t0, 25), fmt.Sprint("m=late", i))
			}
			until(t0, 77)
			until(t0, 250)
			assert.Equal(r.t, 60+late, episodesIn(r.take()))
		})
	}
}

func episodesIn(all []sent) int {
	episodes := map[string]bool{}
	for _, s := range all {
		episodes[fmt.Sprint(s.Labels.Hash(), s.StartsAt)] = true
	}
	return len(episodes)
}

// playLateEnd writes a line every 4 s from 1 s on. Those of the last 30 s are held up until 15 s after them, so the alert has ended by then.
func playLateEnd(r *rig, seconds int, more ...int) []sent {
	t0 := loadFile(r, fmt.Sprintf(oops, 5, 10))
	r.start()
	for s := 1; s < seconds; s += 4 {
		if s >= seconds-30 {
			until(t0, seconds+15)
		}
		r.log(plus(t0, s), "oops")
	}
	for _, s := range more {
		until(t0, s+30)
		r.log(plus(t0, s), "oops")
	}
	until(t0, seconds+1500)
	return r.take()
}

func TestALongAlertWhoseEndCameLatePagesOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		assert.Equal(r.t, 1, episodesIn(playLateEnd(r, 600)))
	})
}

func TestALateLineAfterALongAlertAndAGapPagesAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		assert.Equal(r.t, 2, episodesIn(playLateEnd(r, 600, 630)))
	})
}

// A route that waits 30 s has said nothing of the part that was on time.
func TestAnAlertThatFiredForAMomentIsShownInFullIfItsEndComesLate(t *testing.T) {
	withRig(t, func(r *rig) {
		assert.GreaterOrEqual(r.t, longestFiring(playLateEnd(r, 34)), 40*time.Second-time.Millisecond)
	})
}

func TestAnAlertWhoseEndCameLateFiresAgainIfARouteMayNotHaveLooked(t *testing.T) {
	for _, route := range []string{"{group_interval: 30m}", ""} {
		withRig(t, func(r *rig) {
			r.allowBlind(reasonHidden)
			r.route.Store(&route)
			assert.Equal(r.t, 2, episodesIn(playLateEnd(r, 600)))
		})
	}
}

func TestALongAlertWhoseLinesGoOnComingLateDoesNotStayResolved(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, fmt.Sprintf(oops, 5, 10))
		r.start()
		for s := 1; s < 900; s += 4 {
			if s > 600 {
				until(t0, s+30)
			}
			r.log(plus(t0, s), "oops")
		}
		got := r.take()
		assert.True(r.t, got[len(got)-1].firing())
	})
}

// The sample of 5 s before t0 comes at 50 s. So the evaluation at 60 s makes the alert pending, and the replay after it fires that.
func TestANodeShowsWhatAReplayHasCommittedSinceItLastLooked(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := plus(loadFile(r, ruleFile(groupWith("g", 60, 0, "{alert: Hot, for: 1m, expr: heat > 5}"))), 60)
		startWith(r, faulty{readTakes: 2 * time.Second})
		until(t0, 50)
		r.write(plus(t0, -5), 9, "heat")
		viewer, states := r.newRuler(), []string{}
		for s := 61; s < 100; s++ {
			until(t0, s)
			all, err := viewer.Status(r.t.Context(), tenant, func(*Group) bool { return true })
			require.NoError(r.t, err)
			for _, a := range all[0].Results[0].Alerts {
				states = append(states, a.State())
			}
		}
		assert.Equal(r.t, []string{"pending", "firing"}, slices.Compact(states))
	})
}
