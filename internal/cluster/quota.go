package cluster

import (
	"context"
	"time"

	"pail/internal/access/quota"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/keeper"
	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// keepers implements keeper.Peers.
type keepers struct{ *Cluster }

func (k keepers) Living() []commit.Writer {
	return k.peers(health.Suspect, func(catalog.Member) bool { return true })
}

func (k keepers) Ask(ctx context.Context, to commit.Writer, req quota.Request, ahead time.Duration) (keeper.Verdict, error) {
	in := &calls.Quota{Tenant: req.Tenant, MaxRate: req.MaxRate, MaxSeries: req.MaxSeries, Rows: req.Rows, Series: req.Series, Runs: req.Runs, LimitedSince: req.LimitedSince, AheadNanoseconds: int64(ahead)}
	var out calls.Verdict
	_, err := k.invoke(ctx, to, methodQuota, in, nil, &out)
	return keeper.Verdict{Refused: out.RefusedSeries, Ahead: time.Duration(out.AheadNanoseconds)}, err
}

func (c *Cluster) serveQuota(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Quota
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	req := quota.Request{Tenant: in.Tenant, MaxRate: in.MaxRate, MaxSeries: in.MaxSeries, Rows: in.Rows, Series: in.Series, Runs: in.Runs, LimitedSince: in.LimitedSince}
	v, err := c.Keeper.Answer(ctx, req, time.Duration(in.AheadNanoseconds))
	if err != nil {
		return err
	}
	return reply(appendFrame(nil, &calls.Verdict{RefusedSeries: v.Refused, AheadNanoseconds: int64(v.Ahead)}, nil))
}

func (k keepers) GiveBack(ctx context.Context, to commit.Writer, tenant string, rows int64) error {
	_, err := k.invoke(ctx, to, methodGiveBack, &calls.GiveBack{Tenant: tenant, Rows: rows}, nil, new(calls.Empty))
	return err
}

func (c *Cluster) serveGiveBack(_ context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.GiveBack
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	c.Ledger.GiveBack(in.Tenant, in.Rows)
	return reply(appendFrame(nil, new(calls.Empty), nil))
}
