package shard

import (
	"time"

	"pail/internal/base/refusal"
	"pail/internal/store/commit"
)

const (
	// lookAhead is how many epochs a replica may load beyond its first gap.
	lookAhead = 64
	// waryFor is how long after its memory was full a node looks less far ahead.
	waryFor = time.Minute
	// roomFactor is how many times the free memory a replica may have.
	roomFactor = 8
)

var errNoRoom = refusal.Unavailable.Errorf("this node has no memory for more of the tail until compaction catches up: try again")

// full reports whether a replica may grow no more. The larger it is, the sooner it
// stops, so one that cannot be flushed always leaves some memory to the others.
func (s *Server) full(h *replica) bool {
	return h.bytes.Load() >= roomFactor*(s.TailBytes-s.used.Load())
}

// Filling reports whether the tails have taken half of their memory, and much of that for
// rows that wait to be flushed. Cached rows alone do not count, since they can be dropped.
func (s *Server) Filling() bool {
	if s.used.Load() <= s.TailBytes/2 {
		return false
	}
	var unflushed int64
	for _, h := range s.all() {
		unflushed += h.chunkBytes.Load()
	}
	return unflushed > s.TailBytes/4
}

// hasRoom decides which commits are worth memory. A replica that is
// far behind leaves its memory to the commits that compaction needs first.
func (s *Server) hasRoom(h *replica, id commit.ID) bool {
	if s.full(h) {
		s.lastFull.Store(time.Now().UnixNano())
		return false
	}
	if h.caughtUp.Load() {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	v := h.current()
	epoch := s.horizon(h)
	return epoch >= v.cp.Epoch || v.cp.Frontier(epoch).Holds(id)
}

// horizon returns the last epoch that a replica which is behind should load. Only
// the epochs before its first gap can be flushed. So if the backlog may not fit,
// it loads hardly more beyond that gap than it has before it. h.mu must be held.
func (s *Server) horizon(h *replica) uint64 {
	v, through := h.current(), h.heldThrough()
	if v.cp.Epoch-v.low > lookAhead || time.Since(time.Unix(0, s.lastFull.Load())) < waryFor {
		return through + min(through-v.low+2, lookAhead)
	}
	return through + lookAhead
}

// heldThrough returns the last epoch of which nothing is missing. h.mu must be held.
func (h *replica) heldThrough() uint64 {
	v := h.current()
	for h.through = max(h.through, v.low); h.through < v.cp.Epoch && len(h.missing(v.cp.Frontier(h.through+1), 1)) == 0; {
		h.through++
	}
	return h.through
}
