//go:build large

package sim

import "testing"

// Those that take many minutes each are in TestLongScenarios.
func TestLargeScenarios(t *testing.T) {
	playScenarios(t, 12, "zone", "overload")
	playScenarios(t, 48, "third", "zone")
}

func TestLargeReplacingEveryQueryNodeMeetsItsTarget(t *testing.T) {
	playScenarios(t, 12, "queriers")
	playScenarios(t, 48, "queriers")
}
