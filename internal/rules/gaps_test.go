package rules

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics"
	"pail/internal/signal"
)

func TestTakingAwayASourcesLongerOffsetMarksWhatItPagesAgain(t *testing.T) {
	file := func(offset int) string {
		return ruleFile(groupWith("g", 10, offset, "{record: a, expr: heat}"), groupWith("h", 10, 0, "{alert: Hot, expr: a > 5}"))
	}
	withRig(t, func(r *rig) {
		t0 := loadFile(r, file(60))
		r.heat("1", plus(t0, 15), plus(t0, 35))
		r.start()
		until(t0, 150)
		r.edit(file(0))
		until(t0, 300)
		r.heat("2", plus(t0, 215), plus(t0, 235))
		until(t0, 1500)
		assert.ElementsMatch(r.t, []string{"", "", doubtEdited}, doubtsOf(r.take()))
	})
}

func TestOneLongLateCausePagesOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{"+hot+"}")))
		r.start()
		until(t0, 45*60)
		r.heatFor(t0, 35*60)
		until(t0, 120*60)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestALateAlertHasTheValueThatFiredIt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, for: 20s, expr: heat > 5, annotations: {heat: '{{ $value }}'}")
		r.start()
		until(t0, 110)
		r.write(plus(t0, 5), 6, "heat", "oven", "1")
		r.write(plus(t0, 15), 0, "heat", "oven", "1")
		r.heat("1", plus(t0, 35), plus(t0, 85))
		until(t0, 170)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.Equal(r.t, "9", got[0].Annotations["heat"])
	})
}

func TestARowThatIsSecondsLatePagesSoonThoughItsRuleReadsFarBack(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: a, expr: heat", "alert: Hot, expr: 'max_over_time(a[1h]) > 5'")
		r.start()
		until(t0, 100)
		r.heat("1", plus(t0, 65), plus(t0, 85))
		until(t0, 160)
		assert.Equal(r.t, []string{"Hot true"}, r.story())
	})
}

// downgrade leaves the only group nothing but a state of the first version.
func (r *rig) downgrade() {
	g := r.statuses()[0].Group
	s, err := store{r}.latest(r.t.Context(), g, new(state))
	require.NoError(r.t, err)
	s.Version, s.Seq = 1, 0
	r.forget(signal.Logs)
	require.NoError(r.t, r.client.Delete(r.t.Context(), r.recordKeys()))
	r.storeLines(oldStatesTenant, oldStream(g, r.linesOf(s, 1)))
}

// Few stands for a rule that was written for a build which counted both servers.
func TestAnUpgradeMarksWhatItFindsInWhatAPairHadSentBefore(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Few, expr: 'count(last_over_time(up[1m])) < 2'", hot+", labels: {prometheus_replica: a}")
		scrape := func(label string) {
			r.write(plus(t0, 5), 1, "up", label, "a")
			r.write(plus(t0, 5), 1, "up", label, "b")
		}
		r.heat("1", plus(t0, 15), plus(t0, 35))
		kill := r.start()
		until(t0, 100)
		kill()
		require.Equal(r.t, 1, episodesIn(r.take()))
		scrape("prometheus_replica")
		r.downgrade()
		r.start()
		until(t0, 1500)
		assert.Equal(r.t, []string{doubtLost}, doubtsOf(r.take()))
	})
}

func TestALateRowFiresTheAlertThatItsRuleWasThen(t *testing.T) {
	const rule = "{" + hot + "}"
	for name, edits := range map[string][]string{
		"group renamed": {groupWith("h", 10, 20, rule)},
		"moved twice":   {groupWith("h", 30, 0, rule), groupWith("i", 10, 60, rule)},
		"and back":      {groupWith("h", 10, 20, rule), groupWith("g", 10, 20, rule)},
		"relabelled":    {groupWith("g", 10, 20, "{"+hot+", labels: {a: b}}")},
		"renamed":       {groupWith("g", 10, 20, "{alert: Warm, expr: heat > 5}")},
	} {
		for _, late := range []int{240, 600, 2000} {
			t.Run(fmt.Sprint(name, late), func(t *testing.T) {
				t.Parallel()
				withRig(t, func(r *rig) {
					t0 := loadFile(r, ruleFile(groupWith("g", 10, 20, rule)))
					r.heat("ended", plus(t0, 15), plus(t0, 35))
					r.start()
					for i, group := range edits {
						until(t0, 201+30*i)
						r.edit(ruleFile(group))
					}
					until(t0, late)
					r.heat("late", plus(t0, 135), plus(t0, 165))
					until(t0, 4500)
					assert.Equal(r.t, []string{"", ""}, doubtsOf(r.take()))
				})
			})
		}
	}
}

func TestASecondSenderPagesNoEndedAlertAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		send := func(pod string, second int, heat float64) {
			all := pmetric.NewMetrics()
			resource := all.ResourceMetrics().AppendEmpty()
			require.NoError(r.t, resource.Resource().Attributes().FromRaw(map[string]any{"service.name": "shop", "service.instance.id": "0", "k8s.pod.name": pod}))
			metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName("heat")
			point := metric.SetEmptyGauge().DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.NewTimestampFromTime(plus(t0, second)))
			point.SetDoubleValue(heat)
			body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
			require.NoError(r.t, err)
			w, err := metrics.DecodeOTLP(store{r}.source(tenant, signal.Metrics), body)
			require.NoError(r.t, err)
			r.accept(w)
		}
		send("a", 5, 9)
		for s := 15; s < 200; s += 10 {
			if send("a", s, 0); s > 40 {
				send("b", s+1, 0)
			}
		}
		r.start()
		until(t0, 1200)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestALateRowFiresForAnEvaluationThatOverranAnEdit(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		time.Sleep(time.Second / 2) // so that it polls at no evaluation's time
		r.start()
		time.Sleep(time.Until(plus(t0, 100).Add(-time.Millisecond)))
		r.load(hot + ", labels: {a: b}")
		until(t0, 150)
		r.heat("1", plus(t0, 95), plus(t0, 105))
		until(t0, 1500)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

func TestALateRowFiresForTheTimeThatAMoveToAShorterOffsetSkipped(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(60, "{"+hot+"}"))
		r.start()
		until(t0, 101)
		r.edit(ruleFile(groupWith("h", 10, 0, "{"+hot+"}")))
		until(t0, 120)
		r.heat("1", plus(t0, 55), plus(t0, 85))
		until(t0, 180)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}
