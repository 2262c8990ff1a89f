//go:build long

package sim

import "testing"

// `make scenarios` plays these, one at a time, since the largest take 7 GB each.
func TestLongScenarios(t *testing.T) {
	playScenarios(t, 48, "overload")
	playScenarios(t, 260, "third", "overload")
	playScenarios(t, 1000, "third", "overload")
}
