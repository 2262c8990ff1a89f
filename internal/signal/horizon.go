package signal

import "context"

// Horizon gives the times, in Unix milliseconds, before which a tenant's rows are dropped.
type Horizon struct {
	// Latest is that of all rows, unless there is an Of. It is then no earlier than any that Of returns.
	Latest int64
	// Of returns that of a series or a stream with these labels.
	Of func(ctx context.Context, valueOf func(name string) string) (int64, error)
}

// For returns the time for a series or a stream.
func (h Horizon) For(ctx context.Context, valueOf func(name string) string) (int64, error) {
	if h.Of == nil {
		return h.Latest, nil
	}
	return h.Of(ctx, valueOf)
}

// Horizons gives each tenant's.
type Horizons func(tenant string) Horizon

// ByTenant returns the Horizons of a Merge.
func ByTenant(horizon func(tenant string) int64) Horizons {
	return func(tenant string) Horizon { return Horizon{Latest: horizon(tenant)} }
}

// Thinner is a Signal whose series or streams can each have a retention of their own.
type Thinner interface {
	// Thin is Merge for one block, with a horizon for each series or stream.
	Thin(ctx context.Context, b Block, horizons Horizons, out BlockSink) error
	// Expiring tells found of at least the rows that Thin would drop. It reads only labels and indexes, so it counts
	// all the rows that are stored together with one of those.
	Expiring(ctx context.Context, b Block, horizons Horizons, found func(Covered)) error
}
