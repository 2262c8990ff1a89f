package logs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// tail files the groups of chunks by tenant and service, without decoding them.
// It keeps every copy of a group, each with the commit that carried it.
type tail struct {
	keys  keys.Range
	bytes atomic.Int64

	// trimming keeps Trim apart from scans that are asking about commits.
	// Add never takes it.
	trimming sync.RWMutex

	// mu guards the maps, the counts and each service's slice of entries. The
	// entries that a slice holds never change, so they are read without it.
	mu      sync.Mutex
	tenants table[string, *services]
}

// services holds a tenant's services by the high half of their keys.
type services = table[uint32, *serviceGroups]

// serviceGroups has the groups of all a service's streams in one list, in the
// order in which they came. So its newest lines are together, however many pods it has.
type serviceGroups struct {
	tenant  string
	number  uint32
	streams table[string, *stream] // by their encoded labels
	entries []entry
	open    *stripe // that the last entry is in
}

type stream struct {
	encoded string
	labels  labels.Labels
	entries int // how many of its service's
}

type entry struct {
	group.Group
	stream *stream
	stripe *stripe
	commit signal.Ref
	place  uint8 // in its stripe
}

const (
	entryBytes   = int64(unsafe.Sizeof(entry{}))
	streamBytes  = int64(unsafe.Sizeof(stream{}))
	serviceBytes = int64(unsafe.Sizeof(serviceGroups{}) + unsafe.Sizeof(stripe{}))
	tenantBytes  = int64(unsafe.Sizeof(services{}))
)

// bytes leaves out the entries. The labels are held twice, and the allocator
// rounds each copy up by about an eighth.
func (s *stream) bytes() int64 {
	return streamBytes + 16 + (int64(len(s.encoded))+int64(s.labels.ByteSize()))*9/8
}

func serviceOf(key uint64) uint32 { return uint32(key >> 32) }

func (t *tail) Add(commit signal.Ref, chunks []signal.Chunk) error {
	for _, c := range chunks {
		err := group.Each(c.Data, func(stream group.Stream, g group.Group) error {
			if t.keys.Contains(g.Key) {
				t.add(c.Tenant, stream, g, commit)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tail) add(tenant string, encoded group.Stream, g group.Group, commit signal.Ref) {
	t.mu.Lock()
	defer t.mu.Unlock()
	service := t.findOrAdd(tenant, serviceOf(g.Key))
	s := service.streams.items[string(encoded)]
	if s == nil {
		s = &stream{encoded: string(encoded), labels: encoded.Labels()}
		t.bytes.Add(s.bytes() + service.streams.set(s.encoded, s))
	}
	s.entries++
	room := cap(service.entries)
	stripe, place := service.addToStripe(g.Rows)
	service.entries = append(service.entries, entry{g, s, stripe, commit, place})
	t.bytes.Add(int64(cap(service.entries)-room) * entryBytes)
}

func (t *tail) findOrAdd(tenant string, number uint32) *serviceGroups {
	all := t.tenants.items[tenant]
	if all == nil {
		all = new(services)
		t.bytes.Add(tenantBytes + t.tenants.set(tenant, all))
	}
	service := all.items[number]
	if service == nil {
		service = &serviceGroups{tenant: tenant, number: number}
		t.bytes.Add(serviceBytes + all.set(number, service))
	}
	return service
}

// servicesIn returns a tenant's services that may have keys in r.
func (t *tail) servicesIn(tenant string, r keys.Range) (found []*serviceGroups) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.tenants.items[tenant]
	if all == nil {
		return nil
	}
	lo, hi := serviceOf(r.Lo), serviceOf(r.Hi)
	if lo == hi {
		if service := all.items[lo]; service != nil {
			found = append(found, service)
		}
		return found
	}
	for number, service := range all.items {
		if lo <= number && number <= hi {
			found = append(found, service)
		}
	}
	return found
}

func (t *tail) allServices() (found []*serviceGroups) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, all := range t.tenants.items {
		found = slices.AppendSeq(found, maps.Values(all.items))
	}
	return found
}

func (t *tail) entries(service *serviceGroups) []entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return service.entries
}

func (t *tail) Trim(_ context.Context, fate func(signal.Ref) signal.Fate) {
	t.trimming.Lock()
	defer t.trimming.Unlock()
	gone := func(e entry) bool { return fate(e.commit) != signal.Live }
	for _, service := range t.allServices() {
		before := t.entries(service)
		if !slices.ContainsFunc(before, gone) {
			continue
		}
		var kept []entry
		var dropped []*stream
		for _, e := range before {
			if gone(e) {
				dropped = append(dropped, e.stream)
			} else {
				kept = append(kept, e)
			}
		}
		t.replace(service, kept, dropped)
	}
}

// replace puts kept in place of a service's first entries. The others among
// those were of the dropped streams, one for each.
func (t *tail) replace(service *serviceGroups, kept []entry, dropped []*stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept = append(kept, service.entries[len(kept)+len(dropped):]...)
	t.bytes.Add(int64(cap(kept)-cap(service.entries)) * entryBytes)
	service.entries = kept
	for _, s := range dropped {
		s.entries--
		if s.entries == 0 {
			t.bytes.Add(-s.bytes() - service.streams.remove(s.encoded))
		}
	}
	if len(kept) > 0 {
		return
	}
	all := t.tenants.items[service.tenant]
	t.bytes.Add(-serviceBytes - all.remove(service.number))
	if len(all.items) == 0 {
		t.bytes.Add(-tenantBytes - t.tenants.remove(service.tenant))
	}
}

// selected returns a test of whether the selector matches a stream of a service, or nil if it matches none.
// A stream that is added later has no entry that a scan which has begun can see, so its answer does not matter.
func (t *tail) selected(ctx context.Context, service *serviceGroups, sel *logql.Selection) (func(*stream) bool, error) {
	t.mu.Lock()
	streams := slices.AppendSeq(make([]*stream, 0, len(service.streams.items)), maps.Values(service.streams.items))
	t.mu.Unlock()

	chosen := streams[:0]
	for _, s := range streams {
		matches, err := sel.Matches(ctx, s.labels)
		if err != nil {
			return nil, err
		}
		if matches {
			chosen = append(chosen, s)
		}
	}
	switch len(chosen) {
	case 0:
		return nil, nil
	case len(streams):
		return func(*stream) bool { return true }, nil
	}
	matched := make(map[*stream]bool, len(chosen))
	for _, s := range chosen {
		matched[s] = true
	}
	return func(s *stream) bool { return matched[s] }, nil
}

// visible returns the view's groups of the selected streams that overlap the
// selection's window, copies included. Those of a service lie together.
func (t *tail) visible(ctx context.Context, v *signal.View, sel *logql.Selection) (found []*entry, err error) {
	for _, service := range t.servicesIn(v.Tenant, v.Keys) {
		// A selector may take long, so it runs with no lock.
		matches, err := t.selected(ctx, service, sel)
		if err != nil {
			return nil, err
		}
		if matches != nil {
			found = t.appendVisible(found, service, v, sel, matches)
		}
	}
	return found, nil
}

func (t *tail) appendVisible(found []*entry, service *serviceGroups, v *signal.View, sel *logql.Selection, matches func(*stream) bool) []*entry {
	minTime, maxTime := sel.Window.Bounds()
	t.trimming.RLock()
	defer t.trimming.RUnlock()
	entries := t.entries(service)
	for i := range entries {
		e := &entries[i]
		overlaps := e.MinTime <= maxTime && minTime <= e.MaxTime
		if overlaps && matches(e.stream) && v.Keys.Contains(e.Key) && v.Visible(e.commit) {
			found = append(found, e)
		}
	}
	return found
}

func (t *tail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	return (&source{tail: t, view: v}).serve(ctx, request)
}

func (s *source) serve(ctx context.Context, request []byte) ([]byte, error) {
	if s.view.Added != nil {
		return answerAdded(ctx, s, request)
	}
	return s.answer(ctx, s, request)
}

// answer answers from some of the rows of s.
func (s *source) answer(ctx context.Context, rows logql.Source, request []byte) (reply []byte, err error) {
	err = s.settle(func() (err error) {
		reply, err = logql.Answer(ctx, s.masking(rows), request)
		return err
	})
	return reply, err
}

func (t *tail) Bytes() int64 { return t.bytes.Load() }
