package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// selected is a storage.Series whose points stay encoded until they are read.
type selected struct {
	labels labels.Labels
	points []byte // as series.Codec wrote them
	// These are those of series.Series, and deltas is as Codec.WriteDeltas wrote them.
	doubt  series.Doubt
	deltas []byte
	// computed says that the points are a query's results, not stored samples.
	computed bool
	// If the engine is to read it, these are the selector that found it and the engine's context.
	term *term
	ctx  context.Context
}

func (s *selected) hasDeltas() bool { return len(s.deltas) > 0 }

func (s *selected) decode(c *series.Codec) (p series.Points, err error) {
	err = c.Read(s.points, &p)
	return p, err
}

// seriesWriter encodes a list of series. The list runs to the end of its bytes.
type seriesWriter struct {
	wire.Writer
	codec  series.Codec
	points wire.Writer
}

func (w *seriesWriter) add(set labels.Labels, p series.Points) {
	w.addRead(set, &series.Series{Points: p})
}

// addRead adds a series with what package sources has found out about it.
func (w *seriesWriter) addRead(set labels.Labels, s *series.Series) {
	series.WriteLabels(&w.Writer, set)
	w.addPoints(s.Points)
	w.codec.WriteDeltas(&w.points, s.Deltas)
	w.endPoints()
	w.Byte(byte(s.Doubt))
}

func (w *seriesWriter) addSelected(s *selected) {
	series.WriteLabels(&w.Writer, s.labels)
	w.Bytes(s.points)
	w.Bytes(s.deltas)
	w.Byte(byte(s.doubt))
}

func (w *seriesWriter) addPoints(p series.Points) {
	w.codec.Write(&w.points, p)
	w.endPoints()
}

func (w *seriesWriter) endPoints() {
	w.Grow(binary.MaxVarintLen32 + len(w.points.B))
	w.Bytes(w.points.B)
	w.points.B = w.points.B[:0]
}

func readSeries(dst []*selected, list []byte) ([]*selected, error) {
	var builder labels.ScratchBuilder
	r := wire.NewReader(list)
	for len(r.B) > 0 {
		dst = append(dst, &selected{labels: series.ReadLabels(r, &builder), points: r.Bytes(), deltas: r.Bytes(), doubt: series.Doubt(r.Byte())})
	}
	return dst, malformed(r.Err())
}

func malformed(err error) error {
	if err != nil {
		return fmt.Errorf("decode a metrics scan: %w", err)
	}
	return nil
}

func (s *selected) Labels() labels.Labels { return s.labels }

func (s *selected) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	it.rest = wire.Reader{B: s.points}
	it.left = series.Points{}
	it.kind = chunkenc.ValNone
	it.computed = s.computed
	it.term = s.term
	it.ctx = s.ctx
	it.refused = nil
	return it
}

// iterator is a chunkenc.Iterator that decodes one series.Encoded at a time.
type iterator struct {
	rest         wire.Reader
	codec        series.Codec
	buffer, left series.Points
	computed     bool
	term         *term
	ctx          context.Context
	refused      error // memory, or a malformed histogram

	kind      chunkenc.ValueType
	current   series.Float
	histogram *histogram.FloatHistogram
}

func (it *iterator) Next() chunkenc.ValueType {
	left := &it.left
	if left.Len() == 0 && len(it.rest.B) > 0 {
		_ = sched.Yield(it.ctx) // the engine watches the context itself
		it.buffer.Reset()
		it.codec.ReadSome(&it.rest, &it.buffer)
		*left = it.buffer
		it.refused = it.term.readFloats(len(left.Floats))
	}
	switch {
	case it.refused != nil:
		it.stop()
	case len(left.Floats) > 0 && (len(left.Blobs) == 0 || left.Floats[0].T < left.Blobs[0].T):
		it.kind, it.current, left.Floats = chunkenc.ValFloat, left.Floats[0], left.Floats[1:]
	case len(left.Blobs) > 0:
		it.nextHistogram()
	default:
		it.kind = chunkenc.ValNone
	}
	return it.kind
}

func (it *iterator) stop() { it.kind, it.left, it.rest.B = chunkenc.ValNone, series.Points{}, nil }

// histogramOf decodes one that a selector has found, and pays for it.
func (t *term) histogramOf(data []byte) (*histogram.FloatHistogram, error) {
	h, err := series.Blob{Data: data}.Histogram()
	if err != nil {
		return nil, malformed(err)
	}
	series.MendHistogram(h)
	if t.added {
		countInnerAsZero(h)
	}
	return h, t.readHistogram(h)
}

func (it *iterator) nextHistogram() {
	h, err := it.term.histogramOf(it.left.Blobs[0].Data)
	if it.refused = err; err != nil {
		it.stop()
		return
	}
	if !it.computed && h.CounterResetHint != histogram.GaugeType {
		// As in Prometheus's storage, a counter is marked only when it is known to go on from the sample before.
		follows := it.kind == chunkenc.ValFloatHistogram && it.histogram.CounterResetHint != histogram.GaugeType &&
			h.Schema == it.histogram.Schema && h.ZeroThreshold == it.histogram.ZeroThreshold &&
			slices.Equal(h.CustomValues, it.histogram.CustomValues) && !h.DetectReset(it.histogram)
		if h.CounterResetHint = histogram.UnknownCounterReset; follows {
			h.CounterResetHint = histogram.NotCounterReset
		}
	}
	it.kind, it.current.T, it.histogram, it.left.Blobs = chunkenc.ValFloatHistogram, it.left.Blobs[0].T, h, it.left.Blobs[1:]
}

// millis keeps go vet from taking Seek for a misspelt io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	if it.kind == chunkenc.ValNone {
		it.Next()
	}
	for it.kind != chunkenc.ValNone && it.current.T < t {
		it.Next()
	}
	return it.kind
}

func (it *iterator) At() (int64, float64) { return it.current.T, it.current.F }

func (it *iterator) AtFloatHistogram(reuse *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if reuse == nil {
		return it.current.T, it.histogram.Copy()
	}
	it.histogram.CopyTo(reuse)
	return it.current.T, reuse
}

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("metrics: the iterator never stands at an integer histogram")
}

func (it *iterator) AtT() int64 { return it.current.T }

func (it *iterator) AtST() int64 { return 0 }

func (it *iterator) Err() error {
	if err := cmp.Or(it.refused, malformed(it.rest.Err())); err != nil {
		return storeError{err}
	}
	return nil
}
