package main

import (
	"context"
	"os"
	"strings"
	"time"

	"pail/lab/bench"
)

type demoCommand struct {
	URL      string        `help:"The node to send to." required:""`
	Scale    float64       `help:"The fleet's size. 0.0005 is 15 services on 4 hosts." default:"0.0005"`
	Backfill time.Duration `help:"How much of the past to send first." default:"5m"`
	Duration time.Duration `help:"How long to go on." default:"1h"`
	// Rules gives the page some alerts to show. It is off because it stores rules on the node, and some fire. Turn it on for a
	// node that pages nobody, as `make dev` does. The gain was not measured, and no journal entry covers it.
	Rules bool `help:"Also load a few rules, as the file demo. Some of their alerts will fire."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	return bench.Demo{URL: strings.TrimRight(c.URL, "/"), Scale: c.Scale, Backfill: c.Backfill, Duration: c.Duration, Rules: c.Rules, Progress: os.Stderr}.Run(ctx)
}
