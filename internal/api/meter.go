package api

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/sched"
)

func newDurations() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "pail_request_duration_seconds",
		Help:    "Time from a request's headers to its reply: the acknowledgement of a write, or the answer to a query.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .15, .2, .3, .4, .5, .75, 1, 2.5, 5, 10, 30, 120},
	}, []string{"route", "needs", "status"})
}

// Collector returns the metrics of the server's requests.
func (s *Server) Collector() prometheus.Collector { return s.durations }

// meter times one route's requests. It looks a histogram up by its labels only
// once for each status, since that takes a lock.
type meter struct {
	durations prometheus.ObserverVec
	byStatus  [600]atomic.Pointer[prometheus.Observer]
}

func (m *meter) observe(status int, took time.Duration) {
	slot := &m.byStatus[min(status, len(m.byStatus)-1)]
	if slot.Load() == nil {
		slot.Store(new(m.durations.WithLabelValues(strconv.Itoa(status))))
	}
	(*slot.Load()).Observe(took.Seconds())
}

func (s *Server) timed(route Route, h func(*recorder, *http.Request)) http.HandlerFunc {
	needs := route.Need.String()
	if route.Need == Public {
		needs = "nothing"
	}
	m := &meter{durations: s.durations.MustCurryWith(prometheus.Labels{"route": route.Pattern, "needs": needs})}
	return func(w http.ResponseWriter, r *http.Request) {
		start, reply := time.Now(), recorders.Get().(*recorder)
		*reply = recorder{ResponseWriter: w, ctx: r.Context(), status: http.StatusOK}
		func() {
			defer reply.unsent.Free()
			h(reply, r)
		}()
		if !isDelegated(r) { // the node that the client has called counts it
			m.observe(reply.status, time.Since(start))
		}
		*reply = recorder{}
		recorders.Put(reply)
	}
}

// pieceBytes is how much the protocols encode of a long answer before they write it.
const pieceBytes = 64 << 10

var recorders = sync.Pool{New: func() any { return new(recorder) }}

// recorder notes a reply's status. Handlers reach the rest through http.ResponseController.
type recorder struct {
	http.ResponseWriter
	ctx    context.Context
	status int
	begun  bool // some of the reply has been written
	cutOff bool // the rest of it cannot be
	unsent sched.Unsent
}

func (r *recorder) WriteHeader(status int) {
	r.status = status
	r.begun = true
	r.ResponseWriter.WriteHeader(status)
}

// Write also gives way between the pieces of a long answer.
func (r *recorder) Write(p []byte) (int, error) {
	r.begun = true
	ctx := r.unsent.Encoding(r.ctx)
	sched.Pause(ctx)
	n, err := r.ResponseWriter.Write(p)
	if err == nil && n >= pieceBytes {
		err = sched.Yield(ctx)
	}
	return n, err
}

func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// WriteDuringRead writes a part of the reply from inside a read that Streams, which keeps no core meanwhile.
func WriteDuringRead(ctx context.Context, w http.ResponseWriter, part []byte) error {
	reply := w.(*recorder)
	reply.begun = true
	sched.Pause(ctx)
	_, err := reply.ResponseWriter.Write(part)
	return err
}

// CutOff ends a reply that has begun and cannot be finished, in a way that no client takes for its end.
// The handler must then return.
func CutOff(w http.ResponseWriter) { w.(*recorder).cutOff = true }
