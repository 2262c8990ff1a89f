package placement

import (
	"slices"
	"time"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// A flusher gives way only to a node that should be quicker by a part in quickerBy, and by leastGain
	// besides. That is over three times what the store's luck makes of the fewest flushes that are measured.
	quickerBy = 7
	leastGain = 10 * time.Millisecond
	// wakesPerFlush is about how often a flush waits for a core.
	wakesPerFlush = 8
)

// expectedFlushTimes returns how long the flushes of a zone's ingesters should take. See journal/quick-flushers.md.
//
// A flusher is judged by its own pace, and keeps its place until it has one. Any other node is hoped to be as quick as the better
// flushers of the cluster, unless its host has lately done worse. So a slow flusher is replaced, and is not tried again for a while.
// When all are slow, none is. While no flush of the zone has been measured, all are zero.
func (p *decision) expectedFlushTimes(ingesters []catalog.Member) map[commit.NodeID]time.Duration {
	var bytes int64
	worstOn := map[string]time.Duration{}
	for _, m := range ingesters {
		n := p.byID[m.Node]
		worstOn[hostOf(m)] = max(worstOn[hostOf(m)], n.FlushTime)
		if p.flushes(n) {
			bytes = max(bytes, n.FlushBytes)
		}
	}
	if !slices.ContainsFunc(ingesters, func(m catalog.Member) bool { return p.byID[m.Node].FlushTime > 0 }) {
		return nil
	}
	hoped := p.hopedFlushTime(ingesters[0].Zone, bytes)
	expected := map[commit.NodeID]time.Duration{}
	for _, m := range ingesters {
		n := p.byID[m.Node]
		switch {
		case !p.flushes(n):
			took := max(hoped, worstOn[hostOf(m)])
			expected[m.Node] = took + took/quickerBy + leastGain
			if n.FlushTime == 0 || n.Slow() { // a pace includes those waits, as that of a spare which has stood in does
				expected[m.Node] += wakesPerFlush * n.Lateness
			}
		case n.Slow(): // its pace may be from before that
			expected[m.Node] = max(n.FlushTime, hoped+wakesPerFlush*n.Lateness)
		default:
			expected[m.Node] = n.FlushTime
		}
	}
	return expected
}

// hopedFlushTime returns what an untried node of a zone may take to flush some bytes. Flushers of other zones
// count unless their segments are smaller. Each node that the zone has tried in vain lowers the hope,
// so a zone that is farther from the bucket does not go through all of its nodes.
func (p *decision) hopedFlushTime(zone string, bytes int64) time.Duration {
	var flushing, tried []time.Duration
	for _, n := range p.nodes {
		switch {
		case n.FlushTime == 0:
		case p.flushes(n) && (n.Zone == zone || n.FlushBytes >= bytes*3/4):
			flushing = append(flushing, n.FlushTime)
		case n.Zone == zone:
			tried = append(tried, n.FlushTime)
		}
	}
	return max(lowerQuartile(flushing), lowerQuartile(slices.Concat(flushing, tried)))
}

func lowerQuartile(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[(len(times)-1)/4]
}

// flushes reports whether the last roster had a node in a crew.
func (p *decision) flushes(n *node) bool {
	was, _ := p.Roster.Member(n.id())
	return was.Flusher
}
