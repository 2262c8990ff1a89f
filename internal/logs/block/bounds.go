package block

import (
	"context"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// A row group is what a scan must decode to see any of its rows. One that is
// shared by several streams ends early, so that a quiet service is cheap to read.
// A row group or a section of one tenant may pass its bound by one group, which can
// be large. One of several tenants ends before it would pass signal.MaxSharedBytes.
const (
	maxRows     = 16384
	sharedRows  = 4096
	maxRawBytes = 4 << 20
)

// Sizes is the rows at which a row group ends, and the memory at which a section does.
type Sizes struct {
	Rows         int
	SectionBytes int64
}

type sizesKey struct{}

// WithSizes returns a context in which blocks are written in smaller parts than usual, so that a test with few rows can cross their ends.
func WithSizes(ctx context.Context, s Sizes) context.Context {
	return context.WithValue(ctx, sizesKey{}, s)
}

func sizesIn(ctx context.Context) Sizes {
	if s, ok := ctx.Value(sizesKey{}).(Sizes); ok {
		return s
	}
	return Sizes{maxRows, sectionBytes}
}

// sectionIsFull reports whether a group must begin a new section.
func (w *writer) sectionIsFull(stream *Stream, rows *logql.Batch) bool {
	if len(w.section.streams) == 0 {
		return false
	}
	if w.section.streams[0].Tenant != stream.Tenant {
		return w.section.memory+streamMemory(stream)+bytesOfPairs(rows.Shared) > signal.MaxSharedBytes
	}
	return w.section.memory >= w.sizes.SectionBytes
}

// rowGroupIsFull reports whether a group must begin a new row group.
func (w *writer) rowGroupIsFull(stream *Stream, isNew bool, rows *logql.Batch) bool {
	if w.rows == 0 {
		return false
	}
	mixesStreams := isNew || w.vectors[streamColumn].Strings.Len() > 1
	if w.rows >= w.sizes.Rows || w.origins.open.origins >= fullOrigins || mixesStreams && w.rows >= sharedRows {
		return true
	}
	if string(w.vectors[tenantColumn].Strings.At(0)) != stream.Tenant {
		return int64(w.size+len(stream.Labels))+w.pairs.bytes()+bytesOfBatch(rows) > signal.MaxSharedBytes
	}
	return w.size+w.pairs.held() >= maxRawBytes
}

func bytesOfBatch(rows *logql.Batch) int64 {
	bytes := bytesOfPairs(rows.Shared) + bytesOfPairs(rows.Pairs)
	for _, line := range rows.Lines {
		bytes += int64(len(line))
	}
	return bytes
}

func bytesOfPairs(pairs []logql.Pair) (bytes int64) {
	for _, p := range pairs {
		bytes += int64(group.PairBytes + len(p.Name) + len(p.Value))
	}
	return bytes
}

// pairCounts counts the metadata of a row group that takes memory beyond its text.
type pairCounts struct {
	shared      int // in the distinct entries of sharedColumn
	other       int // in otherValuesColumn
	mostInGroup int
}

// held returns the bytes that a Decoder holds for all of the row group.
func (c pairCounts) held() int {
	const otherBytes = 24 // two offsets or indexes, and their levels
	return group.PairBytes*c.shared + otherBytes*c.other
}

// bytes adds what the batch of one group takes.
func (c pairCounts) bytes() int64 { return int64(c.held() + group.PairBytes*c.mostInGroup) }
