package rules

import (
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// 872a33df has the same records, but divides nothing among namesakes and knows fewer moves and bridges. An edit of its time
// keeps the effects that it has there, since what it ended would page anew. And the two builds must not share a new one.

// maxAsked bounds the records that are read for one edit.
const maxAsked = 256

// isOfEarlierBuild reports whether 872a33df has written it.
func (s *state) isOfEarlierBuild() bool { return s.Seq > 0 && s.Edition.Unseen == 0 && s.Followed == 0 }

// predates reports whether an edit was made while 872a33df had the group.
func (s *state) predates(edit int64) bool { return s.isOfEarlierBuild() || edit <= s.Followed }

// takeOverFromEarlierBuild closes the moves that its rules have gone past without them.
func (p *pass) takeOverFromEarlierBuild() {
	p.state.Followed, p.changed = p.now, true
	for key, result := range p.state.Rules {
		for _, from := range p.latest.movedIn[key] {
			if _, asked := p.estateOf(from.move(), true); !asked && result.Last != 0 && from.arrived < min(p.latest.timeOf(result.Last), p.state.Text+1) {
				p.keepEstate(estate{move: from.move(), taken: true, final: true})
			}
		}
	}
}

// isEarlierSeam reports whether a row time is one that an edit added while 872a33df had the group.
func (p *pass) isEarlierSeam(row int64) bool {
	_, isSeam := p.latest.seamFrom(row)
	return isSeam && p.state.predates(p.latest.timeOf(row))
}

// closeBridge has a bridge evaluate nothing of a rule that went without it under 872a33df, and reports whether it is such a one.
// The rule has then ended, or its heir has taken over straight from its group.
func (p *pass) closeBridge(ctx context.Context, from placement, theirs *contents) (bool, error) {
	if p.rerun != nil || from.arrived >= from.text.until || !theirs.state.predates(from.text.until) {
		return false, nil
	}
	old, lives := theirs.state.Rules[from.rule.key]
	_, handedOver := theirs.estateOf(from.move(), false)
	closed := !handedOver && (!lives || old.Text > from.text.began())
	for i := 0; i < len(p.latest.heirs) && !closed; i++ {
		heir, err := p.records.contentsOf(ctx, p.latest.heirs[i].group)
		if err != nil {
			return false, err
		}
		_, direct := heir.estateOf(from.move(), true)
		via, _ := heir.estateOf(move{p.latest.key, from.rule.key, from.text.until}, true)
		closed = direct && heir.state.predates(from.text.until) && via.at == 0
	}
	if closed {
		p.state.LostAt = p.latest.dueBy(from.text.until)
		p.keepEstate(estate{move: from.move(), at: p.state.LostAt, taken: true, final: true})
	}
	return closed, nil
}

var errUpgrading = refusal.Busy.Errorf("this edit moves, splits, joins or renames rules, and 872a33df was the last to evaluate some of the tenant's: load it once all nodes are upgraded and running")

// checkBuilds refuses an edit by which rules take over from others, while 872a33df has any of the tenant's groups.
func (l *Library) checkBuilds(ctx context.Context, old, next *Shelf) error {
	if !reorganises(old.Groups(), next.Groups()) {
		return nil
	}
	groups := old.Groups()
	return round.Each(ctx, groups[:min(len(groups), maxAsked)], lookupsAtOnce, func(ctx context.Context, g *Group) error {
		found, err := records{client: l.client}.contentsOf(ctx, g)
		if err == nil && found.state.isOfEarlierBuild() {
			return errUpgrading
		}
		return nil // a record that cannot be read must not keep an edit from mending its group
	})
}

// reorganises reports whether an edit removes or rewrites a rule, and leaves a namesake or brings a rule that may take over from it.
func reorganises(before, after []*Group) bool {
	had := map[trackID]*Rule{}
	for _, g := range before {
		for _, r := range g.Rules {
			had[trackID{g.key, r.key}] = r
		}
	}
	namesakes, newNames, newExprs := map[string]int{}, map[string]bool{}, map[string]bool{}
	var rewritten []*Rule
	for _, g := range after {
		for _, r := range g.Rules {
			id := trackID{g.key, r.key}
			if old := had[id]; old == nil {
				newNames[r.Name], newExprs[r.Expr] = true, true
			} else if old.Expr != r.Expr {
				rewritten = append(rewritten, r)
			}
			namesakes[r.identity()]++
			delete(had, id)
		}
	}
	for _, r := range had {
		if namesakes[r.identity()] > 0 || newNames[r.Name] || newExprs[r.Expr] {
			return true
		}
	}
	return slices.ContainsFunc(rewritten, func(r *Rule) bool { return namesakes[r.identity()] > 1 })
}
