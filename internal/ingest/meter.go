package ingest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/store/commit"
)

type meter struct {
	flushes, declined, missed, resentBatches, resentWrites, lifted prometheus.Counter
	// whole times a client's write until it is committed. The others time its steps, on its flusher.
	whole, held, build, segment, record prometheus.Observer
}

func newMeter(w *Writer) meter {
	metrics := promauto.With(w.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("pail_ingest_buffer_bytes", "Memory held by writes that are not yet committed.", func() float64 {
		w.mu.Lock()
		defer w.mu.Unlock()
		return float64(w.used)
	})
	gauge("pail_ingest_lanes", "Lanes that this node holds open for writes. Only flushers and those next in line have any.", func() float64 {
		return float64(len(w.Lanes.Positions(commit.Ingest)))
	})
	gauge("pail_ingest_intake_bytes_per_second", "What this node's clients write. The sum for a zone sets the size of its crew.", w.Intake)
	steps := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "pail_ingest_step_seconds",
		Help:    "The time until a write is committed (whole), and on its flusher the wait for a flush (held) and each flush's build, segment and record.",
		Buckets: []float64{.001, .0025, .005, .01, .02, .035, .05, .075, .1, .125, .15, .2, .25, .3, .4, .5, .75, 1, 2.5, 5},
	}, []string{"step"})
	return meter{
		whole:         steps.WithLabelValues("whole"),
		held:          steps.WithLabelValues("held"),
		build:         steps.WithLabelValues("build"),
		segment:       steps.WithLabelValues("segment"),
		record:        steps.WithLabelValues("record"),
		flushes:       counter("pail_ingest_flushes_total", "Segments in which this node flushed its zone's writes."),
		declined:      counter("pail_ingest_declined_total", "Hand-overs of this node's writes that a flusher had no room for."),
		missed:        counter("pail_ingest_missed_flushes_total", "Hand-overs that came just after their flush, and went on to the next flusher."),
		resentBatches: counter("pail_ingest_resent_batches_total", "Batches sent again on another lane because theirs was stuck or fenced."),
		lifted:        counter("pail_ingest_dropped_for_lifts_total", "Buffered writes that were dropped, because a deletion was lifted while they were held up."),
		resentWrites:  counter("pail_ingest_resent_writes_total", "Writes sent to another flusher too because theirs was slow."),
	}
}
