package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// maxAnnounced bounds the announced commits that are on their way into the
	// tails. A node that is further behind fetches the others later, as it does any gap.
	maxAnnounced = 128
	// announcedTimeout is how long fetching one may take.
	announcedTimeout = 5 * time.Second
)

// Source brings the rows of one commit that has been announced.
type Source interface {
	Fetch(ctx context.Context, want segment.Ranges) (segment.Slice, error)
	// Shortcut is a quicker and dearer way, for rows that a scan is waiting for. It may refuse.
	Shortcut(ctx context.Context, want segment.Ranges) (segment.Slice, error)
}

// Announced starts to fetch a commit, and returns a channel that is closed when that
// has ended. It returns nil if the node is too far behind to begin.
//
// The commit need not have happened yet. Its slot can only ever hold this record
// or a fence, and no snapshot holds a slot that a fence won, so rows that are
// fetched in vain are seen by no scan.
func (s *Server) Announced(id commit.ID, from Source) <-chan struct{} {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	if f := s.fetcher.fetches[id]; f != nil {
		return f.done
	}
	select {
	case s.fetcher.announced <- struct{}{}:
	default:
		return nil
	}
	return s.start(id, from, func() error {
		defer func() { <-s.fetcher.announced }()
		// A failure is no news to a scan. If the commit has happened, it is fetched again as a gap.
		_ = s.take(id, s.wanting(id), from.Fetch)
		return nil
	}).done
}

// hurry takes the shortcut, once, for a replica whose scan waits for an announced commit.
func (s *Server) hurry(f *fetch, id commit.ID, h *replica) {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	if f.source == nil || slices.Contains(f.hurried, h) {
		return
	}
	f.hurried = append(f.hurried, h)
	var want segment.Ranges
	want[h.kind] = []keys.Range{h.keys}
	round.Go(func() error { return s.take(id, want, f.source.Shortcut) }, func(error) {})
}

// take gives the replicas of some keys what one way of fetching brings.
func (s *Server) take(id commit.ID, want segment.Ranges, fetch func(context.Context, segment.Ranges) (segment.Slice, error)) error {
	if want.Empty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.life, announcedTimeout)
	defer cancel()
	rows, err := fetch(ctx, want)
	if err != nil {
		return err
	}
	for _, h := range s.all() {
		if want.Covers(h.kind, h.keys) && s.hasRoom(h, id) {
			err = errors.Join(err, h.add(id, rows[h.kind], &s.used))
		}
	}
	return err
}
