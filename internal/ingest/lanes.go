package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/commit"
)

const (
	// nextInLine is how many ingesters after the crew keep lanes open, to stand in without delay.
	nextInLine = 2
	// keepLanes is how long lanes stay open after there was last a reason for them.
	keepLanes = 2 * time.Minute
	// keepOwnLanes is that time after a node has turned to itself with its own writes. Any number may do so while they are cut off, and every survey pays for their lanes.
	keepOwnLanes = 5 * time.Second
	// resumeWithin is how long a record that has hung through an outage has to land, once the store is back.
	resumeWithin = time.Second
)

// lanePair is a writer's two lanes. The second is the spare.
type lanePair struct {
	mu      sync.Mutex
	lanes   [2]*commit.Lane
	doubted [2]bool   // a commit has timed out, and the store has not answered for this lane since
	until   time.Time // they are wanted
	missed  time.Time // when one was first needed and none could be used, or zero
	changed round.Broadcast
}

func (p *lanePair) get() (lanes [2]*commit.Lane, wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes, time.Now().Before(p.until)
}

func (p *lanePair) set(i int, lane *commit.Lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes[i] = lane
	p.doubted[i] = false
	p.missed = time.Time{}
	p.changed.Notify()
}

// want has the lanes opened, or kept open.
func (p *lanePair) want() { p.wantFor(keepLanes) }

func (p *lanePair) wantFor(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !now.Before(p.until) {
		p.changed.Notify()
	}
	if until := now.Add(d); until.After(p.until) {
		p.until = until
	}
}

// doubt sets the lanes aside. The node then takes no writes until it has shown that it reaches the store.
// To end them would leave two more for every survey to read, just when the store is slow.
func (p *lanePair) doubt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doubted = [2]bool{true, true}
	p.changed.Notify()
}

// doubtStuck is doubt for the lanes whose records are stuck.
func (p *lanePair) doubtStuck() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, lane := range p.lanes {
		if lane != nil && stuck(lane) {
			p.doubted[i] = true
			p.changed.Notify()
		}
	}
}

// stuck reports whether a lane's record has taken longer than a put may, if a write is to be committed in time.
func stuck(lane *commit.Lane) bool {
	_, putting := lane.Backlog()
	return putting > Timeout/2
}

func (p *lanePair) inDoubt(i int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.doubted[i]
}

// choose returns the live lane, other than those given, on which a batch will
// wait least. It returns nil if there is none.
func (p *lanePair) choose(except []*commit.Lane) (best *commit.Lane) {
	var least time.Duration
	lanes, _ := p.get()
	for i, lane := range lanes {
		if lane == nil || lane.Over() || p.inDoubt(i) || slices.Contains(except, lane) {
			continue
		}
		// A record that is already slow, or a batch that has yet to put its own, may be in the way.
		claims, putting := lane.Backlog()
		wait := putting + time.Duration(claims)*stuckAfter/4
		if best == nil || wait < least {
			best = lane
			least = wait
		}
	}
	return best
}

// lacking returns for how long no lane could be used, or zero if one can.
func (p *lanePair) lacking() time.Duration {
	if p.choose(nil) != nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.missed.IsZero() {
		p.missed = time.Now()
	}
	return max(time.Since(p.missed), 1)
}

// wantLanesIfFirst has the first of a zone keep lanes while nothing is written. A
// node that is not listed yet would take itself for the first, and so would all that start with it.
func (w *Writer) wantLanesIfFirst() {
	if crew := w.Zone.Crew(); w.Zone.Listed() && crew.rank(w.Self) < crew.Size+nextInLine {
		w.lanes.want()
	}
}

// Ready reports whether this node has a lane, or needs none.
func (w *Writer) Ready() bool {
	w.wantLanesIfFirst()
	return !w.Laneless()
}

// Laneless reports whether this node needs a lane, and has none that it can use.
func (w *Writer) Laneless() bool {
	_, wanted := w.lanes.get()
	return wanted && w.lanes.choose(nil) == nil
}

// keepLane opens one of the lanes while they are wanted, and closes it afterwards.
func (w *Writer) keepLane(ctx context.Context, i int) {
	for ctx.Err() == nil {
		w.wantLanesIfFirst()
		changed := w.lanes.changed.Next()
		lanes, wanted := w.lanes.get()
		wanted = wanted || w.flying()
		open := lanes[i] != nil && !lanes[i].Over()
		switch {
		case open && wanted && w.lanes.inDoubt(i):
			w.resumeLane(ctx, i, lanes[i])
		case open == wanted:
			round.Doze(ctx, changed, nil, time.Second)
		case open:
			w.lanes.set(i, nil)
			w.tasks.Go(func() { closeLane(ctx, lanes[i]) })
		default:
			lane, err := w.Lanes.Open(ctx, commit.Ingest, w.observer())
			if err == nil {
				w.lanes.set(i, lane)
				w.ease()
			} else if round.Sleep(ctx, time.Second) {
				w.Log.Error("cannot open a lane", "err", err)
			}
		}
	}
}

// closeLane may take long, since a fence can be stuck as any record can. If none is put, the lane is fenced for being silent.
func closeLane(ctx context.Context, lane *commit.Lane) {
	ctx, cancel := context.WithTimeout(ctx, keepLanes)
	defer cancel()
	_ = lane.Close(ctx)
}

// resumeLane takes a lane back into use once the store answers, unless its record is stuck even then.
func (w *Writer) resumeLane(ctx context.Context, i int, lane *commit.Lane) {
	if err := lane.Register(ctx); err != nil {
		if round.Sleep(ctx, time.Second) {
			w.Log.Error("cannot resume a lane", "err", err)
		}
		return
	}
	for until := time.Now().Add(resumeWithin); stuck(lane) && time.Now().Before(until); {
		if !round.Sleep(ctx, stuckAfter/4) {
			return
		}
	}
	if stuck(lane) {
		lane.End("its record is stuck, though the bucket answers")
		return
	}
	w.lanes.set(i, lane)
	w.ease()
}

// flying reports whether this node has segments on their way.
func (w *Writer) flying() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.flights > 0
}
