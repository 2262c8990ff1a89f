package bench

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Event is what happens in a scenario. lab/bench/README.md describes each.
type Event string

// The events.
const (
	Incident Event = "incident"
	Backfill Event = "backfill"
	Zone     Event = "zone"
	Third    Event = "third"
	Queriers Event = "queriers"
	Overload Event = "overload"
	// Hot is a hot service with one slow owner. It needs a fleet and nodes of its own, so it is not among the Events.
	Hot Event = "hot"
	// Capacity is the first half of Overload: the search for the highest load.
	Capacity Event = "capacity"
	// Day is one long run with several Episodes, for a cluster that is too dear to age and audit for each.
	Day Event = "day"
)

// Events lists the six scenarios. Those that leave more data in the store come last.
var Events = []Event{Incident, Zone, Third, Queriers, Backfill, Overload}

func (e Event) kills() bool { return e == Zone || e == Third || e.killsQueriers() }

// Scenario is a steady minute of the fleet's load, and then an event.
type Scenario struct {
	Event Event
	// Minute is the number of seconds in each of its minutes. Only tests and quick tries have fewer than 60.
	Minute int
	// Wait is added to a run whose nodes are killed from outside, so that this may happen later.
	Wait time.Duration
	// Away, unless it is zero, is how long an Outage lasts.
	Away time.Duration
	// Capacity is the multiple of the fleet's load that Overload doubles. If it is zero, it is searched for first.
	Capacity float64
	// A Day lasts for Seconds, and is steady until the first of its Episodes.
	Seconds  int
	Episodes []Episode
	// Cores, if not empty, are dealt to the launched nodes and the lab's own processes.
	Cores []int

	// Caveats and Failures are what is known against the run before it begins.
	Caveats, Failures []string
	// QueryCores is how many the query nodes were confined to.
	QueryCores int
}

// leadIn is how many seconds before an event the operations that it can delay are due.
const leadIn = 1

// window is the number of seconds over which each p99 after the event is taken.
func (s *Scenario) window() int { return max(1, s.Minute/6) }

// eventAt is the second at which the event is to begin.
func (s *Scenario) eventAt() int { return s.Minute + leadIn }

// lasts is for how many seconds an event's load goes on, or its nodes stay away.
func (s *Scenario) lasts() int {
	switch s.Event {
	case Incident, Backfill, Day:
		return s.Minute * 3 / 2
	case Queriers:
		return 0
	case Hot: // until the rules' windows have filled
		return s.Minute * 9 / 2
	case Outage:
		return s.outageLasts()
	}
	return s.Minute
}

// aftermath is the least number of seconds that are measured after that.
func (s *Scenario) aftermath() int {
	switch s.Event {
	case Incident, Backfill:
		return s.Minute / 2
	case Queriers:
		return s.Minute * 3 / 2
	case Hot:
		return 0
	case Outage:
		return s.Minute * minutesAfterOutage
	}
	return s.Minute
}

func (s *Scenario) duration() time.Duration {
	if s.Event == Day {
		return seconds(s.Seconds)
	}
	if s.Event == Capacity {
		return seconds(maxSteps*s.step() + 2)
	}
	d := seconds(s.Minute + s.lasts() + s.aftermath() + leadIn)
	if s.Event.kills() {
		d += seconds(s.Minute/2) + s.Wait
	}
	return d
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

// RunScenario runs a scenario in place of the Config's Duration and faults. It ages the store first, or carries on its History.
func RunScenario(ctx context.Context, c Config, s Scenario) (*Report, error) {
	if len(c.Peers) > 0 || c.hasFaults() {
		return nil, errors.New("a scenario goes with no peers and no other faults")
	}
	if s.Event.kills() && (c.Zones < 2 || min(len(c.Ingesters), len(c.Queriers)) < c.Zones) {
		return nil, fmt.Errorf("%s needs several zones, with an ingester and a query node in each", s.Event)
	}
	if s.Event == Hot && (c.Cluster == nil || len(s.Cores) == 0) {
		return nil, errors.New("hot rations the CPU of the query nodes, so the benchmark must launch them")
	}
	if err := s.validateDay(); err != nil {
		return nil, err
	}
	if c.History == nil {
		c.History = new(History)
	}
	if err := s.confine(ctx, c); err != nil {
		return nil, err
	}
	var search *Report
	if s.Event == Overload && s.Capacity > 0 {
		s.Caveats = append(s.Caveats, "the capacity was given, not searched for in this run")
	} else if s.Event == Overload {
		if c.Parts > 1 || c.Age.Exact {
			return nil, errors.New("with a fixed start, run the scenario capacity first, and give its result to overload")
		}
		var err error
		search, err = s.as(Capacity).run(ctx, c)
		if err != nil {
			return nil, err
		}
		if search.Scenario.Overload.Capacity == 0 || search.Violations > 0 || search.Crashes > 0 || ctx.Err() != nil {
			search.Scenario.Name = Overload
			search.Scenario.fail("the overload was not offered")
			return search, nil
		}
		s.Capacity = search.Scenario.Overload.Capacity
		s.Failures = append(s.Failures, search.Scenario.Failures...)
	}
	report, err := s.run(ctx, c)
	if err == nil && search != nil {
		report.Scenario.Overload.Steps = search.Scenario.Overload.Steps
	}
	return report, err
}

func (s Scenario) as(e Event) Scenario {
	s.Event = e
	return s
}

func (s Scenario) run(ctx context.Context, c Config) (*Report, error) {
	c.scenario = &s
	c.Duration = s.duration()
	return Run(ctx, c)
}

// startScenario starts all that a scenario adds to the load, which ends with ctx. The search for the capacity ends it by halt.
func (r *run) startScenario(ctx, inFlight context.Context, halt func()) {
	s := r.scenario
	switch s.Event {
	case Capacity:
		r.background.Go(func() { r.sendSurplus(ctx, inFlight) })
		r.background.Go(func() { r.haltPastCapacity(ctx, halt) })
	case Overload:
		r.background.Go(func() { r.sendSurplus(ctx, inFlight) })
	}
	r.background.Go(func() { r.countRefusals(ctx) })
	if r.Part > 0 {
		return
	}
	if s.Event != Capacity && s.Event != Day {
		r.say("scenario %s: the event is due at %s (%d)", s.Event, r.eventBegins().Format(time.TimeOnly), r.eventBegins().Round(time.Second).Unix())
	}
	r.background.Go(func() { r.watchDeaths(ctx) })
	switch {
	case len(s.incidents()) > 0:
		r.background.Go(func() { r.investigate(ctx, inFlight) })
	case s.Event == Hot:
		r.background.Go(func() { r.slowAnOwner(ctx) })
	case s.Event == Backfill:
		r.background.Go(func() { r.backfill(ctx) })
	case s.Event.kills() && r.Cluster != nil:
		r.background.Go(func() { r.killVictims(ctx) })
	}
}

func (r *run) eventBegins() time.Time { return r.opens.Add(seconds(r.scenario.eventAt())) }
func (r *run) eventEnds() time.Time   { return r.eventBegins().Add(seconds(r.scenario.lasts())) }
