package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/round"
	"pail/internal/sched"
)

const (
	// maxBehind is the age past which a missed evaluation is left out, so that the present does not wait for it.
	maxBehind = 6 * time.Hour
	// A pass that is catching up commits once it has gone on this long, or has this many rows or bytes.
	passTime  = 2 * time.Second
	passRows  = 100_000
	passBytes = 8 << 20
	// passMemory is what a pass reserves, and so bounds how many a tenant has under way. Few come near passBytes.
	passMemory = passBytes / 4
	// refusalTimeout is how long a query that is refused, while the store works,
	// holds up its group. After that its rule fails and the others go on.
	refusalTimeout = 30 * time.Second
	firstRetry     = 250 * time.Millisecond
	lastRetry      = 4 * time.Second
)

// runner evaluates one group for as long as it is this node's.
type runner struct {
	*Ruler
	store    store // the Ruler's, in the class of rules
	group    atomic.Pointer[Group]
	edited   round.Broadcast
	moved    atomic.Bool // the group is another node's
	finished atomic.Bool
	outbox   outbox

	// Only run uses these.
	state                 *state // the last one committed, with what others have since; nil until it has been read
	recorded              map[string][]labels.Labels
	refusedSince          time.Time
	reach                 map[string]int64 // by rule, how long its next stretch may be
	seriesRoom, alertRoom account
}

func (r *runner) edit(g *Group) {
	if r.group.Swap(g) != g {
		r.edited.Notify()
	}
}

// run returns when ctx ends, or when a group that is deleted or has moved has nothing left to say.
func (r *runner) run(ctx context.Context) {
	var couriers sync.WaitGroup
	defer r.finished.Store(true)
	defer r.keepRoomFor(nil)
	defer couriers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for i := range r.Alertmanagers {
		couriers.Go(func() { r.deliver(ctx, i) })
	}
	for retry := firstRetry; ctx.Err() == nil; {
		edited, g := r.edited.Next(), r.group.Load()
		if r.moved.Load() {
			r.leave(ctx, g)
			return
		} else if r.state != nil && g.deleted && len(r.state.Rules)+len(r.state.Resolved) == 0 {
			return
		} else if wait := r.untilDue(g); wait > 0 {
			round.Wait(ctx, edited, min(wait, pollEvery)) // the clock may be set meanwhile
		} else if err := r.step(ctx, g); err == nil {
			retry = firstRetry
		} else if round.Sleep(ctx, retry) {
			if retry = min(2*retry, lastRetry); retry == lastRetry {
				r.Log.Warn("cannot evaluate a rule group", "tenant", g.Tenant, "file", g.File, "group", g.Name, "err", err)
			}
		}
	}
}

// keepRoomFor gives back the memory for the results of all other rules.
func (r *runner) keepRoomFor(rules []*Rule) {
	r.seriesRoom.keepOnly(rules)
	r.alertRoom.keepOnly(rules)
}

func (r *runner) next(g *Group) int64 { return g.after(max(r.state.At, g.created)) }

func (r *runner) untilDue(g *Group) time.Duration {
	if r.state == nil {
		return 0
	}
	return time.UnixMilli(r.next(g)).Sub(r.now())
}

// step makes the evaluations that are due, or as many as fit in a pass.
func (r *runner) step(ctx context.Context, g *Group) (err error) {
	defer round.Catch(&err)
	// The pass has an account apart from those of its queries, which it would otherwise wait for while it holds their memory.
	ctx, task := sched.Start(ctx, sched.ShortRead, stateTenant+"/"+g.Tenant)
	defer task.End()
	if err := task.Reserve(ctx, passMemory); err != nil {
		return err
	}
	if r.moved.Load() || r.group.Load() != g { // while it waited
		return nil
	}
	began, now := time.Now(), r.now()
	// A node that is this late may have been thought dead, and another may have gone on.
	if err := r.refresh(ctx, g, min(g.Interval, takeoverTime)); err != nil {
		r.refusedSince = time.Time{}
		return err
	}
	if r.untilDue(g) > -g.Interval || r.reach == nil {
		r.reach = map[string]int64{}
	}
	sureUntil := began.Add(g.Interval + doubtAfter)
	r.outbox.post(r.state.episodes(), sureUntil)
	r.keepRoomFor(g.Rules)
	p := &pass{
		store: r.store, group: g, state: r.state.clone(), recorded: maps.Clone(r.recorded), unwritten: map[string]bool{},
		until: now.UnixMilli(), ahead: map[string]*stretch{}, reach: r.reach,
		seriesRoom: r.seriesRoom, alertRoom: r.alertRoom,
		lenient: !r.refusedSince.IsZero() && time.Since(r.refusedSince) > refusalTimeout,
	}
	r.outbox.note(p.state)
	first, evaluations := max(r.next(g), g.after(now.Add(-max(maxBehind, g.Interval)).UnixMilli())), 0
	for at, start := first, time.Now(); at <= now.UnixMilli() && time.Since(start) < passTime && !p.full(); at = g.after(at) {
		sofar := p.fork()
		if err := p.evaluate(ctx, at); err != nil && evaluations > 0 {
			p = sofar // a busy node would otherwise never catch up
			break
		} else if err != nil {
			if errors.Is(err, errQuery) && r.refusedSince.IsZero() {
				r.refusedSince = time.Now()
			}
			return err
		}
		if evaluations++; evaluations == 1 && p.hasAnswersFor(g.after(at)) {
			start = time.Now() // however long they took, they are used
		}
	}
	if evaluations == 0 {
		return nil
	} else if err := p.commit(ctx, r.state); err != nil {
		return err
	}
	r.meters.count(p, evaluations, (first-r.next(g))/g.Interval.Milliseconds(), time.Since(time.UnixMilli(first)))
	if r.state, r.recorded = p.state, p.recorded; !p.excused {
		r.refusedSince = time.Time{}
	}
	r.outbox.post(r.state.episodes(), sureUntil)
	return nil
}

// refresh catches up, and takes in what other nodes have committed: their new alerts
// and, if the next evaluation is later than is tolerated, their whole state.
func (r *runner) refresh(ctx context.Context, g *Group, tolerated time.Duration) (err error) {
	defer round.Catch(&err)
	began := time.Now()
	if err := r.store.catchUp(ctx); err != nil {
		return err
	}
	known := cmp.Or(r.state, &state{})
	found, restoring := known, r.state == nil || r.untilDue(g) < -tolerated
	if restoring {
		var err error
		if found, err = r.store.latest(ctx, g, known); err != nil {
			return err
		}
	}
	heard, err := r.store.listen(ctx, g, found, began)
	if err != nil {
		if ctx.Err() != nil || found.At != known.At && r.state != nil { // its own alerts may be among the news
			return err
		}
		// The news keeps, and must not hold up the alerts of the present.
		r.Log.Warn("cannot look for alerts that another node committed", "tenant", g.Tenant, "file", g.File, "group", g.Name, "err", err)
		heard = cmp.Or(r.state, found).clone()
	}
	if r.state == nil || found.At != known.At {
		r.recorded, r.refusedSince = map[string][]labels.Labels{}, time.Time{}
	}
	heard.endAgain(known)
	r.state = heard
	return nil
}

// leave ends the alerts that this node may have sent after the group's new node had ended them.
func (r *runner) leave(ctx context.Context, g *Group) {
	if r.state == nil || len(r.state.episodes()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, validFor)
	defer cancel()
	ours := labelsOf(r.state.episodes())
	for r.refresh(ctx, g, -maxInterval) != nil {
		if !round.Sleep(ctx, lastRetry) {
			return
		}
	}
	r.outbox.post(slices.DeleteFunc(r.state.Resolved, func(a Alert) bool { return !ours[a.Labels.Hash()] }), time.Time{})
	for !r.outbox.empty() && round.Sleep(ctx, time.Second) {
	}
}
