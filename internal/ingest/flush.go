package ingest

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

const (
	// longestUpload bounds a segment, by the time that its bytes take to go up. The rest wait for the next turn.
	longestUpload = 200 * time.Millisecond
	// firstBatch is the bound until the link's speed is known, and leastBatch is enough to go on measuring it.
	firstBatch = 1 << 20
	leastBatch = 128 << 10
	// maxFlights is how many segments one ingester may have on their way. A large write may make it one more.
	maxFlights = 4
	// A collection ends when nothing has come for collectTimeout, or after longestCollection.
	collectTimeout    = 20 * time.Millisecond
	longestCollection = 100 * time.Millisecond
)

// collection is a flusher's wait for the senders' queues. The Writer's mu guards it.
type collection struct {
	awaited  map[commit.NodeID]bool
	left     []commit.NodeID
	progress round.Broadcast
}

// heard notes that a sender's rows have come, or that none will. c may be nil.
func (c *collection) heard(from commit.NodeID) {
	if c != nil && c.awaited[from] {
		delete(c.awaited, from)
		c.progress.Notify()
	}
}

// Turn answers the offer of a turn at once. If it takes it, it
// returns when what it has collected is on its way to the store.
func (w *Writer) Turn(turn Turn, answered func(Answer)) Collected {
	if turn.Dispatcher == w.Self {
		w.lanes.wantFor(keepOwnLanes)
	} else {
		w.lanes.want()
	}
	c := &collection{awaited: map[commit.NodeID]bool{}}
	w.mu.Lock()
	answer := Answer{State: w.state(turn), Flights: w.flights}
	if answer.State == Taken {
		w.collecting = c
	}
	w.mu.Unlock()
	answered(answer)
	if answer.State != Taken {
		return Collected{}
	}
	w.collect(c, turn.Senders)

	w.mu.Lock()
	defer w.mu.Unlock()
	w.collecting = nil
	b := w.dequeue(2 * w.fullBatch())
	w.fly(b)
	var large batch
	if !w.largeUpload { // two on one link would both be late
		large = w.dequeueLarge()
		w.fly(large)
	}
	return Collected{w.uploadTime(b.size + large.size), slices.Clone(c.left)}
}

// uploadTime returns how long some bytes take on this node's link.
func (w *Writer) uploadTime(bytes int64) time.Duration {
	speed, _ := w.Client.UploadSpeed()
	return time.Duration(float64(bytes) / speed * float64(time.Second))
}

// fullBatch returns the size at which a segment is full.
func (w *Writer) fullBatch() int64 {
	speed, measured := w.Client.UploadSpeed()
	if !measured {
		return firstBatch
	}
	return max(int64(speed*longestUpload.Seconds()), leastBatch)
}

// isLarge reports whether a write is more than a segment should hold.
func (w *Writer) isLarge(bytes int64) bool { return bytes > 2*max(w.fullBatch(), firstBatch) }

// state decides about a turn. w.mu must be held.
func (w *Writer) state(turn Turn) State {
	switch {
	case w.flights >= maxFlights || w.collecting != nil:
		return Full
	case w.draining && (turn.Dispatcher != w.Self || w.rescuing()):
		return Full
	case w.lanes.choose(nil) == nil:
		return Opening
	case !turn.Insist && (w.uploads > 0 || w.room("") != nil):
		return Busy
	}
	return Taken
}

// whomToCue returns the senders that this node can call, and those next in line. It notes the
// other senders as having left. w.mu must be held.
func (w *Writer) whomToCue(c *collection, ranking []commit.Writer, senders []commit.NodeID) (peers []commit.Writer) {
	if len(senders) == 0 {
		return nil
	}
	self := rankOf(ranking, w.Self)
	stays := map[commit.NodeID]bool{w.Self: !w.cued()}
	for rank, p := range ranking {
		_, sends := slices.BinarySearch(senders, p.Node)
		next := rank > self && rank <= self+nextInLine
		if rank == self || w.draining || !sends && !next { // one that is draining would refuse their rows
			continue
		}
		peers = append(peers, p)
		stays[p.Node] = true
		if sends && w.Health.State(p.Node) == health.Alive {
			c.awaited[p.Node] = true
		}
	}
	c.left = slices.DeleteFunc(slices.Clone(senders), func(node commit.NodeID) bool { return stays[node] })
	return peers
}

// collect cues the senders, and returns when their rows are here. Rows
// that come later stay in this node's queue, and go with the next turn.
func (w *Writer) collect(c *collection, senders []commit.NodeID) {
	ranking := w.Zone.Ranking()
	cue := Cue{Flusher: ranking[rankOf(ranking, w.Self)], MaxBytes: w.fullBatch() / int64(max(len(senders), 1))}
	w.mu.Lock()
	peers := w.whomToCue(c, ranking, senders)
	w.mu.Unlock()

	ctx, cancel := context.WithTimeout(w.life, longestCollection)
	var cues sync.WaitGroup
	for _, p := range peers {
		cues.Go(func() { w.cue(ctx, p, cue, c) })
	}
	w.tasks.Go(func() {
		cues.Wait()
		<-ctx.Done()
		cancel()
	})
	for left := math.MaxInt; ctx.Err() == nil; {
		w.mu.Lock()
		progress := c.progress.Next()
		before := left
		left = len(c.awaited)
		w.mu.Unlock()
		if left == 0 || left == before {
			return
		}
		round.Wait(ctx, progress, collectTimeout)
	}
}

func (w *Writer) cue(ctx context.Context, to commit.Writer, cue Cue, c *collection) {
	cued, _ := w.Zone.Cue(ctx, to, cue) // a sender that misses its cue asks again
	w.mu.Lock()
	defer w.mu.Unlock()
	if cued.Leaving {
		c.left = append(c.left, to.Node)
	}
	if !cued.Sending {
		c.heard(to.Node)
	}
}

// fly commits a batch on this node's lanes, unless it is empty. w.mu must be held.
func (w *Writer) fly(b batch) {
	if b.empty() {
		return
	}
	w.flights++
	w.uploads++
	w.largeUpload = w.largeUpload || b.large
	w.meter.flushes.Inc()
	uploaded := sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.uploads--
		w.largeUpload = w.largeUpload && !b.large
	})
	yields := w.owedBytes > 0 || !w.draining // to a rescue, since one may yet come
	w.carry(b, commit.Writer{Node: w.Self}, func(ctx context.Context, received func()) (commit.ID, error) {
		received()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if yields {
			defer context.AfterFunc(w.aside, cancel)()
		}
		id, err := w.store(ctx, b.rows, uploaded)
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			w.Log.Warn("cannot commit a segment", "err", err)
			w.lanes.doubt()
		}
		uploaded()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.flights--
		return id, err
	})
}

// copies returns how many attempts of each put start at once. A second cuts
// the store's tail by more than twice the turns would cut the wait for one, until
// the interval is long. So the shorter the interval, the more there are.
func (w *Writer) copies() int {
	const oneAt = 400 * time.Millisecond
	return min(max(int(math.Round(math.Sqrt(float64(oneAt)/float64(w.FlushInterval)))), 1), 4)
}
