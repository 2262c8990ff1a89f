package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// silence is how long a peer may say nothing before it is taken to be down.
	silence   = time.Second
	lostAfter = health.DeadAfter
	// rememberFor is how long a peer that the checkpoint does not list stays in the directory.
	rememberFor = 10 * time.Second
)

// directory is the peers that this node knows: the checkpoint's members, and
// those that have said hello since.
type directory struct {
	mu      sync.Mutex
	peers   map[commit.NodeID]*contact
	seen    *catalog.Checkpoint
	sorted  []catalog.Member // nil when stale
	changed round.Broadcast
}

type contact struct {
	catalog.Member
	met           time.Time
	state         health.State
	down, pinging bool
	lost          bool // its last ping had no answer, not even a late one
	gone          bool // its last ping failed outright, so only pings are sent to it
	scans         int  // of this node's, in flight there
}

// sync brings the directory up to date with the catalog. d.mu must be held.
func (c *Cluster) sync() {
	d, cp := &c.directory, c.Catalog.Current()
	if d.seen == cp {
		return
	}
	d.seen, d.sorted = cp, nil
	for _, m := range cp.Members {
		d.add(m)
	}
	d.add(c.Self)
	for id, p := range d.peers {
		if time.Since(p.met) > rememberFor {
			delete(d.peers, id)
		}
	}
	c.Health.Retain(func(id commit.NodeID) bool { return d.peers[id] != nil })
}

func (d *directory) add(m catalog.Member) (known bool) {
	p, known := d.peers[m.Node]
	if !known {
		p = &contact{Member: m}
		d.peers[m.Node], d.sorted = p, nil
	}
	p.met = time.Now()
	return known
}

func (c *Cluster) meet(m catalog.Member) {
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	if !c.directory.add(m) {
		c.directory.changed.Notify()
	}
}

// Met returns a channel that is closed when a new peer says hello.
func (c *Cluster) Met() <-chan struct{} { return c.directory.changed.Next() }

// members returns the known peers and this node, in order.
func (c *Cluster) members() []catalog.Member {
	d := &c.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.sync(); d.sorted == nil {
		for _, p := range d.peers {
			d.sorted = append(d.sorted, p.Member)
		}
		slices.SortFunc(d.sorted, func(a, b catalog.Member) int { return cmp.Compare(a.Node, b.Node) })
	}
	return d.sorted
}

// contact returns what is known of a peer. One that is not known is lost.
func (c *Cluster) contact(id commit.NodeID) contact {
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	if c.sync(); c.directory.peers[id] == nil {
		return contact{state: health.Dead, down: true, lost: true}
	}
	return c.judged(c.directory.peers[id])
}

// isDown reports whether a peer is known, and known not to answer.
func (c *Cluster) isDown(id commit.NodeID) bool {
	p := c.contact(id)
	return p.Node == id && p.down
}

// reachable returns the members, in order, that pass a test and are not down.
func (c *Cluster) reachable(test func(catalog.Member) bool) []catalog.Member {
	return c.those(func(p *contact) bool { return !p.down && test(p.Member) })
}

// those returns the members, in order, whose contacts pass a test.
func (c *Cluster) those(test func(*contact) bool) (members []catalog.Member) {
	for _, p := range c.contacts(test) {
		members = append(members, p.Member)
	}
	return members
}

// contacts returns what is known of the members, in order, that pass a test.
func (c *Cluster) contacts(test func(*contact) bool) (found []contact) {
	members := c.members()
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	for _, m := range members {
		if p := c.directory.peers[m.Node]; p != nil {
			if q := c.judged(p); test(&q) {
				found = append(found, q)
			}
		}
	}
	return found
}

func (c *Cluster) update(id commit.NodeID, change func(*contact)) {
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	if p := c.directory.peers[id]; p != nil {
		change(p)
	}
}

// doubt has a known peer pinged.
func (c *Cluster) doubt(id commit.NodeID) {
	if p := c.contact(id); p.Node == id {
		c.Health.Check(p.Writer)
	}
}

func (c *Cluster) ping(ctx context.Context, to commit.Writer) error {
	return c.transport.Call(ctx, to, []byte{byte(methodPing)}, nil)
}

// judged returns a copy of a contact, with the detector's verdict.
func (c *Cluster) judged(p *contact) contact {
	q := *p
	q.state = c.Health.State(p.Node)
	q.down = q.state != health.Alive
	q.pinging = q.down
	q.lost = q.state == health.Dead
	q.gone = q.lost
	return q
}
