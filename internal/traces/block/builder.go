package block

import (
	"cmp"
	"context"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/span"
)

// Builder writes blocks, by flushing chunks and by merging blocks, and checks them. Its methods are those of signal.Signal.
type Builder struct {
	Hasher *keys.Hasher
	// FlushBytes is how much of its spans a flush holds decompressed. The other bounds on memory are parts of it.
	FlushBytes int64
}

// Within returns t with the bounds that suit the memory which one task may hold on this node.
func (t Builder) Within(ctx context.Context) Builder {
	t.FlushBytes = min(t.FlushBytes, sched.From(ctx).TaskBytes()/2)
	return t
}

// groupBytes is smaller on a small node, since encoding a row group takes several copies of it.
func (t Builder) groupBytes() int { return int(min(max(t.FlushBytes/8, MinGroupBytes), maxGroupBytes)) }

// GroupRowsKey is for a context's value that replaces GroupRows. Tests draw it at random, so that a few spans reach what otherwise takes many.
type GroupRowsKey struct{}

func groupRowsIn(ctx context.Context) int {
	rows, _ := ctx.Value(GroupRowsKey{}).(int)
	return cmp.Or(rows, GroupRows)
}

// indexBytes bounds what a block's writer gathers for its indexes of traces and terms.
func (t Builder) indexBytes() int { return int(min(t.FlushBytes/2, signal.MaxIndexBytes)) }

// sortedSpans is how many spans of one trace a flush sorts at once.
func (t Builder) sortedSpans() int64 { return t.FlushBytes / 4 / span.Overhead }

// ScanBytes is how much of its blocks a scan fetches and decodes at once.
func (t Builder) ScanBytes() int64 { return min(t.FlushBytes/2, MaxScanBytes) }
