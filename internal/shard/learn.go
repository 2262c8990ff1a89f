package shard

import (
	"context"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// Some tails cache their older rows only of what scans have asked for. Reads may come to any replica at any moment, so each
// also caches what the others were asked for: from before it serves, and again after each flush.

// maxExtendPause bounds the growing pause after a failure to load older rows.
const maxExtendPause = time.Minute

// Askings returns what this node's replica of some keys has been asked for, if it has one that knows.
func (s *Server) Askings(kind signal.Kind, span keys.Range) []byte {
	if r := s.find(kind, span); r != nil {
		if l, ok := r.tail.(signal.Learner); ok {
			return l.Askings()
		}
	}
	return nil
}

// inheritAskings tells a new replica what the one was asked for that it replaces, or was split from.
func (r *replica) inheritAskings(parent *replica) {
	if l, ok := r.tail.(signal.Learner); ok {
		askings := parent.tail.(signal.Learner).Askings()
		l.Learn(askings)
		r.taught = len(askings) > 0 && parent.State() != Loading && parent.keys != r.keys
	}
}

// learnFromOthers reports whether they had anything to tell.
func (s *Server) learnFromOthers(r *replica, l signal.Learner) (taught bool) {
	if s.Others == nil {
		return false
	}
	for _, askings := range s.Others.Askings(r.life, r.kind, r.keys) {
		l.Learn(askings)
		taught = taught || len(askings) > 0
	}
	return taught
}

// matchOthers makes a new replica as quick as those that answer meanwhile. One that reads are waiting for has nobody to learn from.
func (s *Server) matchOthers(r *replica) {
	if l, ok := r.tail.(signal.Learner); ok && (s.learnFromOthers(r, l) || r.taught) {
		s.extend(r, l)
	}
}

// learn loads the older rows that are wanted, until the replica is dropped.
func (s *Server) learn(r *replica) {
	l, ok := r.tail.(signal.Learner)
	if !ok {
		return
	}
	watermark := r.newest().low
	for pause := reviewEvery; ; {
		select {
		case <-l.Wanted():
		case <-r.life.Done():
			return
		}
		if low := r.newest().low; low != watermark {
			watermark = low
			s.learnFromOthers(r, l)
		}
		if s.extend(r, l) {
			pause = reviewEvery
		} else if round.Sleep(r.life, pause) {
			pause = min(2*pause, maxExtendPause)
		}
	}
}

// extend reports whether it has succeeded.
func (s *Server) extend(r *replica, l signal.Learner) bool {
	defer s.logSlow("loaded the older rows that were asked for", r, time.Now())
	defer r.recount()
	ctx, task := sched.Start(bucket.WithLimit(r.life, bucket.JobLimit), sched.LongRead, "") // scans wait for it until it fails
	defer task.End()
	err := r.whileMemoryLasts(ctx, func(ctx context.Context) error {
		return l.Extend(ctx, func() []signal.Block { return r.oldest().open(s.Blocks.Open) })
	})
	if err != nil && !r.dropped() {
		s.Log.Warn("cannot load recent blocks", "signal", r.kind, "keys", r.keys, "err", err)
	}
	return err == nil
}

// oldest returns the version whose blocks are the newest that are inside every scan's snapshot.
func (r *replica) oldest() *version {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.versions[0]
}

// learns reports whether the tail may load blocks at any time.
func (r *replica) learns() bool {
	_, ok := r.tail.(signal.Learner)
	return ok
}

// deletedFor returns a scan's signal.View.Deleted. The blocks of an older version may yet be
// loaded into the cache, with rows that this one's have been purged of.
func (r *replica) deletedFor(v *version, tenant string) []signal.Hidden {
	deleted := v.deleted(tenant, r.kind)
	if len(deleted) == 0 || !r.learns() || !r.hadOtherBlocks(v) {
		return deleted
	}
	deleted = slices.Clone(deleted)
	for i := range deleted {
		deleted[i].InBlocks = true
	}
	return deleted
}

// hadOtherBlocks reports whether any version before a pinned one has.
func (r *replica) hadOtherBlocks(v *version) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	older := r.versions[:max(slices.Index(r.versions, v), 0)]
	return slices.ContainsFunc(older, func(o *version) bool { return !slices.Equal(o.blocks, v.blocks) })
}
