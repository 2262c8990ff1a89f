package oracle

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// These are the cases that no system can decide. docs/rules.md states what Pail does in each.

const hotOven = "{alertname=Hot,oven=1}"

func (r *run) pagesOf(name string) []page {
	if a := r.alerts[name]; a != nil {
		return a.pages
	}
	return nil
}

// marks returns, for each page of an alert, whether it was marked.
func (r *run) marks(name string) (marked []bool) {
	for _, p := range r.pagesOf(name) {
		marked = append(marked, p.mark != "")
	}
	return marked
}

// outlasting returns a time by which a row that comes so late has been looked at, and at least once more if it is minutes late.
func outlasting(late time.Duration) time.Duration {
	if late > time.Hour {
		return 7 * time.Hour
	}
	return 80 * time.Minute
}

// lateBeginning has a cause whose first row comes at some time. One at seenFrom is on time.
func lateBeginning(from, seenFrom, until, arrives time.Duration) world {
	w := newWorld(isHot)
	w.lasts = outlasting(arrives * second)
	w.rows = append(cause("1", seenFrom, until), row{at: from*second + second/2, oven: "1", kind: hot, late: (arrives - from) * second})
	return w
}

func TestLateRowsThatLengthenAnEpisode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		world
		marks []bool
	}{
		"by one interval do not page":              {lateBeginning(90, 100, 130, 300), []bool{false}},
		"by two page again, marked":                {lateBeginning(80, 100, 130, 300), []bool{false, true}},
		"by minutes page again, marked":            {lateBeginning(10, 180, 190, 300), []bool{false, true}},
		"hours later page again, marked":           {lateBeginning(10, 180, 190, 4*3600), []bool{false, true}},
		"that outlasted every route do not page":   {lateBeginning(10, 100, 480, 600), []bool{false}},
		"that did not quite outlast them do page":  {lateBeginning(10, 100, 380, 600), []bool{false, true}},
		"while it still fires do not page":         {lateBeginning(10, 60, 200, 100), []bool{false}},
		"just before its end do not page a second": {lateBeginning(50, 90, 120, 95), []bool{false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := demand(t, c.world)
			assert.Equal(t, c.marks, r.marks(hotOven), r.pagesOf(hotOven))
		})
	}
}

// The row that begins a cause is held up, and the cause goes on for a little after it has come.
func TestAShortOutageDoesNotPageTwice(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{1, 10} {
		for _, outage := range []time.Duration{15, 30, 44, 90} {
			for _, rest := range []time.Duration{8, 20, 60} {
				t.Run(fmt.Sprintf("every %d s, %d s late, %d s more", interval, outage, rest), func(t *testing.T) {
					t.Parallel()
					w := newWorld(isHot)
					w.file[0].interval = interval * second
					w.rows = cause("1", 80, 80+outage+rest)
					w.rows[0].late = outage * second
					r := demand(t, w)
					assert.Equal(t, []bool{false}, r.marks(hotOven), r.pagesOf(hotOven))
				})
			}
		}
	}
}

func TestACauseThatComesLateAsAWholePagesOnceAndSoon(t *testing.T) {
	t.Parallel()
	for late, within := range map[time.Duration]time.Duration{
		45 * second: time.Minute, 100 * second: time.Minute, 10 * time.Minute: 20 * time.Minute, 5 * time.Hour: 90 * time.Minute,
	} {
		for _, reads := range []reading{heat, lines} {
			t.Run(fmt.Sprint(late, reads == lines), func(t *testing.T) {
				t.Parallel()
				w := newWorld(rule{name: "Hot", alerts: true, form: above, x: input{reading: reads}})
				w.lasts = outlasting(late)
				w.rows = append(cause("1", 100, 120), row{at: 100*second + second/2, oven: "1", kind: line, late: late})
				w.rows[0].late = late
				r := demand(t, w)
				require.Equal(t, []bool{false}, r.marks(hotOven), r.pagesOf(hotOven))
				assert.Less(t, r.pagesOf(hotOven)[0].from, 100*second+late+within)
			})
		}
	}
}

func TestARowOverSixHoursLateDoesNotPage(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.lasts = 9 * time.Hour
	w.rows = cause("1", 100, 160)
	w.rows[0].late = 7 * time.Hour
	r := play(t, w)
	report(t, r)
	assert.Empty(t, r.alerts)
}

// The end of a young alert is evaluated, and its node is killed before it can tell whether Alertmanager still had the alert.
func TestASuccessorAnnouncesAgainWhatAHiddenAlertmanagerMayHaveForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.hidden = true
	w.rows = cause("1", 10, 60)
	w.faults = []fault{{kind: restarting, from: 25 * second, until: 75 * second}, {kind: dead, from: 72 * second, until: 76 * second}}
	r := demand(t, w)
	require.Equal(t, []bool{false, true}, r.marks(hotOven), r.pagesOf(hotOven))
	assert.GreaterOrEqual(t, r.pagesOf(hotOven)[1].length(), 50*second-slack)
}

// lose has a repair give up some commits, and the records if asked, while no node runs.
func lose(at time.Duration, records bool, lost func(*run, signal.Write) bool) func(*run) {
	return func(r *run) {
		r.until(at)
		if records {
			keys := r.keys("rules/records/")
			if len(keys) == 0 {
				r.find("an error", "there is no record to lose")
			}
			r.must(r.bucket.Delete(context.Background(), keys))
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if lost != nil {
			r.commits = slices.DeleteFunc(slices.Clone(r.commits), func(w signal.Write) bool { return lost(r, w) })
			r.checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
			r.replicas[0] = r.newReplica()
		}
	}
}

func TestALostRecordIsRestoredFromItsStateLine(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{45, 125, 150, 175, 260} {
		w := busyWorld()
		w.faults = []fault{{kind: dead, from: at * second, until: (at + 5) * second}}
		report(t, judgeBy(t, play(t, w.calm()), w, lose((at+2)*second, true, nil)))
	}
}

func TestAnAlertWhoseRecordAndStateLinesAreLostPagesOnlyMarked(t *testing.T) {
	t.Parallel()
	w := newWorld(rule{name: "Hot", alerts: true, form: above, x: input{reading: lines}})
	w.lasts = 7 * time.Hour
	w.rows = []row{{at: 100*second + second/2, oven: "1", kind: line}}
	w.faults = []fault{{kind: dead, from: 1400 * second, until: 1405 * second}}
	r := play(t, w, lose(1402*second, true, func(_ *run, w signal.Write) bool { return w.Kind == signal.Metrics || w.Chunks[0].Tenant != tenant }))
	assert.Equal(t, []bool{false, true}, r.marks(hotOven), r.pagesOf(hotOven))
}

// No evaluation saw the heat, since the next sample came a second later. The repair gives that one up, and all of the other oven's.
func TestSamplesThatARepairGaveUpPageMarked(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot, rule{name: "Cold", alerts: true, form: absence, x: input{reading: heat}})
	w.file[0].interval = time.Minute
	w.lasts = 7 * time.Hour
	calm := play(t, w)
	between := (calm.statuses[0].Evaluated.Sub(calm.began)%time.Minute + 70*second) / second
	w.rows = slices.Concat(cause("1", between, between+1), cause("2", 0, 8*3600))
	w.faults = []fault{{kind: dead, from: 890 * second, until: 895 * second}}
	r := play(t, w, lose(892*second, false, func(r *run, w signal.Write) bool {
		return slices.ContainsFunc(r.decode([]signal.Write{w}), func(s sample) bool {
			return strings.HasPrefix(s.series, "heat") && (s.isStale() || s.series == "heat{oven=2}" && s.at < 800*second)
		})
	}))
	assert.NotContains(t, r.marks(hotOven), false, r.pagesOf(hotOven))
	assert.Equal(t, []bool{true}, r.marks("{alertname=Cold}"))
}

// The first line has paged when the repair gives up all samples, and the second comes after that.
func TestARepairNeitherRepeatsNorSilencesAlertsOnLines(t *testing.T) {
	t.Parallel()
	w := newWorld(rule{name: "Hot", alerts: true, form: above, x: input{reading: lines}})
	w.lasts = 6000 * second
	w.rows = []row{{at: 100*second + second/2, oven: "1", kind: line}, {at: 400*second + second/2, oven: "2", kind: line, late: 1410 * second}}
	w.faults = []fault{{kind: dead, from: 1800 * second, until: 1805 * second}}
	r := play(t, w, lose(1802*second, false, func(_ *run, w signal.Write) bool { return w.Kind == signal.Metrics }))
	assert.Equal(t, []bool{false}, r.marks(hotOven), r.pagesOf(hotOven))
	assert.Len(t, r.pagesOf("{alertname=Hot,oven=2}"), 1)
}

func TestAnEpisodeStaysOwedForAsLongAsNoAlertmanagerTakesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(isHot)
	w.file[0].interval = time.Minute
	w.lasts = 9 * time.Hour
	w.rows = cause("1", 100, 220)
	w.faults = []fault{{kind: unreachable, until: 8 * time.Hour}, {kind: dead, from: 7 * time.Hour, until: 7*time.Hour + time.Minute}}
	assert.Equal(t, []bool{false}, demand(t, w).marks(hotOven))
}
