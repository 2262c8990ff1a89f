package rules

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

func TestAnEditDuringAnOutageLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: heat > 5")
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 120), 0, "heat")
		kill := r.start()
		until(t0, 5)
		kill()
		until(t0, 200)
		r.load("alert: Hot, expr: heat > 50")
		r.start()
		until(t0, 900)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "it was hot by the rule of that time")
	})
}

// fileEdits are what may become of a file with the rule hot. It is deleted if there is no text.
var fileEdits = map[string]string{
	"expression": "groups: [{name: g, interval: 10s, rules: [{alert: Hot, expr: heat < 0}]}]",
	"labels":     "groups: [{name: g, interval: 10s, rules: [{alert: Hot, expr: heat > 5, labels: {a: b}}]}]",
	"for":        "groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: heat > 5, for: 1h}]}]",
	"removed":    "groups: [{name: g, interval: 10s, rules: [{record: ticks, expr: vector(1)}]}]",
	"moved":      "groups: [{name: h, interval: 10s, rules: [{alert: Hot, expr: heat > 5}]}]",
	"deleted":    "",
}

func (r *rig) edit(text string) {
	texts := map[string][]byte{"f": nil}
	if text != "" {
		texts["f"] = []byte(text)
	}
	require.NoError(r.t, r.library.Change(r.t.Context(), tenant, texts))
}

func TestEachEvaluationIsMadeWithTheTextOfItsTime(t *testing.T) {
	for name, text := range fileEdits {
		for _, fault := range []string{"never ran", "dead", "refused"} {
			t.Run(name+", "+fault, func(t *testing.T) {
				withRig(t, func(r *rig) {
					r.allowBlind(reasonOverdue)
					t0, refused := r.load(hot), new(atomic.Bool)
					r.write(plus(t0, 10), -1, "heat")
					r.write(plus(t0, 60), 9, "heat")
					r.write(plus(t0, 120), 0, "heat")
					kill := func() {}
					if fault != "never ran" {
						kill = startWith(r, faulty{noMetrics: refused})
					}
					until(t0, 5)
					refused.Store(true)
					if fault == "dead" {
						kill()
					}
					until(t0, 201)
					r.edit(text)
					until(t0, 1500)
					kill()
					node := r.newRuler()
					r.run(node)
					until(t0, 2000)
					got := r.take()
					require.Equal(r.t, 1, episodesIn(got))
					assert.True(r.t, got[0].firing())
					assert.Equal(r.t, []time.Time{plus(t0, 60), plus(t0, 120)}, []time.Time{got[0].StartsAt, got[len(got)-1].EndsAt})
					assert.Zero(r.t, testutil.ToFloat64(node.meters.missed))
				})
			})
		}
	}
}

func TestEvaluationsWhoseTextIsNotKeptAreCountedAsMissed(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTextGone)
		t0 := r.load(hot)
		until(t0, 95)
		for i := range maxPastTexts + 1 {
			r.load(fmt.Sprint("alert: Hot, expr: heat > ", 10+i))
			time.Sleep(10 * time.Second)
		}
		node := r.newRuler()
		r.run(node)
		time.Sleep(time.Minute)
		assert.EqualValues(r.t, 10, testutil.ToFloat64(node.meters.missed))
	})
}

// cursed is a Backend that refuses the queries which need more than one job's keys.
type cursed struct{ Backend }

func (b cursed) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant == tenant && q.Keys == keys.All {
		return nil, errDown
	}
	return b.Backend.Read(ctx, q, run)
}

func TestAnEarlierTextThatNeverWorksIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		old, present string
		within       int
	}{
		"alert":     {"alert: Hot, expr: heat > 5", `alert: Hot, expr: 'last_over_time(heat{job="a"}[2h]) > 5'`, 360},
		"recording": {"record: warmth, expr: heat", `record: warmth, expr: 'last_over_time(heat{job="a"}[2h])'`, 700},
		"removed":   {"alert: Old, expr: heat > 5", `alert: Hot, expr: 'last_over_time(heat{job="a"}[2h]) > 5'`, 3700},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.allowBlind(reasonTextGone, reasonOverdue)
				t0 := r.load(c.old)
				r.write(t0, 9, "heat", "job", "a")
				node := r.newRuler()
				node.store = store{cursed{r}}
				r.run(node)
				until(t0, 201)
				r.load(c.present)
				until(t0, c.within)
				assert.Regexp(r.t, "^$|^it may have missed alerts", r.results()[0].Error)
				assert.NotEmpty(r.t, r.values(`warmth or ALERTS`))
				assert.True(r.t, r.wasBlindAt(t0) && r.wasBlindAt(plus(t0, 200)))
				assert.EqualValues(r.t, 21, testutil.ToFloat64(node.meters.missed))
				until(t0, c.within+400)
				assert.Empty(r.t, r.results()[0].Error)
			})
		})
	}
}

func TestADeletedGroupThatIsSlowStopsAndCountsWhatItLeftOut(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTextGone)
		t0 := r.load("alert: Hot, expr: vector(1)")
		until(t0, 95)
		r.edit("")
		node := r.newRuler()
		node.store = store{faulty{Backend: r, readTakes: time.Hour}}
		r.run(node)
		until(t0, 95+50)
		assert.EqualValues(r.t, 10, testutil.ToFloat64(node.meters.missed))
		assert.True(r.t, r.wasBlindAt(t0) && r.wasBlindAt(plus(t0, 90)))
		until(t0, 95+50+380) // it stays until the built-in alert has ended
		assert.Zero(r.t, testutil.ToFloat64(node.meters.groups))
	})
}

func TestAShelfOfTheSecondVersionIsRead(t *testing.T) {
	const text = "groups: [{name: g, rules: [{record: r, expr: up}]}]"
	data := secondShelfFormat.Seal(func(w *wire.Writer) {
		w.Text(tenant)
		w.Count(1)
		w.Text("f")
		w.Text(text)
		w.Count(1)
		w.Int(1000)
		w.Int(2000)
		w.Uint(uint64(time.Hour))
		w.Count(1)
		w.Int(1500)
		w.Count(1)
		w.Text("f")
		w.Text("gone")
		w.Int(0)
		w.Int(1000)
		w.Int(3000)
	})
	shelf, err := decodeShelf(tenant, "key", data, new(Shelf))
	require.NoError(t, err)
	assert.Equal(t, storedAge{age{created: 1000, changed: 2000, before: time.Hour}, []int64{1500}}, shelf.Groups()[0].storedAge())
	assert.Equal(t, age{created: 1000, changed: 3000, edited: 3000}, shelf.deleted[0].age)
}

func TestEarlierTextsTakeNoRoomFromThePresent(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range 20 {
			r.load(fmt.Sprintf("alert: Hot, expr: vector(%d), annotations: {a: %s}", i, strings.Repeat("x", 1<<20)))
		}
		shelf, err := r.library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		data := shelf.encode(tenant)
		assert.Less(r.t, len(data), maxPastBytes+2<<20)
		small, err := decodeWithin(tenant, "key", data, new(Shelf), 3<<20, 1<<30)
		require.NoError(r.t, err)
		assert.NoError(r.t, small.Groups()[0].Rules[0].broken)
		assert.False(r.t, slices.ContainsFunc(small.past, func(t pastText) bool { return t.group != nil }))
		assert.Equal(r.t, data, small.encode(tenant), "a small node keeps them for the others")
	})
}

// The heat was never over 5 by the expression of its time.
func TestAReplayDoesNotAskARecordingRuleOfTheTimeBeforeAnOlderBuildEditedIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		const file = "groups: [{name: g, interval: 1m, rules: [{record: a, expr: '%s'}, {alert: Hot, expr: 'max_over_time(a[30m]) > 5'}]}]"
		t0 := loadFile(r, fmt.Sprintf(file, "heat / 10"))
		r.giveCause(plus(t0, 101))
		for s := 400; s < 3000; s += 100 {
			r.write(plus(t0, s), 0, "heat", "oven", "1")
		}
		until(t0, 600)
		shelf, err := r.library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		edited := firstShelfFormat.Seal(func(w *wire.Writer) {
			w.Text(tenant)
			w.Count(1)
			w.Text("f")
			w.Text(fmt.Sprintf(file, "heat"))
			w.Count(1)
			w.Int(shelf.Groups()[0].created)
		})
		kill := r.start()
		until(t0, 610)
		kill()
		in := index{generation: 9, shelves: map[string]string{tenant: shelvesFolder + "1"}}
		for key, data := range map[string][]byte{IndexKey: in.encode(), in.shelves[tenant]: edited} {
			_, err := r.client.Put(r.t.Context(), key, data, bucket.Condition{})
			require.NoError(r.t, err)
		}
		until(t0, 620)
		r.start()
		until(t0, 700)
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"other": []byte("groups: []")}))
		until(t0, 3000)
		assert.Empty(r.t, r.story())
	})
}
