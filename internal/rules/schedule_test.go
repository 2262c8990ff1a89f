package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func withOffset(seconds int, rules string) string {
	return fmt.Sprintf("groups: [{name: g, interval: 10s, query_offset: %ds, rules: [%s]}]", seconds, rules)
}

// offsetRules each fire for what giveCause gives.
var offsetRules = map[string]string{
	"lines":          "{alert: A, expr: '" + oopses + " > 0'}",
	"lines for":      lateRules["lines for"],
	"samples":        lateRules["samples"],
	"samples for":    lateRules["samples for"],
	"recorded lines": lateRules["recorded lines"],
	"recorded":       "{record: a, expr: heat}, {alert: A, for: 1m, expr: 'max_over_time(a[30s]) > 5'}",
}

// The edit at 700 s skips the rows from 300 s on. The cause ends before those, reaches into them, lies among them, or outlasts them.
func TestLoweringTheOffsetLosesNoAlertAndRepeatsNone(t *testing.T) {
	for name, rules := range offsetRules {
		for _, cause := range []int{41, 141, 231, 401, 601} {
			for _, c := range []struct {
				offset int
				dead   bool
			}{{0, false}, {15, true}} {
				t.Run(fmt.Sprint(name, cause, c), func(t *testing.T) {
					t.Parallel()
					withRig(t, func(r *rig) {
						t0 := loadFile(r, withOffset(400, rules))
						r.giveCause(plus(t0, cause))
						kill := r.start()
						until(t0, 650)
						if c.dead {
							kill()
						}
						until(t0, 701)
						r.edit(withOffset(c.offset, rules))
						until(t0, 730)
						if c.dead {
							r.start()
						}
						until(t0, 1000)
						got := r.take()
						assert.Equal(r.t, 1, episodesIn(got), "soon")
						until(t0, 1500)
						assert.Equal(r.t, 1, episodesIn(append(got, r.take()...)))
						assert.Empty(r.t, r.results()[strings.Count(rules, "record:")].Error)
					})
				})
			}
		}
	}
}

// The group is younger than its offset, and the second edit comes before any replay.
func TestAnOffsetThatIsChangedTwiceLosesNoAlert(t *testing.T) {
	for name, rules := range offsetRules {
		for _, second := range []int{0, 600} {
			t.Run(fmt.Sprint(name, second), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, withOffset(1200, rules))
					r.giveCause(plus(t0, -1000))
					until(t0, 31)
					r.edit(withOffset(300, rules))
					until(t0, 61)
					r.edit(withOffset(second, rules))
					r.start()
					until(t0, 900)
					assert.Equal(r.t, 1, episodesIn(r.take()))
				})
			})
		}
	}
}

// Only the rows that the lower offset skips have the heat.
func TestSkippedEvaluationsAreMadeWithTheTextBeforeWhateverTheRule(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"not followed": {"{" + hotOnce + "}", "{" + hotOnce + "}"},
		"reads itself": {"{record: a, expr: heat or a}, {alert: Hot, expr: a > 5}", "{record: a, expr: heat or a}, {alert: Hot, expr: a > 5}"},
		"new source":   {"{alert: Hot, expr: heat > 5}", "{record: a, expr: vector(1)}, {alert: Hot, expr: absent(a)}"},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, withOffset(60, c.before))
				r.heat("1", plus(t0, 255), plus(t0, 285))
				node := r.newRuler()
				r.run(node)
				until(t0, 301)
				r.edit(withOffset(0, c.after))
				until(t0, 900)
				got := r.take()
				assert.Equal(r.t, []string{""}, doubtsOf(got))
				assert.Equal(r.t, 30*time.Second, longestFiring(got))
				assert.Empty(r.t, r.lastResult().Error)
				assert.Zero(r.t, testutil.ToFloat64(node.meters.missed))
			})
		})
	}
}

// With all rows on time, the same alerts are heard as if the offset had stayed.
func TestLoweringTheOffsetChangesNoAlertOfRandomRules(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, heardWithOffset(t, seed, 300), heardWithOffset(t, seed, 0))
		})
	}
}

func heardWithOffset(t *testing.T, seed uint64, later int) map[string]bool {
	heard := map[string]bool{}
	withRig(t, func(r *rig) {
		random := rand.New(rand.NewPCG(seed, 0))
		rules := []string{"{record: a, expr: heat}", "{record: b, expr: 'max_over_time(a[30s])'}"}
		for i := range 4 {
			expr := oneOf(random, "heat > 0", "a > 0", "b > 0", "b unless a > 0", `absent(heat{oven="0"} > 0)`, "sum(a) > 3")
			rules = append(rules, fmt.Sprintf("{alert: A%d, for: %s, expr: '%s'}", i, oneOf(random, "0s", "20s", "90s"), expr))
		}
		t0 := loadFile(r, withOffset(300, strings.Join(rules, ", ")))
		for range 30 {
			r.write(plus(t0, random.IntN(600)), float64(random.IntN(2)), "heat", "oven", fmt.Sprint(random.IntN(8)))
		}
		r.start()
		until(t0, 301+10*random.IntN(30))
		r.edit(withOffset(later, strings.Join(rules, ", ")))
		time.Sleep(1500 * time.Second)
		for _, s := range r.take() {
			heard[s.Labels.String()] = true
		}
		for _, result := range r.results() {
			require.Empty(r.t, result.Error)
		}
	})
	return heard
}

// A node takes seconds to hear of an edit, and meanwhile evaluates later times with the earlier text.
func TestAnOffsetThatIsLoweredJustBeforeAnEvaluationLosesNoAlert(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"same":         {before: lateRules["samples"], after: lateRules["samples"]},
		"recorded":     {before: offsetRules["recorded"], after: offsetRules["recorded"]},
		"relabelled":   {before: lateRules["samples"], after: "{alert: A, expr: heat > 5, labels: {a: b}}"},
		"not replayed": {before: "{" + hotOnce + "}", after: "{" + hotOnce + "}"},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, withOffset(400, c.before))
				r.giveCause(plus(t0, 401))
				time.Sleep(time.Second / 2) // so that it polls at no evaluation's time
				r.start()
				time.Sleep(time.Until(plus(t0, 700).Add(-time.Millisecond)))
				r.edit(withOffset(15, c.after))
				until(t0, 800)
				assert.Equal(r.t, 1, episodesIn(r.take()))
			})
		})
	}
}

// The group is younger than the offset that it has for 30 s.
func TestAnOffsetThatIsRaisedAndPutBackFiresNothingFromBeforeTheRule(t *testing.T) {
	for name, rules := range map[string]string{
		"absent":     "{record: a, expr: vector(1)}, {alert: A, expr: absent(a)}",
		"absent for": "{record: a, expr: vector(1)}, {alert: A, for: 20s, expr: absent(a)}",
		"earlier":    "{alert: A, expr: heat > 5}",
	} {
		for _, raised := range []int{125, 300} {
			t.Run(fmt.Sprint(name, raised), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, withOffset(0, rules))
					r.heat("1", plus(t0, -41), plus(t0, -21))
					r.start()
					until(t0, 31)
					r.edit(withOffset(raised, rules))
					until(t0, 61)
					r.edit(withOffset(0, rules))
					until(t0, 900)
					assert.Empty(r.t, r.story())
				})
			})
		}
	}
}

func TestARuleThatCameWithAHigherOffsetLosesNoAlertWhenThatIsLowered(t *testing.T) {
	const other = "{record: b, expr: vector(1)}"
	const rules = other + ", {alert: A, expr: heat > 5}"
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(0, other))
		r.heat("1", plus(t0, -101), plus(t0, -81))
		r.start()
		until(t0, 31)
		r.edit(withOffset(300, rules))
		until(t0, 61)
		r.edit(withOffset(0, rules))
		until(t0, 900)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// The edit at 301 s skips the rows from 181 s on, among which oven 2 cools. Oven 1 is hot for under its for on either side of the edit.
func TestACauseThatOutlastsTheSkippedTimeFires(t *testing.T) {
	const rules = "{record: a, expr: heat > 5}, {alert: A, for: 50s, expr: a}"
	for _, otherWriter := range []bool{false, true} {
		t.Run(fmt.Sprint(otherWriter), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, withOffset(120, rules))
				r.heat("2", plus(t0, 161), plus(t0, 201))
				r.heat("1", plus(t0, 271), plus(t0, 341))
				if otherWriter {
					r.write(plus(t0, 333), 1, "a", "oven", "3")
					r.write(plus(t0, 334), math.Float64frombits(value.StaleNaN), "a", "oven", "3")
				}
				r.start()
				until(t0, 301)
				r.edit(withOffset(0, rules))
				until(t0, 900)
				assert.Equal(r.t, []string{"A true", "A false"}, slices.Compact(r.story()))
				assert.Empty(r.t, r.results()[1].Error)
			})
		})
	}
}
