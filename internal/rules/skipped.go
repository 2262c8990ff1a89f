package rules

import "slices"

// When a group's query_offset is lowered, its evaluations jump over the rows of that much time. So its alerting rules' replays begin
// that much earlier, and the first round makes the skipped evaluations at once. Those that it cannot make are counted as missed.

// beginReplay returns the replay that follows the one of a rule's result. That may have skipped evaluations of its own left to make.
func (p *pass) beginReplay(r *Rule, result Result, at int64) replay {
	g, old := p.group, result.Replay
	c := replay{From: at}
	if old.Missed.Skipped {
		c.Missed = old.Missed
	}
	before, last := p.lastText(r, old, at)
	if before == nil || before.deleted {
		return c
	}
	was := before.rule(r.key)
	goesOn := old.From != 0 && was != nil && was.Expr == r.Expr && !p.edition.lostSince(old.Edition)
	interval := g.Interval.Milliseconds()
	skipped := (before.QueryOffset - g.QueryOffset).Milliseconds()
	if unmade := old.Next[0] < old.Skipped; unmade && goesOn {
		skipped += at - old.time(before, old.Next[0])
	} else if unmade {
		p.missSkipped(before, &old, old.Skipped, at)
		c.Missed = old.Missed
	}
	if skipped <= 0 {
		return c
	}
	possible := (at - p.latest.firstEvaluation(g, r.since)) / interval
	if possible <= 0 {
		return c
	}
	count := min((skipped+interval-1)/interval, possible)
	var made int64 // those before them tell which alerts were pending, and which had fired
	if goesOn {
		made = min(r.pendingFor(g)+1, (last-old.From)/interval+1, possible-count)
	}
	c.Skipped = made + count
	c.From = at - c.Skipped*interval
	c.Next = [len(replayAges)]int64(slices.Repeat([]int64{made}, len(replayAges)))
	return c
}

// firstEvaluation returns the time at which one of a group's texts would read the first rows of a rule that was loaded at some time.
// Replays go back no further, neither for an alerting rule nor for its sources.
func (g *Group) firstEvaluation(text *Group, since int64) int64 {
	loaded := max(text.created, since)
	offset := max(g.textAt(loaded).QueryOffset, g.textAt(loaded+1).QueryOffset) // on either side of the edit that brought it
	lowered := max(offset-text.QueryOffset, 0)
	return text.id.after(loaded-lowered.Milliseconds(), text.Interval)
}

// mayHaveSkipped reports whether some time is in or near one that a source's lower query_offset has skipped.
// A series that has ended in that is marked stale only after it.
func (s source) mayHaveSkipped(t int64) bool {
	g := s.group
	return slices.ContainsFunc(g.past, func(text *Group) bool {
		from := text.until - (text.QueryOffset + text.Interval).Milliseconds()
		to := text.until + (g.Interval + lookback - g.QueryOffset).Milliseconds()
		return text.QueryOffset > g.QueryOffset && from <= t && t <= to
	})
}

// lastText returns the text and the time of a rule's last evaluation, or its group's if its labels are new. The text is nil if the rule is new.
// The time alone does not tell the text, since a node goes on with the earlier one until it hears of an edit.
func (p *pass) lastText(r *Rule, old replay, at int64) (text *Group, last int64) {
	last = p.lastEvaluation(r.key, at)
	if last == at {
		last = min(p.state.evaluated(), p.group.edited)
	}
	if last <= r.since {
		return nil, 0
	}
	for _, text := range slices.Backward(p.latest.textsSince(0)) {
		if was := text.rule(r.key); was != nil && text.edited <= p.group.edited && text.queryHash(was) == old.Query {
			return text, last
		}
	}
	return p.latest.textAt(last), last
}

// missSkipped counts the skipped evaluations, before the one with some number, that the first round has not made and never will.
func (p *pass) missSkipped(g *Group, c *replay, before, at int64) {
	before = min(before, c.Skipped)
	if c.Next[0] >= before {
		return
	}
	p.missed += before - c.Next[0]
	missed := missedAlert{From: c.time(g, c.Next[0]), To: c.time(g, before-1), At: at, Skipped: true}
	if c.Missed.Skipped && c.Missed.From >= c.From {
		missed.From = min(missed.From, c.Missed.From)
	}
	c.Missed = missed
	c.Next[0] = before
}

// missPending takes note that the first round cannot make its next evaluations, if an alert of those may have been pending in skipped ones.
func (p *pass) missPending(r *Rule, c *replay, at int64) {
	g := p.group
	first := c.Next[0] - r.pendingFor(g)
	follows := c.Skipped > 0 && first < c.Skipped && c.Skipped <= c.Next[0]
	shown := c.Missed.At >= c.time(g, c.Skipped)
	if follows && !shown {
		p.missed++
		c.Missed = missedAlert{From: c.time(g, max(first, 0)), To: c.time(g, c.Skipped-1), At: at, Skipped: true}
	}
}
