// Package tail keeps a shard's recent samples in memory.
//
// Series are found by tenant, job, metric name and id, and are kept in groups
// of a few hundred. A group has its series' labels, a log of the points whose
// commits are not compacted yet, and mostly compressed runs of those that are. Add only
// appends to a group, and Trim replaces its slices without changing them, so a
// scan copies the slice headers and then reads without a lock. No lock is held
// for more than one chunk's or one group's work.
//
// The runs are a cache of the blocks, in the same encoding. They hold every point that was
// added or loaded from a known time onwards, but for gaps where points were too far ahead or
// too many to be worth keeping. That time is over an hour ago for the names that scans have
// asked for, and a few minutes ago for the others: see asked.go.
//
// A group that is often asked for also has a sheet, which is a decoded copy of its last minutes.
package tail

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
)

// Tail holds the series of a range of keys.
type Tail struct {
	keys  keys.Range
	now   func() int64
	bytes atomic.Int64

	// dropped is the time before which the runs may lack points. It only rises, before any are dropped.
	dropped atomic.Int64
	// recent is the same for the samples that nobody has asked for.
	recent atomic.Int64
	// cold is the time from which it has been given every point. It falls once, after the recent ones are loaded.
	cold     atomic.Int64
	spans    Spans
	askings  askings
	gaps     gaps
	arrivals arrivals
	sheets   *Sheets
	number   uint64 // among the tails that share those

	mu      sync.RWMutex // taken after a service's
	tenants map[string]map[string]*service
	named   names

	// asking is read-locked while a scan asks which commits of a log it sees.
	asking sync.RWMutex

	reader    chunk.Reader // Add's
	batch     batch
	numbering numbering
	reaches   []reach
}

// service holds the families of one tenant and job.
type service struct {
	tenant, job string
	keys        keys.Range

	// upkeep is held to change runs, or to remove or renumber series. It is taken before mu.
	upkeep sync.Mutex

	mu       sync.Mutex // guards the rest, and the families and groups
	families [series.Streams]map[string]*family
	symbols  *symbols
	evicted  int // series, since symbols was begun
	bytes    int64
	removed  bool // set under upkeep too
}

// New returns an empty tail for the keys in r. now is in Unix milliseconds, and decides only what is cached.
// The blocks that were there before it have no point from the time cold on.
func New(r keys.Range, now func() int64, cold int64, spans Spans, sheets *Sheets) *Tail {
	t := &Tail{keys: r, now: now, spans: spans, tenants: map[string]map[string]*service{}, named: names{}}
	t.sheets, t.number = sheets, sheets.tails.Add(1)
	t.dropped.Store(math.MinInt64)
	t.recent.Store(math.MinInt64)
	t.cold.Store(cold)
	t.askings.bySubject = map[Subject]*Asking{}
	t.arrivals.watched = map[metricHash]*watch{}
	return t
}

// Bytes implements signal.Tail.
func (t *Tail) Bytes() int64 { return t.bytes.Load() }

// lockService finds or makes a service.
func (t *Tail) lockService(tenant string, job []byte, jobKeys keys.Range) *service {
	for {
		t.mu.RLock()
		s := t.tenants[tenant][string(job)]
		t.mu.RUnlock()
		if s == nil {
			s = t.newService(tenant, string(job), jobKeys)
		}
		s.mu.Lock()
		if !s.removed {
			return s
		}
		s.mu.Unlock()
	}
}

// keepService finds or makes a service, and locks its upkeep.
func (t *Tail) keepService(tenant, job string, jobKeys keys.Range) *service {
	for {
		s := t.lockService(tenant, []byte(job), jobKeys)
		s.mu.Unlock()
		s.upkeep.Lock()
		if !s.removed {
			return s
		}
		s.upkeep.Unlock()
	}
}

func (t *Tail) newService(tenant, job string, jobKeys keys.Range) *service {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tenants[tenant] == nil {
		t.tenants[tenant] = map[string]*service{}
	}
	if t.tenants[tenant][job] == nil {
		t.tenants[tenant][job] = &service{tenant: tenant, job: job, keys: jobKeys, symbols: new(symbols), bytes: serviceBytes + int64(len(job))}
		t.bytes.Add(serviceBytes + int64(len(job)))
	}
	return t.tenants[tenant][job]
}

func (t *Tail) allServices() (all []*service) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, services := range t.tenants {
		all = slices.AppendSeq(all, maps.Values(services))
	}
	return all
}

// family finds or makes one of a service, which is locked.
func (t *Tail) family(s *service, stream series.Stream, name []byte) *family {
	f := s.families[stream][string(name)]
	if f == nil {
		if s.families[stream] == nil {
			s.families[stream] = map[string]*family{}
		}
		f = &family{service: s, stream: stream, first: group{symbols: s.symbols}}
		f.only[0] = &f.first
		f.groups = f.only[:]
		t.mu.Lock()
		t.bytes.Add(t.named.add(f, name))
		t.mu.Unlock()
		f.hash = hashOf(s.tenant, f.name)
		s.families[stream][f.name] = f
		s.bytes += int64(f.size())
	}
	return f
}
