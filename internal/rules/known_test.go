package rules

import (
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp(t *testing.T) {
	if known.Bug(t, "ALE-13", `Should be zero, but was 1`) {
		return
	}
	withRig(t, func(r *rig) { assert.Zero(r.t, episodesIn(playLostSuccessor(r))) })
}

func TestBugAShortAlertWhoseEndCameLatePagesOnce(t *testing.T) {
	if known.Bug(t, "ALE-42", `expected: 1 actual : 2`) {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, 1, episodesIn(playLateEnd(r, 80))) })
}

func TestBugAnAlertWhoseRecordAndStatesAreLostDoesNotPageAgain(t *testing.T) {
	if known.Bug(t, "ALE-16", `expected: 1 actual : 2`) {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, 1, episodesIn(playLostRecord(r))) })
}

// Alertmanager restarts 2 s after it took the alert, and its status does not show that.
func TestBugAnUnseenRestartSwallowsNoAlert(t *testing.T) {
	if known.Bug(t, "ALE-20", `"40s" is not greater than`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 50)
		m := &pager{down: plus(t0, 12), up: plus(t0, 20), cutOff: true}
		r.startFor(m)
		until(t0, 600)
		longest, _ := m.had()
		assert.Greater(r.t, longest, 49*time.Second)
	})
}

func TestBugALateRowFiresARuleWhoseSourceHasALongerOffset(t *testing.T) {
	if known.Bug(t, "RUL-9", `expected: 1 actual : 0`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 10, 30, "{record: a, expr: heat}"), groupWith("h", 10, 0, "{alert: Hot, expr: a > 5}")))
		r.start()
		until(t0, 400)
		r.giveCause(plus(t0, 51))
		until(t0, 1500)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestBugAnAnnotationWaitsForTheGroupThatItQueries(t *testing.T) {
	if known.Bug(t, "K26", `expected: "1" actual : ""`) {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, "1", playQueryIn(r, "annotations").Annotations["oopses"]) })
}

func TestBugEpisodesThatWaitedForAlertmanagerAreSentApart(t *testing.T) {
	if known.Bug(t, "K29", `expected: 2 actual : 1`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", plus(t0, 5), plus(t0, 25))
		r.heat("1", plus(t0, 55), plus(t0, 75))
		r.noAlertmanager.Store(true)
		r.start()
		until(t0, 200)
		r.noAlertmanager.Store(false)
		until(t0, 600)
		assert.Equal(r.t, 2, episodesIn(r.take()))
	})
}

// The shelf from before the deletion could not be deleted, and the one after it is lost with the index.
func TestBugARepairBringsNoDeletedFileBack(t *testing.T) {
	if known.Bug(t, "K30", `Should be empty, but was \[red\]`) {
		return
	}
	withRig(t, func(r *rig) {
		ctx := r.t.Context()
		r.load(hot)
		before := r.library.known(tenant)
		require.NoError(r.t, r.library.Change(ctx, tenant, map[string][]byte{"f": nil}))
		after, err := r.library.Shelf(ctx, tenant)
		require.NoError(r.t, err)
		_, err = r.client.Put(ctx, before.key, before.encode(tenant), bucket.Condition{})
		require.NoError(r.t, err)
		require.NoError(r.t, r.client.Delete(ctx, []string{IndexKey, after.key}))
		mending, err := PlanMending(ctx, r.client)
		require.NoError(r.t, err)
		assert.Empty(r.t, mending.Kept)
	})
}

// Oven 2 had kept the mean down.
func TestBugADeletionPagesNoGroupThatIsBehind(t *testing.T) {
	if known.Bug(t, "alerts-1", `Should be empty, but was \[Hot true Hot false\]`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(200, "{alert: Hot, expr: avg(heat) > 5}"))
		r.write(plus(t0, 5), 0, "heat", "oven", "2")
		playDeletedOven(r, t0, 101)
		assert.Empty(r.t, r.story())
	})
}

// playDeletedOven deletes oven 2 at some second, and leaves a short cause of oven 1.
func playDeletedOven(r *rig, t0 time.Time, second int) {
	change := r.startDeleting()
	until(t0, second)
	r.forget(signal.Metrics)
	r.heat("1", plus(t0, 5), plus(t0, 25))
	change(func(ds *catalog.Deletions) {
		ds.Add(deletionOf(signal.Metrics, `heat{oven="2"}`, math.MinInt64, math.MaxInt64))
	})
	until(t0, 1500)
}

func TestBugALateRowCorrectsARecordedSeries(t *testing.T) {
	if known.Bug(t, "W60", `expected: \[\]float64\{1\} actual : \[\]float64\{9\}`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("record: coolest, expr: min(heat)")
		r.write(t0, 9, "heat", "oven", "1")
		r.start()
		until(t0, 100)
		r.write(t0, 1, "heat", "oven", "2")
		until(t0, 1500)
		assert.Equal(r.t, []float64{1}, r.values("max_over_time(coolest[1h])"))
	})
}

// The quick sender's samples have been stored since 195 s, and have served the rule's for.
func TestBugAnOutageHoldsUpNoAlertWhoseRowsHaveCome(t *testing.T) {
	if known.Bug(t, "rules-5", `Should be true`) {
		return
	}
	withRig(t, func(r *rig) {
		assert.True(r.t, slices.ContainsFunc(playQuickSender(r, "alert: Hot, for: 20s, expr: heat > 5"), isOfQuick))
	})
}

func TestBugAnAlertOfAPairOutlastsTheUpgrade(t *testing.T) {
	if known.Bug(t, "W31", `expected: 1 actual : 2`) {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, 1, episodesIn(playUpgradedPair(r))) })
}

// lingering is a way to Alertmanager that takes 9 s for what is sent after some time.
type lingering struct {
	*rig
	after time.Time
}

func (l lingering) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"uptime": "1999-01-01T00:00:00Z"}`))}, nil
	}
	if time.Now().After(l.after) {
		time.Sleep(9 * time.Second)
	}
	return l.rig.RoundTrip(request)
}

// The first node reads the record at 20 s, and sends the end. Before that arrives, its rival has sent it too, and then the next episode.
func TestBugAnEndOnItsWayCutsNoLaterPageOfARival(t *testing.T) {
	if known.Bug(t, "ALE-58", `\[\]string\{"Hot false", "Hot true"\} should not contain "Hot false"`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 2, 0, "{"+hotOnce+"}")))
		r.heat("1", plus(t0, 5), plus(t0, 19))
		r.heat("1", plus(t0, 25), plus(t0, 200))
		first, second := r.newRuler(), r.newRuler()
		second.Alertmanagers[0].Through(lingering{r, plus(t0, 1000)})
		first.Alertmanagers[0].Through(lingering{r, plus(t0, 19)})
		kill := r.run(first)
		until(t0, 21)
		kill()
		r.run(second)
		until(t0, 28)
		require.Equal(r.t, []string{"Hot true", "Hot false", "Hot true"}, slices.Compact(r.story()))
		until(t0, 40)
		assert.NotContains(r.t, r.story(), "Hot false")
	})
}

// The snapshot is from 15 s, and so lacks the sample that ended the cause.
func TestBugARestorePagesForNothingThatHasEnded(t *testing.T) {
	if known.Bug(t, "waits-3", `Should be false`) {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 20))
		kill := r.start()
		until(t0, 15)
		putBack := r.snapshot()
		until(t0, 100)
		kill()
		require.Contains(r.t, r.story(), "Hot false")
		putBack()
		r.forget(signal.Metrics)
		r.write(t0, 9, "heat", "oven", "1")
		r.start()
		until(t0, 120)
		assert.False(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.firing() && s.Annotations[alertmanager.DoubtAnnotation] == "" }))
	})
}

// The group's node loses the bucket at 21 s, and so gets the mark of a slow one. The other ends the alert at 60 s.
func TestBugANodeThatAloneLacksTheBucketRevivesNoAlert(t *testing.T) {
	if known.Bug(t, "bounds-4", `expected: \[\]string\{"Hot true", "Hot false"\} actual : \[\]string\{"Hot true", "Hot false", "Hot true", "Hot false"\}`) {
		return
	}
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 55))
		nodes, cut := r.ranked(2), new(atomic.Bool)
		markSlow := r.runWithBucketDown(nodes, cut, new(atomic.Bool))
		until(t0, 21)
		cut.Store(true)
		markSlow(nodes[0])
		until(t0, 500)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

func TestBugStallsThatFollowEachOtherStartNoAlert(t *testing.T) {
	if known.Bug(t, "lasts-2", `but was \[Gone true`) {
		return
	}
	for second := 44; second < 54; second++ {
		withRig(t, func(r *rig) { assert.Empty(r.t, playStalls(r, 29, second), second) })
	}
}
