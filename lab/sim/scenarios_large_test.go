//go:build large

package sim

import "testing"

func TestLargeScenarios(t *testing.T) {
	playScenarios(t, 12, "zone", "queriers", "overload")
	playScenarios(t, 48, "third", "zone", "queriers", "overload")
	playScenarios(t, 260, "third", "overload")
	playScenarios(t, 1000, "third", "overload")
}
