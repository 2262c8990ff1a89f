package shard

import (
	"time"

	"pail/internal/signal"
)

// overtakeScans ends the scans that keep flushed commits in a signal's tails, once those take more memory
// than it has left. Their queries start again. Otherwise one slow query could have every tenant's reads refused.
func (s *Server) overtakeScans() {
	var kept [signal.Kinds]int64
	outlived := map[*replica][]*version{}
	for _, r := range s.all() {
		versions, bytes := r.outlived()
		outlived[r] = versions
		kept[r.kind] += bytes
	}
	for r, versions := range outlived {
		if kept[r.kind] <= s.memory.free(r.kind) && r.hasRoom() {
			continue
		}
		for _, v := range versions {
			v.overtake()
		}
	}
}

// outlived returns the versions that scans still use a while after a flush, and the bytes of the commits that only they need.
func (r *replica) outlived() (versions []*version, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.versions {
		if v.pins > 0 && v.low < r.current().low && time.Since(v.replaced) >= reviewEvery {
			versions = append(versions, v)
		}
	}
	if len(versions) == 0 {
		return nil, 0
	}
	return versions, r.commits.flushedBytes()
}

// flushedBytes returns the size of the commits that are both in the tail and in blocks.
func (c *commits) flushedBytes() (bytes int64) {
	for _, l := range c.lanes {
		for seq, chunks := range l.chunks {
			if seq < l.base {
				bytes += sizeOf(chunks)
			}
		}
	}
	return bytes
}
