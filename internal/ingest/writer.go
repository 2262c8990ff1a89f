// Package ingest makes writes durable. An ingester passes each write at once to whichever
// of its zone's few flushers is next. That one uploads all that it has been given as a
// segment, and commits a record that names it. Only then are the writes acknowledged.
//
// Sharing flushes only saves requests. Any ingester can commit any write by itself, and does when it
// reaches no other. Nothing is remembered of earlier writes: a retry is stored again,
// and counted once by those who read it.
package ingest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/base/hedge"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// refuseAfter is how long a write may have waited before new ones are refused.
	refuseAfter = 6 * time.Second
	// Timeout is how long the store may take before a strict write is refused.
	Timeout = 15 * time.Second
	// MaxFlushInterval is the longest wait for a flush that leaves a write time to be committed within refuseAfter.
	MaxFlushInterval = 5 * time.Second
	// writeOverhead stands for the memory of a waiting request.
	writeOverhead = 16 << 10
)

var (
	errFull     = refusal.Busy.Errorf("the bucket is not keeping up with this node's writes: try again")
	errDraining = refusal.Unavailable.Errorf("this node is shutting down: try another")
	errSlow     = refusal.Unavailable.Errorf("the bucket did not answer in time, so the write may not be stored: send it again")
	errLong     = refusal.Unavailable.Errorf("this large write did not reach the bucket within %s, so it may not be stored: "+
		"send it again, and in smaller batches if the link to the bucket is slow", Timeout)
)

// Feed passes commits on to those who will serve them. It must not block.
type Feed interface {
	// Offer is given the rows of a record that is about to be put, and an outline of the record.
	Offer(outline commit.Record, rows segment.Slice)
	// Committed is called once the record has won its slot, before any write is acknowledged.
	Committed(after commit.Position)
}

// Config is what a Writer needs.
type Config struct {
	Self   commit.NodeID
	Client *bucket.Client
	Lanes  *commit.Lanes
	Zone   Zone
	Health *health.Detector
	// FlushInterval is the longest time between a zone's flushes.
	FlushInterval time.Duration
	// SmallInterval, unless it is zero, is that time for a zone that keeps writing only a few bytes.
	SmallInterval time.Duration
	// Events, unless it is nil, counts the lines and spans among some rows.
	Events func(segment.Slice) int
	// BufferBytes bounds the memory of the writes that are not yet committed.
	BufferBytes int64
	// Lifted, unless it is nil, returns the lifts that this node knows, and whether those are surely all.
	Lifted func() (_ Lifts, current bool)
	// Pack, unless it is nil, is signal.Pack for the chunks of one segment and signal.
	Pack       func(signal.Kind, []signal.Chunk) []signal.Chunk
	Feed       Feed // may be nil
	Log        *slog.Logger
	Registerer prometheus.Registerer
}

// Writer is one node's way into the store. It plays two parts, and every ingester can play each:
//
//   - As a sender (sender.go) it hands each write to the member of the crew that flushes next (crew.go).
//     If that one declines, fails or is late, the write goes to the next, and then to the spares (carry.go).
//   - As a flusher (flush.go) it commits what it is handed, by its own clock (clock.go). It declines
//     writes while it is behind, and says when it has room again. It never hands them on.
//
// So the requests depend on the interval and the bytes, and not on how many ingesters
// there are. Only the crew and the first spares hold lanes.
type Writer struct {
	Config
	life    context.Context
	lanes   lanePair
	losers  losers
	meter   meter
	tasks   tasks
	commits *health.Kind
	// resends is the budget of the zone, since a write that is sent again goes to whichever flusher is next.
	resends hedge.Budget
	// aside ends when a draining node begins to rescue what it owes.
	aside           context.Context
	setUploadsAside context.CancelFunc

	mu       sync.Mutex
	unsent   queue    // this node's own writes that need a flusher
	withheld queue    // its old buffered writes, until it knows of every lift
	pending  []*write // by arrival; the first is unfinished
	queued   round.Broadcast
	used     int64
	byTenant map[string]int64 // the parts of used that are this node's own writes
	memory   *sched.Account
	freed    round.Broadcast
	draining bool
	// owedBytes is the size of the writes that are acknowledged and unfinished.
	owedBytes int64

	admitted, committed flow // of this node's own writes

	sender sender
	clock  clock
	flusher
}

// write is the rows of one request, or of one hand-over. They are committed together or not at all.
type write struct {
	rows    segment.Slice
	tenant  string // empty if it is a hand-over
	size    int64
	arrived time.Time
	// handed means that another ingester has it too, and sends it again if need be.
	handed bool
	// large means that it would hold up whatever went with it or after it. See Writer.isLarge.
	large bool
	// filled means that it must not wait for more to come. See filledBatch.
	filled bool
	// missed means that it has come back from a flusher whose flush it had just missed.
	missed bool
	// acknowledged means that it is buffered, and its client has been answered.
	acknowledged bool
	// lifts is those that were known when it was acknowledged.
	lifts Lifts

	in       *queue // or nil
	queuedAt time.Time
	flushed  time.Time       // by this node
	flushers []commit.NodeID // through which it is on its way
	holders  int             // the flights and calls that have its rows, and one more until it is finished

	done chan struct{}
	id   commit.ID
	err  error
}

func newWrite(rows segment.Slice) *write {
	return &write{rows: rows, size: int64(rows.EncodedSize()), holders: 1, done: make(chan struct{})}
}

func (wr *write) finished() bool { return closed(wr.done) }

// held is the memory of a write: once as chunks, and once as a segment or a message.
func (wr *write) held() int64 { return 2*wr.size + writeOverhead }

// NewWriter returns a Writer that works while Run runs. Its commits go on until life ends.
func NewWriter(life context.Context, cfg Config) *Writer {
	w := &Writer{Config: cfg, life: life}
	w.aside, w.setUploadsAside = context.WithCancel(context.Background())
	w.turn = make(chan time.Time, 1)
	w.turn <- time.Time{}
	w.byTenant = map[string]int64{}
	w.memory = sched.From(life).Account("writes")
	w.clock.hurries = newHurryBudget()
	w.meter = newMeter(w)
	w.commits = cfg.Health.Kind("commit", stuckAfter)
	w.sender.started = time.Now()
	w.sender.shunned = map[commit.NodeID]shun{}
	w.sender.aims = aims{}
	w.sender.convoys = map[convoyID]*convoy{}
	return w
}

// Run takes part in the zone's flushes until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for i := range w.lanes.lanes {
		wg.Go(func() { w.keepLane(ctx, i) })
	}
	wg.Go(func() { w.flushWhenDue(ctx) })
	wg.Wait()
	w.tasks.Wait()
}

// Write returns the commit that holds the rows. After an error, they may or may not
// be stored. If buffered, it returns at once and without a commit, unless the
// node could not be sure to commit the rows if it had to shut down.
func (w *Writer) Write(ctx context.Context, rows segment.Slice, buffered bool) (commit.ID, error) {
	wr := newWrite(rows)
	wr.tenant = tenantOf(rows)
	wr.filled = w.isFilled(wr)
	if err := w.admit(wr, buffered); err != nil || wr.acknowledged {
		return commit.ID{}, err
	}
	return w.await(ctx, wr)
}

// admit sends a client's write on its way, if there is room.
func (w *Writer) admit(wr *write, buffered bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.roomFor(wr.tenant, wr.held()); err != nil {
		sched.From(w.life).Refused("room")
		return err
	}
	if buffered && w.owedBytes+wr.size <= mostOwed {
		wr.acknowledged = true
		wr.lifts, _ = w.lifts()
		w.owedBytes += wr.size
	}
	w.admitted.add(wr.size)
	w.add(wr)
	w.unsent.push(wr)
	w.send()
	return nil
}

// OldestOwed returns the age of the oldest write of some tenants that is acknowledged and not yet committed, or zero.
func (w *Writer) OldestOwed(tenants []string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wr := range w.pending {
		if wr.acknowledged && !wr.finished() && slices.Contains(tenants, wr.tenant) {
			return max(time.Since(wr.arrived), 1)
		}
	}
	return 0
}

// add accounts for a new write. w.mu must be held.
func (w *Writer) add(wr *write) {
	wr.arrived = time.Now()
	wr.large = w.isLarge(wr.size)
	w.hold(wr.tenant, wr.held())
	w.pending = append(w.pending, wr)
}

// await gives a write up when its caller does. It is then not sent again.
func (w *Writer) await(ctx context.Context, wr *write) (commit.ID, error) {
	err := errSlow
	if wr.large {
		err = errLong
	}
	if !round.Wait(ctx, wr.done, Timeout) {
		err = context.Cause(ctx)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finish(wr, commit.ID{}, err)
	return wr.id, wr.err
}

// finish settles a write, unless that has been done. w.mu must be held.
func (w *Writer) finish(wr *write, id commit.ID, err error) {
	if wr.finished() {
		return
	}
	wr.id = id
	wr.err = err
	close(wr.done)
	if err == nil && !wr.handed {
		w.committed.add(wr.size)
		w.meter.whole.Observe(time.Since(wr.arrived).Seconds())
	}
	if wr.acknowledged {
		w.owedBytes -= wr.size
	}
	if wr.in != nil {
		wr.in.remove(func(other *write) bool { return other == wr })
	}
	for len(w.pending) > 0 && w.pending[0].finished() {
		w.pending[0] = nil
		w.pending = w.pending[1:]
	}
	w.release(wr)
}

func (w *Writer) release(wr *write) {
	wr.holders--
	if wr.holders == 0 {
		w.hold(wr.tenant, -wr.held())
		wr.rows = segment.Slice{}
		w.freed.Notify()
	}
}
