package tail

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"pail/internal/signal"
)

// Arrival numbers commits in the order in which a tail got them, from 1.
type Arrival uint64

// arrivals knows how far back in time commits have reached, for the metrics that somebody has asked about.
type arrivals struct {
	mu      sync.Mutex
	last    Arrival
	live    []arrival
	watched map[metricHash]*watch
	touched int64 // keeps the compiler from leaving some reads out
}

// metricHash stands for a tenant and a metric's name, or with an empty one for all its metrics.
type metricHash uint64

func hashOf(tenant, name string) metricHash {
	return metricHash(xxh3.HashStringSeed(name, xxh3.HashString(tenant)))
}

type arrival struct {
	Arrival
	commit signal.Ref
	oldest int64 // of its samples of one metric
}

// reach is the oldest sample that a part of a commit has of a metric.
type reach struct {
	metric metricHash
	oldest int64
	watch  *watch // set by arrivals.add
}

// watch is the arrivals of one metric.
type watch struct {
	asked int64
	// recent has all that are live, and came after forgotten.
	recent    []arrival
	forgotten Arrival
	// lows has those whose oldest sample is older than all that came after, so it rises in both.
	lows []arrival
}

const (
	maxWatched = 1024
	// A watch lists so many arrivals of each sort at most, and ends once nobody has asked for watchLife.
	maxListed  = 256
	watchBytes = 2 * maxListed * 24
	watchLife  = 10 * minute
)

func (a *arrivals) add(commit signal.Ref, reaches []reach) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last++
	a.live = append(a.live, arrival{Arrival: a.last, commit: commit})
	// Like a batch, it takes each step for all before the next, so that the processor waits for their memory at once.
	for i := range reaches {
		reaches[i].watch = a.watched[reaches[i].metric]
	}
	for _, r := range reaches {
		if w := r.watch; w != nil {
			if a.touched += w.lows[len(w.lows)-1].oldest; len(w.recent) > 0 {
				a.touched += w.recent[len(w.recent)-1].oldest
			}
		}
	}
	for _, r := range reaches {
		if r.watch != nil {
			r.watch.add(arrival{a.last, commit, r.oldest})
		}
	}
	clear(reaches)
}

func (w *watch) add(next arrival) {
	if last := len(w.recent) - 1; last >= 0 && w.recent[last].Arrival == next.Arrival {
		next.oldest = min(next.oldest, w.recent[last].oldest)
		w.recent = w.recent[:last]
	}
	if len(w.recent) == maxListed {
		w.forgotten = w.recent[maxListed/4-1].Arrival
		w.recent = slices.Delete(w.recent, 0, maxListed/4)
	}
	w.recent = append(w.recent, next)
	older := len(w.lows)
	for older > 0 && w.lows[older-1].oldest >= next.oldest {
		older--
	}
	if w.lows = append(w.lows[:older], next); len(w.lows) >= maxListed {
		w.thin(next.oldest)
	}
}

// thin joins the lows that are close for their age. Each then seems a little older than it is.
func (w *watch) thin(newest int64) {
	kept := w.lows[:1]
	for _, low := range w.lows[1:] {
		if before := &kept[len(kept)-1]; uint64(low.oldest-before.oldest) < uint64(newest-low.oldest)/2 {
			before.Arrival = low.Arrival
		} else {
			kept = append(kept, low)
		}
	}
	w.lows = kept
}

func (t *Tail) trimArrivals(fate func(signal.Ref) signal.Fate) {
	a := &t.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	gone := func(l arrival) bool { return fate(l.commit) != signal.Live }
	a.live = slices.Clone(slices.DeleteFunc(a.live, gone))
	t.unwatch(t.now() - watchLife)
	for _, w := range a.watched {
		w.recent = slices.DeleteFunc(w.recent, gone)
	}
}

// unwatch ends the watches that were last asked before some time. The arrivals are locked.
func (t *Tail) unwatch(before int64) {
	watched := t.arrivals.watched
	count := len(watched)
	maps.DeleteFunc(watched, func(_ metricHash, w *watch) bool { return w.asked < before })
	t.bytes.Add(int64(len(watched)-count) * watchBytes)
}

// Changes returns an arrival before which a view sees all that have samples of a metric up to some time. It also returns a time
// before which the view has the same samples as an earlier one, for which it returned seen. An empty name stands for all metrics.
func (t *Tail) Changes(v *signal.View, name string, maxTime int64, seen Arrival) (sees Arrival, sameBefore int64) {
	a := &t.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	w := t.watch(hashOf(v.Tenant, name))
	sees = a.last + 1
	if i := slices.IndexFunc(w.recent, func(l arrival) bool { return l.oldest <= maxTime && !v.Visible(l.commit) }); i >= 0 {
		sees = w.recent[i].Arrival
	}
	if i := slices.IndexFunc(a.live, func(l arrival) bool { return !v.Visible(l.commit) }); i >= 0 && a.live[i].Arrival <= w.forgotten {
		sees = a.live[i].Arrival
	}
	at, _ := slices.BinarySearchFunc(w.lows, min(seen, sees), func(l arrival, n Arrival) int { return cmp.Compare(l.Arrival, n) })
	if at == len(w.lows) {
		return sees, math.MaxInt64
	}
	return sees, w.lows[at].oldest
}

// watch finds or begins one. The arrivals are locked.
func (t *Tail) watch(metric metricHash) *watch {
	a := &t.arrivals
	if a.watched[metric] == nil {
		if len(a.watched) == maxWatched {
			t.unwatch(math.MaxInt64)
		}
		a.watched[metric] = &watch{forgotten: a.last, lows: []arrival{{Arrival: a.last, oldest: math.MinInt64}}}
		t.bytes.Add(watchBytes)
	}
	a.watched[metric].asked = t.now()
	return a.watched[metric]
}
