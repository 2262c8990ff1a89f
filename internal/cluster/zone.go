package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/spare"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

var errNoWriter = errors.New("this node does not have the ingest role")

// zone carries the calls between the ingesters of this node's zone.
type zone struct{ *Cluster }

// Ingesters returns the ingest.Zone of this node.
func (c *Cluster) Ingesters() ingest.Zone { return zone{c} }

// neighbour reports whether a member is an ingester of this node's zone.
func (c *Cluster) neighbour(m catalog.Member) bool { return m.Ingest && m.Zone == c.Self.Zone }

// knownCrew is the crew that one roster names, and the query nodes of each other zone.
type knownCrew struct {
	roster *catalog.Roster
	ingest.Crew
	abroad map[string][]commit.NodeID
}

// crewRoster returns the last roster that listed this node while its leader answered. A zone that is cut off
// reads later ones in the bucket, which list none of its nodes. By those, each would flush alone.
func (c *Cluster) crewRoster() *catalog.Roster { return cmp.Or(c.listing.Load(), c.Catalog.Roster()) }

func (z zone) known() *knownCrew {
	roster := z.crewRoster()
	known := z.crew.Load()
	if known == nil || known.roster != roster {
		known = &knownCrew{roster, z.crewOf(roster), z.queryNodesAbroad(roster)}
		z.crew.Store(known)
	}
	return known
}

func (z zone) Crew() ingest.Crew { return z.known().Crew }

func (z zone) queryNodesAbroad(roster *catalog.Roster) map[string][]commit.NodeID {
	byZone := map[string][]commit.NodeID{}
	for _, m := range roster.Members {
		if m.Query && m.Zone != z.Self.Zone {
			byZone[m.Zone] = append(byZone[m.Zone], m.Node)
		}
	}
	return byZone
}

// AnotherIsSilent judges a zone by the best of its query nodes, since a flusher calls those with every commit.
func (z zone) AnotherIsSilent() bool {
	for _, nodes := range z.known().abroad {
		best := health.Dead
		for i := 0; i < len(nodes) && best != health.Alive; i++ {
			best = min(best, z.Health.State(nodes[i]))
		}
		if best == health.Suspect {
			return true
		}
	}
	return false
}

func (z zone) crewOf(roster *catalog.Roster) ingest.Crew {
	if z.FlushAlone {
		return ingest.Crew{Ranking: []commit.Writer{z.Self.Writer}, Size: 1}
	}
	ingesters := slices.DeleteFunc(slices.Clone(roster.With(z.Self)), func(m catalog.Member) bool { return !z.neighbour(m) })
	return crewAmong(ingesters)
}

// crewAmong ranks the spares so that the first are on the hosts with fewest flushers, since they take what those cannot.
func crewAmong(ingesters []catalog.Member) ingest.Crew {
	slices.SortStableFunc(ingesters, catalog.FitFirst)
	catalog.RankFlushers(ingesters)
	flushers := slices.DeleteFunc(slices.Clone(ingesters), func(m catalog.Member) bool { return !m.Flusher })
	spares := slices.DeleteFunc(ingesters, func(m catalog.Member) bool { return m.Flusher })
	slices.SortStableFunc(spares, catalog.FitFirst)
	catalog.RankFlushers(spares, flushers...)
	crew := ingest.Crew{Size: max(len(flushers), 1)}
	for _, m := range slices.Concat(flushers, spares) {
		crew.Ranking = append(crew.Ranking, m.Writer)
	}
	return crew
}

func (z zone) Hand(ctx context.Context, to commit.Writer, rows segment.Slice, terms ingest.Terms, received ingest.Receipt) (ingest.Outcome, error) {
	in := &calls.HandOver{ReceiptAfterNanoseconds: int64(terms.ReceiptAfter), Aimed: terms.Aimed}
	var out calls.Taken
	request := appendFrame([]byte{byte(methodHand)}, in, &rows)
	defer spare.Put(request)
	err := z.call(ctx, to, request, func(r *wire.Reader) error {
		if _, err := readFrame(r, &out); err != nil {
			return err
		}
		z.takePressure(&out)
		if out.Receipt {
			received(time.Duration(out.HeldNanoseconds))
		}
		return nil
	})
	if err == nil && !out.Declined && out.Commit == nil {
		err = fmt.Errorf("%s neither committed the rows nor declined them", to.Addr)
	}
	return ingest.Outcome{
		ID: commitOf(out.Commit), Held: time.Duration(out.HeldNanoseconds), Declined: out.Declined, Unable: time.Duration(out.UnableNanoseconds),
	}, err
}

func (c *Cluster) serveHand(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.HandOver
	rows, err := readFrame(r, &in)
	if err != nil {
		return err
	}
	if c.Writer == nil {
		return errNoWriter
	}
	answer := func(out *calls.Taken) error {
		c.addPressure(out)
		return reply(appendFrame(nil, out, nil))
	}
	terms := ingest.Terms{ReceiptAfter: time.Duration(in.ReceiptAfterNanoseconds), Aimed: in.Aimed}
	outcome, err := c.Writer.Take(ctx, rows, terms, func(held time.Duration) {
		_ = answer(&calls.Taken{Receipt: true, HeldNanoseconds: int64(held)}) // if the caller has gone, the last answer fails too
	})
	switch {
	case err != nil:
		return err
	case outcome.Declined:
		return answer(&calls.Taken{Declined: true, HeldNanoseconds: int64(outcome.Held), UnableNanoseconds: int64(outcome.Unable)})
	}
	return answer(&calls.Taken{Commit: commitMessage(outcome.ID), HeldNanoseconds: int64(outcome.Held)})
}

// AwaitRoom does not tell the detector of the call, whose silence is normal. In an outage of the
// bucket each ingester waits for many, and to ping them all would take more CPU than the writes do.
func (z zone) AwaitRoom(ctx context.Context, to commit.Writer) error {
	return z.send(ctx, to, appendFrame([]byte{byte(methodRoom)}, new(calls.Empty), nil), func([]byte) error { return nil })
}

func (c *Cluster) serveRoom(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	if _, err := readFrame(r, new(calls.Empty)); err != nil {
		return err
	}
	if c.Writer == nil {
		return errNoWriter
	}
	if err := c.Writer.AwaitRoom(ctx); err != nil {
		return err
	}
	return reply(appendFrame(nil, new(calls.Empty), nil))
}
