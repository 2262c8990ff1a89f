package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

const (
	// Refreshes begin half a get apart, within these bounds.
	leastRefreshGap = 10 * time.Millisecond
	refreshGap      = 50 * time.Millisecond
	refreshTimeout  = 30 * time.Second
	pagesAtOnce     = 32
)

// Catalog is a node's copy of the newest checkpoint it has read.
type Catalog struct {
	Store
	client  *bucket.Client
	refresh *round.Shared[*Checkpoint]
	copies  atomic.Int64 // of the next get of the checkpoint, as a survey has asked
	current atomic.Pointer[Checkpoint]
	roster  atomic.Pointer[Roster]
	changed round.Broadcast
	adopt   sync.Mutex

	witness atomic.Pointer[witness]
	trouble atomic.Pointer[trouble]
	watch   watch
	lastPut atomic.Uint64 // the nonce of the last candidate

	// ousted ends, with its cause, once the Catalog is of no more use.
	ousted context.Context
	oust   context.CancelCauseFunc

	remembered atomic.Pointer[func() commit.Frontier]
	tended     atomic.Pointer[commit.Lanes]
	heeded     atomic.Uint64 // see HeedRebuild

	roll          atomic.Pointer[roll]
	registrations sync.Map // a *cachedRegistration for each open commit.LaneID
	heard         sync.Map // its keys are the commit.LaneIDs that may be strays
	fenced        sync.Map // its keys are the commit.LaneIDs that FenceIdle has fenced
}

// Open reads the store's identity and checkpoint, and refuses a checkpoint that
// the rest of the bucket contradicts. The Catalog works until life ends.
func Open(life context.Context, client *bucket.Client) (*Catalog, error) {
	store, err := ReadStore(life, client)
	if err != nil {
		return nil, err
	}
	return OpenAs(life, client, store)
}

// OpenAs is Open for a store whose identity is known.
func OpenAs(life context.Context, client *bucket.Client, store Store) (*Catalog, error) {
	c := &Catalog{Store: store, client: client}
	c.ousted, c.oust = context.WithCancelCause(context.Background())
	c.refresh = round.New(life, refreshGap, refreshTimeout, c.load)
	c.current.Store(new(Checkpoint))
	c.roster.Store(new(Roster))
	c.witness.Store(new(witness))
	c.roll.Store(new(roll))
	if _, err := c.load(life); err != nil {
		return nil, err
	}
	if err := c.Verify(life); err != nil {
		return nil, err
	}
	if _, err := c.RefreshRoster(life); err != nil {
		return nil, err
	}
	return c, nil
}

// Current returns the newest checkpoint that this node has read.
func (c *Catalog) Current() *Checkpoint { return c.current.Load() }

// Changed returns a channel that is closed when Current or Roster next changes.
func (c *Catalog) Changed() <-chan struct{} { return c.changed.Next() }

// Delays returns those of the store.
func (c *Catalog) Delays() bucket.Delays { return c.client.Delays() }

// Refresh returns a checkpoint at least as new as the one stored when it was called.
func (c *Catalog) Refresh(ctx context.Context) (*Checkpoint, error) { return c.refresh.Join(ctx) }

func (c *Catalog) load(ctx context.Context) (*Checkpoint, error) {
	c.refresh.SetGap(min(max(c.client.Delays().Get/2, leastRefreshGap), refreshGap))
	begun := time.Now()
	trouble := c.trouble.Load()
	known := c.Current()
	next, err := c.fetch(ctx, known)
	if err == nil && trouble != nil {
		next, err = c.corroborate(ctx, next, c.withRetention(c.sampleSlots))
	} else if err == nil {
		err = c.checkRebuilt(ctx, known, next)
	}
	if err != nil {
		return nil, c.noteTrouble(err)
	}
	next = c.keepNewer(next)
	c.watch.note(begun)
	c.trouble.CompareAndSwap(trouble, nil)
	return next, nil
}

// fetch returns the stored checkpoint, which must descend from one that was stored before the call.
func (c *Catalog) fetch(ctx context.Context, known *Checkpoint) (*Checkpoint, error) {
	var lostIn uint64 // a generation of which a page was unreadable
	for {
		object, err := c.client.Get(ctx, CheckpointKey, bucket.GetOptions{IfNoneMatch: known.etag, Copies: int(c.copies.Swap(0))})
		switch {
		case errors.Is(err, bucket.ErrNotModified):
			return known, nil
		case errors.Is(err, bucket.ErrNotFound):
			return nil, commit.Damage(CheckpointKey, errors.New("it is missing"))
		case err != nil:
			return nil, fmt.Errorf("read the checkpoint: %w", err)
		}
		next, err := decodeCheckpoint(object.Data)
		if err != nil {
			return nil, commit.Damage(CheckpointKey, err)
		}
		if !next.SurelyDescends(known.Version()) {
			if _, err := c.findIdentity(ctx); err != nil {
				return nil, err
			}
		}
		if !next.Descends(known.Version()) {
			why := stale(CheckpointKey, "it is an old one: generation %d does not follow from %d, which this node has seen", next.Generation, known.Generation)
			return nil, usurped{why, next}
		}
		if next.Deletions.Version < known.Deletions.Version {
			c.oust(ErrUndone) // its snapshots would wait for ever for the version that it remembers
			return nil, ErrUndone
		}
		next.etag = object.ETag
		next.setTime(object.Modified, known, thisMoment())
		err = loadPages(ctx, c.client, next, known)
		if refusal.Of(err) == refusal.Damaged && next.Generation > lostIn {
			lostIn = next.Generation // swept, if the checkpoint has moved on
			continue
		}
		if err != nil {
			return nil, err
		}
		if err := next.validate(); err != nil {
			return nil, commit.Damage(CheckpointKey, err)
		}
		return next, nil
	}
}

// loadPages reports every page that is missing or corrupt.
func loadPages(ctx context.Context, client *bucket.Client, next, known *Checkpoint) error {
	g, ctx := round.NewGroup(ctx)
	g.SetLimit(pagesAtOnce)
	pages := next.pageIOs(known)
	damage := make([]error, len(pages))
	for i, page := range pages {
		if page.loaded {
			continue
		}
		g.Go(func() error {
			object, err := client.Get(ctx, page.name.Key(), bucket.GetOptions{})
			if err == nil {
				err = page.decode(object.Data)
			} else if !errors.Is(err, bucket.ErrNotFound) {
				return fmt.Errorf("read %s: %w", page.name.Key(), err)
			}
			damage[i] = commit.Damage(page.name.Key(), err)
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return errors.Join(damage...)
}

func (c *Catalog) keepNewer(next *Checkpoint) *Checkpoint {
	c.adopt.Lock()
	defer c.adopt.Unlock()
	if next.Generation > c.Current().Generation {
		if next.Rebuilt != c.Current().Rebuilt {
			c.forgetLanes(next)
		}
		c.current.Store(next)
		c.changed.Notify()
	}
	return c.Current()
}

// Replace stores next if base, which it was made from, is still the stored
// checkpoint. Whatever the reply, it returns what the bucket then holds: a
// candidate is never used for anything, because it may have lost.
func (c *Catalog) Replace(ctx context.Context, base, next *Checkpoint) (*Checkpoint, error) {
	if base.etag == "" {
		return nil, errors.New("replace the checkpoint: its base was not read from the bucket")
	}
	verify := c.Verify
	if c.lastPut.Swap(next.nonce) != base.nonce {
		next.beginTerm()
		verify = c.Check
	}
	if err := verify(ctx); err != nil {
		return nil, err
	}
	next.storedClock = base.clock.worthStoring(thisMoment())
	err := put(ctx, c.client, next, bucket.Condition{IfMatch: base.etag})
	if err != nil && !errors.Is(err, bucket.ErrConflict) {
		return nil, fmt.Errorf("replace the checkpoint: %w", err)
	}
	return c.Refresh(ctx)
}

// put stores a candidate's new pages, and then the candidate.
func put(ctx context.Context, client *bucket.Client, next *Checkpoint, cond bucket.Condition) error {
	fresh := slices.DeleteFunc(next.pageIOs(next), func(page pageIO) bool { return page.name.Generation != next.Generation })
	err := round.Each(ctx, fresh, pagesAtOnce, func(ctx context.Context, page pageIO) error {
		_, err := client.Put(ctx, page.name.Key(), page.encode(), bucket.Condition{})
		return err
	})
	if err != nil {
		return err
	}
	_, err = client.Put(ctx, CheckpointKey, next.Encode(), cond)
	return err
}
