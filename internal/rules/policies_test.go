package rules

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// The rule keeps its own alert firing, so each evaluation depends on all before it.
func TestALateSampleTripsAnAlertThatReadsItself(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Hot, expr: 'heat > 5 or heat > 2 and on() ALERTS{alertname="Hot"}'`)
		r.start()
		until(t0, 300)
		r.write(plus(t0, 58), 9, "heat")
		r.write(plus(t0, 98), 0, "heat")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// The evaluations see the cause for only a moment, which pages nobody. Late rows show that it was there for minutes.
func TestAnAlertThatFiredForAMomentDoesNotHideALongLateOne(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.start()
		r.write(plus(t0, 180), 9, "heat")
		r.write(plus(t0, 190), 0, "heat")
		until(t0, 200)
		r.write(plus(t0, 10), 9, "heat")
		until(t0, 1500)
		got := r.take()
		assert.Equal(r.t, []string{"", doubtLonger}, doubtsOf(got))
		assert.GreaterOrEqual(r.t, longestFiring(got), 180*time.Second-time.Millisecond)
	})
}

// One replay finds the brief alert before another finds the long one.
func TestABriefLateAlertThatIsFoundFirstDoesNotHideALongOne(t *testing.T) {
	playLongThenBrief(t, 700, 900)
}

// The evaluations see the last minute of the heat, and its first 9 come late. A route that looks once in 5 minutes may see nothing of the minute.
func TestAnAlertThatFiredForAMinuteDoesNotHideALongLateOne(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.start()
		r.write(plus(t0, 550), 9, "heat")
		r.write(plus(t0, 610), 0, "heat")
		until(t0, 620)
		r.heatFor(t0, 600)
		until(t0, 2400)
		assert.GreaterOrEqual(r.t, longestFiring(r.take()), 5*time.Minute)
	})
}

// No evaluation saw the heat, since the next sample came a second later. The repair gives that one up.
func TestASampleWhoseSuccessorARepairGaveUpPagesMarked(t *testing.T) {
	withRig(t, func(r *rig) { assert.Equal(r.t, []string{doubtRepaired}, doubtsOf(playLostSuccessor(r))) })
}

func playLostSuccessor(r *rig) []sent {
	t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5}]}]")
	r.write(plus(t0, 101), 9, "heat")
	r.write(plus(t0, 102), 0, "heat")
	node := r.newRuler()
	checkpoint := new(atomic.Pointer[catalog.Checkpoint])
	checkpoint.Store(new(catalog.Checkpoint))
	node.Members = repaired{node.Members, checkpoint}
	r.run(node)
	until(t0, 890)
	r.forget(signal.Metrics)
	r.write(plus(t0, 101), 9, "heat")
	checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
	until(t0, 2400)
	return r.take()
}

// The repair gives up the ALERTS and the states, and the line that was the alert's cause is still there.
func TestAnAlertWhoseSeriesAndStatesARepairGaveUpDoesNotPageAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'count_over_time({service_name="shop"} |= "" [1m]) > 0'}]}]`)
		r.log(plus(t0, 101), "oops")
		node := r.newRuler()
		checkpoint := new(atomic.Pointer[catalog.Checkpoint])
		checkpoint.Store(new(catalog.Checkpoint))
		node.Members = repaired{node.Members, checkpoint}
		r.run(node)
		until(t0, 1400)
		r.forget(signal.Metrics)
		r.forget(signal.Logs)
		r.log(plus(t0, 101), "oops")
		checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
		until(t0, 5400)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// The two are equal but for their last bits, which depend on the order in which an operator has returned its series.
func TestTheLastBitsOfAStddevDoNotTipAComparison(t *testing.T) {
	const rules = "{alert: A, expr: sum(stddev(heat * 1) != bool stddev(heat)) > 0}"
	assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
}

// The request at 60 s hangs until the node dies. Alertmanager is back for its successor, and does not say when it started.
func TestASuccessorAnnouncesAnAlertThatAlertmanagerForgotUnseen(t *testing.T) {
	withRig(t, func(r *rig) {
		r.noUptime.Store(true)
		r.allowBlind(reasonHidden)
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		node := r.newRuler()
		node.Alertmanagers[0].Through(hanging{r, plus(t0, 12)})
		kill := r.run(node)
		until(t0, 65)
		kill()
		r.take()
		r.start()
		until(t0, 900)
		got := r.take()
		assert.Equal(r.t, []string{doubtForgotten}, doubtsOf(got))
		assert.GreaterOrEqual(r.t, longestFiring(got), 50*time.Second-time.Millisecond)
	})
}

// The evaluations see the first 50 s of the cause. A route may have announced that, or not.
func TestAShortAlertWhoseEndCameLatePagesAgainMarked(t *testing.T) {
	withRig(t, func(r *rig) {
		assert.Equal(r.t, []string{"", doubtLonger}, doubtsOf(playLateEnd(r, 80)))
	})
}

// The alert comes before the rule that it reads, so it sees the heat one evaluation later. The groups g and g10 have the same times.
func TestAGroupThatIsRenamedAndBackKeepsTheOrderOfItsRules(t *testing.T) {
	for range 10 { // the order is left to chance
		playRenamedAndBack(t)
	}
}

func playRenamedAndBack(t *testing.T) {
	withRig(t, func(r *rig) {
		const rules = ", interval: 10s, rules: [{alert: Hot, expr: warmth}, {record: warmth, expr: heat > 0}]}]"
		t0 := loadFile(r, "groups: [{name: g"+rules)
		r.write(plus(t0, 35), 1, "heat")
		kill := r.start()
		until(t0, 25)
		kill()
		r.edit("groups: [{name: g10" + rules)
		until(t0, 27)
		r.edit("groups: [{name: g" + rules)
		until(t0, 100)
		r.start()
		until(t0, 200)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.Equal(r.t, plus(t0, 50), got[0].StartsAt)
	})
}

// The series is recorded up to 300 s, when the offset is raised. Its rule is removed at 331 s, and marks it only before that sample.
func TestTheSeriesOfARuleThatIsRemovedWhileTheOffsetIsRaisedIsMarkedStale(t *testing.T) {
	const rules = "{record: a, expr: heat > 5}"
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(0, rules))
		r.heat("1", plus(t0, 271), plus(t0, 311))
		r.start()
		until(t0, 301)
		r.edit(withOffset(200, rules))
		until(t0, 331)
		r.edit(withOffset(200, "{record: b, expr: heat}"))
		until(t0, 380)
		assert.Empty(r.t, r.values("a"))
	})
}

// doubtsOf returns the mark of each episode that was sent as firing, in order. Most have none.
func doubtsOf(all []sent) (doubts []string) {
	seen := map[string]bool{}
	for _, s := range all {
		if episode := fmt.Sprint(s.Labels, s.StartsAt); s.firing() && !seen[episode] {
			seen[episode] = true
			doubts = append(doubts, s.Annotations[alertmanager.DoubtAnnotation])
		}
	}
	return doubts
}

func TestAnAlertWhoseRecordAndStatesAreLostPagesAgainMarked(t *testing.T) {
	withRig(t, func(r *rig) { assert.Equal(r.t, []string{doubtLost, ""}, doubtsOf(playLostRecord(r))) })
}

func playLostRecord(r *rig) []sent {
	t0 := r.load(hot)
	r.heat("1", plus(t0, 10), plus(t0, 60))
	r.heat("2", plus(t0, 710), plus(t0, 760))
	kill := r.start()
	until(t0, 600)
	kill()
	require.Equal(r.t, []string{""}, doubtsOf(r.take()))
	r.forget(signal.Logs)
	require.NoError(r.t, r.client.Delete(r.t.Context(), r.recordKeys()))
	node, checkpoint := r.newRuler(), new(atomic.Pointer[catalog.Checkpoint])
	checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
	node.Members = repaired{node.Members, checkpoint}
	r.run(node)
	until(t0, 1200)
	return r.take()
}

func TestARuleThatHasNoFollowersSaysWhy(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot, "alert: Ahead, expr: heat offset -1m", "alert: Fixed, expr: heat @ 1000", "alert: Long, expr: 'changes(heat[30d]) > 9'")
		node := r.newRuler()
		node.Members = keeping{node.Members, catalog.DefaultRetention}
		r.run(node)
		until(t0, 5)
		results := r.results()
		assert.Empty(r.t, results[0].Unfollowed)
		assert.Contains(r.t, results[1].Unfollowed, "negative offset")
		assert.Contains(r.t, results[2].Unfollowed, "fixed time")
		assert.Contains(r.t, results[3].Unfollowed, "retention")
	})
}
