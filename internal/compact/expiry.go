package compact

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// expiry applies a checkpoint's retention as of a time that has surely passed.
type expiry struct {
	now, changed int64                // Unix milliseconds
	rules        [signal.Kinds][]rule // the longest first
	longest      [signal.Kinds]time.Duration
	arrival      func(*catalog.Block) int64
}

// rule is one length of retention, and the tenants that may have it, for all their rows or for those of a selector.
type rule struct {
	keep    int64 // milliseconds
	tenants signal.TenantSet
}

func newExpiry(cp *catalog.Checkpoint) expiry {
	e := expiry{now: cp.Passed().Unix() * 1000, changed: cp.Retention.Changed * 1000, arrival: cp.Arrival}
	for kind := range signal.Kinds {
		retention := cp.Retention.For(kind)
		// Any block may hold a tenant that has no rule of its own.
		tenants := map[time.Duration]signal.TenantSet{retention.Default: signal.AnyTenant}
		for tenant, keep := range retention.Tenants {
			tenants[keep] |= signal.OwnedBy(tenant, kind)
		}
		for _, m := range cp.Retention.Matches {
			if m.IsFor(kind) {
				tenants[m.Keep] |= m.Tenants()
			}
		}
		for _, keep := range slices.SortedFunc(maps.Keys(tenants), func(a, b time.Duration) int { return cmp.Compare(b, a) }) {
			e.rules[kind] = append(e.rules[kind], rule{keep.Milliseconds(), tenants[keep]})
			e.longest[kind] = max(e.longest[kind], keep)
		}
	}
	return e
}

// due returns Expire, Thin or nothing.
//
// A rule has a block rewritten when all its rows of that rule's tenants have
// expired, or some have been for a quarter of the retention. So a block that is
// narrower than that is rewritten once for each rule but its longest. However wide
// it is and however many rules there are, a rewrite waits for the block to be a
// quarter older than at the last, which bounds their number.
func (e expiry) due(b *catalog.Block) Reason {
	longest := true
	for _, r := range e.rules[b.Kind] {
		if b.Tenants&r.tenants == 0 {
			continue
		}
		horizon := e.now - r.keep
		slack := r.keep / 4
		switch {
		case b.MinTime >= horizon || spared(e.arrival(b), r.keep, e.now):
		case longest && b.MaxTime < horizon:
			return Expire
		case b.MaxTime >= horizon && b.MinTime >= horizon-slack:
		case e.worthThinning(b, r.keep, slack):
			return Thin
		}
		longest = false
	}
	return ""
}

// worthThinning reports whether a rule has yet to be applied to a block, or was applied so long ago that more has expired.
func (e expiry) worthThinning(b *catalog.Block, keep, slack int64) bool {
	applied := b.Expired * 1000
	// A change that is dated ahead must wait for its time, or every rewrite would seem to precede it.
	changedSince := applied <= e.changed && e.changed <= e.now
	if applied == 0 || changedSince || spared(e.arrival(b), keep, applied) {
		return true
	}
	rowsWereLeft := b.MaxTime >= applied-keep
	ageThen := applied - e.arrival(b)*1000
	return rowsWereLeft && e.now-applied > max(slack, ageThen/4)
}

// spared reports whether a block has rows that arrived within the retention. They are kept for it, however old their timestamps.
func spared(arrival, keep, now int64) bool {
	return now-arrival*1000 < keep
}

// waits reports whether a block would be due if it had not arrived late.
func (e expiry) waits(b *catalog.Block) bool {
	e.arrival = func(*catalog.Block) int64 { return 0 }
	return e.due(b) != ""
}

// lateArrival numbers the quarter of the retention in which a block arrived, if that was over a quarter after its rows' times. Otherwise it returns 0.
func (e expiry) lateArrival(b *catalog.Block) int64 {
	quarter := max(e.longest[b.Kind]/4, time.Minute).Milliseconds()
	if arrived := e.arrival(b) * 1000; b.MaxTime < arrived-quarter {
		return 1 + arrived/quarter
	}
	return 0
}

// window is one of the equal spans into which time is cut.
type window struct{ length, number int64 }

// briefWindow returns the quarter of a shorter retention in which a block arrived, while that has yet to take its rows.
// Rows that are dated ahead have none, since their own times say when they go.
func (e expiry) briefWindow(b *catalog.Block) window {
	for _, r := range slices.Backward(e.rules[b.Kind][1:]) {
		quarter, arrived := max(r.keep/4, time.Minute.Milliseconds()), e.arrival(b)*1000
		if b.Tenants&r.tenants != 0 && b.MaxTime >= b.Expired*1000-r.keep && b.MaxTime <= arrived+quarter {
			return window{quarter, arrived / quarter}
		}
	}
	return window{}
}

// before returns, for a merge planned from cp, the time before which the rows of some retention are dropped. That of a longer one is no later.
func (m Merge) before(cp *catalog.Checkpoint, retention time.Duration) int64 {
	now, keep := cp.Passed().Unix()*1000, retention.Milliseconds()
	if m.Reason == Grow || spared(cp.Arrival(m.Inputs[0]), keep, now) {
		return math.MinInt64
	}
	return now - keep
}

// horizon returns the time before which a tenant's rows are dropped, whatever their labels.
func (m Merge) horizon(cp *catalog.Checkpoint) func(tenant string) int64 {
	return func(tenant string) int64 { return m.before(cp, cp.Retention.Longest(tenant, m.Kind)) }
}

// horizons is horizon for each series or stream.
func (m Merge) horizons(ctx context.Context, cp *catalog.Checkpoint) (signal.Horizons, error) {
	keeper, err := cp.Retention.KeeperOf(ctx, m.Kind)
	return func(tenant string) signal.Horizon {
		h := signal.Horizon{Latest: m.before(cp, cp.Retention.Least(tenant, m.Kind))}
		if h.Latest != m.horizon(cp)(tenant) {
			h.Of = func(ctx context.Context, valueOf func(string) string) (int64, error) {
				keep, err := keeper.Keep(ctx, tenant, valueOf)
				return m.before(cp, keep), err
			}
		}
		return h
	}, err
}
