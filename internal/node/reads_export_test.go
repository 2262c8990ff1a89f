package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/internal/export/exporttest"
	"pail/internal/export/samples"
)

const exportPath = "/api/v1/export"

// readExports has pages small enough that each export takes many.
func (d dataset) readExports(r *rig) {
	r.pageBytes.Store(int64(30 * d.lines))
	defer r.pageBytes.Store(0)
	read := func(signal, selector string, want []string, describe func(line []byte) []string) {
		var got []string
		text := r.must(http.MethodGet, exportPath+"?"+form("signal="+signal, "query="+selector), "", nil)
		end := exporttest.Each(r, text, func(_ string, line []byte) { got = append(got, describe(line)...) })
		r.sameInAnyOrder(want, got, "the export of "+signal)
		require.EqualValues(r, len(want), end.Rows)
	}
	var lines, points, spans []string
	for l := range d.eachLine {
		lines = append(lines, l.String())
	}
	read("logs", allLogs, lines, func(line []byte) []string {
		var l struct {
			Stream map[string]string
			Values [1][3]any
		}
		require.NoError(r, json.Unmarshal(line, &l))
		return []string{fmt.Sprint(l.Values[0][0], " ", l.Stream["pod"], " ", l.Values[0][2].(map[string]any)["user"], " ", l.Values[0][1])}
	})
	for n := range d.series * d.samples {
		series, sample := n/d.samples, n%d.samples
		points = append(points, fmt.Sprintln(instanceOf(series), d.timeOf(sample, d.samples).UnixMilli(), valueOf(series, sample)))
	}
	read("metrics", "requests_total", points, func(line []byte) (found []string) {
		var l samples.Line
		require.NoError(r, json.Unmarshal(line, &l))
		for i, at := range l.Timestamps {
			found = append(found, fmt.Sprintln(l.Metric["instance"], at, int64(l.Values[i])))
		}
		return found
	})
	for n := range d.spans {
		spans = append(spans, fmt.Sprintln(traceID(d.span(n).trace), d.span(n).id(), d.span(n).operation()))
	}
	read("traces", "{}", spans, func(line []byte) (found []string) {
		decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		require.NoError(r, err)
		for _, resource := range decoded.ResourceSpans().All() {
			for _, s := range resource.ScopeSpans().At(0).Spans().All() {
				found = append(found, fmt.Sprintln(s.TraceID(), s.SpanID(), s.Name()))
			}
		}
		return found
	})
}
