package signal

import (
	"context"
	"io"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
)

// Contents describes the rows of a block, so that a query can skip it.
type Contents struct {
	Keys             keys.Range
	MinTime, MaxTime int64 // Unix milliseconds, both included
	Rows             int64
	Tenants          TenantSet
	// Note is a few bytes of the signal's own, for what it must know of a block
	// without reading it. Every node holds the notes of all blocks.
	Note string
}

// Include widens c to describe o's rows too. It drops the Note.
func (c *Contents) Include(o Contents) {
	switch {
	case o.Rows == 0:
	case c.Rows == 0:
		*c = o
		c.Note = ""
	default:
		*c = Contents{c.Keys.Hull(o.Keys), min(c.MinTime, o.MinTime), max(c.MaxTime, o.MaxTime), c.Rows + o.Rows, c.Tenants | o.Tenants, ""}
	}
}

// MayHold reports whether any row could match a tenant, some keys and a span of time.
func (c *Contents) MayHold(tenants TenantSet, r keys.Range, minTime, maxTime int64) bool {
	return c.MinTime <= maxTime && minTime <= c.MaxTime && c.Keys.Overlaps(r) && c.Tenants&tenants != 0
}

// TenantSet is a 64-bit filter: two sets that share a tenant share a bit.
type TenantSet uint64

// AnyTenant overlaps every set that is not empty.
const AnyTenant TenantSet = math.MaxUint64

// TenantOf returns the set that holds one tenant.
func TenantOf(tenant string) TenantSet { return 1 << (xxh3.HashString(tenant) % 64) }

// A writer ends its block, and begins another, once any part of it has reached
// its bound. So one flush or merge may write many blocks. Readers enforce none of
// these bounds, and a block may pass them by what its last row group added.
const (
	// MaxFooterBytes bounds the Parquet footer, with the signal's metadata in it.
	// Every reader of the block fetches and decodes all of it.
	MaxFooterBytes = 4 << 20
	// MaxIndexBytes bounds whatever else grows with a block and is held whole, by
	// its writer or by a reader, counted as it lies in memory.
	MaxIndexBytes = 32 << 20
)

// MaxSharedBytes bounds a row group, or any other part of a block that is decoded whole, while
// it has the rows of several tenants. So a query pays little for what its tenant's neighbours wrote.
const MaxSharedBytes = 32 << 10

// Weight is what a block costs to merge, which its size does not show: rows may
// compress ten thousand times.
type Weight struct {
	// Memory is the most bytes that a merge holds for the block at any time.
	Memory int64
	// Unpacked is about how many bytes its rows decode to. A merge's time grows with it.
	Unpacked int64
}

// Span is a run of bytes in a block.
type Span struct{ Offset, Length int64 }

// Block is a Parquet file in the bucket. All bytes that it returns have passed
// a checksum and must not be changed. Its errors must be passed up with %w.
type Block interface {
	Contents() Contents
	Size() int64
	// Read returns the bytes of each span. A call costs one round trip to the
	// bucket at most, about 25 ms, and a request for each group of nearby spans
	// that is not cached; so ask for everything that is needed at once. The
	// Parquet footer is always at hand after the block's first read.
	Read(ctx context.Context, spans ...Span) ([][]byte, error)
	// Fetch reads a span that has a checksum of its own, which check must verify
	// along with the length. It costs one request, needs nothing else of the
	// block, and caches nothing.
	Fetch(ctx context.Context, s Span, check func([]byte) error) ([]byte, error)
	// Hold says that later queries will read other parts of a span, such as a filter. It may then be loaded
	// in the background and kept in memory. It never waits.
	Hold(Span)
	// Memo caches something decoded from the block, such as its footer or an
	// index, under a name. load also returns the memory that the value takes,
	// which must share none with what Read returned.
	Memo(ctx context.Context, name string, load func(context.Context) (value any, bytes int64, err error)) (any, error)
	// Remember and Recall are the two halves of Memo, for a value that is a by-product of other work.
	Remember(name string, value any, bytes int64)
	Recall(name string) (value any, ok bool)
}

type readOnceKey struct{}

// ReadOnce returns a context in which Block.Read adds nothing to a cache, because the caller keeps what it makes of the bytes.
func ReadOnce(ctx context.Context) context.Context {
	return context.WithValue(ctx, readOnceKey{}, true)
}

// IsReadOnce reports whether ReadOnce has made a context.
func IsReadOnce(ctx context.Context) bool { return ctx.Value(readOnceKey{}) != nil }

// BlockSink receives new blocks. Several may be open at once.
type BlockSink interface {
	NewBlock(ctx context.Context) BlockWriter
}

// BlockWriter takes a Parquet file as a stream. It is discarded unless finished.
//
// The core adds its checksums just before the footer, so the file may hold raw
// bytes of its own, but must find them by their offset from the start.
// The footer may be of any size, and must come in one Write, the last.
type BlockWriter interface {
	io.Writer
	Finish(Contents) error
}

// Lateness sorts the rows of a flush into blocks by event time, so that a few
// stray rows do not widen the block that holds the rest.
type Lateness int

// The classes of Lateness.
const (
	OnTime Lateness = iota
	Late
	Ancient
	Early
	Latenesses // how many there are
)

// LatenessOf classifies the time t, given the median time of the flush.
// Both are in Unix milliseconds.
func LatenessOf(t, median int64) Lateness {
	switch behind := float64(median) - float64(t); {
	case behind > float64(6*time.Hour/time.Millisecond):
		return Ancient
	case behind > float64(3*time.Minute/time.Millisecond):
		return Late
	case behind < -float64(10*time.Minute/time.Millisecond):
		return Early
	}
	return OnTime
}
