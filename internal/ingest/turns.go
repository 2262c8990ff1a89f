package ingest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/commit"
)

const (
	// answerTimeout is how long a peer has to answer. It is four times as long after each that does
	// not, since it may be this node that is slow. After maxSilent of them it goes on by itself.
	answerTimeout = 50 * time.Millisecond
	maxSilent     = 3
	silenceOfAll  = (1 + 4 + 16) * answerTimeout
	// maxSpeedUp bounds how many turns an interval has. Uploads are slow for want of CPU too, and turns take that.
	maxSpeedUp = 5
	// Leading is how many of the first in the ranking a node has doubted by the time that it goes on by itself.
	Leading = 8
)

// schedule is the state of an ingester as its zone's scheduler.
type schedule struct {
	// senders is who has asked for turns and not left, and when. Turns are given while there are any.
	senders  map[commit.NodeID]time.Time
	asked    round.Broadcast
	lastTurn time.Time
	// openingSince is since when every offer has met an ingester without a lane, or zero. Only giveTurns touches it.
	openingSince time.Time
}

// Ask has this node give turns in which another is cued. It returns the time since the last.
func (w *Writer) Ask(from commit.NodeID) (sinceTurn time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.draining && from != w.Self {
		return 0, errDraining
	}
	w.schedule.senders[from] = time.Now()
	w.schedule.asked.Notify()
	return min(time.Since(w.schedule.lastTurn), time.Hour), nil
}

// giveTurns is the scheduler's loop.
func (w *Writer) giveTurns(ctx context.Context) {
	var last, due time.Time
	for round.Sleep(ctx, time.Until(due)) {
		w.mu.Lock()
		asked := w.schedule.asked.Next()
		turn := Turn{Scheduler: w.Self, Senders: slices.Sorted(maps.Keys(w.schedule.senders))}
		w.mu.Unlock()
		if len(turn.Senders) == 0 {
			round.Wait(ctx, asked, time.Hour)
			continue
		}
		began := time.Now()
		collected, taken := w.offerTurn(ctx, turn)
		if !taken {
			due = time.Now().Add(min(w.late(), answerTimeout))
			continue
		}
		due = began.Add(w.gap(collected.Upload, began.Sub(last)))
		last = began
		// Two schedulers would make twice the commits. So any but the first gives a turn for each time that it is asked.
		if first := w.candidates(); first.next() && first.peer.Node != w.Self {
			collected.Left = turn.Senders
		}
		w.endTurn(began, collected.Left)
	}
}

// endTurn forgets the senders that have left, unless they have asked again.
func (w *Writer) endTurn(began time.Time, left []commit.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.schedule.lastTurn = began
	for _, node := range left {
		if !w.schedule.senders[node].After(began) {
			delete(w.schedule.senders, node)
		}
	}
}

// gap returns the time from one turn to the next, given how long the bytes that came in some time
// take to upload. A write waits for its turn, and then for the bytes of that turn to go up. So the
// more bytes there are, or the narrower the links, the sooner the turn, and the sum stays at the interval.
func (w *Writer) gap(upload, in time.Duration) time.Duration {
	in = max(min(in, w.FlushInterval), time.Millisecond)
	return time.Duration(float64(w.FlushInterval) / min(1+float64(upload)/float64(in), maxSpeedUp))
}

// offerTurn goes down the ranking, but past only so many that have no lane. It
// passes ever more of them while they stay so, in case only they are cut off from the store.
func (w *Writer) offerTurn(ctx context.Context, turn Turn) (_ Collected, taken bool) {
	since := cmp.Or(w.schedule.openingSince, time.Now())
	w.schedule.openingSince = time.Time{}
	maxOpening := standbys + int(min(time.Since(since), strictTimeout)/time.Second)
	var leastBusy *commit.Writer
	leastFlights := maxFlights
	for c := w.candidates(); maxOpening >= 0 && c.next(); {
		answer, collected, err := w.callTurn(ctx, c.peer, turn, c.timeout())
		switch {
		case err != nil:
			c.failed(err)
		case answer.State == Taken:
			return collected, true
		case answer.State == Opening:
			w.schedule.openingSince = since
			maxOpening--
		case answer.State == Busy && answer.Flights < leastFlights:
			leastBusy = new(c.peer)
			leastFlights = answer.Flights
		}
	}
	if leastBusy == nil {
		return Collected{}, false
	}
	turn.Insist = true
	answer, collected, err := w.callTurn(ctx, *leastBusy, turn, answerTimeout)
	return collected, err == nil && answer.State == Taken
}

// callTurn waits a short time for the answer, and then for as long as collecting may take.
func (w *Writer) callTurn(ctx context.Context, to commit.Writer, turn Turn, timeout time.Duration) (answer Answer, collected Collected, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	collected, err = w.Zone.Turn(ctx, to, turn, func(a Answer) {
		answer = a
		silence.Reset(longestCollection + timeout)
	})
	return answer, collected, err
}

// candidates walks down the ranking. It leaves out the suspects, and skips to this node once too many have been silent.
type candidates struct {
	w      *Writer
	tried  []commit.NodeID
	peer   commit.Writer
	silent int
}

func (w *Writer) candidates() *candidates { return &candidates{w: w} }

func (c *candidates) next() bool {
	ranking := c.w.Zone.Ranking()
	i := slices.IndexFunc(ranking, func(p Peer) bool {
		return (p.Node == c.w.Self || !p.Suspect && c.silent < maxSilent) && !slices.Contains(c.tried, p.Node)
	})
	if i < 0 {
		return false
	}
	c.peer = ranking[i].Writer
	c.tried = append(c.tried, c.peer.Node)
	if c.silent > 0 {
		// Nodes fall silent together. While this one is tried, pings find out about the next few at once.
		for next := i + 1; next < min(len(ranking), Leading); next++ {
			c.w.Zone.Doubt(ranking[next].Node)
		}
	}
	return true
}

func (c *candidates) timeout() time.Duration { return answerTimeout << (2 * c.silent) }

func (c *candidates) failed(err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		c.silent++
		c.w.Zone.Doubt(c.peer.Node)
	}
}
