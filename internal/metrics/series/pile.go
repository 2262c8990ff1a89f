package series

import (
	"math"
	"unsafe"
)

// PiledBytes is the memory that a point takes in a Pile, and then in Points, with room for the lists to grow.
const PiledBytes = int(unsafe.Sizeof(pileItem{})) + 2*FloatBytes

// Pile sorts points, whose values are each on their own, by the number of their series.
// It reads a float at once, so that its bytes need not be fetched again, and the collector has no pointer to follow.
type Pile struct {
	ends  []struct{ first, last int32 } // by series; items count from 1
	items []pileItem
	blobs [][]byte
}

type pileItem struct {
	t      int64
	value  uint64 // a float's bits, or the number of a blob
	next   int32
	isBlob bool
}

// Reset empties p and keeps its memory.
func (p *Pile) Reset() {
	clear(p.blobs)
	p.ends, p.items, p.blobs = p.ends[:0], p.items[:0], p.blobs[:0]
}

// Add adds a point, whose value ValueLen has accepted, to a series.
func (p *Pile) Add(series int, t int64, value []byte) {
	if known := len(p.ends); series >= known {
		p.ends = resize(p.ends, series+1)
		clear(p.ends[known:])
	}
	f, isFloat := FloatOf(value)
	bits := math.Float64bits(f)
	if !isFloat {
		bits = uint64(len(p.blobs))
		p.blobs = append(p.blobs, value)
	}
	p.items = resize(p.items, len(p.items)+1)
	item := &p.items[len(p.items)-1]
	item.t, item.value, item.next, item.isBlob = t, bits, 0, !isFloat
	ends, added := &p.ends[series], int32(len(p.items))
	if ends.first == 0 {
		ends.first = added
	} else {
		p.items[ends.last-1].next = added
	}
	ends.last = added
}

// AppendTo appends a series' points, in the order they were added.
func (p *Pile) AppendTo(points *Points, series int) {
	if series >= len(p.ends) {
		return
	}
	for at := p.ends[series].first; at != 0; {
		item := &p.items[at-1]
		if at = item.next; item.isBlob {
			points.Add(item.t, p.blobs[item.value])
		} else {
			points.Floats = append(points.Floats, Float{T: item.t, F: math.Float64frombits(item.value)})
		}
	}
}
