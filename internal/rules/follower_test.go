package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/rules/storable"
	"pail/internal/store/catalog"
)

func TestALineThatIsMinutesLateTripsItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, fmt.Sprintf(oops, 60, 60))
		r.start()
		until(t0, 300)
		r.log(plus(t0, 58), "oops")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
	})
}

const oopses = `count_over_time({service_name="shop"} |= "oops" [3m])`

// lateRules each fire for a line, or for 3 minutes of heat.
var lateRules = map[string]string{
	"lines for":      "{alert: A, for: 2m, expr: '" + oopses + " > 0'}",
	"samples":        "{alert: A, expr: heat > 5}",
	"samples for":    "{alert: A, for: 2m, expr: heat > 5, labels: {at: '{{ $labels.oven }}'}}",
	"recorded lines": "{record: a, expr: '" + oopses + "'}, {alert: A, expr: a > 0}",
	"chain":          "{record: a, expr: heat}]}, {name: h, interval: 30s, rules: [{record: b, expr: 'max_over_time(a[2m])', labels: {x: y}}, {alert: A, for: 1m, expr: 'b{x=\"y\"} > 5'}",
}

func (r *rig) giveCause(at time.Time) {
	r.log(at, "oops")
	r.write(at, 9, "heat", "oven", "1")
	r.write(plus(at, 180), 0, "heat", "oven", "1")
}

func TestLateRowsTripTheirAlertOnce(t *testing.T) {
	for name, rules := range lateRules {
		for _, late := range []int{0, 200, 500, 1500, 3000} {
			t.Run(fmt.Sprint(name, late), func(t *testing.T) {
				t.Parallel()
				withRig(t, func(r *rig) {
					t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
					kill := r.start()
					until(t0, 100+late)
					r.giveCause(plus(t0, 101))
					kill()
					r.start()
					until(t0, 5000)
					got := r.take()
					require.Equal(r.t, 1, episodesIn(got))
					assert.True(r.t, got[0].firing())
					assert.False(r.t, got[len(got)-1].firing())
					assert.Less(r.t, got[0].at.Sub(t0).Seconds(), float64(4*late+600))
				})
			})
		}
	}
}

func TestARowThatIsHoursLateTripsItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 2m, rules: [{alert: Hot, expr: heat > 5}]}]")
		r.start()
		until(t0, 5*3600)
		r.giveCause(plus(t0, 100))
		until(t0, 7*3600)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// The nodes catch up at once, and the senders, who have been backing off, deliver a minute later.
func TestRowsThatComeSoonAfterALongOutageTripTheirAlertSoon(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTooLate)
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Hot, for: 1m, expr: heat > 5}]}]")
		until(t0, 7*3600)
		r.start()
		until(t0, 7*3600+60)
		r.giveCause(plus(t0, 3700))
		until(t0, 7*3600+1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

func TestAReplayWaitsForAsLongAsTheRuleDoes(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Hot, for: 3m, expr: heat > 5}]}]")
		r.start()
		until(t0, 900)
		r.giveCause(plus(t0, 100))
		r.giveCause(plus(t0, 340))
		until(t0, 5000)
		assert.Empty(r.t, r.story())
	})
}

// keeping is the view of a node whose store has some retention.
type keeping struct {
	Members
	retention time.Duration
}

func (k keeping) Current() *catalog.Checkpoint {
	return &catalog.Checkpoint{Retention: catalog.Retention{Default: k.retention}}
}

func TestAReplayThatCannotBeMadeIsCounted(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, limit: 1, rules: [{alert: Hot, expr: heat > 5}]}]")
		node := r.newRuler()
		r.run(node)
		until(t0, 600)
		require.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
		r.write(t0, 9, "heat", "oven", "1")
		r.write(t0, 9, "heat", "oven", "2")
		until(t0, 2000)
		assert.Positive(r.t, testutil.ToFloat64(node.meters.unreplayed))
	})
}

// Each rule's templates take about two fifths of the group's work, and the first would take as much again to look back.
func TestLookingBackUsesNoneOfThePresentsTemplateWork(t *testing.T) {
	withRig(t, func(r *rig) {
		const rule = `alert: %s, annotations: {a: '{{ printf "%%500000s" "" | len }}'}, expr: 'sum by (m) (count_over_time({service_name="shop"} | logfmt [1m]))'`
		t0 := r.load(fmt.Sprintf(rule, "A"), fmt.Sprintf(rule, "B"))
		for i := range 100 {
			r.log(plus(t0, 5), fmt.Sprint("m=", i))
		}
		r.start()
		for s := 17; s < 60; s += 10 {
			until(t0, s)
			require.Empty(r.t, r.results()[1].Error, "after %d s", s)
			require.Len(r.t, r.results()[1].Alerts, 100)
		}
	})
}

// Functions drop these two labels. An alert that fired on time must not fire again, nor hide a late one that differs only in them.
func TestAReplayKnowsAnAlertByItsTypeAndUnitToo(t *testing.T) {
	kinds := [][]string{{}, {"__type__", "gauge"}, {"__unit__", "celsius"}, {"__type__", "gauge", "__unit__", "kelvin"}}
	for late := -1; late < len(kinds); late++ {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				heat := func(kind []string) {
					r.write(plus(t0, 10), 9, "heat", kind...)
					r.write(plus(t0, 30), 0, "heat", kind...)
				}
				for i, kind := range kinds {
					if i != late {
						heat(kind)
					}
				}
				r.start()
				until(t0, 100)
				if late >= 0 {
					heat(kinds[late])
				}
				until(t0, 2000)
				assert.Equal(r.t, len(kinds), episodesIn(r.take()))
			})
		})
	}
}

func TestAnAlertFiresOnceWhateverItsLabels(t *testing.T) {
	for _, name := range []string{"__type__", "__unit__", "__other__", "alertstate", "alertname", "le", "quantile", "job", "a.b", storable.CutLabel, alertmanager.TenantLabel} {
		for _, text := range []string{"1", `"\\é`, strings.Repeat("x", 20_000)} {
			t.Run(fmt.Sprint(name, len(text)), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := r.load(hot, fmt.Sprintf("alert: Labelled, expr: sum(heat) > 5, labels: {%s: '%.300s'}", name, text))
					r.write(plus(t0, 10), 9, "heat", name, text)
					r.write(plus(t0, 30), 0, "heat", name, text)
					r.start()
					until(t0, 900)
					assert.Equal(r.t, 2, episodesIn(r.take()))
				})
			})
		}
	}
}
