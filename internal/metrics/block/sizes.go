package block

import (
	"context"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Sizes is where the parts of a block end, and where its readers take another way. Each is described at its usual value.
type Sizes struct {
	FlushedGroupRows, MergedGroupRows int
	MinHeadRows, MaxHeadBytes         int
	StretchBytes, SheetBytes          int
	RangeRows, BatchPoints            int
	FooterBytes, SmallGroupBytes      int64
}

var usualSizes = Sizes{
	FlushedGroupRows: flushedGroupRows, MergedGroupRows: mergedGroupRows, MinHeadRows: minHeadRows, MaxHeadBytes: maxHeadBytes,
	StretchBytes: stretchBytes, SheetBytes: sheetBytes, RangeRows: rangeRows, BatchPoints: series.BatchPoints,
	FooterBytes: signal.MaxFooterBytes, SmallGroupBytes: smallGroupBytes,
}

type sizesKey struct{}

// WithSizes returns a context in which blocks have smaller parts than usual, so that a test with few rows can cross their ends.
func WithSizes(ctx context.Context, s Sizes) context.Context {
	return context.WithValue(ctx, sizesKey{}, &s)
}

func sizesIn(ctx context.Context) *Sizes {
	if s, ok := ctx.Value(sizesKey{}).(*Sizes); ok {
		return s
	}
	return &usualSizes
}
