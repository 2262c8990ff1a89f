package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/commit"
)

var errNobody = fmt.Errorf("%w: none of the nodes that could answer is alive", ErrUnreachable)

// Ask returns the first answer that any of some destinations gives. try must
// make its calls through Detector.Call, and may still be running when Ask returns.
//
// It asks them in order, but the alive before the suspect, and the dead not at all. It goes on to the next when the last
// has failed, has become suspect, or is late. Earlier attempts run on, and each has twice as long as the last.
// An error that is not retryable is an answer.
// If all fail, the error is ErrUnreachable only if none of them could be reached.
//
// An extra attempt is paid from its destination's budget, and refunded if it is the one that answers. So one bad peer
// is bypassed as often as need be, but when all are slow or failing, they get about a fifth more calls at most.
func Ask[T any](ctx context.Context, kind *Kind, destinations []commit.Writer, try func(context.Context, commit.Writer) (T, error)) (T, error) {
	round.Pause(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := asking[T]{Kind: kind, try: try, left: slices.Clone(destinations), began: time.Now(), err: errNobody}
	a.ended = make(chan *attempt[T], len(destinations))
	a.timer = time.NewTimer(kind.Late())
	defer a.timer.Stop()
	a.first(ctx)

	var none T
	for len(a.running) > 0 {
		changed := a.newest.peer.changed.Next()
		if a.newest.becameSuspect(kind.detector) {
			a.hedge(ctx, Suspected)
			continue
		}
		if a.hopeless() {
			break
		}
		select {
		case <-ctx.Done():
			return none, context.Cause(ctx)
		case <-changed:
		case <-a.timer.C:
			a.overdue(ctx)
		case at := <-a.ended:
			a.running = slices.DeleteFunc(a.running, func(other *attempt[T]) bool { return other == at })
			if at.err != nil && at.calledOff.Load() {
				a.takeBack(ctx, at)
				continue
			}
			if at.err == nil || !refusal.Of(at.err).Retryable() {
				a.answered(at)
				return at.value, at.err
			}
			a.failed(ctx, at)
		}
	}
	return none, a.err
}

// Working tells Ask that the destination of an attempt has begun what may be long work. From then on
// the attempt is not late, however long it takes, unless it gets Stuck. ctx is the one that was given to try.
func Working(ctx context.Context) {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok {
		first := p.since.CompareAndSwap(nil, new(time.Now()))
		p.working.Store(true)
		if callOff := p.callOffHedge.Load(); first && callOff != nil {
			(*callOff)()
		}
	}
}

// Stuck takes back Working: the destination waits for something that another may not have to.
func Stuck(ctx context.Context) {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok {
		p.working.Store(false)
	}
}

// progress is what the destination of an attempt has said of it.
type progress struct {
	since   atomic.Pointer[time.Time] // when it began to work
	working atomic.Bool

	callOffHedge atomic.Pointer[func()]
}

type progressKey struct{}

// asking is the state of one Ask.
type asking[T any] struct {
	*Kind
	try   func(context.Context, commit.Writer) (T, error)
	began time.Time
	timer *time.Timer
	ended chan *attempt[T]

	left    []commit.Writer
	newest  *attempt[T]
	running []*attempt[T]
	err     error
}

type attempt[T any] struct {
	peer  *peer
	began time.Time
	// state is the worst that its peer has been seen in.
	state    State
	cost     cost
	progress progress
	// calledOff means that it was a hedge, and has turned out needless.
	calledOff atomic.Bool

	value T
	err   error
}

// cost is what an attempt does to its destination's budget.
type cost uint8

const (
	free          cost = iota
	paid               // beforehand, since it doubles the work
	paidIfItFails      // too, as the one before it did
)

func (at *attempt[T]) becameSuspect(d *Detector) bool {
	was := at.state
	at.state = max(was, d.State(at.peer.Node))
	return was == Alive && at.state != Alive
}

func (a *asking[T]) first(ctx context.Context) {
	p := a.best()
	if p == nil {
		return
	}
	p.budget.Earn()
	a.start(ctx, p, free)
	if second := a.best(); second != nil {
		second.budget.Earn()
	}
}

// best returns the destination to ask next, or nil.
func (a *asking[T]) best() (best *peer) {
	d := a.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, to := range a.left {
		p := d.peer(to)
		if p.state == Alive {
			return p
		}
		if p.state <= a.worst && best == nil {
			best = p
		}
	}
	return best
}

// hopeless reports whether all the peers that are left, or are being waited for, are worse than this kind of call accepts.
func (a *asking[T]) hopeless() bool {
	if a.worst != Alive { // calls to the dead end by themselves
		return false
	}
	return a.best() == nil && !slices.ContainsFunc(a.running, func(at *attempt[T]) bool {
		return a.detector.State(at.peer.Node) == Alive
	})
}

func (a *asking[T]) start(ctx context.Context, p *peer, cost cost) {
	at := &attempt[T]{peer: p, began: time.Now(), state: a.detector.State(p.Node), cost: cost}
	a.left = slices.DeleteFunc(a.left, func(to commit.Writer) bool { return to.Node == p.Node })
	a.newest = at
	a.running = append(a.running, at)
	a.timer.Reset(max(a.Late(), time.Since(a.began)))
	ctx = context.WithValue(ctx, progressKey{}, &at.progress)
	round.Go(func() (err error) {
		at.value, err = a.try(ctx, p.Writer)
		return err
	}, func(err error) {
		at.err = err
		a.ended <- at
	})
}

// overdue is called when the newest attempt has had its time, and again whenever the call's age has doubled.
func (a *asking[T]) overdue(ctx context.Context) {
	a.timer.Reset(time.Since(a.began))
	switch {
	case a.detector.State(a.newest.peer.Node) != Alive:
		a.hedge(ctx, Suspected)
	case a.newest.progress.working.Load():
	case a.detector.starved() && time.Since(a.began) < DeadAfter: // after that, it may be stuck
	default:
		a.detector.Recheck(a.newest.peer.Writer)
		a.hedgeLate(ctx)
	}
}

// hedgeLate hedges the newest attempt, which is late. See Kind.Sparing.
func (a *asking[T]) hedgeLate(ctx context.Context) {
	late := a.newest
	ctx, cancel := context.WithCancel(ctx) // it ends with Ask's at the latest
	a.hedge(ctx, Late)
	hedge := a.newest
	if hedge == late {
		cancel()
		return
	}
	late.progress.callOffHedge.Store(new(func() {
		if a.sparing && !hedge.progress.working.Load() {
			hedge.calledOff.Store(true)
			cancel()
		}
	}))
}

// takeBack forgets an attempt that was called off, so that its destination is still the next to ask.
func (a *asking[T]) takeBack(ctx context.Context, at *attempt[T]) {
	a.left = slices.Insert(a.left, 0, at.peer.Writer)
	if len(a.running) > 0 {
		a.newest = a.running[len(a.running)-1]
	} else if p := a.best(); p != nil && ctx.Err() == nil { // the one that was working has failed meanwhile
		a.Count(Failed)
		a.start(ctx, p, free)
	}
}

// hedge starts another attempt beside those that are running, if the budget allows.
func (a *asking[T]) hedge(ctx context.Context, why Reason) {
	p := a.best()
	switch {
	case p == nil:
	case p.budget.Spend(1):
		a.Count(why)
		a.start(ctx, p, paid)
	default:
		a.Count(Denied)
	}
}

// failed notes a failure, and starts another attempt in its place.
func (a *asking[T]) failed(ctx context.Context, at *attempt[T]) {
	unreachable := errors.Is(at.err, ErrUnreachable)
	if !unreachable || errors.Is(a.err, ErrUnreachable) {
		a.err = at.err
	}
	if at.cost == paidIfItFails {
		at.peer.budget.Add(-1)
	}
	p := a.best()
	switch {
	case p == nil || ctx.Err() != nil || at != a.newest && len(a.running) > 0:
	case unreachable: // no work was done, so none is added
		a.Count(Failed)
		a.start(ctx, p, free)
	case p.budget.Spend(1):
		p.budget.Add(1)
		a.Count(Failed)
		a.start(ctx, p, paidIfItFails)
	default:
		a.Count(Denied)
	}
}

// answered learns from the attempt's own time. If the wait for those before it counted as usual, each call would wait longer for them.
func (a *asking[T]) answered(at *attempt[T]) {
	if at.cost == paid {
		at.peer.budget.Add(1)
	}
	took := time.Since(at.began)
	if since := at.progress.since.Load(); since != nil {
		took = since.Sub(at.began)
	}
	a.Latency.Observe(took)
}
