package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pushLines sends lines to a stream whose label app has this value.
func (s *site) pushLines(node, app string, lines []string) {
	var values [][2]string
	for i, line := range lines {
		values = append(values, [2]string{fmt.Sprint(s.epoch.UnixNano() - int64(i+1)), line})
	}
	body, err := json.Marshal(map[string]any{"streams": []any{map[string]any{"stream": map[string]string{"app": app}, "values": values}}})
	require.NoError(s, err)
	require.Equal(s, http.StatusNoContent, s.send(node+"/loki/api/v1/push", string(body)).status)
}

// No panic can be caught when memory runs out, nor a library's loop be stopped, so these must be refused beforehand.
func TestWhatIsMadeOfLinesAndQueriesIsBounded(t *testing.T) {
	s := newSite(t)
	node, times := s.smallNode(), strings.Repeat
	var members, pairs, nested []string
	for i := range 900 {
		members = append(members, fmt.Sprintf(`"%d":1`, i))
		pairs = append(pairs, fmt.Sprintf("%c%c=1", 'a'+i/26%26, 'a'+i%26))
	}
	for i := range 20 {
		nested = append(nested, fmt.Sprintf(`{"%d%s":{%s}}`, i, times("k", 10_000), strings.Join(members, ",")))
	}
	s.pushLines(node, "nested", nested)
	s.pushLines(node, "pairs", slices.Repeat([]string{strings.Join(pairs[:500], " ")}, 400))

	const loki, memory = "/loki/api/v1/", "memory limit of 16 MiB"
	format := func(template string) string { return `{app="nested"} | line_format "` + template + `"` }
	for name, c := range map[string]struct{ path, query, limit string }{
		"long names of fields": {loki + "detected_fields", `{app="nested"}`, memory},
		"many short labels":    {loki + "query_range", `{app="pairs"} | logfmt`, memory},
		"nested loops":         {loki + "query_range", format(times("{{range 1}}", 500) + times("{{end}}", 500)), "nested loops"},
		"exact products":       {loki + "query_range", format("{{mulf" + times(" 1e308", 500) + "}}"), "work in templates"},
		"formatting":           {"/api/v1/format_query", times("abs(", 200) + `up{a="` + times("x", 50_000) + `"}` + times(")", 200), "work to format"},
	} {
		form := url.Values{"query": {c.query}, "limit": {"1000"}}
		if strings.HasPrefix(c.path, loki) {
			form.Set("since", "24h")
		}
		got := s.sendForm(node+c.path, form)
		assert.Equal(t, 4, got.status/100, name)
		assert.Contains(t, got.body[:min(len(got.body), 500)], c.limit, name)
	}

	for limit, file := range map[string]string{
		"memory for decoding": "groups: [" + times("1,", 200_000) + "]",
		"KiB for a template":  `groups: [{name: a, rules: [{alert: a, expr: up, labels: {a: "` + times("{{if 1}}", 5000) + times("{{end}}", 5000) + `"}}]}]`,
	} {
		request, err := http.NewRequest(http.MethodPut, node+"/api/v1/rules/files/a", strings.NewReader(file))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		var body struct{ Error string }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		require.NoError(t, response.Body.Close())
		assert.Contains(t, body.Error[:min(len(body.Error), 500)], limit)
	}
}
