package signaltest

import (
	"syscall"
	"testing"
	"time"
)

// RunPieces is a benchmark of some short pieces of work, which have so many rows together. It reports the sum of
// each piece's least time. That leaves out the collector, but unlike a mean it holds still on a crowded machine.
func RunPieces(b *testing.B, pieces, rows int, work func(piece int)) {
	least := make([]time.Duration, pieces)
	for b.Loop() {
		for i := range least {
			start := time.Now()
			work(i)
			if took := time.Since(start); least[i] == 0 || took < least[i] {
				least[i] = took
			}
		}
	}
	var sum time.Duration
	for _, took := range least {
		sum += took
	}
	b.ReportMetric(float64(sum)/float64(rows), "least-ns/row")
}

// CPUTime returns what the process has taken, the collector included.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
