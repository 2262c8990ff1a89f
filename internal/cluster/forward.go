package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/spare"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// forwardsPerZone is how many ingesters a write is offered to, in this node's zone and again in the others.
const forwardsPerZone = 3

func (c *Cluster) writeAt(ctx context.Context, to commit.Writer, in *calls.Write, rows segment.Slice, received func()) (commit.ID, error) {
	var out calls.Commit
	request := appendFrame([]byte{byte(methodWrite)}, in, &rows)
	defer spare.Put(request)
	err := c.invokeSigned(ctx, to, request, received, func(r *wire.Reader) error {
		_, err := readFrame(r, &out)
		return err
	})
	return commitOf(&out), err
}

func (c *Cluster) serveWrite(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Write
	rows, err := readFrame(r, &in)
	if err != nil {
		return err
	}
	if c.Writer == nil {
		return errNoWriter
	}
	sign := newSign(reply)
	defer sign.cancel()
	sign.sendAfter(ingest.ReceiptAfter)
	id, err := c.Writer.Write(ctx, rows, in.Buffered)
	if err != nil {
		return err
	}
	sign.cancel()
	return reply(appendFrame(nil, commitMessage(id), nil))
}

// Write commits rows. A node without the ingest role passes them to one that has it, in its own zone if it can.
func (c *Cluster) Write(ctx context.Context, rows segment.Slice, buffered bool) (commit.ID, error) {
	if c.Writer != nil {
		return c.Writer.Write(ctx, rows, buffered)
	}
	ctx, cancel := context.WithTimeout(ctx, ingest.Timeout+ingest.ReceiptAfter) // so that the ingester's answer comes first
	defer cancel()
	near := c.some(forwardsPerZone, func(m catalog.Member) bool { return c.neighbour(m) && !m.Slow() })
	far := c.some(forwardsPerZone, func(m catalog.Member) bool { return m.Ingest && !c.neighbour(m) && !m.Slow() })
	slow := c.some(forwardsPerZone, func(m catalog.Member) bool { return m.Ingest && m.Slow() })
	type outcome struct {
		id  commit.ID
		err error
	}
	o, err := health.Ask(ctx, c.kinds.forward, slices.Concat(near, far, slow), func(ctx context.Context, to commit.Writer) (outcome, error) {
		// An ingester that has the rows sends them again by itself if need be.
		id, err := c.writeAt(ctx, to, &calls.Write{Buffered: buffered}, rows, func() { health.Working(ctx) })
		if errors.Is(err, health.ErrUnreachable) {
			return outcome{}, err
		}
		return outcome{id, err}, nil
	})
	if errors.Is(err, health.ErrUnreachable) {
		err = fmt.Errorf("no node with the ingest role can be reached: try again, or start one: %w", err)
	}
	return o.id, cmp.Or(err, o.err)
}

// some returns up to n members that pass a test and are not dead, from a random place on.
func (c *Cluster) some(n int, test func(catalog.Member) bool) []commit.Writer {
	all := c.peers(health.Suspect, test)
	if len(all) == 0 {
		return nil
	}
	start := int(c.Random() % uint64(len(all)))
	return slices.Concat(all[start:], all[:start])[:min(n, len(all))]
}
