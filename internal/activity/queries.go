package activity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// maxListed is how many of the oldest queries a listing has.
	maxListed    = 200
	maxTextBytes = 2 << 10
	maxTimeBytes = 64
)

// errStopped has a class that neither a client nor Pail itself takes for a reason to try again.
var errStopped = refusal.Invalid.Errorf("the query was stopped by an administrator")

// running is one query.
type running struct {
	number uint64
	query  signal.Query
	began  time.Time
	stop   context.CancelCauseFunc

	mu    sync.Mutex
	payer string
	task  *sched.Task
	// earlier is the cost of the tasks before this one.
	earlier sched.Usage
}

// Admitted implements signal.Watcher.
func (r *running) Admitted(payer string, task *sched.Task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.earlier = r.earlier.Plus(r.task.Usage())
	r.payer = payer
	r.task = task
}

func (r *running) cost() (payer string, spent sched.Usage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.query.RulesOf, r.payer, r.query.Tenant), r.earlier.Plus(r.task.Usage())
}

// Track calls read and counts it. If a client has asked for q, it is also listed meanwhile, can be stopped, and is logged if it is slow.
func (b *Book) Track(ctx context.Context, q signal.Query, read func(context.Context, signal.Query) error) error {
	r := &running{query: q, began: time.Now()}
	q.Watcher = r
	if q.Asked != nil {
		ctx, r.stop = context.WithCancelCause(ctx)
		defer r.stop(nil)
		b.add(r)
		defer b.remove(r)
	}
	err := read(ctx, q)
	if err != nil && errors.Is(context.Cause(ctx), errStopped) {
		err = errStopped
	}
	payer, spent := r.cost()
	b.usage.count(payer, q.Kind, func(a *account) bool {
		a.read(spent, err)
		return true
	})
	if q.Asked != nil {
		q.Asked.Spend(spent)
	}
	if q.Asked != nil && b.Slow > 0 && time.Since(r.began) >= b.Slow {
		b.logSlow(b.describe(r), err)
	}
	return err
}

func (b *Book) add(r *running) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.running == nil {
		b.running = map[uint64]*running{}
	}
	b.begun++
	r.number = b.begun
	b.running[r.number] = r
}

func (b *Book) remove(r *running) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.running, r.number)
}

// visible returns the queries that an inquiry covers, oldest first.
func (b *Book) visible(inquiry *calls.Inquiry) []*running {
	b.mu.Lock()
	all := make([]*running, 0, len(b.running))
	for _, r := range b.running {
		all = append(all, r)
	}
	b.mu.Unlock()
	all = slices.DeleteFunc(all, func(r *running) bool { return !covers(inquiry, r.query.Tenants()...) })
	slices.SortFunc(all, func(x, y *running) int { return cmp.Compare(x.number, y.number) })
	return all
}

func (b *Book) list(inquiry *calls.Inquiry) *calls.Activity {
	all := b.visible(inquiry)
	listed := all[:min(len(all), maxListed)]
	answer := &calls.Activity{Unlisted: int64(len(all) - len(listed))}
	for _, r := range listed {
		answer.Queries = append(answer.Queries, b.describe(r))
	}
	return answer
}

func (b *Book) stop(inquiry *calls.Inquiry, id string) *calls.Activity {
	for _, r := range b.visible(inquiry) {
		if b.idOf(r) == id {
			r.stop(errStopped)
			return &calls.Activity{Queries: []*calls.RunningQuery{b.describe(r)}}
		}
	}
	return &calls.Activity{}
}

// idOf begins with the node's, so that only one need be asked to stop it.
func (b *Book) idOf(r *running) string { return fmt.Sprintf("%s-%d", b.Self.Node, r.number) }

func (b *Book) describe(r *running) *calls.RunningQuery {
	_, spent := r.cost()
	asked := r.query.Asked
	return &calls.RunningQuery{
		Id: b.idOf(r), Node: b.Self.Addr, Tenant: strings.Join(r.query.Tenants(), access.Separator),
		Seconds: time.Since(r.began).Round(time.Millisecond).Seconds(), CpuSeconds: spent.CPU.Round(time.Millisecond).Seconds(),
		Path: excerpt(asked.Path, maxTextBytes), Query: excerpt(asked.Text, maxTextBytes),
		Start: excerpt(asked.Start, maxTimeBytes), End: excerpt(asked.End, maxTimeBytes), Step: excerpt(asked.Step, maxTimeBytes),
	}
}

func (b *Book) logSlow(q *calls.RunningQuery, err error) {
	fields := []any{
		"id", q.Id, "tenant", q.Tenant, "seconds", q.Seconds, "cpu_seconds", q.CpuSeconds,
		"path", q.Path, "query", q.Query, "start", q.Start, "end", q.End, "step", q.Step,
	}
	if err != nil {
		fields = append(fields, "err", excerpt(err.Error(), maxTextBytes))
	}
	b.Log.Info("slow query", fields...)
}
