package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/catalog"
)

const (
	// joined fails while two owners are above 0, and parsed while its range has a line that is not JSON.
	joined = "heat * on() group_left() (owner > 0)"
	parsed = `sum by (oven) (count_over_time({service_name="shop"} | json [20s]))`
)

// spoil makes the evaluations of 20 s fail, also those that have a limit of one series.
func (r *rig) spoil(at time.Time) {
	r.log(at, "not JSON")
	r.write(at, 1, "owner", "name", "b")
	r.write(plus(at, 20), 0, "owner", "name", "b")
	for _, oven := range []string{"2", "3"} {
		r.write(at, 9, "crowd", "oven", oven)
		r.write(plus(at, 20), 0, "crowd", "oven", oven)
	}
}

// The cause lasts from 131 s to 191 s. The evaluations that fail are before it, or amid it, or both.
func TestAnEvaluationThatFailsHidesNoLateAlertOfAnother(t *testing.T) {
	for name, group := range map[string]string{
		"join":     "rules: [{alert: A, for: 40s, expr: '" + joined + " > 5'}]",
		"stepwise": "rules: [{alert: A, for: 40s, expr: '" + joined + " > 5 + step() * 0'}]",
		"lines":    "rules: [{alert: A, for: 40s, expr: '" + parsed + "'}]",
		"limit":    "limit: 1, rules: [{alert: A, for: 40s, expr: heat > 5 or crowd > 5}]",
		"recorded": "rules: [{record: a, expr: '" + joined + "'}, {alert: A, for: 40s, expr: a > 5}]",
	} {
		for _, spoilt := range [][]int{{101}, {151}, {61, 151}} {
			t.Run(fmt.Sprint(name, spoilt), func(t *testing.T) {
				withRig(t, func(r *rig) {
					r.allowBlind(reasonFailed)
					t0 := loadFile(r, "groups: [{name: g, interval: 10s, "+group+"}]")
					r.write(t0, 1, "owner", "name", "a")
					r.write(t0, 0, "heat", "oven", "1")
					for _, s := range spoilt {
						r.spoil(plus(t0, s))
					}
					r.start()
					until(t0, 250)
					r.write(plus(t0, 131), 9, "heat", "oven", "1")
					r.write(plus(t0, 191), 0, "heat", "oven", "1")
					for s := 131; s < 180; s += 10 {
						r.log(plus(t0, s), `{"oven": "1"}`)
					}
					until(t0, 2000)
					assert.Equal(r.t, []string{"A true", "A false"}, slices.Compact(r.story()))
				})
			})
		}
	}
}

// Each query takes a second, so no replay has time to try each of the 50 evaluations that fail.
func TestManyEvaluationsThatFailDoNotHoldUpLaterReplays(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := r.load("alert: A, for: 30s, expr: '" + parsed + "'")
		for s := 1; s < 500; s += 10 {
			r.log(plus(t0, s), "not JSON")
		}
		startWith(r, faulty{readTakes: time.Second})
		until(t0, 800)
		for s := 701; s < 760; s += 10 {
			r.log(plus(t0, s), `{"oven": "1"}`)
		}
		until(t0, 1200)
		assert.Equal(r.t, []string{"A true", "A false"}, slices.Compact(r.story()))
	})
}

func TestReplaysAloneFireNothingThoughEvaluationsFail(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, spoiltEpisodes(t, seed, time.Minute), spoiltEpisodes(t, seed, catalog.DefaultRetention))
		})
	}
}

func spoiltEpisodes(t *testing.T, seed uint64, retention time.Duration) (count int) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		random := rand.New(rand.NewPCG(seed, 0))
		rules := []string{"{record: a, expr: '" + joined + " > 0'}", "{record: b, expr: '" + parsed + "'}", "{record: c, expr: heat > 0 or crowd > 0}"}
		for i, expr := range []string{joined + " > 0", parsed, "heat > 0 or crowd > 0", "absent(a)", "absent(b)", "heat unless a", "count_over_time(c[1m]) == 3", "c unless heat > 0"} {
			rules = append(rules, fmt.Sprintf("{alert: A%d, for: %s, expr: '%s'}", i, oneOf(random, "0s", "20s", "1m"), expr))
		}
		t0 := loadFile(r, "groups: [{name: g, interval: 10s, limit: 2, rules: ["+strings.Join(rules, ", ")+"]}]")
		for s := 1; s < 700; s += 1 + random.IntN(40) {
			r.write(plus(t0, s), 1, "owner", "name", "a")
			r.write(plus(t0, s), float64(random.IntN(2)), "heat", "oven", fmt.Sprint(random.IntN(2)))
			r.log(plus(t0, s), fmt.Sprintf(`{"oven": "%d"}`, random.IntN(3)))
			if random.IntN(4) == 0 {
				r.spoil(plus(t0, s))
			}
		}
		node := r.newRuler()
		node.Members = keeping{node.Members, retention}
		r.run(node)
		until(t0, 1500)
		count = episodesIn(r.take())
	})
	return count
}

// Four others are hot from 41 s to 121 s, when no limit applies. Oven 1 is hot for 20 s as that begins, and again as it ends.
func TestALimitThatIsLoweredFailsNoEarlierEvaluation(t *testing.T) {
	const reader = `{alert: A, for: 1m, expr: 'a{oven="1"}'}`
	for name, file := range map[string]string{
		"direct":      "groups: [{name: g, interval: 10s, limit: %d, rules: [{alert: A, for: 100s, expr: heat > 5}]}]",
		"recorded":    "groups: [{name: g, interval: 10s, limit: %d, rules: [{record: a, expr: heat > 5}, " + reader + "]}]",
		"other group": "groups: [{name: g, interval: 10s, limit: %d, rules: [{record: a, expr: heat > 5}]}, {name: h, interval: 10s, rules: [" + reader + "]}]",
	} {
		for _, before := range []int{0, 50} {
			t.Run(fmt.Sprint(name, before), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, fmt.Sprintf(file, before))
					r.heat("1", plus(t0, 21), plus(t0, 41))
					r.heat("1", plus(t0, 121), plus(t0, 141))
					for _, oven := range []string{"2", "3", "4", "5"} {
						r.heat(oven, plus(t0, 41), plus(t0, 121))
					}
					r.start()
					until(t0, 171)
					r.edit(fmt.Sprintf(file, 3))
					until(t0, 1000)
					assert.Empty(r.t, r.story())
				})
			})
		}
	}
}

// heat makes an oven hot from one time to another, which is under 5 minutes later.
func (r *rig) heat(oven string, from, to time.Time) {
	r.write(from, 9, "heat", "oven", oven)
	r.write(to, 0, "heat", "oven", oven)
}
