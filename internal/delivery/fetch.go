package delivery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// sourcesPerFetch is how many nodes are asked for a commit before the caller turns to the bucket.
	sourcesPerFetch = 2
	// bypassesAtOnce is how many commits the query nodes together may be reading without their readers, though each may read one.
	// Readers are mostly late because the store is short of bandwidth, and a node's scattered keys cost several times their bytes.
	// If every node then read all that it lacked, the readers would stay late for good.
	bypassesAtOnce = 128
	leastPatience  = health.DeadAfter / 2
	// A node may fetch one byte from other zones for each shortcutShare that come through the bucket, and save up shortcutBurst.
	shortcutShare = 25
	shortcutBurst = 8 << 20
)

var (
	errFarFlusher = errors.New("the flusher is in another zone")
	errNoShortcut = errors.New("the flusher is not worth asking")
)

// patience is how long the readers have before a node tries the bucket too. A scan may have waited for the announced fetch already, and must have time left.
// But while the store has a long queue the readers wait in it too, and to read for itself a node would only lengthen it.
func (c *Courier) patience() time.Duration {
	return max(leastPatience, 2*c.oldFetches.Late(), 2*c.Client.QueueTime())
}

// Fetch returns the rows that a commit has of some keys. It is urgent if a replica that has loaded lacks them.
// It asks this zone's readers. If they fail or are late it bypasses them, and takes whichever answer comes first.
func (c *Courier) Fetch(ctx context.Context, id commit.ID, want segment.Ranges, urgent bool) (segment.Slice, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var got segment.Slice
	var failure error
	asked := make(chan struct{})
	round.Go(func() (err error) {
		got, err = c.askReaders(ctx, Request{Outline: commit.Record{ID: id}, Want: want}, urgent)
		return err
	}, func(err error) {
		if failure = err; err == nil {
			cancel()
		}
		close(asked)
	})

	rows, err := c.bypass(ctx, id, want, asked)
	cancel()
	if <-asked; failure == nil {
		return got, nil
	}
	return rows, err
}

// askReaders waits for the one reader that all nodes agree on until that fails or is dead, unless it is urgent. While many
// load, all are slow and each suspects others. If each went on to its next reader, those would read the whole commit too.
func (c *Courier) askReaders(ctx context.Context, req Request, urgent bool) (segment.Slice, error) {
	useless := func(w commit.Writer) bool {
		return w.Node == c.Self.Node && c.Client.ReadsOverdue() && c.Client.QueueTime() < leastPatience
	}
	if first := c.firstReaders(req.Outline.ID, 1, health.Suspect); !urgent && len(first) > 0 && !useless(first[0]) {
		if got, err := c.Peers.Fetch(ctx, first[0], req); err == nil || ctx.Err() != nil {
			return got, err
		}
	}
	return c.fetch(ctx, c.oldFetches, slices.DeleteFunc(c.readers(req.Outline.ID), useless), req)
}

// awaitBypass takes some weight of the bypasses, once the readers have failed or have had their time.
// That time grows if the store turns out to have a queue, which the bypasses that went before may have shown.
func (c *Courier) awaitBypass(ctx context.Context, weight int64, asked <-chan struct{}) error {
	for began := time.Now(); ; c.bypasses.Release(weight) {
		round.Wait(ctx, asked, min(c.patience()-time.Since(began), leastPatience))
		if err := c.bypasses.Acquire(ctx, weight); err != nil {
			return err
		}
		select {
		case <-asked:
			return nil
		default:
		}
		if time.Since(began) >= c.patience() {
			return nil
		}
	}
}

// bypass reads a commit without its readers, when this node's share of bypassesAtOnce allows. asked is closed when they have replied.
func (c *Courier) bypass(ctx context.Context, id commit.ID, want segment.Ranges, asked <-chan struct{}) (segment.Slice, error) {
	weight := int64(min(len(c.queryNodes().all), bypassesAtOnce))
	if err := c.awaitBypass(ctx, weight, asked); err != nil {
		return segment.Slice{}, err
	}
	defer c.bypasses.Release(weight)
	entries, err := readEntries(ctx, c.Client, id)
	if err != nil {
		return segment.Slice{}, err
	}
	record := commit.Record{ID: id, Entries: entries}
	c.bypassed.Add(float64(segment.Size(record, want)))
	return segment.Read(ctx, c.Client, record, want)
}

// fetch gives up as soon as no source is alive, since the scans that wait for the commit can get it in no other way meanwhile.
func (c *Courier) fetch(ctx context.Context, kind *health.Kind, sources []commit.Writer, req Request) (segment.Slice, error) {
	sources = sources[:min(len(sources), sourcesPerFetch)]
	return health.Ask(ctx, kind, sources, func(ctx context.Context, from commit.Writer) (segment.Slice, error) {
		return c.Peers.Fetch(ctx, from, req)
	})
}

// Serve answers another node's fetch. The rows are lent, and count against this node's memory, until reply returns.
func (c *Courier) Serve(ctx context.Context, req Request, reply func(segment.Slice) error) (err error) {
	defer c.segments.pin(req.Outline.ID)()
	var got segment.Slice
	switch {
	case !c.Self.Query:
		got, err = c.segments.getKept(ctx, req.Outline.ID, req.Want)
	case len(req.Outline.Entries) > 0:
		got, err = c.segments.getNew(ctx, req.Outline, req.Want)
	default:
		got, err = c.segments.getOld(ctx, req.Outline.ID, req.Want, func() segment.Ranges { return c.ahead(req.Outline.ID, req.Want) })
	}
	if err != nil {
		return err
	}
	release, err := c.segments.payForReply(int64(got.EncodedSize()))
	if err != nil {
		return err
	}
	defer release()
	return reply(got)
}

// Source is the shard.Source of a commit that its flusher has announced.
type Source struct {
	c *Courier
	Announcement
}

// Source returns where this node gets the rows of an announced commit.
func (c *Courier) Source(a Announcement) Source { return Source{c, a} }

func (a Source) request(want segment.Ranges) Request { return Request{Outline: a.Outline, Want: want} }

// Fetch returns the rows of some keys, from within this node's zone.
func (a Source) Fetch(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	ctx, cancel := context.WithTimeout(ctx, health.DeadAfter)
	defer cancel()
	got, err := segment.Slice{}, errFarFlusher
	if a.Zone == a.c.Self.Zone { // while the flusher is alive, a reader would only add a read of the bucket
		got, err = a.c.fetch(ctx, a.c.newFetches, []commit.Writer{a.Flusher}, a.request(want))
	}
	if err != nil && ctx.Err() == nil {
		got, err = a.c.fetch(ctx, a.c.newFetches, a.c.readers(a.Outline.ID), a.request(want))
	}
	if a.Zone != a.c.Self.Zone {
		a.c.shortcuts.add(int64(got.EncodedSize()) / shortcutShare)
	}
	return got, err
}

// Shortcut asks a flusher in another zone, while this node's allowance lasts.
func (a Source) Shortcut(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	if a.Zone == a.c.Self.Zone || !a.c.shortcuts.positive() {
		return segment.Slice{}, errNoShortcut
	}
	got, err := a.c.Peers.Fetch(ctx, a.Flusher, a.request(want))
	a.c.shortcuts.add(-int64(got.EncodedSize()))
	return got, err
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
