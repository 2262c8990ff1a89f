package rules

import (
	"context"
	"slices"
	"time"

	"pail/internal/logs/logql"
)

// A group's earlier states say what it has fired, and so what must not page twice. It is better
// to page twice than not at all, so they are read for a moment, and any that cannot be is passed over.
const searchTimeout = time.Second

// eachState visits the states of some times, the oldest first.
func (s store) eachState(ctx context.Context, g *Group, times []int64, visit func(*state)) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	slices.Sort(times)
	for _, at := range slices.Compact(times) {
		if found, _ := s.stateAt(ctx, g, at); found != nil {
			visit(found)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// firedLate returns, by the hash of their labels, the alerts that looking back has fired since the state of some
// news was made. It goes only by the news that has been heard, whose alerts are sure to be sent.
func (s store) firedLate(ctx context.Context, g *Group, all []news, heard map[uint64]int64, since news) map[uint64]bool {
	var times []int64
	started := map[int64]bool{}
	for _, n := range all {
		if _, known := heard[n.id]; known && n.firedAt > since.stateAt {
			times = append(times, n.stateAt)
			started[n.firedAt] = true
		}
	}
	fired := map[uint64]bool{}
	s.eachState(ctx, g, times, func(found *state) {
		for _, a := range found.episodes() {
			if a.Late && started[a.FiredAt] {
				fired[a.Labels.Hash()] = true
			}
		}
	})
	return fired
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
func (p *pass) addFiredInStates(ctx context.Context, fired map[uint64]int64, from int64) {
	g := p.group
	var times []int64
	search := logql.Search{Start: time.UnixMilli(from).UnixNano(), End: time.UnixMilli(p.until).UnixNano(), Limit: 1}
	first, _ := p.lines(ctx, selectorOf(g, stateStream(g)), search)
	for _, line := range first {
		times = append(times, time.Unix(0, line.Time).UnixMilli())
	}
	all, _ := p.newsSince(ctx, g, time.UnixMilli(from))
	for _, n := range all {
		times = append(times, n.stateAt)
	}
	p.eachState(ctx, g, times, func(found *state) {
		for _, a := range found.episodes() {
			last := found.evaluated()
			if a.ResolvedAt != 0 {
				last = max(a.ResolvedAt-g.Interval.Milliseconds(), a.FiredAt)
			}
			hash := shownHash(a.Labels)
			fired[hash] = max(fired[hash], last)
		}
	})
}
