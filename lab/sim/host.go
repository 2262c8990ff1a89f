package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/cluster/peer"
	"pail/internal/node"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// Spec describes a host. The World fills in what connects its node to the others.
type Spec struct {
	node.Config
	// Skew is added to every time that the host reads from the bucket.
	Skew time.Duration
	// Jitter bounds the extra delay of one in eight of the host's hops.
	Jitter time.Duration
	// Echoes is the percentage of its puts and deletes that reach the bucket a second time, later.
	Echoes int
	// Costs is what its work takes of its Cores.
	Costs Costs
	// Store, unless it is nil, is its bucket in place of the world's.
	Store *bucket.Memory
	// Unaware has a host without Costs take writes as an ingester does that has not yet read the tenant's deletions: it stores the rows that they cover.
	Unaware bool
}

// Host is one run of one process.
type Host struct {
	Spec
	Name     string
	world    *World
	life     context.Context
	die      context.CancelFunc
	cpu      *cpu
	segments atomic.Int64 // how many it has put
	late     atomic.Int64 // how long it waits for a core whenever it wakes

	// These are set by Join, under the world's lock.
	id      commit.NodeID
	handler peer.Handler

	mu     sync.Mutex
	random *rand.Rand
	node   *node.Node // nil until it has started
	api    http.Handler
	called map[*Host]bool
}

// Start starts a host, and does not wait for it.
func (w *World) Start(spec Spec) *Host {
	w.mu.Lock()
	h := &Host{Spec: spec, Name: fmt.Sprint("n", len(w.hosts)), world: w, cpu: newCPU(spec.Cores, &w.plentyOfCores), called: map[*Host]bool{}}
	h.random = w.chance(h.Name)
	h.life, h.die = context.WithCancel(w.life)
	w.hosts = append(w.hosts, h)
	w.named[h.Name] = h
	w.mu.Unlock()
	if h.Addr == "" {
		h.Addr = h.Name
	}
	h.Bucket, h.Network, h.Log = newLink(h), network{h}, slog.New(logbook{h})
	h.Random = func() uint64 { return h.draw(0) }
	h.Lateness = func() time.Duration { return time.Duration(h.late.Load()) }
	h.WrapSignals = nil
	h.WrapDecoder = nil
	if h.Costs != (Costs{}) {
		h.WrapSignals = h.costlySignals
		h.WrapDecoder = h.costlyDecoder
	} else if h.Unaware {
		h.WrapDecoder = unawareDecoder
	}
	h.event(check.Started, fmt.Sprintf("at %s, ingest %t, query %t, memory %d", h.Addr, h.Ingest, h.Query, h.Memory))
	go h.run()
	return h
}

func (h *Host) run() {
	n, err := node.Start(h.life, h.Config)
	if err != nil {
		// A jump of the bucket's clock gets a probe's object swept, and the node rightly doubts the store.
		if h.life.Err() == nil && (!errors.Is(err, bucket.ErrUnfit) || !h.world.jumped()) {
			h.world.Client.Incident(fmt.Errorf("%s did not start: %w", h.Name, err))
		}
		h.die()
		return
	}
	h.mu.Lock()
	h.node, h.api = n, n.API()
	h.mu.Unlock()
	<-h.life.Done()
	n.Kill()
}

func (w *World) jumped() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.jumps) > 1
}

func (h *Host) event(fault check.Fault, note string) {
	now := h.world.Client.Now()
	h.world.note(h.Name, string(fault), note)
	h.world.Client.Note(check.Event{Span: check.Span{Start: now, End: now}, Fault: fault, Nodes: []string{h.Name}, Note: note})
}

// draw returns a number below n, or any number if n is zero.
func (h *Host) draw(n uint64) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n == 0 {
		return h.random.Uint64()
	}
	return h.random.Uint64N(n)
}

// Hosts returns the hosts that are alive, the oldest first.
func (w *World) Hosts() []*Host {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *Host) bool { return h.life.Err() != nil })
}

func (w *World) host(name string) *Host {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.named[name]
}

// ID returns the id of the host's node, or zero if that has not opened the store.
func (h *Host) ID() commit.NodeID {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	return h.id
}

// Door is where clients reach the host.
func (h *Host) Door() check.Node { return check.Node{Name: h.Name, URL: "http://" + h.Name} }

// Node returns the host's node, or nil if it has not started.
func (h *Host) Node() *node.Node {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.node
}

func (h *Host) serving() http.Handler {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.life.Err() != nil {
		return nil
	}
	return h.api
}

// Ready is what the host would answer at /ready.
func (h *Host) Ready() bool { return h.serving() != nil && h.Node().Ready() }

// Kill ends the host at once.
func (h *Host) Kill() {
	h.event("kill", "")
	h.die()
}

// Drain ends the host as SIGTERM would.
func (h *Host) Drain() {
	h.event("drain", "")
	if n := h.Node(); n != nil {
		ctx, cancel := context.WithTimeout(h.life, 25*time.Second)
		defer cancel()
		_ = n.Drain(ctx) // what it leaves undone is as after a crash
	}
	h.die()
}

// Pause holds all that goes to or from the host. Its timers go on, so it gives
// up on requests that arrive all the same, which a stopped process would not.
func (h *Host) Pause() *Obstacle {
	return h.world.Obstruct(Hold, func(hop Hop) bool { return hop.Caller == h.Name || hop.Callee == h.Name })
}

// SlowDown makes the host wait so long for a core, before each hop and each timer that it measures.
func (h *Host) SlowDown(by time.Duration) { h.late.Store(int64(by)) }

// logbook is a host's log. A report of damage is an incident, unless the World expects some.
type logbook struct{ *Host }

func (l logbook) Enabled(context.Context, slog.Level) bool { return l.life.Err() == nil }
func (l logbook) WithAttrs([]slog.Attr) slog.Handler       { return l }
func (l logbook) WithGroup(string) slog.Handler            { return l }

func (l logbook) Handle(_ context.Context, r slog.Record) error {
	words := []string{l.Name, r.Message}
	for a := range r.Attrs {
		words = append(words, a.String())
		if err, ok := a.Value.Any().(error); ok && refusal.Of(err) == refusal.Damaged && !l.world.damaged.Load() {
			l.world.Client.Incident(fmt.Errorf("%s logged %q: %w", l.Name, r.Message, err))
		}
	}
	l.world.note(words...)
	return nil
}
