package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// flushBytes is about how many bytes of chunks a repair makes into blocks at once.
const flushBytes = 16 << 20

// repurger takes the rows of lifted deletions out of the objects that a restore has brought back from before the lifts.
// If such a deletion stood again instead, it would also take the rows that were sent since.
//
// It only adds blocks, on a lane of its own that is closed from the start. So it may be killed at any point.
type repurger struct {
	*mender
	inv *inventory
	ownLane
}

// repurge changes what an inventory has found. Unless the repair is applied, it only finds the losses.
func (r *repairer) repurge(ctx context.Context, inv *inventory) error {
	if len(inv.lifts) == 0 && (!r.salvaging || len(inv.found.Holes) == 0) {
		return nil
	}
	p := &repurger{mender: &mender{repairer: r, checker: newChecker(r.client, inv.signals), cp: &catalog.Checkpoint{Retention: inv.found.Retention}}, inv: inv, ownLane: ownLane{signals: inv.signals, lane: commit.LaneID(r.Random())}}
	p.checker.sound = r.sound
	p.findTenants(ctx)
	if err := p.dropDamaged(ctx); err != nil {
		return err
	}
	if r.Apply {
		for _, lift := range inv.lifts {
			if err := lift.Note(ctx, r.client); err != nil {
				return err
			}
		}
		if _, err := commit.Fence(ctx, r.client, commit.ID{Lane: p.lane}); err != nil {
			return err
		}
		own := catalog.Lane{Position: commit.Position{Lane: p.lane}, Kind: commit.Compaction, Closed: true}
		inv.found.Lanes = append(inv.found.Lanes, catalog.FoundLane{Lane: own})
		if err := p.purgeBlocks(ctx); err != nil {
			return err
		}
	}
	for i := range inv.found.Lanes {
		if lane := &inv.found.Lanes[i]; lane.Kind == commit.Ingest {
			if err := p.flushLane(ctx, lane); err != nil {
				return err
			}
		}
	}
	return nil
}

// liftedAfter returns the deletions that were lifted after some object had been swept.
func (p *repurger) liftedAfter(swept func(by *catalog.Checkpoint) bool) (lifted []signal.Deletion) {
	for _, lift := range p.inv.lifts {
		if swept(lift.By) {
			lifted = append(lifted, lift.Deletion.Deletion)
		}
	}
	return lifted
}

// liftedOf returns the lifted deletions whose rows a block may have.
func (p *repurger) liftedOf(b *catalog.Block) []signal.Deletion {
	lifted := p.liftedAfter(func(by *catalog.Checkpoint) bool { return compact.Garbage(by, b.ID.Key()) })
	return slices.DeleteFunc(lifted, func(d signal.Deletion) bool { return !d.MayCover(b.Kind, &b.Contents) })
}

// dropDamaged gives up the blocks that would have to be purged, and that two checks in a row cannot read.
// The next pass must not judge those: if they could be read by then, they would show the deleted rows.
func (p *repurger) dropDamaged(ctx context.Context) error {
	blocks := p.inv.found.Blocks
	p.inv.found.Blocks = nil
	for _, b := range blocks {
		var err error
		if len(p.liftedOf(&b)) > 0 && !p.sound[b.ID.Key()] {
			if err = p.checker.checkBlock(ctx, b.Meta); err != nil {
				err = p.checker.checkBlock(ctx, b.Meta)
			}
		}
		_, miscounted := p.checker.miscounted[b.ID.Key()]
		switch {
		case !isVerdict(err):
			return err
		case err == nil || miscounted || errors.Is(err, signal.ErrDoubled):
			p.inv.found.Blocks = append(p.inv.found.Blocks, b)
		default:
			p.inv.step.Losses = append(p.inv.step.Losses, p.lossOf(&b))
			if e, stored := p.inv.blocks[b.ID]; stored {
				p.inv.damaged = append(p.inv.damaged, setAside{e, catalog.DamagedKey(&b)})
			}
		}
	}
	return nil
}

func (p *repurger) purgeBlocks(ctx context.Context) error {
	blocks := p.inv.found.Blocks
	p.inv.found.Blocks = nil
	for _, b := range blocks {
		replaced, err := p.purgeBlock(ctx, b, p.liftedOf(&b))
		if err != nil {
			return fmt.Errorf("%s has been read soundly, so nothing is given up: check the link to the bucket, and repair again: %w", b.ID.Key(), err)
		}
		if !replaced {
			p.inv.found.Blocks = append(p.inv.found.Blocks, b)
		}
	}
	return nil
}

func (p *repurger) purgeBlock(ctx context.Context, b catalog.Block, lifted []signal.Deletion) (replaced bool, err error) {
	if len(lifted) == 0 {
		return false, nil
	}
	s, in := p.inv.signals[b.Kind], block.OpenUncached(p.client, b.Dated())
	if covers, err := signal.Covers(ctx, s, in, lifted); !covers {
		return false, err
	}
	err = p.addBlocks(b, func(out signal.BlockSink) error { return s.Purge(ctx, in, lifted, out) })
	return err == nil, err
}

// addBlocks adds to the inventory the blocks that write makes. They have the signal and the dates of like.
func (p *repurger) addBlocks(like catalog.Block, write func(signal.BlockSink) error) error {
	made, err := p.writeBlocks(p.client, like.Kind, write)
	for _, like.Meta = range made {
		p.inv.found.Blocks = append(p.inv.found.Blocks, like)
	}
	return err
}

// flushLane makes blocks of a lane's commits from before any lift, as far as the new catalog would need those.
func (p *repurger) flushLane(ctx context.Context, lane *catalog.FoundLane) error {
	var rows segment.Slice
	var lifted []signal.Deletion
	unread := false
	for slots := range slices.Chunk(p.takeCommits(lane), labelsAtOnce) {
		commits, err := p.readCommits(ctx, slots)
		if err != nil {
			return err
		}
		for _, c := range commits {
			next := p.liftedAfter(func(by *catalog.Checkpoint) bool { return c.slot.Seq < compact.Spent(by, c.slot.Lane).Next })
			if len(next) != len(lifted) || rows.EncodedSize() > flushBytes {
				if err := p.flush(ctx, rows, lifted); err != nil {
					return err
				}
				rows, lifted = segment.Slice{}, next
			}
			rows.Append(c.rows, segment.Everything)
			p.inv.step.Losses = append(p.inv.step.Losses, c.losses...)
			unread = unread || !c.whole
		}
	}
	if unread {
		p.inv.step.Losses = append(p.inv.step.Losses, Loss{What: "some writes of lane " + lane.Lane.Lane.String(), Unsure: true, OtherTenants: true})
	}
	return p.flush(ctx, rows, lifted)
}

// takeCommits returns those commits, in order, and has the inventory say that they are in blocks.
func (p *repurger) takeCommits(lane *catalog.FoundLane) (slots []commit.ID) {
	spent := commit.Position{Lane: lane.Lane.Lane}
	for _, lift := range p.inv.lifts {
		spent = spent.Join(compact.Spent(lift.By, spent.Lane))
	}
	spent.Next, spent.Done = min(spent.Next, lane.Next), min(spent.Done, lane.Done)
	var seqs []uint64
	p.inv.found.Holes = slices.DeleteFunc(p.inv.found.Holes, func(h segment.Hole) bool {
		taken := h.Commit.Lane == spent.Lane && (p.salvaging || h.Commit.Seq < spent.Next)
		if taken {
			seqs = append(seqs, h.Commit.Seq)
		}
		return taken
	})
	for seq := lane.Compacted.Next; seq < spent.Next; seq++ {
		seqs = append(seqs, seq)
	}
	lane.Compacted = lane.Compacted.Join(spent) // its Done too, or a lost record could be made again of earlier segments
	slices.Sort(seqs)
	for _, seq := range slices.Compact(seqs) {
		slots = append(slots, commit.ID{Lane: spent.Lane, Seq: seq})
	}
	return slots
}

// intactCommit is what can be read of a commit.
type intactCommit struct {
	slot   commit.ID
	rows   segment.Slice
	losses []Loss
	whole  bool // whether it is certain which segments it had
}

// readCommits reads some commits at once, and returns them in order.
func (p *repurger) readCommits(ctx context.Context, slots []commit.ID) (commits []*intactCommit, err error) {
	for _, slot := range slots {
		commits = append(commits, &intactCommit{slot: slot})
	}
	return commits, round.Each(ctx, commits, len(commits), p.readCommit)
}

func (p *repurger) readCommit(ctx context.Context, c *intactCommit) error {
	rec, ok, err := ReadSlot(ctx, p.client, c.slot)
	if err != nil {
		return err
	}
	indexes, damage := segment.Indexes(rec)
	named := segment.Recalled{ID: c.slot, Segments: slices.Collect(slices.Chunk(indexes, 1)), Whole: true}
	if !ok || rec.Fence || damage != nil {
		var known []commit.Position // or it could take segments from before a lift, whose rows it would not purge
		for _, lift := range p.inv.lifts {
			known = append(known, compact.Spent(lift.By, c.slot.Lane))
		}
		if named, err = recallTwice(ctx, p.client, c.slot, known); err != nil {
			return err
		}
	}
	c.whole = named.Whole
	c.rows, c.losses, err = p.readRecalled(ctx, named)
	return err
}

// flush adds blocks of the rows that no deletion covers. The others are in no object that a later repair could find.
func (p *repurger) flush(ctx context.Context, rows segment.Slice, lifted []signal.Deletion) error {
	scratch := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{NoHedging: true})
	defer scratch.Close()
	for kind := range signal.Kinds {
		if !p.Apply || len(rows[kind]) == 0 {
			continue
		}
		s := p.inv.signals[kind]
		own := slices.DeleteFunc(slices.Clone(lifted), func(d signal.Deletion) bool { return !d.Concerns(kind, keys.All) })
		flushed, err := p.writeBlocks(scratch, kind, func(out signal.BlockSink) error { return s.Flush(ctx, keys.All, rows[kind], out) })
		if err != nil {
			return err
		}
		for _, m := range flushed {
			like := catalog.Block{Meta: m, Arrived: p.inv.found.Now.Add(time.Second).Unix()}
			if err := p.addBlocks(like, func(out signal.BlockSink) error { return s.Purge(ctx, block.OpenUncached(scratch, m), own, out) }); err != nil {
				return err
			}
		}
	}
	return nil
}
