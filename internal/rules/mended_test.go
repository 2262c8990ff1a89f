package rules

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// The cause lasts for less than the rule's for on either side of the move.
func TestALateCauseThatSpansAMoveFires(t *testing.T) {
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

func TestManyValuesSilenceNoOtherAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverflow)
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

func TestARelabelledMoveToAShorterOffsetSkipsNoRows(t *testing.T) {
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

func TestALabelWithAHigherOffsetLeavesNoHole(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(0, "{record: a, expr: vector(1)}"))
		r.start()
		until(t0, 31)
		r.edit(withOffset(60, "{record: a, expr: vector(1), labels: {team: bakery}}"))
		until(t0, 60)
		assert.Len(r.t, r.values("a"), 1)
	})
}

func TestNamesakesThatAreEditedAndSwappedKeepTheirTimers(t *testing.T) {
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

func TestAnEndIsSentAfterAlertmanagerWasDownForADay(t *testing.T) {
	o, now := newOutbox(1), time.UnixMilli(0).Add(30*time.Hour)
	s := &state{Resolved: []Alert{{FiredAt: 1, ToldAt: 1, ResolvedAt: 2, EndInDoubt: true}}}
	o.note(&pass{contents: contents{state: s}, now: now.UnixMilli()}, true)
	assert.Len(t, s.Resolved, 1)
}

// The bills come a minute late.
func TestANewRuleWithItsNameDoesNotHurryARemovedRule(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(120, "{alert: Down, expr: 'absent_over_time(bills[30s])'}"))
		for s := -200; s < 40; s += 10 {
			r.write(plus(t0, s), 1, "bills")
		}
		r.start()
		until(t0, 101)
		r.edit(ruleFile(groupWith("h", 10, 0, "{alert: Down, expr: up == 0, labels: {team: shop}}")))
		until(t0, 300)
		assert.Empty(r.t, r.story())
	})
}

func TestAFloodResolvesNoAlertWhoseValuesWereCut(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: heat > 5, annotations: {says: '" + strings.Repeat("{{ $labels.oven }}", 10) + strings.Repeat("x", 10_000) + "'}")
		for oven := range 500 {
			r.write(plus(t0, 10*min(oven/150, 1)), 9, "heat", "oven", fmt.Sprint(oven, strings.Repeat("x", 2000)))
		}
		r.start()
		until(t0, 100)
		got := r.take()
		assert.NotEmpty(r.t, got)
		assert.Zero(r.t, len(slices.DeleteFunc(got, sent.firing)))
	})
}

// Nothing tells which of the new rules with its expression is the old one.
func TestARenamedMoveToAShorterOffsetSkipsNoRowsBesideRulesWithItsExpression(t *testing.T) {
	const renamed, other = "{alert: Warm, expr: heat > 5}", "{alert: Other, for: 1h, expr: heat > 5}"
	for name, edited := range map[string]string{
		"first":        ruleFile(groupWith("h", 10, 0, renamed), groupWith("i", 10, 60, other)),
		"last":         ruleFile(groupWith("h", 10, 60, other), groupWith("i", 10, 0, renamed)),
		"name retaken": ruleFile(groupWith("h", 10, 0, renamed), groupWith("i", 10, 60, "{alert: Hot, expr: up == 0, labels: {a: b}}")),
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, withOffset(60, "{"+hot+"}"))
				r.heat("1", plus(t0, 55), plus(t0, 85))
				r.start()
				until(t0, 101)
				r.edit(edited)
				until(t0, 300)
				assert.Equal(r.t, 1, episodesIn(r.take()))
			})
		})
	}
}

// Oven 2 had kept the mean down, and no row is late.
func TestAnEditKeepsTheMarkOfADeletion(t *testing.T) {
	mean := func(parts, more string) string {
		return fmt.Sprintf(`{alert: Hot, expr: 'avg by (p) (heat{p=~"%s"}) > 5'%s}`, parts, more)
	}
	for name, edited := range map[string]string{
		"moved":      ruleFile(groupWith("h", 2, 0, mean("a|b", ""))),
		"relabelled": ruleFile(groupWith("h", 2, 0, mean("a|b", ", labels: {a: b}"))),
		"split":      ruleFile(groupWith("g", 2, 0, mean("a", "")), groupWith("h", 2, 0, mean("b", ""))),
	} {
		for _, after := range []int{0, 15} {
			t.Run(fmt.Sprint(name, after), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, ruleFile(groupWith("g", 2, 0, mean("a|b", ""))))
					bake := func() {
						r.write(plus(t0, 6), 9, "heat", "oven", "1", "p", "b")
						r.write(plus(t0, 20), 0, "heat", "oven", "1", "p", "b")
					}
					bake()
					r.write(t0, 0, "heat", "oven", "2", "p", "b")
					change := r.startDeleting()
					until(t0, 33)
					r.forget(signal.Metrics)
					bake()
					change(func(ds *catalog.Deletions) {
						ds.Add(deletionOf(signal.Metrics, `heat{oven="2"}`, math.MinInt64, math.MaxInt64))
					})
					until(t0, 33+after)
					r.edit(edited)
					until(t0, 200)
					assert.Equal(r.t, []string{doubtDeleted}, doubtsOf(r.take()))
				})
			})
		}
	}
}

// snapshot returns a function that puts the present rules and records back, and drops all state lines.
func (r *rig) snapshot() (putBack func()) {
	ctx, objects := r.t.Context(), map[string][]byte{}
	entries, err := r.client.ListAll(ctx, "rules/", "")
	require.NoError(r.t, err)
	for _, e := range entries {
		object, err := r.client.Get(ctx, e.Key, bucket.GetOptions{})
		require.NoError(r.t, err)
		objects[e.Key] = object.Data
	}
	return func() {
		r.forget(signal.Logs)
		for key, data := range objects {
			_, err := r.client.Put(ctx, key, data, bucket.Condition{})
			require.NoError(r.t, err)
		}
	}
}

func TestARestoreThatUndoesARenameEndsNoAlertThatStillFires(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 280))
		r.start()
		until(t0, 15)
		putBack := r.snapshot()
		r.edit(ruleFile(groupWith("h", 10, 0, "{"+hot+"}")))
		until(t0, 51)
		putBack()
		until(t0, 270)
		assert.Equal(r.t, []string{"Hot true"}, slices.Compact(r.story()))
		until(t0, 400)
		assert.Contains(r.t, r.story(), "Hot false")
	})
}

// No node runs from before the deletion until after an edit, a day later.
func TestAGroupThatWasDeletedADayAgoResolvesItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: vector(1)")
		kill := r.start()
		until(t0, 15)
		kill()
		require.NoError(r.t, change(r, r.library, "f", ""))
		time.Sleep(keepDeletedFor + time.Hour)
		loadFile(r, ruleFile(groupWith("h", 10, 0, bystander)))
		r.start()
		time.Sleep(10 * time.Minute)
		assert.Contains(r.t, r.story(), "Hot false")
	})
}

func TestAGroupWithAnotherTenantsIDReadsNoStateOfTheFirstVersion(t *testing.T) {
	withRig(t, func(r *rig) {
		twin := namedGroup("evil", "f", twinName)
		twin.Interval, twin.created = time.Minute, time.Now().UnixMilli()
		r.storeAsFirstVersion("acme", "alerts.yaml", "groups: [{name: api, interval: 10s, rules: [{alert: Down, expr: vector(1)}]}]")
		r.reveal()
		found, err := store{r}.latest(r.t.Context(), twin, new(state))
		require.NoError(r.t, err)
		assert.Empty(r.t, found.firing())
	})
}

func TestManyShortValuesSilenceNoOtherAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: heat > 5, annotations: {says: " + strings.Repeat("x", 10_000) + "}")
		for oven := range 500 {
			r.write(t0, 9, "heat", "oven", fmt.Sprint(oven))
		}
		r.write(t0, 9, "heat", "by", "quick", "oven", "main")
		r.start()
		until(t0, 5)
		assert.True(r.t, slices.ContainsFunc(r.take(), isOfQuick))
	})
}

// playUpgradedPair has an alert that has fired for one server of a pair, under a build that showed each.
func playUpgradedPair(r *rig) []sent {
	at := r.storeAsFirstVersion(tenant, "f", "groups: [{name: g, interval: 10s, rules: [{alert: Hot, expr: heat > 5, for: 1h}]}]", "__replica__", "a")
	r.write(at, 9, "heat", "__replica__", "a")
	r.start()
	until(at, 100)
	return r.take()
}

func TestAnAlertOfAPairKeepsItsTimerAcrossTheUpgrade(t *testing.T) {
	withRig(t, func(r *rig) {
		assert.True(r.t, slices.ContainsFunc(playUpgradedPair(r), func(s sent) bool { return s.firing() && !s.Labels.Has("__replica__") }))
	})
}

func TestASlowNodeIsTheLastChoiceForAGroup(t *testing.T) {
	members := []catalog.Member{{Query: true, SlowSince: 1}, {Query: true}}
	members[0].Node, members[1].Node = 1, 2
	for i := range 20 {
		assert.Equal(t, members[1].Node, evaluator(members, namedGroup(tenant, "f", fmt.Sprint(i)).id))
	}
}

// The store keeps rows for an hour, and so drops the line of the last evaluation.
func TestAnAlertIsShownThoughItsIntervalIsLongerThanTheRetention(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 7200, 0, "{alert: Hot, expr: vector(1)}")))
		node, checkpoint := r.newRuler(), new(atomic.Pointer[catalog.Checkpoint])
		checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Default: time.Hour}})
		node.Members = repaired{node.Members, checkpoint}
		r.run(node)
		until(t0, 1000)
		r.forget(signal.Logs)
		until(t0, 3600)
		assert.Len(r.t, r.results()[0].Alerts, 1)
	})
}

func TestAFailingRuleIsCountedBetweenItsEvaluations(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := loadFile(r, ruleFile(groupWith("g", 3600, 0, "{alert: Hot, expr: heat, labels: {oven: any}}")))
		r.write(t0, 9, "heat", "oven", "1")
		r.write(t0, 9, "heat", "oven", "2")
		node := r.newRuler()
		r.run(node)
		until(t0, 1800)
		assert.EqualValues(r.t, 1, testutil.ToFloat64(node.meters.failing))
		until(t0, 3610)
		assert.Zero(r.t, testutil.ToFloat64(node.meters.failing))
	})
}

func TestALateRowFromBeforeAnUpgradeFromABuildWithoutReplaysFires(t *testing.T) {
	withRig(t, func(r *rig) {
		at := r.storeAsFirstVersion(tenant, "f", "groups: [{name: g, interval: 10m, rules: [{"+hot+"}]}]")
		r.start()
		until(at, 10)
		r.heat("1", plus(at, -1), plus(at, 1))
		until(at, 1500)
		assert.True(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.Labels.Has("oven") }))
	})
}
