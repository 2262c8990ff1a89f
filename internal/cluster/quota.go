package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/access/quota"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const giveBackTimeout = time.Second

// Verdict is what a judge has said of a write.
type Verdict struct {
	// Refused is the series that must not be stored.
	Refused []uint64
	judge   commit.Writer
	err     error
}

// CheckQuota asks a tenant's keeper whether a write is within the tenant's limits, and which of its series are not.
// If the keeper is late or fails, this node judges by its own ledger.
func (c *Cluster) CheckQuota(ctx context.Context, req quota.Request) (Verdict, error) {
	keeper := c.keeper(req.Tenant)
	if keeper.Node == c.Self.Node {
		refused, err := c.Ledger.Grant(ctx, req)
		return Verdict{Refused: refused, judge: keeper}, err
	}
	judges := []commit.Writer{keeper, c.Self.Writer}
	v, err := health.Ask(ctx, c.kinds.quota, judges, func(ctx context.Context, to commit.Writer) (Verdict, error) {
		refused, err := callOnce(ctx, c, to, request(methodQuota, req.Encode), quota.ReadSeries)
		if refusal.Of(err) == refusal.Unavailable {
			return Verdict{Refused: refused, judge: to}, err
		}
		return Verdict{err: err}, nil // a limit that is passed is an answer, though the client may try again
	})
	return v, cmp.Or(err, v.err)
}

// GiveBack tells a verdict's judge of rows that it has granted and that will not be stored.
func (c *Cluster) GiveBack(ctx context.Context, v Verdict, tenant string, rows int64) {
	ctx, cancel := context.WithTimeout(ctx, giveBackTimeout)
	defer cancel()
	_, _ = c.invoke(ctx, v.judge, methodGiveBack, &calls.GiveBack{Tenant: tenant, Rows: rows}, nil, new(calls.Empty)) // if it fails, they count
}

func (c *Cluster) serveGiveBack(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.GiveBack
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	c.Ledger.GiveBack(in.Tenant, in.Rows)
	return reply(appendFrame(nil, new(calls.Empty), nil))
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
