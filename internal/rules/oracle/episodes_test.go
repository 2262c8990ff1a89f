package oracle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// After the outage and the wait for senders, one pass evaluates the end of the first episode, all of the second and the beginning of the third.
func TestEpisodesThatAreEvaluatedTogetherAreSentInTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.rows = slices.Concat(cause("1", 50, 100), cause("1", 110, 120), cause("1", 130, 200))
	w.faults = []fault{{kind: noReads, from: 100 * second, until: 122 * second}}
	got, want := demand(t, w), play(t, w.calm())
	assert.Len(t, got.pagesOf(hotOven), 3)
	assert.Equal(t, want.alerts[hotOven].spans(), got.alerts[hotOven].spans())

	// With the wait for senders, this outage keeps the second episode back for over a minute. So it is joined with the first.
	w.faults[0].until = 142 * second
	got = demand(t, w)
	assert.Len(t, got.pagesOf(hotOven), 2)
	assert.Equal(t, want.alerts[hotOven].spans()[1:], got.alerts[hotOven].spans()[1:])
}

func TestAnEpisodeThatWouldWaitOverAMinuteIsSentAsOneWithTheEarlier(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.rows = slices.Concat(cause("1", 10, 190), cause("1", 200, 290))
	w.faults = []fault{{kind: noReads, until: 212 * second}}
	r := demand(t, w)
	require.Len(t, r.pagesOf(hotOven), 1)
	assert.Len(t, r.alerts[hotOven].episodes, 2)
	assert.GreaterOrEqual(t, r.pagesOf(hotOven)[0].length(), 270*second)
}

func TestAnAlertIsShownInFullHoweverOftenAlertmanagerRestarts(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.rows = cause("1", 10, 50)
	for at := 25 * second; at < playTime; at += 30 * second {
		w.faults = append(w.faults, fault{kind: restarting, from: at, until: at + 2*second})
	}
	pages := demand(t, w).pagesOf(hotOven)
	require.Greater(t, len(pages), 4)
	assert.GreaterOrEqual(t, pages[len(pages)-1].length(), 40*second)
}

// The rule goes on by several evaluations while a follower, whose reads are slow, finds the alert's true beginning.
func TestALateBeginningCountsInFullThoughTheRuleHasGoneOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := lateBeginning(60, 100, 160, 120)
		w.seed, w.lasts = seed, playTime+lateTime
		w.file[0].interval = second
		w.faults = []fault{{kind: slowReads, from: 115 * second, until: 155 * second}}
		assert.Len(t, demand(t, w).pagesOf(hotOven), 1)
	}
}

// The row comes during an outage. The pass that then ends the alert is far behind, and its reads are slow.
func TestALateBeginningDoesNotPageAgainBecauseItsGroupWasBehind(t *testing.T) {
	t.Parallel()
	w := lateBeginning(90, 100, 105, 110)
	w.lasts = playTime
	w.file[0].interval = second
	w.faults = []fault{
		{kind: unreachable, from: 100 * second, until: 128 * second},
		{kind: noReads, from: 103*second + second/2, until: 130 * second},
		{kind: slowReads, from: 130 * second, until: 180 * second},
		{kind: slowCommits, from: 130 * second, until: 160 * second},
	}
	for w.seed = range 6 {
		r := play(t, w)
		report(t, r)
		assert.Equal(t, []bool{false}, r.marks(hotOven), r.pagesOf(hotOven))
	}
}

// A pass that evaluates nothing records that the first episode's end was accepted. A successor starts before the next evaluation.
func TestAnEndThatHadItsTurnIsNotRepeatedOverTheNextEpisode(t *testing.T) {
	t.Parallel()
	demand(t, drawSiege(107))
}

// A follower finds the episode before the rule can see it, and then nothing is evaluated for two minutes.
func TestALateEpisodeThatGoesOnOutlastsAStallOfItsGroup(t *testing.T) {
	t.Parallel()
	warm := rule{name: "warm", form: above, x: input{reading: heat}}
	reader := rule{name: "Hot", alerts: true, form: above, x: input{latest, "warm"}}
	w := edited(cause("1", 20, 301), file{groupOf("a", 30, 0, reader, warm)})
	w.lasts = playTime + lateTime
	w.rows[0].late = 80 * second
	found := play(t, w).pagesOf(hotOven)[0].from
	for _, kind := range []faultKind{noPuts, noReads, noCommits, dead} {
		w.faults = []fault{{kind: kind, from: found + 2*second, until: found + 120*second}}
		assert.Len(t, demand(t, w).pagesOf(hotOven), 1, kind)
	}
}
