package chunk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// decodeOnePoint returns the samples and the warning of a point that has some attributes, in a store that was upgraded at some time.
func decodeOnePoint(t *testing.T, kind pmetric.MetricType, resource, own map[string]any, upgraded int64) (samples, warning string) {
	request := pmetric.NewMetrics()
	ofResource, metrics := addShop(request)
	require.NoError(t, ofResource.FromRaw(resource))
	m := metrics.AppendEmpty()
	m.SetName("runs")
	var attributes pcommon.Map
	switch at := pcommon.NewTimestampFromTime(otlpNow); kind {
	case pmetric.MetricTypeHistogram:
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetTimestamp(at)
		attributes = p.Attributes()
	case pmetric.MetricTypeSummary:
		p := m.SetEmptySummary().DataPoints().AppendEmpty()
		p.SetTimestamp(at)
		p.QuantileValues().AppendEmpty().SetQuantile(0.5)
		attributes = p.Attributes()
	default:
		attributes = addOne(m.SetEmptyGauge().DataPoints(), otlpNow).Attributes()
	}
	require.NoError(t, attributes.FromRaw(own))
	src := source
	src.Standing = signal.Standing{Upgraded: upgraded}
	w, err := DecodeOTLP(src, marshalOTLP(t, request))
	require.NoError(t, err)
	require.Zero(t, w.Rejected, w.Reason)
	return strings.Join(rowsOf(t, w, series.Samples), "\n"), w.Reason
}

func TestAnAttributeThatALabelWouldOverwriteIsKeptUnderAnotherName(t *testing.T) {
	type named = map[string]any
	worker := named{"service.name": "worker", "service.instance.id": "a"}
	for _, c := range []struct {
		kind          pmetric.MetricType
		resource, own named
		want          string
	}{
		{pmetric.MetricTypeGauge, worker, named{"job": "invoices", "instance": 7}, `exported_instance="7", exported_job="invoices", instance="a", job="worker"}`},
		{pmetric.MetricTypeGauge, worker, named{"job": "invoices", "exported_job": "x"}, `exported_exported_job="invoices", exported_job="x", instance="a", job="worker"}`},
		{pmetric.MetricTypeGauge, worker, named{"job": "worker", "instance": "", "le": "1"}, `"runs", instance="a", job="worker", le="1"}`},
		{pmetric.MetricTypeGauge, worker, named{"__name__": "x"}, `exported___name__="x"`},
		{pmetric.MetricTypeGauge, named{}, named{"job": "invoices", "instance": "b"}, `"runs", instance="b", job="invoices"}`},
		{pmetric.MetricTypeGauge, named{"service.name": "worker", "service.namespace": "shop"}, named{"job": "worker"}, `exported_job="worker", job="shop/worker"}`},
		{pmetric.MetricTypeGauge, named{"service.name": "worker", "service.instance.id": "a", "job": "cron"}, nil, `"target_info", exported_job="cron", instance="a", job="worker"}`},
		{pmetric.MetricTypeHistogram, worker, named{"le": "x"}, `exported_le="x", instance="a", job="worker", le="+Inf"}`},
		{pmetric.MetricTypeSummary, worker, named{"quantile": "x"}, `exported_quantile="x", instance="a", job="worker", quantile="0.5"}`},
	} {
		samples, warning := decodeOnePoint(t, c.kind, c.resource, c.own, 0)
		assert.Contains(t, samples, c.want)
		assert.Empty(t, warning)
	}
}

func TestAPointFromBeforeTheUpgradeStaysInItsSeriesAndItsSenderIsTold(t *testing.T) {
	resource, own := map[string]any{"service.name": "worker"}, map[string]any{"job": "invoices"}
	samples, warning := decodeOnePoint(t, pmetric.MetricTypeGauge, resource, own, otlpNow.UnixNano())
	assert.NotContains(t, samples, "invoices")
	assert.Contains(t, warning, "its attribute job is overwritten")
	samples, warning = decodeOnePoint(t, pmetric.MetricTypeGauge, resource, own, otlpNow.UnixNano()-1)
	assert.Contains(t, samples, `exported_job="invoices"`)
	assert.Empty(t, warning)
}
