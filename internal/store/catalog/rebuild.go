package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// leap is how far a rebuilt checkpoint's numbers are past the highest that can be found.
const leap = 1 << 20

// Inventory is what a bucket was found to hold.
type Inventory struct {
	// Format is that of the identity. It counts only if no checkpoint is left.
	Format    Format
	Lanes     []FoundLane
	Blocks    []Block
	Holes     segment.Holes
	Retention Retention
	Deletions Deletions
	// Now is the latest time that the bucket's clock has shown.
	Now time.Time
}

// FoundLane is a lane as its slots show it.
type FoundLane struct {
	Lane
	// Compacted is the position of an ingest lane below which its rows are in blocks.
	Compacted commit.Position
}

// Rebuild returns a candidate that holds an inventory.
//
// Its generation and epochs are beyond all that the store has had, even if nothing
// is left to say what those were: no store has had more of them than there have been
// milliseconds. So every node takes it for a successor, finds that compaction has passed
// it, and starts again from the blocks. No flush from before starts at its watermarks.
func (r *Remains) Rebuild(found Inventory, random func() uint64) *Checkpoint {
	c := First(random())
	start := uint64(max(found.Now.UnixMilli(), 1))
	if highest := r.highest(found.Blocks); highest > 0 {
		start = max(start, highest+leap)
	}
	c.Format = max(found.Format, FormatUnnumbered)
	for _, old := range slices.Backward(r.All()) {
		c.Format = old.Format
		c.Upgraded = old.Upgraded
		c.Shards = old.Shards
		c.lag = old.lag
		c.storedClock = old.storedClock // or a repair would accept a jump of the clocks
	}
	for kind, shards := range c.Shards {
		c.Shards[kind] = nil
		for _, s := range shards {
			c.Shards[kind] = append(c.Shards[kind], Shard{Keys: s.Keys, Watermark: start})
		}
	}
	c.storedClock = r.clock
	c.Generation = start
	c.Rebuilt = start
	c.Floor = start
	c.Epoch = start
	c.Holes = found.Holes
	c.Retention = found.Retention
	c.Retention.Version = start
	c.terms = []term{{start, c.nonce}}
	c.setLanes(slices.SortedFunc(slices.Values(found.Lanes), func(a, b FoundLane) int { return cmp.Compare(a.Lane.Lane, b.Lane.Lane) }))
	r.keepOrigins(c)
	c.blocks.inline = slices.SortedFunc(slices.Values(found.Blocks), func(a, b Block) int { return a.sortKey().compare(b.sortKey()) })
	c.Deletions = found.Deletions
	if c.Deletions.Version > 0 {
		c.Format = max(c.Format, FormatFourth)
	}
	for i := range c.blocks.inline {
		c.blocks.inline[i].Purged = 0 // it may be of a history that is lost
	}
	c.repage(random)
	return c
}

// keepOrigins gives c the epochs that show when its holes' commits came, so that live tails can tell whether they have sent those lines.
// Where two histories meet, one number may stand for two epochs.
func (r *Remains) keepOrigins(c *Checkpoint) {
	all := r.All()
	if len(all) == 0 || !all[0].Whole || r.PutBack() {
		return
	}
	needed := all[0].epochsOfOrigins(c.Holes)
	var kept []epoch
	for e := range all[0].epochs.all() {
		if needed[e.number] {
			kept = append(kept, *e)
		}
	}
	c.epochs.inline = append(kept, c.epochs.inline...)
}

// highest returns the highest generation or epoch of which a trace is left. Each earlier
// rebuild may have leapt further ahead of the clock, and left its start as the version of the retention.
func (r *Remains) highest(blocks []Block) uint64 {
	highest := max(r.Retention.Version, r.Retention.by.Generation)
	for _, old := range r.All() {
		highest = max(highest, old.Generation, old.Epoch)
	}
	for _, b := range blocks {
		if b.Kind == signal.Logs {
			highest = max(highest, signal.ReadArrivals(b.Note).Last)
		}
	}
	return highest
}

// setLanes sets the lanes, and the epochs from Floor on.
func (c *Checkpoint) setLanes(lanes []FoundLane) {
	var compacted commit.Frontier
	for _, lane := range lanes {
		ingest := lane.Kind == commit.Ingest
		if lane.Closed && (!ingest || lane.Compacted.Next == lane.Next) {
			c.retired.inline = append(c.retired.inline, retiredLane{lane.Lane.Lane, lane.Next})
			continue
		}
		c.Lanes = append(c.Lanes, Lane{Position: lane.Position, Kind: lane.Kind, Writer: lane.Writer, Closed: lane.Closed})
		if ingest && lane.Compacted.Next > 0 {
			compacted = append(compacted, lane.Compacted)
		}
	}
	c.epochs = list[epoch]{inline: []epoch{{c.Epoch, compacted}}}
	c.endEpochs()
	for i := range c.Lanes {
		if c.Lanes[i].Closed {
			c.Lanes[i].ClosedIn = c.Epoch
		}
	}
}

// Replace stores a rebuilt candidate, unless the checkpoint has changed since the remains were read.
func (r *Remains) Replace(ctx context.Context, client *bucket.Client, next *Checkpoint) error {
	return put(ctx, client, next, replacing(r.etag))
}

// Drop gives up a live block, in a candidate.
func (c *Checkpoint) Drop(id block.ID) { c.blocks.remove(sortKey{id.Lane, id.N}) }

// NoteLoss has a candidate say that rows have been given up. The version skips a number, so that caches drop
// the rows of a lost block as they do when it Lengthens, and it passes the epoch, which is for LossSince.
func (c *Checkpoint) NoteLoss() { c.Retention.Version = max(c.Retention.Version, c.Epoch) + 2 }

// LossSince reports whether a commit after some epoch may have been given up, or changed, by a repair.
func (c *Checkpoint) LossSince(epoch uint64) bool { return c.Retention.Version > epoch }

// Correct has a candidate say that a live block's rows are in some blocks, of which it may be one.
func (c *Checkpoint) Correct(id block.ID, by ...block.Meta) {
	if live := c.Block(id); live != nil {
		amended := *live
		c.Drop(id)
		for _, amended.Meta = range by {
			c.blocks.add(amended)
		}
	}
}
