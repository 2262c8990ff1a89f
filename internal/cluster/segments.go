package cluster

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

// keepSegments is how long a node keeps the rows that it has flushed or read for others.
const keepSegments = 4 * time.Second

var (
	errReadsHang  = errors.New("the bucket does not answer this node's reads")
	errManyUnsent = refusal.Busy.Errorf("this node has no memory for more replies until those under way are taken")
)

// segments is the commits that this node has for its zone.
//
// Of a new commit, every owner wants a part, so all of it is read. Of an old one, only what
// is asked for while its record is being read. If more is asked for later, many shards are
// probably loading, and then all of it is read after all.
type segments struct {
	life   context.Context
	client *bucket.Client
	// maxBytes bounds what is being read, and again what is kept.
	maxBytes int64
	reading  *semaphore.Weighted
	account  *sched.Account
	replies  *sched.Account // the copies that are on their way to other nodes

	mu    sync.Mutex
	reads map[commit.ID]*read
	kept  []*read // the oldest first
	bytes int64
}

// read is some rows of one commit. Until it has begun, its keys may grow.
type read struct {
	record commit.Record
	want   segment.Ranges
	begun  bool

	done  chan struct{}
	ended time.Time
	rows  segment.Slice
	err   error
}

func newSegments(life context.Context, client *bucket.Client, maxBytes int64) *segments {
	maxBytes = max(maxBytes, 16<<20)
	return &segments{
		life: life, client: client, maxBytes: maxBytes, reading: semaphore.NewWeighted(maxBytes),
		account: sched.From(life).Account("segments"), replies: sched.From(life).Account("replies"),
		reads: map[commit.ID]*read{},
	}
}

// keep takes the rows of a commit that this node is making.
func (s *segments) keep(record commit.Record, rows segment.Slice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &read{record: record, want: segment.Everything, begun: true, done: make(chan struct{})}
	s.reads[record.ID] = r
	s.end(r, rows, nil)
}

// get returns a commit's rows of some keys. If the record has no entries, it is read from the bucket.
func (s *segments) get(ctx context.Context, record commit.Record, want segment.Ranges) (rows segment.Slice, err error) {
	r := s.join(record, want)
	if r == nil {
		return rows, errReadsHang
	}
	select {
	case <-r.done:
	case <-ctx.Done():
		return rows, context.Cause(ctx)
	}
	rows.Append(r.rows, want)
	return rows, r.err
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

// join returns a read that has the wanted keys, or will. It returns nil rather than begin one while the bucket seems out of reach.
func (s *segments) join(record commit.Record, want segment.Ranges) *read {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.reads[record.ID]
	switch {
	case r != nil && r.want.Includes(want):
		return r
	case r != nil && !r.begun:
		r.want = r.want.Union(want)
		return r
	case s.client.ReadsHang():
		return nil
	case r != nil:
		record = r.record
		want = segment.Everything
	case len(record.Entries) > 0:
		want = segment.Everything
	}
	r = &read{record: record, want: want, done: make(chan struct{})}
	s.reads[record.ID] = r
	go func() {
		rows, err := s.fill(r, record)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.end(r, rows, err)
	}()
	return r
}

func (s *segments) fill(r *read, record commit.Record) (rows segment.Slice, err error) {
	defer round.Catch(&err)
	ctx := bucket.WithLimit(s.life, bucket.JobLimit)
	if len(record.Entries) == 0 {
		record, err = commit.ReadSlot(ctx, s.client, record.ID)
		if err != nil {
			return rows, err
		}
		if record.Fence {
			return rows, bucket.ErrNotFound
		}
	}
	s.mu.Lock()
	r.record = record
	r.begun = true
	s.mu.Unlock()
	bytes := min(segment.Size(record, r.want), s.maxBytes)
	if err := s.reading.Acquire(ctx, bytes); err != nil {
		return rows, err
	}
	defer s.reading.Release(bytes)
	s.account.Add(bytes)
	defer s.account.Add(-bytes)
	return segment.Read(ctx, s.client, record, r.want)
}

// end ends a read, and keeps it unless it has failed. s.mu must be held.
func (s *segments) end(r *read, rows segment.Slice, err error) {
	r.rows = rows
	r.err = err
	r.ended = time.Now()
	close(r.done)
	if err != nil {
		s.forget(r)
		return
	}
	s.kept = append(s.kept, r)
	s.count(int64(rows.EncodedSize()))
	s.evict()
}

func (s *segments) count(bytes int64) {
	s.bytes += bytes
	s.account.Add(bytes)
}

func (s *segments) forget(r *read) {
	if s.reads[r.record.ID] == r {
		delete(s.reads, r.record.ID)
	}
}

// evict drops what is old, and the oldest of what does not fit. s.mu must be held.
func (s *segments) evict() {
	for len(s.kept) > 0 && (time.Since(s.kept[0].ended) > keepSegments || len(s.kept) > 1 && s.tooMany()) {
		s.count(-int64(s.kept[0].rows.EncodedSize()))
		s.forget(s.kept[0])
		s.kept[0] = nil
		s.kept = s.kept[1:]
	}
}

// tooMany also gives way when the node is short of memory, since the rows can be read again.
func (s *segments) tooMany() bool { return s.bytes > s.maxBytes || s.account.Room() < 0 }

// run lets go of the last commits when no more come.
func (s *segments) run(ctx context.Context) {
	for round.Sleep(ctx, keepSegments) {
		s.mu.Lock()
		s.evict()
		s.mu.Unlock()
	}
}
