package chunk

import (
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// knownNames remembers what the translator calls metrics and attributes, from one request to the next.
// Finding a name takes longer than all the rest of a point.
type knownNames struct {
	metrics map[metricKey]*metricNames
	labels  map[string]string
}

// A full map begins again, and a long name is not kept, so a knownNames holds a few MB at most.
const (
	maxKnownNames     = 4096
	maxKnownNameBytes = 256
)

var knownNamesPool = sync.Pool{New: func() any { return newKnownNames() }}

func newKnownNames() *knownNames {
	return &knownNames{metrics: map[metricKey]*metricNames{}, labels: map[string]string{}}
}

// metricKey is all that a metric's names depend on, and that the translator may refuse it for.
type metricKey struct {
	name, unit  string
	kind        pmetric.MetricType
	temporality pmetric.AggregationTemporality
	isMonotonic bool
}

func keyOf(m pmetric.Metric) metricKey {
	key := metricKey{name: m.Name(), unit: m.Unit(), kind: m.Type()}
	switch key.kind {
	case pmetric.MetricTypeSum:
		key.temporality, key.isMonotonic = m.Sum().AggregationTemporality(), m.Sum().IsMonotonic()
	case pmetric.MetricTypeHistogram:
		key.temporality = m.Histogram().AggregationTemporality()
	}
	return key
}

// metricNames is what the translator has made of a metricKey.
type metricNames struct {
	family, unit string
	kind         model.MetricType
	// Only a histogram has these.
	sum, count, bucket string
}

// keepMetric returns nil if the names are too long.
func (k *knownNames) keepMetric(key metricKey, names metricNames) *metricNames {
	if len(key.name)+len(key.unit) > maxKnownNameBytes {
		return nil
	}
	if key.kind == pmetric.MetricTypeHistogram {
		names.sum, names.count, names.bucket = names.family+"_sum", names.family+"_count", names.family+"_bucket"
	}
	if len(k.metrics) == maxKnownNames {
		clear(k.metrics)
	}
	k.metrics[key] = &names
	return &names
}

var labelNamer = otlptranslator.LabelNamer{
	UnderscoreLabelSanitization: translation.LabelNameUnderscoreSanitization, //nolint:staticcheck // the translator still sets it, and stored series have such names
	PreserveMultipleUnderscores: translation.LabelNamePreserveMultipleUnderscores,
}

// label returns the name of an attribute's label, or nothing if its key is long or makes none.
func (k *knownNames) label(key string) string {
	name, isKnown := k.labels[key]
	if isKnown || len(key) > maxKnownNameBytes {
		return name
	}
	name, err := labelNamer.Build(key)
	if err != nil {
		return ""
	}
	if len(k.labels) == maxKnownNames {
		clear(k.labels)
	}
	k.labels[key] = name
	return name
}
