package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestBugASuccessorKnowsThatAnEndedAlertRestsOnALateAlertmanager(t *testing.T) {
	if known.Bug(t, "ALE-21") {
		return
	}
	for _, killed := range []int{71, 75, 85} {
		t.Run(fmt.Sprint(killed), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.write(plus(t0, 10), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				start := func() (kill func()) {
					node := r.newRuler()
					node.Alertmanagers[0].client.Transport = upBetween{r, t0, plus(t0, 12)}
					second, err := NewAlertmanager("http://second")
					require.NoError(r.t, err)
					second.client.Transport = upBetween{r, plus(t0, 60), plus(t0, 9000)}
					node.Alertmanagers = append(node.Alertmanagers, second)
					return r.run(node)
				}
				kill := start()
				until(t0, killed)
				kill()
				start()
				until(t0, 900)
				got := slices.DeleteFunc(r.take(), func(s sent) bool { return s.from != "second" })
				assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute-time.Millisecond)
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

func TestBugTheLastBitsDoNotTipAComparisonInAReplay(t *testing.T) {
	if known.Bug(t, "ALE-22") {
		return
	}
	const rules = "{record: a, expr: heat}, {alert: A, expr: avg(heat) != avg(a)}"
	assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
}

func TestBugAnAlertWhoseRowsKeepComingLatePagesOnce(t *testing.T) {
	if known.Bug(t, "ALE-23") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: A, expr: heat > 5}]}]")
		r.start()
		for s := 101; s < 3700; s += 60 {
			until(t0, s+420)
			r.write(plus(t0, s), 9, "heat")
		}
		until(t0, 8000)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestBugReplaysAloneFireNothingForInfoOnARecordedSeries(t *testing.T) {
	if known.Bug(t, "ALE-24") {
		return
	}
	const joined = `label_replace(label_replace(vector(1), "job", "j", "", ""), "instance", "i", "", "")`
	const rules = `{alert: A, expr: 'info(` + joined + `) unless on(hot) vector(1) unless on() count(heat offset 20s > 70) > 3'}, {record: target_info, expr: 'count(heat > 70) > 3', labels: {job: j, instance: i, hot: y}}`
	assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
}
