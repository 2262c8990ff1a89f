// Package traces is the signal of OTLP spans. It decodes writes, and joins its parts into a signal.Signal.
//
// A span takes these steps:
//
//  1. DecodeOTLP gives it a canonical encoding (package span), and puts it in a chunk for its shard (package chunk).
//  2. Once that is committed, the shard's replicas index the chunk in memory (package tail).
//  3. A flush writes it to a Parquet block, which merges later join with others (package block).
//  4. A query asks the shards (package query), and each reads its tail and blocks (package scan).
//     Package protocol has the messages between those two, and package traceql has the language.
//
// A span's key is a hash of its tenant and trace id, so a whole trace lies in
// one shard. Its identity is its content, resource and scope included, in a
// canonical encoding: it counts once however it was batched or encoded, and two
// spans that differ in anything are both kept, even if they share a span id.
// Every field of OTLP comes back as it went in.
package traces

import (
	"context"
	"math"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/protocol"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
)

type traces struct {
	block.Builder
	recentBytes int64 // of blocks' indexes, that a lookup keeps cached
}

var (
	_ signal.Packer         = traces{}
	_ signal.Digester       = traces{}
	_ signal.DigestVerifier = traces{}
)

// New returns the traces signal of the store that has this hasher.
func New(hasher *keys.Hasher) signal.Signal {
	return traces{block.Builder{Hasher: hasher, FlushBytes: math.MaxInt64}, scan.DefaultRecentBytes}
}

// Key returns the key of all the spans of a tenant's trace.
func Key(hasher *keys.Hasher, tenant string, id span.ID) uint64 { return id.Key(hasher.Seed(tenant)) }

// Count implements signal.Signal.
func (traces) Count(c signal.Chunk) (n int, err error) {
	err = new(chunk.Reader).EachSpan(c.Data, func(*span.Span) { n++ })
	return n, err
}

// NewTail implements signal.Signal.
func (t traces) NewTail(r keys.Range, _ []signal.Block) signal.Tail {
	return &scannedTail{tail.New(t.Hasher, r), t}
}

// scannedTail answers scans from a tail and from the blocks of their views.
type scannedTail struct {
	*tail.Tail
	signal traces
}

func (t *scannedTail) newScan(ctx context.Context, v signal.View) (*scan.Scan, error) {
	limits := scan.Limits{InFlight: t.signal.Within(ctx).ScanBytes(), Recent: t.signal.recentBytes}
	return scan.New(v, t.signal.Hasher, t.Visible(v), limits)
}

// Scan implements signal.Tail.
func (t *scannedTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	q, err := protocol.DecodeRequest(request)
	if err != nil {
		return nil, refusal.Invalid.Errorf("decode a scan of traces: %w", err)
	}
	s, err := t.newScan(ctx, v)
	if err != nil {
		return nil, err
	}
	return s.Answer(ctx, q)
}

// Cover implements signal.Tail.
func (t *scannedTail) Cover(ctx context.Context, v signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	s, err := t.newScan(ctx, v)
	if err != nil {
		return err
	}
	return s.Cover(ctx, d, found)
}

// Pack implements signal.Packer.
func (traces) Pack(chunks []signal.Chunk) []signal.Chunk { return chunk.Pack(chunks) }

// Spans counts those of some chunks, as far as they can be read. It decompresses nothing.
func Spans(chunks []signal.Chunk) int { return chunk.Spans(chunks) }

// Reach implements signal.Signal. The selectors are trace ids.
func (traces) Reach(_ context.Context, h *keys.Hasher, d signal.Deletion) (keys.Range, error) {
	if d.Start != math.MinInt64 || d.End != math.MaxInt64 {
		return keys.All, refusal.Invalid.Errorf("a trace is deleted whole: give no start and no end")
	}
	ids := span.IDSet{}
	err := ids.Add(d.Selectors)
	reach := keys.Range{Lo: math.MaxUint64}
	for id := range ids {
		reach = reach.Hull(keys.One(Key(h, d.Tenant, id)))
	}
	return reach, err
}
