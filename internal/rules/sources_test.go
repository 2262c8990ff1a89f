package rules

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The example of docs/rules.md: an alert on what an earlier rule of its group records.
const chain = `groups: [{name: g, interval: 10s, rules: [
	{record: "job:heat", expr: sum(heat)}, {alert: Hot, expr: "job:heat > 5"%s}]}]`

func TestARefusedQueryLosesNoAlertOnARecordedSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		t0, refused := loadFile(r, fmt.Sprintf(chain, "")), new(atomic.Bool)
		r.write(t0, 0, "heat")
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 150), 0, "heat")
		startWith(r, faulty{noMetrics: refused})
		until(t0, 5)
		refused.Store(true)
		until(t0, 185)
		refused.Store(false)
		until(t0, 400)
		require.Empty(r.t, r.results()[1].Error)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "it was hot for 90 s")
	})
}

func TestARefusedQueryResolvesNoAlertOnARecordedSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0, refused := loadFile(r, fmt.Sprintf(chain, ", for: 10m")), new(atomic.Bool)
		for s := 0; s <= 1500; s += 10 {
			r.write(plus(t0, s), 9, "heat")
		}
		startWith(r, faulty{noMetrics: refused})
		until(t0, 605)
		require.Equal(r.t, []string{"Hot true"}, r.story())
		refused.Store(true)
		until(t0, 1005)
		refused.Store(false)
		until(t0, 1400)
		assert.Equal(r.t, []string{"Hot true"}, slices.Compact(r.story()), "it has been hot all along")
	})
}

// One group records, and another alerts on that, as in most published rule files.
const twoGroups = `groups: [
	{name: records, interval: 10s, rules: [{record: "job:heat", expr: sum(heat)}]},
	{name: alerts, interval: 10s, rules: [{alert: Hot, expr: "job:heat > 5"}]}]`

func TestAShortOutageLosesNoAlertOnAnotherGroupsSeries(t *testing.T) {
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0, backend := loadFile(r, twoGroups), faulty{commitTakes: 100 * time.Millisecond}
				r.write(t0, 0, "heat")
				r.write(plus(t0, 30), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				kill := startWith(r, backend)
				if until(t0, 25); outage {
					kill()
					until(t0, 95)
					startWith(r, backend)
				}
				until(t0, 400)
				require.Equal(r.t, []float64{9}, r.values("max_over_time(job:heat[1h])"))
				assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "it was hot for 40 s")
			})
		})
	}
}

func TestARefusedRecordingRuleLeavesNoGap(t *testing.T) {
	withRig(t, func(r *rig) {
		t0, refused := r.load("record: ticks, expr: vector(1)"), new(atomic.Bool)
		startWith(r, faulty{noMetrics: refused})
		until(t0, 5)
		refused.Store(true)
		until(t0, 75) // the README: reads take up to 70 s to recover when every query node is replaced
		refused.Store(false)
		until(t0, 295)
		assert.Equal(r.t, []float64{30}, r.values("count_over_time(ticks[1h])"))
	})
}

// docs/rules.md: a rule sees what the rules before it in its group have just recorded.
func TestATemplateSeesWhatItsGroupHasJustRecorded(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`record: "job:heat", expr: sum(heat)`, `alert: Hot, expr: heat > 5, annotations: {says: '{{ query "job:heat" | first | value }}'}`)
		r.write(t0, 1, "heat")
		r.write(plus(t0, 15), 9, "heat")
		r.start()
		until(t0, 25)
		got := r.take()
		require.Len(r.t, got, 1)
		assert.Equal(r.t, "9", got[0].Annotations["says"])
	})
}

func TestGroupsThatReadEachOtherCatchUp(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [
			{name: a, interval: 10s, rules: [{record: a, expr: (b or vector(0)) + 1}]},
			{name: b, interval: 10s, rules: [{record: b, expr: (a or vector(0)) + 1}]}]`)
		until(t0, 600)
		startWith(r, faulty{commitTakes: 100 * time.Millisecond})
		until(t0, 1205)
		assert.Equal(r.t, []float64{121}, r.values("count_over_time(a[1h])"))
		assert.Equal(r.t, []float64{0}, r.values("resets(a[1h])"))
		assert.InDelta(r.t, 242, r.values("a")[0], 1, "each has seen every sample of the other")
	})
}

func TestARuleThatWaitsForAnotherGroupHoldsUpNoOther(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [
			{name: alerts, interval: 10s, rules: [{alert: Oops, expr: lines > 0}, {alert: Hot, expr: heat > 5}]},
			{name: records, interval: 10s, rules: [{record: lines, expr: 'sum(count_over_time({service_name="shop"} |= "oops" [20s]))'}]}]`)
		r.log(plus(t0, 100), "oops")
		r.write(plus(t0, 200), 9, "heat")
		r.write(plus(t0, 220), 0, "heat")
		r.start()
		until(t0, 15)
		r.noLogs.Store(true)
		until(t0, 225)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
		statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
		require.NoError(r.t, err)
		assert.Contains(r.t, statuses[0].Results[0].Error, `waits for the rule "lines"`)
		r.noLogs.Store(false)
		until(t0, 280)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, r.story())
	})
}

func TestALabelWaitsForTheGroupThatItQueries(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		assert.Equal(r.t, "1", playQueryIn(r, "labels").Labels.Get("oopses"))
	})
}

// playQueryIn returns an alert whose template reads another group's series. That one's query fails while both catch up.
func playQueryIn(r *rig, field string) sent {
	reader := "{alert: Hot, expr: heat > 5, " + field + `: {oopses: '{{ range query "a" }}{{ .Value }}{{ end }}'}}`
	t0 := loadFile(r, ruleFile(groupWith("g", 10, 0, "{record: a, expr: '"+oopses+"'}"), groupWith("h", 10, 0, reader)))
	r.log(plus(t0, 5), "oops")
	r.heat("1", plus(t0, 35), plus(t0, 45))
	until(t0, 100)
	r.noLogs.Store(true)
	r.start()
	until(t0, 110)
	r.noLogs.Store(false)
	until(t0, 200)
	return r.take()[0]
}
