package query

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
)

// fullFor is the least time for which a shard counts as full after all its replicas have refused a scan.
// It is also how long a read waits for one on the same snapshot, which a flush would soon overtake.
const fullFor = time.Second

// fullShards remembers which shards have lately refused a payer's scans. A read asks those first and the rest
// afterwards, so that it costs the rest nothing while it waits, or if its client gives up and tries again.
type fullShards struct {
	mu      sync.Mutex
	refused map[fullKey]time.Time // when last
}

type fullKey struct {
	payer string
	kind  signal.Kind
	lo    uint64 // of the shard's keys
}

func (f *fullShards) note(key fullKey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.refused[key]; !known {
		maps.DeleteFunc(f.refused, func(_ fullKey, at time.Time) bool { return time.Since(at) > queryTimeout })
	}
	if f.refused == nil {
		f.refused = map[fullKey]time.Time{}
	}
	f.refused[key] = time.Now()
}

// accepted forgets a shard that has taken a scan, and has refused none for fullFor.
func (f *fullShards) accepted(key fullKey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.refused[key]) > fullFor {
		delete(f.refused, key)
	}
}

func (f *fullShards) has(key fullKey) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, full := f.refused[key]
	return full
}

// fullKey names the shard that has the first of some keys.
func (s *session) fullKey(r keys.Range) fullKey {
	return fullKey{s.request.Sched.Payer, s.request.Kind, s.cp.ShardsIn(s.request.Kind, r)[0].Keys.Lo}
}

// scanWhenRoom repeats a scan that is refused. After fullFor, a read that has had any reply insists, so that no work
// is done twice. One that has cost nothing yet gets ErrFull, and starts again on a newer snapshot.
func (s *session) scanWhenRoom(ctx context.Context, req shard.Request) ([]byte, error) {
	for began := time.Now(); ; {
		overdue := time.Since(began) >= fullFor
		if overdue && s.calls.Load() == 0 && !s.replied.Load() {
			return nil, sched.ErrFull
		}
		req.Sched.Long = s.task.Priority() == sched.LongRead
		req.Sched.OnTrial = s.task.OnTrial()
		req.Sched.Begun = s.answered.Load() || req.Hold > 0 || overdue && s.replied.Load()
		reply, err := s.call(ctx, req)
		if err == nil && !req.Sched.Begun {
			s.full.accepted(s.fullKey(req.Keys))
		}
		if !errors.Is(err, sched.ErrFull) {
			return reply, err
		}
		s.full.note(s.fullKey(req.Keys))
		if !s.task.AwaitRoom(ctx) {
			return nil, context.Cause(ctx)
		}
	}
}

func (s *session) call(ctx context.Context, req shard.Request) ([]byte, error) {
	s.calls.Add(1)
	defer s.calls.Add(-1)
	reply, err := s.shards.Scan(ctx, req)
	if err == nil {
		s.replied.Store(true)
	}
	return reply, err
}
