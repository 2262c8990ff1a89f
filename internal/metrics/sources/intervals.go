package sources

import (
	"bytes"
	"cmp"
	"slices"

	"pail/internal/metrics/series"
)

// A pair's deltas go by their intervals, and not by their spacings. A later replica's delta counts unless it ends with a chosen one,
// or overlaps a chosen one that its own server lacks. Those that a server has sent side by side hold different events.
//
// That is right if the pair relays one sender, whichever way each delta takes. It is also right if each server makes its own deltas,
// without gaps, and neither fails. The points cannot say which of the two a pair does, so doubtDelta warns wherever that matters.

// intervals is what the chosen deltas are to the replica that fills in.
type intervals struct {
	// lacked is those that it has not sent, in order.
	lacked []lackedDelta
	// lacksInSpan says that one of those ends in the selector's span, and relays that it has sent one of the others with the same value.
	lacksInSpan, relays bool
}

type lackedDelta struct {
	end int64
	// earliest is the first start of this delta and all later ones.
	earliest int64
}

// compareDeltas sets r.intervals for the next replica.
func (r *reading) compareDeltas(next *replica) {
	in := intervals{lacked: r.intervals.lacked[:0]}
	for i := range r.chosen {
		s := &r.chosen[i]
		length, isDelta := r.replicas[s.replica].lengthAt(s.t)
		switch {
		case !isDelta:
		case r.hasSent(next, s):
			in.relays = in.relays || sameValue(s, neighbour(next.samples, after(next.samples, s.t)-1))
		default:
			in.lacked = append(in.lacked, lackedDelta{end: s.t, earliest: s.t - length})
			in.lacksInSpan = in.lacksInSpan || r.inSpan(s.t)
		}
	}
	for i := len(in.lacked) - 2; i >= 0; i-- {
		in.lacked[i].earliest = min(in.lacked[i].earliest, in.lacked[i+1].earliest)
	}
	r.intervals = in
}

// countsByInterval reports whether a sample between two chosen ones counts. That is not known of one that is no delta.
// Nor is it of a delta without a start, unless its own server has sent both neighbours.
func (c *chooser) countsByInterval(s, before, next *sample) (counts, known bool) {
	own := &c.replicas[s.replica]
	length, isDelta := own.lengthAt(s.t)
	if !isDelta {
		return false, false
	}
	if length == 0 {
		return true, (before == &longBefore || c.hasSent(own, before)) && (next == &longAfter || c.hasSent(own, next))
	}
	lacked := c.intervals.lacked
	first, _ := slices.BinarySearchFunc(lacked, s.t-length+1, func(d lackedDelta, t int64) int { return cmp.Compare(d.end, t) })
	return first == len(lacked) || lacked[first].earliest >= s.t, true
}

// doubtDelta notes where another history has the same points, and the opposite choice would be right.
func (r *reading) doubtDelta(s sample, before *sample, counts bool) {
	var doubtful bool
	switch {
	case counts: // each server may have counted the same events, in short deltas and by its own clock
		doubtful = r.intervals.lacksInSpan && !r.intervals.relays
	case before.t == s.t && r.hasSent(&r.replicas[s.replica], before): // they may be of two workers
		doubtful = !sameValue(before, &s)
	default: // a pair that relays may have passed on another worker's
		doubtful = r.intervals.relays
	}
	if doubtful {
		r.doubt(s.t, series.TwoWays)
	}
}

// hasSent reports whether a replica has a delta with the interval of a sample.
func (c *chooser) hasSent(one *replica, s *sample) bool {
	length, isDelta := c.replicas[s.replica].lengthAt(s.t)
	own, sent := one.lengthAt(s.t)
	return isDelta && sent && own == length
}

func sameValue(a, b *sample) bool {
	return cmp.Compare(a.F, b.F) == 0 && bytes.Equal(a.Histogram, b.Histogram)
}

func (c *chooser) isDelta(s sample) bool {
	_, isDelta := c.replicas[s.replica].lengthAt(s.t)
	return isDelta
}

// lengthAt returns that of the longest delta that ends at some time, in whole milliseconds.
func (one *replica) lengthAt(t int64) (length int64, isDelta bool) {
	if last := series.FirstDelta(one.deltas, t+1) - 1; last >= 0 && one.deltas[last].T == t {
		return int64(one.deltas[last].Length), true
	}
	return 0, false
}
