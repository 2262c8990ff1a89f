package chunk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/exemplar"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"pail/internal/base/unixtime"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// translation is Prometheus's default, but for taking deltas and leaving target_info to Pail.
var translation = translator.Settings{
	AddMetricSuffixes:                    true,
	AllowDeltaTemporality:                true,
	DisableTargetInfo:                    true,
	LabelNameUnderscoreSanitization:      true,
	LabelNamePreserveMultipleUnderscores: true,
}

// maxPointBytes bounds a point's labels. The name and the job may each be as long as all the others.
const maxPointBytes = 3 * maxLabelBytes

var errNoValue = errors.New("an exemplar has no value")

// DecodeOTLP decodes an OTLP export request, naming its series as Prometheus does.
func DecodeOTLP(src signal.Source, protobuf []byte) (signal.Write, error) {
	known := knownNamesPool.Get().(*knownNames)
	defer knownNamesPool.Put(known)
	return decodeOTLPWith(src, protobuf, known)
}

// decodeOTLPWith leaves every point to the translator if known is nil.
func decodeOTLPWith(src signal.Source, protobuf []byte, known *knownNames) (signal.Write, error) {
	size := decodedSize{bytes: len(protobuf)}
	if err := requestShape.checkSize(protobuf, 0, &size); err != nil {
		return signal.Write{}, err
	}
	if err := src.Charge(size.bytes); err != nil {
		return signal.Write{}, err
	}
	request := pmetricotlp.NewExportRequest() // which also reads the scopes of senders from before OTLP 1.0
	if err := request.UnmarshalProto(protobuf); err != nil {
		return signal.Write{}, notOTLP(err)
	}
	d := newOTLPDecoder(src)
	d.usual.known = known
	if size.oldPoints > 0 {
		d.rejected = size.oldPoints
		d.reason = errOldLabels.Error()
	}
	for _, resource := range request.Metrics().ResourceMetrics().All() {
		d.addResource(resource)
	}
	w, err := d.Finish()
	w.Sent = d.valid
	w.Warn(d.warning)
	return w, err
}

// otlpDecoder shows Prometheus's translator one data point at a time. The translator gives up
// on a whole metric at its first bad point, trusts sizes, and cannot be stopped in a large request.
type otlpDecoder struct {
	appender
	converter *translator.PrometheusConverter
	// settings is translation, with what the current resource promotes.
	settings translator.Settings
	// single holds the current point, with its metric and the attributes of its resource that identify it or are promoted.
	single single
	// carrier is a sum, whose exemplars the translator reads. It skips those of a gauge.
	carrier single
	// identityBytes is the size of the resource in single.
	identityBytes int
	// job and instance are the labels that the translator makes of that resource.
	job, instance string
	// warning is the first thing to tell the sender that has cost no point.
	warning string
	// source is the current scope of the current resource.
	source series.Source
	// work is about how many bytes have been translated since the request last gave way.
	work int
	// promoted is the keys that the current resource promotes, in order.
	promoted []string
	usual    usual
}

// single is a request of one metric.
type single struct {
	request  pmetric.Metrics
	resource pcommon.Map
	metric   pmetric.Metric
}

func newSingle() single {
	request := pmetric.NewMetrics()
	holder := request.ResourceMetrics().AppendEmpty()
	return single{request, holder.Resource().Attributes(), holder.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()}
}

func newOTLPDecoder(src signal.Source) *otlpDecoder {
	d := &otlpDecoder{settings: translation, single: newSingle(), carrier: newSingle()}
	d.appender = appender{Builder: NewBuilder(src), valid: new(dataPoints)}
	if d.seen == nil {
		d.seen = map[sampleKey]uint64{}
	}
	d.converter = translator.NewPrometheusConverter(&d.appender)
	d.carrier.metric.SetName("carrier")
	sum := d.carrier.metric.SetEmptySum()
	sum.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	sum.DataPoints().AppendEmpty()
	return d
}

func (d *otlpDecoder) addResource(resource pmetric.ResourceMetrics) {
	others := resource.Resource().Attributes()
	promoted := d.takePromotion(others)
	moveIdentity(others, d.single.resource)
	d.promote(promoted, others)
	d.identityBytes = spelledBytes(d.single.resource)
	d.job, d.instance = "", ""
	if d.identityBytes <= maxPointBytes { // or else every point is rejected
		d.job, d.instance = targetOf(d.single.resource)
	}
	d.resourceID = resourceID(d.single.resource, others)
	d.times = d.times[:0]
	othersHash := hashAttributes(others)
	for _, scope := range resource.ScopeMetrics().All() {
		d.source = sourceOf(othersHash, scope.Scope())
		for _, m := range scope.Metrics().All() {
			d.addMetric(m)
		}
	}
	d.endPromotion()
	d.addTargetInfo(others)
}

// addMetric takes m apart.
func (d *otlpDecoder) addMetric(from pmetric.Metric) {
	m := d.single.metric
	from.MoveTo(m)
	if len(m.Description()) > maxLabelBytes { // it is left out however long it is
		m.SetDescription(m.Description()[:maxLabelBytes])
	}
	d.beginMetric()
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		addEach(d, m.Gauge().DataPoints(), pmetric.NewNumberDataPointSlice(), d.prepareGauge)
	case pmetric.MetricTypeSum:
		addEach(d, m.Sum().DataPoints(), pmetric.NewNumberDataPointSlice(), func(p pmetric.NumberDataPoint) { d.mend(p.Exemplars()) })
	case pmetric.MetricTypeHistogram:
		addEach(d, m.Histogram().DataPoints(), pmetric.NewHistogramDataPointSlice(), d.prepareHistogram)
	case pmetric.MetricTypeExponentialHistogram:
		addEach(d, m.ExponentialHistogram().DataPoints(), pmetric.NewExponentialHistogramDataPointSlice(), d.prepareExponential)
	case pmetric.MetricTypeSummary:
		addEach(d, m.Summary().DataPoints(), pmetric.NewSummaryDataPointSlice(), func(pmetric.SummaryDataPoint) {})
	default:
		d.rejectPoint(errNoKind)
	}
}

func (d *otlpDecoder) beginMetric() {
	d.describedJob = nil
	d.usual.beginMetric(d.single.metric)
}

func isDelta(m pmetric.Metric) bool {
	switch m.Type() {
	case pmetric.MetricTypeSum:
		return m.Sum().AggregationTemporality() == pmetric.AggregationTemporalityDelta
	case pmetric.MetricTypeHistogram:
		return m.Histogram().AggregationTemporality() == pmetric.AggregationTemporalityDelta
	case pmetric.MetricTypeExponentialHistogram:
		return m.ExponentialHistogram().AggregationTemporality() == pmetric.AggregationTemporalityDelta
	}
	return false
}

type pointSlice[Slice, Point any] interface {
	Len() int
	At(int) Point
	AppendEmpty() Point
	MoveAndAppendTo(Slice)
}

type dataPoint[Point any] interface {
	Attributes() pcommon.Map
	StartTimestamp() pcommon.Timestamp
	Timestamp() pcommon.Timestamp
	MoveTo(Point)
}

// addEach adds the points of the current metric, each while it is alone there.
// A point counts once as rejected, however many of its rows are left out.
func addEach[Slice pointSlice[Slice, Point], Point dataPoint[Point]](d *otlpDecoder, points, aside Slice, prepare func(Point)) {
	points.MoveAndAppendTo(aside)
	only := points.AppendEmpty()
	for i := 0; i < aside.Len() && !d.full(); i++ {
		before := d.rejected
		aside.At(i).MoveTo(only)
		if err := checkPoint(only); err != nil {
			d.rejectPoint(err)
			continue
		}
		d.point = skipped{}
		prepare(only)
		d.span(only.StartTimestamp(), only.Timestamp())
		d.addPoint(only.Attributes(), only.Timestamp())
		d.endPoint(d.rejected == before)
		d.rejected = min(d.rejected, before+1)
	}
}

// span says what time the current point covers. A delta keeps that itself. A cumulative
// point's start, which is the same until its sender restarts, is part of its source.
func (d *otlpDecoder) span(start, end pcommon.Timestamp) {
	const second, millisecond = pcommon.Timestamp(time.Second), pcommon.Timestamp(time.Millisecond)
	isSound := unixtime.Check(int64(start), time.Nanosecond) == nil || d.src.MayBeOld(int64(end)) && unixtime.WasTaken(int64(start))
	if start == 0 || start > end || !isSound {
		start = end
	}
	source := d.source
	d.delta = nil
	switch m := d.single.metric; {
	case isDelta(m):
		d.delta = &series.Interval{Nanos: uint64(end % millisecond), Length: uint64(end - start)}
	case m.Type() != pmetric.MetricTypeGauge && end-start >= second:
		source.Start = int64(start / second)
	}
	d.from(source)
}

func (d *otlpDecoder) prepareGauge(p pmetric.NumberDataPoint) {
	d.mend(p.Exemplars())
	if p.Exemplars().Len() > 0 {
		d.point.exemplars = d.carry(p.Exemplars())
	}
}

// carry takes some exemplars away, and returns them translated, in order of time.
func (d *otlpDecoder) carry(exemplars pmetric.ExemplarSlice) (translated []exemplar.Exemplar) {
	carried := d.carrier.metric.Sum().DataPoints().At(0).Exemplars()
	carried.RemoveIf(func(pmetric.Exemplar) bool { return true })
	exemplars.MoveAndAppendTo(carried)
	d.intercept = func(found []exemplar.Exemplar) { translated = found }
	d.translate(d.carrier)
	d.intercept = nil
	return translated
}

// prepareHistogram gives a point without a count that of its buckets. The translator makes the last bucket from it.
func (d *otlpDecoder) prepareHistogram(p pmetric.HistogramDataPoint) {
	d.mend(p.Exemplars())
	if p.Count() == 0 {
		for _, count := range p.BucketCounts().All() {
			p.SetCount(p.Count() + count)
		}
	}
	if isDelta(d.single.metric) {
		d.point.whole = hashHistogram(p)
	}
}

// pointHash is the hash of some numbers of a point. If it ever changed, a retry would count twice.
type pointHash uint64

func (h *pointHash) add(bits uint64) {
	*h = pointHash(xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), bits), uint64(*h)))
}

func (h *pointHash) addFloats(all ...float64) {
	for _, f := range all {
		if f == 0 || math.IsNaN(f) { // whose bits JSON may not carry
			f = 0
		}
		h.add(math.Float64bits(f))
	}
}

// sum is never zero.
func (h *pointHash) sum() uint32 { return max(uint32(*h), 1) }

func hashHistogram(p pmetric.HistogramDataPoint) uint32 {
	var hash pointHash
	hash.add(p.Count())
	hash.addFloats(p.Sum(), p.Min(), p.Max())
	for i := range min(p.ExplicitBounds().Len(), p.BucketCounts().Len()) {
		hash.addFloats(p.ExplicitBounds().At(i))
		hash.add(p.BucketCounts().At(i))
	}
	return hash.sum()
}

func (d *otlpDecoder) prepareExponential(p pmetric.ExponentialHistogramDataPoint) {
	d.mend(p.Exemplars())
	d.point.zeroThreshold = p.ZeroThreshold()
	if isDelta(d.single.metric) && (p.HasMin() || p.HasMax()) { // all else is stored
		var hash pointHash
		hash.addFloats(p.Min(), p.Max())
		d.point.whole = hash.sum()
	}
}

// mend removes the exemplars for which the translator would give up on their point.
func (d *otlpDecoder) mend(exemplars pmetric.ExemplarSlice) {
	exemplars.RemoveIf(func(e pmetric.Exemplar) bool {
		// The translator drops long attributes too, but only after it has spelled them.
		if spelledBytes(e.FilteredAttributes()) > maxLabelBytes {
			e.FilteredAttributes().Clear()
		}
		if e.ValueType() != pmetric.ExemplarValueTypeEmpty {
			return false
		}
		d.rejectPoint(errNoValue)
		return true
	})
}

func (d *otlpDecoder) addPoint(attributes pcommon.Map, at pcommon.Timestamp) {
	m := d.single.metric
	size := len(m.Name()) + len(m.Unit()) + d.identityBytes + spelledBytes(attributes)
	if size > maxPointBytes || attributes.Len() > maxAttributes || d.single.resource.Len() > maxAttributes {
		d.rejectPoint(errLabelsMax)
		return
	}
	d.keepOverwritten(attributes, at)
	before := d.expanded
	if !d.addUsualPoint(attributes) {
		d.named = metricNames{}
		d.translate(d.single)
		d.usual.learn(d.named)
	}
	d.expanded = max(d.expanded, before+size)
	d.giveWay(size)
}

func (d *otlpDecoder) translate(s single) {
	defer func() {
		if problem := recover(); problem != nil {
			d.rejectPoint(fmt.Errorf("it cannot be translated: %.200v", problem))
		}
	}()
	if _, err := d.converter.FromMetrics(context.Background(), s.request, d.settings); err != nil {
		d.rejectPoint(err)
	}
}

func (d *otlpDecoder) rejectPoint(why error) {
	d.rejected++
	if d.rejected == 1 {
		d.reason = fmt.Sprintf("metric %.100q: %.300v", d.single.metric.Name(), why)
	}
}

// giveWay lets the request be stopped, also while its points add nothing that is paid for.
func (d *otlpDecoder) giveWay(bytes int) {
	const pointWork, step = 64, 64 << 10
	d.work += pointWork + bytes
	if d.work > step && d.refused == nil {
		d.work = 0
		d.converter.Reset(&d.appender) // or it keeps the labels of every point that had a new name
		d.refused = d.src.Charge(0)
	}
}
