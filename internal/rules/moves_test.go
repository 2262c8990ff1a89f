package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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
