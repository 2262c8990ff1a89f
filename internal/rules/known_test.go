package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp(t *testing.T) {
	if known.Bug(t, "ALE-13") {
		return
	}
	withRig(t, func(r *rig) { assert.Zero(r.t, episodesIn(playLostSuccessor(r))) })
}

func TestBugAShortAlertWhoseEndCameLatePagesOnce(t *testing.T) {
	if known.Bug(t, "ALE-42") {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, 1, episodesIn(playLateEnd(r, 80))) })
}

func TestBugAnAlertWhoseRecordAndStatesAreLostDoesNotPageAgain(t *testing.T) {
	if known.Bug(t, "ALE-16") {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, 1, episodesIn(playLostRecord(r))) })
}

// Alertmanager restarts 2 s after it took the alert, and its status does not show that.
func TestBugAnUnseenRestartSwallowsNoAlert(t *testing.T) {
	if known.Bug(t, "ALE-20") {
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
	if known.Bug(t, "RUL-9") {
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

// The cause lasts for less than the rule's for on either side of the move.
func TestBugALateCauseThatSpansAMoveFires(t *testing.T) {
	if known.Bug(t, "RUL-9") {
		return
	}
	const rule = "{alert: Hot, for: 2m, expr: heat > 5}"
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, rule)))
		r.start()
		until(t0, 141)
		r.edit(ruleFile(groupWith("h", 10, 0, rule)))
		until(t0, 400)
		r.giveCause(plus(t0, 51))
		until(t0, 1500)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestBugAGroupThatIsSlowerThanItsIntervalLosesNoAlert(t *testing.T) {
	if known.Bug(t, "K24") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: 'topk(9, heat) > 5'")
		for i := range 100 {
			r.heat(fmt.Sprint(i), plus(t0, 10*i+5), plus(t0, 10*i+15))
		}
		startWith(r, faulty{readTakes: 20 * time.Second})
		until(t0, 3000)
		assert.Equal(r.t, 100, episodesIn(r.take()))
	})
}

func TestBugManyEditsDuringAnOutageLoseNoAlert(t *testing.T) {
	if known.Bug(t, "K25") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", plus(t0, 5), plus(t0, 25))
		for i := range maxPastTexts + 1 {
			until(t0, 100+i)
			r.load(fmt.Sprint("alert: Hot, expr: heat > ", 10+i))
		}
		r.start()
		until(t0, 300)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestBugAnAnnotationWaitsForTheGroupThatItQueries(t *testing.T) {
	if known.Bug(t, "K26") {
		return
	}
	withRig(t, func(r *rig) { assert.Equal(r.t, "1", playQueryIn(r, "annotations").Annotations["oopses"]) })
}

func TestBugEpisodesThatWaitedForAlertmanagerAreSentApart(t *testing.T) {
	if known.Bug(t, "K29") {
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
	if known.Bug(t, "K30") {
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

func TestBugARuleAboutAServicesMetricsIsNotTakenForLogQL(t *testing.T) {
	if known.Bug(t, "K31") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Gone, expr: 'absent_over_time({service_name="shop"}[5m])'`)
		r.write(plus(t0, -5), 1, "up", "service_name", "shop")
		r.start()
		until(t0, 30)
		assert.Empty(r.t, r.story())
	})
}

func TestBugManyValuesSilenceNoOtherAlert(t *testing.T) {
	if known.Bug(t, "RUL-8") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Denied, expr: 'sum by (user) (count_over_time({service_name="shop"} | logfmt [1m]))'`)
		for i := range 10_000 {
			r.log(plus(t0, 1), fmt.Sprintf("user=%0250d", i))
		}
		r.log(plus(t0, 1), "user=root")
		r.start()
		until(t0, 16)
		assert.True(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.Labels.Get("user") == "root" }))
	})
}

func TestBugARelabelledMoveToAShorterOffsetSkipsNoRows(t *testing.T) {
	if known.Bug(t, "again-7") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(60, "{"+hot+"}"))
		r.heat("1", plus(t0, 55), plus(t0, 85))
		r.start()
		until(t0, 101)
		r.edit(ruleFile(groupWith("h", 10, 0, "{"+hot+", labels: {a: b}}")))
		until(t0, 1500)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestBugALabelWithAHigherOffsetLeavesNoHole(t *testing.T) {
	if known.Bug(t, "again-2") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(0, "{record: a, expr: vector(1)}"))
		r.start()
		until(t0, 31)
		r.edit(withOffset(60, "{record: a, expr: vector(1), labels: {team: bakery}}"))
		until(t0, 60)
		assert.Len(r.t, r.values("a"), 1)
	})
}

func TestBugNamesakesThatAreEditedAndSwappedKeepTheirTimers(t *testing.T) {
	if known.Bug(t, "again-6") {
		return
	}
	withRig(t, func(r *rig) {
		t0 := r.load("alert: A, for: 1h, expr: heat > 50", "alert: A, for: 1m, expr: heat > 90")
		for second, heat := range map[int]float64{0: 70, 105: 95, 145: 70} {
			r.write(plus(t0, second), heat, "heat")
		}
		r.start()
		until(t0, 111)
		r.load("alert: A, for: 1m, expr: heat > 91", "alert: A, for: 1h, expr: heat > 51")
		until(t0, 300)
		assert.Empty(r.t, r.story())
	})
}
