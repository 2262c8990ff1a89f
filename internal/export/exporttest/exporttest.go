// Package exporttest reads exports in tests.
package exporttest

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/export"
	"pail/internal/export/samples"
)

// Each visits the lines with rows of an export, which must be whole.
func Each(t testing.TB, text []byte, visit func(signal string, line []byte)) export.End {
	t.Helper()
	end, err := export.Read(bytes.NewReader(text), func(h export.Header, line []byte, hasRows bool) error {
		if hasRows {
			visit(h.Signal, line)
		}
		return nil
	})
	require.NoError(t, err)
	return end
}

// Rows lists each row with all that is said of it, sorted, however the rows were put in lines.
func Rows(t testing.TB, text []byte) (rows []string) {
	t.Helper()
	add := func(parts ...any) {
		row, err := json.Marshal(parts)
		require.NoError(t, err)
		rows = append(rows, string(row))
	}
	Each(t, text, func(signal string, line []byte) {
		switch signal {
		case "logs":
			rows = append(rows, string(line))
		case "traces":
			var all struct {
				ResourceSpans []struct {
					Resource   any
					ScopeSpans []struct {
						Scope any
						Spans []json.RawMessage
					}
				}
			}
			require.NoError(t, json.Unmarshal(line, &all))
			for _, resource := range all.ResourceSpans {
				for _, scope := range resource.ScopeSpans {
					for _, s := range scope.Spans {
						add(resource.Resource, scope.Scope, s)
					}
				}
			}
		default:
			var l samples.Line
			require.NoError(t, json.Unmarshal(line, &l))
			for i, at := range l.Timestamps {
				add(l.Metric, l.Sender, at, samples.Number(l.Values[i]))
			}
			for _, p := range l.Points {
				add(l.Metric, l.Sender, p)
			}
			for _, e := range l.Exemplars {
				add(l.Metric, l.Sender, "exemplar", e)
			}
			if l.Metadata != nil {
				add(l.Metadata)
			}
		}
	})
	slices.Sort(rows)
	return rows
}
