package query

import (
	"slices"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// anchor ties a cursor's flushed epochs to the history that numbered them, for when no checkpoint remembers that.
//
// A block is written only after its epochs have been numbered, and every catalog keeps the end of every lane.
// So a store that has the records of the block's writer has the same epochs, whatever it was restored from.
type anchor struct {
	// last is the last epoch that has lines in a block, and writer the lane that wrote that block.
	last   uint64
	writer commit.Position
	// through is an epoch up to which none after last has a line. So it does not matter what the cursor took those for.
	through uint64
	// rebuilt, unless it is zero, is the repair that may have taken the block in although no record names it.
	// Then the writer's records show nothing, and the store must have that repair, or the block with this number.
	rebuilt, number uint64
}

func anchorOf(cp *catalog.Checkpoint) anchor {
	a := anchor{through: cp.LowWatermark()}
	var newest []block.ID
	for b := range cp.Blocks() {
		if b.Kind != signal.Logs {
			continue
		}
		if last := signal.ReadArrivals(b.Note).Last; last > a.last {
			a.last = last
			newest = append(newest[:0], b.ID)
		} else if last == a.last && last > 0 {
			newest = append(newest, b.ID)
		}
	}
	if len(newest) > 0 {
		a.restOn(newest, cp)
	}
	for _, h := range cp.Holes {
		if h.Kind != signal.Logs {
			continue
		}
		if origin := cp.Origin(h.Commit); origin != nil && origin.Epoch > a.last {
			a.through = min(a.through, origin.Epoch-1)
		}
	}
	return a
}

// restOn is given the blocks that have the last epoch. If a repair took one in that was never
// recorded, then its lines are yet to be flushed again, or another writer has flushed them too.
func (a *anchor) restOn(newest []block.ID, cp *catalog.Checkpoint) {
	first := newest[0]
	lane, _ := cp.Lane(commit.LaneID(first.Lane))
	a.writer = commit.Position{Lane: lane.Lane, Next: lane.Next}
	flushed, _ := cp.Watermarks(signal.Logs, keys.All)
	unflushed := flushed == cp.Rebuilt && flushed < cp.Epoch
	rivalled := slices.ContainsFunc(newest, func(id block.ID) bool { return id.Lane != first.Lane })
	if a.last < cp.Rebuilt && (unflushed || rivalled) {
		a.rebuilt = cp.Rebuilt
		a.number = first.N
	}
}

// holdsIn reports whether cp is sure to have the same epochs up to the last.
func (a anchor) holdsIn(cp *catalog.Checkpoint) bool {
	if a.rebuilt != 0 {
		return cp.Rebuilt == a.rebuilt || cp.Block(block.ID{Lane: uint64(a.writer.Lane), N: a.number}) != nil
	}
	lane, _ := cp.Lane(a.writer.Lane)
	return a.writer.Next <= lane.Next
}

// floorIn returns an epoch that holds the same lines in cp as a floor of the anchor's history did, if it can show one.
func (a anchor) floorIn(cp *catalog.Checkpoint, floor uint64) (epoch uint64, ok bool) {
	return min(floor, a.last), floor <= a.through && a.holdsIn(cp)
}

func (a anchor) encode(w *wire.Writer) {
	w.Uint(a.last)
	a.writer.Encode(w)
	w.Uint(a.through)
	w.Uint(a.rebuilt)
	w.Uint(a.number)
}

func decodeAnchor(r *wire.Reader) anchor {
	return anchor{last: r.Uint(), writer: commit.DecodePosition(r), through: r.Uint(), rebuilt: r.Uint(), number: r.Uint()}
}

// anchors keeps the anchor of one checkpoint, since it takes a look at every block.
type anchors struct {
	mu      sync.Mutex
	version catalog.Version
	anchor  anchor
}

func (as *anchors) of(cp *catalog.Checkpoint) anchor {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.version != cp.Version() {
		as.version = cp.Version()
		as.anchor = anchorOf(cp)
	}
	return as.anchor
}
