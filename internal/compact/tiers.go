package compact

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// Tiers is the shape into which blocks grow.
//
// Each tier has a span of event time, and holds the blocks that are at most half
// as wide as that. Within a tier, blocks that end within one span of each other
// form a run, and only blocks of one run merge. So no merge makes a block wider
// than one and a half spans, and a wide block of late rows meets narrow ones only
// when those have been left over from their own tier. A gap of half a span ends a run,
// so a stray block neither widens its far neighbours nor decides where their run ends.
//
// A run merges once it can gain nothing by waiting, and a block takes part only
// if the merge makes it much larger. So a busy shard's rows are rewritten about
// once, and a quiet shard's few rows more often.
//
// All sizes here are a block's cost, which for ordinary rows is its size in the bucket. But Target and Full go by its bulk.
type Tiers struct {
	Span   time.Duration // of the first tier
	Factor float64       // between the spans of two tiers
	Inputs int           // the most blocks in a merge
	Target int64         // the most bytes in a merge
	Full   int64         // a block of this size merges no more
	// Batch blocks of like size merge without waiting, if they hold at most Cheap bytes.
	Batch int
	Cheap int64
}

// DefaultTiers suit a flush every 30 seconds.
var DefaultTiers = Tiers{Span: 16 * time.Minute, Factor: 16, Inputs: 32, Target: 512 << 20, Full: 160 << 20, Batch: 8, Cheap: 8 << 20}

const (
	// A block takes part in a merge only if the inputs are this many times its size:
	// in a run that is complete, and in one that is still growing.
	completeGrowth = 1.5
	earlyGrowth    = 4
	// tiny is the size up to which reading or rewriting a block costs about what its requests do.
	tiny = 1 << 20

	// unpackedPerByte is how many bytes of repetitive rows take as long to merge as one stored byte of ordinary rows.
	unpackedPerByte = 64

	// settle is how long without a flush shows that no more are coming: when all
	// commits are in blocks, and otherwise.
	settleCaughtUp = 5 * time.Second
	settle         = 75 * time.Second
)

// cost is the work of rewriting a block, in stored bytes of ordinary rows. By its size
// alone, a block of gigabytes that compress to nothing would be rewritten with every flush.
func cost(b *catalog.Block) int64 { return max(b.Size, b.Weight.Unpacked/unpackedPerByte) }

func totalCost(blocks []*catalog.Block) (total int64) {
	for _, b := range blocks {
		total += cost(b)
	}
	return total
}

// bulk is about what a block adds to the output of a merge. In a block of metrics with few points
// for each series, most bytes are labels, and its neighbours have the same.
func bulk(b *catalog.Block) int64 {
	const mostShared = 16
	if b.Kind != signal.Metrics {
		return cost(b)
	}
	return max(cost(b)/mostShared, min(cost(b), b.Rows))
}

// full reports whether a block merges no more.
func (t Tiers) full(b *catalog.Block) bool { return b.Full || bulk(b) >= t.Full }

// moment is what the tiers need to know of a group's circumstances.
type moment struct {
	now       time.Time
	caughtUp  bool          // the shard has flushed every epoch
	retention time.Duration // the longest
}

// quiet returns the time since the last of some blocks was flushed.
func (at moment) quiet(blocks []*catalog.Block) time.Duration {
	return at.now.Sub(time.Unix(lastArrival(blocks), 0))
}

// merges returns the inputs of each merge that is due among one group's blocks.
// Spans are float milliseconds, since event times may be anything at all.
func (t Tiers) merges(blocks []*catalog.Block, at moment) (due [][]*catalog.Block) {
	idle := at.quiet(blocks) >= settle || at.caughtUp && at.quiet(blocks) >= settleCaughtUp
	// Blocks expire whole, so no run crosses a multiple of a quarter of the retention.
	widest := float64(max(at.retention/4, time.Minute).Milliseconds())
	var tier []*catalog.Block
	for span := float64(t.Span.Milliseconds()); len(blocks)+len(tier) > 0; span *= t.Factor {
		blocks = slices.DeleteFunc(blocks, func(b *catalog.Block) bool {
			fits := float64(b.MaxTime)-float64(b.MinTime) <= span/2
			if fits {
				tier = append(tier, b)
			}
			return fits
		})
		var leftOver []*catalog.Block
		for _, r := range t.runs(tier, span, widest) {
			over := r.over(at)
			switch inputs := t.inputs(r, over || idle); {
			case len(inputs) > 1:
				due = append(due, inputs)
			case span < widest && (over || r.large || idle && totalCost(r.blocks) <= tiny):
				leftOver = append(leftOver, r.blocks...)
			}
		}
		tier = leftOver
	}
	return due
}

// run is some blocks of a tier that are neighbours in event time.
type run struct {
	blocks []*catalog.Block // by MaxTime
	end    float64          // no block that ends later can join
	span   float64          // of its tier
	large  bool             // one more block would pass the target size
}

func (t Tiers) runs(tier []*catalog.Block, span, widest float64) (runs []run) {
	slices.SortFunc(tier, func(a, b *catalog.Block) int {
		return cmp.Or(cmp.Compare(a.MaxTime, b.MaxTime), cmp.Compare(a.ID.Lane, b.ID.Lane), cmp.Compare(a.ID.N, b.ID.N))
	})
	for len(tier) > 0 {
		n := 1
		bytes := bulk(tier[0])
		large := false
		first := float64(tier[0].MaxTime)
		end := min(first+span, (math.Floor(first/widest)+1)*widest)
		for ; n < min(len(tier), t.Inputs) && float64(tier[n].MaxTime) < end; n++ {
			// The last tier has no next one, in which blocks that are far apart could meet.
			if span < widest && float64(tier[n].MaxTime)-float64(tier[n-1].MaxTime) > span/2 {
				break
			}
			bytes += bulk(tier[n])
			if bytes > t.Target {
				large = true
				break
			}
		}
		runs = append(runs, run{tier[:n], end, span, large})
		tier = tier[n:]
	}
	return runs
}

// over reports whether the run's time has passed, or, if that lies in the
// future, whether nothing has joined it for as long as it spans.
func (r run) over(at moment) bool {
	quiet := at.quiet(r.blocks)
	passed := float64(at.now.UnixMilli()) > r.end
	return quiet >= settle && (passed || float64(quiet.Milliseconds()) > r.end-float64(r.blocks[0].MaxTime))
}

// inputs returns the blocks of a run that should merge now.
func (t Tiers) inputs(r run, complete bool) []*catalog.Block {
	growth := min(earlyGrowth, float64(t.Inputs)/2)
	switch {
	case complete || r.large:
		return smallest(r.blocks, 2, func(largest, all float64) bool { return largest <= tiny || all >= completeGrowth*largest })
	case len(r.blocks) == t.Inputs, t.slowsWarming(r):
		return smallest(r.blocks, 2, func(largest, all float64) bool { return all >= growth*largest })
	}
	return smallest(r.blocks, t.Batch, func(largest, all float64) bool { return all >= growth*largest && all <= float64(t.Cheap) })
}

// slowsWarming reports whether a run is of metrics, of the first tier, and in blocks too large to merge as a cheap Batch.
// A new replica pays for each series in each recent block, so those merge as soon as there are a few. See journal/warming.md.
func (t Tiers) slowsWarming(r run) bool {
	return r.blocks[0].Kind == signal.Metrics && r.span == float64(t.Span.Milliseconds()) &&
		totalCost(r.blocks)*int64(t.Batch) > t.Cheap*int64(len(r.blocks))
}

// smallest leaves out the largest blocks until the sizes of the rest are worth a
// merge. It returns them in their order, or nil if they would be too few.
func smallest(blocks []*catalog.Block, atLeast int, worth func(largest, all float64) bool) []*catalog.Block {
	for blocks = slices.Clone(blocks); len(blocks) >= atLeast; {
		largest := slices.MaxFunc(blocks, func(a, b *catalog.Block) int { return cmp.Compare(cost(a), cost(b)) })
		if worth(float64(cost(largest)), float64(totalCost(blocks))) {
			return blocks
		}
		blocks = slices.DeleteFunc(blocks, func(b *catalog.Block) bool { return b == largest })
	}
	return nil
}

func size(blocks []*catalog.Block) (bytes int64) {
	for _, b := range blocks {
		bytes += b.Size
	}
	return bytes
}
