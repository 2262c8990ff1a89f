package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryNodeShowsTheLastCommitAfterAnIntervalGrows(t *testing.T) {
	withRig(t, func(r *rig) {
		const file = `groups: [{name: g, interval: %s, rules: [{alert: Hot, expr: heat > 5}]}]`
		shown := func(node *Ruler) []Alert {
			statuses, err := node.Status(r.t.Context(), tenant, func(*Group) bool { return true })
			require.NoError(r.t, err)
			return statuses[0].Results[0].Alerts
		}
		t0, viewer := loadFile(r, fmt.Sprintf(file, "10s")), r.newRuler()
		r.write(plus(t0, 10), 9, "heat")
		r.start()
		until(t0, 5)
		require.Empty(r.t, shown(viewer))
		until(t0, 15)
		require.Equal(r.t, []string{"Hot true"}, r.story())
		next := loadFile(r, fmt.Sprintf(file, "1h"))
		until(next, -1)
		require.Len(r.t, shown(r.newRuler()), 1)
		assert.Len(r.t, shown(viewer), 1, "%s after the alert was committed", time.Since(plus(t0, 10)))
	})
}

// The file gets a new rule and a shorter interval. No node was down.
func TestANewRuleDoesNotFireForTheTimeBeforeItWasLoaded(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1h, rules: [{record: ticks, expr: vector(1)}]}]`)
		r.write(plus(t0, 600), 9, "heat")
		r.write(plus(t0, 700), 0, "heat")
		r.start()
		until(t0, 3000)
		loadFile(r, `groups: [{name: g, interval: 1m, rules: [{record: ticks, expr: vector(1)}, {alert: Hot, expr: heat > 5}]}]`)
		until(t0, 3300)
		assert.Empty(r.t, r.story(), "it was hot 40 minutes before the rule was written")
	})
}

func TestADeletedRuleOfADayStopsFiring(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1d, rules: [{alert: Hot, expr: vector(1)}]}]`)
		r.start()
		until(t0, 5)
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": nil}))
		until(t0, 3600)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "an hour after the file was deleted")
	})
}

func TestAGroupDeletedWhileItsNodeIsDeadIsResolved(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: vector(1)")
		kill := r.start()
		until(t0, 5)
		kill()
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": nil}))
		r.start()
		until(t0, 120)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
		assert.Empty(r.t, r.values("ALERTS"))
	})
}
