package prom

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"pail/internal/base/wire"
)

const (
	samplesInChunk = 120
	// A series is cut into several frames only near the 50 MB that Prometheus takes, since it reads each frame as a series of its own.
	maxFrameBytes = 32 << 20
)

// frameEncoder appends the frames of a streamed remote read. Each is a length, a CRC-32C, and a message with the chunks of one series.
type frameEncoder struct {
	wire.Writer
	query int64

	chunks []prompb.Chunk
	// The last of chunks is open, and has no Data yet, unless these are nil.
	open     chunkenc.Chunk
	appender chunkenc.Appender
	previous *histogram.FloatHistogram
}

func (e *frameEncoder) add(s promql.Series) (err error) {
	e.chunks = e.chunks[:0]
	eachSample(s, e.addFloat, func(t int64, h *histogram.FloatHistogram) {
		if err == nil {
			err = e.addHistogram(t, h)
		}
	})
	e.endChunk()
	set := prompb.FromLabels(s.Metric, nil)
	for rest := e.chunks; len(rest) > 0 && err == nil; {
		n := 0
		for bytes := 0; n < len(rest) && bytes < maxFrameBytes; n++ {
			bytes += rest[n].Size()
		}
		err = e.addFrame(&prompb.ChunkedSeries{Labels: set, Chunks: rest[:n]})
		rest = rest[n:]
	}
	return err
}

func (e *frameEncoder) addFrame(s *prompb.ChunkedSeries) error {
	const checksumBytes = 4
	message := prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{s}, QueryIndex: e.query}
	size := message.Size()
	e.Grow(binary.MaxVarintLen64 + checksumBytes + size)
	e.Count(size)
	frame := e.B[len(e.B):][:checksumBytes+size]
	_, err := message.MarshalToSizedBuffer(frame[checksumBytes:])
	binary.BigEndian.PutUint32(frame, wire.Checksum(frame[checksumBytes:]))
	e.B = e.B[:len(e.B)+len(frame)]
	return err
}

func (e *frameEncoder) beginChunk(c chunkenc.Chunk, t int64) {
	e.endChunk()
	e.open = c
	e.appender, _ = c.Appender() // an empty chunk always has one
	e.chunks = append(e.chunks, prompb.Chunk{MinTimeMs: t, Type: prompb.Chunk_Encoding(c.Encoding())})
}

func (e *frameEncoder) endChunk() {
	if e.open != nil {
		e.chunks[len(e.chunks)-1].Data = e.open.Bytes()
	}
	e.open, e.appender, e.previous = nil, nil, nil
}

func (e *frameEncoder) addFloat(t int64, v float64) {
	if e.open == nil || e.previous != nil || e.open.NumSamples() == samplesInChunk {
		e.beginChunk(chunkenc.NewXORChunk(), t)
	}
	e.appender.Append(0, t, v)
	e.chunks[len(e.chunks)-1].MaxTimeMs = t
}

// addHistogram begins a chunk where the buckets change, so that each histogram is read back with just its own.
func (e *frameEncoder) addHistogram(t int64, h *histogram.FloatHistogram) (err error) {
	const appendOnly = true
	p := e.previous
	follows := p != nil && e.open.NumSamples() < samplesInChunk && slices.Equal(p.PositiveSpans, h.PositiveSpans) && slices.Equal(p.NegativeSpans, h.NegativeSpans)
	if follows {
		_, _, _, err = e.appender.AppendFloatHistogram(nil, 0, t, h, appendOnly)
	}
	if !follows || err != nil {
		e.beginChunk(chunkenc.NewFloatHistogramChunk(), t)
		_, _, _, err = e.appender.AppendFloatHistogram(nil, 0, t, h, appendOnly)
	}
	e.previous = h
	e.chunks[len(e.chunks)-1].MaxTimeMs = t
	return err
}
