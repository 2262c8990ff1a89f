package rules

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
)

// stalling is a Backend that holds up every second query of each of the tenant's passes until it is opened.
type stalling struct {
	Backend
	open    chan struct{}
	stalled atomic.Int64
	left    atomic.Int64 // of those
	reads   sync.Map     // the passes that have made an odd number
}

func (b *stalling) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant {
		pass := sched.TaskOf(ctx)
		if _, second := b.reads.LoadOrStore(pass, true); second {
			b.reads.Delete(pass)
			b.stalled.Add(1)
			round.Wait(ctx, b.open, time.Hour)
			b.left.Add(1)
		}
	}
	ctx, task := sched.Start(ctx, sched.ShortRead, sched.RulesOf(q.Tenant))
	defer task.End()
	return b.Backend.Read(ctx, q, run)
}

// slowJob is a Backend whose reads of all jobs take 50 s, and that asks the scheduler as a node does.
type slowJob struct{ Backend }

func (b slowJob) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant && q.Keys == keys.All {
		round.Sleep(ctx, 50*time.Second)
	}
	ctx, task := sched.Start(ctx, sched.ShortRead, sched.RulesOf(q.Tenant))
	defer task.End()
	return b.Backend.Read(ctx, q, run)
}

// The node has room for about a third of the slow groups at once.
func TestAQuickGroupBehindItsTenantsSlowOnesLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups:\n- {name: quick, interval: 10s, rules: [{alert: Hot, expr: 'heat{job=\"a\"} > 5'}]}\n"+
			numbered(40, "- {name: g#, interval: 1m, rules: [{record: r#, expr: heat}]}\n"))
		r.write(plus(t0, 600), 9, "heat", "job", "a")
		r.write(plus(t0, 610), 0, "heat", "job", "a")
		node := r.newRuler()
		node.store = store{slowJob{r}}
		s := sched.New(sched.Config{Cores: 2, Memory: 96 << 20})
		r.nodes.Go(func() { node.Run(s.Context(r.t.Context())) })
		until(t0, 1500)
		got := r.take()
		require.Equal(r.t, 1, episodesIn(got))
		assert.Equal(r.t, plus(t0, 600), got[0].StartsAt)
		r.t.Log("it was sent", got[0].at.Sub(got[0].StartsAt), "late")
	})
}

// The slow groups that come first keep all the room for longer than a deleted group may work.
func TestADeletedGroupThatWaitsForMemoryLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTextGone)
		t0 := loadFile(r, "groups:\n"+numbered(20, "- {name: quick#, interval: 10s, rules: [{alert: Hot#, expr: 'heat{job=\"a\"} > 5'}]}\n")+
			numbered(80, "- {name: g#, interval: 1m, rules: [{record: r#, expr: heat}]}\n"))
		r.write(plus(t0, 40), 9, "heat", "job", "a")
		r.write(plus(t0, 80), 0, "heat", "job", "a")
		until(t0, 95)
		r.edit("")
		node := r.newRuler()
		node.store = store{slowJob{r}}
		s := sched.New(sched.Config{Cores: 2, Memory: 96 << 20})
		r.nodes.Go(func() { node.Run(s.Context(r.t.Context())) })
		until(t0, 600)
		assert.Equal(r.t, 20, episodesIn(r.take()))
		assert.Zero(r.t, testutil.ToFloat64(node.meters.groups))
	})
}

func TestThePassOfADeletedGroupStops(t *testing.T) {
	withRig(t, func(r *rig) {
		first := r.load("alert: A, expr: vector(1)", "alert: B, expr: vector(1)", "alert: C, expr: vector(1)")
		backend := &stalling{Backend: r, open: make(chan struct{})}
		node := r.newRuler()
		node.store = store{backend}
		r.run(node)
		until(first, 5)
		require.EqualValues(r.t, 1, backend.stalled.Load())
		require.Zero(r.t, backend.left.Load())

		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": nil}))
		until(first, 30)
		assert.EqualValues(r.t, 1, backend.left.Load(), "the query has ended")
		assert.Empty(r.t, r.take())
	})
}
