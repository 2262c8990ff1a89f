package metrics

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/tail"
	"pail/internal/sched"
	"pail/internal/signal"
)

// results is what the aggregations of a tail's queries have kept.
//
// No clock and no block decides what still holds. Every sample that a view can gain passes through the tail, and merges change
// none. So two views have the same samples up to the oldest that has arrived since the first commit which either did not see.
type results struct {
	mu     sync.Mutex
	byKey  map[resultKey]*list.Element
	recent list.List // of *result, the last one asked for first
	bytes  atomic.Int64
}

type resultKey struct {
	tenant, only, query string
	keys                keys.Range
}

// result keeps nothing until it is asked for again, unless it read manySeries. Most graphs of one small service never are.
type result struct {
	resultKey
	kept    *direct.Kept
	unseen  tail.Arrival
	until   int64 // up to which kept has read, but no later than when it did
	asked   int64
	askings int
}

const (
	manySeries      = 256
	minResultsBytes = 256 << 10
	maxResultsBytes = 32 << 20
	resultLife      = int64(10 * time.Minute / time.Millisecond)
)

func (r *result) size() int64 {
	const overhead = 256
	bytes := overhead + int64(len(r.only)+len(r.query))
	if r.kept != nil {
		bytes += r.kept.Bytes
	}
	return bytes
}

// shrink drops results until they fit in some memory, and all that were last asked for before some time.
func (r *results) shrink(bytes, before int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for last := r.recent.Back(); last != nil && (r.bytes.Load() > bytes || last.Value.(*result).asked < before); last = r.recent.Back() {
		dropped := r.recent.Remove(last).(*result)
		delete(r.byKey, dropped.resultKey)
		r.bytes.Add(-dropped.size())
	}
}

// keeper is the direct.Keeper of one scan.
type keeper struct {
	*shard
	view   *signal.View
	room   int64
	unseen tail.Arrival
	until  int64
}

// keeperOf returns nil if a view must not use results.
func (s *shard) keeperOf(ctx context.Context, v *signal.View) direct.Keeper {
	room := min(sched.From(ctx).TaskBytes()/32, maxResultsBytes)
	if v.Uncached || room < minResultsBytes || len(v.Deleted) > 0 { // a deletion that is lifted ends the tail
		return nil
	}
	return &keeper{shard: s, view: v, room: room}
}

func (k *keeper) Recall(query, name string, minTime, maxTime int64) (kept *direct.Kept, sameBefore int64, wanted bool) {
	if minTime < k.view.Expired {
		return nil, 0, false
	}
	r := &k.results
	defer r.shrink(k.room, 0)
	r.mu.Lock()
	defer r.mu.Unlock()
	key := resultKey{k.view.Tenant, k.view.Only.Key(), query, k.view.Keys}
	found := r.byKey[key]
	if found == nil {
		if r.byKey == nil {
			r.byKey = map[resultKey]*list.Element{}
		}
		first := &result{resultKey: key}
		found = r.recent.PushFront(first)
		r.byKey[key] = found
		r.bytes.Add(first.size())
	}
	r.recent.MoveToFront(found)
	one := found.Value.(*result)
	k.until = min(maxTime, k.now())
	if k.until >= one.until { // or a result that only older graphs ask for would never make way for them
		one.asked = k.now()
	}
	one.askings++
	k.unseen, sameBefore = k.Changes(k.view, name, maxTime, one.unseen)
	return one.kept, sameBefore, true
}

func (k *keeper) Keep(query string, kept *direct.Kept) {
	r := &k.results
	defer r.shrink(k.room, 0)
	r.mu.Lock()
	defer r.mu.Unlock()
	found := r.byKey[resultKey{k.view.Tenant, k.view.Only.Key(), query, k.view.Keys}]
	if found == nil || kept.Bytes > k.room/2 {
		return
	}
	one := found.Value.(*result)
	if k.until < one.until { // a retry asks for an older graph, from which the next refresh would have more to compute
		return
	}
	if one.askings > 1 || kept.Series >= manySeries {
		before := one.size()
		one.kept, one.unseen, one.until = kept, k.unseen, k.until
		r.bytes.Add(one.size() - before)
	}
}

func (s *shard) Bytes() int64 { return s.Tail.Bytes() + s.results.bytes.Load() }

func (s *shard) Trim(ctx context.Context, fate func(signal.Ref) signal.Fate) {
	s.results.shrink(maxResultsBytes, s.now()-resultLife)
	s.Tail.Trim(ctx, fate)
	s.extension.ring()
}

func (s *shard) Shed(ctx context.Context) {
	s.results.shrink(0, 0)
	s.Tail.Shed(ctx)
}
