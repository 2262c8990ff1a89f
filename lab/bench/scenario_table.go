package bench

import (
	"maps"
	"slices"
)

func (t *table) scenario(s *ScenarioReport) {
	if s == nil {
		return
	}
	verdict := "NOT MET"
	if s.Met {
		verdict = "met"
	}
	t.line("\nscenario %s: %s", s.Name, verdict)
	for _, failure := range s.Failures {
		t.line("  failed: %s", failure)
	}
	for _, caveat := range s.Caveats {
		t.line("  caveat: %s", caveat)
	}
	if len(s.Windows) > 0 {
		t.line("%-18s %9s %9s %9s", "p99, ms", "main job", "rules", "given up")
		t.line("%-18s %9s %9s", "steady", s.SteadyP99, s.SteadyRuleP99)
		t.line("%-18s %9s %9s", "steady, worst", s.SteadyWorstP99, s.SteadyWorstRuleP99)
		for _, w := range s.Windows {
			t.line("from %4d s %16s %9s %9d", w.From, w.P99, w.RuleP99, w.GivenUp)
		}
		t.line("%-18s %9s %9s", "worst", s.WorstP99, s.WorstRuleP99)
		t.line("recovered in %s s, with %d given up; the fleet's refusals: %v", figure("%.1f", s.Recovery), s.GivenUp, s.Refusals)
	}
	for _, d := range s.Deaths {
		t.line("%s (%s, zone %d, leader %t) died at %.1f s, and was replaced at %s", d.URL, d.Role, d.Zone, d.Leader, d.Died, figure("%.1f", d.Replaced))
	}
	t.episodes(s.Episodes)
	t.questions(s.Questions)
	if b := s.Backfill; b != nil {
		t.line("backfilled %d samples and %d lines, %.0f a second; its refusals: %v", b.Samples, b.Lines, b.RowsPerSecond, b.Refusals)
		t.notes("rejected", b.Rejections)
	}
	t.overload(s.Overload)
	t.hot(s.Hot)
}

func (t *table) questions(all *QuestionsReport) {
	if all == nil {
		return
	}
	row := func(name string, q *Questions) {
		t.line("%-34s %6d %8d %8d %10d %7.2f %7.2f  %.80q", name, q.Asked, q.Answered, q.Refused+q.Invalid, q.Unanswered, q.MeanSeconds, q.MaxSeconds, q.Refusal)
	}
	t.line("%-34s %6s %8s %8s %10s %7s %7s", "questions", "asked", "answered", "refused", "unanswered", "mean s", "max s")
	for _, kind := range slices.Sorted(maps.Keys(all.Kinds)) {
		row(kind, all.Kinds[kind])
	}
	row("all", &all.Questions)
}

func (t *table) overload(o *OverloadReport) {
	if o == nil {
		return
	}
	for _, step := range o.Steps {
		t.line("%s", step)
	}
	t.line("the capacity is %g times the fleet's load", o.Capacity)
	if o.Writes+o.Reads > 0 {
		t.line("at twice that: %.0f writes a second (%.0f%% of capacity) and %.0f reads (%.0f%%), with %d abandoned", o.Writes, 100*o.WritesKept, o.Reads, 100*o.ReadsKept, o.Abandoned)
	}
}
