package chunk

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// usual makes the rows of a usual point without the translator, which builds and sorts all the labels of every bucket as text.
//
// A point is usual if it is a classic histogram's, or a gauge's or a sum's without exemplars, and has no two labels of one name.
// The translator must have taken a point of such a metric before. It gets all other points, and so decides every clash and every name.
type usual struct {
	known *knownNames // nil if no point is usual

	metric metricKey
	names  *metricNames // nil until the translator has said them

	// resource is the symbols that each point gets from its resource, if resourceRead.
	resource     []uint32
	resourceRead bool

	attributes []attribute // of the last point, which the next one mostly shares
	bounds     []bound     // likewise
	labels     []uint32    // of the current point, in order
}

type attribute struct {
	key, name, value string
	symbol           uint32
}

type bound struct {
	bits   uint64
	symbol uint32
}

func (u *usual) forgetResource() { u.resourceRead = false }

func (u *usual) beginMetric(m pmetric.Metric) {
	if u.known != nil {
		u.metric = keyOf(m)
		u.names = u.known.metrics[u.metric]
	}
}

// learn takes what the translator has called the current metric, if anything.
func (u *usual) learn(names metricNames) {
	if u.known != nil && u.names == nil && names.family != "" {
		u.names = u.known.keepMetric(u.metric, names)
	}
}

// addUsualPoint adds the current point if it is usual, and reports whether it is.
func (d *otlpDecoder) addUsualPoint(attributes pcommon.Map) bool {
	if d.usual.names == nil || len(d.point.exemplars) > 0 || d.full() {
		return false
	}
	switch m := d.single.metric; d.usual.metric.kind {
	case pmetric.MetricTypeGauge:
		return d.addUsualNumber(m.Gauge().DataPoints().At(0), attributes)
	case pmetric.MetricTypeSum:
		return d.addUsualNumber(m.Sum().DataPoints().At(0), attributes)
	case pmetric.MetricTypeHistogram:
		return d.addUsualHistogram(m.Histogram().DataPoints().At(0), attributes)
	}
	return false
}

func (d *otlpDecoder) addUsualNumber(p pmetric.NumberDataPoint, attributes pcommon.Map) bool {
	if p.Exemplars().Len() > 0 || !d.readLabels(attributes, d.nameSymbol(d.usual.names.family)) {
		return false
	}
	number := p.DoubleValue()
	if p.ValueType() == pmetric.NumberDataPointValueTypeInt {
		number = float64(p.IntValue())
	}
	d.labels = append(d.labels[:0], d.usual.labels...)
	d.addUsualSample(p.Timestamp(), p.Flags(), number, nil)
	return true
}

func (d *otlpDecoder) addUsualHistogram(p pmetric.HistogramDataPoint, attributes pcommon.Map) bool {
	u := &d.usual
	bucket, last := d.nameSymbol(u.names.bucket), d.textSymbol(model.BucketLabel, "+Inf")
	if !d.readLabels(attributes, bucket, last) {
		return false
	}
	nameAt, boundAt := slices.Index(u.labels, bucket), slices.Index(u.labels, last)
	exemplars := d.carryAsSent(p.Exemplars())
	// add gives a series the next so many exemplars.
	add := func(name, bound uint32, number float64, own int) {
		d.labels = append(d.labels[:0], u.labels...)
		if d.labels[nameAt], d.labels[boundAt] = name, bound; bound == absent {
			d.labels = slices.Delete(d.labels, boundAt, boundAt+1)
		}
		slices.SortFunc(exemplars[:own], exemplar.Compare)
		d.addUsualSample(p.Timestamp(), p.Flags(), number, exemplars[:own])
		exemplars = exemplars[own:]
	}
	if p.HasSum() {
		add(d.nameSymbol(u.names.sum), absent, p.Sum(), 0)
	}
	add(d.nameSymbol(u.names.count), absent, float64(p.Count()), 0)
	var total uint64
	for i := 0; i < min(p.ExplicitBounds().Len(), p.BucketCounts().Len()) && !d.full(); i++ {
		total += p.BucketCounts().At(i)
		if upper := p.ExplicitBounds().At(i); !math.IsInf(upper, 1) {
			own := slices.IndexFunc(exemplars, func(e exemplar.Exemplar) bool { return e.Value > upper })
			if own < 0 {
				own = len(exemplars)
			}
			add(bucket, d.boundSymbol(i, upper), float64(total), own)
		}
	}
	add(bucket, last, float64(p.Count()), len(exemplars))
	return true
}

// carryAsSent is carry, but keeps their order, which decides their buckets. So they travel with their places for times.
func (d *otlpDecoder) carryAsSent(exemplars pmetric.ExemplarSlice) []exemplar.Exemplar {
	if exemplars.Len() == 0 {
		return nil
	}
	times := make([]int64, exemplars.Len())
	for i, e := range exemplars.All() {
		times[i] = e.Timestamp().AsTime().UnixMilli()
		e.SetTimestamp(pcommon.Timestamp(time.Duration(i) * time.Millisecond))
	}
	translated := d.carry(exemplars)
	for i := range translated {
		translated[i].Ts = times[i]
	}
	return translated
}

// addUsualSample adds a sample of the series with d.labels.
func (d *otlpDecoder) addUsualSample(at pcommon.Timestamp, flags pmetric.DataPointFlags, number float64, exemplars []exemplar.Exemplar) {
	if flags.NoRecordedValue() {
		number = math.Float64frombits(value.StaleNaN)
	}
	d.problem = d.identify()
	t := int64(at) / time.Millisecond.Nanoseconds()
	d.addSample(t, number, nil)
	d.addExemplars(t, exemplars)
	if names := d.usual.names; d.isUndescribed() {
		d.describeMetric(names.family, metadata.Metadata{Type: names.kind, Unit: names.unit, Help: d.single.metric.Description()})
	}
}

func (d *otlpDecoder) nameSymbol(name string) uint32 {
	return d.textSymbol(model.MetricNameLabel, name)
}

// boundSymbol returns the label of a histogram's bucket.
func (d *otlpDecoder) boundSymbol(place int, upper float64) uint32 {
	u, bits := &d.usual, math.Float64bits(upper)
	if place < len(u.bounds) && u.bounds[place].bits == bits {
		return u.bounds[place].symbol
	}
	symbol := d.textSymbol(model.BucketLabel, strconv.FormatFloat(upper, 'f', -1, 64))
	if place <= min(len(u.bounds), maxAttributes) {
		u.bounds = append(u.bounds[:place], bound{bits, symbol})
	}
	return symbol
}

// readLabels finds those of the current point, with some more, and reports whether they are usual.
func (d *otlpDecoder) readLabels(attributes pcommon.Map, more ...uint32) bool {
	u := &d.usual
	if !u.resourceRead {
		d.readResource()
	}
	if len(more)+len(u.resource)+attributes.Len() > maxLabels {
		return false
	}
	u.labels = append(append(u.labels[:0], more...), u.resource...)
	place := 0
	for key, value := range attributes.All() {
		if place == len(u.attributes) {
			u.attributes = append(u.attributes, attribute{})
		}
		last, text := &u.attributes[place], value.AsString()
		if isNew := last.key != key; isNew || last.value != text {
			if isNew {
				last.key, last.name = key, u.known.label(key)
			}
			last.value, last.symbol = text, d.textSymbol(last.name, text)
		}
		if last.name == "" {
			return false
		}
		u.labels = append(u.labels, last.symbol)
		place++
	}
	slices.SortFunc(u.labels, d.compareNames)
	isUsual := d.ordered(u.labels) && !d.full()
	kept := u.labels[:0]
	for _, symbol := range u.labels {
		role := d.all[symbol].role
		isUsual = isUsual && role != invalidLabel // as is that of a key which makes no name
		if role != emptyLabel {
			kept = append(kept, symbol)
		}
	}
	u.labels = kept
	return isUsual
}

// readResource finds the labels that the current resource gives its points.
func (d *otlpDecoder) readResource() {
	u := &d.usual
	u.resource, u.resourceRead = u.resource[:0], true
	add := func(name, value string) { u.resource = append(u.resource, d.textSymbol(name, value)) }
	if d.job != "" {
		add(model.JobLabel, d.job)
	}
	if d.instance != "" {
		add(model.InstanceLabel, d.instance)
	}
	if d.resourceID != "" {
		// A resource with an instance of its own has no such id. A point or a promoted key with one makes two labels of that name.
		add(model.InstanceLabel, d.resourceID)
	}
	for key, value := range d.single.resource.All() {
		if _, isPromoted := slices.BinarySearch(d.promoted, key); isPromoted {
			add(u.known.label(key), value.AsString())
		}
	}
}
