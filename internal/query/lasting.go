package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/shard"
	"pail/internal/signal"
)

// A read that lasts, as an export does, keeps its snapshot by three means. It renews its holds at the shards, whether or not it
// needs them now. It goes on asking the replica that has each hold, even once the shard has moved. And it puts off the sweeping of blocks.

const (
	// renewHoldsEvery is well within the time for which a replica that has moved outlives its last scan.
	renewHoldsEvery = 3 * time.Second
	renewalsAtOnce  = 64
	lastingHold     = time.Minute
	// spareFor is how long the sweeper is kept from the snapshot's blocks. Those may hold deleted rows, so it cannot be for ever.
	spareFor = time.Hour
)

// lease is what a read that lasts has in place of a deadline. Its time begins anew with each round of scans, and each piece that its client takes.
type lease struct {
	ctx     context.Context
	holds   keys.Range
	moved   atomic.Pointer[time.Time]
	session atomic.Pointer[session]
	holders sync.Map // a *shard.Holder for the first key of each shard
}

// limitTime returns a context that ends when a read has run out of time. The lease is nil unless the read lasts.
func (r *Reader) limitTime(ctx context.Context, q signal.Query) (_ context.Context, l *lease, stop func()) {
	if q.Lasts == nil {
		ctx, stop = context.WithTimeoutCause(ctx, queryTimeout, errOutOfTime)
		return ctx, nil, stop
	}
	ctx, cancel := context.WithCancelCause(ctx)
	l = &lease{ctx: ctx, holds: *q.Lasts}
	l.move()
	began := time.Now()
	var keeping round.Group
	keeping.Go(func() error {
		for round.Sleep(ctx, time.Second) {
			if time.Since(*l.moved.Load()) >= queryTimeout {
				cancel(errOutOfTime)
			} else if r.Spare != nil && time.Since(began) < spareFor {
				r.Spare(began)
			}
		}
		return nil
	})
	keeping.Go(func() error {
		for round.Sleep(ctx, renewHoldsEvery) {
			l.renew()
		}
		return nil
	})
	return ctx, l, func() {
		cancel(nil)
		_ = keeping.Wait() // neither can fail
	}
}

func (l *lease) move() {
	if l != nil {
		l.moved.Store(new(time.Now()))
	}
}

// begin has the shards hold the snapshot of a session, in place of the last.
func (l *lease) begin(s *session) {
	l.holders.Clear()
	l.session.Store(s)
	l.renew()
}

func (l *lease) renew() {
	s := l.session.Load()
	if s == nil {
		return
	}
	_ = round.Each(l.ctx, s.Pieces(l.holds), renewalsAtOnce, func(ctx context.Context, piece keys.Range) error {
		ctx, cancel := context.WithTimeout(ctx, renewHoldsEvery)
		defer cancel()
		req := s.request
		req.Keys, req.Holder = piece, l.holderOf(s, piece)
		req.Sched.Begun = true
		req.Spent, req.Wasted = nil, nil
		_, _ = s.shards.Scan(ctx, req) // if the hold is lost and still needed, a scan will say so
		return nil
	})
}

// holderOf returns that of the shard which has the first of some keys.
func (l *lease) holderOf(s *session, r keys.Range) *shard.Holder {
	if l == nil {
		return nil
	}
	holder, _ := l.holders.LoadOrStore(s.cp.ShardsIn(s.request.Kind, r)[0].Keys.Lo, new(shard.Holder))
	return holder.(*shard.Holder)
}

// Moved implements signal.Lasting.
func (s *session) Moved() { s.lease.move() }

// Contents implements signal.Lasting.
func (s *session) Contents(r keys.Range) (all []signal.Contents) {
	tenant := signal.TenantOf(s.request.Tenant)
	for _, b := range s.cp.BlocksIn(s.request.Kind, r) {
		if b.Tenants&tenant != 0 {
			all = append(all, b.Contents)
		}
	}
	return all
}
