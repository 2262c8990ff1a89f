package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/logs/logql"
)

const (
	// maxInFlight is how long a commit may take to land, and its news still be heard by the next pass.
	maxInFlight = 15 * time.Minute
	// Older news is read once in reviewEvery, as far back as maxBehind, or as the latest maxOldNews go.
	reviewEvery   = 2 * time.Minute
	maxOldNews    = 256
	reviewTimeout = 3 * time.Second
)

// news says that a committed state has alerts which began to fire at one time.
//
// Nothing stops two nodes from evaluating a group at once, and a state that is
// not the latest is never restored. So each commit that starts an alert has a line
// of news, stamped as it is sent, and every pass begins by adopting the alerts
// of the news that its state has not heard. A group with no new alert has no news to read.
type news struct {
	// id is the same for all nodes that start the same alerts at the same time.
	id uint64
	// In Unix milliseconds: when the alerts fired, the time of their state, and when that was sent.
	firedAt, stateAt, stamp int64
}

const newsLine = "%x %d %d"

func newsStream(g *Group) string { return stateStream(g) + "-news" }

// announce returns the news of the episodes that s has and before has not, and marks it as heard.
func (s *state) announce(before *state, now time.Time) (all []news) {
	known, ids := map[episode]bool{}, map[int64]uint64{}
	for _, a := range before.episodes() {
		known[a.episode()] = true
	}
	for _, a := range s.episodes() {
		if e := a.episode(); !known[e] {
			ids[e.firedAt] += e.labels
		}
	}
	for firedAt, sum := range ids {
		n := news{sum + uint64(firedAt), firedAt, s.At, now.UnixMilli()}
		all, s.Heard[n.id] = append(all, n), n.stamp
	}
	return all
}

// adopt takes from another state the alerts that began to fire at one time, unless s has seen them end.
func (s *state) adopt(o *state, firedAt int64) {
	ended := map[episode]bool{}
	for _, a := range s.Resolved {
		ended[a.episode()] = true
	}
	other := func(a Alert) bool { return a.FiredAt != firedAt || ended[a.episode()] }
	for key, theirs := range o.Rules {
		if alerts := slices.DeleteFunc(slices.Clone(theirs.Alerts), other); len(alerts) > 0 {
			for i := range alerts {
				alerts[i].Carried -= max(s.At-o.At, 0)
			}
			ours := s.Rules[key]
			ours.Alerts = joinAlerts(ours.Alerts, alerts)
			ours.Recheck = ours.Recheck.join(theirs.Recheck)
			s.Rules[key] = ours
		}
	}
	s.Resolved = append(s.Resolved, slices.DeleteFunc(slices.Clone(o.Resolved), other)...)
	s.dropSuperseded()
}

// listen returns known with the alerts of all the news that it has not heard.
// The store must have caught up at the time caughtUp.
func (s store) listen(ctx context.Context, g *Group, known *state, caughtUp time.Time) (*state, error) {
	next := known.clone()
	next.HeardFrom = max(known.heardFrom(), g.created)
	if _, err := s.hear(ctx, g, next, max(known.ListenedAt, g.created)-maxInFlight.Milliseconds()); err != nil {
		return nil, err
	}
	if caughtUp.UnixMilli()-known.ReviewedAt >= reviewEvery.Milliseconds() || g.deleted && next.PutOffAt != 0 {
		ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
		defer cancel()
		complete, _ := s.hear(ctx, g, next, next.HeardFrom) // the present must not wait for old blocks, and the next review tries again
		if complete {
			next.PutOffAt = 0
		}
		next.ReviewedAt = caughtUp.UnixMilli()
	}
	next.ListenedAt = max(next.ListenedAt, caughtUp.UnixMilli())
	next.forgetOldNews()
	return next, nil
}

// hear gives a state the alerts of the news since some stamp that it has not heard, and reports whether it has put none off.
func (s store) hear(ctx context.Context, g *Group, next *state, since int64) (complete bool, err error) {
	all, err := s.newsSince(ctx, g, time.UnixMilli(since))
	if err != nil {
		return false, err
	}
	told := &state{}
	for _, n := range all {
		if _, heard := next.Heard[n.id]; !heard {
			if told.At != n.stateAt {
				if told, err = s.stateAt(ctx, g, n.stateAt); err != nil {
					return false, err
				}
				told = cmp.Or(told, &state{At: n.stateAt})
			}
			fired, searched := s.firedLate(ctx, g, all, next.Heard, n)
			if !searched && next.putsOffNews(g) {
				return false, nil // the rest is older, and would wait for the same states
			}
			next.adopt(told.without(fired), n.firedAt)
		}
		next.Heard[n.id] = max(next.Heard[n.id], n.stamp)
	}
	return true, nil
}

// heardFrom returns the stamp from which Heard is complete, also for a state that does not say.
func (s *state) heardFrom() int64 {
	return cmp.Or(s.HeardFrom, s.ListenedAt-maxInFlight.Milliseconds())
}

func (s *state) forgetOldNews() {
	if s.ListenedAt-s.PutOffAt < 2*maxPutOff.Milliseconds() { // a review must still find what was put off
		return
	}
	from := s.ListenedAt - maxBehind.Milliseconds()
	if len(s.Heard) > maxOldNews {
		stamps := slices.Sorted(maps.Values(s.Heard))
		from = max(from, min(stamps[len(stamps)-maxOldNews], s.ListenedAt-maxInFlight.Milliseconds()))
	}
	s.HeardFrom = max(s.HeardFrom, from)
	maps.DeleteFunc(s.Heard, func(_ uint64, stamp int64) bool { return stamp < s.HeardFrom })
}

func (s store) newsSince(ctx context.Context, g *Group, since time.Time) ([]news, error) {
	start := max(since.UnixNano(), time.UnixMilli(g.created).UnixNano())
	entries, err := s.lines(ctx, selectorOf(g, newsStream(g)), logql.Search{Start: start, End: math.MaxInt64 / 2, Limit: logql.MaxEntries, Backward: true})
	if err != nil {
		return nil, err
	}
	all := make([]news, len(entries))
	for i, e := range entries {
		n := &all[i]
		n.stamp = time.Unix(0, e.Time).UnixMilli()
		if _, err := fmt.Sscanf(e.Line, newsLine, &n.id, &n.firedAt, &n.stateAt); err != nil {
			return nil, fmt.Errorf("read a rule group's news %q: %w", e.Line, err)
		}
	}
	return all, nil
}
