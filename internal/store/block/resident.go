package block

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/signal"
)

// Some bytes are likely to be wanted though nobody has read them yet: the filters that the next id will be looked up in,
// and a block that has just been written. They are kept in one piece, in a part of the Cache's memory.
// When that is full the newest blocks stay, so a search of far more than fits loads nothing twice.
const (
	residentPart = 4
	// Whole blocks come all the time, whether or not anyone searches, so they get only a part of that part.
	wholePart     = 8
	maxWholeBytes = 64 << 20 // of one, which its writer must hold too
	// Up to maxWishes spans wait to be loaded. One that finds no place is asked for again by the next search.
	maxWishes     = 256
	wishesAtOnce  = 2
	residentBytes = 100 // besides its data
)

// residents is the spans that are kept whole. All their bytes have been verified.
type residents struct {
	mu          sync.RWMutex
	byBlock     map[ID][]*resident
	bytes, most int64
	wishes      chan wish
}

type resident struct {
	signal.Span
	id      ID
	maxTime int64
	isWhole bool
	// data is nil while it is being loaded. Its memory is counted all the same.
	data     []byte
	lastRead atomic.Uint32 // a tick of the Cache
}

type wish struct {
	meta Meta
	*resident
}

func (r *resident) covers(s signal.Span) bool {
	return r.Offset <= s.Offset && s.Offset+s.Length <= r.Offset+r.Length
}

// Hold implements signal.Block. A block that is on the disk needs no memory.
func (r *reader) Hold(s signal.Span) {
	c := r.cache
	if !c.keepsPages || r.within(s) != nil || c.disk.has(r.meta) {
		return
	}
	if place := c.reserve(r.meta, s, false); place != nil {
		select {
		case c.residents.wishes <- wish{r.meta, place}:
		default:
			c.evict(func(other *resident) bool { return other == place })
		}
	}
}

// keepWhole takes all the bytes of a block that has just been written.
func (c *Cache) keepWhole(m Meta, parts [][]byte) {
	if place := c.reserve(m, signal.Span{Length: m.Size}, true); place != nil {
		c.fill(place, bytes.Join(parts, nil))
	}
}

// mostWhole returns the size of the largest block that may be kept whole.
func (c *Cache) mostWhole() int64 {
	c.residents.mu.RLock()
	defer c.residents.mu.RUnlock()
	return min(c.residents.most/wholePart, maxWholeBytes)
}

// reserve returns nil if the span has a place already, or if only a block as new could make room for it.
func (c *Cache) reserve(m Meta, s signal.Span, isWhole bool) *resident {
	all := &c.residents
	all.mu.Lock()
	defer all.mu.Unlock()
	if slices.ContainsFunc(all.byBlock[m.ID], func(r *resident) bool { return r.covers(s) }) {
		return nil
	}
	defer c.shareMemory()
	isOlder := func(r *resident) bool { return r.maxTime < m.MaxTime }
	if isWhole {
		excess := s.Length + residentBytes - all.most/wholePart
		for _, r := range all.matching(func(r *resident) bool { return r.isWhole }) {
			excess += r.Length + residentBytes
		}
		if !all.free(excess, func(r *resident) bool { return r.isWhole && isOlder(r) }) {
			return nil
		}
	}
	if !all.free(all.bytes+s.Length+residentBytes-all.most, isOlder) {
		return nil
	}
	place := &resident{Span: s, id: m.ID, maxTime: m.MaxTime, isWhole: isWhole}
	place.lastRead.Store(c.tick.Load())
	all.byBlock[m.ID] = append(all.byBlock[m.ID], place)
	all.bytes += s.Length + residentBytes
	return place
}

// free drops the oldest of those that may go, if that frees so many bytes.
func (all *residents) free(bytes int64, mayGo func(*resident) bool) bool {
	if bytes <= 0 {
		return true
	}
	candidates := all.matching(mayGo)
	slices.SortFunc(candidates, func(a, b *resident) int { return cmp.Compare(a.maxTime, b.maxTime) })
	for i, r := range candidates {
		if bytes -= r.Length + residentBytes; bytes <= 0 {
			all.remove(candidates[:i+1])
			return true
		}
	}
	return false
}

func (all *residents) matching(test func(*resident) bool) (found []*resident) {
	for _, list := range all.byBlock {
		for _, r := range list {
			if test(r) {
				found = append(found, r)
			}
		}
	}
	return found
}

func (all *residents) remove(some []*resident) {
	for _, r := range some {
		all.bytes -= r.Length + residentBytes
		all.byBlock[r.id] = slices.DeleteFunc(all.byBlock[r.id], func(other *resident) bool { return other == r })
		if len(all.byBlock[r.id]) == 0 {
			delete(all.byBlock, r.id)
		}
	}
}

func (c *Cache) evict(goes func(*resident) bool) {
	all := &c.residents
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(all.matching(goes))
	c.shareMemory()
}

// Resize changes the most that c holds.
func (c *Cache) Resize(bytes int64) {
	all := &c.residents
	all.mu.Lock()
	defer all.mu.Unlock()
	c.most = max(bytes, 1)
	all.most = bytes / residentPart
	all.free(all.bytes-all.most, func(*resident) bool { return true })
	c.shareMemory()
}

// shareMemory leaves to the items what the residents, whose lock is held, do not take.
func (c *Cache) shareMemory() { c.items.SetMaximum(uint64(max(c.most-c.residents.bytes, 1))) }

func (c *Cache) fill(place *resident, data []byte) {
	c.residents.mu.Lock()
	defer c.residents.mu.Unlock()
	place.data = data
}

// grantWishes loads what Hold has asked for, until ctx ends.
func (c *Cache) grantWishes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-c.residents.wishes:
			if data, err := c.readAside(ctx, w.meta, w.Span); err == nil {
				c.fill(w.resident, data)
			} else { // the query that reads it will say why
				c.evict(func(r *resident) bool { return r == w.resident })
			}
		}
	}
}

// readAside reads for no query, and keeps no page.
func (c *Cache) readAside(ctx context.Context, m Meta, s signal.Span) ([]byte, error) {
	ctx, cancel := context.WithTimeout(signal.ReadOnce(ctx), asideTimeout)
	defer cancel()
	parts, err := c.Open(m).Read(ctx, s)
	if err != nil {
		return nil, err
	}
	return parts[0], nil
}

// resident returns the bytes of some spans of a block, or nil unless all of them are resident.
func (c *Cache) resident(id ID, spans []signal.Span) [][]byte {
	c.residents.mu.RLock()
	defer c.residents.mu.RUnlock()
	held := c.residents.byBlock[id]
	if len(held) == 0 {
		return nil
	}
	out := make([][]byte, len(spans))
	for i, s := range spans {
		if s == (signal.Span{}) {
			continue
		}
		at := slices.IndexFunc(held, func(r *resident) bool { return r.data != nil && s.Length >= 0 && s.Length <= r.Length && r.covers(s) })
		if at < 0 {
			return nil
		}
		r := held[at]
		if tick := c.tick.Load(); r.lastRead.Load() != tick {
			r.lastRead.Store(tick)
		}
		out[i] = r.data[s.Offset-r.Offset:][:s.Length:s.Length]
	}
	return out
}
