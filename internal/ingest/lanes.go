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
	// nextInLine is how many ingesters after a flusher keep lanes open, to take a turn without delay.
	nextInLine = 2
	// keepLanes is how long lanes stay open after there was last a reason for them.
	keepLanes = 2 * time.Minute
)

// lanePair is a writer's two lanes. The second is the spare.
type lanePair struct {
	mu      sync.Mutex
	lanes   [2]*commit.Lane
	until   time.Time // they are wanted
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
	p.changed.Notify()
}

// want has the lanes opened, or kept open.
func (p *lanePair) want() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !now.Before(p.until) {
		p.changed.Notify()
	}
	p.until = now.Add(keepLanes)
}

// end gives the lanes up. The node then takes no turn until it has opened another, which shows that it reaches the store.
func (p *lanePair) end(why string) {
	lanes, _ := p.get()
	for _, lane := range lanes {
		if lane != nil {
			lane.End(why)
		}
	}
	p.changed.Notify()
}

// choose returns the live lane, other than those given, on which a batch will
// wait least. It returns nil if there is none.
func (p *lanePair) choose(except []*commit.Lane) (best *commit.Lane) {
	var least time.Duration
	lanes, _ := p.get()
	for _, lane := range lanes {
		if lane == nil || lane.Over() || slices.Contains(except, lane) {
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

func rankOf(ranking []commit.Writer, node commit.NodeID) int {
	return slices.IndexFunc(ranking, func(p commit.Writer) bool { return p.Node == node })
}

// standsBy reports whether this node is among the first few after a flusher in the ranking, or before it.
func (w *Writer) standsBy(flusher commit.NodeID) bool {
	ranking := w.Zone.Ranking()
	return rankOf(ranking, w.Self) <= max(rankOf(ranking, flusher), 0)+nextInLine
}

// wantLanesIfFirst has the first of a zone keep lanes while nothing is written. A
// node that is not listed yet would take itself for the first, and so would all that start with it.
func (w *Writer) wantLanesIfFirst() {
	if w.Zone.Listed() && w.standsBy(0) {
		w.lanes.want()
	}
}

// Ready reports whether this node has a lane, or needs none.
func (w *Writer) Ready() bool {
	w.wantLanesIfFirst()
	_, wanted := w.lanes.get()
	return !wanted || w.lanes.choose(nil) != nil
}

// keepLane opens one of the lanes while they are wanted, and closes it afterwards.
func (w *Writer) keepLane(ctx context.Context, i int) {
	var watcher commit.Observer
	if w.Feed != nil {
		watcher = observer{w.Feed}
	}
	for ctx.Err() == nil {
		w.wantLanesIfFirst()
		changed := w.lanes.changed.Next()
		lanes, wanted := w.lanes.get()
		open := lanes[i] != nil && !lanes[i].Over()
		switch {
		case open == wanted:
			round.Wait(ctx, changed, time.Second)
		case open:
			w.lanes.set(i, nil)
			_ = lanes[i].Close(ctx) // if its fence is not put, the lane is fenced for being silent
		default:
			lane, err := w.Lanes.Open(ctx, commit.Ingest, watcher)
			if err == nil {
				w.lanes.set(i, lane)
			} else if round.Sleep(ctx, time.Second) {
				w.Log.Error("cannot open a lane", "err", err)
			}
		}
	}
}
