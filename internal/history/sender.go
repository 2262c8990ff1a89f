package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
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
	stored, shadowed, refused atomic.Int64
	firstRefusal              atomic.Pointer[client.Error]
	// afterTwin counts the samples that Pail lacks and may not get, and firstAfterTwin is the earliest time of one.
	// Only the goroutine that reads uses them.
	afterTwin, firstAfterTwin int64
}

func (o *outcome) err() error { return errors.Join(o.errRefused(), o.errAfterTwin()) }

func (o *outcome) errAfterTwin() error {
	if o.afterTwin == 0 {
		return nil
	}
	return fmt.Errorf("%d samples were left out: their OTLP senders have no service.instance.id and had begun to write to Pail, so they could count twice. "+
		"None is left out up to --to %s", o.afterTwin, stamp(o.firstAfterTwin-1))
}

func (o *outcome) errRefused() error {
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

	twins twins // of the series that is being read
	ended bool  // says that it has got its staleness marker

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
	series, selected := s.name(own, external)
	if !selected {
		return false, nil
	}
	s.endSeries()
	s.series.Labels = prompb.FromLabels(series, nil)
	s.ended = false
	s.twins, err = s.finder.of(s.ctx, series)
	return true, err
}

// yieldsToTwin reports whether a twin has begun by some time. If one is about to, it ends the series there.
// That depends on no other sample of the source, so every import of a time does the same.
//
// A series never goes on after its twin. Its counter would leap by all that the twin has counted, and the twin may only be late.
func (s *sender) yieldsToTwin(at int64) bool {
	times := s.twins.times
	next, same := slices.BinarySearch(times, at)
	switch {
	case same:
	case next > 0 && at-times[next-1] < lookback:
		s.outcome.shadowed.Add(1)
	case next > 0 || s.twins.earlier:
		if s.outcome.afterTwin == 0 || at < s.outcome.firstAfterTwin {
			s.outcome.firstAfterTwin = at
		}
		s.outcome.afterTwin++
	default:
		if len(times) > 0 && times[0]-at < lookback && !s.ended {
			s.ended = true
			s.series.Samples = append(s.series.Samples, prompb.Sample{Timestamp: times[0], Value: math.Float64frombits(value.StaleNaN)})
		}
		return false
	}
	return true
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
	if s.yieldsToTwin(at) {
		return nil
	}
	s.series.Samples = append(s.series.Samples, prompb.Sample{Timestamp: at, Value: v})
	return s.grow(sampleBytes)
}

// addHistogram takes out what depends on the sample's chunk, so that it is the same from every source.
func (s *sender) addHistogram(at int64, h *histogram.FloatHistogram) error {
	if s.yieldsToTwin(at) {
		return nil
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
	samples := 0
	for _, series := range batch.Timeseries {
		samples += len(series.Samples) + len(series.Histograms)
	}
	return s.outcome.sendRemote(s.ctx, s.write, batch, samples)
}

func (o *outcome) sendRemote(ctx context.Context, write Write, batch *prompb.WriteRequest, samples int) error {
	body, err := batch.Marshal()
	if err != nil {
		return err
	}
	body = snappy.Encode(nil, body)
	return o.store(ctx, samples, func() error { return write(ctx, body) })
}

// store makes a write of so many rows, and waits out the tenant's rate limit, however low that is. That rows are refused is noted, and is no error.
func (o *outcome) store(ctx context.Context, rows int, write func() error) error {
	err := write()
	for statusOf(err) == http.StatusTooManyRequests && round.Sleep(ctx, time.Second) {
		err = write()
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		o.firstRefusal.CompareAndSwap(nil, refusal)
		o.refused.Add(1)
		return nil
	} else if err != nil {
		return fmt.Errorf("write to Pail: %w", err)
	}
	o.stored.Add(int64(rows))
	return nil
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
