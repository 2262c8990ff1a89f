package delivery

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// MaxLag is how long a query node may take over a commit before it says that it is behind.
const MaxLag = 750 * time.Millisecond

// announcements is what a flusher has yet to settle.
type announcements struct {
	mu sync.Mutex
	// last is closed when the owners have a lane's newest commit and all before it.
	last map[commit.LaneID]chan struct{}
}

// Offer implements ingest.Feed.
func (c *Courier) Offer(outline commit.Record, rows segment.Slice) {
	c.segments.keep(outline.ID, rows)
	delivered := make(chan struct{})
	c.announced.mu.Lock()
	before := c.announced.last[outline.Lane]
	c.announced.last[outline.Lane] = delivered
	c.announced.mu.Unlock()
	go func() {
		c.announce(outline)
		if before != nil {
			<-before
		}
		close(delivered)
		c.announced.mu.Lock()
		defer c.announced.mu.Unlock()
		if c.announced.last[outline.Lane] == delivered {
			delete(c.announced.last, outline.Lane)
		}
	}()
}

// announce returns when every query node that is alive has a commit's rows, or has had its time.
func (c *Courier) announce(outline commit.Record) {
	a := Announcement{Outline: outline, Flusher: c.Self.Writer, Zone: c.Self.Zone}
	var mu sync.Mutex
	var lagging int
	var blamed []string
	asked := c.tellQueryNodes(func(ctx context.Context, to commit.Writer) {
		if tenants := c.Peers.Announce(ctx, to, a); len(tenants) > 0 {
			mu.Lock()
			defer mu.Unlock()
			lagging++
			blamed = append(blamed, tenants...)
		}
	})
	mu.Lock()
	defer mu.Unlock()
	// A node that is dead, paused or cut off says nothing, and a few that are slow have other replicas.
	if 2*lagging > asked {
		c.Behind(blamed)
	}
}

// tellQueryNodes calls all that are not dead at once, and returns how many those were. It does not wait for suspects.
func (c *Courier) tellQueryNodes(tell func(context.Context, commit.Writer)) int {
	nodes := slices.DeleteFunc(slices.Clone(c.queryNodes().all), func(w commit.Writer) bool { return c.Health.State(w.Node) == health.Dead })
	told := make([]chan struct{}, len(nodes))
	for i, to := range nodes {
		told[i] = make(chan struct{})
		go func() {
			defer close(told[i])
			ctx, cancel := context.WithTimeout(c.life, MaxLag+health.SuspectAfter)
			defer cancel()
			tell(ctx, to)
		}()
	}
	for i, to := range nodes {
		c.Health.Wait(to, told[i])
	}
	return len(nodes)
}

// Committed implements ingest.Feed.
func (c *Courier) Committed(after commit.Position) {
	c.announced.mu.Lock()
	delivered := c.announced.last[after.Lane]
	c.announced.mu.Unlock()
	id := commit.ID{Lane: after.Lane, Seq: after.Next - 1}
	go func() {
		if delivered != nil {
			<-delivered
		}
		c.tellQueryNodes(func(ctx context.Context, to commit.Writer) {
			c.Peers.Settle(ctx, to, id)
		})
	}()
}
