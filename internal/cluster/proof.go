package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/query"
	"pail/internal/sched"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// lendersAtOnce is the leader and one standby. When both are slow or suspect, more are seldom quicker, and each asks every writer.
	lendersAtOnce    = 2
	moreLendersAfter = 2 * heartbeatEvery
)

var (
	errNoLender     = errors.New("no other node has a proof to lend")
	errCannotAfford = refusal.Unavailable.Errorf("the leader and many writers do not answer, and CPU is short")
)

// spareLenders is how many query nodes an ingester asks at a time, when it reaches neither the leader nor a standby.
const spareLenders = 4

// Borrow implements query.Lender. The leader surveys the lanes anyway, so the others borrow its proofs. If it
// fails to make a fresh one, the standbys are asked in turn. So however large the cluster, only those few survey,
// and a query node does so only when it can reach none of them. An ingester then asks a query node,
// which its read needs anyway. Each survey calls every writer, so those of all ingesters would connect every pair.
func (c *Cluster) Borrow(ctx context.Context, fresh bool) (query.Proof, error) {
	proof, err := c.borrow(ctx, fresh)
	if err != nil && !errors.Is(err, query.ErrLeaveIt) && c.cannotAffordSurvey() {
		err = fmt.Errorf("%w: %w", query.ErrLeaveIt, errCannotAfford)
	}
	return proof, err
}

func (c *Cluster) borrow(ctx context.Context, fresh bool) (query.Proof, error) {
	if err := c.standing.awaitKnown(ctx); err != nil {
		return query.Proof{}, fmt.Errorf("%w: %w", query.ErrLeaveIt, err)
	}
	acting, found := c.actingLeader()
	switch {
	case c.Proofs.Dear() && !c.reachesQueryNode(): // the read would be refused all the same
		return query.Proof{}, fmt.Errorf("%w: %w", query.ErrLeaveIt, errNoQueryNode)
	case found && acting.Node == c.Self.Node, !found && !fresh:
		return query.Proof{}, errNoLender
	case !fresh:
		return c.borrowFrom(ctx, acting, calls.Borrow_LATEST)
	}
	proof, err := c.borrowFresh(ctx, c.lenders())
	unreachable := errors.Is(err, health.ErrUnreachable)
	if err == nil || unreachable && c.Self.Query {
		return proof, err
	}
	if unreachable {
		proof, err = c.borrowFromQueryNode(ctx)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", query.ErrLeaveIt, err)
	}
	return proof, err
}

// borrowFresh asks the lenders a few at a time. It goes on when those before have all failed. It also does every
// moreLendersAfter, since they may have lost the bucket, but pays for that from a budget, since all may be as slow.
func (c *Cluster) borrowFresh(ctx context.Context, lenders []commit.Writer) (query.Proof, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := slices.Collect(slices.Chunk(lenders, lendersAtOnce))
	loans := make(chan loan, len(left))
	failure := health.ErrUnreachable
	paid := 0.0
	for asking := 0; asking > 0 || len(left) > 0; {
		price := float64(min(asking, 1) * lendersAtOnce)
		if len(left) > 0 && c.lending.Spend(price) {
			paid += price
			c.askLenders(ctx, left[0], paid, loans)
			left = left[1:]
			asking++
		}
		select {
		case <-time.After(moreLendersAfter):
		case l := <-loans:
			if l.err == nil || ctx.Err() != nil || !refusal.Of(l.err).Retryable() {
				return l.proof, l.err
			}
			asking--
			if !errors.Is(l.err, health.ErrUnreachable) {
				failure = l.err
			}
		}
	}
	return query.Proof{}, failure
}

// lenders returns the leader and the standbys that are not dead, as far as this node.
func (c *Cluster) lenders() []commit.Writer {
	lenders := slices.Clone(succession(c.Catalog.Roster()))
	if rank := slices.Index(lenders, c.Self.Writer); rank >= 0 {
		lenders = lenders[:rank+1]
	}
	return slices.DeleteFunc(lenders, func(w commit.Writer) bool { return c.Health.State(w.Node) == health.Dead })
}

type loan struct {
	proof query.Proof
	err   error
}

// askLenders sends one loan, which has the first proof that any of them makes. If there is one, what was paid to get it is refunded.
func (c *Cluster) askLenders(ctx context.Context, lenders []commit.Writer, paid float64, loans chan<- loan) {
	var proof query.Proof
	round.Go(func() (err error) {
		proof, err = health.Ask(ctx, c.kinds.proof, lenders, func(ctx context.Context, to commit.Writer) (query.Proof, error) {
			return c.borrowFrom(ctx, to, calls.Borrow_FRESH)
		})
		if err == nil {
			c.lending.Add(paid)
		}
		return err
	}, func(err error) { loans <- loan{proof, err} })
}

// borrowFromQueryNode goes on to further nodes only if it has reached none so far, and so has started no survey.
func (c *Cluster) borrowFromQueryNode(ctx context.Context) (proof query.Proof, err error) {
	err = errNoQueryNode
	for lenders := range slices.Chunk(c.queryNodesInReach(), spareLenders) {
		proof, err = c.borrowFresh(ctx, lenders)
		if !errors.Is(err, health.ErrUnreachable) {
			break
		}
	}
	return proof, err
}

func (c *Cluster) reachesQueryNode() bool { return c.Self.Query || len(c.queryNodesInReach()) > 0 }

// queryNodesInReach returns those of this node's side that are not known to be dead.
func (c *Cluster) queryNodesInReach() (nodes []commit.Writer) {
	for _, m := range c.queryNodes(c.Catalog.Roster()) {
		if c.Health.State(m.Node) != health.Dead {
			nodes = append(nodes, m.Writer)
		}
	}
	return nodes
}

// borrowFrom dates the proof from before the request was sent, so the time on
// the way, however long, counts toward its age.
func (c *Cluster) borrowFrom(ctx context.Context, lender commit.Writer, which calls.Borrow_Which) (query.Proof, error) {
	asked := time.Now()
	var out calls.Proof
	if _, err := c.invoke(ctx, lender, methodProof, &calls.Borrow{Which: which}, nil, &out); err != nil {
		return query.Proof{}, err
	}
	r := wire.NewReader(out.Snapshot)
	snapshot := catalog.DecodeSnapshot(r)
	if snapshot.Epoch < c.Catalog.Current().Rebuilt { // the lender may remember commits that a restore has undone
		return query.Proof{}, errNoLender
	}
	return query.Proof{Snapshot: snapshot, Begun: asked.Add(-time.Duration(out.NanosecondsOld))}, r.Done()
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
	case calls.Borrow_FRESH: // begun after the request arrived, it is no older than the request
		proof, err = c.makeOrRelay(ctx)
		return proof, 0, err
	default:
		proof, err = c.makeProof(ctx)
		return proof, 0, err
	}
	if !ok {
		return proof, 0, errNoLender
	}
	return proof, proof.Age(), nil
}

// makeOrRelay makes a proof, unless that is dear and the leader can be asked. A leader that is slow because many
// lanes are silent has all its standbys asked in its place. They would be no quicker, and would slow the bucket for it.
func (c *Cluster) makeOrRelay(ctx context.Context) (query.Proof, error) {
	acting, found := c.actingLeader()
	if !found || acting.Node == c.Self.Node {
		return c.makeProof(ctx)
	}
	proof, err := c.Proofs.MakeUnlessDear(ctx)
	if !errors.Is(err, query.ErrDear) {
		return proof, err
	}
	proof, err = c.borrowFrom(ctx, acting, calls.Borrow_RELAYED)
	if !errors.Is(err, health.ErrUnreachable) {
		return proof, err
	}
	return c.makeProof(ctx)
}

// Recent returns the newest commits that this node has heard of. A node that
// holds no shards asks one that does, in its own zone if it can, and keeps its proof.
func (c *Cluster) Recent(ctx context.Context) catalog.Snapshot {
	if c.Shards != nil {
		return c.Shards.Known()
	}
	if sched.From(ctx).Starved() { // the read's proof is enough
		return c.Catalog.Current().Snapshot()
	}
	near := c.some(1, func(m catalog.Member) bool { return m.Query && m.Zone == c.Self.Zone })
	others := c.some(2-len(near), func(m catalog.Member) bool { return m.Query && !slices.Contains(near, m.Writer) })
	ctx, cancel := context.WithTimeout(ctx, 2*health.SuspectAfter)
	defer cancel()
	proof, err := health.Ask(ctx, c.kinds.recent, append(near, others...), func(ctx context.Context, to commit.Writer) (query.Proof, error) {
		return c.borrowFrom(ctx, to, calls.Borrow_SETTLED)
	})
	if err != nil {
		return c.Catalog.Current().Snapshot()
	}
	c.Proofs.Keep(proof)
	return proof.Snapshot
}

func (c *Cluster) makeProof(ctx context.Context) (query.Proof, error) {
	if c.cannotAffordSurvey() {
		return query.Proof{}, errCannotAfford
	}
	return c.Proofs.Make(ctx)
}

// cannotAffordSurvey reports whether this node is starved, has lately found many lanes silent, and does not lead.
// Their writers may be silent for want of the very CPU that the standbys and query nodes would spend on reading them all.
func (c *Cluster) cannotAffordSurvey() bool {
	return sched.From(c.life).Starved() && c.Proofs.Dear() && !c.Leads()
}
