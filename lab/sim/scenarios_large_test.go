//go:build large

package sim

import (
	"testing"

	"pail/lab/known"
)

// Those that take many minutes each are in TestLongScenarios.
func TestLargeScenarios(t *testing.T) {
	playScenarios(t, 12, "zone", "overload")
	playScenarios(t, 48, "third", "zone")
}

func TestLargeReplacingEveryQueryNodeMeetsItsTarget(t *testing.T) {
	playScenarios(t, 12, "queriers")
	playScenarios(t, 48, "queriers")
}

func TestLargeBugASilentZoneKeepsTheP99Within600ms(t *testing.T) {
	if known.Flaky(t, "TES-15", `the worst p99 was`) {
		return
	}
	playScenario(t, Scenario{Name: "zone", Nodes: 48, Silent: true, Seed: *firstSeed})
}
