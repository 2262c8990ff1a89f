package rules

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const hot = `alert: Hot, expr: heat > 5, annotations: {says: "it is {{ $value }}"}`

func TestASuccessorKeepsTheTimerAndMakesUpForLostTime(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot+", for: 1m", "record: ticks, expr: vector(1)")
		r.write(t0, 9, "heat")
		kill := r.start()
		until(t0, 15)
		kill()
		// Late samples, which a node that started over would take to have reset the timer.
		r.write(plus(t0, 9), 0, "heat")
		r.write(plus(t0, 11), 9, "heat")
		until(t0, 45)
		r.start()
		until(t0, 59)
		assert.Empty(r.t, r.take())
		assert.Equal(r.t, []float64{1}, r.values(`ALERTS{alertstate="pending"}`))
		until(t0, 61)
		got := r.take()
		require.Len(r.t, got, 1)
		assert.Equal(r.t, sent{alertmanager.Notification{
			Labels: labels.FromStrings("alertname", "Hot", alertmanager.TenantLabel, tenant), Annotations: map[string]string{"says": "it is 9"}, StartsAt: plus(t0, 60), EndsAt: plus(t0, 60).Add(alertmanager.ValidFor), GeneratorURL: "",
		}, plus(t0, 60).Local(), got[0].from}, got[0])
		assert.Empty(r.t, r.values(`ALERTS{alertstate="pending"}`))
		assert.Equal(r.t, []float64{float64(t0.Unix())}, r.values("ALERTS_FOR_STATE"))
		assert.Equal(r.t, []float64{7}, r.values("count_over_time(ticks[1h])"))
		until(t0, 125)
		assert.Len(r.t, r.take(), 1, "it is repeated once a minute")
	})
}

func TestNobodyIsNotifiedBeforeTheCommit(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.write(plus(t0, 100), 0, "heat")
		r.noCommits.Store(true)
		r.start()
		until(t0, 50)
		assert.Empty(r.t, r.take())
		assert.Contains(r.t, r.results()[0].Error, "has not been committed")

		r.noCommits.Store(false)
		until(t0, 60)
		require.Len(r.t, r.take(), 1)
		assert.Empty(r.t, r.results()[0].Error)
		r.noCommits.Store(true)
		until(t0, 200)
		for _, s := range r.take() {
			assert.True(r.t, s.firing())
		}
	})
}

func TestAnAlertThatCameAndWentUnheardIsAnnouncedBeforeItsEnd(t *testing.T) {
	for _, committed := range []bool{false, true} {
		withRig(t, func(r *rig) {
			t0 := r.load(hot)
			r.write(t0, 9, "heat")
			r.write(plus(t0, 40), 0, "heat")
			if r.noAlertmanager.Store(true); committed {
				kill := r.start()
				until(t0, 55)
				kill()
			}
			until(t0, 3600)
			r.noAlertmanager.Store(false)
			kill := r.start()
			until(t0, 3700)
			got := r.take()
			require.Len(r.t, got, 2)
			assert.True(r.t, got[0].firing())
			assert.Equal(r.t, []time.Time{t0, plus(t0, 40)}, []time.Time{got[1].StartsAt, got[1].EndsAt})
			assert.Equal(r.t, 40*time.Second, got[1].at.Sub(got[0].at))

			kill()
			r.start()
			until(t0, 3800)
			assert.Empty(r.t, r.take(), "that it was sent is committed too")
		})
	}
}

func TestAnAlertThatAlertmanagerRefusesDoesNotHoldUpTheOthers(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonRejected)
		t0 := r.load(hot)
		r.write(t0, 9, "heat", "in.valid", "x")
		r.write(t0, 9, "heat")
		r.write(plus(t0, 20), 0, "heat")
		r.start()
		until(t0, 30)
		// The repeat and the end share a request with the built-in alert, and are sent again alone to find whose alert was rejected.
		assert.Equal(r.t, []string{"Hot true", "Hot true", "Hot false", "Hot false"}, r.story())
	})
}

func TestTwoNodesAtOnceCountNothingTwice(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot+", for: 20s", "record: total, expr: (total or vector(0)) + 1")
		r.write(t0, 9, "heat")
		r.start()
		r.start()
		until(t0, 45)
		assert.Equal(r.t, []float64{2, 3}, r.values("count_over_time(ALERTS[1h])"))
		assert.Equal(r.t, []float64{5}, r.values("count_over_time(total[1h])"))
		require.Len(r.t, r.results()[0].Alerts, 1)
		for _, s := range r.take() {
			assert.Equal(r.t, plus(t0, 20), s.StartsAt)
		}
	})
}

// frozen is a Backend whose reads do not begin between two times.
type frozen struct {
	Backend
	from, to time.Time
}

func (f frozen) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if time.Now().After(f.from) {
		time.Sleep(time.Until(f.to))
	}
	return f.Backend.Read(ctx, q, run)
}

func TestANodeThatWasPausedDoesNotRepeatThePast(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 20), 9, "heat")
		r.write(plus(t0, 40), 0, "heat")
		paused := r.newRuler()
		paused.store = store{frozen{r, plus(t0, 5), plus(t0, 95)}}
		r.run(paused)
		r.start()
		until(t0, 90)
		require.Len(r.t, r.take(), 2)
		until(t0, 200)
		assert.Empty(r.t, r.take())
	})
}

// In the first version of states, rivals could each commit one for the same time.
func TestAnAlertThatOnlyOneRivalSawIsResolved(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		until(t0, 1)
		shelf, err := r.library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		g := shelf.Groups()[0]
		for _, name := range []string{"", "a", "b"} {
			var result Result
			if name != "" {
				result.Alerts = []Alert{{Labels: labels.FromStrings("alertname", name), ActiveAt: t0.UnixMilli(), FiredAt: t0.UnixMilli()}}
			}
			first := &state{Version: 1, Stamp: t0.UnixMilli(), At: t0.UnixMilli(), Rules: map[string]Result{g.Rules[0].key: result}}
			r.storeLines(oldStatesTenant, oldStream(g, r.linesOf(first, 1)))
		}
		r.start()
		until(t0, 30)
		var got []string
		for _, s := range r.take() {
			got = append(got, fmt.Sprint(s.Labels.Get("alertname"), " ", s.firing()))
		}
		assert.ElementsMatch(r.t, []string{"a true", "b true", "a false", "b false"}, got)
	})
}

func TestAFailingRuleShowsAndKeepsItsAlertFiring(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := r.load(`alert: Hot, expr: "heat * on() weight > 5"`, "record: ticks, expr: vector(1)")
		r.write(t0, 9, "heat")
		r.write(t0, 1, "weight", "of", "a")
		r.write(plus(t0, 5), 1, "weight", "of", "b")
		r.start()
		until(t0, 95)
		results := r.results()
		assert.Contains(r.t, results[0].Error, "duplicate series")
		assert.Len(r.t, results[0].Alerts, 1)
		assert.Empty(r.t, results[1].Error)
		assert.Equal(r.t, []float64{10}, r.values("count_over_time(ALERTS[1h])"))
		got := r.take()
		require.Len(r.t, got, 2)
		assert.True(r.t, got[1].firing())
	})
}

func TestAnOutageCostsNoEvaluationButOneSickSignalDoesNotStopTheGroup(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`record: lines, expr: 'sum(count_over_time({service_name="shop"} |= "oops" [1h]))'`, "record: ticks, expr: vector(1)")
		r.log(t0, "oops")
		r.log(t0, "fine")
		r.start()
		until(t0, 5)
		r.noReads.Store(true)
		until(t0, 200)
		r.noReads.Store(false)
		until(t0, 209)
		assert.Equal(r.t, []float64{21}, r.values("sum_over_time(lines[1h])"))

		r.noLogs.Store(true)
		until(t0, 305)
		assert.Equal(r.t, errDown.Error(), r.results()[0].Error)
		assert.Equal(r.t, []float64{31}, r.values("count_over_time(ticks[1h])"))
	})
}

func TestARuleSeesWhatEarlierOnesRecordedEvenWhileCatchingUp(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: a, expr: time()", "record: b, expr: a - time()")
		until(t0, 100)
		r.start()
		until(t0, 125)
		assert.Equal(r.t, []float64{13}, r.values("count_over_time(b[1h])"))
		assert.Equal(r.t, []float64{0}, r.values("min_over_time(b[1h])"))
	})
}

func TestASuccessorEndsTheSeriesThatAreGone(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: warm, expr: heat > 5")
		r.write(t0, 9, "heat")
		r.write(plus(t0, 5), 0, "heat")
		kill := r.start()
		until(t0, 6)
		kill()
		assert.Equal(r.t, []float64{9}, r.values("warm"))
		r.start()
		until(t0, 15)
		assert.Empty(r.t, r.values("warm"))
	})
}

func TestAnEditKeepsAnAlertAndADeletionResolvesIt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.start()
		until(t0, 5)
		r.load("record: ticks, expr: vector(1)", "alert: Hot, expr: heat > 6")
		until(t0, 35)
		require.Len(r.t, r.take(), 1)
		assert.Equal(r.t, t0.UnixMilli(), r.results()[1].Alerts[0].ActiveAt)

		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": nil}))
		until(t0, 59)
		got := r.take()
		require.Len(r.t, got, 1)
		assert.False(r.t, got[0].firing())
		assert.Empty(r.t, r.values(`{__name__=~"ALERTS.*|ticks"}`))
		until(t0, 100)
		r.strongReads.Store(0)
		until(t0, 200)
		assert.Zero(r.t, r.strongReads.Load(), "nothing is left running")
	})
}

func TestALargeStateIsRestoredAndAnOversizeOneFails(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Hot, expr: heat, annotations: {says: "` + strings.Repeat("€", 10_000) + `"}`)
		for i := range 200 {
			r.write(plus(t0, 10*(i/100)), 9, "heat", "oven", fmt.Sprint(i))
		}
		r.start()
		demand := func(alerts, length int) Result {
			result := r.results()[0]
			require.Equal(r.t, alerts, len(result.Alerts))
			for _, a := range result.Alerts {
				require.True(r.t, a.Annotations["says"] == strings.Repeat("€", length))
			}
			return result
		}
		until(t0, 5)
		demand(100, 10_000)
		until(t0, 15)
		assert.Contains(r.t, demand(200, shortTextBytes).Error, "passes the limit of 4 MiB")
	})
}

func TestOnlyTheGroupsOfANodeThatLeavesMove(t *testing.T) {
	const clusters = 100
	random := rand.New(rand.NewPCG(1, 1))
	var squares float64
	for range clusters {
		members := []catalog.Member{{Ingest: true}}
		for range 6 {
			members = append(members, catalog.Member{Writer: commit.Writer{Node: commit.NodeID(random.Uint64())}, Query: true})
		}
		shares := map[commit.NodeID]float64{}
		for i := range 6000 {
			id := groupID{byte(i), byte(i >> 8)}
			node := evaluator(members, id)
			if shares[node]++; node != members[6].Node {
				require.Equal(t, node, evaluator(members[:6], id))
			}
		}
		for _, m := range members[1:] {
			off := shares[m.Node] - 1000
			squares += off * off
		}
	}
	// Groups go by the bundle, so a fair draw of these 960 is off by 78 groups. One in 130 has a share that is off by 250.
	assert.Less(t, math.Sqrt(squares/(6*clusters)), 90.0)
}

func TestAnAlertThatCameAndWentWhileItsQueryWasRefusedIsSent(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [30s])', for: 10s`)
		kill := r.start()
		until(t0, 5)
		r.noLogs.Store(true)
		r.log(plus(t0, 65), "oops")
		until(t0, 200)
		assert.Equal(r.t, errDown.Error(), r.results()[0].Error)
		kill()
		r.noLogs.Store(false)
		r.start()
		until(t0, 300)
		got := r.take()
		require.Len(r.t, got, 2)
		assert.Equal(r.t, []time.Time{plus(t0, 80), plus(t0, 100)}, []time.Time{got[1].StartsAt, got[1].EndsAt})
		assert.Empty(r.t, r.results()[0].Error)
		assert.Equal(r.t, []float64{1, 2}, r.values(`count_over_time(ALERTS[1h])`), "pending once, and firing twice")
		assert.Empty(r.t, r.values(`ALERTS`))
	})
}

func TestA400FromSomethingElseThanAlertmanagerIsNoReceipt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.write(plus(t0, 20), 0, "heat")
		r.badProxy.Store(true)
		r.start()
		until(t0, 100)
		r.badProxy.Store(false)
		until(t0, 200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
	})
}

func TestAGroupThatIsDeletedAndSoonLoadedAgainResolvesItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.write(plus(t0, 5), 0, "heat")
		r.start()
		until(t0, 1)
		r.noCommits.Store(true)
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": nil}))
		until(t0, 12)
		r.load(hot)
		until(t0, 19)
		r.noCommits.Store(false)
		until(t0, 50)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
	})
}

func TestEndsThatNobodyTakesAreBounded(t *testing.T) {
	withRig(t, func(r *rig) {
		waiting := Alert{Annotations: map[string]string{"says": strings.Repeat("x", maxEndBytes)}}
		p := &pass{store: store{r}, latest: &Group{}, group: &Group{Tenant: tenant}, contents: contents{state: &state{Resolved: []Alert{waiting}}}}
		result := Result{Alerts: []Alert{{FiredAt: 1}}}
		assert.Equal(r.t, errEndBytes, p.evaluateRule(r.t.Context(), &Rule{Alerting: true, Expr: "heat"}, &result, time.Now().UnixMilli()))
		assert.Len(r.t, result.Alerts, 1)
	})
}
