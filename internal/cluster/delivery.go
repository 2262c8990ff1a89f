package cluster

import (
	"context"
	"errors"

	"pail/internal/base/spare"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/delivery"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const maxLag = delivery.MaxLag

var errNoShards = errors.New("this node does not have the query role")

// deliveries implements delivery.Peers.
type deliveries struct{ *Cluster }

func (d deliveries) Announce(ctx context.Context, to commit.Writer, a delivery.Announcement) (lagging []string) {
	in := &calls.Announce{Commit: commitMessage(a.Outline.ID), Outline: a.Outline.Entries, Flusher: nodeMessage(a.Flusher), Zone: a.Zone}
	var out calls.Announced
	_, _ = d.invoke(ctx, to, methodAnnounce, in, nil, &out) // a node that misses it fetches the commit later
	for _, tenant := range out.Outrunning {
		d.suspectOutrunning(tenant, to)
	}
	return out.Lagging
}

func (c *Cluster) serveAnnounce(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Announce
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	if c.Shards == nil {
		return errNoShards
	}
	var out calls.Announced
	outline := commit.Record{ID: commitOf(in.Commit), Entries: in.Outline}
	source := c.Courier.Source(delivery.Announcement{Outline: outline, Flusher: nodeOf(in.Flusher), Zone: in.Zone})
	done := c.Shards.Announced(outline.ID, metered{source, c.pressure})
	out.Lagging = c.lagging(c.pressure.arrivals.await(ctx, done))
	out.Outrunning = c.outrunning()
	return reply(appendFrame(nil, &out, nil))
}

// metered notes whose rows come from a source.
type metered struct {
	delivery.Source
	pressure *pressure
}

func (m metered) Fetch(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	rows, err := m.Source.Fetch(ctx, want)
	m.pressure.received(rows)
	return rows, err
}

func (d deliveries) Settle(ctx context.Context, to commit.Writer, id commit.ID) {
	_, _ = d.invoke(ctx, to, methodSettle, &calls.Settle{Commit: commitMessage(id), Generation: d.Catalog.Current().Generation}, nil, new(calls.Empty)) // the next one, or a proof, says as much
}

func (c *Cluster) serveSettle(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Settle
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	if c.Shards == nil {
		return errNoShards
	}
	if in.Generation != 0 && in.Generation < c.Catalog.Current().Rebuilt {
		return errors.New("the catalog has been rebuilt since, so a restore may have undone that commit")
	}
	id := commitOf(in.Commit)
	c.Shards.Learn(catalog.Snapshot{Frontier: commit.Frontier{{Lane: id.Lane, Next: id.Seq + 1}}})
	return reply(appendFrame(nil, new(calls.Empty), nil))
}

func (d deliveries) Fetch(ctx context.Context, from commit.Writer, req delivery.Request) (segment.Slice, error) {
	in := &calls.Fetch{Commit: commitMessage(req.Outline.ID), Outline: req.Outline.Entries, Want: rangeMessages(req.Want)}
	var rows segment.Slice
	loan := spare.LoanIn(ctx)
	err := d.callForOne(ctx, from, appendFrame([]byte{byte(methodFetch)}, in, nil), func(r *wire.Reader) (err error) {
		if from.Node == d.Self.Node { // whose buffer is about to be put back
			r.B = append(loan.Get(len(r.B))[:0], r.B...)
		}
		defer loan.Own(r.B)
		rows, err = readFrame(r, new(calls.Empty))
		return err
	})
	return rows, err
}

func (c *Cluster) serveFetch(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Fetch
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	want, err := rangesOf(in.Want)
	if err != nil {
		return err
	}
	req := delivery.Request{Outline: commit.Record{ID: commitOf(in.Commit), Entries: in.Outline}, Want: want}
	return c.Courier.Serve(ctx, req, func(rows segment.Slice) error {
		frame := appendFrame(nil, new(calls.Empty), &rows)
		defer spare.Put(frame)
		return reply(frame)
	})
}

// zoneOf returns the zone of a lane's writer, if the checkpoint has it.
func (c *Cluster) zoneOf(id commit.LaneID) (zone string, known bool) {
	lane, _ := c.Catalog.Current().Lane(id)
	writer, known := c.Catalog.Roster().Member(lane.Writer)
	return writer.Zone, known
}
