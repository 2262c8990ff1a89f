package logs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const epoch = int64(1_800_000_000 * time.Second)

var (
	tenants       = rapid.SampledFrom([]string{"t", "u"})
	serviceNames  = rapid.SampledFrom([]string{"cart", "shop", "mail"})
	names         = rapid.SampledFrom([]string{"trace_id", "severity_text", "user", "zone", "k8s_pod_name"})
	instanceNames = rapid.SampledFrom([]string{"k8s_pod_name", "service_instance_id"})
	values        = rapid.SampledFrom([]string{"a", "b", `"q\`, "é\n"})
	words         = rapid.SampledFrom([]string{"", "timeout", "out", " ", "4bf92f3577b34da6a3ce", "f3577b34da6a3", "é"})
	texts         = rapid.Custom(func(t *rapid.T) string { return words.Draw(t, "word") + words.Draw(t, "word") })
	times         = rapid.Custom(func(t *rapid.T) int64 {
		unit := rapid.SampledFrom([]time.Duration{1, 20 * time.Second, 2 * time.Minute, 4 * time.Hour}).Draw(t, "unit")
		return epoch + int64(unit)*rapid.Int64Range(-3, 3).Draw(t, "units")
	})
	metadata  = rapid.MapOfN(names, values, 0, 3)
	instances = rapid.MapOfN(instanceNames, values, 0, 2)
	cuts      = rapid.Custom(func(t *rapid.T) keys.Cuts {
		cut := rapid.Custom(func(t *rapid.T) uint64 {
			return signaltest.Hasher.Service("t", serviceNames.Draw(t, "service")).Lo + rapid.Uint64Range(0, 3).Draw(t, "quarter")<<30
		})
		return slices.Sorted(slices.Values(rapid.SliceOfNDistinct(cut, 0, 3, rapid.ID).Draw(t, "cuts")))
	})
)

// request is a write that the model may send any number of times.
type request struct {
	tenant, key string
	body        []byte
	decode      func(signal.Source, []byte) (signal.Write, error)
	lines       []line
}

func drawPush(t *rapid.T, r *request) {
	for range rapid.IntRange(1, 8).Draw(t, "lines") {
		stream := service(serviceNames.Draw(t, "service"))
		if rapid.Bool().Draw(t, "labelled") {
			stream[names.Draw(t, "label")] = values.Draw(t, "value")
		}
		maps.Copy(stream, instances.Draw(t, "instance"))
		r.lines = append(r.lines, line{stream, metadata.Draw(t, "metadata"), times.Draw(t, "time"), texts.Draw(t, "text")})
	}
	r.body, r.decode = pushJSON(t, r.lines...), DecodeLokiJSON
}

func drawExport(t *rapid.T, r *request) {
	export := plog.NewLogs()
	for range rapid.IntRange(1, 3).Draw(t, "resources") {
		resource, name, shared := export.ResourceLogs().AppendEmpty(), serviceNames.Draw(t, "service"), metadata.Draw(t, "shared")
		resource.Resource().Attributes().PutStr("service.name", name)
		scope := resource.ScopeLogs().AppendEmpty()
		records := scope.LogRecords()
		instance := instances.Draw(t, "instance")
		put := func(to pcommon.Map, pairs, all map[string]string) {
			for _, name := range slices.Sorted(maps.Keys(pairs)) {
				to.PutStr(name, pairs[name])
				all[name] = pairs[name]
			}
		}
		for range rapid.IntRange(1, 5).Draw(t, "lines") {
			l, record := line{service(name), map[string]string{}, times.Draw(t, "time"), texts.Draw(t, "text")}, records.AppendEmpty()
			put(resource.Resource().Attributes(), instance, l.stream)
			put(scope.Scope().Attributes(), shared, l.metadata)
			put(record.Attributes(), metadata.Draw(t, "metadata"), l.metadata)
			if rapid.Bool().Draw(t, "severe") {
				record.SetSeverityText("b")
				if sent := l.metadata["severity_text"]; sent != "" && sent != "b" {
					l.metadata["severity_text_2"] = sent
				}
				l.metadata["severity_text"] = "b"
			}
			record.SetTimestamp(pcommon.Timestamp(l.time))
			record.Body().SetStr(l.text)
			r.lines = append(r.lines, l)
		}
	}
	r.body, r.decode = marshal(t, export), DecodeOTLP
}

func marshal(t require.TestingT, export plog.Logs) []byte {
	body, err := new(plog.ProtoMarshaler).MarshalLogs(export)
	require.NoError(t, err)
	return body
}

func drawSelection(t *rapid.T) *logql.Selection {
	sel := always()
	if a, b := times.Draw(t, "from"), times.Draw(t, "to"); rapid.Bool().Draw(t, "bounded") {
		sel.Window.Set(min(a, b), max(a, b))
	}
	sel.Backward, sel.Limited = rapid.Bool().Draw(t, "backward"), rapid.Bool().Draw(t, "limited")
	sel.AllMetadata, sel.Metadata = rapid.Bool().Draw(t, "all"), rapid.SliceOfN(names, 0, 1).Draw(t, "needed")
	switch rapid.IntRange(0, 6).Draw(t, "kind") {
	case 0:
		sel.Matchers = append(sel.Matchers, matcher(labels.MatchEqual, logql.ServiceLabel, serviceNames.Draw(t, "service")))
	case 1:
		sel.Contains = []string{texts.Filter(func(s string) bool { return s != "" }).Draw(t, "needle")}
	case 2:
		sel.Equals = []labels.Label{{Name: names.Draw(t, "name"), Value: values.Draw(t, "value")}}
		sel.Metadata = append(sel.Metadata, sel.Equals[0].Name)
	case 3:
		sel.Lines = false
	case 4, 5:
		for range rapid.IntRange(1, 2).Draw(t, "matchers") {
			kind := rapid.SampledFrom([]labels.MatchType{labels.MatchEqual, labels.MatchNotEqual}).Draw(t, "operator")
			value := rapid.OneOf(values, rapid.Just("")).Draw(t, "value")
			sel.Matchers = append(sel.Matchers, matcher(kind, instanceNames.Draw(t, "name"), value))
		}
	}
	return sel
}

// model holds the requests that have been sent, and which of them a snapshot holds.
type model struct {
	*store
	requests []*request
	visible  map[*request]bool
}

func (m *model) send(t *rapid.T, r *request) {
	ref := m.commit(r.decode(sourceOf(r.tenant, r.key, cuts.Draw(t, "cuts")), r.body))
	if rapid.IntRange(0, 3).Draw(t, "hidden") == 0 {
		m.Hide(ref)
	} else {
		m.visible[r] = true
	}
}

func (m *model) write(t *rapid.T) {
	r := &request{tenant: tenants.Draw(t, "tenant"), key: fmt.Sprint(len(m.requests))}
	rapid.SampledFrom([]func(*rapid.T, *request){drawPush, drawExport}).Draw(t, "protocol")(t, r)
	m.requests = append(m.requests, r)
	m.send(t, r)
}

func (m *model) retry(t *rapid.T) {
	if len(m.requests) == 0 {
		t.Skip()
	}
	m.send(t, rapid.SampledFrom(m.requests).Draw(t, "request"))
}

func (m *model) check(t *rapid.T) {
	tenant, sel := tenants.Draw(t, "tenant"), drawSelection(t)
	var lines []line
	for r := range m.visible {
		if r.tenant == tenant {
			lines = append(lines, r.lines...)
		}
	}
	want := wanted(lines, sel)
	requireLines(t, want, m.read(tenant, sel))

	streams := map[string]bool{}
	m.scan(tenant, keys.All, func(ctx context.Context, src *source) error {
		return src.Streams(ctx, sel, func(l labels.Labels) error { streams[l.String()] = selects(sel, l); return nil })
	})
	require.NotContains(t, slices.Collect(maps.Values(streams)), false, "a listed stream is not selected")
	for _, l := range want {
		require.Contains(t, streams, labels.FromMap(l.stream).String())
	}
	for _, l := range wanted(lines, between(sel.Window.Bounds())) {
		delete(streams, labels.FromMap(l.stream).String())
	}
	require.Empty(t, streams, "these have no line in the window")
}

func (m *model) verify(t *rapid.T) (rows int64) {
	for _, b := range m.Blocks() {
		found, err := New().Verify(context.Background(), b)
		require.NoError(t, err)
		require.Equal(t, b.Contents(), found)
		rows += found.Rows
	}
	return rows
}

func TestEveryLineCountsOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{store: newStore(t, cuts.Draw(t, "cuts")), visible: map[*request]bool{}}
		flushed := int64(0)
		t.Repeat(map[string]func(*rapid.T){
			"":      m.check,
			"write": m.write,
			"retry": m.retry,
			"trim":  func(*rapid.T) { m.Trim() },
			"flush": func(t *rapid.T) {
				require.NoError(t, m.Flush(context.Background()))
				flushed = 0
				for _, r := range m.requests {
					m.visible[r], flushed = true, flushed+int64(len(r.lines))
				}
				m.verify(t)
			},
			"merge": func(t *rapid.T) {
				m.merge()
				require.Equal(t, flushed, m.verify(t), "a merge drops every retry")
			},
			"restart": func(t *rapid.T) { require.NoError(t, m.Restart(context.Background(), cuts.Draw(t, "cuts"), true)) },
		})
	})
}
