// Package catalog owns the checkpoint: the shard map, the live blocks, the
// lanes, and the frontier of every epoch that is not yet compacted.
//
// Next is the only way from one checkpoint to another, and a pure function.
// Catalog does the I/O: it replaces the stored checkpoint only with If-Match,
// so the stored checkpoints form one chain, whoever writes them. A checkpoint
// that breaks the chain, such as an old one that was put back, is refused.
//
// Beside it lies the roster, which says who the nodes are and which hold each shard. That is only a hint.
package catalog

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Checkpoint is one state of the catalog. It is never changed once stored.
type Checkpoint struct {
	// Format says what may be written to the store.
	Format Format
	// Unnumbered means that a build from before FormatNumbered stored this checkpoint.
	Unnumbered bool

	Generation uint64
	Leader     commit.NodeID
	nonce      uint64 // so that no two candidates have the same bytes
	surveyed   int64  // see Surveyed; in Unix seconds, and 0 for this checkpoint itself
	terms      []term // the last of them is its own
	// Rebuilt is the generation in which a repair last rebuilt the catalog, or 0.
	// What was garbage before then may be needed again.
	Rebuilt uint64

	// Epoch is the newest epoch. It moves on only when there are new commits.
	Epoch uint64
	// Lanes, in order, are the lanes that are open or not yet retired.
	Lanes []Lane
	// Floor is the newest epoch in which a retired lane closed. Frontiers leave
	// retired lanes out, so they mean something only on top of this epoch.
	Floor uint64
	// Heir is an epoch from which on no commit is of a build before FormatNumbered, or 0 while none is known.
	Heir uint64
	// Upgraded is the latest date of a row from before FormatFifth, in Unix nanoseconds, or 0 if the store began in that. See signal.Source.Upgraded.
	Upgraded int64
	// Shards, in order, divide each signal's keys.
	Shards    [signal.Kinds][]Shard
	Retention Retention
	Deletions Deletions
	// Holes are the rows below the watermarks that no block has, because their segments were damaged.
	Holes segment.Holes

	epochs  list[epoch] // from the lowest watermark on
	blocks  list[Block]
	retired list[retiredLane]

	// Stored is when the bucket stored this checkpoint, by its own clock.
	Stored time.Time
	etag   string
	// acceptances counts the times that an operator has accepted the clocks. A node that sees it rise forgets its own doubt.
	acceptances uint64
	// storedClock is the steady clock of the checkpoint's writer, if that was worth storing, and clock is this node's.
	storedClock, clock steadyClock
	read               time.Time // by this node's wall clock
	lag                lag
}

// Lane is what the catalog knows of a lane.
type Lane struct {
	commit.Position
	Kind   commit.Kind
	Writer commit.NodeID
	// Closed means that a fence is in slot Next, since ClosedIn, an epoch.
	Closed   bool
	ClosedIn uint64
	retireAt uint64 // a generation, set once the lane is closed and compacted
}

// retiredLane is a closed lane whose commits are all in blocks. It is kept for
// ever, so that no late copy of its objects can bring it back.
type retiredLane struct {
	lane commit.LaneID
	end  uint64
}

type epoch struct {
	number   uint64
	frontier commit.Frontier
}

// Shard is a range of one signal's keys.
type Shard struct {
	Keys keys.Range
	// Watermark is the last epoch whose rows of these keys are all in blocks.
	Watermark uint64
}

// Block is a live block.
type Block struct {
	block.Meta
	// Level is 0 for a flushed block, and one more than its inputs' highest for a merged one.
	Level int
	// Arrived is when the newest of its rows was flushed, and Expired the time as
	// of which retention was last applied to it, or 0. Both are Unix seconds by
	// the bucket's clock.
	Arrived, Expired int64
	// Purged is a version of the deletions. The block has no row of those that stood then.
	Purged uint64
	// Unverified means that a migration doubts the block's writer. A merger reads it once, and rewrites it if it has rows twice.
	Unverified bool
}

// Dated returns the Meta of b. If that is a log block which does not say when its rows came, it adds what the catalog knows.
func (b *Block) Dated() block.Meta {
	m := b.Meta
	if m.Kind == signal.Logs && m.Note == "" {
		m.Note = signal.Arrivals{Unknown: b.Arrived}.Note()
	}
	return m
}

// Amended reports whether a command stored this checkpoint, and not its Leader.
func (c *Checkpoint) Amended() bool { return c.surveyed != 0 }

// Surveyed returns when the bucket stored the last checkpoint that took in the lanes' new records.
func (c *Checkpoint) Surveyed() time.Time {
	if c.surveyed == 0 {
		return c.Stored
	}
	return time.Unix(c.surveyed, 0)
}

func (c *Checkpoint) laneIndex(id commit.LaneID) (int, bool) {
	return slices.BinarySearchFunc(c.Lanes, id, func(l Lane, id commit.LaneID) int { return cmp.Compare(l.Lane, id) })
}

// Lane returns what is known of a lane. Of a retired lane, that is only its end.
func (c *Checkpoint) Lane(id commit.LaneID) (Lane, bool) {
	if i, ok := c.laneIndex(id); ok {
		return c.Lanes[i], true
	}
	if r := c.retired.find(sortKey{uint64(id)}); r != nil {
		return Lane{Position: commit.Position{Lane: id, Next: r.end}, Closed: true}, true
	}
	return Lane{Position: commit.Position{Lane: id}}, false
}

// Retired reports whether a lane is closed, wholly in blocks, and left out of frontiers.
func (c *Checkpoint) Retired(id commit.LaneID) bool {
	_, listed := c.laneIndex(id)
	return !listed && c.retired.find(sortKey{uint64(id)}) != nil
}

// RetiredLanes yields the end of each retired lane: the slot that holds its fence.
func (c *Checkpoint) RetiredLanes() iter.Seq[commit.ID] {
	return func(yield func(commit.ID) bool) {
		for r := range c.retired.all() {
			if !yield(commit.ID{Lane: r.lane, Seq: r.end}) {
				return
			}
		}
	}
}

// Frontier returns the ingest lanes' commits up to the end of an epoch, which
// must lie between LowWatermark and Epoch.
func (c *Checkpoint) Frontier(number uint64) commit.Frontier {
	return c.epochs.find(sortKey{number}).frontier
}

// ShardsIn returns the shards that overlap r.
func (c *Checkpoint) ShardsIn(kind signal.Kind, r keys.Range) []Shard {
	shards := c.Shards[kind]
	from := sort.Search(len(shards), func(i int) bool { return shards[i].Keys.Hi >= r.Lo })
	to := sort.Search(len(shards), func(i int) bool { return shards[i].Keys.Lo > r.Hi })
	return shards[from:to]
}

// Cuts returns the boundaries between a signal's shards.
func (c *Checkpoint) Cuts(kind signal.Kind) (cuts keys.Cuts) {
	cuts = slices.Grow(cuts, len(c.Shards[kind])-1)
	for _, s := range c.Shards[kind][1:] {
		cuts = append(cuts, s.Keys.Lo)
	}
	return cuts
}

// Watermarks returns the lowest and highest watermark of the shards that overlap r.
func (c *Checkpoint) Watermarks(kind signal.Kind, r keys.Range) (low, high uint64) {
	low = c.Epoch
	for _, s := range c.ShardsIn(kind, r) {
		low = min(low, s.Watermark)
		high = max(high, s.Watermark)
	}
	return low, high
}

// LowWatermark is the last epoch that is wholly in blocks.
func (c *Checkpoint) LowWatermark() uint64 {
	low := c.Epoch
	for kind := range signal.Kinds {
		ofKind, _ := c.Watermarks(kind, keys.All)
		low = min(low, ofKind)
	}
	return low
}

// maxBacklog is about an hour of epochs.
const maxBacklog = 1800

// CheckBacklog refuses a write that has rows for a shard whose flushes are too far behind.
func (c *Checkpoint) CheckBacklog(kind signal.Kind, chunks []signal.Chunk) error {
	for _, s := range c.Shards[kind] {
		behind := c.Epoch - s.Watermark
		if behind > maxBacklog && slices.ContainsFunc(chunks, func(chunk signal.Chunk) bool { return chunk.Keys.Overlaps(s.Keys) }) {
			return refusal.Busy.Errorf("compaction of %s %s is %d epochs behind, and the limit is %d: add query nodes, or see pail status", kind, s.Keys, behind, maxBacklog)
		}
	}
	return nil
}

// Compacted reports whether a commit of an ingest lane is wholly in blocks, so
// that its record and segments may be gone.
func (c *Checkpoint) Compacted(id commit.ID) bool {
	return c.Frontier(c.LowWatermark()).Holds(id) || c.Retired(id.Lane)
}

// Blocks yields the live blocks, which must not be changed.
func (c *Checkpoint) Blocks() iter.Seq[*Block] { return c.blocks.all() }

// AmendBlocks changes every live block, in a candidate.
func (c *Checkpoint) AmendBlocks(amend func(*Block), random func() uint64) {
	c.blocks = list[Block]{inline: copies(c.Blocks())}
	for i := range c.blocks.inline {
		amend(&c.blocks.inline[i])
	}
	c.repage(random)
}

// Block returns a live block, or nil.
func (c *Checkpoint) Block(id block.ID) *Block { return c.blocks.find(sortKey{id.Lane, id.N}) }

// BlocksGoneSince yields the blocks that were live in an earlier checkpoint and
// are not in c. Its cost follows what has changed, not how many blocks there are.
func (c *Checkpoint) BlocksGoneSince(earlier *Checkpoint) iter.Seq[*Block] {
	return c.blocks.goneSince(&earlier.blocks)
}

// BlocksIn returns the live blocks that overlap r, the newest MaxTime first.
func (c *Checkpoint) BlocksIn(kind signal.Kind, r keys.Range) (found []*Block) {
	for b := range c.Blocks() {
		if b.Kind == kind && b.Keys.Overlaps(r) {
			found = append(found, b)
		}
	}
	slices.SortFunc(found, func(a, b *Block) int {
		if a.MaxTime != b.MaxTime {
			return cmp.Compare(b.MaxTime, a.MaxTime)
		}
		return a.sortKey().compare(b.sortKey())
	})
	return found
}

// Pages returns the names of the checkpoint's pages.
func (c *Checkpoint) Pages() (names []PageName) {
	for _, io := range c.pageIOs(c) {
		names = append(names, io.name)
	}
	return names
}
