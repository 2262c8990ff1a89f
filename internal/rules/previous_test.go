package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func (r *rig) group(name string) *Group {
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	groups := shelf.Groups()
	return groups[slices.IndexFunc(groups, func(g *Group) bool { return g.Name == name })]
}

// passForEarlierBuild publishes a group's record again as 872a33df would have, after some change.
func (r *rig) passForEarlierBuild(g *Group, change func(*state)) {
	node := r.newRuler().newRunner(g)
	found, err := node.records().read(r.t.Context(), g, "")
	require.NoError(r.t, err)
	found.state.Edition, found.state.Stamp = edition{}, time.Now().UnixMilli()
	found.state.Seq++
	change(found.state)
	found, err = node.records().replace(r.t.Context(), g, found)
	require.NoError(r.t, err)
	require.NoError(r.t, node.publish(r.t.Context(), g, &found))
}

func TestRulesAreNotReorganisedWhileTheEarlierBuildHasAGroup(t *testing.T) {
	const low, high = `{alert: Hot, expr: 'heat{oven="1"} > 5'}`, `{alert: Hot, expr: 'heat{oven="2"} > 5'}`
	slow := func(name, rules string) string { return groupWith(name, 3600, 0, rules) }
	for name, edited := range map[string]string{
		"moved":   ruleFile(slow("h", "{"+hot+"}")),
		"renamed": ruleFile(slow("g", "{alert: Warm, expr: heat > 5}")),
		"split":   ruleFile(slow("g", low), slow("h", high)),
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(slow("g", "{"+hot+"}")))
				kill := r.start()
				until(t0, 5)
				kill()
				r.passForEarlierBuild(r.group("g"), func(*state) {})
				require.ErrorIs(r.t, change(r, r.library, "f", edited), errUpgrading)
				r.edit(ruleFile(slow("g", "{"+hot+", for: 1m}, "+bystander)))
				r.start()
				until(t0, 10)
				r.edit(edited)
			})
		})
	}
}

// beside is the view of a node that shares the groups with one other.
type beside struct {
	alone
	other commit.NodeID
}

func (b beside) Roster() *catalog.Roster {
	return &catalog.Roster{Members: slices.Concat(b.alone.Roster().Members, alone(b.other).Roster().Members)}
}

// A node of 872a33df took the edit, and has the group g. It goes on past the edit, and never says what it has let go of.
func TestANamesakeDoesNotWaitForTheEarlierBuildToDivide(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat", "oven", "2")
		kill := r.start()
		until(t0, 15)
		kill()
		r.take()
		r.edit(ruleFile(groupWith("g", 10, 0, `{alert: Hot, expr: 'heat{oven="1"} > 5'}`), groupWith("h", 10, 0, `{alert: Hot, expr: 'heat{oven!="1"} > 5'}`)))
		until(t0, 21)
		r.passForEarlierBuild(r.group("g"), func(s *state) { s.At, s.Evaluated = plus(t0, 20).UnixMilli(), plus(t0, 20).UnixMilli() })
		node := r.newRuler()
		node.Node = 1
		for other := node.Node + 1; ; other++ {
			node.Members = beside{alone(node.Node), other}
			if all := node.Members.Roster().Members; evaluator(all, r.group("g").id) == other && evaluator(all, r.group("h").id) == node.Node {
				break
			}
		}
		r.write(plus(t0, 20), 9, "heat", "oven", "3")
		r.run(node)
		until(t0, 39)
		assert.True(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.Labels.Get("oven") == "3" }))
	})
}
