package shard

import (
	"bytes"
	"slices"

	"pail/internal/signal"
	"pail/internal/store/commit"
)

const (
	// Excerpts may take one part in excerptsPart of the tails' memory.
	excerptsPart = 32
	// They may take one in leastExcerptsPart even if a large commit has taken the tails past their limit.
	leastExcerptsPart = 8 * excerptsPart
	// maxExcerpts bounds those of one replica, since each scan goes through them.
	maxExcerpts = 4096
)

// excerpt is what a full tail has taken of a commit: the chunks of the tenants that write little. So their
// reads go on while another's flood waits in the bucket. To everything else the commit is still missing.
//
// The rest of the commit may follow under other Refs. Each chunk is under one of them.
type excerpt struct {
	chunks []signal.Chunk
	// begun is what the tail took before this very commit had filled it. It is no part of the excerpts' memory.
	begun    []signal.Chunk
	withheld []string // the tenants of which it lacks some chunks
}

// excerpts is the books of a tail's excerpts. The replica's lock guards it.
type excerpts struct {
	byCommit          map[commit.ID]*excerpt
	byTenant          map[string]int64
	bytes, begunBytes int64
}

// serves reports whether there is an excerpt of a commit with all that it has for a tenant.
func (e *excerpts) serves(id commit.ID, tenant string) bool {
	x := e.byCommit[id]
	return x != nil && !slices.Contains(x.withheld, tenant)
}

// choose makes an excerpt of some chunks. A tenant may have as much in excerpts as it leaves free.
func (e *excerpts) choose(chunks []signal.Chunk, free int64) *excerpt {
	sizes := map[string]int64{}
	for _, c := range chunks {
		sizes[c.Tenant] += int64(len(c.Data)) + overhead
	}
	x := new(excerpt)
	taken := map[string]bool{}
	for _, c := range chunks {
		if _, decided := taken[c.Tenant]; !decided {
			size := sizes[c.Tenant]
			taken[c.Tenant] = e.byTenant[c.Tenant]+size <= free-size
			if taken[c.Tenant] {
				free -= size
			} else {
				x.withheld = append(x.withheld, c.Tenant)
			}
		}
		if taken[c.Tenant] {
			x.chunks = append(x.chunks, c)
		}
	}
	return x
}

// split returns the chunks that a commit's excerpt has, if there is one, and the rest of them.
func (e *excerpts) split(id commit.ID, chunks []signal.Chunk) (had, rest []signal.Chunk) {
	x := e.byCommit[id]
	if x == nil {
		return nil, chunks
	}
	lacks := func(c signal.Chunk) bool { return slices.Contains(x.withheld, c.Tenant) }
	begun := slices.DeleteFunc(slices.Clone(x.begun), func(c signal.Chunk) bool { return !lacks(c) })
	for _, c := range chunks {
		switch {
		case !lacks(c):
		case len(begun) > 0 && begun[0].Tenant == c.Tenant && bytes.Equal(begun[0].Data, c.Data):
			begun = begun[1:]
		default:
			rest = append(rest, c)
		}
	}
	return slices.Concat(x.begun, x.chunks), rest
}

// keep notes an excerpt, which goes on from any that the commit has.
func (e *excerpts) keep(id commit.ID, x *excerpt) {
	if earlier := e.byCommit[id]; e.remove(id) {
		x.chunks = slices.Concat(earlier.chunks, x.chunks)
		x.begun = slices.Concat(earlier.begun, x.begun)
	}
	if e.byCommit == nil {
		e.byCommit = map[commit.ID]*excerpt{}
		e.byTenant = map[string]int64{}
	}
	e.byCommit[id] = x
	e.count(x, 1)
}

// remove reports whether there was an excerpt of a commit.
func (e *excerpts) remove(id commit.ID) bool {
	x := e.byCommit[id]
	if x == nil {
		return false
	}
	delete(e.byCommit, id)
	e.count(x, -1)
	return true
}

func (e *excerpts) count(x *excerpt, sign int64) {
	e.bytes += sign * sizeOf(x.chunks)
	e.begunBytes += sign * (sizeOf(x.begun) - overhead)
	for _, c := range x.chunks {
		e.byTenant[c.Tenant] += sign * (int64(len(c.Data)) + overhead)
		if e.byTenant[c.Tenant] == 0 {
			delete(e.byTenant, c.Tenant)
		}
	}
}

// freeForExcerpts returns how many bytes of chunks a new excerpt may have.
func (m *memory) freeForExcerpts() int64 {
	taken := m.excerpted.Load()
	return max(min(m.limit/excerptsPart-taken, m.limit-m.total()), m.limit/leastExcerptsPart-taken) - overhead
}

// mayExcerpt reports whether the replica has room for an excerpt of a commit, and has none yet. r.mu must be held.
func (r *replica) mayExcerpt(id commit.ID) bool {
	all := r.commits.excerpts.byCommit
	return all[id] == nil && len(all) < maxExcerpts && r.memory.freeForExcerpts() > 0
}

// wants reports whether the replica lacks a commit, and has room for it or for an excerpt.
func (r *replica) wants(id commit.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.commits.lane(id.Lane).has(id.Seq) && (r.hasRoom() || r.mayExcerpt(id))
}

// withholds reports whether the replica lacks a commit, and has no room for more of it.
func (r *replica) withholds(id commit.ID, tenant string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.commits.serves(id, tenant) && !r.hasRoom() && !r.mayExcerpt(id)
}
