package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
)

const (
	// overdueAfter is how late a group's evaluation may be before its rules show as failing.
	overdueAfter  = 30 * time.Second
	lookupsAtOnce = 16
)

// Status is a group, and its last committed evaluation.
type Status struct {
	*Group
	Evaluated time.Time // zero if never
	Results   []Result  // one for each rule; Micros is negative if it has not been evaluated
}

// Bytes returns about how much memory the results take.
func (s Status) Bytes() (bytes int64) {
	const resultBytes = 128
	for _, result := range s.Results {
		bytes += int64(resultBytes + len(result.Error) + alertBytes(result.Alerts))
	}
	return bytes
}

// listsAtOnce bounds a tenant's lists that read states. Each makes many reads, and finds in the cache what those before it read.
const listsAtOnce = 4

// shownStates keeps the states that Status has read, of which those of a group that only records are the latest until that is next due.
type shownStates struct {
	mu       sync.Mutex
	byTenant map[string]map[groupKey]shownState
	listing  round.Locks
}

type shownState struct {
	*state
	readAt int64
}

// Status returns those of a tenant's groups that pass a test, which it makes once for each, in order.
// It reads what is committed, so every node gives the same answer, whoever evaluates them.
func (r *Ruler) Status(ctx context.Context, tenant string, wanted func(*Group) bool) ([]Status, error) {
	reader := store{showing{r.store.Backend, tenant}}
	var caughtUp round.Group
	caughtUp.Go(func() error { return reader.catchUp(ctx) })
	shelf, err := r.Library.Shelf(ctx, tenant)
	if err != nil || len(shelf.Files) == 0 {
		return nil, err
	} else if err := caughtUp.Wait(); err != nil {
		return nil, err
	}
	release, err := r.shown.listing.Take(ctx, tenant, listsAtOnce)
	if err != nil {
		return nil, fmt.Errorf("wait for the tenant's other lists of rules: %w", err)
	}
	defer release()
	groups, now, latest := shelf.Groups(), time.Now(), r.latestNow()
	states, edited := r.shown.get(tenant, groups), shelf.lastEdit()
	var chosen []int
	var stale []*sought
	for i, g := range groups {
		if !wanted(g) {
			continue
		}
		chosen = append(chosen, i)
		if mayHaveChanged(g, states[i], edited, latest) {
			stale = append(stale, &sought{Group: g, known: states[i].state, place: i})
		}
	}
	if err := reader.latestOfMany(ctx, stale); err != nil {
		return nil, fmt.Errorf("read the rules' state: %w", err)
	}
	for _, g := range stale {
		found := g.known
		r.destinationAfter(tenant, found.Destination)
		states[g.place] = shownState{&state{At: found.At, Evaluated: found.Evaluated, Stamp: found.Stamp, Rules: found.Rules, WrittenOff: found.WrittenOff}, now.UnixMilli()}
	}
	r.shown.put(tenant, groups, states)
	all := make([]Status, len(chosen))
	for i, place := range chosen {
		all[i] = statusOf(groups[place], states[place].state, now)
	}
	return all, nil
}

// mayHaveChanged reports whether a group may have committed since a state was read.
func mayHaveChanged(g *Group, s shownState, edited int64, now time.Time) bool {
	// A node goes on with a group's old times until it has read an edit, and any edit may give the group another's alerts.
	retimed := s.readAt < edited+overdueAfter.Milliseconds()
	alerts := slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.Alerting }) // replays and receipts are committed at any time
	return retimed || alerts || s.firstOwed() != 0 || g.next(s.At) <= g.dueBy(now.UnixMilli())
}

// lastEdit returns when any of the shelf's groups was last changed or deleted.
func (s *Shelf) lastEdit() (at int64) {
	for _, g := range slices.Concat(s.deleted, s.Groups()) {
		at = max(at, g.changed, g.edited)
	}
	return at
}

func statusOf(g *Group, s *state, now time.Time) Status {
	status := Status{Group: g, Results: make([]Result, 0, len(g.Rules))}
	if s.At != 0 {
		status.Evaluated = time.UnixMilli(s.Evaluated).UTC()
	}
	due := time.UnixMilli(g.timeOf(g.next(s.At))).UTC()
	for _, rule := range g.Rules {
		result, evaluated := s.Rules[rule.key]
		if !evaluated {
			result.Micros = -1
		}
		if rule.broken != nil {
			result.Error = rule.broken.Error()
		} else if now.Sub(due) > overdueAfter {
			result.Error = fmt.Sprintf("the evaluation that was due at %s has not been committed: see that a query node is running, and its log", due.Format(time.RFC3339))
		} else if status.Evaluated.Sub(now) > overdueAfter {
			result.Error = "the last evaluation is in the future, and none is made until then: set the nodes' clocks right"
		} else if result.Error == "" {
			result.Error = cmp.Or(result.Rejection.errorAt(now), s.blindness(rule, now))
		}
		status.Results = append(status.Results, result)
	}
	return status
}

func (c *shownStates) get(tenant string, groups []*Group) []shownState {
	c.mu.Lock()
	defer c.mu.Unlock()
	states := make([]shownState, len(groups))
	for i, g := range groups {
		if states[i] = c.byTenant[tenant][g.key]; states[i].state == nil || states[i].Stamp < g.created {
			states[i] = shownState{state: &state{}}
		}
	}
	return states
}

func (c *shownStates) put(tenant string, groups []*Group, states []shownState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byTenant == nil {
		c.byTenant = map[string]map[groupKey]shownState{}
	}
	c.byTenant[tenant] = make(map[groupKey]shownState, len(groups))
	for i, g := range groups {
		c.byTenant[tenant][g.key] = states[i]
	}
}
