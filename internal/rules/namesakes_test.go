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

// ovensFile returns a file whose groups have an alert and a recording rule for each of some sets of ovens, as in "g:1,2|3".
func ovensFile(interval, threshold int, groups ...string) string {
	var texts []string
	for _, g := range groups {
		name, sets, _ := strings.Cut(g, ":")
		var rules []string
		for set := range strings.SplitSeq(sets, ",") {
			expr := fmt.Sprintf(`expr: 'heat{oven=~"%s"} > %d'`, set, threshold)
			rules = append(rules, "{alert: Hot, for: 2m, "+expr+"}", "{record: hot, "+expr+"}")
		}
		texts = append(texts, groupWith(name, interval, 0, strings.Join(rules, ", ")))
	}
	return ruleFile(append(texts, groupWith("reader", 5, 0, "{alert: Gap, expr: 'count(hot) == 1 and on() armed'}"))...)
}

// assertRepeated demands that an oven's alert is sent as firing about every minute, from one time to another.
func assertRepeated(t *testing.T, got []sent, oven string, from, to time.Time) {
	t.Helper()
	for _, s := range got {
		if s.Labels.Get("oven") == oven && s.at.After(from) {
			require.True(t, s.firing(), "oven %s is resolved at %v", oven, s.at)
			require.Less(t, s.at.Sub(from), 90*time.Second, "oven %s at %v", oven, s.at)
			from = s.at
		}
	}
	assert.Less(t, to.Sub(from), 90*time.Second, "oven %s", oven)
}

func TestAnAlertGoesOnWhileAnyNamesakeGivesIt(t *testing.T) {
	for name, files := range map[string][][]string{
		"one moves":           {{"g:1,2"}, {"g:1", "h:2"}},
		"the other moves":     {{"g:1,2"}, {"g:2", "h:1"}},
		"copied first":        {{"g:1|2"}, {"g:1|2", "h:1|2"}, {"h:1|2"}},
		"groups renamed":      {{"g:1", "h:2"}, {"i:1", "j:2"}},
		"their group renamed": {{"g:1,2"}, {"h:1,2"}},
		"one put above":       {{"g:1,2"}, {"g:3,1,2"}},
		"swapped":             {{"g:1", "h:2"}, {"g:2", "h:1"}},
		"joined":              {{"g:1,2"}, {"g:1|2"}},
		"groups joined":       {{"g:1", "h:2"}, {"g:1|2"}},
		"split":               {{"g:1|2"}, {"g:1", "h:2"}},
		"split and renamed":   {{"g:1|2"}, {"h:1", "i:2"}},
		"split in two steps":  {{"g:1|2"}, {"g:1|2", "h:2"}, {"g:1", "h:2"}},
		"split and joined":    {{"g:1|2"}, {"g:1", "h:2"}, {"i:1|2"}},
	} {
		for _, c := range [][2]int{{10, 0}, {10, 1}, {60, 1}} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				t.Parallel()
				withRig(t, func(r *rig) { playNamesakes(r, c[0], c[1], files) })
			})
		}
	}
}

// playNamesakes has both ovens hot up to 700 s, while each edit raises the threshold by a step.
func playNamesakes(r *rig, interval, step int, files [][]string) {
	t0 := loadFile(r, ovensFile(interval, 5, files[0]...))
	for _, oven := range []string{"1", "2"} {
		for s := 0; s < 700; s += 100 {
			r.write(plus(t0, s), 9, "heat", "oven", oven)
		}
		r.write(plus(t0, 700), 0, "heat", "oven", oven)
	}
	r.write(plus(t0, 240), 1, "armed")
	r.start()
	for i, groups := range files[1:] {
		until(t0, 253+70*i)
		r.edit(ovensFile(interval, 5+step*(i+1), groups...))
	}
	until(t0, 690)
	got := r.take()
	assertRepeated(r.t, got, "1", plus(t0, 200), plus(t0, 690))
	assertRepeated(r.t, got, "2", plus(t0, 200), plus(t0, 690))
	assert.Equal(r.t, []float64{1, 1}, r.values("ALERTS offset 4m"))
	until(t0, 1300)
	got = append(got, r.take()...)
	assert.Equal(r.t, 2, episodesIn(got))
	assert.Empty(r.t, r.values(`{__name__=~"hot|ALERTS"} offset 8m`))
	for _, last := range r.lastWord {
		assert.True(r.t, last.EndsAt.Before(plus(t0, 800)))
	}
}

func TestASlowOrPausedGroupRepeatsAnAlertThatMovesIntoIt(t *testing.T) {
	const fires = `{alert: A, expr: vector(1), labels: {oven: "1"}}`
	for name, heir := range map[string]string{"paused": groupWith("h", 10, 1200, fires), "slow": groupWith("h", 86400, 0, fires), "new": groupWith("i", 86400, 0, fires)} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, fires), groupWith("h", 10, 0, bystander)))
				r.start()
				until(t0, 31)
				r.edit(ruleFile(groupWith("g", 10, 0, ""), heir))
				until(t0, 1000)
				assertRepeated(r.t, r.take(), "1", t0, plus(t0, 1000))
				assert.Len(r.t, r.statuses()[1].Results[0].Alerts, 1)
				r.edit(ruleFile(groupWith("g", 10, 0, ""), strings.Replace(heir, fires, "", 1)))
				until(t0, 1020)
				assert.Contains(r.t, r.story(), "A false")
			})
		})
	}
}

func TestARestartRevivesNoAlertThatHasLeftASlowGroup(t *testing.T) {
	const fires = "{alert: A, expr: vector(1)}"
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 3600, 0, bystander+", "+fires)))
		kill := r.start()
		until(t0, 10)
		r.edit(ruleFile(groupWith("g", 3600, 0, bystander), groupWith("h", 10, 0, fires)))
		until(t0, 40)
		r.edit(ruleFile(groupWith("g", 3600, 0, bystander)))
		until(t0, 100)
		kill()
		r.start()
		until(t0, 200)
		assert.Equal(r.t, []string{"A true", "A false"}, slices.Compact(r.story()))
	})
}

// The oven is warm all along, and hot for too short a time.
func TestANamesakeThatAnEditLeavesAloneKeepsItsOwnTimer(t *testing.T) {
	const hotRules = "{alert: Early, for: 1m, expr: heat > 90}, {alert: Cut, for: 1h, expr: heat > 90}"
	const warmRules = "{alert: Early, for: 1h, expr: heat > %[1]d}, {alert: Cut, expr: heat > %[1]d}, "
	for name, c := range map[string]struct {
		group string
		want  []string
	}{
		"rewritten":      {groupWith("g", 10, 0, fmt.Sprintf(warmRules, 55)+hotRules), []string{"Cut true"}},
		"both rewritten": {groupWith("g", 10, 0, fmt.Sprintf(warmRules, 99)+strings.ReplaceAll(hotRules, "90", "91")), []string{"Cut true", "Cut false"}},
		"renamed":        {groupWith("h", 10, 0, fmt.Sprintf(warmRules, 50)+hotRules), []string{"Cut true"}},
		"removed":        {groupWith("g", 10, 0, hotRules), []string{"Cut true", "Cut false"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, fmt.Sprintf(warmRules, 50)+hotRules)))
				for second, heat := range map[int]float64{0: 70, 105: 95, 145: 70} {
					r.write(plus(t0, second), heat, "heat")
				}
				r.start()
				until(t0, 115)
				r.edit(ruleFile(c.group))
				until(t0, 300)
				assert.Equal(r.t, c.want, slices.Compact(r.story()))
			})
		})
	}
}

// Oven 2 is hot from 29 s to 2 s before the edit.
func TestARuleThatMovesIntoANamesakesPlaceSkipsNoRows(t *testing.T) {
	withRig(t, func(r *rig) {
		first, second := `{alert: Hot, expr: 'heat{oven="1"} > 5'}`, `{alert: Hot, expr: 'heat{oven="2"} > 5'}`
		t0 := loadFile(r, ruleFile(groupWith("prompt", 10, 0, first), groupWith("lagging", 10, 35, second)))
		r.heat("2", plus(t0, 72), plus(t0, 99))
		r.start()
		until(t0, 101)
		loadFile(r, ruleFile(groupWith("prompt", 10, 0, second), groupWith("other", 10, 35, first)))
		until(t0, 300)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}
