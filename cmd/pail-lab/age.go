package main

import (
	"errors"
	"time"

	"pail/lab/bench"
)

// scenarioAge is a scenario's --age unless it is given.
const scenarioAge = 70 * time.Minute

// ageFlags say what past is loaded before a benchmark.
type ageFlags struct {
	// Age measures a store whose caches are full and whose blocks merge, where a new one flatters every figure. It is off, but for
	// scenarios, because it is slow: 60 minutes at scale 0.1 took 23, and 90 GB. Set it for figures of queries and memory. See
	// journal/ageing.md.
	Age        *time.Duration `help:"First load at least this much of the fleet's past, much faster than real time. With --start, exactly this much. A scenario has 70m by default." placeholder:"DURATION"`
	AgeSignals []string       `help:"Give only these a past." enum:"metrics,logs,traces" default:"metrics,logs,traces"`
	// History and RushOnly let many runs on existing nodes share one past. They are off because a single run needs neither. Set
	// History for a series of runs, and RushOnly for the one that ages the store. The time saved was not measured. See
	// journal/scenarios.md.
	History  string `help:"Note in this file what has been written to existing nodes. If it exists, carry on its fleet, whatever --scale, --seed and --age say." placeholder:"FILE"`
	RushOnly bool   `help:"Only load the past and write the --history, so that the nodes can be restarted."`
}

// fresh returns how much past to load, if there is no history to carry on.
func (f ageFlags) fresh(scenario bool) time.Duration {
	switch {
	case f.Age != nil:
		return f.Age.Truncate(time.Second)
	case scenario:
		return scenarioAge
	}
	return 0
}

// load gives the run a history, and takes the fleet from it if it has begun.
func (f ageFlags) load(config *bench.Config, saved *bench.History) (err error) {
	if saved != nil {
		config.History = saved
		config.Fleet = saved.Fleet
		return nil
	}
	config.History = new(bench.History)
	if f.RushOnly && (f.History == "" || f.Age == nil) {
		return errors.New("--rush-only needs --age and --history")
	}
	if f.History == "" {
		return nil
	}
	if len(config.Ingesters) == 0 {
		return errors.New("--history needs existing nodes")
	}
	config.History, err = bench.LoadHistory(f.History, config.Part, config.Parts)
	if config.History.Begun() {
		config.Fleet = config.History.Fleet
	}
	return err
}

func (f ageFlags) save(config bench.Config) error {
	if f.History == "" || !config.History.Begun() {
		return nil
	}
	return config.History.Save(f.History, config.Part, config.Parts)
}

// apply moves the fleet's start into the past. If exact, the load is still to begin at the old start.
func (f ageFlags) apply(config *bench.Config, age time.Duration, exact bool, profile string) {
	config.Age = bench.Ageing{Exact: exact, Profile: profile}
	if config.History.Begun() {
		if exact {
			config.Age.Least = config.Fleet.Start.Sub(config.History.Fleet.Start)
		}
		return
	}
	if age == 0 {
		return
	}
	config.Age.Least = age
	config.Age.Settle = min(bench.SettleFor, age/2)
	config.Age.Signals = signalsNamed(f.AgeSignals)
	if !exact && !f.RushOnly {
		// The store also grows older while it is loaded, which takes about this long at best.
		const bestSpeed = 20
		age -= config.Age.Settle + age/bestSpeed
	}
	config.Fleet.Start = config.Fleet.Start.Add(-age).Truncate(time.Second)
}
