// Package backup copies a live store to another bucket, and makes new stores from such copies.
//
// A backup goes through these steps:
//
//  1. Claim the destination, so that no node makes a store there, and read its newest manifest.
//  2. Copy the rules and their groups' records. They come first, so that no record is ahead of the rows.
//  3. Survey the lanes, as a strong read does. That gives an image of the catalog with every acknowledged write.
//  4. Copy what the image names and the destination lacks, and verify each byte on the way.
//  5. If compaction has swept any of that meanwhile, go back to step 2. What was copied still counts.
//  6. Put the manifest, which holds the image and lists the objects, under the next number if that is free.
//  7. Delete what only the dropped backups needed.
//
// It never writes to the store, and holds nothing back there. These invariants let it be killed anywhere, and race with other backups:
//
//   - A backup exists once its manifest does, and all its objects were stored before that.
//   - An object is stored under the number of the backup that first needs it, and never changes.
//   - Backup n names only its own objects and those of the manifest before it. So once a manifest lacks
//     an earlier object, all later ones do, and deleting that object is safe however late the request lands.
//
// A restore claims an empty prefix, copies one backup's objects, and installs its image under a new id.
// One store id therefore has one history, and no node, token or cursor of the old store fits the new one.
// The two have the same keys, though, so a restore refuses a prefix where the old store has lived.
package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/access"
	"pail/internal/compact"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// patience is how many rounds in a row may fail to come closer to the end.
const patience = 5

// ErrOutrun means that the store changes faster than it can be copied.
var ErrOutrun = errors.New("the backup cannot keep up with the store")

const outrunAdvice = "Run the backup closer to the buckets, or on a faster link. It will go on from what it has copied"

// Options configures Run.
type Options struct {
	// A backup is dropped once it is not among the KeepLast newest, and is older than KeepFor. If both are zero, none is.
	KeepLast int
	KeepFor  time.Duration
	// Verify reads the last backup's objects, and copies again those that are damaged. It is off because it reads the whole
	// backup, where a run without it only lists the objects and their sizes. Turn it on now and then. See journal/backup.md.
	Verify bool
	Random func() uint64
	// Progress, which may be nil, is told of each step, by one goroutine at a time.
	Progress func(Progress)
}

// Run adds a backup of a store to a destination. If it returns no error, that backup has every write that was acknowledged before the call.
func Run(ctx context.Context, store, destination *bucket.Client, opt Options) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cat, err := catalog.Open(ctx, store)
	if err != nil {
		return nil, err
	}
	if cat.Current().Format < catalog.FormatNumbered {
		return nil, catalog.ErrOlder
	}
	to := archive{destination}
	if err := to.claim(ctx, cat.ID); err != nil {
		return nil, err
	}
	b := &backer{Options: opt, store: store, catalog: cat, to: to, meter: &meter{tell: opt.Progress}}
	for range patience {
		if result, err := b.attempt(ctx); !errors.Is(err, errOvertaken) {
			return result, err
		}
	}
	return nil, errors.New("other backups keep finishing first: run only one at a time to this destination")
}

type backer struct {
	Options
	store   *bucket.Client
	catalog *catalog.Catalog
	to      archive
	meter   *meter
	notes   []string
}

// attempt makes the backup with the next number, or returns errOvertaken.
func (b *backer) attempt(ctx context.Context) (*Result, error) {
	b.notes = nil // an attempt that was overtaken takes what its rival has dropped for damage
	last, number, err := b.to.newest(ctx)
	if err != nil {
		return nil, err
	}
	if err := b.checkHistory(ctx, last); err != nil {
		return nil, err
	}
	if last != nil && last.own().Number != number {
		b.notes = append(b.notes, fmt.Sprintf("The manifest of backup %d is damaged, so that backup is dropped.", number))
	}
	objects, err := b.reusable(ctx, last, number+1)
	if err != nil {
		return nil, err
	}
	m, err := b.copyInRounds(ctx, objects)
	if err != nil {
		return nil, err
	}
	if m.homes, err = b.homesSince(ctx, last); err != nil {
		return nil, err
	}
	oldest, err := b.chooseKept(ctx, m, last)
	if err != nil {
		return nil, err
	}
	if err := b.to.add(ctx, m); err != nil {
		return nil, err
	}
	if err := b.to.prune(ctx, oldest, m); err != nil {
		b.notes = append(b.notes, fmt.Sprintf("The backup is whole, but some old objects could not be deleted: %v", err))
	}
	return &Result{
		Store: fmt.Sprintf("%016x", b.catalog.ID), Backup: m.own(), Kept: m.kept,
		Size: Amount{len(m.objects), m.bytes()}, Copied: b.meter.copied(), Notes: b.notes,
	}, nil
}

// homesSince adds the store's homes to those of the last backup, which may have reached it by another name.
func (b *backer) homesSince(ctx context.Context, last *manifest) (homes, error) {
	h, notes, err := readHomes(ctx, b.store)
	b.notes = append(b.notes, notes...)
	if last != nil {
		h = h.with(last.homes)
	}
	return h, err
}

// checkHistory fails unless the store has come from what the last backup holds, so that a bucket
// which was rolled back cannot push out the backups of what it has lost.
func (b *backer) checkHistory(ctx context.Context, last *manifest) error {
	if last == nil {
		return nil
	}
	if last.image.Store.ID != b.catalog.ID {
		return errOtherStore(last.image.Store.ID, b.catalog.ID)
	}
	cp, err := b.refresh(ctx) // after the manifest was read, which a rival may just have made
	if err == nil && !cp.Descends(last.image.Origin()) {
		err = fmt.Errorf("no backup was made or dropped, since the store has been rolled back, and lacks some of %s: "+
			"restore that, or give this store's backups a new prefix", last.own())
	}
	return err
}

func (b *backer) refresh(ctx context.Context) (*catalog.Checkpoint, error) {
	return persist(ctx, func() (*catalog.Checkpoint, error) { return b.catalog.Refresh(ctx) })
}

// reusable returns the objects that backup number need not copy: those of the last one, and those that a killed run has left.
func (b *backer) reusable(ctx context.Context, last *manifest, number uint64) (*pool, error) {
	stored, err := list(ctx, b.to.client, objectsFolder)
	if err != nil {
		return nil, err
	}
	p := &pool{number: number, stored: map[string]bucket.Entry{}}
	if last != nil {
		sound, lacking := last.among(stored)
		if b.Verify {
			if sound, err = b.to.verify(ctx, last, sound); err != nil {
				return nil, err
			}
			lacking = len(last.objects) - len(sound)
		}
		if lacking > 0 {
			b.notes = append(b.notes, fmt.Sprintf("%d objects of backup %d are missing or damaged. This backup does not rely on them, but earlier ones may.", lacking, last.own().Number))
		}
		p.add(sound...)
	}
	for _, e := range stored {
		if name, ok := parseObjectKey(e.Key); ok && name.number == number {
			p.add(e)
		}
	}
	return p, nil
}

// copyInRounds returns the manifest of the first round from which nothing was swept.
func (b *backer) copyInRounds(ctx context.Context, objects *pool) (*manifest, error) {
	least := int64(math.MaxInt64)
	var suspects map[string]error
	for stalled := 0; stalled < patience; stalled++ {
		c := newCopier(b.store, b.to.client, objects, b.meter)
		m, err := b.round(ctx, c, objects)
		if err != nil || len(c.flaws) == 0 {
			return m, err
		}
		if suspects, err = b.judge(ctx, c.flaws, suspects); err != nil {
			return nil, err
		}
		if c.blockBytes < least {
			least = c.blockBytes
			stalled = -1
		}
		b.meter.change(func(p *Progress) { p.Stalled = stalled + 1 })
	}
	return nil, fmt.Errorf("%w: in %d rounds, compaction has each time deleted objects before they were copied. %s", ErrOutrun, b.meter.now.Round, outrunAdvice)
}

func (b *backer) round(ctx context.Context, c *copier, objects *pool) (*manifest, error) {
	objects.needed = map[string]bucket.Entry{}
	policy, err := access.Export(ctx, b.store)
	if err != nil {
		return nil, err
	}
	if err := c.copyRules(ctx); err != nil {
		return nil, err
	}
	image, err := persist(ctx, func() (*catalog.Image, error) { return b.catalog.Image(ctx, b.Random) })
	if errors.Is(err, catalog.ErrOutrun) {
		return nil, fmt.Errorf("%w: %w. %s", ErrOutrun, err, outrunAdvice)
	} else if err != nil {
		return nil, err
	}
	now := slices.MaxFunc([]time.Time{time.Now(), image.Stored}, time.Time.Compare) // this machine's clock may be behind
	own := Point{Number: objects.number, Time: now.UTC().Truncate(time.Millisecond)}
	if err := c.copyRows(ctx, image); err != nil {
		return nil, err
	}
	return &manifest{kept: []Point{own}, image: image, policy: policy, objects: sortedEntries(objects.needed)}, nil
}

// persist repeats a read of the catalog that has timed out, as it does when this process is paused. The client's other calls go on by themselves.
func persist[T any](ctx context.Context, read func() (T, error)) (value T, err error) {
	for range patience {
		if value, err = read(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return value, err
		}
	}
	return value, fmt.Errorf("%w: %d reads of its catalog have timed out. %s", ErrOutrun, patience, outrunAdvice)
}

// judge returns the flawed objects that compaction has not swept. It fails if the round before could not read one of them either.
func (b *backer) judge(ctx context.Context, flaws, earlier map[string]error) (suspects map[string]error, err error) {
	cp, err := b.refresh(ctx)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(flaws, func(key string, _ error) bool { return compact.Garbage(cp, key) })
	for _, key := range slices.Sorted(maps.Keys(flaws)) {
		if earlier[key] != nil {
			return nil, fmt.Errorf("no backup was made, since the store is damaged: %w", commit.Damage(key, flaws[key]))
		}
	}
	return flaws, nil
}

// chooseKept lists in m the earlier backups that stay, and returns the manifest of the oldest, which may be m.
func (b *backer) chooseKept(ctx context.Context, m, last *manifest) (oldest *manifest, err error) {
	if last == nil {
		return m, nil
	}
	own := m.own()
	m.kept = append(slices.Clone(last.kept), own)
	for i, earlier := range m.kept {
		if earlier.Time.After(own.Time) { // it was dated by a clock that was ahead
			m.kept[i].Time = own.Time
		}
	}
	for ; len(m.kept) > 1; m.kept = m.kept[1:] {
		if !b.keeps(len(m.kept), m.image.Passed().Sub(m.kept[0].Time)) { // backups age as rows do, so no wrong clock drops one
			continue
		}
		if oldest, err = b.to.read(ctx, m.kept[0].Number); !errors.Is(err, errUnreadable) {
			return oldest, err
		}
		b.notes = append(b.notes, fmt.Sprintf("The manifest of backup %d is damaged, so that backup is dropped.", m.kept[0].Number))
	}
	return m, nil
}

// keeps reports whether the nth newest backup stays.
func (opt Options) keeps(nth int, age time.Duration) bool {
	return opt.KeepLast == 0 && opt.KeepFor == 0 || nth <= opt.KeepLast || opt.KeepFor > 0 && age <= opt.KeepFor
}
