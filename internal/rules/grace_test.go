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
