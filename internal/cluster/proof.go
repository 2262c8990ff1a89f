package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/query"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	lendPatience = 700 * time.Millisecond
	// A survey calls every ingester. When that is more than fewCalls for all query
	// nodes together, they turn to a deputy. They make no survey while it can be reached: if
	// both lenders are slow then so is everything, and a survey by each would keep it so.
	fewCalls       = 64
	deputyPatience = 3 * time.Second
	// deputiesDoubted is how many are pinged when one fails, so that a partition is soon seen for what it is.
	deputiesDoubted = 8
)

var errNoLender = errors.New("no other node has a proof to lend")

// Borrow implements query.Lender. The checkpoint's leader surveys the lanes
// anyway, so it is the one node that makes proofs while it can be reached.
// After it comes a deputy: the first query node that can be.
func (c *Cluster) Borrow(ctx context.Context, fresh bool) (proof query.Proof, err error) {
	which := calls.Borrow_LATEST
	if fresh {
		which = calls.Borrow_FRESH
	}
	leader := c.contact(c.Catalog.Current().Leader)
	if err = errNoLender; leader.Node == c.Self.Node {
		return proof, err
	} else if !leader.down {
		if proof, err = c.borrowFrom(ctx, leader.Writer, which, lendPatience); err == nil {
			return proof, nil
		}
		c.doubt(leader.Node)
	}
	if ctx.Err() != nil {
		return proof, err
	}
	// A deputy that is merely slow is not passed over, or on a busy day each would take its turn.
	deputies := c.those(func(p *contact) bool { return p.Query && !p.lost && p.Node != leader.Node })
	surveyCalls := len(deputies) * len(c.those(func(p *contact) bool { return p.Ingest }))
	if surveyCalls <= fewCalls || deputies[0].Node == c.Self.Node {
		return proof, err
	}
	if proof, err = c.borrowFrom(ctx, deputies[0].Writer, which, deputyPatience); err != nil {
		for _, m := range deputies[:min(len(deputies), deputiesDoubted)] {
			c.doubt(m.Node)
		}
		err = fmt.Errorf("%w: %s: %w", query.ErrLeaveIt, deputies[0].Addr, err)
	}
	return proof, err
}

// borrowFrom dates the proof from before the request was sent, so the time on
// the way, however long, counts toward its age.
func (c *Cluster) borrowFrom(ctx context.Context, lender commit.Writer, which calls.Borrow_Which, patience time.Duration) (query.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := time.Now()
	var out calls.Proof
	if _, err := c.invoke(ctx, lender, methodProof, &calls.Borrow{Which: which}, nil, &out); err != nil {
		return query.Proof{}, err
	}
	r := wire.NewReader(out.Snapshot)
	return query.Proof{Snapshot: catalog.DecodeSnapshot(r), Begun: asked.Add(-time.Duration(out.NanosecondsOld))}, r.Done()
}

func (c *Cluster) serveProof(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Borrow
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	proof, age, err := c.lend(ctx, in.Which)
	if err != nil {
		return err
	}
	if c.Shards != nil {
		proof.Snapshot = proof.Join(c.Shards.Known())
	}
	return reply(appendFrame(nil, &calls.Proof{Snapshot: message(proof.Encode), NanosecondsOld: int64(age)}, nil))
}

func (c *Cluster) lend(ctx context.Context, which calls.Borrow_Which) (proof query.Proof, age time.Duration, err error) {
	var ok bool
	switch which {
	case calls.Borrow_LATEST:
		proof, ok = c.Proofs.Latest()
	case calls.Borrow_SETTLED:
		proof, ok = c.Proofs.Settled()
	default: // begun after the request arrived, it is no older than the request
		proof, err = c.Proofs.Make(ctx)
		return proof, 0, err
	}
	if !ok {
		return proof, 0, errNoLender
	}
	return proof, proof.Age(), nil
}

// Recent returns the newest commits that this node has heard of. A node that
// holds no shards asks one that does, in its own zone if it can, and keeps its proof.
func (c *Cluster) Recent(ctx context.Context) catalog.Snapshot {
	if c.Shards != nil {
		return c.Shards.Known()
	}
	near := c.someOf(1, func(m catalog.Member) bool { return m.Query && m.Zone == c.Self.Zone })
	lenders := append(near, c.someOf(2, func(m catalog.Member) bool { return m.Query && !slices.Contains(near, m) })...)
	for _, m := range lenders[:min(len(lenders), 2)] {
		if proof, err := c.borrowFrom(ctx, m.Writer, calls.Borrow_SETTLED, askPatience); err == nil {
			c.Proofs.Keep(proof)
			return proof.Snapshot
		}
		c.doubt(m.Node)
	}
	return c.Catalog.Current().Snapshot()
}

// someOf returns up to n reachable members that pass a test, from a random place on.
func (c *Cluster) someOf(n int, test func(catalog.Member) bool) []catalog.Member {
	all := c.reachable(test)
	if len(all) == 0 {
		return nil
	}
	start := int(c.Random() % uint64(len(all)))
	return append(all[start:], all[:start]...)[:min(n, len(all))]
}
