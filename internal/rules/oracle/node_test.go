package oracle

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/logs"
	"pail/internal/metrics"
	"pail/internal/rules"
	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	tenant = "red"
	// The others take a node for gone once it has been silent for missedAfter.
	missedAfter = 2 * second
	// A node follows an edit within followTime of reading the index.
	followTime = second
)

// node is one life of a process. Its successors have its slot.
type node struct {
	*run
	id      commit.NodeID
	slot    int
	replica *replica
	killed  atomic.Bool
	stop    func()
	changed round.Broadcast
	roster  atomic.Pointer[catalog.Roster]

	// The run's lock guards these.
	killedAt time.Duration
	// follows is the last edit that it is known to follow, and indexRead when it has read the index since a later one, or 0.
	follows, indexRead time.Duration
}

func (r *run) start(slot int) *node {
	r.lives++
	random := rand.New(rand.NewPCG(r.world.seed, r.lives))
	n := &node{run: r, id: commit.NodeID(random.Uint64()), slot: slot, replica: r.replicas[slot]}
	n.roster.Store(rosterOf(n))
	ctx, cancel := context.WithCancel(context.Background())
	client := bucket.NewClient(link{r.bucket, n}, bucket.ClientOptions{Seed: uint64(n.id), NoHedging: r.world.seed%2 == 0})
	n.stop = cancel
	ruler := n.newRuler(ctx, client)
	r.running.Go(func() {
		defer client.Close()
		ruler.Run(ctx)
	})
	n.note("starts")
	return n
}

func (n *node) newRuler(ctx context.Context, client *bucket.Client) *rules.Ruler {
	m, err := alertmanager.New("http://alertmanager")
	n.must(err)
	return rules.NewRuler(rules.Config{
		Node: n.id, Members: n, Library: rules.NewLibrary(ctx, client, n.unique), Backend: n, Memory: 1 << 30,
		Alertmanagers: []*alertmanager.Client{m.Through(n)}, Log: slog.New(slog.DiscardHandler), RetryWait: rules.SendersRetry,
	})
}

// kill leaves the node no last word. The run's lock is held.
func (n *node) kill() {
	if !n.killed.Swap(true) {
		n.killedAt = n.now()
		n.stop()
		n.note("is killed")
	}
}

func (n *node) note(format string, args ...any) {
	if *steps {
		n.tell(fmt.Sprintf("node %d ", n.slot)+format, args...)
	}
}

// step counts a call that has taken effect, after which the node may be killed.
func (n *node) step(format string, args ...any) {
	n.note(format, args...)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.steps++
	for i, f := range n.world.faults {
		if f.kind == killedAtStep && f.covers(n.slot, n.now()) {
			if n.stepsInFault[i]++; n.stepsInFault[i] == f.step {
				n.kill()
				n.downUntil[n.slot] = min(f.until, n.now()+n.chance("", 25*second))
			}
		}
	}
}

// mayHaveOldRules keeps a node from evaluating until it follows the last edit, so that each time has one text.
func (n *node) mayHaveOldRules() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.indexRead != 0 && n.now() > n.indexRead+followTime {
		n.follows = n.edited
	}
	return !n.world.racing && n.follows < n.edited
}

func (n *node) noteIndexRead(asked time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.indexRead == 0 && asked > n.edited {
		n.indexRead = n.now()
	}
}

// hinder notes something that may have kept the node from following what it has read in the index.
func (n *node) hinder() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.indexRead = 0
}

func (n *node) Hasher() *keys.Hasher         { return signaltest.Hasher }
func (n *node) Cuts(signal.Kind) keys.Cuts   { return nil }
func (n *node) Changed() <-chan struct{}     { return n.changed.Next() }
func (n *node) Current() *catalog.Checkpoint { return n.checkpoint.Load() }
func (n *node) Roster() *catalog.Roster      { return n.roster.Load() }

func rosterOf(nodes ...*node) *catalog.Roster {
	roster := new(catalog.Roster)
	for _, n := range nodes {
		roster.Members = append(roster.Members, catalog.Member{Writer: commit.Writer{Node: n.id}, Query: true, Ingest: true})
	}
	return roster
}

// isMissed reports whether the others take the node for gone.
func (n *node) isMissed() bool {
	pause, on := n.fault(paused)
	return n.killed.Load() && n.now() > n.killedAt+missedAfter || on && n.now() > pause.from+missedAfter
}

// replica is what a node has of the commits.
type replica struct {
	*run
	stores   map[signal.Kind]*signaltest.Store
	applying sync.Mutex
	applied  []signal.Ref
}

func (r *run) newReplica() *replica {
	return &replica{run: r, stores: map[signal.Kind]*signaltest.Store{
		signal.Metrics: signaltest.New(metrics.New(signaltest.Hasher), nil), signal.Logs: signaltest.New(logs.New(), nil),
	}}
}

func (c *replica) catchUp(committed []signal.Write) {
	c.applying.Lock()
	defer c.applying.Unlock()
	for len(c.applied) < len(committed) {
		w := committed[len(c.applied)]
		ref, err := c.stores[w.Kind].Commit(w)
		c.must(err)
		c.applied = append(c.applied, ref)
	}
}
