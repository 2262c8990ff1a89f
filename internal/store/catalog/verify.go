package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// watchGap is how often a node must read the checkpoint to see for itself that it goes
// back, since nothing is deleted by one that is younger than the sweeper's grace.
const watchGap = 10 * time.Second

// ErrStale is wrapped by the errors that say that the stored checkpoint is not the newest there has been.
var ErrStale = errors.New("the store contradicts its checkpoint")

// trouble is why the stored checkpoint cannot be used.
type trouble struct {
	err error
	// usurper is the stored checkpoint, if it does not descend from this node's.
	usurper *Checkpoint
}

func stale(key, format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrStale, commit.Damage(key, fmt.Errorf(format, args...)))
}

// watch knows whether a node has had its eye on the checkpoint since it last verified it.
type watch struct {
	mu       sync.Mutex
	seen     time.Time // when the last successful read began
	lapses   uint64
	verified uint64 // how many of the lapses
}

// away reports whether the last read was too long ago. It goes by both clocks,
// since the monotonic one may stop while a machine sleeps.
func (w *watch) away() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(time.Since(w.seen), time.Since(w.seen.Round(0))) > watchGap
}

// note records a read of the checkpoint.
func (w *watch) note(begun time.Time) {
	away := w.away()
	w.mu.Lock()
	defer w.mu.Unlock()
	if away {
		w.lapses++
	}
	if begun.After(w.seen) {
		w.seen = begun
	}
}

// lapsed reports whether a verification is due, and returns what to call once one has passed.
func (w *watch) lapsed() (due bool, passed func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lapses := w.lapses
	return lapses > w.verified, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.verified = max(w.verified, lapses)
	}
}

// Damage returns why the stored checkpoint could not be used when it was last read, or nil.
func (c *Catalog) Damage() error {
	if t := c.trouble.Load(); t != nil {
		return t.err
	}
	return nil
}

// Stale returns Damage if it wraps ErrStale. Then nodes may mean different
// commits by the same epoch, and no read can be answered.
func (c *Catalog) Stale() error {
	if err := c.Damage(); errors.Is(err, ErrStale) {
		return err
	}
	return nil
}

// Verify holds the checkpoint against the rest of the bucket, if the node has lost
// sight of it for a while. Otherwise it costs nothing.
func (c *Catalog) Verify(ctx context.Context) error {
	if c.watch.away() {
		if _, err := c.Refresh(ctx); err != nil {
			return err
		}
	}
	if due, _ := c.watch.lapsed(); !due {
		return c.Stale()
	}
	return c.Check(ctx)
}

// Check is Verify, but always reads the witness.
func (c *Catalog) Check(ctx context.Context) error {
	due, passed := c.watch.lapsed()
	search := noSlots
	if due {
		search = c.withRetention(c.sampleSlots)
	}
	if err := c.check(ctx, search); err != nil {
		return err
	}
	passed()
	return nil
}

// Audit is Check with a listing of every slot. It also returns what is wrong with the witness.
func (c *Catalog) Audit(ctx context.Context) (witnessDamage, err error) {
	err = c.check(ctx, func(ctx context.Context, _ *Checkpoint) ([]bucket.Entry, error) {
		return c.client.ListAll(ctx, commit.CommitsFolder, "")
	})
	return c.witness.Load().damage, err
}

// Fence tries to end another node's lane at a slot, unless a later one is taken. Then
// the writer is alive, or the slot's record was lost and a fence would cut off the rest.
func (c *Catalog) Fence(ctx context.Context, slot commit.ID) (won bool, err error) {
	later, err := c.slotsAfter(ctx, slot)
	if err != nil {
		return false, err
	}
	taken, err := c.client.AnyStored(ctx, later.Entries)
	if err == nil && !taken { // the listing may wrongly lack them, and a fence is for ever
		later.Entries = []bucket.Entry{{Key: commit.ID{Lane: slot.Lane, Seq: slot.Seq + 1}.Key()}}
		taken, err = c.client.AnyStored(ctx, later.Entries)
	}
	if err != nil {
		return false, err
	}
	if taken {
		return false, c.checkSlots(ctx, later.Entries)
	}
	return commit.Fence(ctx, c.client, slot)
}

// slotsAfter lists the first of a lane's later slots.
func (c *Catalog) slotsAfter(ctx context.Context, slot commit.ID) (bucket.Page, error) {
	later, err := c.client.List(ctx, commit.CommitsFolder+slot.Lane.String()+"/", slot.Key())
	if err != nil {
		return bucket.Page{}, fmt.Errorf("list lane %s: %w", slot.Lane, err)
	}
	return later, nil
}

// checkSlots fails if some slots that were listed are taken, and contradict the checkpoint.
func (c *Catalog) checkSlots(ctx context.Context, taken []bucket.Entry) error {
	return c.check(ctx, func(context.Context, *Checkpoint) ([]bucket.Entry, error) { return taken, nil })
}

func (c *Catalog) check(ctx context.Context, search slotSearch) error {
	known := c.Current()
	cp, err := c.corroborate(ctx, known, search)
	if err == nil && c.trouble.Load() == nil {
		err = c.checkRebuilt(ctx, known, cp)
	}
	if err != nil {
		return c.noteTrouble(err)
	}
	c.keepNewer(cp)
	return c.Stale()
}

// noteTrouble remembers err if it is damage, and returns it.
func (c *Catalog) noteTrouble(err error) error {
	// Nodes go on meaning different things by an epoch until a checkpoint is readable again.
	if refusal.Of(err) == refusal.Damaged && (errors.Is(err, ErrStale) || c.Stale() == nil) {
		t := &trouble{err: err}
		if u, ok := errors.AsType[usurped](err); ok {
			t.usurper = u.by
		}
		c.trouble.Store(t)
	}
	return c.stopIfNewer(err)
}

// usurped is the error that the stored checkpoint does not descend from this node's.
type usurped struct {
	error
	by *Checkpoint
}

func (u usurped) Unwrap() error { return u.error }

// corroborate returns cp, or a successor, unless the witness or the lanes
// contradict it. Only a checkpoint that was read after them can be blamed.
func (c *Catalog) corroborate(ctx context.Context, cp *Checkpoint, search slotSearch) (*Checkpoint, error) {
	w, err := c.refreshWitness(ctx)
	if err != nil {
		return nil, err
	}
	if w.foreignTo(c.Store) {
		_, err := c.findIdentity(ctx)
		return nil, cmp.Or(err, ForeignWitness.Err())
	}
	slots, err := search(ctx, cp)
	if err != nil {
		return nil, fmt.Errorf("list the slots: %w", err)
	}
	c.hearOf(cp.unknownLanes(slots)...)
	gaps, err := c.confirm(ctx, cp, gapsIn(cp, slots))
	if err != nil {
		return nil, err
	}
	versions, err := c.bases(ctx, cp, slots)
	if err != nil {
		return nil, err
	}
	if w.checkpoint != nil {
		versions = append(versions, w.checkpoint.Version())
	}
	foreign := func(v Version) bool { return !cp.Descends(v) }
	if len(gaps) == 0 && !slices.ContainsFunc(versions, foreign) {
		return cp, nil
	}
	if cp, err = c.fetch(ctx, cp); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(versions, foreign); i >= 0 {
		return nil, stale(CheckpointKey, "it is an old one: generation %d does not follow from %d, which the store has had", cp.Generation, versions[i].Generation)
	}
	for _, g := range gaps {
		lane, _ := cp.Lane(g.later.Lane)
		switch {
		case lane.Closed && g.later.Seq > lane.Next:
			return nil, stale(CheckpointKey, "it says that lane %s ends at slot %d, and slot %d is taken", lane.Lane, lane.Next, g.later.Seq)
		case !lane.Closed && lane.Next <= g.empty.Seq:
			return nil, stale(g.empty.Key(), "it is missing, though slot %d is taken and the checkpoint has counted neither: it was lost, or the checkpoint is an old one", g.later.Seq)
		}
	}
	return cp, nil
}
