package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// readersPerZone share the reading of segments. Each query node of the zone is connected to all of them.
	readersPerZone = 8
	// sourcesPerFetch is how many nodes are asked for a commit before the caller turns to the bucket.
	sourcesPerFetch = 2
	// A node may fetch one byte from other zones for each shortcutShare that come through the bucket, and save up shortcutBurst.
	shortcutShare = 50
	shortcutBurst = 8 << 20
)

var (
	errNoShards   = errors.New("this node does not have the query role")
	errNoShortcut = errors.New("the flusher is not worth asking")
)

// readers returns the live nodes that read a commit for this node's zone, the best first. They are the
// ingesters that rank last, which seldom flush, or the query nodes if the zone has no ingester.
func (c *Cluster) readers(id commit.ID) []commit.Writer {
	near := c.peers(health.Alive, c.neighbour)
	if len(near) == 0 {
		near = c.peers(health.Alive, func(m catalog.Member) bool { return m.Zone == c.Self.Zone })
	}
	near = near[max(len(near)-readersPerZone, 0):]
	affinity := placement.ByAffinity(keys.Range{Lo: uint64(id.Lane) + id.Seq})
	slices.SortFunc(near, func(a, b commit.Writer) int { return affinity(a.Node, b.Node) })
	return near
}

// Fetch asks this zone's readers for the rows that a commit has of some keys.
func (c *Cluster) Fetch(ctx context.Context, id commit.ID, want segment.Ranges) (segment.Slice, error) {
	// A scan may have waited for the announced fetch already, and must have time left for the bucket.
	ctx, cancel := context.WithTimeout(ctx, max(health.DeadAfter/2, 2*c.kinds.fetchOld.Late()))
	defer cancel()
	return c.fetch(ctx, c.kinds.fetchOld, c.readers(id), &calls.Fetch{Commit: commitMessage(id), Want: rangeMessages(want)})
}

// fetch gives up as soon as no source is alive, since the scans that wait for the commit can get it in no other way meanwhile.
func (c *Cluster) fetch(ctx context.Context, kind *health.Kind, sources []commit.Writer, in *calls.Fetch) (segment.Slice, error) {
	sources = sources[:min(len(sources), sourcesPerFetch)]
	return health.Ask(ctx, kind, sources, func(ctx context.Context, from commit.Writer) (segment.Slice, error) {
		return c.fetchFrom(ctx, from, in)
	})
}

func (c *Cluster) fetchFrom(ctx context.Context, from commit.Writer, in *calls.Fetch) (segment.Slice, error) {
	return c.invoke(ctx, from, methodFetch, in, nil, new(calls.Empty))
}

func (c *Cluster) serveFetch(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Fetch
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	want, err := rangesOf(in.Want)
	if err != nil {
		return err
	}
	rows, err := c.segments.get(ctx, commit.Record{ID: commitOf(in.Commit), Entries: in.Outline}, want)
	if err != nil {
		return err
	}
	release, err := c.segments.payForReply(int64(rows.EncodedSize()))
	if err != nil {
		return err
	}
	defer release()
	return reply(appendFrame(nil, new(calls.Empty), &rows))
}

// announced is the shard.Source of a commit that its flusher has announced.
type announced struct {
	c *Cluster
	*calls.Announce
}

func (a announced) request(want segment.Ranges) *calls.Fetch {
	return &calls.Fetch{Commit: a.Commit, Outline: a.Outline, Want: rangeMessages(want)}
}

func (a announced) Fetch(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	ctx, cancel := context.WithTimeout(ctx, health.DeadAfter)
	defer cancel()
	sources := a.c.readers(commitOf(a.Commit))
	if a.Zone == a.c.Self.Zone {
		flusher := nodeOf(a.Flusher)
		sources = slices.DeleteFunc(sources, func(w commit.Writer) bool { return w == flusher })
		sources = slices.Insert(sources, 0, flusher)
	}
	rows, err := a.c.fetch(ctx, a.c.kinds.fetchNew, sources, a.request(want))
	a.c.pressure.received(rows)
	if a.Zone != a.c.Self.Zone {
		a.c.shortcuts.add(int64(rows.EncodedSize()) / shortcutShare)
	}
	return rows, err
}

func (a announced) Shortcut(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	if a.Zone == a.c.Self.Zone || !a.c.shortcuts.positive() {
		return segment.Slice{}, errNoShortcut
	}
	rows, err := a.c.fetchFrom(ctx, nodeOf(a.Flusher), a.request(want))
	a.c.shortcuts.add(-int64(rows.EncodedSize()))
	return rows, err
}

// allowance is how many bytes this node may still fetch from other zones, less shortcutBurst.
type allowance struct {
	mu    sync.Mutex
	bytes int64
}

func (a *allowance) add(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bytes = min(a.bytes+bytes, 0)
}

func (a *allowance) positive() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bytes > -shortcutBurst
}

// zoneOf returns the zone of a lane's writer, if the checkpoint has it.
func (c *Cluster) zoneOf(id commit.LaneID) (zone string, known bool) {
	lane, _ := c.Catalog.Current().Lane(id)
	writer, known := c.Catalog.Roster().Member(lane.Writer)
	return writer.Zone, known
}
