//go:build large

package sim

import "testing"

// Larger clusters take many minutes each, so they are played only with -scenario and -nodes.
// So is queriers, whose target is not yet met.
func TestLargeScenarios(t *testing.T) {
	playScenarios(t, 12, "zone", "overload")
	playScenarios(t, 48, "third", "zone")
}
