package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/lab/bench"
	"pail/lab/launch"
)

// scenarioFlags choose what happens after a steady minute.
type scenarioFlags struct {
	// Scenario gives a verdict on whether an incident reaches the main job. It is off because it first ages a store by 70 minutes.
	// Set it after a change to recovery or overload. The gain was not measured. See journal/scenarios.md.
	Scenario []bench.Event   `help:"Run these one after another on one aged cluster, with a report each: ${enum}." enum:"incident,backfill,zone,third,queriers,outage,overload,hot,capacity,day,all" placeholder:"NAME"`
	Episodes []bench.Episode `help:"What happens in a day, which lasts --seconds. The faults are yours to make." placeholder:"SECOND=NAME"`
	Capacity float64         `help:"Skip the search of overload, and double this multiple of the fleet's load." placeholder:"X"`
	Away     time.Duration   `help:"How long the query nodes stay away in an outage. By default it is ten minutes."`
	Wait     time.Duration   `help:"Measure this much longer, so that nodes can be killed from outside up to so much later."`
	Minute   int             `help:"How many seconds each of a scenario's minutes has. Fewer are for a quick try." default:"60"`
}

func (f scenarioFlags) any() bool { return len(f.Scenario) > 0 }

// makeHot fills in what the flags leave open. The result fits on four cores.
func (c *benchCommand) makeHot() error {
	c.Scale = cmp.Or(c.Scale, 0.015)
	c.Signals = []string{"metrics"}
	c.Ingesters = cmp.Or(c.Ingesters, c.scaled(120, 3))
	c.Queriers = cmp.Or(c.Queriers, 6)
	c.Uneven.Largest = cmp.Or(c.Uneven.Largest, 0.5)
	c.Age.Age = cmp.Or(c.Age.Age, new(time.Duration))
	c.Warmup = max(c.Warmup, 20*time.Second) // for the first placement
	cores, err := launch.OwnCores()
	if err != nil {
		return err
	}
	// After a restart of the query nodes, the leader would split nothing for two minutes.
	c.Nodes.queryCores, err = bench.QueryCores(cores, c.Scale, c.Queriers)
	return err
}

// runScenarios prints a report for each scenario. One that is not met is no error, but one without a score ends the list.
func (c *benchCommand) runScenarios(ctx context.Context, config bench.Config) error {
	f := c.Scenarios
	events := f.Scenario
	if slices.Contains(events, "all") {
		events = bench.Events
	}
	var cores []int
	if config.Cluster != nil {
		var err error
		cores, err = launch.OwnCores()
		if err != nil {
			return err
		}
	}
	var caveats []string
	if c.Saved.SavedStore != "" {
		caveats = []string{"it began from a saved store, so its data is not new"}
	}
	var unfinished error
	for _, event := range events {
		scenario := bench.Scenario{Event: event, Minute: f.Minute, Wait: f.Wait, Away: f.Away, Capacity: f.Capacity, Cores: cores, Caveats: slices.Clip(caveats)}
		if event == bench.Day {
			scenario.Seconds = c.Seconds
			scenario.Episodes = f.Episodes
		}
		report, err := bench.RunScenario(ctx, config, scenario)
		err = errors.Join(err, c.Age.save(config))
		if report != nil {
			report.Profile = c.Profile
			unfinished = errors.Join(unfinished, printReport(report, c.JSON))
		}
		if err != nil || report.Violations > 0 || report.Crashes > 0 || ctx.Err() != nil {
			return errors.Join(unfinished, err)
		}
		config.Age.Exact = false // --start is that of the first
	}
	return unfinished
}

type victimsCommand struct {
	Scenario   bench.Event `arg:"" enum:"zone,third,queriers,outage" help:"One of ${enum}."`
	IngestURLs []string    `name:"ingest-urls" required:"" help:"The ingesters, as the benchmark is given them."`
	QueryURLs  []string    `name:"query-urls" required:"" help:"The query nodes, likewise."`
	Zones      int         `default:"3" help:"Node i of each role is in zone i modulo this."`
}

func (c *victimsCommand) Run(ctx context.Context) error {
	for _, node := range bench.Victims(ctx, c.Scenario, bench.Nodes(c.IngestURLs, c.QueryURLs, c.Zones)) {
		fmt.Println(node.URL)
	}
	return ctx.Err()
}
