package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// movedFile returns a file with some groups, and one with alerts on what they record and with some more rules.
func movedFile(more string, groups ...string) string {
	const alerts = "{name: alerts, interval: 2s, rules: [{alert: Down, expr: down, for: 2m}, {alert: Absent, expr: absent(down) and on() armed}%s]}"
	return "groups: [" + strings.Join(append(groups, fmt.Sprintf(alerts, more)), ", ") + "]"
}

func downGroup(name, expr string) string {
	return fmt.Sprintf("{name: %s, interval: 1m, rules: [{record: down, expr: %s}]}", name, expr)
}

// ruleMoves are the files that follow one with the group rec, a second apart.
var ruleMoves = map[string][]string{
	"renamed":            {movedFile("", downGroup("rec2", "up == 0"))},
	"renamed and edited": {movedFile("", downGroup("rec2", "up < 1"))},
	"renamed twice":      {movedFile("", downGroup("rec2", "up == 0")), movedFile("", downGroup("rec3", "up == 0"))},
	"renamed and back":   {movedFile("", downGroup("rec2", "up == 0")), movedFile("", downGroup("rec", "up == 0"))},
	"copied first":       {movedFile("", downGroup("rec", "up == 0"), downGroup("rec2", "up == 0")), movedFile("", downGroup("rec2", "up == 0"))},
	"after its readers":  {movedFile(", {record: down, expr: up == 0}")},
}

// The job a is down all the time, and b until just after the last evaluation before the edit.
func TestARecordingRuleThatMovesLeavesNoGapAndNoSeriesBehind(t *testing.T) {
	for name, files := range ruleMoves {
		for _, second := range []int{181, 205, 228} {
			t.Run(fmt.Sprint(name, " at ", second), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, movedFile("", downGroup("rec", "up == 0")))
					for s := -5; s < 600; s += 100 {
						r.write(plus(t0, s), 0, "up", "job", "a")
						r.write(plus(t0, s+10), 1, "armed")
					}
					r.write(plus(t0, 175), 0, "up", "job", "b")
					r.write(plus(t0, 181), 1, "up", "job", "b")
					r.start()
					for i, file := range files {
						until(t0, second+i)
						r.edit(file)
					}
					until(t0, 500)
					got := r.take()
					assert.NotEmpty(r.t, got)
					assert.Empty(r.t, slices.DeleteFunc(got, func(s sent) bool { return s.firing() && s.Labels.Get("job") == "a" }))
				})
			})
		}
	}
}

func TestARuleThatMovesAndIsDeletedAtOnceEndsItsSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, movedFile("", downGroup("rec", "up == 0")))
		r.write(plus(t0, -5), 0, "up")
		r.start()
		until(t0, 1)
		r.edit(movedFile("", downGroup("rec2", "up == 0")))
		until(t0, 2)
		r.edit(movedFile(""))
		until(t0, 20)
		assert.Empty(r.t, r.values("down"))
	})
}

func TestADeletedRuleEndsItsSeriesThoughAnotherHasItsName(t *testing.T) {
	withRig(t, func(r *rig) {
		other := "{name: other, interval: 1d, rules: [{record: down, expr: link == 0}]}"
		t0 := loadFile(r, movedFile("", downGroup("rec", "up == 0"), other))
		r.write(plus(t0, -5), 0, "up")
		r.start()
		until(t0, 1)
		r.edit(movedFile("", other))
		until(t0, 20)
		assert.Empty(r.t, r.values("down"))
	})
}

// jobsFile returns a file with an alert, and with groups that each record down for some jobs, as in "x:a".
func jobsFile(groups ...string) string {
	var texts []string
	for _, g := range groups {
		name, jobs, _ := strings.Cut(g, ":")
		texts = append(texts, fmt.Sprintf(`{name: %s, interval: 10s, rules: [{record: down, expr: 'up{job=~"%s"}'}]}`, name, jobs))
	}
	return "groups: [" + strings.Join(texts, ", ") + `, {name: alerts, interval: 1s, rules: [{alert: Down, expr: 'down{job="b"}'}]}]`
}

// The rule for b has the name, the labels and the group that the other had.
func TestARuleThatMovesEndsNoSeriesOfOneThatTakesItsPlace(t *testing.T) {
	for _, first := range []string{"x:a", "x:a|b"} {
		for second := 20; second < 30; second += 3 {
			t.Run(fmt.Sprint(first, " at ", second), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, jobsFile(first))
					r.write(plus(t0, -5), 0, "up", "job", "a")
					r.write(plus(t0, -5), 0, "up", "job", "b")
					r.start()
					until(t0, second)
					r.edit(jobsFile("y:a"))
					until(t0, second+30)
					r.edit(jobsFile("x:b", "y:a"))
					until(t0, second+55)
					r.take()
					r.edit(jobsFile("x:b", "z:a"))
					until(t0, 200)
					assert.Equal(r.t, []string{"Down true"}, slices.Compact(r.story()))
				})
			})
		}
	}
}

// oftenFile returns a file whose groups x and y are evaluated each second, so that some evaluations fall between an edit and the next poll.
func oftenFile(x, y string) string {
	const group = "{name: %s, interval: 1s, rules: [{record: %[1]s, expr: up}, %s]}"
	return "groups: [" + fmt.Sprintf(group, "x", x) + ", " + fmt.Sprintf(group, "y", y) + "]"
}

// editUnheard starts a node, and makes edits 100 ms apart that it has not heard of when it returns, two evaluations later.
func editUnheard(r *rig, first string, edits ...string) (kill func()) {
	loadFile(r, first)
	t0 := time.Now()
	r.write(t0, 0, "up", "job", "a")
	r.write(t0, 0, "up", "job", "b")
	kill = r.start()
	until(t0, 21)
	for _, text := range edits {
		time.Sleep(100 * time.Millisecond)
		r.edit(text)
	}
	time.Sleep(2 * time.Second)
	return kill
}

func TestARuleThatMovesAndIsDeletedWithinOnePollEndsItsSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		const rule = "{" + recordDown + "}"
		editUnheard(r, oftenFile(rule, ""), oftenFile("", rule), oftenFile("", ""))
		time.Sleep(20 * time.Second)
		assert.Empty(r.t, r.values("down"))
	})
}

func TestASuccessorEndsARuleThatWasEvaluatedAfterItWasDeleted(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := editUnheard(r, oftenFile("{"+recordDown+"}", ""), oftenFile("", ""))
		kill()
		r.start()
		time.Sleep(20 * time.Second)
		assert.Empty(r.t, r.values("down"))
	})
}

// The twin moves to a group that is seldom evaluated, so a marker would stand.
func TestASuccessorEndsNoSeriesOfATwinThatHasJustMoved(t *testing.T) {
	withRig(t, func(r *rig) {
		const a, b = `{record: down, expr: 'up{job="a"}'}`, `{record: down, expr: 'up{job="b"}'}`
		moved := strings.Replace(oftenFile(a, ""), "[", "[{name: z, interval: 1d, rules: ["+b+"]}, ", 1)
		kill := editUnheard(r, oftenFile(a, b), moved)
		kill()
		r.start()
		time.Sleep(30 * time.Second)
		assert.Len(r.t, r.values("down"), 2)
	})
}

// The group is not evaluated between the two edits.
func TestARuleEndsNoSeriesOfOneWhosePlaceItTakesAtOnce(t *testing.T) {
	for second := 20; second < 30; second++ {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, jobsFile("x:b"))
				r.write(plus(t0, -5), 0, "up", "job", "a")
				r.write(plus(t0, -5), 0, "up", "job", "b")
				r.start()
				until(t0, second)
				r.edit(jobsFile("y:b"))
				until(t0, second+1)
				r.edit(jobsFile("x:a", "y:b"))
				until(t0, 200)
				assert.Equal(r.t, []string{"Down true"}, slices.Compact(r.story()))
			})
		})
	}
}

// The rule for b passes through z, where the one for a later has the name and the labels that it had.
func TestARuleEndsNoSeriesOfOneThatMovedThroughItsGroup(t *testing.T) {
	for second := 20; second < 30; second += 3 {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, jobsFile("x:b"))
				r.write(plus(t0, -5), 0, "up", "job", "a")
				r.write(plus(t0, -5), 0, "up", "job", "b")
				r.start()
				until(t0, second)
				r.edit(jobsFile("z:b"))
				until(t0, second+25)
				r.edit(jobsFile("y:b"))
				until(t0, second+50)
				r.edit(jobsFile("y:b", "z:a"))
				until(t0, 200)
				assert.Equal(r.t, []string{"Down true"}, slices.Compact(r.story()))
			})
		})
	}
}

// The new group's time may fall between the edit and the node's next poll. Each line is in the window of just one evaluation.
func TestARuleThatMovesMissesNoRowThatItsNewGroupHasOverrun(t *testing.T) {
	const rule = `{alert: Logged, expr: 'sum by (n) (count_over_time({service_name="shop"} | logfmt [10s])) > 0'}`
	const one, two = "{record: one, expr: vector(1)}", "{record: two, expr: vector(2)}"
	for second := range 10 {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, one+", "+rule), groupWith("h", 10, 0, two)))
				r.start()
				var want, got []string
				for i := 20; i < 50; i++ {
					want = append(want, fmt.Sprint(i))
					time.AfterFunc(time.Until(plus(t0, i)), func() { r.log(time.Now(), fmt.Sprint("n=", i)) })
				}
				until(t0, 30+second)
				loadFile(r, ruleFile(groupWith("g", 10, 0, one), groupWith("h", 10, 0, two+", "+rule)))
				until(t0, 200)
				for _, s := range slices.DeleteFunc(r.take(), func(s sent) bool { return !s.firing() }) {
					got = append(got, s.Labels.Get("n"))
				}
				assert.Subset(r.t, got, want)
			})
		})
	}
}

// Its reader has made that evaluation with the group's old text, and the rule itself with the new one.
func TestARuleThatMakesUpAnOverrunFailsNoReplayOfItsReader(t *testing.T) {
	const rule, reader = "{alert: Hot, expr: heat > 5}", `{alert: Reads, expr: 'sum(ALERTS{alertname="Hot"}) > 0'}`
	for _, offsets := range [][2]int{{0, 0}, {0, 25}} {
		for _, together := range []string{rule + ", " + reader, reader + ", " + rule} {
			for second := range 10 {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, ruleFile(groupWith("g", 10, offsets[0], bystander+", "+rule), groupWith("h", 10, offsets[1], reader)))
					r.write(plus(t0, 20), 9, "heat")
					r.start()
					until(t0, 60+second)
					loadFile(r, ruleFile(groupWith("g", 10, offsets[0], bystander), groupWith("h", 10, offsets[1], together)))
					until(t0, 250)
					assert.Empty(r.t, r.blind(), "%v, %s, %d s", offsets, together, second)
				})
			}
		}
	}
}
