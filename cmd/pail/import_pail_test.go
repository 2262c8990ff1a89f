package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnImportFromAnotherPailKeepsItsSendersApart(t *testing.T) {
	s := newSite(t)
	s.epoch = s.epoch.Add(-time.Hour)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	send := func(node string, first, last time.Duration, edits ...string) {
		var points []point
		for after := first; after <= last; after += time.Minute {
			points = append(points, point{"q", after, 1})
		}
		s.store(node+"/v1/metrics", strings.NewReplacer(edits...).Replace(s.metrics(points...)))
	}
	const name = `{"key":"service.name"`
	process := func(pid int) string {
		return fmt.Sprintf(`{"key":"process.pid","value":{"intValue":%d}},{"key":"service.instance.id","value":{"stringValue":"one"}},%s`, pid, name)
	}
	// The two overlap only in the second window, and from then on they write to both.
	for node, first := range map[string]time.Duration{source: 0, target: 13 * time.Minute} {
		send(node, first, 16*time.Minute, name, process(1))
		send(node, 13*time.Minute+time.Second, 30*time.Minute, name, process(2))
	}
	send(source, 0, 16*time.Minute, name, process(1), "queue_depth", "stuck")
	for _, replica := range []string{`"a"`, `"b"`} {
		send(source, 0, time.Minute, "queue_depth", "up", `"queue"`, `"prometheus_replica"`, `"q"`, replica)
	}
	s.pail("import", source+"/api/v1/read", "--url", target, "--from", s.epoch.Format(time.RFC3339), "--window", "10m")
	for after := 30 * time.Second; after < 30*time.Minute; after += time.Minute {
		assert.Equal(t, s.valuesAt(source, "sum(queue_depth)", after), s.valuesAt(target, "sum(queue_depth)", after), after)
	}
	assert.Equal(t, []float64{1}, s.valuesAt(target, "stuck / queue_depth", 15*time.Minute))
	assert.Equal(t, []float64{1, 1}, s.valuesAt(target, "count by (prometheus_replica) (up)", time.Minute))
}

// recordSenderIDs writes two series that have a sender's id as an ordinary label.
func recordSenderIDs(t *testing.T, s *site, node string, others ...prompb.Label) {
	var write prompb.WriteRequest
	for i, id := range []string{"a", "b"} {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels:  append(slices.Clip(others), prompb.Label{Name: "otel_sender_id", Value: id}),
			Samples: []prompb.Sample{{Timestamp: s.epoch.UnixMilli() + int64(i)*40_000, Value: 1}},
		})
	}
	body, err := write.Marshal()
	require.NoError(t, err)
	got := s.send(node+"/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	require.Equal(t, http.StatusNoContent, got.status, got.body)
}

func TestAnImportCountsSendersOnceBesideRecordedIDs(t *testing.T) {
	var steady []int
	for minute := 20; minute <= 62; minute++ {
		steady = append(steady, minute)
	}
	importAcrossAnEdge(t, steady)
}

func TestAnImportCountsASenderOnceThatResumesAtAWindowsEdge(t *testing.T) {
	importAcrossAnEdge(t, []int{20, 21, 22, 59, 61})
}

// importAcrossAnEdge takes the minutes at which the longer-lived of two senders reports.
func importAcrossAnEdge(t *testing.T, reports []int) {
	s := newSite(t)
	s.epoch = s.epoch.Add(-2 * time.Hour).Truncate(time.Hour)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	recordSenderIDs(t, s, source, prompb.Label{Name: "__name__", Value: "h"}, prompb.Label{Name: "instance", Value: "one"})
	// The two collide only in the first window.
	for pid, minutes := range [][]int{reports, {20, 21, 22}} {
		for _, minute := range minutes {
			s.store(source+"/v1/metrics", fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[
				{"key":"process.pid","value":{"intValue":%d}},{"key":"service.instance.id","value":{"stringValue":"one"}}]},
				"scopeMetrics":[{"metrics":[{"name":"h","gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":1}]}}]}]}]}`,
				1+pid, s.epoch.Add(time.Duration(minute)*time.Minute).UnixNano()))
		}
	}
	s.pail("import", source+"/api/v1/read", "--url", target, "--from", s.epoch.Format(time.RFC3339), "--window", "1h")
	for after, want := range map[time.Duration]float64{time.Minute: 2, 21 * time.Minute: 2, 62 * time.Minute: 1} {
		assert.Equal(t, []float64{want}, s.valuesAt(target, "sum(h)", after), after)
	}
}

func TestAnImportKeepsASendersIDThatARuleHasRecorded(t *testing.T) {
	s := newSite(t)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	recordSenderIDs(t, s, source, prompb.Label{Name: "__name__", Value: "recorded"})
	s.pail("import", source+"/api/v1/read", "--url", target, "--from", s.epoch.Format(time.RFC3339))
	assert.Equal(t, []float64{1, 1}, s.valuesAt(target, "recorded", time.Minute))
}

func TestAnImportKeepsTheSendersThatHadASeriesByTurns(t *testing.T) {
	s := newSite(t)
	s.epoch = s.epoch.Add(-time.Hour)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	for pid, failed := range []time.Duration{time.Minute, 20 * time.Minute} {
		const name = `{"key":"service.name"`
		process := fmt.Sprintf(`{"key":"process.pid","value":{"intValue":%d}},{"key":"service.instance.id","value":{"stringValue":"one"}},%s`, 1+pid, name)
		s.store(source+"/v1/metrics", strings.Replace(s.metrics(point{"q", time.Minute, 1}, point{"q", 20 * time.Minute, 1}), name, process, 1))
		s.store(source+"/v1/metrics", strings.NewReplacer(name, process, "queue_depth", "stuck").Replace(s.metrics(point{"q", failed, 1})))
	}
	s.pail("import", source+"/api/v1/read", "--url", target, "--from", s.epoch.Format(time.RFC3339))
	assert.Equal(t, s.valuesAt(source, "stuck / queue_depth", time.Minute), s.valuesAt(target, "stuck / queue_depth", time.Minute))
}

func TestAnImportFromAnotherPailSelectsByAScope(t *testing.T) {
	s := newSite(t)
	source, target := s.serve("--bucket", "file://"+t.TempDir()), s.serve()
	for i, scope := range []string{"wanted", "other"} {
		s.store(source+"/v1/metrics", fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"scope":{"name":%q},
			"metrics":[{"name":"h","gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":%d}]}}]}]}]}`, scope, s.epoch.UnixNano(), 1+i))
	}
	s.pail("import", source+"/api/v1/read", "--url", target, "--from", s.epoch.Format(time.RFC3339), "--match", `{otel_scope_name="wanted"}`)
	assert.Equal(t, []float64{1}, s.valuesAt(target, "h", time.Second))
	assert.Equal(t, []float64{1}, s.valuesAt(target, `h{otel_scope_name="wanted"}`, time.Second))
}
