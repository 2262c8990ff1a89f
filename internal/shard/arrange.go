package shard

import (
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// arrange gives every replica the current checkpoint, drops those that are no longer needed, and makes those that are.
func (s *Server) arrange() {
	s.arranging.Lock()
	defer s.arranging.Unlock()
	cp := s.Catalog.Current()
	s.advance(cp)
	for _, r := range s.all() {
		if !s.owns(r) && r.idleFor() > r.outlivesScansBy(cp) {
			s.remove(r)
		} else if r.adopt(cp) == obsolete {
			s.restart(cp, r)
		}
		r.lagging.ring()
		r.untidy.ring()
	}
	// All are listed before any runs, so that the first fetches serve them all.
	var runs []func()
	for kind := range signal.Kinds {
		for _, shard := range cp.Shards[kind] {
			if !s.Owns(kind, shard) || s.has(kind, shard.Keys) {
				continue
			}
			parent := s.find(kind, shard.Keys)
			if parent != nil && s.Keeps != nil && !s.Keeps(kind, shard) {
				continue // the replica of the whole serves this part until it has moved
			}
			if parent == nil && s.putsOff(kind, shard.Keys) {
				continue
			}
			r := s.newReplica(cp, kind, shard.Keys)
			r.placed = true
			r.waiting.Store(s.shouldWait(r, parent))
			s.list(r)
			runs = append(runs, func() { s.run(r, parent) })
		}
	}
	for _, run := range runs {
		run()
	}
}

// putsOff reports whether a new replica of some keys is not needed for reads, and must wait for its turn.
func (s *Server) putsOff(kind signal.Kind, span keys.Range) bool {
	return s.PutsOff != nil && s.Others.Served(kind, span) && s.PutsOff(kind, span)
}

// outlivesScansBy returns how long a replica that is not owned is kept after its last scan.
// One whose shard has been split is probably hot, and may take a whole core to follow the commits.
// One that was taken away before it had loaded would load beside its successor, for nothing.
func (r *replica) outlivesScansBy(cp *catalog.Checkpoint) time.Duration {
	if r.hasLoaded() && len(cp.ShardsIn(r.kind, r.keys)) > 1 || !r.hasLoaded() && r.placed {
		return reviewEvery
	}
	return drainFor
}

// has reports whether this node has a replica of exactly these keys.
func (s *Server) has(kind signal.Kind, span keys.Range) bool {
	return slices.ContainsFunc(s.all(), func(r *replica) bool { return r.kind == kind && r.keys == span })
}

// restartBehind is for when something that an old checkpoint names has been swept.
// The replicas that cannot move on from theirs start again.
func (s *Server) restartBehind() {
	s.arranging.Lock()
	defer s.arranging.Unlock()
	cp := s.Catalog.Current()
	for _, r := range s.all() {
		if r.adopt(cp) != adopted {
			s.restart(cp, r)
		}
	}
}

// owns reports whether r is the replica of a shard that this node owns, or serves for one that is still loading after a split.
func (s *Server) owns(r *replica) bool {
	for _, shard := range s.Catalog.Current().ShardsIn(r.kind, r.keys) {
		if s.Owns(r.kind, shard) && (shard.Keys == r.keys || s.standsIn(r, shard.Keys)) {
			return true
		}
	}
	return false
}

// standsIn reports whether the reads of a part of a replica's keys still come to it.
func (s *Server) standsIn(r *replica, part keys.Range) bool {
	return s.find(r.kind, part) == r && (s.Others == nil || !s.Others.Served(r.kind, part))
}

// hold returns a replica that covers some keys. If there is none, it makes one for their whole shards.
func (s *Server) hold(kind signal.Kind, span keys.Range) *replica {
	if r := s.find(kind, span); r != nil {
		return r
	}
	s.arranging.Lock()
	defer s.arranging.Unlock()
	if r := s.find(kind, span); r != nil {
		return r
	}
	cp := s.Catalog.Current()
	for _, shard := range cp.ShardsIn(kind, span) {
		span = span.Hull(shard.Keys)
	}
	r := s.newReplica(cp, kind, span)
	r.scanned = time.Now()
	s.start(r, nil)
	return r
}

// restart replaces a replica by a new one, which begins from the blocks of cp. s.arranging must be held.
func (s *Server) restart(cp *catalog.Checkpoint, old *replica) {
	s.Log.Info("the blocks have rows that this node never held, so it starts again from them", "signal", old.kind, "keys", old.keys)
	r := s.newReplica(cp, old.kind, old.keys)
	r.scanned = time.Now()
	r.waiting.Store(old.waiting.Load())
	r.placed = old.placed
	r.loadedIn.Store(old.loadedIn.Load())
	r.awaitedEpoch = old.awaitedEpoch
	if cp.Retention.Version == old.newest().cp.Retention.Version {
		r.doubtedEpoch = old.doubtedEpoch
	}
	s.start(r, old)
	s.remove(old)
}

// start lists a new replica, and starts all its goroutines. It first takes
// what it can from parent, which may be nil. s.arranging must be held.
func (s *Server) start(r, parent *replica) {
	s.list(r)
	s.run(r, parent)
}

func (s *Server) list(r *replica) { s.replicas.Store(new(append(slices.Clone(s.all()), r))) }

func (s *Server) run(r, parent *replica) {
	if s.life.Err() != nil {
		return
	}
	var inheritance []held
	if parent != nil {
		inheritance = parent.intact()
		r.inheritAskings(parent)
	}
	s.work.Go(func() { s.follow(r, inheritance) })
	s.work.Go(func() {
		s.warm(r)
		s.learn(r)
	})
	s.work.Go(func() { s.tidy(r) })
}

// remove drops a replica. The scans that have pinned it go on. s.arranging must be held.
func (s *Server) remove(r *replica) {
	s.replicas.Store(new(slices.DeleteFunc(slices.Clone(s.all()), func(o *replica) bool { return o == r })))
	r.drop()
}
