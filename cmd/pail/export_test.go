package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnExportIsImportedOnceFromAFileOrAPipeAndNeverInPart(t *testing.T) {
	s := newSite(t)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	s.writeAll(source, "moved")
	s.writeAll(source, "foreign", "X-Scope-OrgID", "other")
	file := filepath.Join(t.TempDir(), "export.jsonl")
	for signal, imported := range map[string]string{"--metrics": "Imported 1 samples.", "--logs": "Imported 2 lines.", "--traces": "Imported 2 spans."} {
		text := s.pail("export", signal, "{}", "--url", source)
		assert.NotContains(t, text, "foreign")

		require.NoError(t, os.WriteFile(file, []byte(text[:strings.LastIndex(text, "\n")]), 0o600))
		assert.Contains(t, s.refused("import", file, "--url", target), "cut short")
		assert.NotContains(t, s.pail("export", signal, "{}", "--url", target), "moved")

		inLastRow := strings.LastIndex(text, "\n") - 1
		require.NoError(t, os.WriteFile(file, []byte(text[:inLastRow]+"\n"+text[inLastRow:]), 0o600))
		assert.Contains(t, s.refused("import", file, "--url", target), "nothing is imported")

		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		assert.Contains(t, s.refused("import", file, "--url", target, "--match", "up"), "--match cannot be given")
		assert.Equal(t, imported, s.pail("import", file, "--url", target))
		piped := s.command(t.Context(), "import", "-", "--url", target)
		piped.Stdin = strings.NewReader(text)
		require.NoError(t, piped.Run())
		assert.Equal(t, text, s.pail("export", signal, "{}", "--url", target))

		at := s.epoch.Format(time.RFC3339)
		assert.NotContains(t, s.pail("export", signal, "{}", "--url", source, "--to", at), "moved")
		assert.Equal(t, text, s.pail("export", signal, "{}", "--url", source, "--from", at))
	}
}

func TestAWrongExportIsToldWhy(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	for why, args := range map[string][]string{
		"missing flags":              {},
		"can't be used together":     {"--logs", "{}", "--traces", "{}"},
		"needs a selector":           {"--logs", ""},
		"takes a selector":           {"--metrics", "rate(up[5m])"},
		"not a metric query":         {"--logs", `rate({a="b"}[5m])`},
		"as they are stored":         {"--logs", `{a="b"} | line_format "x"`},
		"conditions on single spans": {"--traces", "{} >> {}"},
		"neither like":               {"--logs", "{}", "--from", "yesterday"},
		"before --to":                {"--logs", "{}", "--from", "2026-01-02", "--to", "2026-01-01"},
		"token":                      {"--logs", "{}", "--token", "nonsense"},
		"several tenants":            {"--logs", "{}", "--tenant", "a|b"},
	} {
		assert.Contains(t, s.refused(append([]string{"export", "--url", node}, args...)...), why)
	}
	assert.Contains(t, s.refused("logs", "{}", "--url", node, "--limit", "100001"), "pail export")
}

func TestEveryReadingCommandTakesAToken(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	tokens := strings.Join(s.writeAll(node, "fresh"), ",")
	for _, args := range [][]string{{"query", "queue_depth"}, {"logs", "{}"}, {"trace", traceID}, {"traces", "{}"}, {"export", "--logs", "{}"}} {
		assert.Contains(t, s.pail(append(args, "--url", node, "--token", tokens)...), "fresh")
		assert.Contains(t, s.refused(append(args, "--url", node, "--token", "nonsense")...), "token")
	}
	assert.Contains(t, s.refused("logs", "{}", "--follow", "--url", node, "--token", "nonsense"), "token")
}
