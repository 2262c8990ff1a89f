// Package delivery brings the rows of each commit to the query nodes that own them, in three steps:
//
//  1. While its record is being put, the flusher announces it to each of them.
//  2. Each fetches its own keys: from the flusher if they share a zone, and else from
//     that commit's reader, a query node of its own zone, which reads the segment from the bucket once for all.
//  3. When the record has won its slot and all that are alive have the rows, the flusher settles it.
//     Only then does it join the snapshots of reads that carry no token for it, so they never wait.
//
// None of this is needed for a right answer. A node that misses a step learns
// of the commit from a proof, and fetches it from the reader or from the bucket.
package delivery

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"pail/internal/health"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Peers makes the calls of the three steps, to this node too.
type Peers interface {
	// Announce returns when a query node has a commit's rows, or has had MaxLag.
	// It names the tenants because of which that node is behind.
	Announce(ctx context.Context, to commit.Writer, a Announcement) (lagging []string)
	// Settle says that a lane's commits up to one have happened, and that their owners have them.
	Settle(ctx context.Context, to commit.Writer, id commit.ID)
	// Fetch calls Courier.Serve.
	Fetch(ctx context.Context, from commit.Writer, req Request) (segment.Slice, error)
}

// Announcement tells of a record that is being put.
type Announcement struct {
	Outline commit.Record
	Flusher commit.Writer
	Zone    string // of the flusher
}

// Request asks for a commit's rows of some keys.
type Request struct {
	// Outline has no entries unless the commit is new. Its record is then read.
	Outline commit.Record
	Want    segment.Ranges
}

// Config is what a Courier needs.
type Config struct {
	Self       catalog.Member
	Roster     func() *catalog.Roster
	Checkpoint func() *catalog.Checkpoint
	Peers      Peers
	Health     *health.Detector
	Client     *bucket.Client
	// KeepBytes bounds the commits that this node keeps for others.
	KeepBytes int64
	// Behind is given the tenants because of which most query nodes are behind with a commit of this node.
	Behind     func(tenants []string)
	Registerer prometheus.Registerer
}

// Courier is one node's part in delivery: as a flusher, as a reader, and as an owner of keys.
type Courier struct {
	Config
	life      context.Context
	known     atomic.Pointer[queryNodes]
	announced announcements
	segments  *segments
	shortcuts allowance
	bypasses  *semaphore.Weighted // each weighs as much as there are query nodes
	bypassed  prometheus.Counter
	// A second attempt at either costs a request to the bucket, so they have at least as long as a ping.
	newFetches, oldFetches *health.Kind
}

// New returns a Courier whose calls and reads go on until life ends.
func New(life context.Context, cfg Config) *Courier {
	return &Courier{
		Config: cfg, life: life,
		announced:  announcements{last: map[commit.LaneID]chan struct{}{}},
		segments:   newSegments(life, cfg.Client, cfg.KeepBytes, cfg.Registerer),
		bypasses:   semaphore.NewWeighted(bypassesAtOnce),
		bypassed:   segment.ReadCounter(cfg.Registerer, "bypass"),
		newFetches: cfg.Health.Kind("fetch_new", health.SuspectAfter).OnlyAlive(),
		oldFetches: cfg.Health.Kind("fetch_old", health.SuspectAfter).OnlyAlive(),
	}
}

// Run lets go of the commits that are no longer asked for, until ctx ends.
func (c *Courier) Run(ctx context.Context) { c.segments.run(ctx) }
