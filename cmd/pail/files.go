package main

import (
	"context"

	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/store/bucket"
)

type filesCommand struct {
	inspectFlags
	Signal string `arg:"" optional:"" enum:"metrics,logs,traces,all" default:"all" help:"Print only the blocks of metrics, logs or traces."`
}

func (c *filesCommand) Run(ctx context.Context) error {
	return c.show(ctx, func(ctx context.Context, client *bucket.Client) (printable, error) {
		return inspect.Files(ctx, client, node.Signals, c.Bucket, c.Signal)
	})
}
