package shard

import (
	"time"

	"pail/internal/signal"
)

// keeper is a version that scans still use a while after a flush.
type keeper struct {
	*version
	bytes int64 // of the commits that have been flushed since
}

// overtakeScans ends the scans that keep the most flushed commits in a signal's tails, once those take more memory
// than it has left. Their queries start again. Otherwise one slow query could have every tenant's reads refused.
func (s *Server) overtakeScans() {
	var kept [signal.Kinds]int64
	var all [signal.Kinds][]keeper
	for _, r := range s.all() {
		keepers := r.keepers()
		if !r.hasRoom() {
			overtakeLargest(keepers)
		}
		kept[r.kind] += mostKept(keepers)
		all[r.kind] = append(all[r.kind], keepers...)
	}
	for kind := range signal.Kinds {
		if kept[kind] > s.memory.free(kind) {
			overtakeLargest(all[kind])
		}
	}
}

// overtakeLargest ends the scans that keep at least half as much as any. The others are not to blame.
func overtakeLargest(keepers []keeper) {
	most := mostKept(keepers)
	for _, k := range keepers {
		if k.bytes > 0 && 2*k.bytes >= most {
			k.overtake()
		}
	}
}

func mostKept(keepers []keeper) (bytes int64) {
	for _, k := range keepers {
		bytes = max(bytes, k.bytes)
	}
	return bytes
}

func (r *replica) keepers() (keepers []keeper) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.versions {
		if v.pins > 0 && v.low < r.current().low && time.Since(v.replaced) >= reviewEvery {
			keepers = append(keepers, keeper{v, r.commits.flushedSince(v)})
		}
	}
	return keepers
}

// flushedSince returns the size of the commits in the tail that are in the current blocks, but not in those of v.
func (c *commits) flushedSince(v *version) (bytes int64) {
	base := v.cp.Frontier(v.low)
	for _, l := range c.lanes {
		first := base.At(l.id).Next
		for seq, chunks := range l.chunks {
			if first <= seq && seq < l.base {
				bytes += sizeOf(chunks)
			}
		}
	}
	return bytes
}
