package query

import (
	"sync"

	"pail/internal/base/wire"
	"pail/internal/signal"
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
}

func anchorOf(cp *catalog.Checkpoint) anchor {
	a := anchor{through: cp.LowWatermark()}
	var writer commit.LaneID
	for b := range cp.Blocks() {
		if b.Kind != signal.Logs {
			continue
		}
		if last := signal.ReadArrivals(b.Note).Last; last > a.last {
			a.last = last
			writer = commit.LaneID(b.ID.Lane)
		}
	}
	lane, _ := cp.Lane(writer)
	a.writer = commit.Position{Lane: writer, Next: lane.Next}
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

// floorIn returns an epoch that holds the same lines in cp as a floor of the anchor's history did, if it can show one.
func (a anchor) floorIn(cp *catalog.Checkpoint, floor uint64) (epoch uint64, ok bool) {
	lane, _ := cp.Lane(a.writer.Lane)
	return min(floor, a.last), floor <= a.through && a.writer.Next <= lane.Next
}

func (a anchor) encode(w *wire.Writer) {
	w.Uint(a.last)
	a.writer.Encode(w)
	w.Uint(a.through)
}

func decodeAnchor(r *wire.Reader) anchor {
	return anchor{last: r.Uint(), writer: commit.DecodePosition(r), through: r.Uint()}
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
