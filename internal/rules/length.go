package rules

import "context"

// Once an alert has fired, no replay fires it for an earlier time. But Alertmanager says nothing of an alert that it has had for only
// a moment. So a late alert is shown for all that it stands for.

// lengthen has each spell shown for as long as it goes on after a replay's last evaluation, and as the longest
// of its series if none of those has fired. Spells stay as they are if the later evaluations cannot be made.
func (p *pass) lengthen(ctx context.Context, r *Rule, spells []spell, fired map[uint64]int64, from, to, at int64, held *loan) {
	g := p.group
	short := false
	for i, s := range spells {
		if s.lastFired(fired) == 0 {
			spells[i].shown = s.longest
		}
		short = short || spells[i].shown < defaultHold.Milliseconds()
	}
	further := min(to+(defaultHold/g.Interval*g.Interval).Milliseconds(), at)
	if !short || further <= to {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.replayTime/4)
	defer cancel()
	got, err := p.answerAgain(ctx, g, r, from, further, held)
	if err != nil {
		return
	}
	longer, _ := p.spellsIn(ctx, r, got, r.pendingFor(g), nil)
	byLabels := map[uint64]spell{}
	for _, s := range longer {
		byLabels[s.whole.Labels.Hash()] = s
	}
	for i, s := range spells {
		whole := byLabels[s.whole.Labels.Hash()]
		spells[i].shown = max(s.shown, whole.shown)
		if s.lastFired(fired) == 0 {
			spells[i].shown = max(s.shown, whole.longest)
		}
	}
}
