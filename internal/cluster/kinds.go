package cluster

import (
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// kinds are the calls that may go to more than one node.
type kinds struct {
	scan, forward, read, proof, recent *health.Kind
}

// newKinds hedges a scan as soon as it is late. A second attempt at the others costs a
// request to the bucket, so they have at least as long as a ping.
func newKinds(d *health.Detector) kinds {
	return kinds{
		scan:    d.Kind("scan", 2*signAfter).Sparing(),
		forward: d.Kind("forward", ingest.ReceiptAfter+health.SuspectAfter),
		read:    d.Kind("read", 2*health.SuspectAfter),
		proof:   d.Kind("proof", heartbeatEvery/2),
		recent:  d.Kind("recent", health.SuspectAfter/2),
	}
}

// peers returns the nodes, in order, that pass a test and are in no worse a state than worst.
func (c *Cluster) peers(worst health.State, test func(catalog.Member) bool) (found []commit.Writer) {
	for _, m := range c.bothSides(c.Catalog.Roster()) {
		if test(m) && c.Health.State(m.Node) <= worst {
			found = append(found, m.Writer)
		}
	}
	return found
}
