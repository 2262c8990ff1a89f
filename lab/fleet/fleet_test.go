package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

var testStart = time.Unix(1_800_000_000, 0)

// tally counts what a fleet of scale 0.01 sends in 15 seconds, as read by the protocols' own decoders.
type tally struct {
	rows, late, bytes float64
	byService         map[string]float64
}

func (c *tally) add(service string, at, due time.Time) {
	c.rows++
	c.byService[service]++
	if due.Sub(at) > time.Minute {
		c.late++
	}
}

func survey(t *testing.T, f *Fleet, s Signal, perSecond float64, decode func(*tally, []byte, time.Time)) *tally {
	c, claimed := &tally{byService: map[string]float64{}}, 0
	for i := range f.Hosts() * scrapeSeconds {
		w := Write{s, i % f.Hosts(), i / f.Hosts()}
		body, rows := f.Append(nil, w)
		decode(c, body, f.Due(w))
		c.bytes, claimed = c.bytes+float64(len(body)), claimed+rows
	}
	assert.EqualValues(t, claimed, c.rows)
	assert.InEpsilon(t, perSecond, c.rows/scrapeSeconds, 0.04)
	assert.InDelta(t, 0.01, c.late/c.rows, 0.004)
	assert.Greater(t, c.byService[f.ServiceName(0)]+c.byService[f.ServiceName(1)]+c.byService[f.ServiceName(2)], c.rows/2)
	t.Logf("%s: %.0f rows/s, %.0f bytes a row", s, c.rows/scrapeSeconds, c.bytes/c.rows)
	return c
}

func serviceOf(r pcommon.Resource) string {
	name, _ := r.Attributes().Get("service.name")
	return name.Str()
}

func TestMetricsMatchTheSpecification(t *testing.T) {
	names, seen, labels := map[string]bool{}, map[string]bool{}, 0.0
	c := survey(t, New(Config{Scale: 0.01, Seed: 1, Start: testStart}), Metrics, 40_000, func(c *tally, body []byte, due time.Time) {
		var req prompb.WriteRequest
		require.NoError(t, req.Unmarshal(body))
		for _, ts := range req.Timeseries {
			if !slices.IsSortedFunc(ts.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) }) {
				t.Fatal("unsorted labels", ts.Labels)
			}
			job, id := "", []byte{}
			for _, l := range ts.Labels {
				if id = append(id, l.Value...); l.Name == "job" {
					job = l.Value
				}
			}
			at := time.UnixMilli(ts.Samples[0].Timestamp)
			if at.Equal(due) && seen[string(id)] {
				t.Fatal("series sent twice in one interval", ts.Labels)
			}
			seen[string(id)] = seen[string(id)] || at.Equal(due)
			names[ts.Labels[0].Value], labels = true, labels+float64(len(ts.Labels))
			c.add(job, at, due)
		}
	})
	assert.InDelta(t, 10, labels/c.rows, 0.6)
	assert.Greater(t, len(names), 250)
	assert.Len(t, c.byService, 300)
}

func decodeLines(t *testing.T) func(*tally, []byte, time.Time) {
	return func(c *tally, body []byte, due time.Time) {
		logs, err := new(plog.ProtoUnmarshaler).UnmarshalLogs(body)
		require.NoError(t, err)
		for _, r := range logs.ResourceLogs().All() {
			for _, line := range r.ScopeLogs().At(0).LogRecords().All() {
				c.add(serviceOf(r.Resource()), line.Timestamp().AsTime(), due)
			}
		}
	}
}

func TestLogsMatchTheSpecification(t *testing.T) {
	c := survey(t, New(Config{Scale: 0.01, Seed: 2, Start: testStart}), Logs, 15_000, decodeLines(t))
	assert.InEpsilon(t, 300, c.bytes/c.rows, 0.1)
	f := New(Config{Scale: 0.01, Seed: 2, Start: testStart, HotService: true})
	c = survey(t, f, Logs, 15_000, decodeLines(t))
	assert.InDelta(t, 0.5, c.byService[f.ServiceName(0)]/c.rows, 0.02)
}

func TestSpansMatchTheSpecification(t *testing.T) {
	f := New(Config{Scale: 0.01, Seed: 3, Start: testStart})
	c := survey(t, f, Traces, 4_000, func(c *tally, body []byte, due time.Time) {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		require.NoError(t, err)
		for _, r := range traces.ResourceSpans().All() {
			for _, span := range r.ScopeSpans().At(0).Spans().All() {
				require.False(t, span.EndTimestamp().AsTime().After(due))
				c.add(serviceOf(r.Resource()), span.StartTimestamp().AsTime(), due)
			}
		}
	})
	assert.InEpsilon(t, 500, c.bytes/c.rows, 0.1)
	for _, fl := range f.flows {
		require.NotSame(t, fl.hops[0].in.host, fl.hops[1].in.host)
	}
}

func TestCountersRiseAndPodsAreReplaced(t *testing.T) {
	f := New(Config{Scale: 0.1, Seed: 4, Start: testStart})
	replaced, total, names := 0.0, 0.0, map[string]bool{}
	for _, s := range f.services {
		names[s.name] = true
		for _, in := range s.instances {
			before, _ := in.pod(0)
			if after, _ := in.pod(600); in.podName(before) != in.podName(after) {
				replaced += float64(s.series)
			}
			total += float64(s.series)
		}
	}
	assert.Len(t, names, 3000)
	assert.InEpsilon(t, 6e6, total, 0.01)
	assert.InDelta(t, 0.01, replaced/total/10, 0.002)
	in := f.services[0].instances[0]
	for _, fam := range in.service.families {
		for second := -in.age; fam.shape <= histogram && second+scrapeSeconds < podSeconds-in.age; second += scrapeSeconds {
			next := in.appendValues(nil, fam, second+scrapeSeconds)
			for i, value := range in.appendValues(nil, fam, second) {
				if next[i] < value {
					t.Fatalf("%s falls from %v to %v", fam.name, value, next[i])
				}
			}
		}
	}
}

func TestRequestsDependOnlyOnTheConfiguration(t *testing.T) {
	build := func(seed uint64, s Signal) []byte {
		return New(Config{Scale: 0.001, Seed: seed, Start: testStart}).Request(Write{s, 3, 20}).Body
	}
	for _, s := range Signals {
		assert.Equal(t, build(1, s), build(1, s))
		assert.NotEqual(t, build(1, s), build(2, s))
	}
}

func BenchmarkRequest(b *testing.B) {
	f := New(Config{Scale: 0.1, Seed: 1, Start: testStart})
	for _, s := range Signals {
		b.Run(s.String(), func(b *testing.B) {
			i, sent := 0, 0
			for ; b.Loop(); i++ {
				sent += len(f.Request(Write{s, i % f.Hosts(), i / f.Hosts()}).Body)
			}
			b.ReportMetric(float64(sent/i), "sent-bytes/op")
			b.ReportMetric(b.Elapsed().Seconds()/float64(i)*float64(f.Hosts()), "cores-at-0.1")
		})
	}
}

func TestTheDemosErrorLinesLeadToFailedSpans(t *testing.T) {
	f := New(Config{Scale: 0.0005, Seed: 4, Start: testStart, LinkErrors: true})
	failed := map[pcommon.SpanID]bool{}
	var named []pcommon.SpanID
	for i := range f.Hosts() * (60 + lateSeconds) {
		host, second := i%f.Hosts(), i/f.Hosts()
		body, _ := f.Append(nil, Write{Traces, host, second})
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		require.NoError(t, err)
		for _, r := range traces.ResourceSpans().All() {
			for _, span := range r.ScopeSpans().At(0).Spans().All() {
				failed[span.SpanID()] = span.Status().Code() == ptrace.StatusCodeError
			}
		}
		if second >= 60 { // the spans of later lines may not have been sent by the end
			continue
		}
		body, _ = f.Append(nil, Write{Logs, host, second})
		logs, err := new(plog.ProtoUnmarshaler).UnmarshalLogs(body)
		require.NoError(t, err)
		for _, r := range logs.ResourceLogs().All() {
			for _, line := range r.ScopeLogs().At(0).LogRecords().All() {
				if line.SeverityNumber() >= plog.SeverityNumberError && !line.SpanID().IsEmpty() {
					named = append(named, line.SpanID())
				}
			}
		}
	}
	require.Greater(t, len(named), 20)
	for _, id := range named {
		require.True(t, failed[id], id)
	}
}
