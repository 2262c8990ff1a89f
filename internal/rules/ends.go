package rules

import (
	"context"
	"slices"
	"time"

	"pail/internal/rules/alertmanager"
)

// The end of a young alert waits for one more look at its rule, for up to endWait. An alert whose beginning came late, as after
// any outage, is then held for all of its length, and need not page again. The pass that ends it tries that look for
// endTimeout, which mostly saves a put. Otherwise a later pass or the first follower makes it.
const (
	endTimeout = 750 * time.Millisecond
	endWait    = time.Minute
)

// lookBeforeEnding keeps back the young ends of a pass, and makes the looks that ends wait for, unless the group is behind or a report has made some.
func (p *pass) lookBeforeEnding(ctx context.Context, t *report) {
	for i, a := range p.state.Resolved {
		switch {
		case a.LookBy > p.now+endMargin.Milliseconds():
			p.ended[a.episode()] = true
		case p.ended[a.episode()] && a.hold() < alertmanager.DefaultHold && slices.ContainsFunc(p.latest.Rules, func(r *Rule) bool { return r.owns(a) }):
			p.state.Resolved[i].LookBy = p.now + endWait.Milliseconds()
		case a.LookBy <= p.now:
			p.state.Resolved[i].LookBy = 0
		}
	}
	if p.latest.next(p.state.At) <= p.until || t != nil && len(t.looked) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	p.eachAlertingRule(func(r *Rule, result *Result) {
		waiting := p.state.awaitingLook(r)
		if len(waiting) == 0 || ctx.Err() != nil {
			return
		}
		f := follower{store: p.store, group: p.latest, contents: p.contents, due: p.until, retention: p.retention, memory: p.memory}
		f.records, f.others = p.records, map[*Group]contents{p.latest: p.contents}
		w, _ := result.Followers.window(0, r, result.Last, p.until, maxStretch.Milliseconds())
		found, _, err := f.look(ctx, r, w, true)
		if mayPass(err) || err != nil && ctx.Err() != nil {
			return
		}
		young := map[uint64]bool{}
		for _, e := range waiting {
			young[e.labels] = true
		}
		// The followers come to the others.
		if found = slices.DeleteFunc(found, func(f finding) bool { return !young[f.alert.Labels.Hash()] }); len(found) > 0 {
			p.admit(r, found)
		}
		p.state.release(waiting)
	})
}

// awaitingLook returns the ends of a rule that wait for a look.
func (s *state) awaitingLook(r *Rule) (waiting []episode) {
	for _, a := range s.Resolved {
		if a.LookBy != 0 && r.owns(a) {
			waiting = append(waiting, a.episode())
		}
	}
	return waiting
}

// release lets go of some ends, which have had their look.
func (s *state) release(looked []episode) {
	released := map[episode]bool{}
	for _, e := range looked {
		released[e] = true
	}
	for i, a := range s.Resolved {
		if a.LookBy != 0 && released[a.episode()] {
			s.Resolved[i].LookBy = 0
		}
	}
}

// A late episode that lasts up to its rule's cursor is open: only further evaluations, and the looks that follow
// them, can tell whether it goes on. So its end waits for those, and for up to alertmanager.DefaultHold longer if they are held up.

// awaitLooks keeps back the end that stands for a finding.
func (c claim) awaitLooks(end *Alert) {
	end.HeldUntil = c.pass.nextLooks(c.rule)
	end.OpenUntil = 0
	if c.ongoing {
		end.OpenUntil = end.HeldUntil + alertmanager.DefaultHold.Milliseconds()
	}
}

// nextLooks returns a time by which the first follower will have seen whether an episode goes on, if its rule is on time.
func (p *pass) nextLooks(r *Rule) int64 {
	return p.now + (2*max(p.latest.Interval, r.looksEvery()) + doubtAfter).Milliseconds()
}

// reviewOpenEnds gives more time to the open episodes whose rules were behind before the pass, and closes those that have had theirs.
func (p *pass) reviewOpenEnds(before *state) {
	g := p.latest
	nextDue := func(s *state, r *Rule) int64 { return g.timeOf(g.next(s.Rules[r.key].Last)) + g.delay().Milliseconds() }
	for i := range p.state.Resolved {
		end := &p.state.Resolved[i]
		if end.OpenUntil <= p.now+endMargin.Milliseconds() {
			continue
		}
		k := slices.IndexFunc(g.Rules, func(r *Rule) bool {
			return before.Rules[r.key].Last != 0 && r.owns(*end)
		})
		switch {
		case k >= 0 && p.now-nextDue(before, g.Rules[k]) > doubtAfter.Milliseconds():
			end.HeldUntil = max(end.HeldUntil, min(p.nextLooks(g.Rules[k]), end.OpenUntil))
		case k < 0 || nextDue(p.state, g.Rules[k])+endMargin.Milliseconds() >= end.HeldUntil:
			end.OpenUntil = 0
		}
	}
}
