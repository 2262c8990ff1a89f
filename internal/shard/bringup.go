package shard

import (
	"context"
	"errors"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// bringUp fills a new replica, from another if there is one, and keeps it
// free of gaps until ctx ends.
func (s *Server) bringUp(ctx context.Context, h, from *replica) {
	began := time.Now()
	if from != nil {
		for _, held := range from.intact(h.keys) {
			if s.hasRoom(h, held.ID) {
				_ = h.add(held.ID, held.Chunks, &s.used) // whatever fails is fetched, and fails again there
			}
		}
	}
	proven := s.proven.Load()
	for target := s.Known().Frontier; ctx.Err() == nil; {
		// Commits that have only just been heard of are probably on their way.
		nextProven, next := s.proven.Load(), s.Known().Frontier
		if err := s.fill(ctx, h, target); err != nil {
			if h.caughtUp.Store(false); errors.Is(err, errNoRoom) {
				round.Sleep(ctx, 2*tick)
			} else if round.Sleep(ctx, time.Second) {
				s.Log.Error("cannot follow the lanes", "signal", h.kind, "keys", h.keys, "err", err)
			}
			continue
		}
		if h.caughtUp.Store(proven); proven && !h.loaded.Swap(true) {
			if took := time.Since(began); took > time.Second {
				s.Log.Info("loaded a tail", "signal", h.kind, "keys", h.keys, "owned", h.owned.Load(), "took", took.Round(tick))
			}
			go s.warm(ctx, h)
		}
		if proven, target = nextProven, next; h.loaded.Load() {
			round.Sleep(ctx, 3*tick)
		} else {
			round.Sleep(ctx, tick/2)
		}
	}
}

// fill fetches what h lacks of target, oldest epoch first.
func (s *Server) fill(ctx context.Context, h *replica, target commit.Frontier) error {
	var running []*fetch
	started := map[commit.ID]bool{}
	for {
		missing := s.oldestMissing(h, target, 2*fetchesAtOnce)
		for _, id := range missing {
			if len(running) < fetchesAtOnce && !started[id] {
				running, started[id] = append(running, s.fetch(id)), true
			}
		}
		if len(running) == 0 {
			if len(started) == 0 {
				return nil
			}
			clear(started) // a fetch may have begun before h wanted it
			continue
		}
		// Refilling after half, rather than after each, keeps the search for what is missing cheap.
		for keep := len(running) / 2; len(running) > keep; running = running[1:] {
			select {
			case <-running[0].done:
				if running[0].err != nil {
					return running[0].err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (s *Server) oldestMissing(h *replica, target commit.Frontier, limit int) []commit.ID {
	h.mu.Lock()
	defer h.mu.Unlock()
	cp, horizon := h.current().cp, s.horizon(h)
	for epoch := h.heldThrough() + 1; epoch <= cp.Epoch; epoch++ {
		if ids := h.missing(cp.Frontier(epoch), limit); len(ids) == limit || epoch == horizon {
			return ids
		}
	}
	return h.missing(target, limit)
}

// warm loads the recent blocks of a tail that caches them.
func (s *Server) warm(ctx context.Context, h *replica) {
	w, ok := h.tail.(signal.Warmer)
	for ok && !h.owned.Load() && round.Sleep(ctx, tick) { // a stand-in may be needed only for a moment
	}
	for ok && ctx.Err() == nil {
		h.mu.Lock()
		blocks := h.versions[0].blocks // the newest that are inside every scan's snapshot
		h.mu.Unlock()
		err := round.Try(func() error { return w.Warm(ctx, s.open(blocks)) })
		if err == nil || !round.Sleep(ctx, time.Second) {
			break
		}
		if s.Log.Warn("cannot load recent blocks", "signal", h.kind, "keys", h.keys, "err", err); !refusal.Of(err).Retryable() {
			break // scans that need the block will report it
		}
	}
	h.warm.Store(true)
}
