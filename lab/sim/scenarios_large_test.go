//go:build large

package sim

import "testing"

// Larger clusters take many minutes each, so they are played only with -scenario and -nodes.
func TestLargeScenarios(t *testing.T) {
	playScenarios(t, 12, "zone", "queriers", "overload")
	playScenarios(t, 48, "third", "zone", "queriers")
}
