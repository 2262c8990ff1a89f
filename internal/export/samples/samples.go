// Package samples has the lines of an export of metrics. It makes them of what is stored, and makes remote writes of them that store the same.
package samples

import (
	"cmp"
	"math"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
)

// Line is some of what one sender has written to one series, or else the description of a metric. Times are Unix milliseconds.
type Line struct {
	Metric map[string]string `json:"metric,omitempty"`
	// Sender tells OTLP's senders apart. It has those of series.SentLabels that are not UTF-8, without their first byte.
	Sender     map[string]string `json:"sender,omitempty"`
	Timestamps []int64           `json:"timestamps,omitempty"`
	Values     Numbers           `json:"values,omitempty"`
	Points     []Point           `json:"points,omitempty"`
	Exemplars  []Exemplar        `json:"exemplars,omitempty"`
	Metadata   *Metadata         `json:"metadata,omitempty"`
}

// Point is a sample that is more than a time and a number: a histogram, an OTLP delta, or both.
type Point struct {
	Timestamp int64      `json:"timestamp"`
	Value     *Number    `json:"value,omitempty"`
	Histogram *Histogram `json:"histogram,omitempty"`
	Delta     *Delta     `json:"delta,omitempty"`
}

// Delta is a series.SentDelta.
type Delta struct {
	Nanos  uint64  `json:"nanosPastTimestamp"`
	Length uint64  `json:"intervalNanos"`
	Point  *uint32 `json:"fingerprint,omitempty"`
}

// Histogram is a native one, with the count of each bucket.
type Histogram struct {
	Count         Number           `json:"count"`
	Sum           Number           `json:"sum"`
	Schema        int32            `json:"schema"`
	ZeroThreshold Number           `json:"zeroThreshold"`
	ZeroCount     Number           `json:"zeroCount"`
	PositiveSpans []histogram.Span `json:"positiveSpans,omitempty"`
	Positive      Numbers          `json:"positiveCounts,omitempty"`
	NegativeSpans []histogram.Span `json:"negativeSpans,omitempty"`
	Negative      Numbers          `json:"negativeCounts,omitempty"`
	CustomValues  Numbers          `json:"customValues,omitempty"`
	// ResetHint has remote write's numbers.
	ResetHint histogram.CounterResetHint `json:"resetHint,omitempty"`
}

// Exemplar is one of a series.
type Exemplar struct {
	Timestamp int64             `json:"timestamp"`
	Value     Number            `json:"value"`
	Labels    map[string]string `json:"labels"`
}

// Metadata describes a metric.
type Metadata struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Help string `json:"help"`
	Unit string `json:"unit"`
}

const senderMark = "\xff"

// Rows counts the line's samples.
func (l *Line) Rows() int { return len(l.Timestamps) + len(l.Points) }

// Lines visits those that have the points of a series, which was read as it is stored.
func Lines(stream series.Stream, set labels.Labels, points series.Points, visit func(*Line)) error {
	if stream == series.Metadata {
		visit(&Line{Metadata: &Metadata{set.Get(model.MetricNameLabel), set.Get(chunk.TypeLabel), set.Get(chunk.HelpLabel), set.Get(chunk.UnitLabel)}})
		return nil
	}
	lines := liner{visit: visit, line: Line{Metric: map[string]string{}, Sender: map[string]string{}}}
	set.Range(func(l labels.Label) {
		if name, ofSender := strings.CutPrefix(l.Name, senderMark); ofSender {
			lines.line.Sender[name] = l.Value
		} else if name != series.AsSent.Name {
			lines.line.Metric[name] = l.Value
		}
	})
	defer lines.end()
	if stream == series.Exemplars {
		return lines.addExemplars(points.Blobs)
	}
	for _, f := range points.Floats {
		lines.addFloat(f.T, f.F)
	}
	lines.labelBytes = int(set.ByteSize())
	return series.EachAsSent(points.Blobs, lines.addValue)
}

// liner cuts a series into lines, each of which makes a small write.
type liner struct {
	visit      func(*Line)
	line       Line
	bytes      int // of its remote write, about
	labelBytes int
}

func (l *liner) grow(bytes int) {
	const lineBytes = 64 << 10
	if l.bytes += bytes; l.bytes >= lineBytes {
		l.end()
	}
}

func (l *liner) end() {
	if l.bytes > 0 {
		l.visit(&l.line)
	}
	l.line = Line{Metric: l.line.Metric, Sender: l.line.Sender}
	l.bytes = 0
}

const sampleBytes = 18

func (l *liner) addFloat(t int64, f float64) {
	l.line.Timestamps = append(l.line.Timestamps, t)
	l.line.Values = append(l.line.Values, f)
	l.grow(sampleBytes)
}

func (l *liner) addValue(t int64, v series.Value, d *series.SentDelta) error {
	if v.Histogram == nil && d == nil {
		l.addFloat(t, v.F)
		return nil
	}
	p, bytes := Point{Timestamp: t, Value: new(Number(v.F))}, sampleBytes
	if d != nil {
		p.Delta = &Delta{d.Nanos, d.Length, d.Point}
		bytes += l.labelBytes // it is written as a series of its own
	}
	if v.Histogram != nil {
		h, err := series.Blob{Data: v.Histogram}.Histogram()
		if err != nil {
			return err
		}
		series.MendHistogram(h)
		p.Value = nil
		p.Histogram = &Histogram{
			Number(h.Count), Number(h.Sum), h.Schema, Number(h.ZeroThreshold), Number(h.ZeroCount),
			h.PositiveSpans, h.PositiveBuckets, h.NegativeSpans, h.NegativeBuckets, h.CustomValues, h.CounterResetHint,
		}
		bytes += h.Size()
	}
	l.line.Points = append(l.line.Points, p)
	l.grow(bytes)
	return nil
}

func (l *liner) addExemplars(blobs []series.Blob) error {
	for _, b := range blobs {
		e, err := b.Exemplar()
		if err != nil {
			return err
		}
		l.line.Exemplars = append(l.line.Exemplars, Exemplar{b.T, Number(e.Value), e.Labels.Map()})
		l.grow(sampleBytes + len(b.Data))
	}
	return nil
}

// AddTo adds the line to a remote write, and returns by about how many bytes that has grown.
func (l *Line) AddTo(write *prompb.WriteRequest) (bytes int, err error) {
	if m := l.Metadata; m != nil {
		kind := prompb.MetricMetadata_MetricType(prompb.MetricMetadata_MetricType_value[strings.ToUpper(m.Type)])
		write.Metadata = append(write.Metadata, prompb.MetricMetadata{MetricFamilyName: m.Name, Type: kind, Help: m.Help, Unit: m.Unit})
		return write.Metadata[len(write.Metadata)-1].Size(), nil
	}
	if len(l.Timestamps) != len(l.Values) {
		return 0, errUnpaired
	}
	named := labels.NewBuilder(labels.FromMap(l.Metric))
	for name, value := range l.Sender {
		named.Set(senderMark+name, value)
	}
	add := func(s prompb.TimeSeries) {
		write.Timeseries = append(write.Timeseries, s)
		bytes += s.Size()
	}
	plain := prompb.TimeSeries{Labels: prompb.FromLabels(named.Labels(), nil), Samples: make([]prompb.Sample, len(l.Values))}
	for i, f := range l.Values {
		plain.Samples[i] = sampleOf(l.Timestamps[i], f)
	}
	for _, e := range l.Exemplars {
		plain.Exemplars = append(plain.Exemplars, prompb.Exemplar{
			Labels: prompb.FromLabels(labels.FromMap(e.Labels), nil), Timestamp: e.Timestamp,
			Value: float64(e.Value), XXX_unrecognized: negativeZero(exemplarValueField, float64(e.Value)),
		})
	}
	for _, p := range l.Points {
		if p.Delta == nil {
			p.addTo(&plain)
			continue
		}
		named.Set(series.DeltaLabel, series.SentDelta{Interval: series.Interval{Nanos: p.Delta.Nanos, Length: p.Delta.Length}, Point: p.Delta.Point}.Label())
		own := prompb.TimeSeries{Labels: prompb.FromLabels(named.Labels(), nil)}
		p.addTo(&own)
		add(own)
	}
	if len(plain.Samples)+len(plain.Histograms)+len(plain.Exemplars) > 0 {
		add(plain)
	}
	return bytes, nil
}

func (p Point) addTo(s *prompb.TimeSeries) {
	h := p.Histogram
	if h == nil {
		s.Samples = append(s.Samples, sampleOf(p.Timestamp, float64(*cmp.Or(p.Value, new(Number)))))
		return
	}
	encoded := prompb.FromFloatHistogram(p.Timestamp, &histogram.FloatHistogram{
		Count: float64(h.Count), Sum: float64(h.Sum), Schema: h.Schema, ZeroThreshold: float64(h.ZeroThreshold), ZeroCount: float64(h.ZeroCount),
		PositiveSpans: h.PositiveSpans, PositiveBuckets: h.Positive, NegativeSpans: h.NegativeSpans, NegativeBuckets: h.Negative,
		CustomValues: h.CustomValues, CounterResetHint: h.ResetHint,
	})
	encoded.XXX_unrecognized = negativeZero(histogramSumField, encoded.Sum)
	s.Histograms = append(s.Histograms, encoded)
}

// The numbers of some of remote write's fields.
const (
	sampleValueField   = 1
	exemplarValueField = 2
	histogramSumField  = 3
)

func sampleOf(t int64, f float64) prompb.Sample {
	return prompb.Sample{Timestamp: t, Value: f, XXX_unrecognized: negativeZero(sampleValueField, f)}
}

// negativeZero encodes a field if it is -0, which prompb leaves out. A 0 would be a second value for its time in a store that has the first.
func negativeZero(field protowire.Number, f float64) []byte {
	if f != 0 || !math.Signbit(f) {
		return nil
	}
	return protowire.AppendFixed64(protowire.AppendTag(nil, field, protowire.Fixed64Type), math.Float64bits(f))
}
