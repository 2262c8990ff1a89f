package rules

import "slices"

// newcomer is a rule that was loaded into a paused group. It begins at that time less the offset, as it would in a new group.
// The group has passed those rows, so the rule owes them, and makes each evaluation when it is due.
type newcomer struct {
	place int // of its first text
	// loaded is when that text began. The group had passed the row times after from, and up to reached.
	loaded, from, reached int64
}

// findNewcomers also finds the rules that have moved in, which linkMoves takes out again.
func (g *Group) findNewcomers() {
	texts, reached := g.textsSince(0), int64(0)
	for i, before := range g.past {
		text := texts[i+1]
		reached = max(reached, before.lastRow())
		from := text.began() - text.offset()
		if from >= reached || text.skipped {
			continue
		}
		keys, replaced := map[string]bool{}, map[string]bool{} // of the rules that have had those rows
		for _, earlier := range texts[g.placeOf(from+1) : i+1] {
			for _, r := range earlier.Rules {
				keys[r.key] = true
				replaced[r.Name] = replaced[r.Name] || text.rule(r.key) == nil || text.rule(r.key).Expr != r.Expr
			}
		}
		for _, r := range text.Rules {
			if keys[r.key] || replaced[r.Name] {
				continue
			}
			if g.newcomers == nil {
				g.newcomers = map[string]newcomer{}
			}
			g.newcomers[r.key] = newcomer{place: i + 1, loaded: text.began(), from: from, reached: reached}
		}
	}
}

// hadPassed reports whether the group had passed a row time of a rule's before that came.
func (g *Group) hadPassed(key string, row int64) bool {
	return g.newcomers[key].from < row && row <= g.newcomers[key].reached
}

// seenBy returns the group without the texts from before a newcomer.
func (g *Group) seenBy(key string) *Group {
	n, isNew := g.newcomers[key]
	if !isNew {
		return g
	}
	c := *g
	c.past = g.past[n.place:]
	c.newcomers = nil
	return &c
}

// textFor is textAt for one rule.
func (g *Group) textFor(key string, row int64) *Group {
	if g.hadPassed(key, row) {
		return g.textsSince(0)[g.newcomers[key].place+g.seenBy(key).placeOf(row)]
	}
	return g.textAt(row)
}

// isOwedBy reports whether a rule owes an evaluation that is due by some time.
func (g *Group) isOwedBy(key string, owed, now int64) bool {
	return owed != 0 && (!g.hadPassed(key, owed) || owed+g.textFor(key, owed).offset() <= now)
}

// firstOf returns the first row time of a newcomer that a group's state does not show yet, or 0.
func (g *Group) firstOf(key string, known *progress) int64 {
	n := g.newcomers[key]
	wentOn := known.at > n.reached && (known.text >= n.loaded || known.text == 0)
	if n.loaded <= known.admitted || wentOn || slices.Contains(known.rules, key) {
		return 0
	}
	if first := g.nextOf(key, n.from); first <= n.reached {
		return first
	}
	return 0
}

// admitNewcomers has them owe their first evaluations, once the group has made all of its own up to the pause.
func (p *pass) admitNewcomers() {
	g, admitted := p.latest, p.state.Admitted
	for key, n := range g.newcomers {
		if first := g.firstOf(key, p.before); first != 0 && n.loaded > admitted && g.next(p.state.At) > n.reached {
			p.state.Rules[key] = Result{Owed: first}
			p.state.Admitted = max(p.state.Admitted, n.loaded)
			p.changed = true
		} else if result := p.state.Rules[key]; result.Last != 0 && g.hadPassed(key, result.Owed) { // an edit may have added a row time
			result.Owed = min(result.Owed, g.nextOf(key, result.Last))
			p.state.Rules[key] = result
		}
	}
}

// isAhead reports whether a newcomer has begun, though its group has yet to evaluate a row time from before it came, as a seam may be.
func (p *pass) isAhead(key string, row int64) bool {
	return p.latest.hadPassed(key, row) && p.latest.newcomers[key].loaded <= p.state.Admitted
}
