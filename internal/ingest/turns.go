package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

const (
	// answerWithin is the least time that an ingester has to answer, before the next in the ranking is called too.
	answerWithin = health.SuspectAfter / 3
	// maxSpeedUp bounds how many turns an interval has. Uploads are slow for want of CPU too, and turns take that.
	maxSpeedUp = 5
)

// schedule is the state of an ingester as its zone's dispatcher.
type schedule struct {
	// senders is who has asked for turns and not left, and when. Turns are given while there are any.
	senders  map[commit.NodeID]time.Time
	asked    round.Broadcast
	lastTurn time.Time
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

// giveTurns is the dispatcher's loop.
func (w *Writer) giveTurns(ctx context.Context) {
	var last, due time.Time
	var openingSince time.Time
	for round.Sleep(ctx, time.Until(due)) {
		w.mu.Lock()
		asked := w.schedule.asked.Next()
		turn := Turn{Dispatcher: w.Self, Senders: slices.Sorted(maps.Keys(w.schedule.senders))}
		w.mu.Unlock()
		if len(turn.Senders) == 0 {
			round.Wait(ctx, asked, time.Hour)
			continue
		}
		began := time.Now()
		collected, taken := w.offerTurn(ctx, turn, &openingSince)
		if !taken {
			due = time.Now().Add(min(w.late(), answerWithin))
			continue
		}
		due = began.Add(w.gap(collected.Upload, began.Sub(last)))
		last = began
		// Two dispatchers would make twice the commits. So any but the first gives a turn for each time that it is asked.
		if !w.first() {
			collected.Left = turn.Senders
		}
		w.endTurn(began, collected.Left)
	}
}

// first reports whether no ingester before this one in the ranking is alive.
func (w *Writer) first() bool {
	ranking := w.Zone.Ranking()
	return !slices.ContainsFunc(ranking[:rankOf(ranking, w.Self)], func(p commit.Writer) bool { return w.Health.State(p.Node) == health.Alive })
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
// It keeps in openingSince since when every offer has met one without a lane, or zero.
func (w *Writer) offerTurn(ctx context.Context, turn Turn, openingSince *time.Time) (_ Collected, taken bool) {
	since := cmp.Or(*openingSince, time.Now())
	*openingSince = time.Time{}
	maxOpening := nextInLine + int(min(time.Since(since), Timeout)/time.Second)
	leastBusy := offered{Answer: Answer{Flights: maxFlights}}
	left := w.Zone.Ranking()
	for maxOpening >= 0 {
		o, err := w.offer(ctx, left, turn)
		if err != nil {
			break
		}
		switch {
		case o.State == Taken:
			return o.Collected, true
		case o.State == Opening:
			*openingSince = since
			maxOpening--
		case o.State == Busy && o.Flights < leastBusy.Flights:
			leastBusy = o
		}
		left = left[rankOf(left, o.by.Node)+1:] // those before it have had their chance
	}
	if leastBusy.State != Busy {
		return Collected{}, false
	}
	turn.Insist = true
	o, err := w.offer(ctx, []commit.Writer{leastBusy.by}, turn)
	return o.Collected, err == nil && o.State == Taken
}

// offered is what came of offering a turn to one ingester.
type offered struct {
	by commit.Writer
	Answer
	Collected
}

// offer returns what the first of some ingesters to answer made of a turn.
func (w *Writer) offer(ctx context.Context, ingesters []commit.Writer, turn Turn) (offered, error) {
	ctx, cancel := context.WithTimeout(ctx, health.DeadAfter)
	defer cancel()
	return health.Ask(ctx, w.turns, ingesters, func(ctx context.Context, to commit.Writer) (o offered, err error) {
		o.by = to
		o.Collected, err = w.Zone.Turn(ctx, to, turn, func(a Answer) {
			o.Answer = a
			health.Working(ctx)
		})
		return o, err
	})
}
