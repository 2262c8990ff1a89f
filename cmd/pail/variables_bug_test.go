package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugApplyIsAVariableToo(t *testing.T) {
	if known.Bug(t, "W106", `does not contain "\$?PAIL_APPLY`) {
		return
	}
	require.Contains(t, newSite(t).pail("repair", "--help"), "PAIL_APPLY")
}
