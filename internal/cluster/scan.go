package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/peer"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// A node that is scanning says so after firstSign, and then once per signEvery.
	// That tells a long scan, which is not worth hedging, from a stuck one.
	firstSign = 8 * time.Millisecond
	signEvery = 50 * time.Millisecond
	// One that is short of CPU says that too, and is then sparing: hundreds of slow scans
	// would otherwise spend on their signs what they lack for their work.
	starvedSignEvery = 250 * time.Millisecond
	// hedgeSlack is how late a sign may be before the scan is sent to the twin too.
	hedgeSlack = 12 * time.Millisecond
	// One scan in hedgeShare may be hedged, and hedgeBurst at once: when all owners
	// are slow, asking two would make it worse. The others are after hedgeAnyway.
	hedgeShare  = 5
	hedgeBurst  = 200
	hedgeAnyway = 500 * time.Millisecond
	// joinPatience is how long after its start a node expects to be listed.
	joinPatience = 4 * time.Second
)

// scanReply is the first byte of each reply to a scan.
type scanReply byte

const (
	scanWaiting scanReply = iota // for the snapshot to be covered
	scanRunning
	scanAnswered
	scanOvertaken
	scanBehind
	// scanStarved is set in scanWaiting or scanRunning by a node that is short of CPU.
	scanStarved scanReply = 1 << 7
)

// gap returns how long after this sign the next is due.
func (s scanReply) gap() time.Duration {
	if s&scanStarved != 0 {
		return starvedSignEvery
	}
	return signEvery
}

// hedgeBudget counts the scans that would have to pay for the recent hedges.
type hedgeBudget struct{ owed atomic.Int64 }

func (b *hedgeBudget) earn() {
	if b.owed.Load() > 0 {
		b.owed.Add(-1)
	}
}

func (b *hedgeBudget) spend() bool {
	return b.owed.Load() < hedgeShare*hedgeBurst && b.owed.Add(hedgeShare) > 0
}

// scanEvent is news of one attempt at a scan.
type scanEvent struct {
	from  *scanAttempt
	sign  scanReply
	ended bool
	reply []byte
	err   error
}

type scanAttempt struct {
	node    commit.NodeID
	heard   time.Time // last, or when it began
	said    bool
	running bool
	ended   bool
}

func tried(attempts []*scanAttempt, node commit.NodeID) bool {
	return slices.ContainsFunc(attempts, func(a *scanAttempt) bool { return a.node == node })
}

// Scan implements query.Shards. It asks an owner of the keys, and the twin too
// if that one is slow to start. Only when no owner is alive does it turn to
// another node, since that has to load the range from the bucket.
func (c *Cluster) Scan(ctx context.Context, req shard.Request) (reply []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := c.holders(req.Kind, req.Keys)
	c.preferFlushersZone(holders, req.Newest)
	events, start := make(chan scanEvent), time.Now()
	c.hedges.earn()
	var attempts []*scanAttempt
	defer func() {
		for _, a := range attempts {
			if !a.ended && !a.said && ctx.Err() == nil {
				c.doubt(a.node)
			}
		}
	}()
	hedge := time.NewTimer(time.Hour)
	defer hedge.Stop()
	err = refusal.Unavailable.Errorf("no query node can be reached: try again, or start one")
	refused := false // by a node that is alive
	for due := true; ; {
		if due {
			alive := slices.ContainsFunc(attempts, c.mayAnswer)
			if len(holders) == 0 && !alive && !refused {
				if err := c.CutOff(); err != nil {
					return nil, err
				}
				holders = c.lastResort(ctx, req.Kind, req.Keys, attempts)
			}
			if len(holders) > 0 {
				a := &scanAttempt{node: holders[0].Node, heard: time.Now()}
				go c.scanAt(ctx, holders[0], req, a, events)
				attempts, holders = append(attempts, a), holders[1:]
				hedge.Reset(firstSign + hedgeSlack)
			} else if alive {
				hedge.Reset(min(max(signEvery, time.Since(start)/2), silence/2)) // a thousand scans may be waiting so
			} else {
				return nil, err
			}
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-hedge.C:
			if due = len(holders) == 0 || c.mayHedge(req, start, attempts); !due {
				hedge.Reset(hedgeAnyway)
			}
		case e := <-events:
			e.from.heard, e.from.said, e.from.ended, due = time.Now(), true, e.ended, e.ended
			switch {
			case !e.ended && e.sign&^scanStarved == scanRunning:
				e.from.running = true
				hedge.Reset(e.sign.gap() + 4*hedgeSlack)
			case !e.ended:
			case e.err == nil || errors.Is(e.err, shard.ErrOvertaken) || !refusal.Of(e.err).Retryable():
				return e.reply, e.err
			case !errors.Is(e.err, peer.ErrUnreachable):
				err, refused = e.err, true
			}
		}
	}
}

// mayHedge reports whether a scan that is overdue may go to another node too.
// In a crowd all scans are overdue, so only one may that has long waited, and is not running.
func (c *Cluster) mayHedge(req shard.Request, start time.Time, attempts []*scanAttempt) bool {
	if time.Since(start) <= hedgeAnyway {
		return c.hedges.spend()
	}
	return true
}

// mayAnswer reports whether an attempt is worth waiting for. A node that is silent
// but not lost is short of CPU, and a stand-in would make that true of another.
func (c *Cluster) mayAnswer(a *scanAttempt) bool {
	if a.ended || time.Since(a.heard) < silence/2 {
		return !a.ended
	}
	c.doubt(a.node)
	return !c.contact(a.node).lost && time.Since(a.heard) < 2*lostAfter
}

// lastResort returns the holders that have not been tried, or else a stand-in. A new
// node first waits for the checkpoint to name some: if all were replaced at once,
// the first few would stand in for every shard.
func (c *Cluster) lastResort(ctx context.Context, kind signal.Kind, r keys.Range, attempts []*scanAttempt) []commit.Writer {
	for {
		changed := c.Catalog.Changed()
		if holders := slices.DeleteFunc(c.holders(kind, r), func(w commit.Writer) bool { return tried(attempts, w.Node) }); len(holders) > 0 {
			return holders
		}
		if left := joinPatience - time.Since(c.started); left <= 0 || !round.Wait(ctx, changed, left) {
			return c.standIn(kind, r, attempts)
		}
	}
}

// holders returns the nodes to ask about r, the best first: those serving it. Failing that,
// those that are only slow to, and then its owners, for which a scan is much more work.
func (c *Cluster) holders(kind signal.Kind, r keys.Range) (nodes []commit.Writer) {
	s := c.Catalog.Current().ShardsIn(kind, r)[0]
	add := func(ids []commit.NodeID, fit func(contact) bool) {
		var found []contact
		for _, id := range ids {
			if p := c.contact(id); fit(p) && !slices.Contains(nodes, p.Writer) {
				found = append(found, p)
			}
		}
		slices.SortStableFunc(found, func(a, b contact) int { return cmp.Compare(a.cost(), b.cost()) })
		for _, p := range found {
			nodes = append(nodes, p.Writer)
		}
	}
	up, there := func(p contact) bool { return !p.down }, func(p contact) bool { return !p.lost }
	if add(s.Serving, up); len(nodes) == 0 {
		add(s.Serving, there)
		add(s.Owners, up)
		add(s.Owners, there)
	}
	return nodes
}

// preferFlushersZone puts first a holder that is in the zone of a lane's writer, and so has its newest commit already.
func (c *Cluster) preferFlushersZone(holders []commit.Writer, lane commit.LaneID) {
	zone, known := zoneOf(c.Catalog.Current(), lane)
	if !known || len(holders) < 2 || c.contact(holders[0].Node).Zone == zone {
		return
	}
	if second := c.contact(holders[1].Node); second.Zone == zone && !second.pinging {
		slices.Reverse(holders[:2])
	}
}

// cost orders the holders of a range. The first is preferred while both are idle, so that one cache serves the blocks.
func (p contact) cost() int {
	if p.pinging {
		return 1 << 20
	}
	return p.scans / 2
}

// standIn returns the query node, if any is left, that all nodes would pick next for r.
func (c *Cluster) standIn(kind signal.Kind, r keys.Range, attempts []*scanAttempt) []commit.Writer {
	left := c.reachable(func(m catalog.Member) bool {
		return m.Query && !tried(attempts, m.Node)
	})
	if len(left) == 0 {
		return nil
	}
	s := c.Catalog.Current().ShardsIn(kind, r)[0]
	if i := slices.IndexFunc(left, func(m catalog.Member) bool { return slices.Contains(s.Owners, m.Node) }); i >= 0 {
		return []commit.Writer{left[i].Writer}
	}
	affinity := byAffinity(s.Keys)
	return []commit.Writer{slices.MinFunc(left, func(a, b catalog.Member) int { return affinity(a.Node, b.Node) }).Writer}
}

func (c *Cluster) scanAt(ctx context.Context, to commit.Writer, req shard.Request, a *scanAttempt, events chan<- scanEvent) {
	c.update(to.Node, func(p *contact) { p.scans++ })
	defer c.update(to.Node, func(p *contact) { p.scans-- })
	tell := func(e scanEvent) {
		select {
		case events <- e:
		case <-ctx.Done():
		}
	}
	end := scanEvent{from: a, ended: true, err: errors.New("a scan ended without an answer")}
	err := c.call(ctx, to, request(methodScan, func(w *wire.Writer) { encodeScan(req, w) }), func(r *wire.Reader) error {
		switch sign := scanReply(r.Byte()); sign {
		case scanAnswered:
			end.reply, end.err = r.Take(len(r.B)), nil
		case scanOvertaken:
			end.err = shard.ErrOvertaken
		case scanBehind:
			end.err = &shard.BehindError{Has: commit.DecodeFrontier(r), Reason: r.Text()}
		default:
			tell(scanEvent{from: a, sign: sign})
		}
		return nil
	})
	end.err = cmp.Or(err, end.err)
	tell(end)
}

func encodeScan(req shard.Request, w *wire.Writer) {
	w.Text(req.Tenant)
	w.Byte(byte(req.Kind))
	req.Keys.Encode(w)
	req.Snapshot.Encode(w)
	w.Int(int64(req.Timeout))
	w.Bytes(req.Body)
	w.Text(req.Sched.Payer)
	w.Bool(req.Sched.Long)
	w.Int(req.Sched.MaxBytes)
}

func (c *Cluster) serveScan(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var running atomic.Bool
	req := shard.Request{
		Tenant: r.Text(), Kind: signal.ReadKind(r), Keys: keys.DecodeRange(r), Snapshot: catalog.DecodeSnapshot(r),
		Timeout: time.Duration(r.Int()), Body: r.Bytes(), Sched: sched.Read{Payer: r.Text(), Long: r.Bool(), MaxBytes: r.Int()}, Started: func() { running.Store(true) },
	}
	if err := r.Done(); err != nil {
		return err
	} else if c.Shards == nil {
		return errNoShards
	}
	if err := c.Catalog.Stale(); err != nil {
		return err
	}
	var answer []byte
	var err error
	done := make(chan struct{})
	round.Go(func() (err error) {
		answer, err = c.Shards.Scan(ctx, req)
		return err
	}, func(failure error) {
		err = failure
		close(done)
	})
	if err := signUntil(done, running.Load, c.cpu.Short, reply); err != nil {
		return err
	}
	return replyToScan(answer, err, reply)
}

// signUntil tells the caller of a scan how it is doing, until it is done.
func signUntil(done <-chan struct{}, running, short func() bool, reply func([]byte) error) error {
	sign := time.NewTimer(firstSign)
	defer sign.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-sign.C:
		}
		state := scanWaiting
		if running() {
			state = scanRunning
		}
		if short() {
			state |= scanStarved
		}
		if err := reply([]byte{byte(state)}); err != nil {
			return err
		}
		sign.Reset(state.gap())
	}
}

func replyToScan(answer []byte, err error, reply func([]byte) error) error {
	behind, isBehind := errors.AsType[*shard.BehindError](err)
	switch {
	case err == nil:
		return reply(append([]byte{byte(scanAnswered)}, answer...))
	case errors.Is(err, shard.ErrOvertaken):
		return reply([]byte{byte(scanOvertaken)})
	case isBehind:
		return reply(message(func(w *wire.Writer) { w.Byte(byte(scanBehind)); behind.Has.Encode(w); w.Text(behind.Reason) }))
	}
	return err
}
