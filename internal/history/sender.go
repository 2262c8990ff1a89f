package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"pail/client"
	"pail/internal/base/round"
)

const (
	// writeBytes is the size of a write before compression, which a node with the least memory still takes.
	writeBytes  = 1 << 20
	sampleBytes = 18
	// A write waits for the bucket, so several are under way.
	writesAtOnce = 8
)

// outcome is what has become of an import's writes.
type outcome struct {
	stored, refused atomic.Int64
	firstRefusal    atomic.Pointer[client.Error]
}

func (o *outcome) err() error {
	if o.refused.Load() == 0 {
		return nil
	}
	return fmt.Errorf("rows were refused in %d of the writes. The first reply was: %w", o.refused.Load(), o.firstRefusal.Load())
}

// sender packs the samples of one piece into writes.
type sender struct {
	Selection
	ctx     context.Context // it ends when a write has failed
	writes  *round.Group
	write   Write
	outcome *outcome
	finder  *twinFinder

	labels labels.Labels // of the series that is being read
	twins  []twin
	twin   *twin // the one that is being written to, if any

	batch  prompb.WriteRequest
	series prompb.TimeSeries // which is not yet in the batch
	bytes  int
}

func newSender(ctx context.Context, s Selection, write Write, finder *twinFinder, out *outcome) *sender {
	writes, ctx := round.NewGroup(ctx)
	writes.SetLimit(writesAtOnce)
	return &sender{Selection: s, ctx: ctx, writes: writes, write: write, outcome: out, finder: finder}
}

// begin names the series of the samples that follow, and reports whether they are wanted.
func (s *sender) begin(own labels.Labels, external map[string]string) (selected bool, err error) {
	if s.labels, selected = s.name(own, external); !selected {
		return false, nil
	}
	s.writeTo(s.labels)
	s.twin = nil
	s.twins, err = s.finder.of(s.ctx, s.labels)
	return true, err
}

func (s *sender) writeTo(series labels.Labels) {
	s.endSeries()
	s.series.Labels = prompb.FromLabels(series, nil)
}

// place chooses the series for a sample, and reports whether Pail lacks it.
// The source's series ends where its first twin begins, and from then on only fills the twins' gaps.
func (s *sender) place(at int64) (lacking bool) {
	t, latest := twinAt(s.twins, at)
	if t == nil {
		return true
	}
	if s.twin == nil {
		s.series.Samples = append(s.series.Samples, prompb.Sample{Timestamp: at, Value: math.Float64frombits(value.StaleNaN)})
	}
	if t != s.twin {
		s.twin = t
		s.writeTo(t.labels)
	}
	return latest != at
}

func (s *sender) endSeries() {
	empty := prompb.TimeSeries{Labels: s.series.Labels}
	if len(s.series.Samples)+len(s.series.Histograms) > 0 {
		s.batch.Timeseries = append(s.batch.Timeseries, s.series)
		s.bytes += empty.Size()
	}
	s.series = empty
}

// addChunk adds those of a chunk's samples whose times are wanted.
func (s *sender) addChunk(chunk chunkenc.Chunk, wanted func(int64) bool) (err error) {
	samples := chunk.Iterator(nil)
	for kind := samples.Next(); kind != chunkenc.ValNone && err == nil; kind = samples.Next() {
		switch {
		case !wanted(samples.AtT()):
		case kind == chunkenc.ValFloat:
			err = s.addFloat(samples.At())
		default:
			err = s.addHistogram(samples.AtFloatHistogram(nil))
		}
	}
	return cmp.Or(err, samples.Err())
}

func (s *sender) addFloat(at int64, v float64) error {
	if !s.place(at) {
		return s.grow(0)
	}
	s.series.Samples = append(s.series.Samples, prompb.Sample{Timestamp: at, Value: v})
	return s.grow(sampleBytes)
}

// addHistogram takes out what depends on the sample's chunk, so that it is the same from every source.
func (s *sender) addHistogram(at int64, h *histogram.FloatHistogram) error {
	if !s.place(at) {
		return s.grow(0)
	}
	h = h.Copy().Compact(0)
	if h.CounterResetHint != histogram.GaugeType {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	encoded := prompb.FromFloatHistogram(at, h)
	s.series.Histograms = append(s.series.Histograms, encoded)
	return s.grow(encoded.Size())
}

func (s *sender) grow(bytes int) error {
	if s.bytes += bytes; s.bytes < writeBytes {
		return nil
	}
	s.flush()
	return s.ctx.Err()
}

func (s *sender) flush() {
	s.endSeries()
	if batch := s.batch; len(batch.Timeseries) > 0 {
		s.writes.Go(func() error { return s.send(&batch) })
	}
	s.batch = prompb.WriteRequest{}
	s.bytes = 0
}

func (s *sender) send(batch *prompb.WriteRequest) error {
	body, err := batch.Marshal()
	if err == nil {
		err = s.writePatiently(snappy.Encode(nil, body))
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		s.outcome.firstRefusal.CompareAndSwap(nil, refusal)
		s.outcome.refused.Add(1)
		return nil
	} else if err != nil {
		return fmt.Errorf("write to Pail: %w", err)
	}
	for _, series := range batch.Timeseries {
		s.outcome.stored.Add(int64(len(series.Samples) + len(series.Histograms)))
	}
	return nil
}

// writePatiently waits out the tenant's rate limit, however low that is.
func (s *sender) writePatiently(compressed []byte) error {
	for {
		err := s.write(s.ctx, compressed)
		if statusOf(err) != http.StatusTooManyRequests || !round.Sleep(s.ctx, time.Second) {
			return err
		}
	}
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Status
	}
	return 0
}

// finish takes the error of reading, and returns once every write has been answered.
func (s *sender) finish(reading error) error {
	if reading == nil {
		s.flush()
	}
	return cmp.Or(s.writes.Wait(), reading)
}
