package rules

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
)

// In each, the last rule takes no replays, and fires for heat.
var auditedRules = map[string]string{
	"itself":       `{alert: A, expr: 'heat > 5 or heat > 2 and on() ALERTS{alertname="A"}'}`,
	"a day":        "{record: a, expr: vector(2)}, {alert: A, for: 1m, expr: 'heat > on() 2 * avg_over_time(a[1d])'}",
	"since when":   `{alert: B, expr: repairs}, {alert: A, expr: 'heat > 5 unless on() ALERTS_FOR_STATE{alertname="B"}'}`,
	"counts up":    "{record: a, expr: '(sum(a) or vector(0)) + 1'}, {alert: A, expr: heat > 5 and on() a}",
	"alerts' past": `{alert: B, expr: vector(1)}, {alert: A, expr: 'heat > 5 and on() count_over_time(ALERTS{alertname="B"}[5m])'}`,
}

func TestARuleThatMayHaveMissedALateAlertShowsAsFailing(t *testing.T) {
	for name, rules := range auditedRules {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
				node := r.newRuler()
				r.run(node)
				until(t0, 700)
				r.giveCause(plus(t0, 101))
				until(t0, 1810)
				assert.Contains(r.t, r.lastResult().Error, "may have missed an alert")
				assert.Positive(r.t, testutil.ToFloat64(node.meters.unreplayed))
				assert.Positive(r.t, testutil.ToFloat64(node.meters.lastMissed))
				assert.False(r.t, slices.Contains(r.story(), "A true"))
				until(t0, 8410)
				assert.Empty(r.t, r.lastResult().Error)
			})
		})
	}
}

func TestAuditsFindNothingIfRowsAreOnTime(t *testing.T) {
	for name, rules := range auditedRules {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
				for _, second := range []int{101, 400, 1000} {
					r.giveCause(plus(t0, second))
				}
				node := r.newRuler()
				r.run(node)
				until(t0, 2410)
				assert.Empty(r.t, r.lastResult().Error)
				assert.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
				assert.EqualValues(r.t, 1, testutil.ToFloat64(node.meters.notReplayed))
				assert.Contains(r.t, r.story(), "A true")
			})
		})
	}
}

func (r *rig) lastResult() Result {
	results := r.results()
	return results[len(results)-1]
}
