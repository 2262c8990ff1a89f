package oracle

import (
	"fmt"
	"testing"
	"time"
)

// Each of these seeds once disagreed, and lies beyond those that the other tests play.
func TestSeedsThatOnceDisagreedAgree(t *testing.T) {
	for fault, all := range map[string][]uint64{
		"two episodes were sent as one":                                    {3686, 100457, 103117},
		"Alertmanager's fourth restart was ignored":                        {104013},
		"a node with old rules ended an alert that had moved":              {103120},
		"a late beginning was counted up to an old cursor":                 {103994},
		"the judge counted a page that a hidden status calls for":          {101308},
		"a late alert ended while its cause held":                          {4296},
		"a follower missed the end of a series that had moved":             {4674},
		"a renamed group evaluated a time again":                           {4705},
		"a replaced node's old end cut a new page":                         {4575, 3518, 2456},
		"a reader overtook the end of a rule in a paused group":            {3506},
		"a renamed group took a timer from a time that it had not reached": {2654},
		"a reader slept past its source's evaluation":                      {2447},
		"a node repeated an alert that another had ended":                  {878},
		"a held end was lost over two moves":                               {2278},
		"a reader waited for a deleted group that had ended":               {701916},
		"an alert was not taken back after a move and its return":          {2451},
		"a later episode hid that Alertmanager had forgotten one":          {3842, 4544, 4755, 4765},
		"a follower missed what keep_firing_for kept past its cut":         {4143},
		"a follower did not repeat the evaluations around an edit":         {101015, 101695, 102273},
		"a removed rule ended among another group's samples":               {101456, 102591},
		"a late episode ended while its group stood still":                 {500131},
		"a hold left out the time for which its rule was paused":           {500231},
		"a successor's end cut what a deleted rule was holding":            {500331},
		"a paused node revived an alert whose rule had moved":              {500523},
		"alerts were inherited twice over a move, its return and another":  {1000003, 1004413},
		"a follower overtook a source whose text had overrun":              {1000873},
		"an heir evaluated times that a node with old rules had":           {1002051},
		"a rival sent a moved alert that its heir had ended":               {1002509},
		"a later offset hid that a removed rule's group was paused":        {1003936},
		"late rows added an interval at each end":                          {1004417},
		"a retraction had the end of an episode with the same start":       {2000042},
		"a node read the index and went on with its old rules":             {2004051},
		"an heir whose offset was lowered began its alerts anew":           {2003393},
		"a rule that ended late cut its successor's series":                {5001968},
		"a lowered offset gave two episodes one start":                     {5002409},
		"a node whose queries failed did not repeat its alerts":            {5001789},
		"a series that a late row took away passed for a client's":         {5004801},
		"a successor held an alert whose end was accepted":                 {6001260},
		"a late episode was kept only while Alertmanager was down":         {8000095},
		"a slow node's old end cut its rival's new page":                   {5003259},
		"a rule that moved to a shorter offset skipped rows":               {6000258},
		"a node that woke caught up with its old rules":                    {9003582},
		"a node held an alert whose end its rival had sent":                {10000038},
		"an end was lost on its way over a bridge":                         {11000839, 11000982},
		"a replayed episode lasted until its rule came back":               {84000616, 84000901},
		"a rule that came back read a later one's unended series":          {84000637},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for _, seed := range all {
				playSeeds(t, draw, seed, 1)
			}
		})
	}
}

func TestSiegesThatOncePagedAgainDoNot(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1000118, 1000141, 1000485, 1000494, 5000288, 6000069, 6000133, 7000037, 9000404, 11000304} {
		playSeeds(t, drawSiege, seed, 1)
	}
}

// Only the source reads logs, so it alone is behind when the offsets are lowered.
func TestSkippedRowsWaitForTheirSourcesInGroupsThatReadEachOther(t *testing.T) {
	t.Parallel()
	source := rule{name: "errors", form: above, x: input{reading: lines}}
	reader := rule{name: "lately", form: double, x: input{recently, "errors"}}
	back := rule{name: "back", form: double, x: input{recently, "lately"}}
	var rows []row
	for at := second / 2; at < 200*second; at += 7 * second {
		rows = append(rows, row{at: at, oven: "1", kind: line})
	}
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		withOffset := func(offset time.Duration) file {
			return file{{names[0], 5 * second, offset, []rule{source, back}}, {names[1], 10 * second, offset, []rule{reader}}}
		}
		for at := 100*second + second/10; at < 110*second; at += 2 * second {
			t.Run(fmt.Sprint(names, at), func(t *testing.T) {
				t.Parallel()
				w := newWorld()
				w.file, w.rows, w.edits = withOffset(40*second), rows, []edit{{at, "offset", withOffset(7 * second)}}
				w.faults = []fault{{kind: noLogs, from: at - 5*second, until: at + 90*second}}
				demand(t, w)
			})
		}
	}
}

// Nothing but the node itself keeps it from going on with its old rules.
func TestANodeThatWakesFollowsAnEditBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	with := func(f form) group { return groupOf("a", 10, 0, rule{name: "warm", form: f, x: input{reading: heat}}) }
	w := edited(cause("1", 20, 280), file{with(above)}, editAt(110, with(double)))
	calm := play(t, w)
	for from := 100*second + second/3; from < 106*second; from += second {
		for _, until := range []time.Duration{121 * second, 150 * second, 250 * second} {
			w.racing, w.faults = true, []fault{{kind: paused, from: from, until: until}}
			r := play(t, w)
			r.compareSamples(calm.samples, "the calm run")
			report(t, r)
		}
	}
}
