package tail

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	minute = int64(time.Minute / time.Millisecond)
	// cacheSpan covers a panel of an hour, the window of its first step, and some slack.
	cacheSpan = 70 * minute
	// RecentSpan covers the window of most rules.
	RecentSpan = 6 * minute
	// Every fanIn trims make a run. Every fanIn runs of one level are merged, and all
	// open runs are merged and sealed once the oldest is sealAfter old.
	fanIn     = 4
	sealAfter = 15 * minute
)

// Trim implements signal.Tail.
func (t *Tail) Trim(ctx context.Context, fate func(signal.Ref) signal.Fate) {
	t.sweep(ctx, fate, t.Horizon(), sealAfter, aheadSpan)
	t.trimArrivals(fate)
	t.trimSheets(ctx, fate)
}

// Horizon returns the time before which points are not worth caching.
func (t *Tail) Horizon() int64 { return max(t.now()-cacheSpan, t.dropped.Load()) }

// DropUnasked returns the time from which the samples are kept that nobody has asked for.
// The tail no longer answers for earlier ones, whatever the clock does next.
func (t *Tail) DropUnasked() int64 {
	return raise(&t.recent, max(t.now()-t.spans.Recent, raise(&t.dropped, t.Horizon())))
}

// raise returns the greater of two times, and keeps it.
func raise(kept *atomic.Int64, to int64) int64 {
	for {
		was := kept.Load()
		if was >= to {
			return was
		}
		kept.CompareAndSwap(was, to)
	}
}

// Shed gives up the older half of the cached points, and those over a minute in the future.
func (t *Tail) Shed(ctx context.Context) {
	t.arrivals.mu.Lock()
	t.unwatch(math.MaxInt64)
	t.arrivals.mu.Unlock()
	oldest := int64(math.MaxInt64)
	newest := t.now()
	for _, s := range t.allServices() {
		s.mu.Lock()
		s.eachFamily(func(f *family) {
			for _, g := range f.groups {
				if len(g.runs) > 0 {
					oldest = min(oldest, g.runs[0].minTime)
				} else if len(g.settled) > 0 {
					oldest = min(oldest, record(g.settled).time())
				}
			}
		})
		s.mu.Unlock()
	}
	horizon := t.Horizon()
	oldest = min(max(oldest, horizon), newest)
	t.sweep(ctx, func(signal.Ref) signal.Fate { return signal.Live }, max(horizon, oldest+(newest-oldest)/2), 0, minute)
}

// sweeper is the settings and scratch memory of one pass over a tail.
type sweeper struct {
	fate         func(signal.Ref) signal.Fate
	now, horizon int64
	// from is the time of the first point that the current group keeps: the horizon, or else recent.
	from, recent int64
	keepsHour    func(*family) bool
	// slack is how far before the horizon a run may begin and be left as it is.
	slack int64
	// latest is the time of the last point that a run may hold.
	latest int64
	gaps   *gaps

	reader pointReader
	writer runWriter
	taken  taken
	last   lastWriter
	left   gap // what has been left out of the runs of the current group
}

// sweep passes over every group. It gives way between them, and holds no lock meanwhile.
func (t *Tail) sweep(ctx context.Context, fate func(signal.Ref) signal.Fate, horizon, slack, ahead int64) {
	ctx = context.WithoutCancel(ctx)
	horizon = raise(&t.dropped, horizon)
	t.gaps.expire(horizon)
	w := sweeper{fate: fate, now: t.now(), horizon: horizon, slack: slack, gaps: &t.gaps}
	w.latest = w.now + ahead
	w.recent, w.keepsHour = t.DropUnasked(), t.keepsHour
	for _, s := range t.allServices() {
		w.sweepService(ctx, s)
		t.settle(s)
	}
	t.endAskings()
	t.awaitAsking()
}

// awaitAsking waits for the scans that copied a log before it was trimmed to finish asking about it.
func (t *Tail) awaitAsking() {
	t.asking.Lock()
	defer t.asking.Unlock()
}

func (s *service) eachFamily(do func(*family)) {
	for _, families := range s.families {
		for _, f := range families {
			do(f)
		}
	}
}

func (w *sweeper) sweepService(ctx context.Context, s *service) {
	var families []*family
	s.mu.Lock()
	for _, byName := range s.families {
		families = slices.AppendSeq(families, maps.Values(byName))
	}
	s.mu.Unlock()
	for _, f := range families {
		s.mu.Lock()
		groups := f.groups
		s.mu.Unlock()
		for i := range groups {
			_ = sched.Yield(ctx) // a sweep's context does not end
			w.sweepGroup(s, f, i)
		}
	}
}

// settle removes what is empty, counts the memory of the rest, and begins new
// symbols once half as many series have gone as are left.
func (t *Tail) settle(s *service) {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.removed {
		return
	}
	live := 0
	bytes := serviceBytes + len(s.job) + s.symbols.size()
	s.eachFamily(func(f *family) {
		if f.places.count == 0 {
			delete(s.families[f.stream], f.name)
			t.mu.Lock()
			t.bytes.Add(t.named.remove(f))
			t.mu.Unlock()
		} else {
			live += f.places.count
			bytes += f.size()
		}
	})
	if s.evicted > live/2 {
		s.symbols = new(symbols)
		s.evicted = 0
	}
	if live == 0 {
		s.removed = true
		bytes = 0
		t.mu.Lock()
		delete(t.tenants[s.tenant], s.job)
		if len(t.tenants[s.tenant]) == 0 {
			delete(t.tenants, s.tenant)
		}
		t.mu.Unlock()
	}
	t.bytes.Add(int64(bytes) - s.bytes)
	s.bytes = int64(bytes)
}

func (w *sweeper) sweepGroup(s *service, f *family, index int) {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	s.mu.Lock()
	g := f.groups[index]
	before := *g
	s.mu.Unlock()

	w.from = w.recent
	if w.keepsHour(f) {
		w.from = w.horizon
	}
	w.left = noGap
	w.taken.reset()
	w.last.reset(&before)
	for r, rest := record(nil), before.settled; len(rest) > 0; {
		r, rest = nextRecord(rest)
		w.take(r)
	}
	var fullLogs [][]byte
	for _, log := range before.fullLogs {
		if kept := w.sortLog(log); len(kept) > 0 {
			fullLogs = append(fullLogs, kept)
		}
	}
	log := w.sortLog(before.log)
	if w.taken.tooMany() {
		w.taken.records = w.taken.records[:0]
		w.left = w.left.join(w.taken.span)
	}
	settled, trims := w.settleFew(&before)
	runs, expired := w.expire(before.runs)
	runs = w.grow(runs, len(before.ids))
	expired = w.last.expire(w.horizon) || expired
	w.gaps.add(s.tenant, s.job, w.left)
	if w.left != noGap && len(log) < len(before.log) {
		log = slices.Clone(log) // without the room that so many points took
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	g.runs, g.settled, g.settledTrims = runs, settled, trims
	g.last = w.last.lastTimes
	g.replaceLog(&before, fullLogs, log)
	if w.taken.lost || expired || w.left != noGap || g.symbols != s.symbols {
		w.evict(s, f, index)
	}
}

// expire drops the runs before w.from, and cuts those that reach far before it or too far ahead.
// It reports whether that may have left series with nothing.
func (w *sweeper) expire(runs []run) (left []run, lost bool) {
	slack := min(w.slack, w.now-w.from)
	old := func(r run) bool { return r.maxTime < w.from || r.minTime < w.from-2*slack || r.maxTime > w.latest }
	if !slices.ContainsFunc(runs, old) {
		return runs, false
	}
	for i, r := range runs {
		switch {
		case !old(r):
			left = append(left, r)
			continue
		case r.maxTime < w.horizon:
		case r.maxTime >= w.from || !w.last.noteRun(&runs[i]):
			left = w.merge(left, runs[i:i+1], nil, groupSize, r.born, r.level)
		}
		lost = lost || r.minTime < w.horizon || r.maxTime > w.latest
	}
	return left, lost
}

// grow adds the taken records as a run, merged with the newest runs if it is time.
func (w *sweeper) grow(runs []run, slots int) []run {
	open := len(runs)
	for open > 0 && runs[open-1].level != sealed {
		open--
	}
	from := len(runs)
	level := 0
	switch {
	case open < len(runs) && w.now-runs[open].born >= sealAfter:
		from = open
		level = sealed
	case len(w.taken.records) == 0:
		return runs
	default:
		for ; from-open >= fanIn-1 && runs[from-(fanIn-1)].level == level; level++ {
			from -= fanIn - 1
		}
	}
	born := w.now
	if from < len(runs) {
		born = runs[from].born
	}
	return w.merge(append(make([]run, 0, from+1), runs[:from]...), runs[from:], w.taken.records, slots, born, level)
}

// merge appends to dst one run with the points of runs and records from w.from on,
// but for those that are too many or too far ahead.
func (w *sweeper) merge(dst, runs []run, records []record, slots int, born int64, level int) []run {
	w.reader.reset(runs, records, math.MinInt64, math.MaxInt64)
	w.writer.reset()
	for slot := range slots {
		all, err := w.reader.load(slot, math.MinInt64).Normal(math.MinInt64, math.MaxInt64)
		if err != nil { // a scan of the blocks will say which is damaged
			w.left = w.left.join(gap{w.horizon, w.latest})
			continue
		}
		w.left = w.left.join(gapOf(all.Between(w.latest+1, math.MaxInt64)))
		points := all.Between(w.from, w.latest)
		if points.Len() < all.Len() {
			w.last.note(slot, gapOf(all.Between(w.horizon, w.from-1)).last)
		}
		if points.Len() > maxRunPoints || len(w.writer.data) > maxRunBytes {
			w.left = w.left.join(gapOf(points))
		} else {
			w.writer.add(slot, points)
		}
	}
	return w.writer.finish(dst, born, level)
}
