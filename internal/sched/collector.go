package sched

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"pail/internal/base/round"
)

const (
	// The process may pass Go's memory limit by one part in overrunPart, and always by leastOverrun, before work stops.
	overrunPart  = 32
	leastOverrun = 16 << 20
	// coreAllocates is about the most bytes that a core allocates in a millisecond. It says how soon to look again.
	coreAllocates  = 512 << 10
	leastLookGap   = 5 * time.Millisecond
	longestLookGap = time.Second
	unpaidFor      = 5 * time.Second
	// A collection should leave one part in headroomPart of the limit for garbage. With less, the next is soon due.
	headroomPart = 8
)

// heap is the Go runtime's memory.
type heap interface {
	// size returns what the runtime holds, and its limit.
	size() (held, limit int64)
	// collect frees the garbage, and gives its memory back to the system.
	collect()
}

type goHeap []runtimemetrics.Sample

func (h goHeap) size() (held, limit int64) {
	runtimemetrics.Read(h)
	return int64(h[0].Value.Uint64() - h[1].Value.Uint64()), int64(h[2].Value.Uint64())
}

func (goHeap) collect() { debug.FreeOSMemory() }

// EnforceMemoryLimit stops all work whenever its garbage has taken the process past Go's memory limit, until that is
// collected. Go itself gives up on its limit once the collector needs half of the cores. It returns when ctx ends.
func (s *Scheduler) EnforceMemoryLimit(ctx context.Context) {
	s.enforce(ctx, goHeap{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}})
}

func (s *Scheduler) enforce(ctx context.Context, h heap) {
	// least is the smallest size since the last collection. Even if that is past the limit, work must get on, for only so is its memory freed.
	var least int64
	// What is past the limit after a collection is in nobody's account. For a while, caches and new work get that much less.
	unpaid := s.Account("unpaid")
	var passed time.Duration
	var spare headroom
	for {
		held, limit := h.size()
		least = min(least, held)
		room := max(limit, least) - held
		overrun := max(limit/overrunPart, leastOverrun)
		if room < -overrun {
			s.stopFor(h.collect)
			least, _ = h.size()
			room = 0
			spare.collected(s, least, limit)
			if least > limit {
				unpaid.set(min(unpaid.Held()+least-limit, s.TaskBytes()))
				passed = s.now()
			}
		}
		if s.now()-passed > unpaidFor && unpaid.Held() > 0 {
			unpaid.set(0)
		}
		spare.ease(s)
		milliseconds := min(room/int64(s.cores)/coreAllocates, longestLookGap.Milliseconds())
		if !round.SleepOrIdle(ctx, max(time.Duration(milliseconds)*time.Millisecond, leastLookGap)) {
			return
		}
	}
}

// headroom is the part of the budget that is kept free for garbage. The heap is larger than what is in accounts, by its
// gaps and stacks. If those take the collector's part, it stops all work most of the time, though the limit is never passed.
type headroom struct {
	bytes   int64
	changed time.Duration
}

// collected notes the size of the heap after work was stopped for a collection.
func (h *headroom) collected(s *Scheduler, held, limit int64) {
	wanted := limit / headroomPart
	lacking := held + wanted - limit
	h.set(s, min(max(h.bytes+lacking, 0), wanted))
}

// ease halves the headroom when work has not been stopped for a while.
func (h *headroom) ease(s *Scheduler) {
	const negligible = 1 << 20
	if h.bytes > 0 && s.now()-h.changed > unpaidFor {
		h.set(s, max(h.bytes/2-negligible, 0))
	}
}

func (h *headroom) set(s *Scheduler, bytes int64) {
	h.bytes = bytes
	h.changed = s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memory.headroom = bytes
	s.memory.resizeCaches()
	s.memory.grant()
}

// stopFor gives no core to any class but Control while it calls collect.
func (s *Scheduler) stopFor(collect func()) {
	s.mu.Lock()
	s.collecting = true
	s.mu.Unlock()
	began := s.now()
	collect()
	s.Waited("collector", s.now()-began)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collecting = false
	s.dispatch()
}
