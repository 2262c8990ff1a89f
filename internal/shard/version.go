package shard

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// version is what one checkpoint says of a replica's keys.
type version struct {
	cp        *catalog.Checkpoint
	low, high uint64           // watermarks
	blocks    []*catalog.Block // the newest MaxTime first
	holes     segment.Holes    // in the blocks
	pins      int              // the scans that use it
	replaced  time.Time        // when it ceased to be the current one
	// held has the snapshots that it holds.
	held map[holdKey]*holding
	// beside has the blocks of the keys beside these that may have rows from before format 3.
	beside func() []*catalog.Block
	hidden sync.Map // the []signal.Hidden of each tenant that has deletions, and has been scanned
	// life ends when the scans must give way to new commits.
	life     context.Context
	overtake context.CancelFunc
}

func newVersion(cp *catalog.Checkpoint, kind signal.Kind, span keys.Range, blocks []*catalog.Block) *version {
	v := &version{cp: cp, blocks: blocks, holes: cp.Holes.Within(kind, span)}
	v.life, v.overtake = context.WithCancel(context.Background())
	v.low, v.high = cp.Watermarks(kind, span)
	v.beside = inheritedBeside(cp, kind, span)
	return v
}

// next returns the version of a later checkpoint. Most change none of the
// replica's blocks, which is seen without going through the whole catalog.
func (v *version) next(cp *catalog.Checkpoint, kind signal.Kind, span keys.Range) *version {
	for _, changes := range []iter.Seq[*catalog.Block]{cp.BlocksGoneSince(v.cp), v.cp.BlocksGoneSince(cp)} {
		for b := range changes {
			if b.Kind == kind && b.Keys.Overlaps(span) {
				return newVersion(cp, kind, span, cp.BlocksIn(kind, span))
			}
		}
	}
	return newVersion(cp, kind, span, v.blocks)
}

// deleted returns a tenant's signal.View.Deleted.
func (v *version) deleted(tenant string, kind signal.Kind) []signal.Hidden {
	if v.cp.Deletions.Newest(tenant, kind) == 0 {
		return nil
	}
	hidden, known := v.hidden.Load(tenant)
	if !known {
		hidden = v.cp.Hidden(tenant, kind, v.blocks)
		v.hidden.Store(tenant, hidden)
	}
	return hidden.([]signal.Hidden)
}

func (v *version) open(open func(block.Meta) signal.Block) []signal.Block {
	opened := make([]signal.Block, len(v.blocks))
	for i, b := range v.blocks {
		opened[i] = open(b.Meta)
	}
	return opened
}

// compacted reports whether a commit lies below the version's watermarks.
func (v *version) compacted(id commit.ID) bool {
	return v.cp.Frontier(v.low).Holds(id) || v.cp.Retired(id.Lane)
}

// current returns the newest version. r.mu must be held.
func (r *replica) current() *version { return r.versions[len(r.versions)-1] }

// newest is current for a caller without the lock.
func (r *replica) newest() *version {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current()
}

// adoption is what comes of offering a checkpoint to a replica.
type adoption uint8

const (
	adopted adoption = iota
	// deferred replicas stay on their own checkpoint until they have the commits that the new one has compacted.
	deferred
	// obsolete replicas cannot go on, and must start again from the blocks.
	obsolete
)

// adopt moves on to a newer checkpoint, if the tail can.
//
// The new blocks may have commits that the tail never saw. A plain tail skips them.
// One that caches compacted rows would then have a gap in its cache, and to start again it would
// have to load all of that anew. So it fetches them first, unless it has no room, or finds them swept, or has been waiting for this flush.
func (r *replica) adopt(cp *catalog.Checkpoint) adoption {
	old := r.newest()
	if cp.Generation <= old.cp.Generation {
		return adopted
	}
	next := old.next(cp, r.kind, r.keys)
	_, caches := r.tail.(signal.Warmer)

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case cp.Rebuilt != old.cp.Rebuilt:
		return obsolete
	case cp.Floor > old.low: // a lane has retired, and with it the record of which commits it had
		return obsolete
	case caches && cp.Retention.Lengthens(old.cp.Retention, r.kind): // the cache may have rows that the blocks have lost
		return obsolete
	case cp.Deletions.Lifted[r.kind] != old.cp.Deletions.Lifted[r.kind]: // the tail may have rows that were purged, and are hidden no more
		return obsolete
	case caches && old.low < min(next.low, r.doubtedEpoch):
		return obsolete
	case r.mendedBy(next):
		return obsolete
	case r.broken() != nil && next.low > old.low: // what broke it may be flushed
		return obsolete
	case caches && len(r.commits.missing(cp.Frontier(next.low), 1)) > 0:
		if r.hasRoom() && !r.waiting.Load() {
			return deferred
		}
		return obsolete
	}
	r.begin(next)
	return adopted
}

// begin makes v the current version. r.mu must be held.
func (r *replica) begin(v *version) {
	if len(r.versions) > 0 {
		r.current().replaced = time.Now()
	}
	// Only the oldest version, the pinned ones and the current one matter.
	if n := len(r.versions); n > 1 && r.versions[n-1].pins == 0 {
		r.versions = r.versions[:n-1]
	}
	r.versions = append(r.versions, v)
	r.commits.compact(v.cp, v.cp.Frontier(v.low))
	r.changed.Notify()
}

// trim lets go of the commits that every running scan can find in blocks.
func (r *replica) trim(ctx context.Context) {
	fate := r.release()
	if fate == nil {
		return
	}
	_ = r.changeTail(func() error { // a panic is not returned
		r.tail.Trim(ctx, fate)
		return nil
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range r.commits.forget(fate) {
		r.forgetHole(id)
	}
}

// release drops the old versions that no scan has pinned. If that moves
// the watermark, it returns what has become of each commit in the tail.
func (r *replica) release() func(signal.Ref) signal.Fate {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := r.versions[0]
	for len(r.versions) > 1 && r.versions[0].pins == 0 {
		r.versions = slices.Delete(r.versions, 0, 1)
	}
	v := r.versions[0]
	if v.low == was.low {
		r.commits.forgetRetired(v.cp)
		return nil
	}
	base := v.cp.Frontier(v.low)
	compacted := r.commits.below(func(l *lane) uint64 {
		if v.cp.Retired(l.id) {
			return l.base
		}
		return base.At(l.id).Next
	})
	possible := r.commits.below(func(l *lane) uint64 {
		if known, _ := v.cp.Lane(l.id); known.Closed {
			return known.Next
		}
		return math.MaxUint64
	})
	return func(ref signal.Ref) signal.Fate {
		switch {
		case compacted.has(ref):
			return signal.Compacted
		case possible.knows(ref) && !possible.has(ref):
			return signal.Void
		}
		return signal.Live
	}
}
