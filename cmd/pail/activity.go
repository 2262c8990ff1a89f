package main

import (
	"context"

	"pail/internal/activity"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
)

// showActivity prints what the running nodes say of all tenants.
func (f *inspectFlags) showActivity(ctx context.Context, ask func(context.Context, activity.Inspector) (printable, error)) error {
	return f.show(ctx, func(ctx context.Context, client *bucket.Client) (printable, error) {
		inspector, err := activity.OfOperator(ctx, client)
		if err != nil {
			return nil, err
		}
		return ask(ctx, inspector)
	})
}

type usageCommand struct {
	inspectFlags
	Month string `placeholder:"YYYY-MM" help:"Show this month of UTC, and not the last 10 to 20 minutes."`
}

func (c *usageCommand) Run(ctx context.Context) error {
	return c.showActivity(ctx, func(ctx context.Context, i activity.Inspector) (printable, error) {
		usage, err := i.Usage(ctx, c.Month)
		return inspect.Usage(usage), err
	})
}

type queriesCommand struct {
	List queriesListCommand `cmd:"" default:"withargs" help:"List the running queries, oldest first."`
	Stop queriesStopCommand `cmd:"" help:"Stop one. Its client gets 400."`
}

type queriesListCommand struct{ inspectFlags }

func (c *queriesListCommand) Run(ctx context.Context) error {
	return c.showActivity(ctx, func(ctx context.Context, i activity.Inspector) (printable, error) {
		running, err := i.Queries(ctx)
		return inspect.Queries(running), err
	})
}

type queriesStopCommand struct {
	inspectFlags
	ID string `arg:"" help:"The query's id."`
}

func (c *queriesStopCommand) Run(ctx context.Context) error {
	return c.showActivity(ctx, func(ctx context.Context, i activity.Inspector) (printable, error) {
		stopped, err := i.Stop(ctx, c.ID)
		return inspect.Queries(stopped), err
	})
}
