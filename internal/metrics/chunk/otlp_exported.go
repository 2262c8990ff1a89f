package chunk

import (
	"fmt"

	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// targetOf returns the job and the instance that the translator gives the points of a resource. Either may be empty.
func targetOf(identity pcommon.Map) (job, instance string) {
	if name, found := identity.Get(nameKey); found {
		job = name.AsString()
		if namespace, found := identity.Get(namespaceKey); found {
			job = namespace.AsString() + "/" + job
		}
	}
	if id, found := identity.Get(instanceKey); found {
		instance = id.AsString()
	}
	return job, instance
}

// overwrites reports whether the translator would lose an attribute of the current point, by setting a label of that name.
func (d *otlpDecoder) overwrites(key string, value pcommon.Value) bool {
	switch key {
	case model.JobLabel:
		return d.job != "" && d.job != value.AsString()
	case model.InstanceLabel:
		return d.instance != "" && d.instance != value.AsString()
	case model.BucketLabel:
		return d.single.metric.Type() == pmetric.MetricTypeHistogram
	case model.QuantileLabel:
		return d.single.metric.Type() == pmetric.MetricTypeSummary
	}
	return key == model.MetricNameLabel
}

// keepOverwritten gives such attributes the prefix exported_, as a scrape does.
// It leaves a point as it is if that may be stored already, since it would count again in another series.
func (d *otlpDecoder) keepOverwritten(attributes pcommon.Map, at pcommon.Timestamp) {
	for _, key := range [...]string{model.JobLabel, model.InstanceLabel, model.BucketLabel, model.QuantileLabel, model.MetricNameLabel} {
		value, found := attributes.Get(key)
		if !found || !d.overwrites(key, value) || value.AsString() == "" {
			continue
		}
		if d.src.MayBeOld(int64(at)) {
			d.warnOfOverwritten(key)
			continue
		}
		name := key
		for taken := true; taken; _, taken = attributes.Get(name) {
			name = model.ExportedLabelPrefix + name
		}
		text := value.AsString()
		attributes.Remove(key)
		attributes.PutStr(name, text)
	}
}

func (d *otlpDecoder) warnOfOverwritten(key string) {
	if d.warning == "" {
		d.warning = fmt.Sprintf("metric %.100q: its attribute %s is overwritten in points that are dated before the store's upgrade to format 5, since those may be stored already", d.single.metric.Name(), key)
	}
}
