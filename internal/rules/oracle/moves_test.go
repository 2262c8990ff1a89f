package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRulesThatMoveEveryFewSecondsAgreeWithTheirCalmRuns(t *testing.T) {
	playSeeds(t, drawShuffle, *from, (*seeds+5)/6)
}

// drawShuffle returns a world whose rules are moved, removed and brought back faster than their groups are evaluated.
func drawShuffle(seed uint64) world {
	d := dice{rand.New(rand.NewPCG(seed, 3))}
	w := world{seed: seed, nodes: 1, lasts: playTime + settleTime, file: d.file(false), rows: d.rows()}
	w.file[0].rules = append(w.file[0].rules, ticks)
	f := w.file
	for at := 60*second + d.upTo(100*second) + second/10; len(w.edits) < 5; {
		next := f.clone()
		what := d.edit(next, fmt.Sprint("r9", len(w.edits)))
		if d.oneIn(6) {
			next, what = w.file, "back"
		}
		if slices.Contains([]string{"move", "rename", "remove", "delete", "back"}, what) && !next.readsForward() && next.String() != f.String() {
			f, w.edits = next, append(w.edits, edit{at, what, next})
			at += second + d.upTo(pick(d, 8*second, 40*second))
		}
	}
	return w
}

func groupOf(name string, interval, offset time.Duration, rules ...rule) group {
	return group{name: name, interval: interval * second, offset: offset * second, rules: rules}
}

func editAt(at time.Duration, groups ...group) edit {
	return edit{at*second + second/10, "edit", groups}
}

func edited(rows []row, first file, edits ...edit) world {
	return world{nodes: 1, lasts: playTime + settleTime, rows: rows, file: first, edits: edits}
}

// The groups' names set their times. No row is late, so a follower that finds an episode has not repeated what was evaluated.
func TestAFollowerRepeatsWhatWasEvaluatedAroundAnEdit(t *testing.T) {
	t.Parallel()
	warm := rule{name: "warm", form: above, x: input{reading: heat}}
	kept := rule{name: "Kept", alerts: true, form: above, x: input{reading: heat}, keep: 15 * second}
	reader := func(x input, wait time.Duration) rule {
		return rule{name: "Reader", alerts: true, form: above, x: x, wait: wait * second}
	}
	t.Run("it leaves out the times that a moved rule has left out", func(t *testing.T) {
		reads := reader(input{latest, "warm"}, 20)
		demand(t, edited(cause("1", 51, 99), file{groupOf("g86_2", 30, 20, warm, reads)},
			editAt(82, groupOf("g58_0", 10, 0, warm), groupOf("g86_2", 30, 20, reads)),
			editAt(90, groupOf("g86_2", 30, 20, warm, reads)),
			editAt(99, groupOf("g86_2", 5, 20, warm, reads))))
	})
	t.Run("a moved alert keeps its timers", func(t *testing.T) {
		reads := reader(input{active, "Kept"}, 0)
		apart := file{groupOf("g53_0", 30, 10, kept), groupOf("g20_1", 15, 10, reads)}
		demand(t, edited(cause("1", 118, 169), apart, editAt(106, groupOf("g20_1", 10, 10, kept, reads)), editAt(193, apart...)))
	})
	t.Run("a timer is not taken from what the rule itself has stored", func(t *testing.T) {
		flaps, reads := kept, reader(input{firing, "Kept"}, 20)
		flaps.form, flaps.y, reads.keep = unless, input{firing, "Kept"}, 15*second
		first := groupOf("g3_1", 10, 27, flaps, reads)
		demand(t, edited(cause("1", 99, 138), file{first}, editAt(144, groupOf("g3_1x", 10, 27, flaps, reads)), editAt(151, first)))
	})
	t.Run("rules that read each other begin together", func(t *testing.T) {
		flaps := kept
		flaps.form, flaps.y = unless, input{latest, "fired"}
		fired, slower := rule{name: "fired", form: above, x: input{firing, "Kept"}}, flaps
		slower.wait = 10 * second
		reads := groupOf("g98_1", 10, 60, reader(input{latest, "fired"}, 0))
		demand(t, edited(cause("1", 15, 298), file{groupOf("g16_0", 5, 0, flaps, fired)},
			editAt(109, groupOf("g16_0", 5, 60, flaps, fired), reads), editAt(119, groupOf("g16_0", 5, 60, slower, fired), reads)))
	})
	t.Run("a time keeps the text of a node that had not heard of the edit", func(t *testing.T) {
		never := groupOf("g95_2", 10, 7, reader(input{latest, "nothing"}, 0))
		w := edited(cause("1", 146, 301), file{never}, editAt(196, groupOf("g95_2", 10, 60, reader(input{reading: heat}, 0))), editAt(206, never))
		w.racing = true
		demand(t, w)
	})
}

func TestARuleThatIsRemovedEndsAfterItsLastSampleAndBeforeItsNext(t *testing.T) {
	t.Parallel()
	pending := rule{name: "Pending", alerts: true, form: above, x: input{reading: heat}, wait: time.Hour}
	warm := rule{name: "warm", form: above, x: input{reading: heat}}
	in := func(name string, interval, offset time.Duration) group {
		return groupOf(name, interval, offset, pending, isHot, warm)
	}
	for name, edits := range map[string][]edit{
		"from a group with a longer offset":          {editAt(117, in("b", 5, 30)), editAt(124)},
		"and soon loaded into another group":         {editAt(133), editAt(134, in("b", 1, 0))},
		"and loaded into one with a longer offset":   {editAt(133), editAt(160, in("b", 1, 60))},
		"from a slow group, and loaded into another": {editAt(70, in("slow", 60, 0)), editAt(150), editAt(152, in("b", 1, 0))},
		"the same, half of its interval later":       {editAt(70, in("slow", 60, 0)), editAt(180), editAt(182, in("b", 1, 0))},
	} {
		t.Run(name, func(t *testing.T) { demand(t, edited(cause("1", 84, 301), file{in("a", 5, 0)}, edits...)) })
	}
}

func TestTheHeldEndOfADeletedRuleCutsNoPageOfItsSuccessor(t *testing.T) {
	t.Parallel()
	w := edited(cause("1", 90, 301), file{groupOf("a", 10, 0, isHot)}, editAt(131), editAt(132, groupOf("b", 10, 0, isHot)))
	w.faults = []fault{{kind: dead, from: 80 * second, until: 135 * second, node: everyNode}}
	assert.Len(t, demand(t, w).pagesOf(hotOven), 1)
}

func TestASlowGroupDoesNotRepeatAnAlertThatItsHeirHasEnded(t *testing.T) {
	t.Parallel()
	slow := groupOf("a", 60, 0, isHot, rule{name: "counted", form: double, x: input{reading: lines}})
	fired := play(t, edited(cause("1", 0, 301), file{slow})).pagesOf(hotOven)[0].from / second
	without := slow
	without.rules, without.interval = slow.rules[1:], time.Hour
	w := edited(cause("1", 0, fired+30), file{slow}, editAt(fired+5, without, groupOf("b", 5, 0, isHot)))
	assert.Len(t, demand(t, w).pagesOf(hotOven), 1)
}

// The successor's own episode is over while the deleted rule's is still being held.
func TestASuccessorsEndCutsNoPageOfTheDeletedRule(t *testing.T) {
	t.Parallel()
	w := edited(cause("1", 20, 240), file{groupOf("a", 10, 0, isHot)}, editAt(181), editAt(200, groupOf("b", 10, 0, isHot)))
	w.faults = []fault{{kind: unreachable, until: 170 * second}}
	pages := demand(t, w).pagesOf(hotOven)
	require.Len(t, pages, 1)
	assert.InDelta(t, 165, pages[0].length().Seconds(), 10)
}

func TestALateAlertIsAlsoHeldForTheTimeThatItsRuleWasPaused(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"a", "b"} {
		w := edited(cause("1", 40, 140), file{groupOf("a", 10, 0, isHot)}, editAt(90, groupOf(to, 10, 40, isHot)))
		w.faults = []fault{{kind: unreachable, until: 200 * second}}
		got, want := demand(t, w).pagesOf(hotOven), play(t, w.calm()).pagesOf(hotOven)
		require.Len(t, got, 1)
		assert.InDelta(t, want[0].length().Seconds(), got[0].length().Seconds(), slack.Seconds())
	}
}

// The groups read each other, so one's reader comes before its source, which waits for it.
func TestAReaderWhoseOffsetIsRaisedDoesNotStopItsSource(t *testing.T) {
	t.Parallel()
	source := func(name string) rule { return rule{name: name, form: above, x: input{reading: heat}} }
	reader := func(name, of string) rule { return rule{name: name, alerts: true, form: above, x: input{latest, of}} }
	both := func(offset time.Duration) file {
		return file{groupOf("a", 10, offset, source("x"), reader("Hot", "y")), groupOf("b", 10, offset, source("y"), reader("Warm", "x"))}
	}
	demand(t, edited(cause("1", 150, 200), both(0), editAt(60, both(30)...)))
	unread := editAt(70, groupOf("a", 10, 30, source("x")), groupOf("b", 10, 30, source("y")))
	demand(t, edited(cause("1", 150, 200), both(0), editAt(60, both(30)...), unread, editAt(130, both(30)...)))
}

// A pause holds up the first notification until 600 s, when no other node repeats its end any more.
func TestANodeEndsWhatItHasRevivedWhereverTheRuleHasGone(t *testing.T) {
	in := func(name string) group {
		return groupOf(name, 10, 0, rule{name: "Hot", alerts: true, form: above, x: input{reading: heat}})
	}
	first, short, long := in("g73_0"), cause("1", 63, 125), cause("1", 63, 215)
	for name, w := range map[string]world{
		"it ended and then moved":      edited(short, file{first}, editAt(178, in("b"))),
		"it moved and then ended":      edited(long, file{first}, editAt(178, in("b"))),
		"it moved twice":               edited(long, file{first}, editAt(158, in("b")), editAt(188, in("c"))),
		"it moved and came back":       edited(long, file{first}, editAt(158, in("b")), editAt(248, first)),
		"it moved and was deleted":     edited(long, file{first}, editAt(158, in("b")), editAt(188)),
		"its heir has fired it anew":   edited(slices.Concat(short, cause("1", 560, 640)), file{first}, editAt(178, in("b"))),
		"it was loaded anew elsewhere": edited(slices.Concat(short, cause("1", 560, 640)), file{first}, editAt(178), editAt(238, in("b"))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w.nodes, w.lasts = 3, 1200*second
			const alert = "{alertname=Hot,oven=1}"
			sent := play(t, w).alerts[alert].pages[0]
			w.faults = []fault{{kind: paused, from: sent.from - time.Millisecond/2, until: 600 * second, node: sent.begunBy.slot}}
			pages := demand(t, w).alerts[alert].pages
			require.Len(t, pages, 2)
			assert.True(t, pages[1].overlaps(span{600 * second, 601 * second}), "%v", pages)
		})
	}
}

// Both groups are behind when their offsets are lowered.
func TestTheRowsThatALowerOffsetWouldSkipWaitForTheirSources(t *testing.T) {
	t.Parallel()
	demand(t, drawSiege(1000304))
}

// A rule is removed as its group's offset is raised, and both are undone, while no node runs.
func TestAShortRemovalEndsASeriesThoughNoNodeSawIt(t *testing.T) {
	t.Parallel()
	demand(t, drawSiege(10000586))
}

// A rule moves to its reader's group and back. Its own group then gains a reader, while both are behind.
func TestALaterEditLeavesEarlierRowsInTheirOrder(t *testing.T) {
	t.Parallel()
	demand(t, drawSiege(10000727))
}
