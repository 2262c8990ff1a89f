package rules

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/template"
	"pail/internal/signal"
)

func TestAnAlertFiresThoughItsTemplateIsStoppedUnlessTheGroupPassesItsLimit(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := r.load(`alert: Hot, expr: heat, annotations: {says: '{{ printf "%99999999d" 1 }}', asks: '{{ query "max(heat)" | first | value }}'}`)
		r.write(t0, 9, "heat")
		for i := range template.MaxGroupWork / template.MaxWork {
			r.write(plus(t0, 5), 9, "heat", "oven", strings.Repeat("x", i+1))
		}
		r.start()
		until(t0, 15)
		got := r.take()
		require.Len(r.t, got, 1)
		assert.Equal(r.t, map[string]string{"asks": "9", "says": "<cannot expand the template: " + template.ErrWork.Error() + ">"}, got[0].Annotations)
		assert.Equal(r.t, template.ErrGroupWork.Error(), r.results()[0].Error)
	})
}

// flaky is a Backend that refuses every second query of metrics between two times.
type flaky struct {
	Backend
	from, to time.Time
	queries  atomic.Int64
}

func (f *flaky) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant && time.Now().After(f.from) && time.Now().Before(f.to) {
		if f.queries.Add(1)%2 == 0 {
			return nil, errDown
		}
	}
	return f.Backend.Read(ctx, q, run)
}

func TestARefusedQueryInALabelDoesNotMakeAnotherAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Hot, expr: heat, labels: {top: '{{ query "max(heat)" | first | value }}'}`)
		r.write(t0, 9, "heat")
		node := r.newRuler()
		node.store = store{&flaky{Backend: r, from: plus(t0, 5), to: plus(t0, 15)}}
		r.run(node)
		until(t0, 50)
		assert.Equal(r.t, []string{"Hot true"}, r.story())
	})
}

func TestANodeThatRefusesSomeQueriesStillCatchesUp(t *testing.T) {
	for name, rule := range map[string]string{"in stretches": hot, "a query for each evaluation": "alert: Hot, expr: 'topk(1, heat) > 5'"} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(rule)
				r.write(plus(t0, 50), 9, "heat")
				until(t0, 101)
				node := r.newRuler()
				node.store = store{&flaky{Backend: r, from: t0, to: plus(t0, 200)}}
				r.run(node)
				until(t0, 109)
				assert.Equal(r.t, []string{"Hot true"}, r.story())
			})
		})
	}
}
