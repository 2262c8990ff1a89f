// Package compact keeps the store small: it flushes tails into blocks, merges
// and expires blocks, folds all that into checkpoints, and sweeps what is left.
//
// Any node may do any of these jobs, several may race, and any may die at any
// point. A compactor only proposes, and the checkpoint takes a proposal whole or
// not at all; the sweeper removes only what one stored checkpoint shows to be
// garbage, and the copies of a segment that their own writer has given up.
// Nothing is deleted while the store contradicts its checkpoint.
// No clock alone makes a row expire: see catalog.Checkpoint.Passed.
package compact

import (
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
)

// Garbage reports whether cp, which must have been read from the bucket, shows
// both that the object at key is not needed and that nothing can come to name
// it. What is garbage by one checkpoint is garbage by every later one, until a
// repair rebuilds the catalog. A key that Pail would not have written is never garbage.
func Garbage(cp *catalog.Checkpoint, key string) bool {
	if page, ok := catalog.ParsePageKey(key); ok {
		return page.Generation <= cp.Generation && !slices.Contains(cp.Pages(), page)
	}
	if part, ok := strings.CutPrefix(key, bucket.PartsFolder+block.Folder); ok {
		id, n, ok := commit.ParseKey(block.Folder, block.Folder+path.Dir(part))
		lane, _ := cp.Lane(id)
		return ok && isDoneWith(lane, n)
	}
	folder := key[:strings.IndexByte(key, '/')+1]
	id, n, ok := commit.ParseKey(folder, key)
	if !ok || key != id.KeyIn(folder) && key != commit.ObjectKey(folder, id, n) {
		return false
	}
	lane, _ := cp.Lane(id)
	switch folder {
	case commit.LanesFolder, commit.SecondLanesFolder:
		return lane.Closed
	case commit.CommitsFolder:
		// A lane's last slot stays, so that the bucket alone shows how far it came.
		// That of a closed lane is its fence, in slot Next.
		return n < Spent(cp, id).Next && (lane.Closed || n+1 < lane.Next) && !cp.KeepsRecord(commit.ID{Lane: id, Seq: n})
	case segment.Folder:
		past := Spent(cp, id)
		spent := segment.Original(n) < past.Done || lane.Closed && past.Next == lane.Next
		return lane.Kind == commit.Ingest && spent && !cp.KeepsSegment(segment.ID{Lane: id, Number: n})
	case block.Folder:
		return isDoneWith(lane, n) && cp.Block(block.ID{Lane: uint64(id), N: n}) == nil
	}
	return false
}

// isDoneWith reports whether no further proposal of a lane can name its block of some number.
func isDoneWith(lane catalog.Lane, n uint64) bool {
	return lane.Closed || lane.Kind == commit.Compaction && n < lane.Done
}

// aged returns a function that reports whether an object that no checkpoint speaks of has been kept for long enough.
func aged(cp *catalog.Checkpoint) func(bucket.Entry) bool {
	retention := newExpiry(cp).longest[signal.Logs]
	// Only a block with lines that have expired, or nearly so, can have those of an expired stamp.
	overdue := sync.OnceValue(func() []*catalog.Block {
		horizon := cp.Passed().Add(stamp.Skew - retention).UnixMilli()
		return slices.DeleteFunc(cp.BlocksIn(signal.Logs, keys.All), func(b *catalog.Block) bool { return b.MinTime > horizon })
	})
	return func(e bucket.Entry) bool {
		switch {
		case strings.HasPrefix(e.Key, bucket.PartsFolder):
			return cp.Steady().Sub(e.Modified) > partLife
		case strings.HasPrefix(e.Key, ProbesFolder):
			return cp.Steady().Sub(e.Modified) > probeLife
		case strings.HasPrefix(e.Key, catalog.DamagedFolder):
			return cp.Passed().Sub(e.Modified) > catalog.DamagedLife
		}
		return stamp.Expired(e, cp.Passed(), retention) && !slices.ContainsFunc(overdue(), func(b *catalog.Block) bool { return stamp.MayDate(e, &b.Contents) })
	}
}

// Spent returns the position below which a lane's records are no longer read:
// its proposals have been judged, or its rows are all in blocks.
func Spent(cp *catalog.Checkpoint, id commit.LaneID) commit.Position {
	lane, _ := cp.Lane(id)
	if lane.Kind == commit.Compaction || cp.Retired(id) {
		return lane.Position
	}
	if compacted := cp.Frontier(cp.LowWatermark()).At(id); compacted.Next < lane.Next {
		return compacted
	}
	return lane.Position
}

// fate is a class of objects that shares a grace period.
type fate struct {
	// folders hold the objects.
	folders []string
	// suspects yields, without asking the bucket, the keys that are likely to
	// have become garbage between two checkpoints. A lane numbers its slots and
	// objects without gaps, so that is nearly all the garbage there is.
	suspects func(from, to *catalog.Checkpoint) iter.Seq[string]
}

var (
	ofCommits = fate{[]string{segment.Folder, commit.CommitsFolder, commit.LanesFolder, commit.SecondLanesFolder, catalog.PagesFolder, ProbesFolder, stamp.Folder}, spentCommits}
	ofBlocks  = fate{[]string{block.Folder}, spentBlocks}
	// ofLateBlocks is those that a late copy of their put has brought back. Among many live blocks, a cursor would take hours to meet one.
	ofLateBlocks = fate{nil, spentBlocks}
)

func spentCommits(from, to *catalog.Checkpoint) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, lane := range lanesOf(from, to) {
			was := Spent(from, lane.Lane)
			is := Spent(to, lane.Lane)
			if lane.Kind == commit.Ingest && !numbered(segment.Folder, lane.Lane, was.Done, is.Done, yield) ||
				!numbered(commit.CommitsFolder, lane.Lane, max(was.Next, 1)-1, is.Next, yield) ||
				!lane.Closed && (!yield(lane.Lane.Key()) || !yield(lane.Lane.KeyIn(commit.SecondLanesFolder))) {
				return
			}
		}
		for _, h := range from.Holes {
			if !numbered(segment.Folder, h.Commit.Lane, h.First, h.Last+1, yield) || !yield(h.Commit.Key()) {
				return
			}
		}
		for _, page := range from.Pages() {
			if !yield(page.Key()) {
				return
			}
		}
	}
}

func spentBlocks(from, to *catalog.Checkpoint) iter.Seq[string] {
	return func(yield func(string) bool) {
		for b := range to.BlocksGoneSince(from) {
			if !yield(b.ID.Key()) {
				return
			}
		}
		for _, lane := range lanesOf(from, to) {
			was := Spent(from, lane.Lane)
			is := Spent(to, lane.Lane)
			if lane.Kind == commit.Compaction && !numbered(block.Folder, lane.Lane, was.Done, is.Done, yield) {
				return
			}
		}
	}
}

// lanesOf returns the lanes that either checkpoint lists, as the first to list each has it.
func lanesOf(from, to *catalog.Checkpoint) []catalog.Lane {
	lanes := slices.Clone(from.Lanes)
	for _, lane := range to.Lanes {
		if _, known := from.Lane(lane.Lane); !known {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// numbered yields the keys of a lane's objects from one number up to another.
func numbered(folder string, lane commit.LaneID, from, to uint64, yield func(string) bool) bool {
	for n := from; n < to; n++ {
		if !yield(commit.ObjectKey(folder, lane, n)) {
			return false
		}
	}
	return true
}
