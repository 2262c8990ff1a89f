package placement

import (
	"cmp"
	"math"
	"net"
	"slices"
	"time"

	"pail/internal/health"
	"pail/internal/store/catalog"
)

const (
	// bytesPerFlusher, a second, keeps a segment to a few megabytes, whose transfer every write and read of it waits for.
	bytesPerFlusher = 42e6
	// linkShare is how much of a narrow link a flusher should fill.
	linkShare = 0.45
	// crewSlack is how far a zone's bytes must be past a bound before its crew changes.
	crewSlack = 0.2
	// crewSpare, in flushers, is enough room for one fewer not to be outgrown again. A burst would otherwise leave a large crew a member too many, and its puts.
	crewSpare = 0.65
)

// CrewSize returns how many flushers a zone should have, given how many it had, the bytes a second
// that it takes in, and its links to the bucket. Their speed is zero if it is not known.
//
// A second flusher on one link would make that seem half as fast, and so call for a third.
func CrewSize(was int, intake float64, links int, linkSpeed float64) int {
	need := intake / bytesPerFlusher
	byBytes := need
	if linkSpeed > 0 {
		need = max(need, min(intake/(linkShare*linkSpeed), float64(links)))
	}
	roomy := need == byBytes && need < min(float64(was-1)*(1+crewSlack)-crewSpare, float64(was-1))
	if roomy || need > float64(was)*(1+crewSlack) || need < float64(was-1)*(1-crewSlack) {
		was = int(math.Ceil(min(need, math.MaxInt32)))
	}
	return max(was, 1)
}

// nameCrews makes flushers of the ingesters that rank first in each zone.
func (p *decision) nameCrews() {
	zones := map[string][]catalog.Member{}
	for _, n := range p.nodes {
		n.Flusher = false
		if n.Ingest && n.State != Leaving {
			zones[n.Zone] = append(zones[n.Zone], n.Member)
		}
	}
	for _, ingesters := range zones {
		p.rankForCrew(ingesters)
		for _, m := range ingesters[:min(p.crewSize(ingesters), len(ingesters))] {
			p.byID[m.Node].Flusher = true
		}
	}
}

// rankForCrew orders a zone's ingesters. A fit host gets a second flusher unless a first on a slow host should be quicker. It gets a third only
// if the slow ones are of no use: senders would take them for suspect, or their hosts' flushes have taken several times as long as the quickest.
func (p *decision) rankForCrew(ingesters []catalog.Member) {
	expected := p.expectedFlushTimes(ingesters)
	slices.SortStableFunc(ingesters, func(a, b catalog.Member) int {
		return cmp.Or(cmp.Compare(expected[a.Node], expected[b.Node]), catalog.FitFirst(a, b))
	})
	var quickest time.Duration
	for _, m := range ingesters {
		quickest = cmp.Or(quickest, expected[m.Node]) // a new flusher's is zero
	}
	useless := func(m catalog.Member) bool {
		late := p.byID[m.Node].Lateness
		return m.Slow() && (late >= health.SuspectAfter || expected[m.Node]-wakesPerFlush*late > SlowerBy*quickest)
	}
	catalog.RankFlushers(ingesters)
	slices.SortStableFunc(ingesters, func(a, b catalog.Member) int { return falseFirst(useless(a), useless(b)) })
}

// crewSize is CrewSize for the ingesters of one zone.
func (p *decision) crewSize(ingesters []catalog.Member) int {
	was := 0
	for _, m := range p.Roster.Members {
		if m.Flusher && m.Zone == ingesters[0].Zone {
			was++
		}
	}
	var intake, linkSpeed float64
	var speeds []float64
	least := 0
	for _, ingester := range ingesters {
		n := p.byID[ingester.Node]
		intake += n.Intake
		if p.flushes(n) && n.LinkSpeed > 0 { // what the others know may be old
			speeds = append(speeds, n.LinkSpeed)
		}
		if n.State == Late { // its bytes may be missing
			least = was
		}
	}
	if len(speeds) > 0 {
		slices.Sort(speeds)
		linkSpeed = speeds[len(speeds)/2]
	}
	return max(CrewSize(was, intake, countLinks(ingesters), linkSpeed), least)
}

// countLinks returns how many hosts some nodes are on.
func countLinks(nodes []catalog.Member) int {
	seen := map[string]bool{}
	for _, m := range nodes {
		seen[hostOf(m)] = true
	}
	return len(seen)
}

// hostOf returns the name of a node's host. A loopback address names none, so each such node has its own.
func hostOf(m catalog.Member) string {
	if host, _, _ := net.SplitHostPort(m.Addr); host != "" && !net.ParseIP(host).IsLoopback() {
		return host
	}
	return m.Node.String()
}
