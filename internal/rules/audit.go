package rules

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
)

// Some rules read what other rules wrote, and that cannot be made again. Their replays are audits, which read it as it is stored. An alert
// that an audit finds is not sent, since the same late rows might have changed those series and silenced it. The rule shows as failing instead.

// missedShownFor is how long a rule shows as failing once an audit has found an alert.
const missedShownFor = time.Hour

var errMissedAlert = refusal.Invalid.Errorf("late rows give an alert that has not fired")

// takesAudits reports whether a rule's expression gives what its evaluations did, as long as no row was late.
func (g *Group) takesAudits(r *Rule) bool {
	return r.repeatable && !slices.ContainsFunc(g.sources[r], func(s source) bool {
		return !s.first || s.group.QueryOffset > g.QueryOffset
	})
}

// audit fails if some evaluations would now fire an alert that has not fired since.
func (p *pass) audit(ctx context.Context, r *Rule, c replay, from, to, at int64) error {
	g := p.group
	asked := query.Query{Text: g.beyondRounding(r), Start: p.dataTime(from).UnixMilli(), End: p.dataTime(to).UnixMilli(), Step: g.Interval.Milliseconds()}
	got, err := p.answerStored(ctx, g, r, asked)
	if err != nil {
		return err
	}
	held := loan{from: p.memory}
	defer held.giveBack()
	if err := held.hold(answerBytes(got.matrix)); err != nil {
		return err
	}
	spells, err := p.spellsIn(ctx, r, got.within(g), r.pendingFor(g), p.state.lastFired())
	if err != nil || len(spells) == 0 {
		return err
	}
	fired, err := p.lastFired(ctx, r, spells, from-sameAlertWithin.Milliseconds(), at)
	switch {
	case err != nil || len(unfiredSpells(spells, fired)) == 0:
		return err
	case from <= c.LostAt:
		return errNoReplay
	}
	return errMissedAlert
}

// answerStored answers a rule in PromQL from the store alone.
func (p *pass) answerStored(ctx context.Context, g *Group, r *Rule, asked query.Query) (answers, error) {
	return p.answerRange(ctx, asked, r.stepwise, func(asked query.Query) (query.Result, error) { return p.readMetrics(ctx, g.Tenant, asked) })
}

// missedAlert is what a rule's audits last found. Its times are in Unix milliseconds.
type missedAlert struct {
	// From and To are the evaluations among which it would have fired, and At is the one that took note of that.
	From int64 `json:"from"`
	To   int64 `json:"to"`
	At   int64 `json:"at"`
	// Skipped says that it is no audit's: those evaluations were skipped by a lower query_offset, and have never been made.
	Skipped bool `json:"skipped,omitempty"`
}

func (m missedAlert) overlaps(o missedAlert) bool { return m.From <= o.To && o.From <= m.To }

// errorAt returns what the rule shows at some time, which is mostly nothing.
func (m missedAlert) errorAt(now time.Time) string {
	if m.At == 0 || now.Sub(time.UnixMilli(m.At)) > missedShownFor {
		return ""
	}
	text := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	if m.Skipped {
		return fmt.Sprintf("query_offset was lowered, and the evaluations that this skipped from %s to %s could not be made: query its expression for that time", text(m.From), text(m.To))
	}
	return fmt.Sprintf("rows came late, and it may have missed an alert between %s and %s: query its expression for that time, and set query_offset to the senders' lag", text(m.From), text(m.To))
}
