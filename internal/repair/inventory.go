package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const labelsAtOnce = 32

// inventory finds what a new catalog must hold. It takes a row twice rather than
// not at all, since every scan and merge drops duplicates.
type inventory struct {
	client  *bucket.Client
	signals signal.Set
	remains *catalog.Remains

	lanes      map[commit.LaneID]*laneObjects
	registered map[commit.LaneID]bool
	slots      []bucket.Entry
	blocks     map[block.ID]bucket.Entry
	// base, which may be nil, is a whole checkpoint after which nothing was swept.
	// What it needs and the bucket lacks was lost, and not merged away.
	base *catalog.Remnant
	// complete means that there is a base, that the bucket has all its live blocks, and that no other checkpoint was put back.
	complete bool
	// restored means that a checkpoint was put back, and that the bucket has objects of it which the witness calls garbage.
	restored bool
	// settled, which may be nil, is the stored checkpoint if its garbage must be left out: it has all its blocks,
	// or it follows a lift, so that nothing says any more which rows of the garbage are deleted. If it lacks a page, the note of that lift stands in.
	settled *catalog.Remnant
	// lifts are the deletions that some of the remains have, and that were lifted since.
	lifts []catalog.Lift

	mu         sync.Mutex
	found      catalog.Inventory
	step       Step
	unreadable []commit.Flaw
	// damaged has the blocks that are left out, since they cannot be read.
	damaged []setAside
}

// laneObjects is what a listing shows of one lane.
type laneObjects struct {
	slots, segments []uint64 // in order
	hasBlocks       bool
}

func (v *inventory) take(ctx context.Context) error {
	if err := v.list(ctx); err != nil {
		return err
	}
	if err := v.passOverOldStore(ctx); err != nil {
		return err
	}
	recent := slices.DeleteFunc(v.remains.All(), func(c *catalog.Remnant) bool { return c.Outlived(v.slots, v.registered) })
	mayBeBase := func(c *catalog.Remnant) bool { return c.Whole && (c != v.remains.Stored || !v.remains.PutBack()) }
	if i := slices.IndexFunc(recent, mayBeBase); i >= 0 {
		v.base = recent[i]
		v.found.Holes = slices.Clone(v.base.Holes)
		v.complete = !v.remains.PutBack() && v.hasBlocksOf(v.base)
	}
	v.settled = v.remains.AfterLift
	own := v.remains.Own()
	lifted := own != nil && own.Deletions.LastLift() > 0
	if own != nil && own.Whole && (lifted || own == v.remains.Stored && v.hasBlocksOf(own)) {
		v.settled = own
	} else if lifted && v.settled == nil && !v.complete {
		v.advise("Deletions have been lifted. If the bucket has objects again from before that, their deleted rows show again.")
	}
	if newest, err := v.witnessIsNewest(ctx); err != nil {
		return err
	} else if newest {
		recent = append(recent, v.remains.Witness)
	}
	v.chooseRetention(recent)
	if err := v.takeLanes(ctx); err != nil {
		return err
	}
	if err := v.takeBlocks(ctx); err != nil {
		return err
	}
	// A lift that shows only in the copy of the deletions means a copy of a live bucket. Nothing says which of its objects came after the lift.
	v.chooseDeletions(v.remains.Unexplained())
	v.takeMissingBlocks()
	v.step.UnknownLosses = v.base == nil || v.remains.Undone()
	source := "the bucket alone"
	if v.base != nil {
		source = fmt.Sprintf("checkpoint %d and all that was written since", v.base.Generation)
	} else {
		v.advise("No whole and recent checkpoint is left to say what the store should hold. So rows whose objects were deleted by anything but Pail cannot be listed here.")
	}
	v.step.Action = fmt.Sprintf("rebuild the catalog from %s, with %d blocks and %d lanes", source, len(v.found.Blocks), len(v.found.Lanes))
	return nil
}

func (v *inventory) advise(format string, args ...any) {
	v.step.Advice = append(v.step.Advice, fmt.Sprintf(format, args...))
}

// list lists each folder after those whose objects name its own.
func (v *inventory) list(ctx context.Context) error {
	v.lanes = map[commit.LaneID]*laneObjects{}
	v.registered = map[commit.LaneID]bool{}
	v.blocks = map[block.ID]bucket.Entry{}
	for _, folder := range []string{commit.CommitsFolder, commit.LanesFolder, commit.SecondLanesFolder, segment.Folder, block.Folder, catalog.CheckpointKey, catalog.WitnessKey} {
		entries, err := v.client.ListTwice(ctx, folder)
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		for _, e := range entries {
			if e.Modified.After(v.found.Now) {
				v.found.Now = e.Modified
			}
			v.note(folder, e)
			v.noteReturn(e)
		}
	}
	return nil
}

func (v *inventory) note(folder string, e bucket.Entry) {
	id, n, ok := commit.ParseKey(folder, e.Key)
	if !ok || e.Key == block.Stop.Key() || e.Key != id.KeyIn(folder) && e.Key != commit.ObjectKey(folder, id, n) {
		return
	}
	lane := v.objectsOf(id)
	switch folder {
	case commit.CommitsFolder:
		lane.slots = append(lane.slots, n)
		v.slots = append(v.slots, e)
	case commit.LanesFolder, commit.SecondLanesFolder:
		v.registered[id] = true
	case segment.Folder:
		lane.segments = append(lane.segments, n)
	case block.Folder:
		lane.hasBlocks = true
		v.blocks[block.ID{Lane: uint64(id), N: n}] = e
	}
}

func (v *inventory) objectsOf(id commit.LaneID) *laneObjects {
	if v.lanes[id] == nil {
		v.lanes[id] = new(laneObjects)
	}
	return v.lanes[id]
}

// takeMissingBlocks takes the blocks that a checkpoint names and the bucket lacks, for the next pass to give up.
// It leaves out those that were replaced: a successor of that checkpoint shows it, or else a later block does.
func (v *inventory) takeMissingBlocks() {
	all := v.remains.All()
	if len(all) == 2 && all[0].Whole && !v.remains.Forked() && !v.remains.Undone() && all[1] != v.base {
		all = all[:1]
	}
	stored := v.found.Blocks
	taken := map[block.ID]bool{}
	for _, c := range all {
		later := slices.DeleteFunc(slices.Clone(stored), func(b catalog.Block) bool {
			return c == v.base || c.Block(b.ID) != nil || compact.Garbage(c.Checkpoint, b.ID.Key())
		})
		for b := range c.Blocks() {
			if !v.has(b) && !taken[b.ID] && !slices.ContainsFunc(later, func(l catalog.Block) bool { return mayBeMergedFrom(&l, b) }) {
				taken[b.ID] = true
				v.found.Blocks = append(v.found.Blocks, *b)
			}
		}
	}
}

func (v *inventory) has(b *catalog.Block) bool {
	_, there := v.blocks[b.ID]
	return there
}

func (v *inventory) hasBlocksOf(c *catalog.Remnant) bool {
	for b := range c.Blocks() {
		if !v.has(b) {
			return false
		}
	}
	return true
}

// hasLaterBlocks reports whether the bucket has a block that no checkpoint names, or knows to be garbage.
func (v *inventory) hasLaterBlocks() bool {
	for id, e := range v.blocks {
		knows := func(c *catalog.Remnant) bool { return c.Block(id) != nil || compact.Garbage(c.Checkpoint, e.Key) }
		if !slices.ContainsFunc(v.remains.All(), knows) {
			return true
		}
	}
	return false
}

// mayBeMergedFrom reports whether a block has all the keys, times and tenants of another, and as many rows.
func mayBeMergedFrom(merged, input *catalog.Block) bool {
	return merged.Kind == input.Kind && merged.Keys.Covers(input.Keys) && merged.MinTime <= input.MinTime && input.MaxTime <= merged.MaxTime &&
		input.Tenants&^merged.Tenants == 0 && merged.Rows >= input.Rows
}

// takeBlocks takes every block but those that the base shows to be garbage, which
// a sweeper may be deleting. Unless the inventory is complete it takes those too, since
// a missing block may have been merged from them, or a restore may have brought them back.
func (v *inventory) takeBlocks(ctx context.Context) error {
	var unknown []block.ID
	for id, e := range v.blocks {
		if v.complete && compact.Garbage(v.base.Checkpoint, e.Key) {
			continue
		}
		var known *catalog.Block
		for _, c := range v.remains.All() {
			known = cmp.Or(known, c.Block(id))
		}
		switch ofOtherHistory := known != nil && v.remains.PutBack(); {
		case v.settled != nil && !ofOtherHistory && compact.Garbage(v.settled.Checkpoint, e.Key):
		case known != nil:
			v.found.Blocks = append(v.found.Blocks, *known)
		default:
			unknown = append(unknown, id)
		}
	}
	slices.SortFunc(unknown, func(a, b block.ID) int { return cmp.Compare(a.Key(), b.Key()) })
	return round.Each(ctx, unknown, labelsAtOnce, v.takeBlock)
}

// takeBlock describes a block by its own label.
func (v *inventory) takeBlock(ctx context.Context, id block.ID) error {
	e := v.blocks[id]
	m, err := agreed(func() (block.Meta, error) { return block.Describe(ctx, v.client, id, e.Size) })
	if err == nil {
		m.Weight, err = agreed(func() (signal.Weight, error) { return v.signals[m.Kind].Weigh(ctx, block.OpenUncached(v.client, m)) })
		if refusal.Of(err) == refusal.Damaged {
			err = nil // the next pass gives it up, and can say what it held
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case err == nil:
		v.found.Blocks = append(v.found.Blocks, catalog.Block{Meta: m, Arrived: e.Modified.Unix()})
	case refusal.Of(err) == refusal.Damaged:
		v.damaged = append(v.damaged, setAside{e, catalog.UnknownDamagedKey(id)})
		v.unreadable = append(v.unreadable, commit.Flaw{Key: e.Key, Why: err.Error()})
		v.step.Losses = append(v.step.Losses, Loss{What: e.Key + ", whose label is damaged", Bytes: e.Size, Written: e.Modified, OtherTenants: true})
	case !errors.Is(err, bucket.ErrNotFound):
		return err
	}
	return nil
}
