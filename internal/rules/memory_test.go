package rules

import (
	"context"
	"fmt"
	"strings"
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

func TestPassesPayForWhatTheyHoldAndWaitForRoom(t *testing.T) {
	const (
		memory = 96 << 20
		groups = 14
		series = 130
		padded = 30_000
	)
	// The last of a rule's alerts waits for a query. Reading ahead, which topk prevents, would be one query more.
	waits := fmt.Sprintf(`{{ if eq $value %d.0 }}{{ query "vector(1)" | first | value }}{{ end }}`, series-1)
	for name, c := range map[string]struct {
		pad        int
		annotation string
	}{
		"answers": {pad: padded, annotation: waits},
		"alerts":  {pad: 1, annotation: fmt.Sprintf(`{{ printf "%%%ds" "" }}`, padded) + waits},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				for i := range series {
					r.write(time.Now(), float64(i), "m", "i", fmt.Sprint(i), "pad", strings.Repeat("a", c.pad))
				}
				text := "groups:\n"
				for i := range groups {
					text += fmt.Sprintf("- {name: g%d, interval: 1m, rules: [{alert: A%[1]d, expr: 'sort(topk(1000, m)) and on() vector(time()) < %d', labels: {pad: b}, annotations: {a: %q}}]}\n",
						i, time.Now().Add(time.Minute).Unix()+1, c.annotation)
				}
				loadFile(r, text)
				quiet := "groups: [{name: q, interval: 10s, rules: [{alert: Quiet, expr: vector(1)}]}]"

				s := sched.New(sched.Config{Cores: 2, Memory: memory})
				backend := &stalling{Backend: r, open: make(chan struct{})}
				node := r.newRuler()
				node.store = store{backend}
				r.nodes.Go(func() { node.Run(s.Context(r.t.Context())) })
				time.Sleep(65 * time.Second)
				assert.Positive(r.t, backend.stalled.Load())
				assert.LessOrEqual(r.t, backend.stalled.Load()*series*padded, int64(memory*3/8), "what the passes hold, against half of the budget")

				require.NoError(r.t, r.library.Change(r.t.Context(), "quiet", map[string][]byte{"f": []byte(quiet)}))
				time.Sleep(30 * time.Second)
				assert.NotEmpty(r.t, r.take(), "the other tenant's alert")

				close(backend.open)
				time.Sleep(10 * time.Second)
				assert.GreaterOrEqual(r.t, backend.stalled.Load(), int64(groups), "every group has made the evaluation that it waited with")
			})
		})
	}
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
