package rules

import (
	"context"
	"slices"
	"time"
)

// Once an alert has fired, no replay fires it for an earlier time. But Alertmanager says nothing of an alert that it has had for only
// a moment. So a late alert is shown for all that it stands for, and one that was brief does not stand for a long one.

// groupWait is Alertmanager's default. An alert that it has had for no longer is brief.
const groupWait = 30 * time.Second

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
	matrix, err := p.answerAgain(ctx, g, r, from, further, held)
	if err != nil {
		return
	}
	longer, _ := p.spellsIn(ctx, r, matrix, r.pendingFor(g), nil)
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

// unheard returns the spells that were not brief, and whose alerts have fired since only briefly.
func (p *pass) unheard(ctx context.Context, r *Rule, spells []spell, fired map[uint64]int64, from, at int64) ([]spell, error) {
	g := p.group
	isBrief := func(shown int64) bool { return time.Duration(shown)*time.Millisecond+g.Interval <= groupWait }
	spells = slices.DeleteFunc(slices.Clone(spells), func(s spell) bool { return s.lastFired(fired) < s.since || isBrief(s.longest) })
	if len(spells) == 0 || !isBrief(0) {
		return nil, nil
	}
	counts, err := p.overFiring(ctx, "count_over_time", r, from-2*sameAlertWithin.Milliseconds(), at)
	if err != nil {
		return nil, err
	}
	shown := map[uint64]int64{}
	for _, s := range counts {
		shown[shownHash(s.Metric)] = int64(s.F-1) * g.Interval.Milliseconds()
	}
	heard := func(s spell) bool { return !isBrief(s.lastFired(shown)) }
	if spells = slices.DeleteFunc(spells, heard); len(spells) == 0 {
		return nil, nil
	}
	complete := p.addCarried(ctx, shown, spells, fired, from)
	spells = slices.DeleteFunc(spells, heard)
	if p.paces[r.key].putsOff(complete || len(spells) == 0) {
		return nil, errPutOff
	}
	for i, s := range spells {
		spells[i].shown = s.longest
	}
	return spells, nil
}

// addCarried adds, to how long ALERTS shows the alerts of some spells, what they carried when they last fired. Only states have that.
func (p *pass) addCarried(ctx context.Context, shown map[uint64]int64, spells []spell, fired map[uint64]int64, from int64) (complete bool) {
	all, err := p.newsSince(ctx, p.group, time.UnixMilli(from).Add(-sameAlertWithin))
	var times []int64
	for _, n := range all {
		began := func(s spell) bool {
			return n.firedAt <= s.lastFired(fired) && s.lastFired(fired)-n.firedAt < groupWait.Milliseconds()
		}
		if slices.ContainsFunc(spells, began) {
			times = append(times, n.stateAt)
		}
	}
	carried := map[uint64]int64{}
	complete = p.eachState(ctx, p.group, times, func(found *state) {
		for _, a := range found.episodes() {
			hash := shownHash(a.Labels)
			carried[hash] = max(carried[hash], a.Carried)
		}
	})
	for hash, more := range carried {
		shown[hash] += more
	}
	return complete && err == nil
}
