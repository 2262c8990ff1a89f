package sched

import (
	"context"
	"slices"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// A node bounds the scans that it holds, so that its overload costs only the reads that need it:
//
//  1. Accept refuses a payer's new scan while one that the node already holds is strained. So the node holds
//     the short ones that arrive in about a tenth of a second, however slow its cores are, and it finishes those.
//  2. The caller tries the shard's other replicas. If all refuse, the read waits on the caller's node, where it
//     holds no snapshot and no core, and asks again after AwaitRoom.
//  3. That wait is strain, so the caller's admission control learns of it. It alone refuses clients.
//
// Rules are never refused, and neither are the scans of a read that has Begun: old work is finished first.

// ErrFull refuses a scan. Its read should wait, and need not fail.
var ErrFull = refusal.Busy.Errorf("the shard's nodes have as many scans as they have CPU for: try again, or add nodes")

// Accept begins the task of a scan, or refuses it with ErrFull.
//
// Short scans share one queue. Long ones count only against the scans of their own keys, so that searches of logs shut out no graph.
// A scan that may prove short is let past them on trial, and its context ends with ErrFull if it becomes long.
// That wastes its work, so long scans fill a node only at maxStrain. Up to there, admission control alone limits them.
func (r Read) Accept(ctx context.Context, s *Scheduler, route Route) (context.Context, *Task, error) {
	if s == nil {
		return ctx, nil, nil
	}
	round.Pause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	refusable := !r.Begun && !strings.HasSuffix(r.Payer, rulesSuffix)
	sameKeys := func(t *Task) bool { return t.route.Signal == route.Signal && t.route.Keys.Overlaps(route.Keys) }
	fullOfLong := refusable && s.strained(LongRead, r.Payer, maxStrain, sameKeys)
	fullOfShort := refusable && s.strained(ShortRead, r.Payer, 1, func(*Task) bool { return true })
	if r.Long && fullOfLong || !r.Long && fullOfShort {
		return ctx, nil, ErrFull
	}
	priority := ShortRead
	if r.Long {
		priority = LongRead
	}
	ctx, t := s.begin(ctx, groupKey{priority: priority, tenant: r.Payer})
	t.route = route
	switch {
	case r.Long:
	case r.OnTrial:
		ctx = t.try(ctx, ErrNotQuick)
	case fullOfLong:
		ctx = t.try(ctx, ErrFull)
	}
	return ctx, t, nil
}

// strained reports whether any of a payer's scans that wait for a core, and pass a test, has more than some strain.
func (s *Scheduler) strained(p Priority, payer string, most float64, test func(*Task) bool) bool {
	g := s.groups[groupKey{priority: p, tenant: payer}]
	return g != nil && slices.ContainsFunc(g.waiting, func(w *worker) bool { return test(w.task) && w.task.strain() > most })
}

// AwaitRoom returns when a read whose scan was refused should ask again. It reports false if ctx ends first.
// Each asking costs the full node CPU, so the read waits for as long again as it has, up to a second.
func (t *Task) AwaitRoom(ctx context.Context) bool {
	began := time.Now()
	if !round.Sleep(ctx, min(patience+t.waitedForRoom(), time.Second)) {
		return false
	}
	if t == nil {
		return true
	}
	s := t.s
	s.Waited("replica_full", time.Since(began))
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.firstRefused.IsZero() {
		t.firstRefused = began
	}
	t.refusedFor = time.Since(t.firstRefused)
	t.tellDoor(t.strain())
	return true
}

func (t *Task) waitedForRoom() time.Duration {
	if t == nil {
		return 0
	}
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	return t.refusedFor
}
