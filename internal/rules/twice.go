package rules

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
)

// A group's earlier states say what it has fired, and so what must not page twice. The present waits for
// them only for searchTimeout, and a late alert is put off if that is not enough. It is better to page twice
// than not at all, so after maxPutOff any state that cannot be read is passed over.
const (
	searchTimeout = time.Second
	maxPutOff     = 10 * time.Minute
)

var errPutOff = deferred{refusal.Busy.Errorf("the states that say whether its late alerts have fired could not be read")}

// eachState visits the states of some times, the oldest first, and reports whether it could read them all.
func (s store) eachState(ctx context.Context, g *Group, times []int64, visit func(*state)) (complete bool) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	slices.Sort(times)
	complete = true
	for _, at := range slices.Compact(times) {
		if ctx.Err() != nil {
			return false
		}
		found, err := s.stateAt(ctx, g, at)
		if found != nil {
			visit(found)
		}
		complete = complete && err == nil
	}
	return complete
}

// firedLate returns, by the hash of their labels, the alerts that looking back has fired since the state of some
// news was made. It goes only by the news that has been heard, whose alerts are sure to be sent.
func (s store) firedLate(ctx context.Context, g *Group, all []news, heard map[uint64]int64, since news) (fired map[uint64]bool, complete bool) {
	var times []int64
	started := map[int64]bool{}
	for _, n := range all {
		if _, known := heard[n.id]; known && n.firedAt > since.stateAt {
			times = append(times, n.stateAt)
			started[n.firedAt] = true
		}
	}
	fired = map[uint64]bool{}
	complete = s.eachState(ctx, g, times, func(found *state) {
		for _, a := range found.episodes() {
			if a.Late && started[a.FiredAt] {
				fired[a.Labels.Hash()] = true
			}
		}
	})
	return fired, complete
}

// without returns a state without the alerts that have some labels.
func (s *state) without(hashes map[uint64]bool) *state {
	if len(hashes) == 0 {
		return s
	}
	among := func(a Alert) bool { return hashes[a.Labels.Hash()] }
	c := s.clone()
	for key, result := range c.Rules {
		result.Alerts = slices.DeleteFunc(result.Alerts, among)
		c.Rules[key] = result
	}
	c.Resolved = slices.DeleteFunc(c.Resolved, among)
	return c
}

// addFiredInStates adds, to what ALERTS shows, until when the group's states show alerts to have fired.
// It reads the first since some time, and the later ones that start alerts.
func (p *pass) addFiredInStates(ctx context.Context, fired map[uint64]int64, from int64) (complete bool) {
	g := p.group
	var times []int64
	search := logql.Search{Start: time.UnixMilli(from).UnixNano(), End: time.UnixMilli(p.until).UnixNano(), Limit: 1}
	first, firstErr := p.lines(ctx, selectorOf(g, stateStream(g)), search)
	for _, line := range first {
		times = append(times, time.Unix(0, line.Time).UnixMilli())
	}
	all, newsErr := p.newsSince(ctx, g, time.UnixMilli(from))
	for _, n := range all {
		times = append(times, n.stateAt)
	}
	complete = p.eachState(ctx, g, times, func(found *state) {
		for _, a := range found.episodes() {
			last := found.evaluated()
			if a.ResolvedAt != 0 {
				last = max(a.ResolvedAt-g.Interval.Milliseconds(), a.FiredAt)
			}
			hash := shownHash(a.Labels)
			fired[hash] = max(fired[hash], last)
		}
	})
	return complete && firstErr == nil && newsErr == nil
}

// withoutContinued drops the spells that began before a replay's first evaluation, and have had no break since their alerts
// last fired. It finds that out with a replay from then on, and drops none if that cannot be made.
func (p *pass) withoutContinued(ctx context.Context, r *Rule, c replay, spells []spell, first, last int64, held *loan) []spell {
	g := p.group
	start := c.time(g, first)
	mayContinue := func(s spell) bool { return s.since+sameAlertWithin.Milliseconds() <= start }
	if first == 0 || !slices.ContainsFunc(spells, mayContinue) {
		return spells
	}
	ctx, cancel := context.WithTimeout(ctx, p.replayTime/2)
	defer cancel()
	fired, _ := p.lastFired(ctx, r, spells, max(start-maxReplayLag.Milliseconds(), c.From-1), start)
	var earliest int64
	for _, s := range spells {
		if mayContinue(s) {
			earliest = earlier(earliest, s.lastFired(fired))
		}
	}
	if earliest == 0 {
		return spells
	}
	pending := r.pendingFor(g)
	got, err := p.answerAgain(ctx, g, r, c.time(g, max(c.intervalsTo(g, earliest)-pending, 0)), c.time(g, last), held)
	if err != nil {
		return spells
	}
	whole, _ := p.spellsIn(ctx, r, got, pending, nil)
	continued := map[uint64]bool{}
	for _, s := range whole {
		continued[s.whole.Labels.Hash()] = s.lastFired(fired) >= s.since
	}
	return slices.DeleteFunc(spells, func(s spell) bool { return continued[s.whole.Labels.Hash()] })
}

// putsOff notes how a search for a rule's replay has ended, and reports whether its late alerts should wait for another.
func (c *pace) putsOff(complete bool) bool {
	if complete {
		c.putOffSince = time.Time{}
		return false
	}
	if c.putOffSince.IsZero() {
		c.putOffSince = time.Now()
	}
	return time.Since(c.putOffSince) < maxPutOff
}

// putsOffNews notes that a search for some news has failed, and reports whether that should wait for another.
func (s *state) putsOffNews(g *Group) bool {
	s.PutOffAt = cmp.Or(s.PutOffAt, time.Now().UnixMilli())
	return !g.deleted && time.Since(time.UnixMilli(s.PutOffAt)) < maxPutOff
}
