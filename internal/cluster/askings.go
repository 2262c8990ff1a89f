package cluster

import (
	"context"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/signal"
)

// Askings implements shard.Others. It leaves out the replicas that do not answer soon.
func (c *Cluster) Askings(ctx context.Context, kind signal.Kind, span keys.Range) (all [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, maxLag)
	defer cancel()
	request := appendFrame([]byte{byte(methodAskings)}, &calls.Range{Signal: uint32(kind), Lo: span.Lo, Hi: span.Hi}, nil)
	roster := c.Catalog.Roster()
	for _, id := range roster.Replicas(kind, span).Serving {
		m, member := roster.Member(id)
		if !member || id == c.Self.Node || c.Health.State(id) != health.Alive {
			continue
		}
		_ = c.call(ctx, m.Writer, request, func(r *wire.Reader) error { // it is asked again after the next flush
			all = append(all, r.Take(len(r.B)))
			return nil
		})
	}
	return all
}

func (c *Cluster) serveAskings(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Range
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	if c.Shards == nil {
		return errNoShards
	}
	return reply(c.Shards.Askings(signal.Kind(in.Signal), keys.Range{Lo: in.Lo, Hi: in.Hi}))
}
