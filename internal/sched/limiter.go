package sched

import (
	"context"
	"slices"
	"strings"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// targetDelay is how long short work may usually wait for a core before its tenant is held back.
	targetDelay = lease
	// AdmitTimeout is how long a request waits to be admitted. A client that is still waiting for
	// its refusal sends nothing, so this also bounds how fast it can try again.
	AdmitTimeout = time.Second
	// A refusal costs about a tenth of what a small write does, and its client comes back. So while
	// many wait, each waits up to maxTimeouts times as long. Collectors give up after 5 s or more.
	maxTimeouts = 4
	// A long read may wait longSlack times as long.
	longSlack = AdmitTimeout / targetDelay
	// gain is the part of the way by which one request moves its tenant's limit and mean delay.
	gain = 8
)

var errOverloaded = refusal.Busy.Errorf("the tenant asks for more than the nodes have CPU for: try again, or add nodes")

// limiter finds how many of one tenant's writes, or of its reads of one shard, can be under way through this node.
//
// Tenants share the cores equally, so only one that asks for more than its share has to wait for
// them. There is no limit until its requests do, here or at the shards. Then each request that waited
// longer than targetDelay lowers the limit, by more the longer it waited, and each other raises it.
// Requests that are slow for another reason, such as the bucket, change nothing.
type limiter struct {
	key      limiterKey
	underWay int
	delay    time.Duration // the mean of the last few requests'
	limit    float64
	until    time.Duration // when the limit lapses
	slowed   time.Duration // until when its requests count as delayed
	ended    time.Duration // when its last request did
	lingers  bool          // a timer will see whether it can be forgotten
	waiting  []chan struct{}
}

type limiterKey struct {
	priority Priority
	tenant   string
	route    Route
}

// Route tells apart reads that go to different nodes, so that a busy shard holds back only its own.
type Route struct {
	Signal uint8
	Keys   keys.Range
	// OverRange keeps graphs apart too. They may be slow for long, and would take every place from the alerts.
	OverRange bool
}

func (l *limiter) full(now time.Duration) bool {
	return now < l.until && float64(l.underWay) >= l.limit
}

// Admit is Start for a client's write (Fresh) or read (ShortRead). While its tenant is causing an
// overload, the request waits and may be refused. The newest goes first, so that some are quick.
func (s *Scheduler) Admit(ctx context.Context, p Priority, tenant string, route Route) (context.Context, *Task, error) {
	if s == nil {
		return ctx, nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := limiterKey{p, tenant, route}
	l := s.limiters[key]
	if l == nil {
		l = &limiter{key: key}
		s.limiters[key] = l
	}
	if !s.enter(ctx, l) {
		s.Refused("overload")
		return ctx, nil, errOverloaded
	}
	ctx, t := s.begin(ctx, groupKey{priority: p, tenant: tenant, stage: called})
	t.limiter = l
	return ctx, t, nil
}

// SlowWrites has a tenant's limit on writes shrink for a while, since the query nodes cannot index them all.
func (s *Scheduler) SlowWrites(tenant string, d time.Duration) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.limiters[limiterKey{priority: Fresh, tenant: tenant}]; l != nil {
		l.slowed = s.now() + d
	}
}

// Exempt is Admit for a read that is never refused, such as a rule's.
func (s *Scheduler) Exempt(ctx context.Context, tenant string) (context.Context, *Task) {
	if s == nil {
		return ctx, nil
	}
	round.Pause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.begin(ctx, groupKey{priority: ShortRead, tenant: tenant, stage: called})
}

// Parameters begins a task that holds what is made of a request's parameters, and never waits for memory.
func (s *Scheduler) Parameters(ctx context.Context, tenant string) *Task {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, t := s.begin(ctx, groupKey{priority: ShortRead, tenant: tenant, stage: parsed})
	return t
}

// enter counts a request as under way, if it can soon. It lets go of the lock meanwhile.
func (s *Scheduler) enter(ctx context.Context, l *limiter) bool {
	began := s.now()
	if !l.full(began) {
		l.underWay++
		return true
	}
	timeout := AdmitTimeout * time.Duration(min(1+len(l.waiting)/int(l.limit), maxTimeouts))
	admitted := make(chan struct{})
	l.waiting = append(l.waiting, admitted)
	s.mu.Unlock()
	round.Wait(ctx, admitted, timeout)
	s.Waited("admission", s.now()-began)
	s.mu.Lock()
	if !slices.Contains(l.waiting, admitted) {
		return true
	}
	l.waiting = remove(l.waiting, admitted)
	return false
}

// leaveLimiter tells the task's limiter, if it has one, how the task fared.
func (t *Task) leaveLimiter() {
	l := t.limiter
	if l == nil {
		return
	}
	t.limiter = nil
	l.leave(t.usage.Delay, t.began, t.s.now())
	t.s.forgetIfIdle(l)
}

// forgetIfIdle keeps a limit until it lapses, but for no more than burstTime after its last request.
// Where many nodes share the clients, each often has no request under way.
func (s *Scheduler) forgetIfIdle(l *limiter) {
	left := min(l.until, l.ended+burstTime) - s.now()
	switch {
	case l.underWay > 0 || l.lingers:
	case left <= 0:
		delete(s.limiters, l.key)
	default:
		l.lingers = true
		time.AfterFunc(left, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			l.lingers = false
			s.forgetIfIdle(l)
		})
	}
}

// ScanFailed takes a refusal for want of CPU as the longest of waits. Only its text comes back from another node.
func (t *Task) ScanFailed(err error) {
	if strings.HasSuffix(err.Error(), errOverloaded.Error()) {
		t.Include(Usage{Delay: gain * targetDelay})
	}
}

func (l *limiter) leave(delay, began, now time.Duration) {
	delay = min(delay, gain*targetDelay) // so that one request alone starts no limit, and takes away one place at most
	if now < l.slowed {
		delay = max(delay, 2*targetDelay)
	}
	l.delay += (delay - l.delay) / gain
	if now >= l.until {
		l.limit = float64(l.underWay)
	}
	if l.delay > targetDelay || now < l.until && len(l.waiting) > 0 {
		l.until = max(l.until, now+max(now-began, AdmitTimeout)) // the next news may take as long as this did
	}
	l.limit = max(l.limit+float64(targetDelay-delay)/float64(gain*targetDelay), 1)
	l.underWay--
	l.ended = now
	for last := len(l.waiting) - 1; last >= 0 && !l.full(now); last-- {
		close(l.waiting[last])
		l.waiting = l.waiting[:last]
		l.underWay++
	}
}
