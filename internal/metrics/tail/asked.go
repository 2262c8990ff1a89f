package tail

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

// Most metrics are never queried. So a tail keeps the samples of the last hour only for the names that scans have asked for:
//
//  1. Of any other name it keeps the recent samples. Of the older ones it keeps each series' last time (group.last),
//     which is all that a listing needs unless it ends before the recent span. Exemplars and metadata are always kept.
//  2. A scan of a name begins an Asking. From then on no sweep drops that name's samples before the horizon.
//  3. A Loader then brings the older samples from the blocks. Until it has, the scans read those themselves.
//  4. A new tail knows nothing of the older series. The first scan without a name that reaches back so far begins an
//     Asking for the tenant's whole stream, which loads what step 1 would have kept.
//
// A scan is exact because of three orders. Tail.recent rises before samples are dropped, and a scan reads it after it has
// pinned. An Asking is marked as loaded after its samples are installed, and a scan reads that before it pins. A sweep looks
// for a group's Asking under the lock that a Loader installs under. journal/hour-on-demand.md has the measurements.

// Spans says for how many milliseconds a tail keeps what.
type Spans struct {
	// Recent is for the samples that nobody has asked for.
	Recent int64
	// Asked is for an Asking that is not repeated.
	Asked int64
}

// UsualSpans keep the hour for a dashboard that is opened every day.
var UsualSpans = Spans{Recent: RecentSpan, Asked: 24 * 60 * minute}

const (
	// maxFoundNames is the most names that a scan without one asks for. One look at everything must not double the memory.
	maxFoundNames = 64
	// maxUnknown bounds the askings of a new tail for names that it does not have.
	maxUnknown  = 4096
	askingBytes = 160
)

// Subject is the samples of one metric, or with All what step 1 keeps of a stream.
type Subject struct {
	Tenant string
	Stream series.Stream
	Name   string
	All    bool
}

func (s *Subject) bytes() int64 { return int64(askingBytes + len(s.Tenant) + len(s.Name)) }

// Asking is a subject that is cached for the hour.
type Asking struct {
	Subject
	// kept is the time from which no sweep has dropped its points.
	kept  int64
	asked atomic.Int64
	state atomic.Uint32
}

// The states of an Asking.
const (
	pending = iota
	complete
	givenUp
)

// Pending reports whether its older points are yet to be loaded.
func (a *Asking) Pending() bool { return a.state.Load() == pending }

// Complete notes that they have been.
func (a *Asking) Complete() { a.state.Store(complete) }

// GiveUp leaves them to the blocks.
func (a *Asking) GiveUp() { a.state.Store(givenUp) }

type askings struct {
	mu        sync.RWMutex
	bySubject map[Subject]*Asking
	// endings counts the sweeps that have ended any.
	endings atomic.Uint64
}

func (a *askings) find(s Subject) *Asking {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.bySubject[s]
}

func (a *askings) all() []*Asking {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return slices.Collect(maps.Values(a.bySubject))
}

func (f *family) subject() Subject { return Subject{Tenant: f.service.tenant, Name: f.name} }

// keepsHour reports whether a sweep must leave a family its older points.
func (t *Tail) keepsHour(f *family) bool {
	return f.stream != series.Samples || t.askings.find(f.subject()) != nil
}

// heldFrom returns the time from which the tail has all that it would keep of a subject, but for gaps and the horizon.
func (t *Tail) heldFrom(s Subject) int64 {
	a := t.askings.find(s)
	switch {
	case a != nil && a.state.Load() == complete:
		return math.MinInt64
	case a != nil:
		return max(a.kept, t.cold.Load())
	case s.All:
		return t.cold.Load()
	}
	return math.MaxInt64
}

// holding is what a scan reads of the askings before it pins. Each time is one from which the tail has something.
type holding struct {
	endings uint64
	// named is for the samples of the filter's names, listed for every series' labels, and found for the samples of the families that match.
	named, listed, found int64
}

// holdingOf must precede the search for families.
func (t *Tail) holdingOf(tenant string, f *series.Filter) holding {
	h := holding{endings: t.askings.endings.Load(), named: math.MaxInt64, found: math.MinInt64}
	h.listed = t.heldFrom(Subject{Tenant: tenant, Stream: f.Stream, All: true})
	if f.Name.Only != nil && f.Stream == series.Samples {
		h.named = math.MinInt64
		for _, name := range f.Name.Only {
			h.named = max(h.named, t.heldFrom(Subject{Tenant: tenant, Name: name}))
		}
	}
	return h
}

// noteFamilies must precede the pinning of their groups.
func (h *holding) noteFamilies(t *Tail, families []*family) {
	if h.named <= h.listed {
		return
	}
	for i := 0; i < len(families) && h.found < h.named; i++ {
		if f := families[i]; f.stream == series.Samples {
			h.found = max(h.found, t.heldFrom(f.subject()))
		}
	}
}

// from returns the time from which what has been pinned since is enough for a filter, but for gaps and the horizon.
func (h *holding) from(t *Tail, f *series.Filter) int64 {
	recent := t.recent.Load()
	switch {
	case t.askings.endings.Load() != h.endings:
		return recent
	case f.LabelsOnly && f.MaxTime >= recent:
		return min(recent, h.named, h.listed)
	}
	return min(recent, h.named, max(h.listed, h.found))
}

// Ask notes what a scan has pinned. It returns the askings that will spare such a scan some blocks once they are loaded.
func (t *Tail) Ask(tenant string, p *Pinned) (awaited []*Asking) {
	f, now := p.filter, t.now()
	if f.MaxTime < now-cacheSpan {
		return nil
	}
	lacks := f.MinTime < p.From
	ask := func(s Subject) {
		if a := t.ask(s, now); a != nil && lacks && a.Pending() {
			awaited = append(awaited, a)
		}
	}
	all := Subject{Tenant: tenant, Stream: f.Stream, All: true}
	switch {
	case f.Stream == series.Samples && f.Name.Only != nil && (lacks || !f.LabelsOnly):
		for _, name := range f.Name.Only {
			ask(Subject{Tenant: tenant, Name: name})
		}
	case f.MinTime >= t.recent.Load():
	case f.Stream != series.Samples || f.LabelsOnly:
		if f.Name.Only == nil || lacks { // even an old tail notes that, for the replicas that will learn from it
			ask(all)
		}
	default:
		if names := namesOf(p.families); len(names) <= maxFoundNames {
			ask(all)
			for name := range names {
				ask(Subject{Tenant: tenant, Name: name})
			}
		}
	}
	return awaited
}

// namesOf stops once they are too many.
func namesOf(families []*family) map[string]bool {
	names := map[string]bool{}
	for i := 0; i < len(families) && len(names) <= maxFoundNames; i++ {
		names[families[i].name] = true
	}
	return names
}

// ask finds or begins an Asking. It returns nil if there would be nothing to keep or to load.
func (t *Tail) ask(s Subject, at int64) *Asking {
	a := t.askings.find(s)
	if a == nil {
		a = t.begin(s, at)
	}
	if a != nil && a.asked.Load() < at {
		a.asked.Store(at)
	}
	return a
}

func (t *Tail) begin(s Subject, at int64) *Asking {
	has, names := t.has(s)
	if !has && !t.isNew() {
		return nil
	}
	t.askings.mu.Lock()
	defer t.askings.mu.Unlock()
	if a := t.askings.bySubject[s]; a != nil || !has && len(t.askings.bySubject) >= names+maxUnknown {
		return a
	}
	s.Tenant, s.Name = strings.Clone(s.Tenant), strings.Clone(s.Name)
	a := &Asking{Subject: s, kept: math.MinInt64}
	if !s.All {
		a.kept = t.recent.Load()
	}
	if max(a.kept, t.cold.Load()) <= t.dropped.Load() {
		a.Complete()
	}
	a.asked.Store(at)
	t.askings.bySubject[s] = a
	t.bytes.Add(s.bytes())
	return a
}

// has reports whether the tail has a subject's name, or for a whole stream its tenant. It also returns how many names it has.
func (t *Tail) has(s Subject) (has bool, names int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if s.All {
		return t.tenants[s.Tenant] != nil, len(t.named)
	}
	return t.named[metricName{s.Tenant, s.Name, s.Stream}] != nil, len(t.named)
}

// isNew reports whether the blocks may have points of the hour that the tail has never been given.
func (t *Tail) isNew() bool { return t.cold.Load() > t.Horizon() }

// endAskings ends those that are no longer repeated, or that have nothing left to keep.
func (t *Tail) endAskings() {
	for _, a := range t.askings.all() {
		if has, _ := t.has(a.Subject); a.asked.Load() >= t.now()-t.spans.Asked && (has || t.isNew()) {
			continue
		}
		t.askings.mu.Lock()
		delete(t.askings.bySubject, a.Subject)
		t.askings.endings.Add(1)
		t.askings.mu.Unlock()
		t.bytes.Add(-a.bytes())
		a.GiveUp() // no Loader will find it, and scans may be waiting
	}
}

// Pending returns the askings that are yet to be loaded, in the order of a block's rows.
func (t *Tail) Pending() []*Asking {
	found := slices.DeleteFunc(t.askings.all(), func(a *Asking) bool { return !a.Pending() })
	slices.SortFunc(found, func(a, b *Asking) int {
		return cmp.Or(strings.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Stream, b.Stream), strings.Compare(a.Name, b.Name))
	})
	return found
}

// Askings implements signal.Learner. Each has its age, so that two tails do not keep it alive for each other.
func (t *Tail) Askings() []byte {
	var w wire.Writer
	now := t.now()
	for _, a := range t.askings.all() {
		w.Text(a.Tenant)
		w.Byte(byte(a.Stream))
		w.Text(a.Name)
		w.Bool(a.All)
		w.Int(now - a.asked.Load())
	}
	return w.B
}

// Learn begins the askings of another tail. They are only hints, so it stops at any that is malformed.
func (t *Tail) Learn(askings []byte) {
	now := t.now()
	for r := wire.NewReader(askings); len(r.B) > 0; {
		s := Subject{Tenant: r.Text(), Stream: series.Stream(r.Byte()), Name: r.Text(), All: r.Bool()}
		age := r.Int()
		if r.Err() != nil || s.Stream >= series.Streams || !s.All && s.Stream != series.Samples {
			return
		}
		t.ask(s, now-max(age, 0))
	}
}
