package rules

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

func TestANodeWithoutAnAlertmanagerLeavesGroupsToThoseThatHaveOne(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups:\n"+numbered(20, "- {name: g#, interval: 10s, rules: [{alert: A#, expr: vector(1)}]}\n"))
		nodes := r.ranked(2)
		nodes[0].Alertmanagers = nil
		members := nodes[0].Members.Roster().Members
		members[slices.IndexFunc(members, func(m catalog.Member) bool { return m.Node == nodes[0].Node })].Silent = true
		r.run(nodes[0])
		r.run(nodes[1])
		until(t0, 11)
		assert.Equal(r.t, 20, episodesIn(r.take()))
	})
}

func TestAnAlertThatCameAndWentWhileNoNodeHadAnAlertmanagerIsSent(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", plus(t0, 60), plus(t0, 120))
		kill := r.start()
		until(t0, 15)
		kill()
		kill = r.startFor()
		until(t0, 900)
		kill()
		r.start()
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

func TestARuleWhoseAlertIsRejectedShowsAsFailing(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonRejected)
		t0 := r.load("alert: A, expr: vector(1)", "alert: Dotted, expr: heat > 5, labels: {in.valid: x}", "alert: Z, expr: vector(1)")
		r.heat("1", t0, plus(t0, 100))
		r.start()
		until(t0, 15)
		assert.Equal(r.t, 2, episodesIn(r.take()))
		results := r.results()
		assert.Empty(r.t, results[0].Error+results[2].Error)
		assert.Contains(r.t, results[1].Error, "Alertmanager has rejected")
		assert.NotContains(r.t, results[1].Error, "http://")
		until(t0, 1200)
		assert.Empty(r.t, r.results()[1].Error)
	})
}

func TestAnAlertGoesOnWhenItsGroupIsRenamed(t *testing.T) {
	withRig(t, func(r *rig) {
		const file = "groups: [{name: %s, interval: 10s, rules: [{alert: Hot, expr: heat > 5, for: 1m}]}]"
		t0 := loadFile(r, fmt.Sprintf(file, "g"))
		r.heat("1", t0, plus(t0, 200))
		r.start()
		for i, name := range []string{"h", "i", "g"} {
			until(t0, 31+50*i)
			r.edit(fmt.Sprintf(file, name))
		}
		until(t0, 900)
		got := r.take()
		require.Equal(r.t, 1, episodesIn(got))
		assert.WithinRange(r.t, got[0].StartsAt, plus(t0, 60), plus(t0, 70))
		assert.Equal(r.t, len(got)-1, slices.IndexFunc(got, func(s sent) bool { return !s.firing() }))
	})
}
