package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// signAfter is how long a scan runs before its node says so. From then on it is hedged only if that node becomes suspect,
	// or says that the scan is stuck.
	signAfter = 8 * time.Millisecond
	// A reply of largeReply bytes or more is announced, so that the caller can pay for it before it takes it.
	largeReply = 256 << 10
)

var errNoQueryNode = refusal.Unavailable.Errorf("no query node can be reached: try again, or start one")

// Scan implements query.Shards. It asks the replicas that serve the keys. Only when none
// can be reached does it turn to another node, since that has to load them from the bucket.
// If all that are alive are full, the error is sched.ErrFull.
func (c *Cluster) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	request := appendFrame([]byte{byte(methodScan)}, scanMessage(req), nil)
	var passed []commit.Writer // as unreachable, full or overtaken
	full := false
	var overtaken error
	tried := func(node commit.NodeID) bool {
		return slices.ContainsFunc(passed, func(w commit.Writer) bool { return w.Node == node })
	}
	for {
		nodes := c.replicas(req, tried)
		if full { // to wait for room is better than to wait for a node that may hang, or has yet to load
			serving := c.Catalog.Roster().Replicas(req.Kind, req.Keys).Serving
			nodes = slices.DeleteFunc(nodes, func(w commit.Writer) bool {
				return !slices.Contains(serving, w.Node) || c.Health.State(w.Node) != health.Alive
			})
		}
		if len(nodes) == 0 && full {
			c.recovery.noteFull(req.Kind, c.Catalog.Roster().Replicas(req.Kind, req.Keys).Keys)
			return nil, sched.ErrFull
		}
		if len(nodes) == 0 && overtaken != nil {
			return nil, overtaken
		}
		if len(nodes) == 0 {
			if err := c.CutOff(); err != nil {
				return nil, err
			}
			nodes = c.lastResort(ctx, req.Kind, req.Keys, tried)
		}
		if len(nodes) == 0 {
			return nil, errNoQueryNode
		}
		var attempts atomic.Int32 // under way
		answer, err := health.Ask(ctx, c.kinds.scan, nodes, func(ctx context.Context, to commit.Writer) (scanned, error) {
			attempts.Add(1)
			answer, err := c.scanAt(ctx, to, request, req)
			switch others := attempts.Add(-1); { // as an answer, a refusal would end the attempt that the other replica has taken
			case others > 0 && answer.GetOutcome() == calls.Scanned_FULL:
				return scanned{}, sched.ErrFull
			case others > 0 && answer.GetOutcome() == calls.Scanned_OVERTAKEN && req.Streams:
				return scanned{}, shard.ErrOvertaken
			}
			return answer, err
		})
		switch {
		case err == nil && answer.unpaid != nil:
			return nil, answer.unpaid
		case err == nil && answer.Outcome == calls.Scanned_OVERTAKEN:
			if overtaken = shard.ErrOvertaken; len(answer.Reason) > 0 {
				overtaken = shard.ErrCrowdedOut
			}
			if !req.Streams {
				return nil, overtaken
			}
			if req.Holder != nil {
				req.Holder.Store(nil)
			}
			passed = append(passed, answer.from) // the snapshot is held by whichever replica answered the first scan
		case err == nil && answer.Outcome == calls.Scanned_NOT_QUICK:
			return nil, sched.ErrNotQuick
		case err == nil && answer.Outcome == calls.Scanned_APART:
			return nil, shard.ErrApart
		case err == nil && answer.Outcome == calls.Scanned_FULL:
			passed = append(passed, answer.from)
			full = true
		case errors.Is(err, health.ErrUnreachable):
			passed = append(passed, nodes...)
		default:
			if err == nil && req.Holder != nil {
				req.Holder.Store(new(answer.from))
			}
			return answer.reply, err
		}
	}
}

// replicas returns the nodes to ask, the best first: those that serve the keys, or else those that are loading them.
func (c *Cluster) replicas(req shard.Request, tried func(commit.NodeID) bool) []commit.Writer {
	roster := c.Catalog.Roster()
	s := roster.Replicas(req.Kind, req.Keys)
	var near func(catalog.Member) bool
	if zone, known := c.zoneOf(req.Newest); known {
		near = func(m catalog.Member) bool { return m.Zone == zone }
	}
	var serving []catalog.Member
	for _, id := range s.Serving {
		if m, member := roster.Member(id); member {
			serving = append(serving, m)
		}
	}
	useless := func(w commit.Writer) bool { return tried(w.Node) || c.Health.State(w.Node) == health.Dead }
	nodes := slices.DeleteFunc(c.balancer.order(shardID{req.Kind, s.Keys.Lo}, serving, req.Keys, near), useless)
	if req.Hold > 0 { // so that every round goes to the replica that holds its snapshot
		slices.SortFunc(nodes, func(a, b commit.Writer) int { return cmp.Compare(a.Node, b.Node) })
	}
	if req.Holder != nil {
		if holder := req.Holder.Load(); holder != nil && !useless(*holder) { // even if the shard has moved
			nodes = slices.Insert(slices.DeleteFunc(nodes, func(w commit.Writer) bool { return w.Node == holder.Node }), 0, *holder)
		}
	}
	if len(nodes) > 0 {
		return nodes
	}
	for _, id := range s.Loading {
		if m, member := roster.Member(id); member && !useless(m.Writer) {
			nodes = append(nodes, m.Writer)
		}
	}
	return nodes
}

// scanned is a replica's answer.
type scanned struct {
	*calls.Scanned
	from  commit.Writer
	reply []byte
	// unpaid, unless it is nil, is why the caller would not take the reply. Another replica's would be as large.
	unpaid error
}

// scanAt makes one attempt. A replica that is behind has failed, since another may not be.
func (c *Cluster) scanAt(ctx context.Context, to commit.Writer, request []byte, req shard.Request) (scanned, error) {
	var answer scanned
	var worked bool
	end := c.balancer.begin(to.Node)
	err := c.call(ctx, to, request, func(r *wire.Reader) error {
		if len(r.B) == 0 {
			health.Working(ctx)
			return nil
		}
		got := new(calls.Scanned)
		if err := proto.Unmarshal(r.Bytes(), got); err != nil {
			return err
		}
		if req.Spent != nil {
			req.Spent(sched.Usage{CPU: time.Duration(got.CpuNanoseconds), Strain: got.Strain, BlockBytes: got.BlockBytes})
		}
		switch got.Outcome {
		case calls.Scanned_RUNNING:
			worked = true
			health.Working(ctx)
		case calls.Scanned_STUCK:
			health.Stuck(ctx)
			signal.NoteStuck(ctx)
		case calls.Scanned_LARGE:
			if req.Expect != nil {
				answer.unpaid = req.Expect(got.ReplyBytes)
			}
			return answer.unpaid
		default:
			answer = scanned{Scanned: got, from: to, reply: r.Take(len(r.B))}
		}
		return nil
	})
	if answer.unpaid != nil {
		end(-1)
		return answer, nil
	}
	if err == nil && answer.Scanned == nil {
		err = fmt.Errorf("%s sent no answer to a scan", to.Addr)
	}
	if err != nil {
		end(-1)
		if worked && ctx.Err() == nil && req.Wasted != nil {
			req.Wasted()
		}
		return scanned{}, err
	}
	end(answer.Scans)
	if answer.Outcome == calls.Scanned_BEHIND {
		return scanned{}, &shard.BehindError{Has: commit.DecodeFrontier(wire.NewReader(answer.Has)), Reason: string(answer.Reason)}
	}
	return answer, nil
}

func scanMessage(req shard.Request) *calls.Scan {
	snapshot := message(req.Snapshot.Encode)
	if req.Step != nil { // where a node that knows of no steps refuses it, and does not overlook it
		snapshot = append(snapshot, message(req.Step.Encode)...)
	}
	return &calls.Scan{
		Tenant:             []byte(req.Tenant),
		Keys:               &calls.Range{Signal: uint32(req.Kind), Lo: req.Keys.Lo, Hi: req.Keys.Hi},
		Snapshot:           snapshot,
		TimeoutNanoseconds: int64(req.Timeout),
		Body:               req.Body,
		Payer:              []byte(req.Sched.Payer),
		Long:               req.Sched.Long,
		MaxBytes:           req.Sched.MaxBytes,
		OnTrial:            req.Sched.OnTrial,
		Begun:              req.Sched.Begun,
		Joined:             req.Joined,
		Only:               []byte(req.Only.Key()),
		Uncached:           req.Uncached,
		HoldNanoseconds:    int64(req.Hold),
	}
}

func scanOf(in *calls.Scan) (shard.Request, error) {
	if in.Keys == nil || in.Keys.Signal >= uint32(signal.Kinds) || in.Keys.Lo > in.Keys.Hi {
		return shard.Request{}, fmt.Errorf("this node does not know the keys %v: finish the upgrade", in.Keys)
	}
	snapshot := wire.NewReader(in.Snapshot)
	req := shard.Request{
		Tenant:   string(in.Tenant),
		Kind:     signal.Kind(in.Keys.Signal),
		Keys:     keys.Range{Lo: in.Keys.Lo, Hi: in.Keys.Hi},
		Snapshot: catalog.DecodeSnapshot(snapshot),
		Timeout:  time.Duration(in.TimeoutNanoseconds),
		Body:     in.Body,
		Joined:   in.Joined,
		Uncached: in.Uncached,
		Hold:     time.Duration(in.HoldNanoseconds),
		Sched:    sched.Read{Payer: string(in.Payer), Long: in.Long, OnTrial: in.OnTrial, Begun: in.Begun, MaxBytes: in.MaxBytes},
	}
	if len(in.Only) > 0 {
		only := wire.NewReader(in.Only)
		req.Only = signal.DecodeNarrowing(only)
		if err := only.Done(); err != nil {
			return req, fmt.Errorf("read which rows the scan may see: %w", err)
		}
	}
	if len(snapshot.B) > 0 {
		req.Step = shard.DecodeStep(snapshot)
	}
	return req, snapshot.Done()
}

func (c *Cluster) serveScan(ctx context.Context, r *wire.Reader, reply func([]byte) error) error {
	var in calls.Scan
	if _, err := readFrame(r, &in); err != nil {
		return err
	}
	req, err := scanOf(&in)
	if err != nil {
		return err
	}
	if c.Shards == nil {
		return errNoShards
	}
	if err := c.Catalog.Stale(); err != nil {
		return err
	}
	c.balancer.served.Add(1)
	defer c.balancer.served.Add(-1)
	if !c.left.Load() {
		c.owedScans.Add(1)
		defer c.owedScans.Add(-1)
	}
	sign := newSign(reply)
	defer sign.cancel()
	progress := &scanProgress{client: c.Client, oldest: &c.oldestScan, began: time.Now()}
	req.Started = func(task *sched.Task) {
		sign.followWith(func() []byte { return progress.report(task) })
		if c.Client.ReadsHang() {
			sign.sendAfter(reportEvery) // so it is hedged as soon as it is late, as it will be if it needs the bucket
		} else {
			sign.sendAfter(signAfter)
		}
	}
	var usage sched.Usage
	req.Spent = func(u sched.Usage) { usage = u }
	req.Unsent = new(sched.Unsent)
	defer req.Unsent.Free()
	answer, err := c.Shards.Scan(ctx, req)
	sign.cancel()

	out := &calls.Scanned{
		Scans:          c.balancer.served.Load() - 1,
		CpuNanoseconds: int64(usage.CPU - progress.reported),
		Strain:         usage.Strain,
		BlockBytes:     usage.BlockBytes,
	}
	behind, isBehind := errors.AsType[*shard.BehindError](err)
	switch {
	case errors.Is(err, shard.ErrCrowdedOut):
		out.Outcome = calls.Scanned_OVERTAKEN
		out.Reason = []byte("memory")
	case errors.Is(err, shard.ErrOvertaken):
		out.Outcome = calls.Scanned_OVERTAKEN
	case errors.Is(err, sched.ErrNotQuick):
		out.Outcome = calls.Scanned_NOT_QUICK
	case errors.Is(err, sched.ErrFull):
		out.Outcome = calls.Scanned_FULL
	case errors.Is(err, shard.ErrApart):
		out.Outcome = calls.Scanned_APART
	case isBehind:
		out.Outcome = calls.Scanned_BEHIND
		out.Has = message(behind.Has.Encode)
		out.Reason = []byte(behind.Reason)
	case err != nil:
		return err
	}
	if len(answer) >= largeReply {
		if err := reply(appendFrame(nil, &calls.Scanned{Outcome: calls.Scanned_LARGE, ReplyBytes: int64(len(answer))}, nil)); err != nil {
			return err
		}
	}
	return reply(append(appendFrame(nil, out, nil), answer...))
}

// FinishScans returns once the scans that are under way have ended. More may come for ever if no other node can take them.
func (c *Cluster) FinishScans(ctx context.Context) {
	c.left.Store(true)
	// The last rest lets a small reply leave this process.
	for waiting := c.owedScans.Load() > 0; waiting; {
		waiting = c.owedScans.Load() > 0
		if !round.Sleep(ctx, health.SuspectAfter) {
			return
		}
	}
}

// scanProgress makes the reports of a scan that lasts.
type scanProgress struct {
	client   *bucket.Client
	oldest   *oldestScan
	began    time.Time
	reported time.Duration // of its CPU
}

func (p *scanProgress) report(task *sched.Task) []byte {
	p.oldest.running(p.began)
	usage := task.Usage()
	used := usage.CPU - p.reported
	p.reported += used
	out := &calls.Scanned{Outcome: calls.Scanned_RUNNING, CpuNanoseconds: int64(used), Strain: usage.Strain}
	if used == 0 && p.client.ReadsOverdue() {
		out.Outcome = calls.Scanned_STUCK
	}
	return appendFrame(nil, out, nil)
}
