package bench

import (
	"fmt"
	"math"
	"slices"
)

// The targets.
const (
	// recoveredUnder is the main job's p99, in milliseconds, under which a cluster has recovered or bears a load.
	recoveredUnder = 1000

	disturbedByAtMost = 1.25
	ruleP99AtMost     = 100
	zoneP99AtMost     = 600
	keptAtLeast       = 0.8
	standardAge       = 70 * 60
)

// recoveryTargets are in seconds.
var recoveryTargets = map[Event]float64{Third: 20, Queriers: 15, Overload: 10, Outage: 60}

// ScenarioReport says how a scenario went. lab/bench/README.md says how each figure is measured.
type ScenarioReport struct {
	Name Event `json:"name"`
	// Met means that the run is sound, that the event took place, and that its targets were met. Otherwise Failures says why not.
	Met      bool     `json:"met"`
	Failures []string `json:"failures,omitempty"`
	// Caveats lists how the run differs from the standard one.
	Caveats []string `json:"caveats,omitempty"`

	SteadyP99    Millis `json:"steady_p99_ms"`
	WorstP99     Millis `json:"worst_p99_ms"`
	WorstRuleP99 Millis `json:"worst_rule_p99_ms"`
	// Recovery is nil if the cluster had not recovered when the run ended.
	Recovery *float64 `json:"seconds_to_recover"`
	GivenUp  int64    `json:"given_up"`

	// The worst windows of the steady minute show how much of WorstP99 is chance.
	SteadyWorstP99     Millis `json:"steady_worst_p99_ms"`
	SteadyRuleP99      Millis `json:"steady_rule_p99_ms"`
	SteadyWorstRuleP99 Millis `json:"steady_worst_rule_p99_ms"`
	// EventP99 is over all the time after the steady minute, and Windows has that time's parts.
	EventP99    Millis           `json:"event_p99_ms"`
	EventSecond float64          `json:"event_second"`
	Windows     []Window         `json:"windows,omitempty"`
	Refusals    map[string]int64 `json:"fleet_refusals,omitempty"`
	QueryCores  int              `json:"query_cores,omitempty"`

	Episodes  []EpisodeReport  `json:"episodes,omitempty"`
	Deaths    []Death          `json:"deaths,omitempty"`
	Questions *QuestionsReport `json:"questions,omitempty"`
	Backfill  *BackfillReport  `json:"backfill,omitempty"`
	Overload  *OverloadReport  `json:"overload,omitempty"`
	Hot       *HotReport       `json:"hot,omitempty"`
}

// Window describes the operations that were due in 10 s.
type Window struct {
	// From counts from the event.
	From    int    `json:"from_s"`
	P99     Millis `json:"p99_ms"`
	RuleP99 Millis `json:"rule_p99_ms"`
	GivenUp int64  `json:"given_up"`
}

func (out *ScenarioReport) fail(format string, args ...any) {
	out.Met = false
	out.Failures = append(out.Failures, fmt.Sprintf(format, args...))
}

// require fails unless ok. A comparison with a figure that is NaN, since nothing was measured, is never ok.
func (out *ScenarioReport) require(ok bool, format string, args ...any) {
	if !ok {
		out.fail(format, args...)
	}
}

// assess judges a scenario by its record and by the rest of its run's report.
func (rec *record) assess(run *Report) *ScenarioReport {
	s := &rec.Scenario
	out := &ScenarioReport{
		Name: s.Event, Met: len(s.Failures) == 0, Failures: slices.Clone(s.Failures), Caveats: rec.caveats(run),
		QueryCores: s.QueryCores, Refusals: rec.Refusals, Deaths: rec.Deaths, Questions: rec.Questions, Backfill: rec.Backfill,
	}
	out.require(run.Violations == 0, "%d answers were wrong", run.Violations)
	out.require(run.Crashes == 0, "%d processes crashed", run.Crashes)
	out.require(run.Unfinished() == "", "the run was %s", run.Unfinished())
	if s.Event == Day {
		rec.assessDay(out)
		return out
	}
	out.require(s.Event.kills() || len(rec.Deaths) == 0, "%d nodes died", len(rec.Deaths))
	if s.Event == Capacity {
		rec.assessSearch(out)
		return out
	}

	began, recoveryFrom := rec.times()
	rec.measure(out, began, recoveryFrom)
	out.require(out.SteadyP99 < recoveredUnder, "the steady p99 was %s ms", out.SteadyP99)
	switch s.Event {
	case Incident:
		out.requireUndisturbed()
		rec.Questions.verify(out)
	case Backfill:
		out.requireUndisturbed()
		rec.Backfill.verify(out)
	case Zone:
		out.require(out.WorstP99 <= zoneP99AtMost, "the worst p99 was %s ms, over %d", out.WorstP99, zoneP99AtMost)
		out.require(out.GivenUp == 0, "%d operations were given up", out.GivenUp)
	case Overload:
		rec.assessOverload(out)
	case Hot:
		rec.assessHot(out)
	case Outage:
		rec.assessOutage(out, run, recoveryFrom)
	}
	if s.Event.kills() {
		rec.verifyDeaths(out)
	}
	target, hasTarget := recoveryTargets[s.Event]
	if out.Recovery == nil {
		out.fail("it had not recovered when the run ended")
	} else if hasTarget {
		out.require(*out.Recovery <= target, "it took %.1f s to recover, over %g", *out.Recovery, target)
	}
	return out
}

func (out *ScenarioReport) requireUndisturbed() {
	out.require(out.WorstP99 <= disturbedByAtMost*out.SteadyP99, "the worst p99 was %s ms, over %g times the steady %s", out.WorstP99, disturbedByAtMost, out.SteadyP99)
	out.require(out.WorstRuleP99 <= ruleP99AtMost, "the rules' worst p99 was %s ms, over %d", out.WorstRuleP99, ruleP99AtMost)
}

func (rec *record) caveats(run *Report) []string {
	caveats := slices.Clone(rec.Scenario.Caveats)
	note := func(applies bool, format string, args ...any) {
		if applies {
			caveats = append(caveats, fmt.Sprintf(format, args...))
		}
	}
	note(rec.Scenario.Minute != 60, "its minutes had %d s", rec.Scenario.Minute)
	note(run.AgeSeconds < standardAge, "the store was only %g s old", run.AgeSeconds)
	note(run.Undecided > 0, "%d answers could not be judged", run.Undecided)
	note(!rec.sum(0, rec.Ran).keptUp(), "the generator ran late")
	return caveats
}

// times returns the second at which the event began, and that from which the recovery is timed.
func (rec *record) times() (began, recoveryFrom float64) {
	s := &rec.Scenario
	began = float64(s.eventAt())
	if s.Event.kills() && len(rec.Deaths) > 0 {
		began = rec.Deaths[0].Died
	}
	recoveryFrom = began
	if s.Event == Overload {
		recoveryFrom += float64(s.lasts())
	}
	if s.Event.killsQueriers() {
		var starts []float64
		for _, d := range rec.Deaths {
			if d.Replaced != nil {
				starts = append(starts, *d.Replaced)
			}
		}
		if len(starts) > 0 {
			recoveryFrom = slices.Min(starts)
		}
	}
	return began, recoveryFrom
}

func (rec *record) measure(out *ScenarioReport, began, recoveryFrom float64) {
	event := int(math.Round(began))
	steadyEnds := event - leadIn
	steadyBegins := max(0, steadyEnds-rec.Scenario.Minute)
	steady := rec.sum(steadyBegins, steadyEnds)
	out.EventSecond = rounded(began)
	out.SteadyP99 = steady.p99()
	out.SteadyRuleP99 = steady.ruleP99()
	out.SteadyWorstP99, out.SteadyWorstRuleP99 = worstOf(rec.windows(steadyBegins, steadyEnds, event))
	out.Windows = rec.windows(steadyEnds, rec.Ran, event)
	out.WorstP99, out.WorstRuleP99 = worstOf(out.Windows)
	out.EventP99 = rec.sum(steadyEnds, rec.Ran).p99()
	out.GivenUp = rec.sum(steadyBegins, rec.Ran).GivenUp
	out.Recovery = rec.recovery(recoveryFrom, rec.Ran)
	out.require(!math.IsNaN(float64(out.EventP99)), "no write was read back after the event")
}

// windows cuts a span into whole windows. If some seconds are left over, the last one overlaps the one before.
func (rec *record) windows(from, to, event int) []Window {
	width := rec.Scenario.window()
	var all []Window
	for next := from; next < to; next += width {
		first := max(from, min(next, to-width))
		sum := rec.sum(first, min(to, first+width))
		all = append(all, Window{From: first - event, P99: sum.p99(), RuleP99: sum.ruleP99(), GivenUp: sum.GivenUp})
	}
	return all
}

// worstOf passes over windows without such operations.
func worstOf(windows []Window) (p99, ruleP99 Millis) {
	worse := func(a, b Millis) Millis {
		if math.IsNaN(float64(a)) || b > a {
			return b
		}
		return a
	}
	p99 = Millis(math.NaN())
	ruleP99 = p99
	for _, w := range windows {
		p99 = worse(p99, w.P99)
		ruleP99 = worse(ruleP99, w.RuleP99)
	}
	return p99, ruleP99
}

// recovery returns the time after which every window up to a second is fast, whichever second it begins with. It is nil if the last is slow.
func (rec *record) recovery(from float64, to int) *float64 {
	return rec.recoveryBy((*second).p99, from, to)
}

func (rec *record) recoveryBy(p99 func(*second) Millis, from float64, to int) *float64 {
	width := rec.Scenario.window()
	last := to - width
	if last < int(from) {
		return nil
	}
	for first := last; first >= int(from); first-- {
		if p99(rec.sum(first, first+width)) >= recoveredUnder {
			if first == last {
				return nil
			}
			return new(rounded(float64(first+1) - from))
		}
	}
	return new(0.0)
}
