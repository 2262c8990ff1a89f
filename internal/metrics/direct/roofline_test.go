package direct

import (
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
)

// BenchmarkWhatNoGraphCanSpare times, on values in the processor's cache, the arithmetic that a sum of rates needs for each step.
func BenchmarkWhatNoGraphCanSpare(b *testing.B) {
	const steps, window = 241, 4
	values, results, cells := make([]float64, steps+window), make([]float64, steps), make([]Cell, steps)
	for i := range values {
		values[i] = float64(1000 + i*i)
	}
	run := func(name string, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*steps), "ns/step")
		})
	}
	run("subtract", func() {
		for i := range results {
			results[i] = (values[i+window] - values[i]) * 1.05
		}
	})
	run("divide-twice", func() {
		for i := range results {
			results[i] = 60 / values[i] / values[0]
		}
	})
	run("add-exactly", func() { addAll(parser.SUM, cells, results) })
}
