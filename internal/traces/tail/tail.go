// Package tail keeps a shard's recent spans in memory, until a block has them.
//
// Add indexes a commit's chunks from their heads, and decompresses nothing. A scan takes the commits that are Visible
// in its snapshot, and asks Candidates which of their chunks it must read. Trim drops the commits that are compacted or void.
//
// A Commit never changes once it is added, so a scan reads it without a lock, even after Trim has dropped it.
package tail

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
)

// maxScratchEntries bounds what Add keeps for its next call, which Bytes does not count.
const maxScratchEntries = 4096

// Tail keeps chunks as they came, and beside them one small entry for each run.
// Its only index is that list: a minute of a busy shard is some 50,000 entries,
// which a scan passes over faster than Add could keep a map of them.
type Tail struct {
	hasher *keys.Hasher
	keys   keys.Range
	bytes  atomic.Int64

	// trimming is held by Trim, and shared by scans while they ask what is visible.
	trimming sync.RWMutex
	mu       sync.Mutex
	commits  []*Commit // only appended to, or replaced

	// Only Add uses these.
	head    chunk.Reader
	entries []entry
}

// New returns an empty tail, for the traces whose keys lie in r.
func New(hasher *keys.Hasher, r keys.Range) *Tail { return &Tail{hasher: hasher, keys: r} }

// Commit never changes once it is in a tail.
type Commit struct {
	ref      signal.Ref
	newest   int64 // of its entries
	services marks
	keys     marks
	chunks   []tailChunk
	entries  []entry
}

// marks has a bit for each of some hashes. Where shards are many, a commit has a hundred
// entries for each, and these spare a scan the wait for most commits' entries to come from memory.
type marks [16]uint64

func (m *marks) add(hash uint64) { m[hash/64%16] |= 1 << (hash % 64) }

func (m *marks) has(hash uint64) bool { return m[hash/64%16]&(1<<(hash%64)) != 0 }

// Picker chooses entries of a tail. It asks entry only of the commits that pass.
type Picker struct {
	commit func(*Commit) bool
	entry  func(*entry) bool
}

// PickService chooses the entries that may be of a service, or all for none.
func PickService(service string) Picker {
	hash := serviceHash([]byte(service))
	return Picker{
		commit: func(c *Commit) bool { return service == "" || c.services.has(uint64(hash)) },
		entry:  func(e *entry) bool { return service == "" || e.service == hash },
	}
}

// Unless returns a picker that also passes over the commits whose newest start, in milliseconds, is too old.
func (p Picker) Unless(tooOld func(newest int64) bool) Picker {
	return Picker{func(c *Commit) bool { return !tooOld(c.newest) && p.commit(c) }, p.entry}
}

// PickKeys chooses the entries that have one of some sorted keys.
func PickKeys(sorted []uint64) Picker {
	const few = 32
	var sieve [64]uint64 // of the keys' low bits, which spares nearly every entry a search
	for _, key := range sorted {
		sieve[key/64%64] |= 1 << (key % 64)
	}
	return Picker{
		commit: func(c *Commit) bool { return len(sorted) > few || slices.ContainsFunc(sorted, c.keys.has) },
		entry: func(e *entry) bool {
			if sieve[e.key/64%64]&(1<<(e.key%64)) == 0 {
				return false
			}
			_, found := slices.BinarySearch(sorted, e.key)
			return found
		},
	}
}

type tailChunk struct {
	tenant string
	data   []byte
}

// entry stands for one run of one of a commit's chunks.
type entry struct {
	key     uint64
	newest  int64
	service uint32 // a hash
	chunk   uint32
}

func serviceHash(service []byte) uint32 { return uint32(xxh3.Hash(service)) }

func (c *Commit) size() int64 {
	return int64(unsafe.Sizeof(*c)) + int64(cap(c.chunks))*int64(unsafe.Sizeof(tailChunk{})) + int64(cap(c.entries))*int64(unsafe.Sizeof(entry{}))
}

// Add implements signal.Tail.
func (t *Tail) Add(ref signal.Ref, chunks []signal.Chunk) error {
	c := &Commit{ref: ref, chunks: make([]tailChunk, len(chunks))}
	t.entries = t.entries[:0]
	for i, from := range chunks {
		if err := t.head.ReadHead(from.Data); err != nil {
			return err
		}
		c.chunks[i] = tailChunk{from.Tenant, from.Data}
		seed := t.hasher.Seed(from.Tenant)
		for j := range t.head.Runs {
			run := &t.head.Runs[j]
			if key := run.Trace.Key(seed); t.keys.Contains(key) {
				t.entries = append(t.entries, entry{key, run.Newest, serviceHash(run.Service), uint32(i)})
			}
		}
		t.head.Forget() // or it would keep the chunk in memory after Trim
	}
	if len(t.entries) == 0 {
		return nil
	}
	c.entries = slices.Clone(t.entries)
	for _, e := range c.entries {
		c.services.add(uint64(e.service))
		c.keys.add(e.key)
		c.newest = max(c.newest, e.newest)
	}
	if cap(t.entries) > maxScratchEntries {
		t.entries = nil
		t.head = chunk.Reader{}
	}
	t.bytes.Add(c.size())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.commits = append(t.commits, c)
	return nil
}

func (t *Tail) all() []*Commit {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.commits
}

// Trim implements signal.Tail.
func (t *Tail) Trim(_ context.Context, fate func(signal.Ref) signal.Fate) {
	t.trimming.Lock()
	defer t.trimming.Unlock()
	var kept []*Commit
	before := t.all()
	for _, c := range before {
		if fate(c.ref) != signal.Live {
			t.bytes.Add(-c.size())
		} else {
			kept = append(kept, c)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.commits = append(kept, t.commits[len(before):]...)
}

// Bytes implements signal.Tail.
func (t *Tail) Bytes() int64 { return t.bytes.Load() }

// Visible returns the commits that are inside a view's snapshot.
func (t *Tail) Visible(v signal.View) []*Commit {
	t.trimming.RLock()
	defer t.trimming.RUnlock()
	return slices.DeleteFunc(slices.Clone(t.all()), func(c *Commit) bool { return !v.Visible(c.ref) })
}

// Candidate is a chunk of the tail that may hold wanted spans, the newest of them at most this new.
type Candidate struct {
	Data   []byte
	Newest int64
}

// Candidates returns the chunks of some commits that have a wanted run of the view in a window.
func Candidates(commits []*Commit, v *signal.View, w span.Window, wanted Picker) (chunks []Candidate) {
	first, last := w.Millis()
	for _, c := range commits {
		if c.newest < first || !wanted.commit(c) {
			continue
		}
		previous := -1
		for i := range c.entries {
			e := &c.entries[i]
			if !wanted.entry(e) || !w.Meets(e.newest) || !v.Keys.Contains(e.key) || c.chunks[e.chunk].tenant != v.Tenant {
				continue
			}
			if int(e.chunk) != previous {
				chunks, previous = append(chunks, Candidate{Data: c.chunks[e.chunk].data}), int(e.chunk)
			}
			chunk := &chunks[len(chunks)-1]
			chunk.Newest = max(chunk.Newest, min(e.newest, last))
		}
	}
	return chunks
}
