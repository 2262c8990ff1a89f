package shard

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// State says what a replica is good for. In every state it answers the scans whose snapshots it can cover.
type State uint8

// The states. Server.follow alone moves a replica between them.
const (
	// Loading replicas are slow to answer. They lack commits, or have yet to warm their cache.
	Loading State = iota
	// Serving replicas follow the commits as they come.
	Serving
	// Draining replicas do too, but this node does not own them. They are dropped once no scans come.
	Draining
)

func (s State) String() string { return [...]string{"loading", "serving", "draining"}[s] }

// replica is this node's copy of one range of one signal: a checkpoint's blocks,
// and a tail with the commits after that checkpoint's watermark.
//
// Three goroutines look after it until it is dropped. Server.follow fetches the
// commits that it lacks, Server.warm loads its cache, and Server.tidy frees its memory.
type replica struct {
	kind   signal.Kind
	keys   keys.Range
	tail   signal.Tail
	memory *memory
	// placed means that it was made because this node owned the shard, and not for a scan.
	placed bool
	// loadedIn is the epoch that was newest when this node first had all of the keys' tail.
	loadedIn atomic.Uint64
	// firstBacklog is the epochs that were not in blocks when it was made. It is outrun, for good,
	// once it has lost much more ground. Only Server.Run uses that.
	firstBacklog uint64
	outrun       bool
	// awaitedEpoch is how far flushes must come, at most, before a waiting replica fetches what it lacks.
	awaitedEpoch uint64
	// doubtedEpoch is the last whose commits a repair may have changed after some replicas had read them.
	// Their flush may have other rows than this tail.
	doubtedEpoch uint64
	// taught means that the replica which it was split from has told it what to cache, and answers meanwhile.
	taught bool

	life context.Context // ends when it is dropped
	stop context.CancelFunc

	state   atomic.Uint32
	waiting atomic.Bool   // it is new, and leaves what it has missed to the next flush
	swamped atomic.Bool   // it is new, and loads nothing even for a scan until a long backlog has been flushed
	starved atomic.Bool   // its last fill ran out of room, and the next has not ended
	loaded  chan struct{} // closed once the tail has first caught up with the store
	turns   lock          // see turn
	warmed  chan struct{} // closed once the cache is loaded, or given up
	lagging alarm         // wakes follow
	untidy  alarm         // wakes tidy
	changed round.Broadcast
	bug     atomic.Pointer[error] // that broke the tail

	adding lock // held across Tail.Add
	queue  lock // taken before adding by the commits that fill gaps, so that a new commit waits for one of them at most

	cpu, choreCPU   atomic.Int64 // in nanoseconds
	scans, refusals atomic.Int64 // since the last report
	bytes           atomic.Int64 // of the chunks and the tail, as last counted

	mu        sync.Mutex
	versions  []*version // oldest first: the tail is trimmed to the oldest, and the newest is current
	commits   commits
	holes     segment.Holes // of the tail's commits; replaced, never changed
	unflushed int64         // the bytes of the chunks, as last counted
	excerpted int64         // the part of that in excerpts
	scanned   time.Time
	usage     usage
}

func (s *Server) newReplica(cp *catalog.Checkpoint, kind signal.Kind, span keys.Range) *replica {
	r := &replica{
		kind: kind, keys: span, memory: &s.memory,
		loaded: make(chan struct{}), warmed: make(chan struct{}),
		lagging: make(alarm, 1), untidy: make(alarm, 1), adding: make(lock, 1), queue: make(lock, 1), turns: make(lock, 1),
		usage: usage{born: time.Now(), sampled: time.Now()},
	}
	r.life, r.stop = context.WithCancel(s.life)
	v := newVersion(cp, kind, span, cp.BlocksIn(kind, span))
	r.swamped.Store(kind != signal.Metrics && s.isSwamped(v))
	r.firstBacklog = cp.Epoch - v.low
	r.awaitedEpoch = max(cp.Epoch, v.low+1)
	if cp.LossSince(v.low) {
		r.doubtedEpoch = cp.Epoch
	}
	r.tail = s.Signals[kind].NewTail(span, v.open(s.Blocks.Open))
	r.begin(v)
	return r
}

// State returns the replica's state.
func (r *replica) State() State { return State(r.state.Load()) }

func (r *replica) hasLoaded() bool { return isClosed(r.loaded) }

func (r *replica) dropped() bool { return r.life.Err() != nil }

func (r *replica) drop() {
	r.stop()
	r.changed.Notify()
	r.recount()
}

func (r *replica) idleFor() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.scanned)
}

func (r *replica) lacks(id commit.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.commits.lane(id.Lane).has(id.Seq)
}

// untilItHas returns a channel that is closed when a commit's lane has grown, or nil if the replica has the commit.
func (r *replica) untilItHas(id commit.ID) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.commits.lane(id.Lane); !l.has(id.Seq) {
		return l.grown.Next()
	}
	return nil
}

// missing returns up to limit commits of f that the replica lacks.
func (r *replica) missing(f commit.Frontier, limit int) []commit.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.commits.missing(f, limit)
}

// add gives the tail one commit, or as much of it as there is room for. chunks must include all in its range.
func (r *replica) add(p sched.Priority, id commit.ID, chunks []signal.Chunk) error {
	ctx, task := sched.Start(r.life, p, "")
	defer task.End()
	if r.hasLoaded() { // what loading costs says nothing of the shard
		task.Meter(&r.cpu)
	}
	// Fresh rows wait for the lock first, or they would keep idle a core that a read could have.
	// Others wait for their core first, or fresh rows would wait for it too.
	if p != sched.Fresh && sched.Yield(ctx) != nil {
		return nil // it is dropped, and needs nothing more
	}
	r.adding.take()
	defer r.adding.release()
	if p == sched.Fresh && sched.Yield(ctx) != nil {
		return nil
	}

	r.mu.Lock()
	l := r.commits.lane(id.Lane)
	full := !r.hasRoom() // others may have filled it while this waited
	if l.has(id.Seq) || full && !r.mayExcerpt(id) {
		r.mu.Unlock()
		return nil
	}
	had, rest := r.commits.excerpts.split(id, within(chunks, r.keys))
	ref := r.commits.reserve(l)
	r.mu.Unlock()

	var begun []signal.Chunk
	var err error
	if !full {
		begun, err = r.takeWhatFits(ref, rest)
		rest = rest[len(begun):]
	}
	var part *excerpt
	if err == nil && (full || len(rest) > 0) {
		r.mu.Lock()
		part = r.commits.excerpts.choose(rest, r.memory.freeForExcerpts())
		r.mu.Unlock()
		part.begun = begun
		err = r.take(ref, part.chunks)
	}

	r.mu.Lock()
	r.commits.name(l, id.Seq) // even after an error, since the tail may have taken some rows
	r.commits.taking = 0
	switch {
	case err != nil:
	case part != nil:
		r.commits.excerpts.keep(id, part)
		l.grown.Notify()
	default:
		r.commits.keep(l, id.Seq, append(begun, had...))
	}
	r.mu.Unlock()
	r.recount()
	if err != nil {
		return commit.Damage(id.Key(), fmt.Errorf("it names unreadable %s: %w", r.kind, err))
	}
	return nil
}

// takeWhatFits gives the tail some chunks until the signal's memory is gone, and returns those that it has given.
// Only the tail can tell what they cost, and only afterwards. So it gets them in pieces that are small beside what is free.
func (r *replica) takeWhatFits(ref signal.Ref, chunks []signal.Chunk) ([]signal.Chunk, error) {
	for taken := 0; ; {
		piece := firstPiece(chunks[taken:], r.memory.free(r.kind)/mostGrowth)
		taken += len(piece)
		if err := r.take(ref, piece); err != nil || taken == len(chunks) {
			return chunks[:taken], err
		}
		r.mu.Lock()
		r.commits.taking += sizeOf(piece)
		r.mu.Unlock()
		r.recount()
		if r.memory.free(r.kind) <= 0 {
			return slices.Clone(chunks[:taken]), nil // the others would keep the buffer in which they came
		}
	}
}

// firstPiece returns the first chunks that fit in some bytes, and at least one.
func firstPiece(chunks []signal.Chunk, bytes int64) []signal.Chunk {
	for i, c := range chunks {
		if bytes -= int64(len(c.Data)) + overhead; bytes < 0 {
			return chunks[:max(i, 1)]
		}
	}
	return chunks
}

// take gives the tail some chunks, in memory of their own.
func (r *replica) take(ref signal.Ref, chunks []signal.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	detach(chunks)
	return r.changeTail(func() error { return r.tail.Add(ref, chunks) })
}

// within returns the chunks that may have rows of some keys.
func within(chunks []signal.Chunk, span keys.Range) []signal.Chunk {
	found := make([]signal.Chunk, 0, 64)
	for _, c := range chunks {
		if c.Keys.Overlaps(span) {
			found = append(found, c)
		}
	}
	return append([]signal.Chunk(nil), found...) // it is kept, so it has no room to spare
}

// detach gives some chunks memory of their own. The buffer in which they came may only be lent.
// It has those of other replicas too, and would stay alive, uncounted, until the last was flushed.
func detach(chunks []signal.Chunk) {
	parts := make([][]byte, 0, 64)
	for _, c := range chunks {
		parts = append(parts, c.Data)
	}
	buffer := bytes.Join(parts, nil) // which, unlike make, does not clear it first
	for i, c := range chunks {
		chunks[i].Data, buffer = slices.Clip(buffer[:len(c.Data)]), buffer[len(c.Data):]
	}
}

// changeTail runs something that changes the tail.
//
// A change that panics may leave the tail in any state, so the tail is then broken:
// it is changed no more, and every scan of it fails. The replica goes on collecting
// chunks, so that they can still be flushed, and after a flush it starts again with a new tail.
func (r *replica) changeTail(change func() error) error {
	if r.broken() != nil {
		return nil
	}
	err := round.Try(change)
	if refusal.Of(err) != refusal.Bug {
		return err
	}
	err = fmt.Errorf("the tail of %s %s cannot be read until it is flushed: %w", r.kind, r.keys, err)
	r.bug.Store(&err)
	return nil
}

// broken returns why the tail cannot be trusted, or nil.
func (r *replica) broken() error {
	if err := r.bug.Load(); err != nil {
		return *err
	}
	return nil
}

// lock is a mutex for what may be held while waiting for a core.
type lock chan struct{}

func (l lock) take()    { l <- struct{}{} }
func (l lock) release() { <-l }

// alarm wakes one goroutine, now or when it next waits.
type alarm chan struct{}

func (a alarm) ring() {
	select {
	case a <- struct{}{}:
	default:
	}
}

// wait reports whether the alarm rang before ctx ended.
func (a alarm) wait(ctx context.Context) bool {
	select {
	case <-a:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
