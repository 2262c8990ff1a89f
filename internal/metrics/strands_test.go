package metrics

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// BenchmarkStrands reports what a sample takes in a block, and a series in a rule and in a panel, for each kind of sender.
func BenchmarkStrands(b *testing.B) {
	const pods, routes, rounds = 20, 50, 240
	remote := func(replicas ...string) func(int, int64) signal.Write {
		return func(pod int, at int64) signal.Write {
			var rows []row
			for r, replica := range replicas {
				for route := range routes {
					set := labels.FromStrings("__name__", "jobs_total", "job", "api", "instance", fmt.Sprint(pod), "route", fmt.Sprint(route), "__replica__", replica)
					rows = append(rows, row{labels: set, t: at - int64(r)*7*second, f: float64((at - long) * int64(route) / 997)})
				}
			}
			return writeOf(b, tenant, nil, rows...)
		}
	}
	otlp := func(temporality pmetric.AggregationTemporality, start func(at int64) int64) func(int, int64) signal.Write {
		return func(pod int, at int64) signal.Write {
			return process{fmt.Sprint(pod), "app"}.write(b, func(metrics pmetric.MetricSlice) {
				for route := range routes {
					addSum(metrics, temporality, start(at), at, (at-long)*int64(route)/997-(start(at)-long)*int64(route)/997)
					metrics.At(route).Sum().DataPoints().At(0).Attributes().PutStr("route", fmt.Sprint(pod, "/", route))
				}
			})
		}
	}
	previous := func(at int64) int64 { return at - interval }
	for name, send := range map[string]func(pod int, at int64) signal.Write{
		"plain": remote(""), "replica": remote("a"), "pair": remote("a", "b"),
		"cumulative": otlp(pmetric.AggregationTemporalityCumulative, func(int64) int64 { return long }),
		"restarting": otlp(pmetric.AggregationTemporalityCumulative, previous),
		"delta":      otlp(pmetric.AggregationTemporalityDelta, previous),
	} {
		b.Run(name, func(b *testing.B) {
			now := int64(epoch)
			sig := newAt(&now)
			var chunks []signal.Chunk
			for i := range rounds * pods {
				chunks = append(chunks, send(i%pods, epoch-int64(rounds-i/pods)*interval).Chunks...)
			}
			var flushed, merged signaltest.Sink
			require.NoError(b, sig.Flush(b.Context(), keys.All, chunks, &flushed))
			require.NoError(b, sig.Merge(b.Context(), flushed.Blocks, forever, &merged))
			tail := sig.NewTail(keys.All, merged.Blocks)
			require.NoError(b, tail.(signal.Warmer).Warm(b.Context(), merged.Blocks))
			const text = `sum(rate(jobs_total{job="api"}[5m]))`
			_, err := evaluate(b.Context(), onePiece{tail: tail}, text, now)
			require.NoError(b, err)
			require.NoError(b, extend(b.Context(), tail, merged.Blocks))
			for kind, q := range map[string]query.Query{"rule": {Text: text, Start: now, End: now}, "panel": {Text: text, Start: now - 50*minute, End: now, Step: interval}} {
				b.Run(kind, func(b *testing.B) {
					start := cpuTime()
					for b.Loop() {
						statement, err := query.Parse(q)
						require.NoError(b, err)
						_, err = query.Client{Scanner: onePiece{tail: tail}, Hasher: hasher, Tenant: tenant}.Evaluate(b.Context(), statement)
						require.NoError(b, err)
					}
					b.ReportMetric(float64(cpuTime()-start)/float64(b.N*pods*routes), "cpu-ns/series")
					b.ReportMetric(float64(sizeOf(merged.Blocks))/(pods*routes*rounds), "B/sample")
				})
			}
		})
	}
}
