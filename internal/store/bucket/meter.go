package bucket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// operation is a kind of request, as the store bills it.
type operation int

const (
	opPut operation = iota
	opGet
	opList
	opDelete
	operations // how many there are
)

var operationNames = [operations]string{"put", "get", "list", "delete"}

// Counts is a number of requests sent, hedges and retries included.
// Each step of an upload counts as a Put.
type Counts struct{ Put, Get, List, Delete int64 }

// meter counts the requests of one operation.
type meter struct {
	requests                atomic.Int64
	hedges, failures, bytes prometheus.Counter
	seconds                 prometheus.Histogram
}

func newMeter(registry prometheus.Registerer, op operation) *meter {
	factory := promauto.With(registry)
	labels := prometheus.Labels{"operation": operationNames[op]}
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "pail_bucket_" + name, Help: help, ConstLabels: labels}
	}
	m := &meter{
		hedges:   factory.NewCounter(counter("hedges_total", "Requests sent because an earlier one was slow.")),
		failures: factory.NewCounter(counter("failures_total", "Requests that were denied, or ended without a definite reply.")),
		bytes:    factory.NewCounter(counter("bytes_total", "Bytes of objects sent or received.")),
		seconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pail_bucket_request_seconds", Help: "Time taken by single requests that got a definite reply.",
			ConstLabels: labels, Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
		}),
	}
	factory.NewCounterFunc(counter("requests_total", "Requests sent to the bucket, hedges and retries included."),
		func() float64 { return float64(m.requests.Load()) })
	return m
}

func (m *meter) record(took time.Duration, bytes int64, err error) {
	switch {
	case errors.Is(err, ErrDenied):
		m.failures.Inc()
	case definite(err):
		m.seconds.Observe(took.Seconds())
		m.bytes.Add(float64(bytes))
	case !errors.Is(err, context.Canceled):
		m.failures.Inc()
	}
}

// metersKey has a Client's meters in the context of each attempt.
type metersKey struct{}

// meterExtra counts a request that a Bucket makes beside the one that it was called for.
func meterExtra(ctx context.Context, op operation) {
	if meters, ok := ctx.Value(metersKey{}).(*[operations]*meter); ok {
		meters[op].requests.Add(1)
	}
}

// definite reports whether a request that ended with err was answered, so
// that sending it again would tell nothing more.
func definite(err error) bool {
	_, answered := errors.AsType[*Undeleted](err)
	return err == nil || answered || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) ||
		errors.Is(err, ErrNotModified) || errors.Is(err, ErrDenied) || errors.Is(err, errCutReply)
}
