package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	o.note(s, now, true)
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
