package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/access"
	"pail/internal/base/keys"
	"pail/internal/repair"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
)

var errChanging = errors.New("the source has changed during the salvage, so stop whatever writes to it, and salvage again")

// Salvage makes a new store from whatever a source holds: a torn copy, a bucket that was rolled back, a damaged store or a damaged backup.
// It repairs a private view of the source, and restores that, so it never writes to the source.
// It takes over the target from any restore that has not finished there.
func Salvage(ctx context.Context, source, target *bucket.Client, signals func(*keys.Hasher) signal.Set, opt RestoreOptions) (*Restored, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &restorer{RestoreOptions: opt, to: target, meter: &meter{tell: opt.Progress}}
	v, err := r.viewOf(ctx, source)
	if err != nil {
		return nil, err
	}
	if err := r.takeOver(ctx); err != nil {
		return nil, err
	}
	v.newBlocks = target
	mended := v.client()
	defer mended.Close()
	plan, err := repair.Salvage(ctx, mended, signals, opt.Random)
	if err != nil {
		return nil, err
	}
	if len(plan.Unmendable) > 0 {
		step := plan.Unmendable[0]
		return nil, fmt.Errorf("the source cannot be salvaged, because of its object %s: %s. %s", step.Key, step.Why, step.Action)
	}
	r.result.Salvage = plan.Steps
	if err := r.checkStill(ctx, source, plan); err != nil {
		return nil, err
	}
	cat, err := catalog.Open(ctx, mended)
	if err != nil {
		return nil, err
	}
	image, err := cat.Image(ctx, opt.Random)
	if err != nil {
		return nil, err
	}
	flaws, err := r.copyFrom(ctx, mended, image)
	if err != nil {
		return nil, err
	}
	for key, why := range flaws {
		return nil, fmt.Errorf("%w: %s: %w", errChanging, key, why)
	}
	if err := r.dropStrayBlocks(ctx, image); err != nil {
		return nil, err
	}
	policy, err := access.Export(ctx, mended)
	if err != nil {
		return nil, err
	}
	return r.finish(ctx, image, policy)
}

// viewOf returns a view of the chosen backup if the source holds backups, and else of all that it holds now.
func (r *restorer) viewOf(ctx context.Context, source *bucket.Client) (*view, error) {
	newest, _, err := archive{source}.newest(ctx)
	if err != nil {
		return nil, err
	}
	if newest != nil {
		r.homes = newest.homes
		return r.viewOfBackup(ctx, archive{source}, newest)
	}
	if _, err := catalog.StoredFormat(ctx, source); errors.Is(err, catalog.ErrClaimed) {
		return nil, fmt.Errorf("the source has neither a store nor the manifest of a backup: %w", err)
	} else if err != nil {
		return nil, err
	}
	if found, err := catalog.Exists(ctx, source); err != nil {
		return nil, err
	} else if !found {
		return nil, errors.New("the source holds neither a store nor backups: check the URL")
	}
	if !r.At.IsZero() {
		return nil, errors.New("the source holds a store and no backups, so --at has nothing to choose from")
	}
	if r.homes, r.result.Notes, err = readHomes(ctx, source); err != nil {
		return nil, err
	}
	entries, err := list(ctx, source, "")
	if err != nil {
		return nil, err
	}
	r.listed = entries
	v := newView()
	v.versioned = source
	for _, e := range entries {
		v.show(e.Key, source, e)
	}
	return v, nil
}

// checkStill looks whether nodes or backups are still at work on the source.
// New commits are not salvaged, and what has been swept or dropped meanwhile looks lost.
func (r *restorer) checkStill(ctx context.Context, source *bucket.Client, plan *repair.Plan) error {
	if r.listed == nil {
		return archive{source}.checkKept(ctx, r.result.Backup)
	}
	now, err := list(ctx, source, "")
	if err != nil {
		return err
	}
	hasMore := func(some, others []bucket.Entry) bool {
		return slices.ContainsFunc(some, func(e bucket.Entry) bool {
			_, inBoth := findEntry(others, e.Key)
			return !inBoth && hasAnyPrefix(e.Key, []string{commit.CommitsFolder, segment.Folder, block.Folder})
		})
	}
	if hasMore(r.listed, now) && len(plan.Losses()) > 0 {
		return errChanging
	}
	if hasMore(now, r.listed) {
		r.note("Something still writes to the source. The new store lacks what was written after this salvage began.")
	}
	return nil
}

func (r *restorer) viewOfBackup(ctx context.Context, from archive, newest *manifest) (*view, error) {
	points := upTo(newest.kept, r.At)
	if len(points) == 0 {
		return nil, errNoneBefore(r.At, newest)
	}
	r.result.Backup = points[len(points)-1]
	m, err := from.read(ctx, r.result.Backup.Number)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be salvaged, so choose another with --at: %w", r.result.Backup, err)
	}
	stored, err := list(ctx, from.client, objectsFolder)
	if err != nil {
		return nil, err
	}
	// An object of the wrong size counts too, since some of a segment's sections may be intact.
	v := from.open(m, slices.DeleteFunc(stored, func(e bucket.Entry) bool { return !m.names(e.Key) }))
	if len(newest.policy) > 0 {
		v.keep(access.Key, newest.policy)
	}
	return v, nil
}

// takeOver claims the target under a new id. No two salvages come to the same catalog, so it deletes what an earlier run has left, except for blocks.
func (r *restorer) takeOver(ctx context.Context) error {
	earlier, err := r.checkTarget(ctx)
	if err != nil {
		return err
	}
	own := terms{Purpose: forSalvage, ID: r.Random()}
	if r.claim, err = own.claim().Stake(ctx, r.to, earlier); err != nil {
		return errTarget(err)
	}
	if termsOf(r.claim).ID != own.ID {
		return errTarget(errors.New("another restore has just claimed it"))
	}
	if earlier == nil {
		return nil
	}
	folders := []string{segment.Folder, commit.CommitsFolder, stamp.Folder, rules.Folder, catalog.PagesFolder}
	objects := slices.Concat(catalog.MarkKeys, access.Keys, []string{catalog.StoreKey, catalog.SpareStoreKey, catalog.CheckpointKey, catalog.RollKey, homesKey})
	return r.deleteFromTarget(ctx, "", func(key string) bool { return hasAnyPrefix(key, folders) || slices.Contains(objects, key) })
}

// dropStrayBlocks deletes the blocks of earlier runs that the image does not name. It may not know their lanes, so no sweeper would.
func (r *restorer) dropStrayBlocks(ctx context.Context, image *catalog.Image) error {
	return r.deleteFromTarget(ctx, block.Folder, func(key string) bool {
		lane, n, ok := commit.ParseKey(block.Folder, key)
		return ok && image.Block(block.ID{Lane: uint64(lane), N: n}) == nil
	})
}

func (r *restorer) deleteFromTarget(ctx context.Context, folder string, unwanted func(key string) bool) error {
	entries, err := list(ctx, r.to, folder)
	if err != nil {
		return err
	}
	var garbage []string
	for _, e := range entries {
		if unwanted(e.Key) {
			garbage = append(garbage, e.Key)
		}
	}
	for batch := range slices.Chunk(garbage, bucket.PageSize) {
		if err := r.claim.Check(ctx, r.to); err != nil {
			return err
		}
		if err := r.to.Delete(ctx, batch); err != nil {
			return fmt.Errorf("delete what an earlier run has left: %w", err)
		}
	}
	return nil
}
