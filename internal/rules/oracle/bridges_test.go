package oracle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARuleThatMovesToLaterRowsSkipsNone(t *testing.T) {
	t.Parallel()
	// Its rows come 30 s late, so it would fire if its group went on ahead of its offset.
	silent := rule{name: "Silent", alerts: true, form: `absent_over_time({service_name="shop"} |= "" [10s])%.0[1]s`, x: input{reading: lines}}
	rows := cause("1", 160, 180)
	for at := -80*second + second/2; at < playTime+settleTime; at += 5 * second {
		rows = append(rows, row{at: at, oven: "2", kind: line, late: 30 * second})
	}
	other := rule{name: "other", form: double, x: input{reading: heat}}
	all, left := groupOf("a", 5, 60, silent, isHot, ticks), groupOf("a", 5, 60, silent)
	heir := groupOf("b", 5, 0, isHot, ticks)
	for name, edits := range map[string][]edit{
		"to a new group":          {editAt(200, left, heir)},
		"to an old group":         {editAt(50, all, groupOf("b", 5, 0, other)), editAt(200, left, heir)},
		"from a deleted group":    {editAt(200, heir)},
		"added before it is gone": {editAt(200, all, heir), editAt(203, left, heir)},
		"and back":                {editAt(200, left, heir), editAt(220, all)},
		"to a paused group": {
			editAt(50, all, groupOf("b", 5, 0, other)), editAt(195, all, groupOf("b", 5, 60, other)), editAt(200, left, groupOf("b", 5, 60, isHot, ticks)),
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := play(t, edited(rows, file{all}, edits...))
			r.checkAlone()
			report(t, r)
			points := r.samples[nameOf(ticks.name)]
			for i := 1; i < len(points); i++ {
				require.False(t, points[i].isStale(), "at %v", points[i].at)
				require.Less(t, points[i].at-points[i-1].at, 10*second, "at %v", points[i].at)
			}
			assert.Empty(t, r.pagesOf("{alertname=Silent,service_name=shop}"))
			assert.Len(t, r.alerts, 1)
			require.Len(t, r.pagesOf(hotOven), 1)
			assert.Greater(t, r.pagesOf(hotOven)[0].length(), 20*second-slack)
		})
	}
}

func TestRulesThatMoveBetweenOffsetsAgreeWithTheirCalmRuns(t *testing.T) {
	playSeeds(t, drawLeaps, *from, (*seeds+5)/6)
}

func TestNothingIsLeftBehindOnABridge(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{199, 467, 514, 741, 1014, 1134, 1354} {
		playSeeds(t, drawLeaps, seed, 1)
	}
}

// A group is deleted, its rule begins anew elsewhere, and the node restarts.
func TestADeletedGroupsOldEndCutsNoPageOfItsSuccessor(t *testing.T) {
	t.Parallel()
	demand(t, drawLeaps(15000025))
}

// drawLeaps returns a world whose first edit moves a rule to a group with a shorter offset.
func drawLeaps(seed uint64) world {
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	for {
		w := world{seed: seed, nodes: 1 + d.IntN(3), lasts: playTime + settleTime, file: d.file(false), rows: d.rows(), racing: d.oneIn(6)}
		last := len(w.file) - 1
		for i := range w.file {
			w.file[i].offset = time.Duration(i) * 25 * second
		}
		w.file[last].rules = append(w.file[last].rules, ticks)
		next, k := w.file.clone(), d.IntN(len(w.file[last].rules))
		next[0].rules = append(next[0].rules, next[last].rules[k])
		next[last].rules = slices.Delete(next[last].rules, k, k+1)
		if last == 0 || next.readsForward() {
			continue
		}
		at := 30*second + d.upTo(150*second) + second/10
		w.edits = append([]edit{{at, "move", next}}, slices.DeleteFunc(d.edits(next), func(e edit) bool { return e.at <= at })...)
		w.faults = d.faults(w.nodes)
		if d.oneIn(2) { // so that ends are owed at the move
			w.faults = append(w.faults, fault{kind: unreachable, from: at - d.upTo(30*second) - second/3, until: at + d.upTo(60*second), node: everyNode})
		}
		return w
	}
}

// The end is still owed at the move, so it stays in the deleted group's record.
func TestAnHeirDoesNotTakeOverAgainAfterADay(t *testing.T) {
	t.Parallel()
	w := edited(cause("1", 20, 400), file{groupOf("a", 300, 0, isHot)}, editAt(800, groupOf("b", 300, 0, isHot)))
	w.lasts, w.faults = 25*time.Hour, []fault{{kind: unreachable, until: 1200 * second}}
	assert.Len(t, play(t, w).pagesOf(hotOven), 1)
}
