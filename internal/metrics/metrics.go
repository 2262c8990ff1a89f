// Package metrics is the signal of Prometheus samples, native histograms,
// exemplars and metadata. It joins its parts into a signal.Signal: chunk decodes
// writes, tail holds recent points, block stores them, sources makes one series
// of what several senders wrote, and query answers PromQL.
//
// A series has one sample for each timestamp, however often and in whatever
// batches it was written: see series.Points.Normalize.
package metrics

import (
	"context"
	"math"
	"time"

	"pail/internal/base/keys"
	"pail/internal/metrics/block"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/tail"
	"pail/internal/sched"
	"pail/internal/signal"
)

// New returns the signal for the store that h belongs to.
func New(h *keys.Hasher) signal.Signal {
	return newMetrics(h, func() int64 { return time.Now().UnixMilli() })
}

func newMetrics(h *keys.Hasher, now func() int64) *metrics {
	return &metrics{hasher: h, now: now, spans: tail.UsualSpans, coldScans: newColdScans(), sheets: tail.NewSheets()}
}

// SheetsOf returns the memory for sheets of a signal that New has returned.
func SheetsOf(s signal.Signal) *tail.Sheets { return s.(*metrics).sheets }

// memoryOf returns about what the warming of a cache may hold, besides what it makes. A scan's
// blocks may take half of that, and so may each of the three parts of a flush.
func memoryOf(ctx context.Context) int64 { return sched.From(ctx).TaskBytes() / 2 }

// DecodeOTLP decodes an OTLP export request, naming its series as Prometheus does.
func DecodeOTLP(src signal.Source, protobuf []byte) (signal.Write, error) {
	return Decode(src, protobuf, chunk.DecodeOTLP)
}

type metrics struct {
	hasher    *keys.Hasher
	now       func() int64
	spans     tail.Spans
	coldScans *coldScans
	sheets    *tail.Sheets
}

func (m *metrics) NewTail(r keys.Range, compacted []signal.Block) signal.Tail {
	cold := int64(math.MinInt64)
	for _, b := range compacted {
		if c := b.Contents(); c.Keys.Overlaps(r) {
			cold = max(cold, after(c.MaxTime))
		}
	}
	s := &shard{Tail: tail.New(r, m.now, cold, m.spans, m.sheets), hasher: m.hasher, now: m.now, warmth: warmth{cold: cold, coldScans: m.coldScans}}
	s.extension.wanted = make(chan struct{}, 1)
	if cold == math.MinInt64 {
		s.warmth.finish()
	}
	return s
}

func (m *metrics) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	return block.Flush(ctx, memoryOf(ctx)/2, r, chunks, out)
}

func (m *metrics) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	return block.Merge(ctx, m.hasher, inputs, horizon, out)
}

var _ signal.Thinner = (*metrics)(nil)

func (m *metrics) Thin(ctx context.Context, b signal.Block, horizons signal.Horizons, out signal.BlockSink) error {
	return block.Thin(ctx, m.hasher, []signal.Block{b}, horizons, out)
}

func (*metrics) Expiring(ctx context.Context, b signal.Block, horizons signal.Horizons, found func(signal.Covered)) error {
	return block.Expiring(ctx, b, horizons, found)
}

func (*metrics) Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	return block.Weigh(ctx, b)
}

func (m *metrics) Verify(ctx context.Context, b signal.Block) (signal.Contents, error) {
	return block.Verify(ctx, m.hasher, b)
}

func (*metrics) Count(c signal.Chunk) (int, error) {
	counts, err := chunk.Count(c)
	return counts.Rows(), err
}

// shard is a signal.Tail and a signal.Learner.
type shard struct {
	*tail.Tail
	hasher  *keys.Hasher
	now     func() int64
	warmth  warmth
	results results

	extension extension
}

var _ signal.Learner = (*shard)(nil)

// Size implements signal.Sizer. The chunks of a service repeat its labels, so in 16 shards a sample takes five times
// the bytes that it takes in one. By their lengths, each split would call for the next.
func (*shard) Size(c signal.Chunk) int {
	const usualRowBytes = 8
	header, _ := chunk.ReadHeader(c) // Add has read it
	return usualRowBytes * header.Rows
}

func (s *shard) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	whole := func(job string) bool { return v.Keys.Covers(s.hasher.Service(v.Tenant, job)) }
	return query.Piece{Stored: admitted(s.stored(v), v.Only), Whole: whole, Seed: s.hasher.Seed(v.Tenant), Keeper: s.keeperOf(ctx, &v), Charge: v.Charge, Borrow: upTo(memoryOf(ctx), v.Borrow)}.Answer(ctx, request)
}

// upTo borrows no more than so many bytes in all. A scan can always wait for those, so on
// a small node the longest regular expressions are matched one after another, and not refused.
func upTo(bytes int64, borrow func(int64) error) func(int64) error {
	return func(wanted int64) error {
		wanted = min(wanted, bytes)
		bytes -= wanted
		return borrow(wanted)
	}
}
