package cluster

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/access/quota"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// CheckQuota asks a tenant's keeper whether a write is within the tenant's limits, and which of its series are not.
// If the keeper is late or fails, this node judges by its own ledger.
func (c *Cluster) CheckQuota(ctx context.Context, req quota.Request) (refused []uint64, err error) {
	keeper := c.keeper(req.Tenant)
	if keeper.Node == c.Self.Node {
		return c.Ledger.Grant(ctx, req)
	}
	type verdict struct {
		refused []uint64
		err     error
	}
	judges := []commit.Writer{keeper, c.Self.Writer}
	v, err := health.Ask(ctx, c.kinds.quota, judges, func(ctx context.Context, to commit.Writer) (verdict, error) {
		refused, err := callOnce(ctx, c, to, request(methodQuota, req.Encode), quota.ReadSeries)
		if refusal.Of(err) == refusal.Unavailable {
			return verdict{refused: refused}, err
		}
		return verdict{err: err}, nil // a limit that is passed is an answer, though the client may try again
	})
	return v.refused, cmp.Or(err, v.err)
}

// keeper picks by rendezvous hashing, so that a node that comes or goes moves few tenants.
func (c *Cluster) keeper(tenant string) commit.Writer {
	nodes := c.peers(health.Alive, func(catalog.Member) bool { return true }) // this node is among them
	score := func(w commit.Writer) uint64 { return xxh3.HashStringSeed(tenant, uint64(w.Node)) }
	return slices.MaxFunc(nodes, func(a, b commit.Writer) int { return cmp.Compare(score(a), score(b)) })
}

func (c *Cluster) serveQuota(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	req := quota.DecodeRequest(r)
	if err := r.Done(); err != nil {
		return err
	}
	refused, err := c.Ledger.Grant(ctx, req)
	if err != nil {
		return err
	}
	return reply(message(func(w *wire.Writer) { quota.WriteSeries(w, refused) }))
}
