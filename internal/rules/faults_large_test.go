//go:build large

package rules

import "testing"

func TestFaultsChangeNothingWithManyRuleFiles(t *testing.T) { sameWithFaults(t, 100, 200, false) }

func TestFaultsChangeNothingWithManyEditedRuleFiles(t *testing.T) { sameWithFaults(t, 100, 100, true) }
