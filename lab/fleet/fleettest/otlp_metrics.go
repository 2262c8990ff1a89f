package fleettest

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// AddOTLPMetrics stores an uncompressed request whose metrics already have Prometheus's names.
func (s *Store) AddOTLPMetrics(body []byte) error {
	metrics, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(body)
	if err != nil {
		return err
	}
	s.lock()
	defer s.mu.Unlock()
	for _, group := range metrics.ResourceMetrics().All() {
		for _, m := range group.ScopeMetrics().At(0).Metrics().All() {
			s.addMetric(group.Resource(), m)
		}
	}
	return nil
}

type otlpPoint interface {
	Attributes() pcommon.Map
	Timestamp() pcommon.Timestamp
	Flags() pmetric.DataPointFlags
}

func (s *Store) addMetric(r pcommon.Resource, m pmetric.Metric) {
	add := func(p otlpPoint, suffix, le string, f float64) {
		set := labels.NewBuilder(labels.FromStrings(
			"__name__", m.Name()+suffix, "job", attribute(r, "service.name"), "instance", attribute(r, "service.instance.id"), "le", le))
		for name, v := range p.Attributes().All() {
			set.Set(name, v.Str())
		}
		if p.Flags().NoRecordedValue() {
			f = math.Float64frombits(value.StaleNaN)
		}
		s.addSample(set.Labels(), promql.FPoint{T: p.Timestamp().AsTime().UnixMilli(), F: f})
	}
	addNumbers := func(points pmetric.NumberDataPointSlice) {
		for _, p := range points.All() {
			add(p, "", "", p.DoubleValue())
		}
	}
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		addNumbers(m.Gauge().DataPoints())
	case pmetric.MetricTypeSum:
		addNumbers(m.Sum().DataPoints())
	default:
		for _, p := range m.Histogram().DataPoints().All() {
			count := 0.0
			for i, bound := range append(p.ExplicitBounds().AsRaw(), math.Inf(1)) {
				count += float64(p.BucketCounts().At(i))
				add(p, "_bucket", fmt.Sprint(bound), count)
			}
			add(p, "_sum", "", p.Sum())
			add(p, "_count", "", float64(p.Count()))
		}
	}
}
