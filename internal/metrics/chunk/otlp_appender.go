package chunk

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
)

var errClash = errors.New("another point of the request has the same labels and millisecond, and a series keeps one of them: give them different attributes, or their senders a different service.instance.id")

// appender lets the translator fill a Builder.
type appender struct {
	*Builder
	// named is what the translator called the metric of its last sample.
	named metricNames

	// resourceID stands in for the service.instance.id of the current resource, or is empty.
	resourceID string
	times      []int64 // of the current resource's samples

	// valid is the data points that have not been rejected.
	valid *dataPoints

	// describedJob is the job for which the current metric's metadata was last added, or nil.
	describedJob *uint32

	point skipped
	// intercept, unless it is nil, gets a sample's exemplars, and nothing is stored.
	intercept func([]exemplar.Exemplar)
}

// skipped is what the translator does not read of a point.
type skipped struct {
	exemplars     []exemplar.Exemplar
	zeroThreshold float64
	whole         uint32 // the hash of a histogram's delta, or zero
}

// sampleKeyBytes is what one takes in a map.
const sampleKeyBytes = 32

type sampleKey struct {
	labels uint64
	t      int64
}

func (a *appender) Append(_ storage.SeriesRef, set labels.Labels, _, t int64, f float64, h *histogram.Histogram, _ *histogram.FloatHistogram, opts storage.AOptions) (storage.SeriesRef, error) {
	if a.full() {
		// The translator stops for no other error.
		return 0, context.Canceled
	}
	if a.intercept != nil {
		a.intercept(opts.Exemplars)
		return 0, nil
	}
	a.resourceSeries(set)
	a.named = metricNames{family: opts.MetricFamilyName, kind: opts.Metadata.Type, unit: opts.Metadata.Unit}
	a.addSample(t, f, h)
	a.addExemplars(t, opts.Exemplars)
	a.addExemplars(t, a.point.exemplars)
	if a.isUndescribed() {
		a.describeMetric(opts.MetricFamilyName, opts.Metadata)
	}
	return 0, nil
}

// addExemplars gives those without a time that of their sample.
func (a *appender) addExemplars(t int64, exemplars []exemplar.Exemplar) {
	for _, e := range exemplars {
		e.Ts = cmp.Or(e.Ts, t)
		a.Exemplar(e)
	}
}

// isUndescribed reports whether the job of the current series lacks the current metric's metadata.
func (a *appender) isUndescribed() bool {
	return a.problem == nil && (a.describedJob == nil || *a.describedJob != a.place.job)
}

func (a *appender) describeMetric(family string, m metadata.Metadata) {
	a.describedJob = new(a.place.job)
	a.Metadata(family, m)
}

func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }

// resourceSeries is Series, with the label that tells the current resource from others.
func (a *appender) resourceSeries(set labels.Labels) {
	switch {
	case a.resourceID == "":
		a.Series(set)
	case set.Has(model.InstanceLabel):
		a.seriesWith(set, labels.Label{Name: resourceLabel, Value: a.resourceID})
	default:
		a.seriesWith(set, labels.Label{Name: model.InstanceLabel, Value: a.resourceID})
	}
}

func (a *appender) addSample(t int64, f float64, h *histogram.Histogram) {
	start := len(a.values)
	if h == nil {
		a.Float(t, f)
	} else {
		if a.point.zeroThreshold != 0 {
			h.ZeroThreshold = a.point.zeroThreshold
		}
		a.intHistogram(t, h)
	}
	if len(a.values) == start { // it was rejected
		return
	}
	a.noteSample(t, xxh3.HashSeed(a.values[start:], uint64(a.point.whole)))
	if a.point.whole != 0 && adds(f, h) {
		a.fingerprint(t, a.point.whole, h)
	}
	a.valid.samples = append(a.valid.samples, sampleKey{a.identity(), t})
	a.besides += 20
	if len(a.times) == 0 || a.times[len(a.times)-1] != t {
		a.times = append(a.times, t)
		a.besides += 8
	}
}

// adds reports whether a delta would change a sum if it counted once more.
func adds(f float64, h *histogram.Histogram) bool {
	if h != nil {
		return h.Count > 0 && !math.IsNaN(h.Sum)
	}
	return f != 0 && !math.IsNaN(f)
}

// endPoint ends the samples of a data point, which counts unless it was rejected or made up.
func (a *appender) endPoint(counts bool) {
	v := a.valid
	switch {
	case counts:
		v.ends = append(v.ends, uint32(len(v.samples)))
	case len(v.ends) > 0:
		v.samples = v.samples[:v.ends[len(v.ends)-1]]
	default:
		v.samples = v.samples[:0]
	}
}

// noteSample reports a sample that becomes one with an earlier one. Both stay in the write,
// so that which of them counts does not depend on how they were batched.
func (a *appender) noteSample(t int64, value uint64) {
	key := sampleKey{a.seriesHash(), t}
	if a.delta != nil { // only equal ones become one
		key.labels += value
	}
	earlier, repeated := a.seen[key]
	if !repeated {
		a.seen[key] = value
		a.besides += sampleKeyBytes
	} else if a.delta != nil || earlier != value {
		a.reject(errClash)
	}
}

// seriesHash tells the current series from the others of the request.
func (a *appender) seriesHash() uint64 {
	return series.IDOfSum(uint64(a.place.job)<<32|uint64(a.place.name), series.IDOfSum(uint64(a.currentSource), a.currentID))
}
