package traces

import (
	"context"
	"encoding/hex"
	"math"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/traceql"
)

// idSet is some traces of one tenant. A deletion takes each with all its spans, whatever their times.
type idSet map[ID]bool

// add takes the selectors of a deletion. An id of another length is refused, since it was probably cut short.
func (s idSet) add(selectors []string) error {
	for _, text := range selectors {
		var id ID
		raw, err := hex.DecodeString(text)
		if err != nil || len(raw) != len(id) && len(raw) != len(id)/2 {
			return refusal.Invalid.Errorf("%.100q is not a trace id: give 32 or 16 hex digits, with any leading zeros", text)
		}
		copy(id[len(id)-len(raw):], raw)
		s[id] = true
	}
	return nil
}

// deletedFrom returns the traces that a scan must leave out.
func deletedFrom(v *signal.View) (idSet, error) {
	if len(v.Deleted) == 0 {
		return nil, nil
	}
	ids := idSet{}
	for _, d := range v.Deleted {
		if !d.Keys.Overlaps(v.Keys) {
			continue
		}
		if err := ids.add(d.Selectors); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// Reach implements signal.Signal. The selectors are trace ids.
func (traces) Reach(_ context.Context, h *keys.Hasher, d signal.Deletion) (keys.Range, error) {
	if d.Start != math.MinInt64 || d.End != math.MaxInt64 {
		return keys.All, refusal.Invalid.Errorf("a trace is deleted whole: give no start and no end")
	}
	ids := idSet{}
	err := ids.add(d.Selectors)
	reach := keys.Range{Lo: math.MaxUint64}
	for id := range ids {
		reach = reach.Hull(keys.One(Key(h, d.Tenant, id)))
	}
	return reach, err
}

// Purge implements signal.Signal. It copies no row group, and drops the block's digest.
func (t traces) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	purged := map[string]idSet{}
	whole := map[string]bool{}
	for _, d := range deletions {
		whole[d.Tenant] = whole[d.Tenant] || d.Kind == signal.WholeTenant
		if purged[d.Tenant] == nil {
			purged[d.Tenant] = idSet{}
		}
		if err := purged[d.Tenant].add(d.Selectors); err != nil {
			return err
		}
	}
	horizon := func(tenant string) int64 {
		if whole[tenant] {
			return math.MaxInt64
		}
		return math.MinInt64
	}
	return t.merge(ctx, []signal.Block{b}, leftOut{horizon, purged}, nil, out)
}

// Cover implements signal.Tail.
func (t *tail) Cover(ctx context.Context, v signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	s, err := t.newScan(ctx, v)
	if err != nil {
		return err
	}
	everySpan, err := traceql.Parse("{}", regex.OfTask(ctx))
	if err != nil {
		return err
	}
	if d.Kind == signal.WholeTenant {
		visit := func(start uint64, _ []traceql.Value) error {
			millis := int64(start / nanosPerMilli)
			return found(signal.Covered{Name: "all traces", Rows: 1, MinTime: millis, MaxTime: millis})
		}
		return s.eachSpan(ctx, everySpan, AllTime, func(*traceql.Evaluator) resultVisitor { return visit })
	}
	ids := idSet{}
	if err := ids.add(d.Selectors); err != nil || len(ids) == 0 {
		return err
	}
	q := surveying{scan: s, window: AllTime} // which holds little of a trace, however long that is
	for id := range ids {
		q.hits = append(q.hits, hit{id: id})
	}
	return q.eachSection(ctx, func(spans []surveyed) error {
		first, last := spans[0], spans[len(spans)-1]
		minTime, maxTime := Window{first.start, last.start}.millis()
		return found(signal.Covered{Name: q.hits[first.trace].id.String(), Rows: int64(len(spans)), MinTime: minTime, MaxTime: maxTime})
	})
}
