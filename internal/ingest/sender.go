package ingest

import (
	"context"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// shunFor is the longest that a sender passes over an ingester that is busy or has failed, before it tries it again.
	shunFor = health.DeadAfter
	// checkedAtOnce is how many spares are pinged when a flusher is silent. Nodes fall silent together.
	checkedAtOnce = 6
	// While ingesters are unable to commit, one more is tried in each reachEvery and for each that is late, up to maxReach in all.
	reachEvery = 500 * time.Millisecond
	maxReach   = 17
	// A new node waits joinWithin to be listed, or starvedJoinWithin while it is short of CPU.
	joinWithin        = health.DeadAfter
	starvedJoinWithin = 10 * joinWithin
)

// sender is the state of an ingester as one that finds flushers for its writes.
type sender struct {
	shunned map[commit.NodeID]shun
	sent    time.Time // when the last hand-over began
	started time.Time
	joined  bool // this node has been listed, or has waited long enough for that
	convoys map[convoyID]*convoy
	aims    aims
	// lost is how many hand-overs in a row have not arrived. Until aloneUntil, there are no more.
	lost       int
	lastLost   time.Time
	aloneUntil time.Time
}

// shun is why an ingester is passed over. The zero value is for one that is merely busy.
type shun struct {
	failed      bool      // a call to it has
	unableSince time.Time // see Outcome.Unable
}

// goAlone has this node flush its own writes for a while.
func (s *sender) goAlone() { s.aloneUntil = time.Now().Add(shunFor) }

func (s *sender) alone() bool { return time.Now().Before(s.aloneUntil) }

// send finds flushers for the unsent writes. Those that none would take wait
// until one does, or for this node's own flush if it has a lane. w.mu must be held.
func (w *Writer) send() {
	w.offer()
	if !w.unsent.empty() || !w.withheld.empty() {
		w.queued.Notify()
	}
}

// offer gives each unsent write to the first ingester that may take it, and reports whether this node was among them.
//
// It tries only as many that answer as the crew and those next in line. When all of these are busy, the zone is short of something, and
// more flushers would take more of it. Those that cannot commit at all do not count, in case only they are cut off from the store.
// But all may be, so it reaches past them slowly.
// While it is starved, those that are silent or late count too, until they fail or are dead. w.mu must be held.
func (w *Writer) offer() (mayFlush bool) {
	w.heedLifts()
	if w.unsent.empty() || w.life.Err() != nil {
		return false
	}
	if w.draining || w.sender.alone() {
		w.keep()
		mayFlush = true
	}
	if w.untilNextHandOver() > 0 || w.joining() {
		return mayFlush
	}
	crew := w.Zone.Crew()
	usual, late, step := crew.Size+nextInLine, 0, reachEvery
	for _, wr := range w.unsent.writes {
		late = max(late, len(wr.flushers))
	}
	starved := w.starved()
	if starved {
		late, step = 0, health.DeadAfter
	}
	wanted := max(usual, late+1)
	tried, able, reach := 0, 0, wanted
	choices := 0
	for to := range crew.inOrder(w.FlushInterval, w.wallClock(time.Now()), w.sender.aims) {
		choices++
		if w.unsent.empty() || w.sender.alone() || able >= wanted || tried >= reach {
			break
		}
		shun, shunned := w.sender.shunned[to.Node]
		switch {
		case to.Node == w.Self:
			shun.unableSince = ago(w.keep().Unable)
			mayFlush = true
		case shun.failed || w.Health.State(to.Node) == health.Dead:
			continue
		case w.silent(to.Node):
			if !starved {
				continue
			}
		case !shunned:
			w.handTo(to, choices == 1 && !starved)
		}
		tried++
		if unable := time.Since(shun.unableSince); !shun.unableSince.IsZero() && unable >= step {
			reach = max(reach, usual+min(late+int(unable/step), maxReach))
		} else {
			able++
		}
	}
	return mayFlush
}

// joining reports whether this node is new, and should wait for a roster that lists it. After a restart of all nodes,
// the one that it has read names only the dead. It would call each of them, and then flush by itself. w.mu must be held.
func (w *Writer) joining() bool {
	s := &w.sender
	if !s.joined {
		age := time.Since(s.started)
		s.joined = w.Zone.Listed() || age >= starvedJoinWithin || age >= joinWithin && !w.starved()
	}
	return !s.joined
}

// starved reports whether this node is short of CPU. Every flusher then looks late and silent. If it went on to the next for that,
// and at last to itself, so would all that share its cores, and their handshakes, lanes and commits would keep them starved.
func (w *Writer) starved() bool { return sched.From(w.life).Starved() }

// untilNextHandOver returns how much longer writes are gathered. That is only while this node is starved
// and commits are slow: a call for each write would then cost much, and save little of the wait. w.mu must be held.
func (w *Writer) untilNextHandOver() time.Duration {
	if !w.starved() {
		return 0
	}
	gap := min(8*sched.From(w.life).Lateness(), (w.commits.Latency.Median()-stuckAfter/2)/4, DefaultInterval)
	return time.Until(w.sender.sent.Add(gap))
}

// silent reports whether a flusher is dead, or suspect and has not answered lately. Pings are slow on a busy link too. If all
// senders left a flusher for that, and sent again what it has, they would do the same to the next. w.mu must be held.
func (w *Writer) silent(node commit.NodeID) bool {
	state := w.Health.State(node)
	return state == health.Dead || state == health.Suspect && time.Since(w.Health.Answered(node)) > w.lateAfter()
}

// ago returns when something began that has lasted so long, or zero if it has not begun.
func ago(d time.Duration) time.Time {
	if d == 0 {
		return time.Time{}
	}
	return time.Now().Add(-d)
}

// newTo returns a test for the writes that are not on their way through a flusher already.
func newTo(flusher commit.NodeID) func(*write) bool {
	return func(wr *write) bool { return !slices.Contains(wr.flushers, flusher) }
}

// keep takes unsent writes for this node's own flush, for as long as it would take another's. w.mu must be held.
func (w *Writer) keep() Outcome {
	w.lanes.wantFor(keepOwnLanes)
	for {
		var b batch
		outcome := w.judge()
		if !outcome.Declined {
			b.fill(&w.unsent, w.fullBatch(), newTo(w.Self))
		}
		if b.empty() {
			return outcome
		}
		for _, wr := range b.writes {
			w.board(wr)
		}
	}
}

// handTo has another ingester commit one batch of the unsent writes. A full batch shows a backlog,
// which the other senders probably have too. So the next waits for that flusher's word.
// A small batch for the flusher that is next may come back once, if it arrives just too late. w.mu must be held.
func (w *Writer) handTo(to commit.Writer, isNext bool) {
	var b batch
	limit := w.fullBatch() / 2
	b.fill(&w.unsent, limit, newTo(to.Node))
	if b.empty() {
		return
	}
	w.sender.sent = time.Now()
	aimed := isNext && b.size < worthAFlush && !slices.ContainsFunc(b.writes, func(wr *write) bool { return wr.missed })
	w.carry(b, to, func(ctx context.Context, rows segment.Slice, received Receipt) (Outcome, error) {
		return w.Zone.Hand(ctx, to, rows, Terms{ReceiptAfter: w.receiptAfter(), Aimed: aimed}, func(held time.Duration) {
			received(held)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.sender.lost = 0
		})
	})
	if !b.large && b.size > limit {
		w.shun(to, shun{}, w.untilRoom)
	}
}

// shun passes an ingester over until wait returns, which it does when its context ends. One that is unable to commit says
// when that is over, so it is passed over for as long as a write may wait: all may be unable, and each try takes rows there. w.mu must be held.
func (w *Writer) shun(p commit.Writer, why shun, wait func(context.Context, commit.Writer)) {
	if _, shunned := w.sender.shunned[p.Node]; shunned || p.Node == w.Self {
		return
	}
	w.sender.shunned[p.Node] = why
	longest := shunFor
	if !why.unableSince.IsZero() {
		longest = Timeout
	}
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.life, longest)
		defer cancel()
		wait(ctx, p)
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.sender.shunned, p.Node)
		w.send()
	})
}

// untilRoom waits for a flusher's word, so that no rows cross the network only to be declined.
func (w *Writer) untilRoom(ctx context.Context, p commit.Writer) {
	if w.Zone.AwaitRoom(ctx, p) != nil {
		round.Sleep(ctx, health.SuspectAfter)
	}
}

func forAWhile(ctx context.Context, _ commit.Writer) { <-ctx.Done() }

// checkSpares has the next choices pinged, so that those which are silent too are not found one after the other. w.mu must be held.
func (w *Writer) checkSpares() {
	left := checkedAtOnce
	for _, p := range w.Zone.Crew().Ranking {
		if left > 0 && w.Health.State(p.Node) == health.Alive {
			w.Health.Recheck(p)
			left--
		}
	}
}

// noteLate learns whether this node's rows reach the flushers, which pings do not show. If they do
// not, it flushes by itself for a while, and then tries one hand-over again.
// While it is starved, only a trip that has hung until it failed counts. w.mu must be held.
func (w *Writer) noteLate(t *trip) {
	s := &w.sender
	if t.received.Load() || t.began.Before(s.lastLost) { // those that were lost together, as when flushers die, count once
		return
	}
	w.checkSpares()
	if w.starved() && s.lost < maxLost && !t.hung() {
		return
	}
	s.lost++
	s.lastLost = time.Now()
	if s.lost >= maxLost {
		s.goAlone()
	}
}
