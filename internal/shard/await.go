package shard

import (
	"context"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/signal"
)

// awaitFlushFor is how long a new replica waits for each flush. It asks for one, which takes a few seconds.
const awaitFlushFor = 12 * time.Second

// awaitDrainFor is how long a swamped replica waits for each flush. The first may be put off until the metrics are served.
const awaitDrainFor = 4 * time.Minute

var errSwamped = refusal.Unavailable.Errorf("these rows have a long backlog, which is being worked off: try again")

// Others are the replicas on other nodes.
type Others interface {
	// Served reports whether the reads of some keys go to one of them, and not to this node.
	Served(kind signal.Kind, span keys.Range) bool
	// AskToFlush tells them that a replica waits for the flush that begins at a watermark, and reports whether that is likely to come.
	AskToFlush(ctx context.Context, kind signal.Kind, span keys.Range, watermark uint64) bool
	// Askings returns those of each that serves the keys. See signal.Learner.
	Askings(ctx context.Context, kind signal.Kind, span keys.Range) [][]byte
}

// FlushesCheaply reports whether a new replica of some keys may as well wait for this node's flush. That is not so if this
// node has them in a hot shard that was cut into many parts, since it would go through all its chunks for each.
// Nor is it so while this node refuses scans of them: its flush would be late, and the new replica is needed now.
func (s *Server) FlushesCheaply(kind signal.Kind, span keys.Range) bool {
	r := s.find(kind, span)
	if r == nil {
		return true
	}
	if r.refusals.Load() > 0 {
		return false
	}
	return s.has(kind, span) || len(s.Catalog.Current().ShardsIn(kind, r.keys)) <= 2
}

// shouldWait reports whether a new replica should leave what it has missed to the next flush, which brings it in blocks for
// nothing. That is so while another serves, unless it is no more than one round of fetches.
func (s *Server) shouldWait(r, parent *replica) bool {
	if s.Others == nil || parent != nil && !parent.waiting.Load() {
		return false
	}
	return s.Others.Served(r.kind, r.keys) && s.lacksMuch(r)
}

// lacksMuch reports whether a replica lacks a whole round of fetches.
func (s *Server) lacksMuch(r *replica) bool {
	return len(r.missing(s.Known().Frontier, fetchesAtOnce)) == fetchesAtOnce
}

func (s *Server) isSwamped(v *version) bool { return s.Swamped != nil && s.Swamped(v.cp, v.low) }

// worksOffBacklog reports whether a scan would wait in vain, and only take the CPU that the replica needs to load.
func (s *Server) worksOffBacklog(r *replica) bool {
	return r.swamped.Load() || !r.hasLoaded() && r.hasRoom() && s.lacksMuch(r) && s.isSwamped(r.newest())
}

// awaitDrain returns when a replica is no longer swamped, or lacks little, or the flushes of its backlog do not come.
func (s *Server) awaitDrain(r *replica) {
	defer r.swamped.Store(false)
	watermark, moved := r.newest().low, time.Now()
	for r.swamped.Load() {
		changed := r.changed.Next()
		v := r.newest()
		if v.low != watermark {
			watermark = v.low
			moved = time.Now()
		}
		left := awaitDrainFor - time.Since(moved)
		if left <= 0 || !s.isSwamped(v) || !s.lacksMuch(r) || !round.Wait(r.life, changed, left) {
			return
		}
	}
}

// awaitFlushes returns when a waiting replica should fetch what it still lacks: flushes have left little of that, or will not come soon,
// or a scan has come. Meanwhile the replica takes the commits that are announced.
func (s *Server) awaitFlushes(r *replica) {
	defer r.stopWaiting()
	for r.newest().low < r.awaitedEpoch && s.lacksMuch(r) {
		if !s.awaitFlush(r) {
			return
		}
	}
}

// awaitFlush reports whether the watermark has moved while the replica waited.
func (s *Server) awaitFlush(r *replica) bool {
	ctx, cancel := context.WithTimeout(r.life, awaitFlushFor)
	defer cancel()
	for watermark := r.newest().low; ; {
		changed := r.changed.Next()
		if !r.waiting.Load() {
			return false
		}
		if r.newest().low != watermark {
			return true
		}
		if !s.Others.AskToFlush(ctx, r.kind, r.keys, watermark) || !round.Wait(ctx, changed, reviewEvery) {
			return false
		}
	}
}

// stopWaiting is also called for a scan, which comes to a replica that does not serve only if it has reached none that does.
func (r *replica) stopWaiting() {
	if r.waiting.Load() && r.waiting.Swap(false) {
		r.changed.Notify()
	}
}
