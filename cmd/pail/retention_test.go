package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A script runs `pail retention --tenant "$TENANT" 1d` with the variable unset. The other commands refuse an empty tenant.
func TestAnEmptyTenantDoesNotSetEverybodysRetention(t *testing.T) {
	s := newSite(t)
	s.serve()
	before := s.pail("retention")
	_ = s.command(s.Context(), "retention", "--tenant", "", "1d").Run()
	assert.Equal(t, before, s.pail("retention"))
}

func TestRetentionRefusesNamesThatNoTenantCanHave(t *testing.T) {
	s := newSite(t)
	s.serve()
	before := s.pail("retention")
	for _, flag := range []string{"--tenant=", "--tenant= ", "--tenant=no such/../x"} {
		assert.Error(t, s.command(s.Context(), "retention", flag, "1d").Run(), flag)
	}
	assert.Equal(t, before, s.pail("retention"))
}
