package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRulesCommandsPrintNoControlCharacters(t *testing.T) {
	s := newSite(t)
	s.serve()
	path := filepath.Join(t.TempDir(), "f.yaml")
	const file = `{"groups": [{"name": "\e]0;title\a\e[2J\u009b", "rules": [{"alert": "A", "expr": "up == 0"}]}]}`
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
	for _, output := range []string{s.pail("rules", "load", path), s.pail("rules", "list")} {
		require.Contains(t, output, `\x1b]0;title\a\x1b[2J\u009b`)
	}
	require.Contains(t, s.refused("rules", "show", "\x1b[2J"), `named \x1b[2J`)
}
