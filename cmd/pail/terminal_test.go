package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"unicode/utf16"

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

// YAML has no control characters, but in UTF-16 the bytes of others can spell them.
func TestARuleFileIsShownWithoutControlCharacters(t *testing.T) {
	s := newSite(t)
	s.serve()
	const file = "groups: [{name: a, rules: [{alert: A, expr: up == 0}]}]\n# \u1b5b\u324a\u5b1b\r#\u0085#\r\n#"
	const want = "groups: [{name: a, rules: [{alert: A, expr: up == 0}]}]\n# \u1b5b\u324a\u5b1b\n#\n#\r\n#"
	for _, order := range []binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian} {
		var text []byte
		for _, unit := range utf16.Encode([]rune("\ufeff" + file)) {
			text = order.AppendUint16(text, unit)
		}
		path := filepath.Join(t.TempDir(), "f.yaml")
		require.NoError(t, os.WriteFile(path, text, 0o600))
		s.pail("rules", "load", path)
		require.Equal(t, want, s.pail("rules", "show", "f.yaml"))
	}
}
