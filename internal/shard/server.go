// Package shard serves ranges of keys at a snapshot. For each range it holds
// the tail in memory, with every lane's commits, and reads blocks for the rest.
//
// The bucket alone is enough for that. Rows that other nodes bring
// only spare it the requests and the wait.
package shard

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	tick = 100 * time.Millisecond
	// keepUnowned is how long a range that this node does not own outlives its last scan.
	keepUnowned = 10 * time.Second
	tidyEvery   = 2 * tick
	shedEvery   = 5 * time.Second
	longLoad    = 15 * time.Second
	// overtakenFor is how long a replica may lack commits that are compacted. It is less than the sweeper's grace.
	overtakenFor = 15 * time.Second
)

// Config is what a Server needs.
type Config struct {
	Client  *bucket.Client
	Catalog *catalog.Catalog
	Signals signal.Set
	Blocks  *block.Cache
	// Owns reports whether this node should hold a shard.
	Owns func(signal.Kind, catalog.Shard) bool
	// Fetch, which may be nil, has another node read a commit, as it may be doing for others too.
	Fetch func(ctx context.Context, id commit.ID, want segment.Ranges) (segment.Slice, error)
	// TailBytes bounds the memory of all tails.
	TailBytes  int64
	Log        *slog.Logger
	Registerer prometheus.Registerer
}

// Server holds this node's ranges.
type Server struct {
	Config
	life    context.Context
	fetcher fetcher
	work    sync.WaitGroup

	arranging sync.Mutex // held while replicas are made, replaced or dropped
	replicas  atomic.Pointer[[]*replica]
	used      atomic.Int64 // by the tails
	lastFull  atomic.Int64 // when they last had no room, in Unix nanoseconds
	proven    atomic.Bool
	// loadingFor is how many times in a row tidy has found some range loading.
	loadingFor atomic.Int64

	mu    sync.Mutex
	known catalog.Snapshot
	// heard is still to be joined to known. Joining copies every lane's position,
	// which is too much to do for each message of each writer.
	heard []commit.Position
	// The newest checkpoint may name commits that are still on their way to their owners, so known takes in the previous one.
	newest, previous *catalog.Checkpoint
}

// NewServer returns a Server that works while Run runs, which must be given life.
func NewServer(life context.Context, cfg Config) *Server {
	s := &Server{Config: cfg, life: life}
	s.replicas.Store(new([]*replica))
	metrics := promauto.With(cfg.Registerer)
	s.initFetcher(metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_tail_bytes", Help: "Memory held by tails and hot metrics."},
		func() float64 { return float64(s.used.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_block_cache_bytes", Help: "Memory held by the cache of blocks."},
		func() float64 { return float64(s.Blocks.Bytes()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_tail_commits_behind", Help: "Known commits that the tail furthest behind lacks, up to 10,000."},
		func() float64 { return float64(s.behind(10_000)) })
	s.arrange()
	return s
}

// behind returns the most known commits, up to limit, that any replica lacks.
func (s *Server) behind(limit int) (most int) {
	known := s.Known().Frontier
	for _, h := range s.all() {
		h.mu.Lock()
		most = max(most, len(h.missing(known, limit)))
		h.mu.Unlock()
	}
	return most
}

func (s *Server) all() []*replica { return *s.replicas.Load() }

// Known returns the commits that this node has heard of, and that their owners should have by now.
func (s *Server) Known() catalog.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.joined()
}

// joined is Known with s.mu held.
func (s *Server) joined() catalog.Snapshot {
	s.known.Frontier, s.heard = s.known.Frontier.Join(commit.NewFrontier(s.heard...)), s.heard[:0]
	return s.known
}

// Learn adds to Known. Those that a replica lacks will be fetched.
func (s *Server) Learn(more catalog.Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if more.Epoch == 0 && more.Floor == 0 && len(more.Frontier) < len(s.known.Frontier)/2 {
		s.heard = append(s.heard, more.Frontier...)
	} else {
		s.known = s.known.Join(more)
	}
}

// Proven is Learn for a snapshot that holds all that was acknowledged before
// this node started. Until the first, no range counts as caught up.
func (s *Server) Proven(proof catalog.Snapshot) {
	s.Learn(proof)
	s.proven.Store(true)
}

// CaughtUp reports whether every range that this node owns has caught up with the
// store, or has no room to. One shard's backlog must not keep the node from serving the others.
func (s *Server) CaughtUp() bool {
	cp := s.Catalog.Current()
	for kind := range signal.Kinds {
		for _, shard := range cp.Shards[kind] {
			if h := s.find(kind, shard.Keys); s.Owns(kind, shard) && (h == nil || !h.caughtUp.Load() && !s.full(h)) {
				return false
			}
		}
	}
	return true
}

// Loading reports whether some range has yet to catch up for the first time, and should soon.
// If the node has been loading for long, it is the writes that leave it no time.
func (s *Server) Loading() bool {
	return s.loading() && time.Duration(s.loadingFor.Load())*tidyEvery < longLoad
}

func (s *Server) loading() bool {
	return slices.ContainsFunc(s.all(), func(h *replica) bool { return !h.loaded.Load() })
}

// Run follows the catalog until ctx ends.
func (s *Server) Run(ctx context.Context) {
	defer s.work.Wait()
	s.work.Go(func() { s.tidy(ctx) })
	for changed := s.Catalog.Changed(); ; changed = s.Catalog.Changed() {
		if s.arrange(); !round.Wait(ctx, changed, time.Second) {
			return
		}
	}
}

// forgetGone drops from the cache the blocks that have gone since a checkpoint, and returns the current one.
func (s *Server) forgetGone(since *catalog.Checkpoint) *catalog.Checkpoint {
	cp := s.Catalog.Current()
	gone := map[block.ID]bool{}
	for b := range cp.BlocksGoneSince(since) {
		gone[b.ID] = true
	}
	s.Blocks.Forget(gone)
	return cp
}

// tidy trims the tails, and keeps their memory within bounds.
func (s *Server) tidy(ctx context.Context) {
	var shed time.Time
	seen := s.Catalog.Current()
	for round.Sleep(ctx, tidyEvery) {
		seen = s.forgetGone(seen)
		if s.loadingFor.Add(1); !s.loading() {
			s.loadingFor.Store(0)
		}
		var used int64
		for _, h := range s.all() {
			h.trim()
			bytes := h.chunkBytes.Load() + h.tail.Bytes()
			h.bytes.Store(bytes)
			used += bytes
		}
		s.used.Store(used)
		if used > s.TailBytes/8*7 && time.Since(shed) > shedEvery {
			shed = time.Now()
			s.Log.Warn("memory is short, so cached rows are dropped: add query nodes or memory", "used", used, "limit", s.TailBytes)
			for _, h := range s.all() {
				if w, ok := h.tail.(signal.Warmer); ok {
					_ = h.changeTail(func() error { // a panic is not returned
						w.Shed(ctx)
						return nil
					})
				}
			}
		}
	}
}

// arrange brings the replicas into line with the current checkpoint.
//
// A replica that compaction has just passed stays on its own checkpoint for a
// while, since the commits that it lacks are on their way, or not swept yet. To
// start again it would have to load all its series and cached rows anew, just
// when it is short of time.
func (s *Server) arrange() { s.arrangeWithin(overtakenFor) }

// rearrange is arrange for when an old checkpoint has proved useless.
func (s *Server) rearrange() { s.arrangeWithin(0) }

func (s *Server) arrangeWithin(timeout time.Duration) {
	if s.Short() {
		timeout = 0
	}
	s.arranging.Lock()
	defer s.arranging.Unlock()
	cp := s.Catalog.Current()
	s.mu.Lock()
	if cp != s.newest {
		s.previous = cmp.Or(s.newest, cp)
		s.newest = cp
	}
	s.known = s.previous.Tidy(s.joined())
	s.mu.Unlock()
	for _, h := range s.all() {
		if !s.needs(cp, h) {
			s.replace(h, nil)
		} else if !h.adopt(cp, timeout) {
			s.Log.Info("the blocks have rows that this node never held, so it starts again from them", "signal", h.kind, "keys", h.keys)
			s.replace(h, s.newReplica(cp, h.kind, h.keys))
		}
	}
	for kind := range signal.Kinds {
		for _, shard := range cp.Shards[kind] {
			exact := func(h *replica) bool { return h.kind == kind && h.keys == shard.Keys }
			if s.Owns(kind, shard) && !slices.ContainsFunc(s.all(), exact) {
				h := s.newReplica(cp, kind, shard.Keys)
				h.owned.Store(true)
				s.replace(nil, h)
			}
		}
	}
}

// needs reports whether h is owned, or has no successor yet, or is in use.
func (s *Server) needs(cp *catalog.Checkpoint, h *replica) bool {
	for _, shard := range cp.ShardsIn(h.kind, h.keys) {
		if s.Owns(h.kind, shard) && (shard.Keys == h.keys || s.find(h.kind, shard.Keys) == h) {
			h.owned.Store(true)
			return true
		}
	}
	if h.owned.Load() && !h.loaded.Load() {
		return false // it was handed on before it was of any use
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.lastUsed) < keepUnowned
}

// replace swaps one replica for another. Either may be nil. s.arranging must be held.
func (s *Server) replace(old, made *replica) {
	all := slices.DeleteFunc(slices.Clone(s.all()), func(h *replica) bool { return h == old })
	if made != nil {
		all = append(all, made)
	}
	from := old
	if made != nil && old == nil {
		from = s.find(made.kind, made.keys)
	}
	s.replicas.Store(&all)
	if made != nil {
		ctx, stop := context.WithCancel(s.life)
		made.stop = stop
		go s.bringUp(ctx, made, from)
	}
	if old != nil {
		old.stop()
		old.dropped.Store(true)
		old.changed.Notify()
	}
}

func (s *Server) newReplica(cp *catalog.Checkpoint, kind signal.Kind, r keys.Range) *replica {
	v := newVersion(cp, kind, r)
	h := &replica{kind: kind, keys: r, lanes: map[commit.LaneID]*heldLane{}, lastUsed: time.Now()}
	h.tail = s.Signals[kind].NewTail(r, s.open(v.blocks))
	h.begin(v)
	return h
}

func (s *Server) open(blocks []*catalog.Block) []signal.Block {
	opened := make([]signal.Block, len(blocks))
	for i, b := range blocks {
		opened[i] = s.Blocks.Open(b.Meta)
	}
	return opened
}

// find returns the best replica that covers r, or nil.
func (s *Server) find(kind signal.Kind, r keys.Range) (best *replica) {
	fitness := func(h *replica) (n int) {
		if h.caughtUp.Load() {
			if n++; h.warm.Load() {
				n++
			}
		}
		return n
	}
	for _, h := range s.all() {
		if h.kind != kind || !h.keys.Covers(r) {
			continue
		}
		if best == nil || fitness(h) > fitness(best) || fitness(h) == fitness(best) && best.keys.Covers(h.keys) {
			best = h
		}
	}
	return best
}

// hold returns a replica that covers r, making one if need be.
func (s *Server) hold(kind signal.Kind, r keys.Range) *replica {
	if h := s.find(kind, r); h != nil {
		return h
	}
	s.arranging.Lock()
	defer s.arranging.Unlock()
	h := s.find(kind, r)
	if h == nil {
		cp := s.Catalog.Current()
		for _, shard := range cp.ShardsIn(kind, r) {
			r = r.Hull(shard.Keys)
		}
		h = s.newReplica(cp, kind, r)
		s.replace(nil, h)
	}
	return h
}

// ranges returns the keys of the replicas that pass a test.
func (s *Server) ranges(test func(*replica) bool) (rs segment.Ranges) {
	for _, h := range s.all() {
		if test(h) {
			rs[h.kind] = append(rs[h.kind], h.keys)
		}
	}
	return rs
}
