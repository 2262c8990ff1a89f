package traces

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
)

func TestASelectorSeesAResourceUnderTheNamesOfLogsAndMetrics(t *testing.T) {
	for _, c := range []struct {
		resource map[string]any
		labels   map[string]string
	}{
		{nil, map[string]string{"service_name": "unknown_service", "job": "", "team": ""}},
		{map[string]any{"job": "batch", "instance": "a:1"}, map[string]string{"job": "batch", "instance": "a:1"}},
		{
			map[string]any{"service.name": "cart", "service.namespace": "shop", "service.instance.id": "7", "k8s.namespace.name": "prod", "shard": 3, "a.b": "x", "a_b": "y"},
			map[string]string{
				"service_name": "cart", "service.name": "cart", "job": "shop/cart", "instance": "7", "k8s_namespace_name": "prod", "k8s.namespace.name": "prod",
				"shard": "3", "a_b": "x;y", "a.b": "x", "of_span": "",
			},
		},
	} {
		sent := ptrace.NewTraces()
		resource := sent.ResourceSpans().AppendEmpty()
		require.NoError(t, resource.Resource().Attributes().FromRaw(c.resource))
		one := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		one.SetTraceID([16]byte{1})
		one.SetSpanID([8]byte{1})
		one.SetStartTimestamp(1.7e18)
		one.Attributes().PutStr("of_span", "yes")
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(sent)
		require.NoError(t, err)
		w, err := DecodeOTLP(signal.Source{Tenant: "acme", Hasher: signaltest.Hasher}, body)
		require.NoError(t, err)
		found := map[string]string{}
		require.NoError(t, new(chunk.Reader).EachSpan(w.Chunks[0].Data, func(s *span.Span) {
			for name := range c.labels {
				found[name] = s.Label(name)
			}
		}))
		assert.Equal(t, c.labels, found)
	}
}
