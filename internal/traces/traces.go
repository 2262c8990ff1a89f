// Package traces stores spans and finds them again.
//
// A span's key is a hash of its tenant and trace id, so a whole trace lies in
// one shard. Its identity is its content, resource and scope included, in a
// canonical encoding: it counts once however it was batched or encoded, and two
// spans that differ in anything are both kept, even if they share a span id.
// Every field of OTLP comes back as it went in.
package traces

import (
	"cmp"
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
)

type traces struct {
	hasher      *keys.Hasher
	recentBytes int64 // of blocks' indexes, that a lookup keeps cached
	// flushBytes is how much of its spans a flush holds decompressed. The other bounds on memory are parts of it.
	flushBytes int64
}

// New returns the traces signal of the store that has this hasher.
func New(hasher *keys.Hasher) signal.Signal { return traces{hasher, defaultRecentBytes, math.MaxInt64} }

// within returns t with the bounds that suit the memory which one task may hold on this node.
func (t traces) within(ctx context.Context) traces {
	t.flushBytes = min(t.flushBytes, sched.From(ctx).TaskBytes()/2)
	return t
}

// groupBytes is smaller on a small node, since encoding a row group takes several copies of it.
func (t traces) groupBytes() int { return int(min(max(t.flushBytes/8, minGroupBytes), maxGroupBytes)) }

// groupRowsKey is for a context's value that replaces groupRows. Tests draw it at random, so that a few spans reach what otherwise takes many.
type groupRowsKey struct{}

func groupRowsIn(ctx context.Context) int {
	rows, _ := ctx.Value(groupRowsKey{}).(int)
	return cmp.Or(rows, groupRows)
}

// indexBytes bounds what a block's writer gathers for its indexes of traces and terms.
func (t traces) indexBytes() int { return int(min(t.flushBytes/2, signal.MaxIndexBytes)) }

// sortedSpans is how many spans of one trace a flush sorts at once.
func (t traces) sortedSpans() int64 { return t.flushBytes / 4 / spanOverhead }

// scanBytes is how much of its blocks a scan fetches and decodes at once.
func (t traces) scanBytes() int64 { return min(t.flushBytes/2, maxScanBytes) }

// Key returns the key of all the spans of a tenant's trace.
func Key(hasher *keys.Hasher, tenant string, id ID) uint64 { return id.key(hasher.Seed(tenant)) }

func (id *ID) key(seed uint64) uint64 { return xxh3.HashSeed(id[:], seed) }

// Spans counts those of some chunks, as far as they can be read. It decompresses nothing.
func Spans(chunks []signal.Chunk) (spans int) {
	p := packers.Get().(*packer) // for its list of runs
	for _, c := range chunks {
		if p.from.readHead(c.Data) == nil {
			for i := range p.from.runs {
				for stubs := p.from.runs[i].readStubs(); stubs.next(); {
					spans++
				}
			}
		}
		p.from.forget()
	}
	packers.Put(p)
	return spans
}

// Count implements signal.Signal.
func (traces) Count(c signal.Chunk) (n int, err error) {
	err = new(chunk).eachSpan(c.Data, func(*Span) { n++ })
	return n, err
}
