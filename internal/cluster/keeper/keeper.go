// Package keeper has one node judge all of a tenant's writes against its limits, so that they hold for the whole cluster.
// While nodes cannot reach each other, each side has a keeper of its own, and the tenant gets more than its rate.
package keeper

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/access/quota"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/store/commit"
)

const (
	giveBackTimeout = time.Second
	// A write asks at most keeperTries other nodes, for keeperTimeout in all. That is long enough to find that the first is dead.
	keeperTries   = 3
	keeperTimeout = health.DeadAfter + 2*time.Second
	// seriesTimeout is how long a keeper lets a write wait for the bucket, which the next keeper may reach.
	seriesTimeout = health.DeadAfter
	// askAgainAfter is the least time between two questions to a busy keeper about one write.
	askAgainAfter = time.Second
)

// Peers makes the calls to other nodes' keepers.
type Peers interface {
	// Living returns the members that are not dead, this node among them. The caller may change the slice.
	Living() []commit.Writer
	// Ask calls Keeper.Answer.
	Ask(ctx context.Context, to commit.Writer, req quota.Request, ahead time.Duration) (Verdict, error)
	// GiveBack calls that of a node's ledger, which may be this node's.
	GiveBack(ctx context.Context, to commit.Writer, tenant string, rows int64) error
}

// Keeper is one node's part: it asks for its own clients' writes, and answers for the tenants that it keeps.
type Keeper struct {
	Self   commit.Writer
	Ledger *quota.Ledger
	Peers  Peers

	lastGrants sync.Map // a lastGrant for each tenant that has had a limit
}

// Verdict is what a judge has said of a write.
type Verdict struct {
	// Refused is the series that must not be stored.
	Refused []uint64
	// Ahead is how far the tenant is ahead of its rate.
	Ahead time.Duration
	judge commit.Writer
}

// lastGrant is what this node can tell a tenant's next keeper, which would otherwise allow a whole burst anew.
type lastGrant struct {
	judge  commit.NodeID
	earned time.Time // when all that was granted will have been
	// The write itself may be more than the burst, of which a judge does not tell. It was judged at some time, under some rate.
	rows, rate int64
	judged     time.Time
}

// Check asks a tenant's keeper whether a write is within the tenant's limits, and which of its series are not.
// It waits for a keeper that is slow, since each further judge would allow the whole limit. It passes
// over one that is dead or cannot judge, in the order in which the other nodes do. Its last resort is its own ledger.
func (k *Keeper) Check(ctx context.Context, req quota.Request) (Verdict, error) {
	asking, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	return k.askInLine(ctx, asking, k.Line(req.Tenant), req)
}

// askInLine goes through the line only until asking ends.
func (k *Keeper) askInLine(ctx, asking context.Context, line []commit.Writer, req quota.Request) (Verdict, error) {
	for i, keeper := range line {
		if keeper.Node == k.Self.Node && i == len(line)-1 || asking.Err() != nil {
			break
		}
		v, err := k.awaitKeeper(ctx, asking, keeper, req)
		if isVerdict(err) {
			return v, err
		}
		if req.MaxRate == 0 || len(req.Series) == 0 || asking.Err() != nil {
			continue
		}
		// A keeper that cannot judge series still counts the tenant's other rows, so it must count these too.
		v, err = k.askKeeper(asking, keeper, quota.Request{Tenant: req.Tenant, MaxRate: req.MaxRate, Rows: req.Rows})
		if err == nil {
			return k.askOfSeries(ctx, asking, line[i+1:], req, v)
		}
		if isVerdict(err) {
			return v, err
		}
	}
	if ctx.Err() != nil {
		return Verdict{}, context.Cause(ctx)
	}
	v, err := k.judge(ctx, req, k.untold(req, k.Self.Node))
	if err == nil {
		k.noteGrant(req, v, time.Now())
	}
	return v, err
}

// isVerdict reports whether a judge has answered, if only that a limit is passed.
func isVerdict(err error) bool { return err == nil || refusal.Of(err) != refusal.Unavailable }

// askOfSeries completes a verdict that has granted only the rows.
func (k *Keeper) askOfSeries(ctx, asking context.Context, line []commit.Writer, req quota.Request, granted Verdict) (Verdict, error) {
	req.MaxRate = 0
	v, err := k.askInLine(ctx, asking, line, req)
	granted.Refused = v.Refused
	unused := int64(len(v.Refused))
	if err != nil {
		unused = req.Rows
	}
	if unused > 0 {
		round.Pause(ctx)
		k.GiveBack(ctx, granted, req.Tenant, unused)
	}
	return granted, err
}

// Line returns the first few in a tenant's line. It is by rendezvous hashing, so that a node that comes or goes moves few tenants.
func (k *Keeper) Line(tenant string) (line []commit.Writer) {
	nodes := k.Peers.Living()
	score := func(w commit.Writer) uint64 { return xxh3.HashStringSeed(tenant, uint64(w.Node)) }
	for len(nodes) > 0 && len(line) < keeperTries {
		next := slices.MaxFunc(nodes, func(a, b commit.Writer) int { return cmp.Compare(score(a), score(b)) })
		line = append(line, next)
		nodes = slices.DeleteFunc(nodes, func(w commit.Writer) bool { return w.Node == next.Node })
	}
	return line
}

// awaitKeeper asks again for as long as the keeper says that it is busy, as when its puts are slow. That may outlast asking.
func (k *Keeper) awaitKeeper(ctx, asking context.Context, keeper commit.Writer, req quota.Request) (Verdict, error) {
	asked := time.Now()
	v, err := k.askKeeper(asking, keeper, req)
	for refusal.Of(err) == refusal.Busy && round.Sleep(ctx, askAgainAfter-time.Since(asked)) {
		asked = time.Now()
		again, cancel := context.WithTimeout(ctx, keeperTimeout)
		v, err = k.askKeeper(again, keeper, req)
		cancel()
	}
	return v, err
}

func (k *Keeper) askKeeper(ctx context.Context, keeper commit.Writer, req quota.Request) (Verdict, error) {
	if keeper.Node != k.Self.Node {
		round.Pause(ctx)
	}
	asked := time.Now()
	told := k.untold(req, keeper.Node)
	v, err := k.ask(ctx, keeper, req, told)
	if err != nil {
		return Verdict{}, err
	}
	v.judge = keeper
	judged := time.Now() // at the latest
	if told > 0 {        // judges may be taking turns, and each trip between them would add to the tenant's debt
		judged = asked
	}
	k.noteGrant(req, v, judged)
	return v, nil
}

// ask gives this node no more time than another, since it may be the one that has lost the bucket.
func (k *Keeper) ask(ctx context.Context, keeper commit.Writer, req quota.Request, ahead time.Duration) (Verdict, error) {
	if keeper.Node == k.Self.Node {
		return k.Answer(ctx, req, ahead)
	}
	return k.Peers.Ask(ctx, keeper, req, ahead)
}

// judge asks this node's ledger. The tenant is known to be ahead of its rate by so much at least.
func (k *Keeper) judge(ctx context.Context, req quota.Request, ahead time.Duration) (Verdict, error) {
	k.Ledger.Inherit(req, ahead)
	refused, err := k.Ledger.Grant(ctx, req)
	return Verdict{Refused: refused, judge: k.Self, Ahead: k.Ledger.Ahead(req.Tenant)}, err
}

func (k *Keeper) noteGrant(req quota.Request, v Verdict, judged time.Time) {
	if req.MaxRate > 0 {
		rows := req.Rows - int64(len(v.Refused))
		k.lastGrants.Store(req.Tenant, lastGrant{judge: v.judge.Node, earned: judged.Add(v.Ahead), rows: rows, rate: req.MaxRate, judged: judged})
	}
}

// untold returns how far a tenant is ahead of its rate by the grants of another judge than the given one.
func (k *Keeper) untold(req quota.Request, judge commit.NodeID) time.Duration {
	held, _ := k.lastGrants.Load(req.Tenant)
	last, known := held.(lastGrant)
	if !known || last.judge == judge {
		return 0
	}
	takes := time.Duration(float64(last.rows) / float64(max(last.rate, req.MaxRate)) * float64(time.Second))
	return max(time.Until(last.earned), takes-time.Since(last.judged), 0)
}

// GiveBack tells a verdict's judge of rows that it has granted and that will not be stored.
func (k *Keeper) GiveBack(ctx context.Context, v Verdict, tenant string, rows int64) {
	for {
		held, _ := k.lastGrants.Load(tenant)
		last, known := held.(lastGrant)
		last.rows -= rows
		if !known || k.lastGrants.CompareAndSwap(tenant, held, last) {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, giveBackTimeout)
	defer cancel()
	_ = k.Peers.GiveBack(ctx, v.judge, tenant, rows) // if it fails, they count
}

// Answer judges a write for which another judge may follow. The tenant is known to be ahead of its rate by so much at least.
func (k *Keeper) Answer(ctx context.Context, req quota.Request, ahead time.Duration) (Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, seriesTimeout)
	defer cancel()
	return k.judge(ctx, req, ahead)
}
