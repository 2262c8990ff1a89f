package rules

import (
	"context"
	"slices"
)

// A rule that reads what its group has just recorded needs a commit first. With one for each evaluation, a group
// could never catch up while commits took as long as its interval. So a group that is behind postpones such
// a rule, which then owes its evaluations, and makes them all after one commit of what the rules before it gave.

// isLayered reports whether each of a group's rules reads only those before it, so that they may run ahead of it.
func isLayered(rules []*Rule) bool {
	later := map[string]bool{}
	for _, r := range slices.Backward(rules) {
		for _, name := range r.writes() {
			later[name] = true
		}
		if r.mayRead(later) {
			return false
		}
	}
	return true
}

// postpones reports whether a rule's evaluation is left until the pass has committed the samples so far.
func (p *pass) postpones(r *Rule, at int64) bool {
	if !p.group.layered || r.removed {
		return false
	}
	return r.mayRead(p.unmade) || r.mayRead(p.unwritten) && p.latest.after(at) <= p.until
}

func (p *pass) postpone(r *Rule, at int64) {
	result := p.state.Rules[r.key]
	if result.Owed == 0 {
		result.Last = p.state.evaluated()
	}
	result.Owed = at
	result.Error = errMakingUp.Error()
	p.state.Rules[r.key] = result
	p.postponed[r.key] = true
	for _, name := range r.writes() {
		p.unmade[name] = true
	}
}

// makeUpPostponed makes the postponed evaluations, with one commit for each rule in the longest chain.
func (p *pass) makeUpPostponed(ctx context.Context) error {
	for range p.latest.rulesSince(p.state.lastOfAll()) {
		if len(p.postponed) == 0 {
			break
		}
		clear(p.postponed)
		clear(p.unmade)
		if err := p.commitSamples(ctx); err != nil {
			return err
		}
		if err := p.makeUp(ctx); err != nil {
			return err
		}
	}
	return nil
}
