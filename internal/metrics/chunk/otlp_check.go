package chunk

import (
	"errors"
	"time"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/base/unixtime"
)

var (
	errNoKind     = errors.New("it is no gauge, sum, histogram or summary. If it is an intGauge or the like, upgrade its sender to OTLP 1.0")
	errNoTime     = errors.New("a point has no timeUnixNano")
	errLateTime   = errors.New("a point's time is after 2262: send Unix nanoseconds")
	errEmptyPoint = errors.New("a point has neither asDouble nor asInt")
	errOldLabels  = errors.New("a point has labels, which OTLP has replaced with attributes: upgrade its sender to OTLP 1.0")
	errBounds     = errors.New("a histogram's explicitBounds must rise, and be one fewer than its bucketCounts")
	errOverfull   = errors.New("a histogram's bucketCounts add up to more than its count: send each bucket's own count, and no running totals")
)

// checkPoint refuses a point that the translator would put in 1970, take for a zero, or give wrong buckets.
func checkPoint[Point dataPoint[Point]](point Point) error {
	if point.Timestamp() == 0 {
		return errNoTime
	}
	if int64(point.Timestamp()) < 0 {
		return errLateTime
	}
	if p, ok := any(point).(pmetric.NumberDataPoint); ok && p.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !p.Flags().NoRecordedValue() {
		return errEmptyPoint
	}
	if p, ok := any(point).(pmetric.HistogramDataPoint); ok && !hasSoundBounds(p) {
		return errBounds
	} else if ok && !holdsItsBuckets(p) {
		return errOverfull
	}
	return unixtime.Check(int64(point.Timestamp()), time.Nanosecond)
}

// hasSoundBounds allows counts to be missing at the end, which loses nothing.
func hasSoundBounds(p pmetric.HistogramDataPoint) bool {
	bounds := p.ExplicitBounds()
	for i := 1; i < bounds.Len(); i++ {
		if bounds.At(i) < bounds.At(i-1) {
			return false
		}
	}
	return p.BucketCounts().Len() <= bounds.Len()+1
}

// holdsItsBuckets allows a count that is absent, and one that is greater. The last bucket is made from the count, so that loses nothing.
func holdsItsBuckets(p pmetric.HistogramDataPoint) bool {
	if p.Count() == 0 || p.Flags().NoRecordedValue() {
		return true
	}
	left := p.Count()
	for _, count := range p.BucketCounts().All() {
		if count > left {
			return false
		}
		left -= count
	}
	return true
}
