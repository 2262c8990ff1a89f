package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// ruleFile returns a file with some groups.
func ruleFile(groups ...string) string {
	text := "groups:\n"
	for _, g := range groups {
		text += "- " + g + "\n"
	}
	return text
}

// groupWith returns a group with an interval and an offset in seconds.
func groupWith(name string, interval, offset int, rules string) string {
	return fmt.Sprintf("{name: %s, interval: %ds, query_offset: %ds, rules: [%s]}", name, interval, offset, rules)
}

const bystander = "{record: one, expr: vector(1)}"

// The rule's range is its interval, so each line is in one window.
func TestNoEditLeavesLinesBetweenTwoWindows(t *testing.T) {
	const panics = `{alert: Panic, expr: 'sum by (id) (count_over_time({service_name="shop"} | logfmt [20s])) > 0'}`
	for name, edited := range map[string]string{
		"renamed":              ruleFile(groupWith("h", 20, 7, panics)),
		"offset raised":        ruleFile(groupWith("g", 20, 17, panics)),
		"offset lowered":       ruleFile(groupWith("g", 20, 0, panics)),
		"aligned":              ruleFile(groupWith("g, align_evaluation_time_on_interval: true", 20, 7, panics)),
		"moved":                ruleFile(groupWith("g", 20, 7, bystander), groupWith("i", 20, 7, panics)),
		"moved to later rows":  ruleFile(groupWith("g", 20, 7, bystander), groupWith("i", 20, 0, panics)),
		"moved to former rows": ruleFile(groupWith("g", 20, 7, bystander), groupWith("i", 20, 50, panics)),
	} {
		for second := 41; second < 61; second += 4 {
			t.Run(fmt.Sprint(name, " at ", second), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, ruleFile(groupWith("g", 20, 7, bystander+", "+panics)))
					for id := range 100 {
						r.log(plus(t0, id), fmt.Sprint("id=", id))
					}
					r.start()
					until(t0, second)
					r.edit(edited)
					until(t0, 200)
					heard := map[string]bool{}
					for _, s := range r.take() {
						heard[s.Labels.Get("id")] = true
					}
					assert.Len(r.t, heard, 100)
				})
			})
		}
	}
}

func TestTheRulesThatStayAreNotEvaluatedForOneThatMoves(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, bystander+", {"+hot+"}")))
		r.start()
		until(t0, 119)
		r.edit(ruleFile(groupWith("g", 60, 0, bystander), groupWith("h", 1, 0, "{"+hot+"}")))
		until(t0, 170)
		assert.Equal(r.t, []float64{3}, r.values("count_over_time(one[1h])"))
	})
}

// The group has passed the cause when the rules come. They see it when a new group with their offset would.
func TestARuleThatComesIntoAPausedGroupBeginsAtItsOffset(t *testing.T) {
	const source, readers = "{record: a, expr: heat}, {record: b, expr: vector(1)}", "{alert: Hot, expr: a > 5}, {alert: Gone, expr: absent(b)}"
	for name, edited := range map[string]string{
		"alone":          ruleFile(groupWith("g", 10, 300, bystander+", {"+hot+"}")),
		"with a source":  ruleFile(groupWith("g", 10, 300, bystander+", "+source+", "+readers)),
		"in another one": ruleFile(groupWith("g", 10, 300, bystander+", "+source), groupWith("h", 10, 290, "{alert: Hot, expr: 'a offset 10s > 5'}")),
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, bystander), groupWith("h", 10, 0, "")))
				r.heat("1", plus(t0, -101), plus(t0, -81))
				r.start()
				until(t0, 31)
				r.edit(edited)
				until(t0, 150)
				for _, status := range r.statuses() {
					assert.False(r.t, slices.ContainsFunc(status.Results, func(r Result) bool { return r.Error != "" }))
				}
				until(t0, 1200)
				got := r.take()
				require.Equal(r.t, 1, episodesIn(got))
				assert.WithinRange(r.t, got[0].at, plus(t0, 199), plus(t0, 225))
			})
		})
	}
}

func TestNoRuleWaitsForATimeBeforeItsSourcesGroupWasLoaded(t *testing.T) {
	withRig(t, func(r *rig) {
		quick := groupWith("g", 10, 0, "{record: a, expr: heat}, {alert: Hot, expr: a > 5}")
		t0 := loadFile(r, ruleFile(quick))
		r.heat("1", plus(t0, 650), plus(t0, 750))
		r.start()
		until(t0, 610)
		r.edit(ruleFile(quick, groupWith("slow, align_evaluation_time_on_interval: true", 600, 0, "{record: a, expr: cold}")))
		until(t0, 670)
		assert.Equal(r.t, []string{"Hot true"}, r.story())
	})
}

func TestARuleThatIsRemovedFromASlowGroupEndsAtOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 3600, 0, bystander+", {alert: A, expr: vector(1)}")))
		r.start()
		until(t0, 10)
		r.edit(ruleFile(groupWith("g", 3600, 0, bystander)))
		until(t0, 30)
		assert.Equal(r.t, []string{"A true", "A false"}, r.story())
		assert.Empty(r.t, r.values("ALERTS"))
	})
}

// The second edit adds a row time at the first, which the new rule has gone past.
func TestAnotherOffsetInThePauseDoesNotEndANewRule(t *testing.T) {
	const rules = bystander + ", {alert: A, expr: vector(1)}"
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(0, bystander))
		r.start()
		until(t0, 34)
		r.edit(withOffset(60, rules))
		until(t0, 54)
		r.edit(withOffset(7, rules))
		until(t0, 150)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestARuleThatGetsALabelLeavesNoHoleInItsMetric(t *testing.T) {
	file := func(labels string) string {
		return ruleFile(groupWith("g", 60, 0, "{record: a, expr: vector(1), labels: {"+labels+"}}"), groupWith("h", 2, 0, "{alert: Gone, expr: absent(a) and on() armed}"))
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, file(""))
		r.write(plus(t0, 1), 1, "armed")
		r.start()
		until(t0, 5)
		r.edit(file("team: bakery"))
		until(t0, 200)
		assert.Empty(r.t, r.story())
	})
}

func TestARuleThatIsSplitAsItsOffsetIsRaisedPagesNothingAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", plus(t0, 15), plus(t0, 35))
		r.start()
		until(t0, 61)
		r.edit(withOffset(100, `{alert: Hot, expr: 'heat{oven="2"} > 5'}, {alert: Hot, expr: 'heat{oven="1"} > 5'}`))
		until(t0, 400)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestANewRuleThatMovesDuringThePauseLosesNoRows(t *testing.T) {
	for _, offset := range []int{0, 300} {
		withRig(t, func(r *rig) {
			t0 := loadFile(r, withOffset(0, bystander))
			r.heat("1", plus(t0, -101), plus(t0, -81))
			r.start()
			until(t0, 31)
			r.edit(withOffset(300, bystander+", {"+hot+"}"))
			until(t0, 61)
			r.edit(ruleFile(groupWith("h", 10, offset, bystander+", {"+hot+"}")))
			until(t0, 1200)
			assert.Equal(r.t, 1, episodesIn(r.take()))
		})
	}
}

func TestARuleThatGetsALabelAsItMovesLeavesNoHoleInItsMetric(t *testing.T) {
	reader := groupWith("reader", 2, 0, "{alert: Gone, expr: absent(a) and on() armed}")
	for _, stays := range [][]string{nil, {groupWith("g", 60, 0, bystander)}} {
		for _, name := range []string{"h", "i", "j"} {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{record: a, expr: vector(1)}"), reader))
				r.write(plus(t0, 1), 1, "armed")
				r.start()
				until(t0, 5)
				r.edit(ruleFile(append(stays, reader, groupWith(name, 60, 0, "{record: a, expr: vector(1), labels: {team: bakery}}"))...))
				until(t0, 200)
				assert.Empty(r.t, r.story())
			})
		}
	}
}

// The rule moves to a group that the edit pauses, and from there to a shorter interval before the pause is over.
func TestARuleThatMovesTwiceInAPauseMissesNoSpan(t *testing.T) {
	withRig(t, func(r *rig) {
		const rule = `{alert: Failed, expr: "{} | count_over_time() > 0"}`
		loadFile(r, ruleFile(groupWith("g", 10, 30, rule), groupWith("h", 10, 0, bystander)))
		t0 := time.Now()
		r.start()
		until(t0, 140)
		r.span(testSpan{service: "shop", start: time.Now()})
		until(t0, 144)
		loadFile(r, ruleFile(groupWith("h", 60, 30, rule), groupWith("g", 10, 0, bystander)))
		until(t0, 153)
		loadFile(r, ruleFile(groupWith("g", 25, 0, rule)))
		until(t0, 600)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// Both edits may change the rule's group, its interval and its offset, and the group that it comes to may be paused already.
func TestTwoEditsWithinAnOffsetMissNoSpan(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 130, 152} { // the last two have failed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withRig(t, func(r *rig) {
				random := rand.New(rand.NewPCG(seed, 6))
				edit := func() {
					const rule = `{alert: Failed, expr: "{} | count_over_time() by (.http.code) > 0"}`
					names := oneOf(random, []string{"g", "h"}, []string{"h", "g"}, []string{"i", "g"})
					text := ruleFile(groupWith(names[0], oneOf(random, 10, 25, 60), oneOf(random, 0, 7, 30, 30), rule), groupWith(names[1], 10, oneOf(random, 0, 23), bystander))
					r.t.Log(time.Now(), text)
					loadFile(r, text)
				}
				edit()
				t0 := time.Now()
				r.start()
				const spans = 50
				for i := range spans {
					time.AfterFunc(time.Duration(100+2*i)*time.Second, func() { r.span(testSpan{trace: uint64(i), service: "shop", start: time.Now(), code: i}) })
				}
				until(t0, 140+random.IntN(30))
				edit()
				time.Sleep(time.Duration(1+random.IntN(25)) * time.Second)
				edit()
				until(t0, 400)
				heard := map[string]bool{}
				for _, s := range r.take() {
					heard[s.Labels.Get("http_code")] = true
				}
				assert.Equal(r.t, spans, len(heard))
			})
		})
	}
}
