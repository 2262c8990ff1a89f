package shard

import (
	"context"
	"errors"
	"time"

	"pail/internal/bucket"
	"pail/internal/catalog"
	"pail/internal/commit"
	"pail/internal/refusal"
	"pail/internal/segment"
)

const (
	fetchesAtOnce = 128
	fetchTimeout  = 30 * time.Second
	// bulkFor is how long after a holding was far behind its commits are read through other nodes.
	bulkFor = 5 * time.Second
)

// fetch is the reading of one commit that is known to exist.
type fetch struct {
	done chan struct{}
	err  error
}

// fetch starts to read a commit for the holdings that lack it, unless that has begun.
func (s *Server) fetch(id commit.ID) *fetch {
	s.follower.mu.Lock()
	defer s.follower.mu.Unlock()
	f := s.follower.fetches[id]
	if f == nil {
		f = &fetch{done: make(chan struct{})}
		s.follower.fetches[id] = f
		go func() {
			s.follower.slots <- struct{}{}
			ctx, cancel := context.WithTimeout(s.life, fetchTimeout)
			defer cancel()
			f.err = s.readKnown(ctx, id)
			<-s.follower.slots
			s.follower.mu.Lock()
			delete(s.follower.fetches, id)
			s.follower.mu.Unlock()
			close(f.done)
		}()
	}
	return f
}

// readKnown reads a commit that is known to have happened, so that if it is not
// there, it was swept or the store is damaged.
func (s *Server) readKnown(ctx context.Context, id commit.ID) error {
	want := s.wanting(id)
	if want.Empty() {
		if s.ranges(func(h *holding) bool { return h.lacks(id) }).Empty() {
			return nil
		}
		return errNoRoom
	}
	if s.Fetch != nil && s.strain.within(bulkFor) {
		if slice, err := s.Fetch(ctx, id, want); err == nil {
			s.follower.fetched.Inc()
			return s.offer(id, want, slice, (*holding).addFetched)
		}
	}
	gone := s.read(ctx, id)
	if !errors.Is(gone, bucket.ErrNotFound) {
		return gone
	}
	cp, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	if !cp.Compacted(id) {
		return refusal.Damaged.Errorf("commit %s is not compacted, yet a part of it is missing (%v): run pail fsck, and restore the object", id, gone)
	}
	s.rearrange()
	return nil
}

func (s *Server) wanting(id commit.ID) segment.Ranges {
	return s.ranges(func(h *holding) bool { return h.lacks(id) && s.hasRoom(h, id) })
}

// read offers the commit in a slot. A fence is like an empty slot, since only
// the checkpoint can say whether it ends the lane.
func (s *Server) read(ctx context.Context, id commit.ID) error {
	rec, err := commit.ReadSlot(ctx, s.Client, id)
	if err != nil {
		return err
	} else if rec.Fence {
		return bucket.ErrNotFound
	}
	want := s.wanting(id)
	slice, err := segment.Read(ctx, s.Client, rec, want)
	if err != nil {
		return err
	}
	s.follower.fetched.Inc()
	defer s.Learn(catalog.Snapshot{Frontier: commit.Frontier{rec.After()}})
	return s.offer(id, want, slice, (*holding).addFetched)
}
