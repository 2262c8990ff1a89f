package sched

import (
	"context"
	"maps"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// admitTimeout is how long a request waits to be admitted. Collectors give up after 5 s or more. A client
	// that waits for its refusal sends nothing meanwhile, and a refusal costs a tenth of what a small write does.
	admitTimeout = 3 * time.Second
	// A request moves the door's limit by one place for each gain of strain beyond 1. No strain counts for more than maxStrain.
	gain      = 8
	maxStrain = 12
	eased     = 1. / 2 // a strain that shows room to spare
	// A limit lapses, or eases, after holdFor without news, so that requests which are stuck do not keep their places.
	holdFor = 3 * time.Second
	// At a limit of one, the door rests after a request for restPerStrain times its strain beyond 1.
	restPerStrain = holdFor / gain
	// A caller that has sent nothing for forgetAfter starts afresh.
	forgetAfter = time.Minute
)

var errOverloaded = refusal.Busy.Errorf("the tenant asks for more than the nodes have CPU for: try again, or add nodes")

// door decides which of the clients' writes, or of their reads of one Route, this node begins. Nothing else refuses a client for want of CPU.
//
// Tenants share every node's cores equally, so only one that asks for more than its share is strained. The strained callers
// share one limit on their requests under way, and the others pass freely. Each request with a strain above 1 lowers the limit,
// and each other raises it. Many doors can together let in too much at a limit of one, so there a door rests between requests.
//
// The caller that has lately had fewest places goes first. Its requests go in order, so that a burst is only delayed. Once some
// are refused or given up, one of the newest goes first, so that those which are answered are quick.
type door struct {
	callers  map[string]*caller // by tenant
	queued   []*caller          // that have requests waiting
	waiting  int                // requests
	underWay int                // requests of strained callers
	limit    float64
	heaviest recentUse     // the most that any caller has lately been admitted
	until    time.Duration // when the limit lapses
	wary     bool          // the last news was of strain
	rests    time.Duration // until when
	refuses  time.Duration // until a while after a request was last refused or given up
	alarm    *time.Timer   // for the waiting, at the end of a rest or of the limit
}

// caller is one tenant's requests at one door.
type caller struct {
	door     *door
	underWay int
	strain   float64 // the mean of its last few requests'
	strained bool
	ended    time.Duration // when its last request did
	slowed   time.Duration // until when its requests count as strained
	admitted recentUse
	trials   trials
	waiting  []*request // the oldest first
	entries  int        // how many requests it has begun
}

// request is one that comes to a door.
type request struct {
	mayBeQuick bool // it is a read that has not failed a trial
	pooled     bool // it is a read at the one door of a starved node
	onTrial    bool
	came       time.Duration
	admitted   chan struct{}
}

type doorKey struct {
	priority Priority
	route    Route
}

// Route gives reads of different shards or cost doors of their own, so that a busy shard, or a slow search, holds back only its like.
type Route struct {
	Signal    uint8
	Keys      keys.Range
	OverRange bool
}

// Admit is Start for a client's write (Fresh) or read (ShortRead). While its tenant is causing an overload, the request
// waits and may be refused. None is begun whose client has gone.
func (s *Scheduler) Admit(ctx context.Context, p Priority, tenant string, route Route) (context.Context, *Task, error) {
	if s == nil {
		return ctx, nil, nil
	}
	if err := clientGone(ctx); err != nil {
		return ctx, nil, err
	}
	s.starvation.look(s.now())
	// The kernel knows no routes, so all reads are as slow. Each of many doors would see too few to learn from, and let in at least one.
	pooled := p == ShortRead && s.starvation.lasts(s.now())
	if pooled {
		route = Route{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetIdle()
	c := s.door(doorKey{p, route}).caller(tenant)
	r := &request{pooled: pooled, mayBeQuick: p == ShortRead && ctx.Value(knownLongKey{}) == nil}
	if !s.enter(ctx, c, r) {
		s.Refused("overload")
		return ctx, nil, errOverloaded
	}
	ctx, t := s.begin(ctx, groupKey{priority: p, tenant: tenant, stage: called})
	t.caller = c
	t.givenUp = ctx.Err
	t.crowd = max(c.underWay, c.door.underWay)
	if r.onTrial {
		ctx = t.try(ctx, ErrNotQuick)
	}
	return ctx, t, nil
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

// SlowWrites has a tenant's writes count as strained for a while, since the query nodes cannot index them all.
func (s *Scheduler) SlowWrites(tenant string, d time.Duration) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.door(doorKey{priority: Fresh}).callers[tenant]; c != nil {
		c.slowed = s.now() + d
	}
}

// HoldsWrites reports whether any of a tenant's writes is waiting to be admitted.
func (s *Scheduler) HoldsWrites(tenant string) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.door(doorKey{priority: Fresh}).callers[tenant]
	return c != nil && len(c.waiting) > 0
}

// forgetIdle drops, now and then, the callers that have long sent nothing and the doors that have none.
func (s *Scheduler) forgetIdle() {
	now := s.now()
	if now-s.swept < forgetAfter {
		return
	}
	s.swept = now
	maps.DeleteFunc(s.doors, func(_ doorKey, d *door) bool {
		maps.DeleteFunc(d.callers, func(_ string, c *caller) bool {
			return c.underWay == 0 && len(c.waiting) == 0 && now-c.ended > forgetAfter
		})
		return len(d.callers) == 0
	})
}

func (d *door) caller(tenant string) *caller {
	c := d.callers[tenant]
	if c == nil {
		c = &caller{door: d, admitted: noUse, trials: trials{left: gain}}
		d.callers[tenant] = c
	}
	return c
}

// opens returns when the door next has room, unless a request ends before.
func (d *door) opens() time.Duration {
	if float64(d.underWay) < d.limit {
		return d.rests
	}
	return d.until
}

// enter counts a request as under way, if it can soon. It lets go of the lock meanwhile.
func (s *Scheduler) enter(ctx context.Context, c *caller, r *request) bool {
	d, began := c.door, s.now()
	if !c.strained || patienceAtDoor(ctx) == 0 { // a read whose trial has outlasted the time for a refusal goes on
		c.enter(began)
		return true
	}
	if began < d.rests {
		d.until = max(d.until, d.rests+holdFor)
	}
	r.came = began
	r.admitted = make(chan struct{})
	c.queue(r)
	s.letIn(d)
	if len(c.waiting) == 0 || r.onTrial {
		return true
	}
	s.mu.Unlock()
	admitted := r.await(ctx, patienceAtDoor(ctx))
	s.Waited("admission", s.now()-began)
	gone := (admitted || ctx.Err() != nil) && clientGone(ctx) != nil
	s.mu.Lock()
	waiting := c.unqueue(r)
	if admitted && !gone {
		return true
	}
	// A tenant's only read is delayed, but not refused for what other routes and tenants have done.
	if r.pooled && !gone && c.underWay == 0 && len(c.waiting) == 0 {
		c.enter(s.now())
		return true
	}
	d.refuses = s.now() + holdFor
	if waiting && len(c.waiting) > 0 { // the others may be quick
		c.trials.refused()
	} else if !waiting && !r.onTrial {
		c.count(-1)
	}
	s.letIn(d)
	return false
}

// await reports whether the request is admitted within some time.
func (r *request) await(ctx context.Context, d time.Duration) bool {
	round.Wait(ctx, r.admitted, d)
	select {
	case <-r.admitted:
		return true
	default:
		return false
	}
}

func (c *caller) enter(now time.Duration) {
	c.count(1)
	c.entries++
	c.admitted = c.admitted.plus(1, now)
	c.door.heaviest = max(c.door.heaviest, c.admitted)
}

func (c *caller) count(requests int) {
	c.underWay += requests
	if c.strained {
		c.door.underWay += requests
	}
}

func (c *caller) queue(r *request) {
	if len(c.waiting) == 0 {
		c.door.queued = append(c.door.queued, c)
	}
	c.waiting = append(c.waiting, r)
	c.door.waiting++
}

// unqueue reports whether the request was still waiting.
func (c *caller) unqueue(r *request) bool {
	i := slices.Index(c.waiting, r)
	if i < 0 {
		return false
	}
	c.waiting = slices.Delete(c.waiting, i, i+1)
	c.door.waiting--
	if len(c.waiting) == 0 {
		c.door.queued = remove(c.door.queued, c)
	}
	return true
}

// letIn admits the waiting requests that there is room for.
func (s *Scheduler) letIn(d *door) {
	now := s.now()
	d.outlast(now)
	for d.waiting > 0 && now >= d.opens() {
		c := d.queued[0]
		for _, other := range d.queued {
			if other.admitted < c.admitted {
				c = other
			}
		}
		next := c.waiting[0]
		if now < d.refuses {
			next = c.oneOfTheNewest()
		}
		c.unqueue(next)
		c.enter(now)
		close(next.admitted)
	}
	for _, c := range slices.Backward(d.queued) {
		c.letBy(now)
	}
	if d.waiting > 0 {
		d.alarm.Reset(d.opens() - now)
	}
}

// oneOfTheNewest chooses among the waiting requests that came at about the same moment as the last.
// That one is of whatever kind comes just as a place is freed, if kinds come by turns.
func (c *caller) oneOfTheNewest() *request {
	last := len(c.waiting) - 1
	scrambled := int(uint32(c.entries) * 2654435761 >> 30)
	if r := c.waiting[max(last-scrambled, 0)]; c.waiting[last].came-r.came <= longAfter {
		return r
	}
	return c.waiting[last]
}

// letBy admits on trial as many of the waiting reads as the caller has earned, the newest first.
func (c *caller) letBy(now time.Duration) {
	for i := len(c.waiting) - 1; i >= 0 && c.trials.open(now); i-- {
		if r := c.waiting[i]; r.mayBeQuick {
			c.trials.left--
			c.unqueue(r)
			r.onTrial = true
			close(r.admitted)
		}
	}
}

func (s *Scheduler) door(key doorKey) *door {
	if d := s.doors[key]; d != nil {
		return d
	}
	d := &door{callers: map[string]*caller{}, heaviest: noUse}
	d.alarm = time.AfterFunc(time.Hour, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.letIn(d)
	})
	d.alarm.Stop()
	s.doors[key] = d
	return d
}

type goneKey struct{}

// WithClient returns a context for a request, in which gone reports whether its client has hung up.
// The context itself does not end for that until the request's body has been read.
func WithClient(ctx context.Context, gone func() bool) context.Context {
	return context.WithValue(ctx, goneKey{}, gone)
}

func clientGone(ctx context.Context) error {
	if gone, ok := ctx.Value(goneKey{}).(func() bool); ok && ctx.Err() == nil && gone() {
		return context.Canceled
	}
	return context.Cause(ctx)
}
