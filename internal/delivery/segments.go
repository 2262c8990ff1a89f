package delivery

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/spare"
	"pail/internal/sched"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// keepNew is how long a node keeps the rows of a new commit, which it has flushed or read for others.
	keepNew = 4 * time.Second
	// keepOld is that for an old commit. Nodes that start together ask for one many seconds apart.
	keepOld = time.Minute
)

var (
	errReadsHang  = errors.New("the bucket does not answer this node's reads")
	errNotKept    = errors.New("this node no longer has the commit")
	errManyUnsent = refusal.Busy.Errorf("this node has no memory for more replies until those under way are taken")
)

// segments is the commits that this node has for its zone. Of a new commit every owner wants a part, so all of it is read. For the others, see getOld.
type segments struct {
	life   context.Context
	client *bucket.Client
	// maxBytes bounds what is being read, and again what is kept.
	maxBytes int64
	reading  *semaphore.Weighted
	account  *sched.Account
	replies  *sched.Account // the copies that are on their way to other nodes

	newBytes, oldBytes prometheus.Counter
	// unanswered is when the first read of a segment began since one last ended, or nil.
	unanswered atomic.Pointer[time.Time]

	mu               sync.Mutex
	fresh, old, told shelf             // the rows of new commits and of old ones, and the records of the old
	pins             map[commit.ID]int // see pin
}

// shelf holds the reads of one kind, from their start until they are evicted.
type shelf struct {
	keep  time.Duration
	reads map[commit.ID][]*read
	kept  []*read // those that have ended, the oldest first
	bytes int64
}

// read is the rows of a new commit, one run of an old commit, or its record.
type read struct {
	id  commit.ID
	run segment.Run

	done    chan struct{}
	ended   time.Time
	rows    segment.Slice
	loan    spare.Loan // of the buffers of a new commit's rows
	entries [][]byte
	err     error

	// begun, of a record, has a bit for each section that has been read, though it may have been evicted since.
	begun big.Int
	// askers is how many wait for a run.
	askers int
	stop   context.CancelFunc
}

func (r *read) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// part waits for the rows, and returns those of some keys.
func (r *read) part(ctx context.Context, want segment.Ranges) (rows segment.Slice, err error) {
	if err = r.wait(ctx); err == nil {
		rows.Append(r.rows, want)
	}
	return rows, err
}

func (r *read) size() int64 {
	const books = 400
	size := books + r.rows.EncodedSize()
	for _, entry := range r.entries {
		size += len(entry)
	}
	return int64(size)
}

func newSegments(life context.Context, client *bucket.Client, maxBytes int64, registerer prometheus.Registerer) *segments {
	maxBytes = max(maxBytes, 16<<20)
	newShelf := func(keep time.Duration) shelf { return shelf{keep: keep, reads: map[commit.ID][]*read{}} }
	return &segments{
		life: life, client: client, maxBytes: maxBytes, reading: semaphore.NewWeighted(maxBytes),
		account: sched.From(life).Account("segments"), replies: sched.From(life).Account("replies"),
		newBytes: segment.ReadCounter(registerer, "new"), oldBytes: segment.ReadCounter(registerer, "old"),
		fresh: newShelf(keepNew), old: newShelf(keepOld), told: newShelf(keepOld), pins: map[commit.ID]int{},
	}
}

// keep takes the rows of a commit that this node is making.
func (s *segments) keep(id commit.ID, rows segment.Slice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &read{id: id, done: make(chan struct{}), rows: rows}
	s.fresh.reads[id] = []*read{r}
	s.end(&s.fresh, r, nil)
}

// pin must come before a commit's rows are got. Their buffers are not used again until unpin is called, even if they are evicted.
func (s *segments) pin(id commit.ID) (unpin func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins[id]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pins[id]--; s.pins[id] == 0 {
			delete(s.pins, id)
		}
	}
}

// getKept returns the rows that a commit has of some keys, unless that takes a read from the bucket.
func (s *segments) getKept(ctx context.Context, id commit.ID, want segment.Ranges) (segment.Slice, error) {
	s.mu.Lock()
	r := s.fresh.first(id)
	s.mu.Unlock()
	if r == nil {
		return segment.Slice{}, errNotKept
	}
	return r.part(ctx, want)
}

// getNew returns the rows that an announced commit has of some keys.
func (s *segments) getNew(ctx context.Context, outline commit.Record, want segment.Ranges) (segment.Slice, error) {
	s.mu.Lock()
	r := s.fresh.first(outline.ID)
	if r == nil {
		r = s.begin(&s.fresh, &read{id: outline.ID, entries: outline.Entries}, s.readWhole)
	}
	s.mu.Unlock()
	return r.part(ctx, want)
}

// payForReply charges for a copy of some rows until release is called. Without room it refuses, and
// the caller turns to another node or to the bucket. There is always room for about maxBytes.
func (s *segments) payForReply(bytes int64) (release func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replies.Held() >= s.maxBytes && bytes > s.replies.Room() {
		return nil, errManyUnsent
	}
	s.replies.Add(bytes)
	return func() { s.replies.Add(-bytes) }, nil
}

// begin starts a read. It fails at once while the bucket seems out of reach. s.mu must be held.
func (s *segments) begin(on *shelf, r *read, get func(context.Context, *read) error) *read {
	r.done = make(chan struct{})
	if s.client.ReadsHang() {
		s.end(on, r, errReadsHang)
		return r
	}
	on.reads[r.id] = append(on.reads[r.id], r)
	ctx, stop := context.WithCancel(bucket.WithLimit(s.life, bucket.JobLimit))
	r.stop = stop
	round.Go(func() error {
		defer stop()
		return get(ctx, r)
	}, func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.end(on, r, err)
	})
	return r
}

func (s *segments) readWhole(ctx context.Context, r *read) error {
	record := commit.Record{ID: r.id, Entries: r.entries}
	bytes := segment.Size(record, segment.Everything)
	return s.withRoom(ctx, bytes, func() (err error) {
		s.newBytes.Add(float64(bytes))
		r.rows, err = segment.Read(r.loan.Context(ctx), s.client, record, segment.Everything)
		return err
	})
}

// withRoom runs a read of so many bytes, once those under way leave room for it.
func (s *segments) withRoom(ctx context.Context, bytes int64, get func() error) error {
	bytes = min(bytes, s.maxBytes)
	if err := s.reading.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer s.reading.Release(bytes)
	s.account.Add(bytes)
	defer s.account.Add(-bytes)
	s.unanswered.CompareAndSwap(nil, new(time.Now()))
	err := get()
	if ctx.Err() == nil {
		s.unanswered.Store(nil)
	}
	return err
}

// end ends a read, and keeps it unless it has failed. s.mu must be held.
func (s *segments) end(on *shelf, r *read, err error) {
	r.err = err
	r.ended = time.Now()
	close(r.done)
	if err != nil {
		on.forget(r)
		return
	}
	on.kept = append(on.kept, r)
	on.bytes += r.size()
	s.account.Add(r.size())
	s.evict()
}

// first returns a read of a commit, or nil.
func (sh *shelf) first(id commit.ID) *read {
	if reads := sh.reads[id]; len(reads) > 0 {
		return reads[0]
	}
	return nil
}

func (sh *shelf) forget(r *read) {
	sh.reads[r.id] = slices.DeleteFunc(sh.reads[r.id], func(o *read) bool { return o == r })
	if len(sh.reads[r.id]) == 0 {
		delete(sh.reads, r.id)
	}
}

// evict drops what is old. Of what does not fit, it drops the rows of old commits first, and the records last,
// but never the newest of a kind. It also gives way when the node is short of memory. s.mu must be held.
func (s *segments) evict() {
	for _, sh := range []*shelf{&s.old, &s.fresh, &s.told} {
		for len(sh.kept) > 0 {
			r := sh.kept[0]
			fits := s.fresh.bytes+s.old.bytes+s.told.bytes <= s.maxBytes && s.account.Room() >= 0
			if time.Since(r.ended) <= sh.keep && (fits || len(sh.kept) == 1) {
				break
			}
			sh.bytes -= r.size()
			s.account.Add(-r.size())
			sh.forget(r)
			if s.pins[r.id] == 0 {
				r.loan.Return()
			}
			sh.kept[0] = nil
			sh.kept = sh.kept[1:]
		}
	}
}

// run lets go of the last commits when no more come.
func (s *segments) run(ctx context.Context) {
	for round.Rest(ctx, keepNew) {
		s.mu.Lock()
		s.evict()
		s.mu.Unlock()
	}
}
