package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"pail/internal/store/catalog"
)

// Its expression reads both a recorded series and one that a client writes.
func TestALateSampleTripsAnAlertThatAlsoReadsARecordedSeries(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: limit, expr: vector(5)", "alert: Hot, expr: heat > on() limit")
		r.start()
		until(t0, 300)
		r.write(plus(t0, 58), 9, "heat")
		r.write(plus(t0, 98), 0, "heat")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

func TestLateRowsTripEachKindOfRuleOnce(t *testing.T) {
	for name, rules := range map[string]string{
		"both are late":     "{record: a, expr: heat}, {alert: A, for: 1m, expr: 'sum(a) + sum(heat) > 15'}",
		"mixed source":      "{record: a, expr: vector(5)}, {record: b, expr: heat - on() a}, {alert: A, expr: b > 0}",
		"long range":        "{record: a, expr: vector(5)}, {alert: A, expr: 'heat > on() a and on() max_over_time(heat[1d])'}",
		"later source":      "{alert: A, for: 1m, expr: a > 5}, {record: a, expr: heat}",
		"unnamed":           `{record: a, expr: heat}, {alert: A, expr: '{__name__=~"a|b"} > 5'}`,
		"hours of it":       "{record: a, expr: heat}, {alert: A, expr: 'max_over_time(a[6h]) > 5'}",
		"silenced":          `{alert: A, expr: 'heat > 5 unless on() ALERTS{alertname="B"}'}, {alert: B, expr: repairs}`,
		"half an hour":      "{record: a, expr: heat}, {alert: A, for: 2m, expr: 'max_over_time(a[30m]) > 5'}",
		"one selector":      `{record: a, expr: heat}, {alert: A, expr: 'sum({__name__=~"a|heat"}) > 15 and on() sum({__name__=~"a|heat"}) < 20'}`,
		"silenced by level": `{alert: A, expr: 'heat > 5 unless on() ALERTS{alertname="B"}'}, {alert: B, expr: repairs, labels: {v: '{{ $value }}'}}`,
		"many sources":      "{record: a, expr: heat}, {record: b, expr: a}, {record: c, expr: b}, {record: d, expr: c}, {record: e, expr: d}, {alert: A, expr: a + b + c + d + e > 25}",
		"query":             `{alert: A, for: 1m, expr: heat > 5, labels: {level: '{{ query "heat" | first | value }}'}}`,
		"two sums":          "{record: a, expr: vector(5)}, {alert: A, expr: sum(heat) > sum(a) and on() heat}",
		"topk":              "{alert: A, expr: 'topk(1, heat) > 5'}",
		"sorted":            "{alert: A, for: 1m, expr: 'limitk(1, sort_desc(heat)) > 5'}",
		"topk of lines":     "{alert: A, expr: 'topk(1, " + oopses + ") > 0'}",
		"end":               "{alert: A, expr: 'heat @ end() > 5'}",
		"info":              "{alert: A, expr: 'info(heat) > 5'}",
		"level of sum":      "{alert: A, for: 1m, expr: sum(heat) > 5, labels: {level: '{{ if gt $value 7.0 }}page{{ end }}'}}",
		"value":             "{alert: A, for: 1m, expr: heat > 5, labels: {level: '{{ $value }}'}}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
				r.start()
				until(t0, 700)
				r.giveCause(plus(t0, 101))
				until(t0, 5000)
				assert.Equal(r.t, 1, episodesIn(r.take()))
			})
		})
	}
}

// Had the rows been on time, the second part of each rule would have kept it quiet.
func TestLateRowsDoNotTripARuleThatTheyAlsoSilence(t *testing.T) {
	for name, rules := range map[string]string{
		"recorded":     "{record: a, expr: heat}, {alert: A, expr: heat > 5 unless a}",
		"alerts":       `{alert: B, for: 1h, expr: heat > 5}, {alert: A, expr: 'heat > 5 unless on() ALERTS{alertname="B"}'}`,
		"later alerts": `{alert: A, expr: 'heat > 5 and heat offset 1m > 5 unless on() ALERTS{alertname="B"}'}, {alert: B, for: 1h, expr: heat > 5}`,
		"value":        "{alert: A, for: 2m, expr: time() + 0 * (heat > 5), labels: {at: '{{ $value }}'}}",
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
				r.start()
				until(t0, 700)
				r.giveCause(plus(t0, 101))
				until(t0, 2400)
				assert.Empty(r.t, r.story())
			})
		})
	}
}

// Each evaluation saw the sample of the one before, and a replay would see its own.
func TestAReplayDoesNotFeedARecordingRuleItsOwnResult(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{record: a, expr: '(sum(a) or vector(0)) + 1'}, {alert: A, expr: a < 2 unless a offset 1m}, {alert: B, expr: a > 1 unless a offset 1m}]}]")
		r.start()
		until(t0, 1500)
		assert.Equal(r.t, []string{"A true", "A false"}, slices.Compact(r.story()))
	})
}

func TestAReplayDoesNotUseAnOrderOfRulesThatCameLater(t *testing.T) {
	withRig(t, func(r *rig) {
		const record, alert = "{record: a, expr: heat}", "{alert: A, expr: heat != a}"
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+record+", "+alert+"]}]")
		r.giveCause(plus(t0, 101))
		r.start()
		until(t0, 700)
		loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+alert+", "+record+"]}]")
		until(t0, 2400)
		assert.Empty(r.t, r.story())
	})
}

// What the rule has stored lacks the late rows, and has the samples that the evaluations came too early for.
func TestAReplayDoesNotGoByWhatARemovedRuleHasStored(t *testing.T) {
	for name, c := range map[string]struct {
		rules, left string
		late        int
	}{
		"earlier": {"{record: a, expr: heat}, %s", "{alert: A, expr: heat > 5 unless a}", 700},
		"later":   {"%s, {record: a, expr: heat}", "{alert: A, expr: a > 5 unless heat offset 1m}", 0},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				const file = "groups: [{name: g, interval: 1m, rules: [%s]}]"
				t0 := loadFile(r, fmt.Sprintf(file, fmt.Sprintf(c.rules, c.left)))
				r.start()
				until(t0, c.late)
				r.giveCause(plus(t0, 101))
				until(t0, 701)
				loadFile(r, fmt.Sprintf(file, c.left))
				until(t0, 2400)
				assert.Empty(r.t, r.story())
			})
		})
	}
}

// oddRules would fire if a replay saw anything else than the evaluation did. The series early is recorded before them, and later after them.
var oddRules = []string{
	"expr: heat != early", "expr: heat unless early", "expr: early unless heat", "expr: sum(heat) != sum(early)", "expr: heat > on() group_left() avg(early)",
	"expr: later != early offset 20s", "expr: later unless heat", "expr: 'sum(count_over_time(later[1m])) % 2 == 1'", "expr: heat != later", "expr: sum(later) > sum(early)",
	"expr: 'topk(1, heat)'", "expr: 'bottomk(2, abs(early))'", "expr: 'limitk(1, heat * 2)'", "expr: 'limitk(1, sort_desc(heat))'", "expr: 'topk(1, sort_by_label_desc(heat, \"oven\"))'",
	"expr: 'limitk(1, topk(3, heat))'", `expr: 'topk(1, sum by (oven) (count_over_time({service_name="shop"} | logfmt [1m])))'`,
	"expr: 'heat != heat @ end()'", "expr: 'early != heat @ start()'", "expr: 'heat > 0 and on() vector(step() + range()) > 0'", "expr: 'info(heat) > 0'",
	"expr: 'sum(avg_over_time(heat[2m]) / 7)', labels: {v: '{{ $value }}'}", "expr: 'sum(early / 7)', labels: {v: '{{ $value }}'}",
	"expr: heat > 0, labels: {v: '{{ if gt $value 1.0 }}page{{ end }}'}",
}

// With every row on time, replays are made for each kind of rule, and add no alert.
func TestReplaysAloneFireNothingWhateverTheKindOfRule(t *testing.T) {
	for seed, some := range slices.Collect(slices.Chunk(oddRules, 6)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, oddEpisodes(t, uint64(seed), some, time.Minute), oddEpisodes(t, uint64(seed), some, catalog.DefaultRetention))
		})
	}
}

// oddEpisodes returns how often each of some rules fires for random rows that are on time.
func oddEpisodes(t *testing.T, seed uint64, some []string, retention time.Duration) map[string]int {
	counts := map[string]int{}
	withRig(t, func(r *rig) {
		random, t0 := rand.New(rand.NewPCG(seed, 0)), time.Now()
		rules := []string{"{record: early, expr: heat}"}
		for i, rule := range some {
			rules = append(rules, fmt.Sprintf("{alert: A%d, for: %s, %s}", i, oneOf(random, "0s", "0s", "20s"), rule))
		}
		loadFile(r, "groups: [{name: g, interval: 20s, rules: ["+strings.Join(rules, ", ")+", {record: later, expr: heat}]}]")
		node := r.newRuler()
		node.Members = keeping{node.Members, retention}
		r.run(node)
		for s := 0; s < 500; s += 1 + random.IntN(40) {
			time.Sleep(time.Until(plus(t0, s).Add(time.Millisecond)))
			r.write(time.Now(), float64(random.IntN(3)), "heat", "oven", fmt.Sprint(random.IntN(4)))
			r.log(time.Now(), fmt.Sprint("oven=", random.IntN(4)))
		}
		until(t0, 1100)
		byName := map[string][]sent{}
		for _, s := range r.take() {
			byName[s.Labels.Get("alertname")] = append(byName[s.Labels.Get("alertname")], s)
		}
		for name, all := range byName {
			counts[name] = episodesIn(all)
		}
		if retention == catalog.DefaultRetention {
			assert.Zero(r.t, testutil.ToFloat64(node.meters.notReplayed))
			assert.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
			assert.Zero(r.t, testutil.ToFloat64(node.meters.failures))
		}
	})
	return counts
}

// A range query, or one whose series lie elsewhere, adds them up in another order.
func TestTheLastBitsOfASumGiveAReplayNoNewAlert(t *testing.T) {
	for name, rules := range map[string]string{
		"plain":    "{alert: A, expr: avg(heat or none), labels: {v: '{{ $value }}'}}",
		"recorded": "{record: a, expr: heat}, {alert: A, expr: avg(a), labels: {v: '{{ $value }}'}}",
		"source":   "{record: a, expr: heat}, {record: b, expr: avg(a)}, {alert: A, expr: b, labels: {v: '{{ $value }}'}}",
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
		})
	}
}

// episodesOfFractions returns how often some rules fire for random values that are on time. A short retention leaves no time for replays.
func episodesOfFractions(t *testing.T, rules string, retention time.Duration) (count int) {
	withRig(t, func(r *rig) {
		if strings.Contains(rules, "range query") { // which no replay can ask as it was asked
			r.allowBlind(reasonReplay)
		}
		t0 := loadFile(r, "groups: [{name: g, interval: 20s, rules: ["+rules+"]}]")
		random := rand.New(rand.NewPCG(1, 0))
		for i := range 60 {
			r.write(plus(t0, i/3*20+1), random.Float64()*100, "heat", "oven", fmt.Sprint(random.IntN(5)*3+i%3))
		}
		node := r.newRuler()
		node.Members = keeping{node.Members, retention}
		r.run(node)
		until(t0, 1200)
		count = episodesIn(r.take())
	})
	return count
}

// Its labels are new at each evaluation, so it never lasts long enough.
func TestAReplayKnowsThatLabelsCanChangeWithTheTime(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: A, for: 1m, expr: heat > 5, labels: {at: '{{ now }}'}}]}]")
		r.giveCause(plus(t0, 101))
		r.start()
		until(t0, 1200)
		assert.Empty(r.t, r.story())
	})
}

func TestALateSampleTripsAnAlertThatAlsoReadsAlerts(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Repairs, expr: repairs > 0", `alert: Hot, expr: 'heat > 5 unless on() ALERTS{alertname="Repairs"}'`)
		r.start()
		until(t0, 300)
		r.write(plus(t0, 58), 9, "heat")
		r.write(plus(t0, 98), 0, "heat")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// However a rule reads another's alerts, their late cause pages for it at most once.
func TestALateCauseTripsAReaderOfAlertsOnce(t *testing.T) {
	const b, a = "{alert: B, for: 1m, expr: heat > 5}", `{alert: A, expr: 'count(ALERTS{alertname="B", alertstate="firing"})'}`
	const slow = `{alert: B, for: 2m, expr: heat > 5}`
	for name, groups := range map[string]string{
		"earlier":     "{name: g, interval: 1m, rules: [" + b + ", " + a + "]}",
		"later":       "{name: g, interval: 1m, rules: [" + a + ", " + b + "]}",
		"silenced":    `{name: g, interval: 1m, rules: [{alert: A, expr: 'heat > 5 unless on() ALERTS{alertname="B"}'}]}, {name: h, interval: 10s, rules: [{alert: B, expr: repairs}]}`,
		"other group": "{name: g, interval: 10s, rules: [" + a + "]}, {name: h, interval: 1m, rules: [" + slow + "]}",
	} {
		for _, late := range []int{400, 700} {
			t.Run(fmt.Sprint(name, late), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, "groups: ["+groups+"]")
					r.start()
					until(t0, late)
					r.giveCause(plus(t0, 101))
					until(t0, 2400)
					got := slices.DeleteFunc(r.take(), func(s sent) bool { return s.Labels.Get("alertname") != "A" })
					assert.Equal(r.t, 1, episodesIn(got))
				})
			})
		}
	}
}

// With every row on time, a replay of these would fire if it saw anything else than the evaluation did.
func TestReplaysAloneFireNothingForWhatRulesReadOfEachOther(t *testing.T) {
	const joined = `label_replace(label_replace(vector(1), "job", "j", "", ""), "instance", "i", "", "")`
	for name, rules := range map[string]string{
		"info after":   `{record: target_info, expr: 'count(heat > 70) > 3', labels: {job: j, instance: i, hot: y}}, {alert: A, expr: 'info(` + joined + `) and on(hot) vector(1) and on() count(heat > 70) > 3'}`,
		"info before":  `{alert: A, expr: 'info(` + joined + `) unless on(hot) vector(1) unless on() count(heat offset 20s > 70) > 3'}, {record: target_info, expr: 'count(heat > 70) > 3', labels: {job: j, instance: i, hot: y}}`,
		"pending":      `{alert: B, for: 40s, expr: heat > 50}, {alert: A, expr: 'count by (oven) (ALERTS{alertname="B", alertstate="pending"})'}`,
		"firing":       `{alert: B, for: 50s, expr: heat > 30}, {alert: A, expr: 'heat > 30 unless on(oven) ALERTS{alertname="B", alertstate="firing"}'}`,
		"silenced":     `{alert: A, expr: 'heat > 30 unless on(oven) ALERTS{alertname="B", alertstate="firing"}'}, {alert: B, for: 20s, expr: heat > 30}`,
		"unnamed":      `{alert: A, expr: 'max({__name__=~"a|b"}) != max(heat offset 20s)'}, {record: a, expr: heat}`,
		"query":        `{alert: A, expr: vector(1), labels: {v: '{{ range query "max(a) - time()" }}{{ .Value | humanize }}{{ end }}'}}, {record: a, expr: time()}`,
		"one selector": `{record: a, expr: heat}, {alert: A, expr: 'count({__name__=~"a|heat"}) != 2 * count(heat)'}`,
		"levels":       `{alert: B, for: 20s, expr: heat, labels: {v: '{{ if gt $value 50.0 }}page{{ end }}'}}, {alert: A, expr: 'heat > 50 unless on(oven) ALERTS{alertname="B", alertstate="firing", v="page"}'}`,
		"unequal":      "{record: a, expr: heat}, {alert: A, expr: avg(heat) != avg(a)}",
		"greater":      "{record: a, expr: heat}, {alert: A, expr: avg(heat) > avg(a) and on() heat}",
		"difference":   "{record: a, expr: heat}, {alert: A, expr: abs(avg(heat) - avg(a)) > 0}",
		"ratio":        "{record: a, expr: heat}, {alert: A, expr: avg(heat) / avg(a) < 1}",
		"recorded":     "{record: a, expr: heat}, {record: b, expr: avg(heat) != avg(a)}, {alert: A, expr: b}",
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
		})
	}
}

// Each rule sets two equal values against each other, where no margin helps.
func TestTheLastBitsDoNotTipAComparisonDeepInARule(t *testing.T) {
	for _, expr := range []string{
		"sum(avg(heat) != bool avg(a)) > 0",
		"sum(avg(heat * 1) != bool avg(heat / 1)) > 0",
		"sum(sum(heat / 7) != bool sum(a / 7)) > 0",
		"sum(avg(avg_over_time(heat[2m])) != bool avg(avg_over_time(heat[2m]) * 1)) > 0",
	} {
		t.Run(expr, func(t *testing.T) {
			rules := "{record: a, expr: heat}, {alert: A, expr: '" + expr + "'}"
			assert.Zero(t, episodesOfFractions(t, rules, time.Minute))
			assert.Zero(t, episodesOfFractions(t, rules, catalog.DefaultRetention))
		})
	}
}

func TestALateSampleTripsAnAlertThatReadsAlertsWhichKeepFiring(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(`alert: Hot, expr: 'heat > 5 unless on() ALERTS{alertname="Repairs"}'`, "alert: Repairs, expr: repairs > 0, keep_firing_for: 5m")
		r.start()
		until(t0, 300)
		r.write(plus(t0, 58), 9, "heat")
		r.write(plus(t0, 98), 0, "heat")
		until(t0, 1200)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// With every row on time, a replay of these would fire if it let the other alert end at another time than the evaluations did.
func TestReplaysAloneFireNothingForAlertsThatKeepFiring(t *testing.T) {
	for _, times := range []string{"keep_firing_for: 20s", "keep_firing_for: 50s", "for: 20s, keep_firing_for: 40s", "for: 1m, keep_firing_for: 2m"} {
		t.Run(times, func(t *testing.T) {
			rules := `{alert: B, expr: heat > 50, ` + times + `}, {alert: A, expr: 'heat unless on(oven) ALERTS{alertname="B", alertstate="firing"}'},
				{alert: C, expr: 'count by (oven, alertstate) (ALERTS{alertname="B"})'}`
			assert.Equal(t, episodesOfFractions(t, rules, time.Minute), episodesOfFractions(t, rules, catalog.DefaultRetention))
		})
	}
}

// Repairs has fired since long before any replay begins, though its cause never again lasts for its minute.
func TestAReplayDoesNotGuessWhetherAFlappingAlertFires(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Repairs, expr: repairs > 0, for: 1m, keep_firing_for: 2m},
			{alert: Hot, expr: 'heat > 5 unless on() ALERTS{alertname="Repairs", alertstate="firing"}'}]}]`)
		r.write(t0, 1, "repairs")
		for minute := 3; minute < 60; minute++ {
			r.write(plus(t0, 60*minute), float64(minute%2), "repairs")
			r.write(plus(t0, 60*minute), 9, "heat")
		}
		node := r.newRuler()
		r.run(node)
		until(t0, 3000)
		assert.Equal(r.t, []string{"Repairs true"}, slices.Compact(r.story()))
		assert.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
	})
}

// The first cause is on time. The second is late, and comes when the alert has been over for a quarter of an hour.
func TestALateCauseThatLastsPagesOnceBesideAnEarlierAlert(t *testing.T) {
	for second := 2000; second < 2600; second += 120 {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{record: a, expr: heat}, {alert: A, expr: 'max_over_time(a[15m]) > 5'}]}]")
				r.giveCause(plus(t0, 101))
				r.start()
				until(t0, second+500)
				r.giveCause(plus(t0, second+second/120%2*60))
				until(t0, 5000)
				assert.Equal(r.t, 2, episodesIn(r.take()))
			})
		})
	}
}

// silenceTooLong has evaluations take some repairs to last until 780 s, and so keep the heat quiet. A late sample shows that they had ended long before.
func (r *rig) silenceTooLong(rules string) *Ruler {
	t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: ["+rules+"]}]")
	r.write(plus(t0, 480), 1, "repairs")
	r.write(plus(t0, 650), 9, "heat")
	r.write(plus(t0, 750), 0, "heat")
	node := r.newRuler()
	r.run(node)
	until(t0, 1400)
	r.write(plus(t0, 490), 0, "repairs")
	until(t0, 5000)
	return node
}

func TestALateRowThatEndsASilencingAlertTripsTheOther(t *testing.T) {
	withRig(t, func(r *rig) {
		r.silenceTooLong(`{alert: B, expr: repairs > 0}, {alert: A, expr: 'heat > 5 unless on() ALERTS{alertname="B"}'}`)
		assert.Contains(r.t, r.story(), "A true")
	})
}

func TestALateRowThatTakesARecordedSeriesAwayTripsItsReader(t *testing.T) {
	withRig(t, func(r *rig) {
		r.silenceTooLong("{record: b, expr: repairs > 0}, {alert: A, expr: heat > 5 unless on() b}")
		assert.Equal(r.t, []string{""}, doubtsOf(r.take()))
	})
}

// No follower makes the stored series again, so it looks just like one that a client has written.
func TestALateRowThatTakesAllOfARecordedSeriesAwayPagesInDoubt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{record: b, expr: repairs > 0}, {alert: A, expr: heat > 5 unless on() b}]}]")
		r.write(plus(t0, 470), 1, "repairs")
		r.heat("1", plus(t0, 650), plus(t0, 750))
		node := r.newRuler()
		r.run(node)
		until(t0, 1400)
		r.write(plus(t0, 475), 0, "repairs")
		until(t0, 5000)
		assert.Equal(r.t, []string{doubtReplaced}, doubtsOf(r.take()))
		assert.Zero(r.t, testutil.ToFloat64(node.meters.unreplayed))
	})
}

// Late rows take all of oven 3's recorded series away, and give oven 1 a cause.
func TestASeriesThatLateRowsTakeAwayHidesNoAlertOfAnother(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{record: a, expr: heat > 5}, {alert: A, expr: a}]}]")
		r.write(plus(t0, 110), 9, "heat", "oven", "3")
		r.start()
		until(t0, 500)
		r.write(plus(t0, 115), 0, "heat", "oven", "3")
		r.heat("1", plus(t0, 110), plus(t0, 250))
		until(t0, 5000)
		assert.Equal(r.t, []string{"", ""}, doubtsOf(r.take()))
	})
}
