package query

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// asTotals turns a series' deltas into a counter, for another program's PromQL. After a
// pause, the counter also has a sample at the start of the next delta, unless that is before minTime.
func asTotals(ctx context.Context, s promql.Series, encodedDeltas []byte, minTime int64, memory *signal.Tab) (promql.Series, error) {
	const mostBuckets = 40_000 // adding may move every one
	deltas, err := new(series.Codec).ReadDeltas(nil, encodedDeltas)
	if err := cmp.Or(malformed(err), memory.Add(2*floatBytes*len(s.Floats))); err != nil {
		return s, err
	}
	startOf := func(t int64) (start int64, isDelta bool) {
		if i := series.FirstDelta(deltas, t); i < len(deltas) && deltas[i].T == t {
			return t - int64(deltas[i].Length), true
		}
		return t, false
	}
	totals := promql.Series{Metric: s.Metric}
	previous, total := minTime-1, 0.0
	for _, p := range s.Floats {
		if start, isDelta := startOf(p.T); isDelta {
			if p.F < 0 {
				return s, executionError(fmt.Sprintf("the metric %.200q has negative deltas, which the reader would take for resets: ask Pail's own query API for its rate", s.Metric.Get(model.MetricNameLabel)))
			}
			if previous+1 < start && start < p.T {
				totals.Floats = append(totals.Floats, promql.FPoint{T: start, F: total})
			}
			p.F += total
		}
		if totals.Floats = append(totals.Floats, p); !math.IsNaN(p.F) && !math.IsInf(p.F, 0) {
			total = p.F
		}
		previous = p.T
	}
	previous = minTime - 1
	var sum *histogram.FloatHistogram
	for _, p := range s.Histograms {
		if start, isDelta := startOf(p.T); isDelta {
			series.MendHistogram(p.H)
			if p.H.CounterResetHint = histogram.UnknownCounterReset; sum == nil {
				sum = &histogram.FloatHistogram{Schema: p.H.Schema, ZeroThreshold: p.H.ZeroThreshold}
			}
			if previous+1 < start && start < p.T {
				totals.Histograms = append(totals.Histograms, promql.HPoint{T: start, H: sum})
			}
			if sum = sum.Copy(); (sum.Size()+p.H.Size())/bucketBytes > mostBuckets {
				return s, refusal.OverLimit.Errorf("the deltas of a series pass the limit of %d buckets in a sum of histograms: send a coarser schema", mostBuckets)
			}
			align([]**histogram.FloatHistogram{&sum, &p.H})
			_, _, _, err := sum.Add(p.H)
			if err := cmp.Or(malformed(err), memory.Add(sum.Size()), sched.Yield(ctx)); err != nil {
				return s, err
			}
			p.H = sum
		}
		totals.Histograms = append(totals.Histograms, p)
		previous = p.T
	}
	return totals, nil
}
