package cluster

import (
	"context"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// server returns the first node that serves some keys and is not dead, unless this node serves them too.
func (c *Cluster) server(kind signal.Kind, span keys.Range) (server commit.Writer, found bool) {
	roster := c.Catalog.Roster()
	serving := roster.Replicas(kind, span).Serving
	if slices.Contains(serving, c.Self.Node) {
		return server, false
	}
	for _, id := range serving {
		if m, member := roster.Member(id); member && c.Health.State(id) != health.Dead {
			return m.Writer, true
		}
	}
	return server, false
}

// Served implements shard.Others.
func (c *Cluster) Served(kind signal.Kind, span keys.Range) bool {
	_, found := c.server(kind, span)
	return found
}

// AskToFlush implements shard.Others.
func (c *Cluster) AskToFlush(ctx context.Context, kind signal.Kind, span keys.Range, watermark uint64) bool {
	server, found := c.server(kind, span)
	return found && c.askToFlush(ctx, server, kind, span, watermark)
}

// HurryFirst asks the node that flushes some keys to do so soon.
func (c *Cluster) HurryFirst(ctx context.Context, kind signal.Kind, span keys.Range, watermark uint64) {
	roster := c.Catalog.Roster()
	if serving := roster.Replicas(kind, span).Serving; len(serving) > 0 {
		if first, member := roster.Member(serving[0]); member {
			c.askToFlush(ctx, first.Writer, kind, span, watermark)
		}
	}
}

func (c *Cluster) askToFlush(ctx context.Context, server commit.Writer, kind signal.Kind, span keys.Range, watermark uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, maxLag)
	defer cancel()
	var shard segment.Ranges
	shard[kind] = []keys.Range{span}
	var out calls.Awaited
	// One that is slow to answer is asked again, until it is taken for dead.
	_, _ = c.invoke(ctx, server, methodAwait, &calls.Await{Shards: rangeMessages(shard), Watermark: watermark}, nil, &out)
	return !out.Declined
}

func (c *Cluster) serveAwait(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Await
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	shards, err := rangesOf(in.Shards)
	if err != nil {
		return err
	}
	if c.Hurry == nil {
		return errNoShards
	}
	out := calls.Awaited{Declined: c.draining.Load()}
	for kind, spans := range shards {
		for _, span := range spans {
			if c.Shards.FlushesCheaply(signal.Kind(kind), span) {
				c.Hurry(signal.Kind(kind), span, in.Watermark)
			} else {
				out.Declined = true
			}
		}
	}
	return reply(appendFrame(nil, &out, nil))
}
