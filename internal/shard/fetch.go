package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	fetchesAtOnce = 128
	// readerTimeout is how long the zone's reader may take to bring a commit. For
	// bulkFor after a replica was far behind it has that long instead, since all are busy then.
	readerTimeout = 600 * time.Millisecond
	bulkFor       = 5 * time.Second
)

// fetcher is the commits that are on their way into the tails.
type fetcher struct {
	mu      sync.Mutex
	fetches map[commit.ID]*fetch

	// Each fetch has a place in one of these while it runs.
	announced, gaps chan struct{}
	reading         *semaphore.Weighted // the bytes of segments that this node reads itself
	fetched         prometheus.Counter
}

func (s *Server) initFetcher(metrics promauto.Factory) {
	s.fetcher = fetcher{
		fetches:   map[commit.ID]*fetch{},
		announced: make(chan struct{}, maxAnnounced),
		gaps:      make(chan struct{}, fetchesAtOnce),
		reading:   semaphore.NewWeighted(s.readingBytes()),
		fetched: metrics.NewCounter(prometheus.CounterOpts{
			Name: "pail_tail_commits_fetched_total", Help: "Commits that a tail lacked, and fetched without having been told of them by their flusher.",
		}),
	}
}

// fetch is the reading of one commit.
type fetch struct {
	source  Source // nil unless the commit was announced
	hurried []*replica
	done    chan struct{}
	err     error
}

// start runs a fetch. s.fetcher.mu must be held.
func (s *Server) start(id commit.ID, source Source, run func() error) *fetch {
	f := &fetch{source: source, done: make(chan struct{})}
	s.fetcher.fetches[id] = f
	round.Go(run, func(err error) {
		f.err = err
		s.fetcher.mu.Lock()
		delete(s.fetcher.fetches, id)
		s.fetcher.mu.Unlock()
		close(f.done)
	})
	return f
}

// fetch starts to read a commit that has happened for the replicas that lack it, unless that has begun.
func (s *Server) fetch(id commit.ID) *fetch {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	if f := s.fetcher.fetches[id]; f != nil {
		return f
	}
	return s.start(id, nil, func() error {
		s.fetcher.gaps <- struct{}{}
		defer func() { <-s.fetcher.gaps }()
		return s.readKnown(bucket.WithLimit(s.life, bucket.JobLimit), id)
	})
}

// readKnown reads a commit that is known to have happened, so that if it is not
// there, it was swept or the store is damaged.
func (s *Server) readKnown(ctx context.Context, id commit.ID) error {
	want := s.wanting(id)
	if want.Empty() {
		if s.ranges(func(h *replica) bool { return h.lacks(id) }).Empty() {
			return nil
		}
		return errNoRoom
	}
	if s.fromReader(ctx, id, want) {
		return nil
	}
	rec, gone := s.readRecord(ctx, id)
	if gone == nil {
		gone = s.readSegments(ctx, rec)
	}
	if !errors.Is(gone, bucket.ErrNotFound) {
		return gone
	}
	cp, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	if !cp.Compacted(id) {
		return refusal.Damaged.Errorf("commit %s is not compacted, yet its record is missing (%v): run pail fsck, and then pail repair", id, gone)
	}
	s.rearrange()
	return nil
}

func (s *Server) wanting(id commit.ID) segment.Ranges {
	return s.ranges(func(h *replica) bool { return h.lacks(id) && s.hasRoom(h, id) })
}

// fromReader reports whether the zone's reader has brought a commit.
func (s *Server) fromReader(ctx context.Context, id commit.ID, want segment.Ranges) bool {
	if s.Fetch == nil || want.Empty() {
		return false
	}
	timeout := readerTimeout
	if s.Loading() {
		timeout = bulkFor
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	slice, err := s.Fetch(ctx, id, want)
	if err != nil {
		return false
	}
	return s.addFetched(id, want, func(h *replica) error { return h.add(id, slice[h.kind], &s.used) }) == nil
}

// readRecord reads a slot. A fence is like an empty slot, since only
// the checkpoint can say whether it ends the lane.
func (s *Server) readRecord(ctx context.Context, id commit.ID) (commit.Record, error) {
	rec, err := commit.ReadSlot(ctx, s.Client, id)
	if err == nil && rec.Fence {
		err = fmt.Errorf("read slot %s: %w", id, bucket.ErrNotFound)
	}
	return rec, err
}

// readingBytes bounds the segments that are on their way into the tails.
func (s *Server) readingBytes() int64 { return max(s.TailBytes/8, 16<<20) }

// readSegments gives the replicas what a record names, with holes for what is damaged.
func (s *Server) readSegments(ctx context.Context, rec commit.Record) error {
	want := s.wanting(rec.ID)
	bytes := min(segment.Size(rec, want), s.readingBytes())
	if err := s.fetcher.reading.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer s.fetcher.reading.Release(bytes)
	slice, holes, err := segment.Salvage(ctx, s.Client, rec, want)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(holes, func(h segment.Hole) bool { return h.Flaw.Why == segment.Missing }) {
		cp, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		if cp.Compacted(rec.ID) {
			return fmt.Errorf("the segment of %s is swept: %w", rec.ID, bucket.ErrNotFound)
		}
	}
	return s.addFetched(rec.ID, want, func(h *replica) error { return s.salvage(h, rec, slice[h.kind], holes) })
}

// addFetched calls add for the replicas that a commit was fetched for. Such commits come by
// the hundred, and queue apart so that an announced commit waits for only one.
func (s *Server) addFetched(id commit.ID, want segment.Ranges, add func(*replica) error) (err error) {
	s.fetcher.fetched.Inc()
	for _, h := range s.all() {
		if !want.Covers(h.kind, h.keys) {
			continue
		}
		h.fetched.Lock()
		if !h.dropped.Load() && s.hasRoom(h, id) {
			err = errors.Join(err, round.Try(func() error { return add(h) }))
		}
		h.fetched.Unlock()
	}
	return err
}
