package rules

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
)

// reading is a Backend that calls a function before each read.
type reading struct {
	Backend
	first func(signal.Query)
}

func (r reading) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	r.first(q)
	return r.Backend.Read(ctx, q, run)
}

func TestAGroupKeepsUpThoughItsQueriesTakeLongerThanItsInterval(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot, "record: ticks, expr: vector(1)")
		r.write(plus(t0, 1500), 9, "heat")
		r.write(plus(t0, 1520), 0, "heat")
		node := r.newRuler()
		node.store = store{reading{r, func(q signal.Query) {
			if q.Tenant == tenant {
				time.Sleep(12 * time.Second)
			}
		}}}
		r.run(node)
		until(t0, 1700)
		told := r.take()
		require.Contains(r.t, []int{2, 3}, len(told)) // the pass that ends it may take over a minute
		last := len(told) - 1
		for i, s := range told {
			assert.Equal(r.t, "Hot", s.Labels.Get("alertname"))
			assert.Equal(r.t, told[0].StartsAt, s.StartsAt)
			assert.Equal(r.t, i < last, s.firing())
		}
		assert.Equal(r.t, time.Duration(last-1)*alertmanager.ResendEvery, told[last-1].at.Sub(told[0].at), "no repeat is early")
		assert.LessOrEqual(r.t, told[last].at.Sub(told[last-1].at), alertmanager.ResendEvery, "no repeat is left out")
		assert.Equal(r.t, []float64{100}, r.values("count_over_time(ticks[999s] offset 100s)"))
	})
}

func TestStretchesGrowOnlyWhileTheyAreQuickAndOfUse(t *testing.T) {
	withRig(t, func(r *rig) {
		groups, err := Parse(tenant, "f", []byte("groups: [{name: g, interval: 1s, rules: [{record: n, expr: heat}]}]"))
		require.NoError(r.t, err)
		var takes time.Duration
		p := &pass{store: store{reading{r, func(signal.Query) { time.Sleep(takes) }}}, group: groups[0], until: 1e9, reach: map[string]int64{}}
		seconds := func() int64 { return p.readStretch(r.t.Context(), p.group.Rules[0], 0).to / 1000 }
		assert.Equal(r.t, []int64{8, 16}, []int64{seconds(), seconds()})
		takes = time.Minute
		assert.Equal(r.t, []int64{32, 32}, []int64{seconds(), seconds()})
		r.noReads.Store(true)
		assert.Equal(r.t, []int64{32, 16, 8}, []int64{seconds(), seconds(), seconds()})
	})
}

func TestAGroupCatchesUpRightAfterItsIntervalChanged(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: ticks, expr: vector(1)")
		kill := r.start()
		until(t0, 5)
		kill()
		text := "groups: [{name: g, interval: 7s, rules: [{record: ticks, expr: vector(1)}]}]"
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": []byte(text)}))
		until(t0, 70)
		r.start()
		until(t0, 70)
		assert.Equal(r.t, []float64{11}, r.values("count_over_time(ticks[1h])"))
	})
}

func TestOnlyTheReadsThatEvaluateAreInTheClassOfRules(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Hot, expr: heat, annotations: {top: '{{ query "max(heat)" }}'}`, `record: n, expr: 'rate({service_name="shop"} |= "" [1m])'`)
		r.write(t0, 9, "heat")
		as := func(rulesOf string) *Ruler {
			node := r.newRuler()
			node.store = store{reading{r, func(q signal.Query) { assert.Equal(r.t, rulesOf, q.RulesOf, q) }}}
			return node
		}
		r.run(as(tenant))
		until(t0, 25)
		require.Equal(r.t, []string{"Hot true"}, r.story())
		_, err := as("").Status(r.t.Context(), tenant, func(*Group) bool { return true })
		require.NoError(r.t, err)
	})
}

func TestAStretchGivesWhatSingleEvaluationsWould(t *testing.T) {
	withRig(t, func(r *rig) {
		t0, random := time.Now().Truncate(time.Minute), rand.New(rand.NewPCG(1, 2))
		for range 300 {
			r.write(plus(t0, random.IntN(1500)), float64(random.IntN(10)), []string{"heat", "cold"}[random.IntN(2)], "oven", fmt.Sprint(random.IntN(20)))
		}
		r.reveal()
		for text, stretched := range map[string]bool{
			"heat > 5": true, "time()": true, "absent(heat > 8)": true, "sum(rate(heat[3m]))": true, "sort(heat offset 1m)": true,
			"max_over_time(sum(heat)[2m:7s])": true, "timestamp(heat) unless cold": true, `heat{info="", end!="step("}`: true,
			`abs({__name__=~"heat|cold"})`: true, "heat / on() cold": true,
			"heat @ end()": true, "heat @ START ()": true, "topk by (a) (1, heat)": true, "info(heat)": true, `rate({service_name="a"} |= "" [1m])`: true,
			"out + 1": false, `{__name__=~"o.*"}`: false,
		} {
			groups, err := Parse(tenant, "f", fmt.Appendf(nil, "groups: [{name: g, interval: 10s, query_offset: 3s, rules: [{record: out, expr: '%s'}]}]", text))
			require.NoError(r.t, err)
			g, rule := groups[0], groups[0].Rules[0]
			require.Equal(r.t, stretched, g.stretches, text)
			p := &pass{store: store{r}, group: g, until: plus(t0, 2000).UnixMilli(), ahead: map[string]*stretch{}, reach: map[string]int64{}}
			for at := g.after(t0.UnixMilli() - 30_000); at <= p.until; at = g.after(at) {
				want, wantErr := p.store.evaluate(r.t.Context(), tenant, rule, time.UnixMilli(at), nil)
				got, err := p.answer(r.t.Context(), rule, at)
				require.Equal(r.t, wantErr == nil, err == nil, text)
				require.ElementsMatch(r.t, printed(want), printed(got), text)
			}
		}
	})
}

func printed[T fmt.Stringer](all []T) (texts []string) {
	for _, one := range all {
		texts = append(texts, one.String())
	}
	return texts
}

// An evaluation is of one instant, so `@ end()` is its own time, also when it is made late.
func TestADottedNameDoesNotChangeWhatALateRuleRecords(t *testing.T) {
	for _, name := range []string{"room_heat", "room.heat"} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load("record: copy, expr: " + name + " @ end()")
				r.write(t0, 1, name)
				r.write(plus(t0, 45), 9, name)
				until(t0, 70)
				r.start()
				until(t0, 71)
				assert.Equal(r.t, []float64{1}, r.values("max_over_time(copy[1h] offset 30s)"), "what was recorded for the times before the 9")
			})
		})
	}
}

func TestAGroupThatIsSlowerThanItsIntervalLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: 'topk(9, heat) > 5'")
		for i := range 100 {
			r.heat(fmt.Sprint(i), plus(t0, 10*i+5), plus(t0, 10*i+15))
		}
		startWith(r, faulty{readTakes: 20 * time.Second})
		until(t0, 3000)
		assert.Equal(r.t, 100, episodesIn(r.take()))
	})
}

// The group is an hour behind, and each read takes longer than a pass should.
func TestAnswersThatWereReadSideBySideAreAllUsed(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load("record: top, expr: 'topk(1, heat)'")
		until(t0, 3600)
		node, reads := r.newRuler(), new(atomic.Int64)
		node.store = store{counted{faulty{Backend: r, readTakes: 2 * passTime}, reads}}
		r.run(node)
		until(t0, 4009)
		assert.EqualValues(r.t, 401, testutil.ToFloat64(node.meters.evaluations))
		assert.EqualValues(r.t, 401, reads.Load())
	})
}

// counted is a Backend that counts the reads of the tenant's rows.
type counted struct {
	Backend
	reads *atomic.Int64
}

func (c counted) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant {
		c.reads.Add(1)
	}
	return c.Backend.Read(ctx, q, run)
}
