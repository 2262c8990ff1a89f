package fleet

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"time"
)

// explicitBounds is the bucketBounds but the last, as OTLP packs them.
var explicitBounds = func() (packed []byte) {
	for _, text := range bucketBounds[:len(bucketBounds)-1] {
		bound, _ := strconv.ParseFloat(text, 64) // they are all numbers
		packed = binary.LittleEndian.AppendUint64(packed, math.Float64bits(bound))
	}
	return packed
}()

// otlpMetric appends a scrape as a cumulative OTLP Metric that Prometheus's rules translate to the family's series.
func (f *Fleet) otlpMetric(m *message, in *instance, s *scraped) {
	const gauge, sum, buckets, cumulative = 5, 7, 9, 2
	kind, width := gauge, 1
	if s.family.shape == histogram {
		kind, width = buckets, histogramSeries
	} else if s.family.shape < histogram {
		kind = sum
	}
	_, podAge := in.pod(s.podAt)
	_, age := in.process(podAge)
	startMs := f.dueMs(in.host, s.podAt-age) - 1
	target := in.targetValues(s.podAt)

	metric := m.open(2)
	m.text(1, strings.TrimSuffix(s.family.name, "_bucket"))
	data := m.open(kind)
	for i := 0; i < len(s.values); i += width {
		point := m.open(1)
		m.fixed64(2, uint64(startMs*int64(time.Millisecond)))
		m.fixed64(3, uint64(s.ms*int64(time.Millisecond)))
		if kind == buckets {
			m.histogramPoint(s.values[i:i+width], s.marks)
			m.pointAttributes(9, &target, s.family.series[i+width-1].labels)
		} else {
			m.numberPoint(s.values[i], s.marks)
			m.pointAttributes(7, &target, s.family.series[i].labels)
		}
		m.close(point)
	}
	if kind != gauge {
		m.varint(2, cumulative)
	}
	if kind == sum {
		m.varint(3, 1) // it is monotonic
	}
	m.close(data)
	m.close(metric)
}

// noRecordedValue is the flag that is OTLP's staleness marker.
const noRecordedValue = 1

func (m *message) numberPoint(value float64, marks bool) {
	if marks {
		m.varint(8, noRecordedValue)
	} else {
		m.fixed64(4, math.Float64bits(value))
	}
}

// histogramPoint takes cumulative buckets, their sum and their count.
func (m *message) histogramPoint(values []float64, marks bool) {
	if marks {
		values = make([]float64, histogramSeries)
		m.varint(10, noRecordedValue)
	}
	m.fixed64(4, uint64(values[histogramSeries-1]))
	m.fixed64(5, math.Float64bits(values[histogramSeries-2]))
	counts, below := m.open(6), 0.0
	for _, count := range values[:len(bucketBounds)] {
		m.b, below = binary.LittleEndian.AppendUint64(m.b, uint64(count-below)), count
	}
	m.close(counts)
	m.text(7, string(explicitBounds))
}

// pointAttributes leaves out the job and the instance, which come from the resource.
func (m *message) pointAttributes(field int, target *[len(targetLabels)]string, labels []string) {
	for i, name := range targetLabels {
		if name != "job" && name != "instance" {
			m.textAttribute(field, name, target[i])
		}
	}
	for i := 0; i < len(labels); i += 2 {
		m.textAttribute(field, labels[i], labels[i+1])
	}
}
