package sched

import (
	"context"
	"slices"
)

// cacheSteps is in how many steps the caches follow the free memory.
const cacheSteps = 64

// Cache registers a cache. resize is called at once, and from Run whenever the most that the cache
// may hold has changed. The caches share equally the memory that nothing else uses.
func (s *Scheduler) Cache(resize func(maxBytes int64)) {
	if s == nil {
		return
	}
	s.mu.Lock()
	s.memory.caches = append(s.memory.caches, resize)
	s.memory.resizeCaches()
	size := s.memory.cacheSize
	s.mu.Unlock()
	resize(size)
}

func (m *budget) resizeCaches() {
	if len(m.caches) == 0 {
		return
	}
	m.sizedFor = m.used
	// Work that starts takes its memory faster than a cache's is collected, so KeepUp's part stays free.
	free := m.limit - m.used - m.limit/keepUpPart - m.headroom
	m.cacheSize = max(free, m.limit/cacheSteps) / int64(len(m.caches))
	select {
	case m.resize <- struct{}{}:
	default:
	}
}

// Run resizes the caches until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	for {
		select {
		case <-s.memory.resize:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		caches := slices.Clone(s.memory.caches)
		size := s.memory.cacheSize
		s.mu.Unlock()
		for _, resize := range caches {
			resize(size)
		}
	}
}
