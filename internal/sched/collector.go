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
	for {
		held, limit := h.size()
		least = min(least, held)
		room := max(limit, least) - held
		overrun := max(limit/overrunPart, leastOverrun)
		if room < -overrun {
			s.stopFor(h.collect)
			least, _ = h.size()
			room = 0
			if least > limit {
				unpaid.set(min(unpaid.Held()+least-limit, s.TaskBytes()))
				passed = s.now()
			}
		}
		if s.now()-passed > unpaidFor && unpaid.Held() > 0 {
			unpaid.set(0)
		}
		milliseconds := min(room/int64(s.cores)/coreAllocates, longestLookGap.Milliseconds())
		if !round.Sleep(ctx, max(time.Duration(milliseconds)*time.Millisecond, leastLookGap)) {
			return
		}
	}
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
