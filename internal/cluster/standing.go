package cluster

import (
	"context"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/cluster/placement"
	"pail/internal/store/catalog"
)

// standing is what a node has seen of the leader's work.
type standing struct {
	mu               sync.Mutex
	term, generation uint64
	// moved is when either last rose. It is zero while a new node has seen no sign of a leader, so that it need not wait for one.
	moved time.Time
	// reply is when the leader last answered a heartbeat, and told the generation that it then knew.
	reply time.Time
	told  uint64
	// shifts are those that this node has made as the leader.
	shifts placement.Shifts
	surge  placement.Surge
	signs  round.Broadcast
}

func (s *standing) observe(term, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if term > s.term {
		s.shifts.Last = time.Now()
	}
	if term > s.term || generation > s.generation {
		s.term = max(s.term, term)
		s.generation = max(s.generation, generation)
		s.move()
	}
}

func (s *standing) answered(generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reply = time.Now()
	s.told = generation
	if s.moved.IsZero() {
		s.move()
	}
}

// waitAgain starts this node's wait to step in afresh.
func (s *standing) waitAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.move()
}

// move needs s.mu to be held.
func (s *standing) move() {
	s.moved = time.Now()
	s.signs.Notify()
}

// newest returns the highest generation that this node has heard of.
func (s *standing) newest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.generation
}

func (s *standing) stillFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.moved)
}

func (s *standing) sinceReply() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.reply)
}

// known reports whether this node has seen a sign of a leader, or has tried in vain to become one.
func (s *standing) known() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.moved.IsZero()
}

// awaitKnown returns once known is true. Until then a leader is being sought, and is worth waiting for.
func (s *standing) awaitKnown(ctx context.Context) error {
	for {
		sign := s.signs.Next()
		if s.known() {
			return nil
		}
		select {
		case <-sign:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// inTouch reports whether the leader answers, and is about as far with the checkpoints as this node.
// One that is further behind is cut off from the bucket, and may not know that it has been replaced.
func (s *standing) inTouch(generation uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.reply) < takeOverAfter+lateAfter && generation <= s.told+2
}

// unsettle notes that this node, as the leader, has changed which nodes hold some shard.
func (s *standing) unsettle(before, after *catalog.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shifts.Note(before, after, time.Now())
}

func (s *standing) phase() placement.Phase {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shifts.Phase(time.Now())
}

func (s *standing) surges(nodes []placement.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.surge.Lasts(nodes, time.Now(), heartbeatEvery)
}
