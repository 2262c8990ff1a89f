// Package sim runs whole Pail nodes in one process and in virtual time, on a
// bucket and a network that exist only in memory. It must be used inside a
// testing/synctest bubble.
//
// The nodes are the real ones. All that is done to them is done at their two
// seams, where every request and every reply is a Hop that an Obstacle can
// hold, lose or refuse. Run draws such faults from a seed; the tests of the
// hazards place them by hand. A host's work may also cost time on a limited number
// of cores, and a Scenario puts such hosts under load.
// Package check is the model of what was written.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/faults"
)

// World is one store, its nodes and their clients.
type World struct {
	// Store is the bucket itself, without delays or faults.
	Store *bucket.Memory
	// Deleting, if it is set, is told of the keys that a host has had deleted, or has tried to.
	Deleting atomic.Pointer[func(host string, keys []string)]
	// Model is how the bucket behaves toward the nodes.
	Model *faults.Model
	// Client sends requests to the nodes, and keeps the history.
	Client *check.Client

	seed  uint64
	life  context.Context
	end   context.CancelFunc
	trace io.Writer // may be nil

	damaged       atomic.Bool
	plentyOfCores atomic.Bool

	mu        sync.Mutex
	hosts     []*Host
	named     map[string]*Host
	joined    map[commit.NodeID]*Host
	obstacles []*Obstacle
	jumps     []jump
	digest    uint64
}

// NewWorld returns an empty world. It writes every hop and log line to trace, unless that is nil.
func NewWorld(seed uint64, profile faults.Profile, trace io.Writer) *World {
	w := &World{Store: bucket.NewMemory(), Model: faults.NewModel(profile, seed), seed: seed, trace: trace, named: map[string]*Host{}, joined: map[commit.NodeID]*Host{}}
	w.life, w.end = context.WithCancel(context.Background())
	w.Client = check.NewClientOver(front{w})
	return w
}

// Close kills the nodes and lets their timers run out. A goroutine that is left
// after that has leaked, and makes the bubble panic. So does a panic that a node survived.
func (w *World) Close() {
	for _, h := range w.Hosts() {
		h.Kill()
	}
	w.end()
	time.Sleep(10 * time.Minute)
	if round.Panics() > 0 {
		panic("a node caught a panic, whose stack is in the log")
	}
}

// Checkpoint returns the stored checkpoint, with no delay.
func (w *World) Checkpoint() (*catalog.Checkpoint, error) {
	c, err := w.catalog()
	if err != nil {
		return nil, err
	}
	return c.Current(), nil
}

// Roster returns the stored roster.
func (w *World) Roster() (*catalog.Roster, error) {
	c, err := w.catalog()
	if err != nil {
		return nil, err
	}
	return c.Roster(), nil
}

// catalog returns what the bucket holds now. It does not follow later changes.
func (w *World) catalog() (*catalog.Catalog, error) {
	ctx, cancel := context.WithCancel(w.life)
	defer cancel()
	return catalog.Open(ctx, bucket.NewClient(w.Store, bucket.ClientOptions{}))
}

// ExpectDamage says that the store is damaged on purpose, so that nodes may report it.
func (w *World) ExpectDamage() { w.damaged.Store(true) }

// Keys returns the keys in the bucket that start with prefix.
func (w *World) Keys(prefix string) (keys []string) {
	for after, more := "", true; more; {
		page, _ := w.Store.List(context.Background(), prefix, after) // only an ended context makes it fail
		for _, e := range page.Entries {
			keys, after = append(keys, e.Key), e.Key
		}
		more = page.More
	}
	return keys
}

// Digest is a hash of everything that has happened, and of when.
func (w *World) Digest() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.digest
}

// note adds to the digest and the trace.
func (w *World) note(words ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.Client.Now()
	w.digest += uint64(now)
	for _, word := range words {
		w.digest = xxh3.HashStringSeed(word, w.digest)
	}
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%11.6f %s\n", now.Seconds(), words)
	}
}

// chance returns a source that depends only on the seed and a name.
func (w *World) chance(name string) *rand.Rand {
	return rand.New(rand.NewPCG(xxh3.HashStringSeed(name, w.seed), w.seed))
}

// The ends of a Hop that are not hosts.
const (
	Bucket  = "bucket"
	Clients = "clients"
)

// Hop is one request, or one reply to it, on its way.
type Hop struct {
	// Caller and Callee are the names of hosts, Bucket or Clients, whichever way the hop goes.
	Caller, Callee string
	// Op is get, put, list or delete for the bucket, call between hosts, and a method for clients.
	Op string
	// Key is a key, a prefix or a path. For a call, it is the call's number.
	Key   string
	Reply bool
}

// From returns the end that sent the hop.
func (h Hop) From() string {
	if h.Reply {
		return h.Callee
	}
	return h.Caller
}

// To returns the end that is to get the hop.
func (h Hop) To() string {
	if h.Reply {
		return h.Caller
	}
	return h.Callee
}

// Effect is what an Obstacle does to a Hop.
type Effect string

// The effects.
const (
	// Hold delays the hop until the obstacle is lifted. A request that changes
	// something arrives then even if its sender has given up, or is dead.
	Hold Effect = "hold"
	// Lose swallows the hop. Its caller hears nothing until the obstacle is lifted.
	Lose Effect = "lose"
	// Refuse fails the hop at once.
	Refuse Effect = "refuse"
	// Slow delays the hop by a tenth of a second. The replies to one call queue behind each other.
	Slow Effect = "slow"
	// Crawl is Slow by a second.
	Crawl Effect = "crawl"
	// Creep is Slow by 4 s, which is longer than a peer may be silent.
	Creep Effect = "creep"
	// queue is the effect of Ration.
	queue Effect = "queue"
)

var delayOf = map[Effect]time.Duration{Slow: 100 * time.Millisecond, Crawl: time.Second, Creep: 4 * time.Second}

// Obstacle stands in the way of some hops.
type Obstacle struct {
	world  *World
	effect Effect
	match  func(Hop) bool
	lifted chan struct{}
	met    int
	// Each hop takes cost of a queue's time, and the queue is busy until free.
	cost time.Duration
	free time.Time
}

// Obstruct applies an effect to every hop that matches, from now until the obstacle is lifted.
func (w *World) Obstruct(effect Effect, match func(Hop) bool) *Obstacle {
	o := &Obstacle{world: w, effect: effect, match: match, lifted: make(chan struct{})}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.obstacles = append(w.obstacles, o)
	return o
}

// Ration lets so many of the hops that match pass in a second, in the order in which they come.
// One whose sender has given up keeps its place, as a request in a server's backlog does.
func (w *World) Ration(perSecond int, match func(Hop) bool) *Obstacle {
	o := w.Obstruct(queue, match)
	w.mu.Lock()
	defer w.mu.Unlock()
	o.cost = time.Second / time.Duration(perSecond)
	return o
}

// delay returns how long the obstacle delays one more hop, if that is what it does.
func (o *Obstacle) delay() (_ time.Duration, delays bool) {
	if o.effect != queue {
		d, delays := delayOf[o.effect]
		return d, delays
	}
	o.world.mu.Lock()
	defer o.world.mu.Unlock()
	wait := max(time.Until(o.free), 0) + o.cost
	o.free = time.Now().Add(wait)
	return wait, true
}

// Met returns how many hops have met the obstacle.
func (o *Obstacle) Met() int {
	o.world.mu.Lock()
	defer o.world.mu.Unlock()
	return o.met
}

// Lift removes the obstacle. It must be called at most once.
func (o *Obstacle) Lift() {
	o.world.mu.Lock()
	defer o.world.mu.Unlock()
	o.world.obstacles = slices.DeleteFunc(o.world.obstacles, func(other *Obstacle) bool { return other == o })
	close(o.lifted)
}

var (
	errCut = errors.New("the connection was reset")
	// errHeld means that a hop was still held when its context ended.
	errHeld = errors.New("no reply came in time")
)

// pass returns nil once a hop has got past every obstacle.
func (w *World) pass(ctx context.Context, hop Hop) error {
	for o := w.obstacle(hop); o != nil; o = w.obstacle(hop) {
		if delay, delays := o.delay(); delays {
			round.Sleep(ctx, delay)
			break
		} else if o.effect != Refuse {
			select {
			case <-o.lifted:
			case <-ctx.Done():
			}
		}
		if o.effect != Hold {
			return errCut
		} else if ctx.Err() != nil {
			return errHeld
		}
	}
	w.note(hop.From(), hop.To(), hop.Op, hop.Key)
	return nil
}

func (w *World) obstacle(hop Hop) *Obstacle {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range w.obstacles {
		if o.match(hop) {
			o.met++
			return o
		}
	}
	return nil
}
