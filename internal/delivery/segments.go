package delivery

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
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
	// ownShares is how many even shares of an old commit a node may read from the bucket by itself.
	ownShares = 4
)

var (
	errReadsHang  = errors.New("the bucket does not answer this node's reads")
	errNotKept    = errors.New("this node no longer has the commit")
	errManyUnsent = refusal.Busy.Errorf("this node has no memory for more replies until those under way are taken")
)

// segments is the commits that this node has for its zone.
//
// Of a new commit, every owner wants a part, so all of it is read. Of an old one the record is read, and
// given to each node that asks, which then reads its own keys from the bucket. But a segment is read in whole
// sections, so the nodes' parts of a small one overlap. That is read here instead, whole and only once.
// So however many nodes load a commit, they read its bytes at most ownShares times, and each zone once more.
type segments struct {
	life   context.Context
	client *bucket.Client
	// maxBytes bounds what is being read, and again what is kept.
	maxBytes int64
	reading  *semaphore.Weighted
	account  *sched.Account
	replies  *sched.Account // the copies that are on their way to other nodes

	mu               sync.Mutex
	fresh, old, told shelf // the rows of new commits and of old ones, and the records of the old
}

// shelf holds the reads of one kind, from their start until they are evicted.
type shelf struct {
	keep  time.Duration
	reads map[commit.ID]*read
	kept  []*read // those that have ended, the oldest first
	bytes int64
}

// read is the rows of one commit, or its record.
type read struct {
	Fetched
	id    commit.ID
	done  chan struct{}
	ended time.Time
	err   error
	// shared, of a record, means that its segments have been read for the zone.
	shared bool
	// askers is how many wait for the rows.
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
func (r *read) part(ctx context.Context, want segment.Ranges) (got Fetched, err error) {
	if err = r.wait(ctx); err == nil {
		got.Rows.Append(r.Rows, want)
	}
	return got, err
}

func (r *read) size() int64 {
	const books = 400
	size := books + r.Rows.EncodedSize()
	for _, entry := range r.Entries {
		size += len(entry)
	}
	return int64(size)
}

func newSegments(life context.Context, client *bucket.Client, maxBytes int64) *segments {
	maxBytes = max(maxBytes, 16<<20)
	newShelf := func(keep time.Duration) shelf { return shelf{keep: keep, reads: map[commit.ID]*read{}} }
	return &segments{
		life: life, client: client, maxBytes: maxBytes, reading: semaphore.NewWeighted(maxBytes),
		account: sched.From(life).Account("segments"), replies: sched.From(life).Account("replies"),
		fresh: newShelf(keepNew), old: newShelf(keepOld), told: newShelf(keepOld),
	}
}

// keep takes the rows of a commit that this node is making.
func (s *segments) keep(id commit.ID, rows segment.Slice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &read{id: id, done: make(chan struct{})}
	s.fresh.reads[id] = r
	s.end(&s.fresh, r, Fetched{Rows: rows}, nil)
}

// getKept returns the rows that a commit has of some keys, unless that takes a read from the bucket.
func (s *segments) getKept(ctx context.Context, id commit.ID, want segment.Ranges) (Fetched, error) {
	s.mu.Lock()
	r := s.rowsOf(id)
	s.mu.Unlock()
	if r == nil {
		return Fetched{}, errNotKept
	}
	return r.part(ctx, want)
}

// getNew returns the rows that an announced commit has of some keys.
func (s *segments) getNew(ctx context.Context, outline commit.Record, want segment.Ranges) (Fetched, error) {
	s.mu.Lock()
	r := s.rowsOf(outline.ID)
	if r == nil {
		r = s.begin(&s.fresh, outline.ID, s.readRows(outline))
	}
	return s.ask(ctx, r, want)
}

// getOld returns the rows that a commit has of some keys, or unless rowsOnly perhaps its record. So many nodes may be asking.
func (s *segments) getOld(ctx context.Context, id commit.ID, want segment.Ranges, nodes int, rowsOnly bool) (Fetched, error) {
	s.mu.Lock()
	rows, told := s.rowsOf(id), s.told.reads[id]
	if rows == nil && told == nil {
		told = s.begin(&s.told, id, s.readRecord(id))
	}
	if rows != nil {
		return s.ask(ctx, rows, want)
	}
	s.mu.Unlock()
	if err := told.wait(ctx); err != nil {
		return Fetched{}, err
	}

	record := commit.Record{ID: id, Entries: told.Entries}
	overlaps := segment.Size(record, want)*int64(nodes) > ownShares*segment.Size(record, segment.Everything)
	s.mu.Lock()
	if rows = s.rowsOf(id); rows == nil && (rowsOnly || overlaps && !told.shared) {
		told.shared = true
		rows = s.begin(&s.old, id, s.readRows(record))
	}
	if rows != nil {
		return s.ask(ctx, rows, want)
	}
	s.mu.Unlock()
	return told.Fetched, nil
}

// ask unlocks s.mu, and waits for a part of some rows. The read of an old commit stops when its last asker
// leaves, who has them from elsewhere by then. Nothing else would bound such reads while the store is slow.
func (s *segments) ask(ctx context.Context, r *read, want segment.Ranges) (Fetched, error) {
	r.askers++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.askers--; r.askers > 0 || !r.ended.IsZero() || s.old.reads[r.id] != r {
			return
		}
		r.stop()
		s.old.forget(r)
		if told := s.told.reads[r.id]; told != nil {
			told.shared = false
		}
	}()
	return r.part(ctx, want)
}

// rowsOf returns the read that has a commit's rows, or will, or nil. s.mu must be held.
func (s *segments) rowsOf(id commit.ID) *read {
	if r := s.fresh.reads[id]; r != nil {
		return r
	}
	return s.old.reads[id]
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
func (s *segments) begin(on *shelf, id commit.ID, get func(context.Context) (Fetched, error)) *read {
	r := &read{id: id, done: make(chan struct{})}
	if s.client.ReadsHang() {
		s.end(on, r, Fetched{}, errReadsHang)
		return r
	}
	on.reads[id] = r
	ctx, stop := context.WithCancel(bucket.WithLimit(s.life, bucket.JobLimit))
	r.stop = stop
	var got Fetched
	round.Go(func() (err error) {
		defer stop()
		got, err = get(ctx)
		return err
	}, func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.end(on, r, got, err)
	})
	return r
}

func (s *segments) readRecord(id commit.ID) func(context.Context) (Fetched, error) {
	return func(ctx context.Context) (Fetched, error) {
		record, err := commit.ReadSlot(ctx, s.client, id)
		if err == nil && record.Fence {
			err = bucket.ErrNotFound
		}
		return Fetched{Entries: record.Entries}, err
	}
}

func (s *segments) readRows(record commit.Record) func(context.Context) (Fetched, error) {
	return func(ctx context.Context) (got Fetched, err error) {
		bytes := min(segment.Size(record, segment.Everything), s.maxBytes)
		if err := s.reading.Acquire(ctx, bytes); err != nil {
			return got, err
		}
		defer s.reading.Release(bytes)
		s.account.Add(bytes)
		defer s.account.Add(-bytes)
		got.Rows, err = segment.Read(ctx, s.client, record, segment.Everything)
		return got, err
	}
}

// end ends a read, and keeps it unless it has failed. s.mu must be held.
func (s *segments) end(on *shelf, r *read, got Fetched, err error) {
	r.Fetched, r.err, r.ended = got, err, time.Now()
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

func (sh *shelf) forget(r *read) {
	if sh.reads[r.id] == r {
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
