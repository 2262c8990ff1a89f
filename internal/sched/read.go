package sched

import (
	"context"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// Read says how the scans of a query are scheduled on the nodes that they go to.
type Read struct {
	// Payer is the tenant whose share of the cores and memory they use.
	Payer string
	// Long means that the query is already a long one.
	Long bool
	// OnTrial means that it is to end with ErrNotQuick if it becomes one.
	OnTrial bool
	// Begun means that other shards have already worked for it, so that this scan must not be refused.
	Begun bool
	// MaxBytes, unless it is zero, is the tenant's limit on a query's memory.
	MaxBytes int64
}

const (
	rulesSuffix = "/rules"
	tailsSuffix = "/tails"
)

// RulesOf returns the payer for a tenant's rules. It is not the tenant itself, so that no client can keep an alert from firing.
func RulesOf(tenant string) string { return tenant + rulesSuffix }

// TailsOf returns the payer for a tenant's live tails. They keep memory for as long as their clients
// take to read, so the tenant's queries must neither share their account nor queue behind them.
func TailsOf(tenant string) string { return tenant + tailsSuffix }

// tenant returns the tenant that the payer stands for.
func (r Read) tenant() string {
	tenant, _, _ := strings.Cut(r.Payer, "/")
	return tenant
}

// Charger returns t.Charge, within the limits on one query's memory.
func (r Read) Charger(t *Task) func(bytes int64) error {
	if t == nil {
		return t.Charge
	}
	limit := t.s.queryBytes()
	if r.MaxBytes > 0 {
		limit = min(limit, r.MaxBytes)
	}
	return func(bytes int64) error {
		within, err := t.charge(bytes, 0, limit)
		switch {
		case within:
			return err
		case limit == r.MaxBytes:
			return refusal.OverLimit.Errorf("the query passes tenant %s's query size limit of %s: narrow it", r.tenant(), humanize.IBytes(uint64(limit)))
		default:
			return errOverNodeLimit(limit)
		}
	}
}

func errOverNodeLimit(limit int64) error {
	return refusal.OverLimit.Errorf("the query passes the memory limit of %s on one node: narrow it, or raise --memory", humanize.IBytes(uint64(limit)))
}

// Unsent holds the memory of queries that have ended, for as long as a client
// takes to read their answers. The zero value is ready. It is for one goroutine.
type Unsent struct {
	tasks []*Task
	last  *worker // of the last of them
}

type unsentKey struct{}

// Context returns a context whose queries leave their memory to u.
func (u *Unsent) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, unsentKey{}, u)
}

// Free gives the memory back.
func (u *Unsent) Free() {
	for _, t := range u.tasks {
		t.End()
	}
	*u = Unsent{}
}

// Awaited reports whether another payer, or the node itself, waits for memory and holds none that it could free.
func (u *Unsent) Awaited() bool {
	if len(u.tasks) == 0 {
		return false
	}
	t := u.tasks[0]
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	return t.group != nil && slices.ContainsFunc(t.s.memory.waiting, func(a *Account) bool {
		return a.held == 0 && a.tasks.tenant != t.group.tenant
	})
}

// Keep has u hold the reply of a scan that is about to end, in its tenant's account. If the scan ran without
// room, no other may until u is freed. So replies that nobody takes cannot pile up. u may be nil.
func (u *Unsent) Keep(t *Task, bytes int64) {
	if u == nil || t == nil {
		return
	}
	s := t.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.group == nil {
		return
	}
	kept := &Task{s: s, group: s.join(t.group.groupKey)}
	kept.hold(bytes, 0)
	if overdrawn := &s.memory.overdrawn[t.group.stage]; *overdrawn == t {
		*overdrawn = kept
	}
	u.tasks = append(u.tasks, kept)
}

// Encoding returns a context in which the encoding of an answer is scheduled as a part of its query.
func (u *Unsent) Encoding(ctx context.Context) context.Context {
	if u.last == nil {
		return ctx
	}
	return round.WithWorker(ctx, u.last)
}

// Finish is End, except that the memory goes to the context's Unsent, if it has one.
func (t *Task) Finish(ctx context.Context) {
	u, ok := ctx.Value(unsentKey{}).(*Unsent)
	if t == nil || !ok {
		t.End()
		return
	}
	u.tasks = append(u.tasks, t)
	u.last = &worker{task: t}
	s := t.s
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopAll(t)
	t.leaveDoor()
	t.hold(t.charged, 0)
	s.dispatch()
}
