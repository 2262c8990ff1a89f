package cluster

import (
	"context"
	"time"

	"pail/internal/base/wire"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// Delegates implements api.Delegator. A slow node does while it is very late, or once it has stayed slow for
// longer than any must. One that was slow for the moment of a flush would only move its load to the others, and make them slow in turn.
func (c *Cluster) Delegates() bool {
	self, _ := c.Catalog.Roster().Member(c.Self.Node)
	return self.Slow() && (sched.From(c.life).Lateness() >= shedAt || time.Since(time.Unix(self.SlowSince, 0)) > placement.SlowFor)
}

// Delegate implements api.Delegator. It asks a query node that is fit, in this node's zone if it can.
func (c *Cluster) Delegate(ctx context.Context, request []byte) []byte {
	fit := func(m catalog.Member) bool { return m.Query && !m.Slow() && m.Node != c.Self.Node }
	nodes := c.some(forwardsPerZone, func(m catalog.Member) bool { return fit(m) && m.Zone == c.Self.Zone })
	if len(nodes) < forwardsPerZone { // so few would get many times their share of the reads
		nodes = c.some(forwardsPerZone, fit)
	}
	request = append([]byte{byte(methodRead)}, request...)
	reply, _ := health.Ask(ctx, c.kinds.read, nodes, func(ctx context.Context, to commit.Writer) (reply []byte, err error) {
		err = c.invokeSigned(ctx, to, request, func() { health.Working(ctx) }, func(r *wire.Reader) error {
			reply = r.Bytes()
			return nil
		})
		return reply, err
	}) // after a failure, this node answers
	if len(reply) == 0 {
		return nil
	}
	return reply
}

func (c *Cluster) serveRead(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	if c.draining.Load() {
		return errNoQueryNode
	}
	sign := newSign(reply)
	defer sign.cancel()
	sign.sendAfter(health.SuspectAfter)
	answer := c.Read(ctx, r.Take(len(r.B)))
	sign.cancel()
	return reply(message(func(w *wire.Writer) { w.Bytes(answer) }))
}
