package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"pail/internal/base/round"
	"pail/internal/signal"
)

// stalled is a Backend whose store stalls from the first query or commit of a tenant's rows that it is told to.
type stalled struct {
	Backend
	atRead bool // and then for reads too
	lasts  time.Duration
	fails  bool // a commit, where it would wait
	end    *atomic.Pointer[time.Time]
}

func (b stalled) left(begins bool) time.Duration {
	if begins {
		b.end.CompareAndSwap(nil, new(time.Now().Add(b.lasts)))
	}
	return time.Until(*cmp.Or(b.end.Load(), new(time.Now())))
}

func (b stalled) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if b.atRead && !round.Sleep(ctx, b.left(q.Tenant == tenant)) {
		return nil, errDown
	}
	return b.Backend.Read(ctx, q, run)
}

func (b stalled) Commit(ctx context.Context, writes ...signal.Write) error {
	if left := b.left(!b.atRead); left > 0 && (b.fails || !round.Sleep(ctx, left)) {
		return errDown
	}
	return b.Backend.Commit(ctx, writes...)
}

func TestADeletedGroupLosesNoAlertToAStallOfTheStore(t *testing.T) {
	for name, stall := range map[string]stalled{
		"all":             {atRead: true, lasts: 40 * time.Second},
		"all for long":    {atRead: true, lasts: 10 * time.Minute},
		"commits wait":    {lasts: 2 * time.Minute},
		"commits refused": {lasts: 10 * time.Minute, fails: true},
	} {
		for _, rules := range [][]string{{hot}, {"record: a, expr: heat", "alert: Hot, expr: a > 5"}} {
			t.Run(fmt.Sprint(name, len(rules)), func(t *testing.T) {
				withRig(t, func(r *rig) {
					r.allowBlind(reasonStalled)
					t0 := r.load(rules...)
					r.write(t0, 0, "heat")
					r.write(plus(t0, 60), 9, "heat")
					r.write(plus(t0, 80), 0, "heat")
					until(t0, 95)
					r.edit("")
					stall.Backend = faulty{Backend: r, readTakes: 500 * time.Millisecond}
					stall.end = new(atomic.Pointer[time.Time])
					node := r.newRuler()
					node.store = store{stall}
					r.run(node)
					until(t0, 1000)
					assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
					assert.Zero(r.t, testutil.ToFloat64(node.meters.missed))
				})
			})
		}
	}
}

// stalledRows is a Backend whose reads of the tenant's rows wait until some time, and say so as scans do. Its proofs and commits are quick.
type stalledRows struct {
	Backend
	until time.Time
}

func (b stalledRows) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	for q.Tenant == tenant && time.Now().Before(b.until) {
		if !round.Sleep(ctx, time.Second) {
			return nil, errDown
		}
		signal.NoteStuck(ctx)
	}
	return b.Backend.Read(ctx, q, run)
}

func TestADeletedGroupLosesNoAlertToAStallOfBlocksAlone(t *testing.T) {
	for end, story := range map[int][]string{140: {"Hot true", "Hot false"}, 3000: {"Hot true", "Hot false"}, 90000: nil} {
		t.Run(fmt.Sprint(end), func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.allowBlind(reasonTextGone, reasonStalled)
				t0 := r.load(hot)
				r.write(plus(t0, 60), 9, "heat")
				r.write(plus(t0, 80), 0, "heat")
				until(t0, 95)
				r.edit("")
				node := r.newRuler()
				node.store = store{stalledRows{r, plus(t0, end)}}
				r.run(node)
				until(t0, min(end, 4000)+860)
				assert.Equal(r.t, story, slices.Compact(r.story()))
				assert.Zero(r.t, testutil.ToFloat64(node.meters.groups))
			})
		})
	}
}

// seldom is a Backend that answers reads for a second in every 100. Each takes half of one.
type seldom struct{ Backend }

func (b seldom) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	for q.Tenant == tenant && time.Now().Unix()%100 != 0 {
		if !round.Sleep(ctx, time.Second) {
			return nil, errDown
		}
		signal.NoteStuck(ctx)
	}
	return faulty{Backend: b.Backend, readTakes: 500 * time.Millisecond}.Read(ctx, q, run)
}

func TestADeletedGroupLosesNoAlertToAStoreThatSeldomAnswers(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load("record: a, expr: heat", "alert: Hot, expr: a > 5")
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 80), 0, "heat")
		until(t0, 95)
		r.edit("")
		node := r.newRuler()
		node.store = store{seldom{r}}
		r.run(node)
		until(t0, 4000)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}
