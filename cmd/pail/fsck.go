package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/store/bucket"
)

type fsckCommand struct{ inspectFlags }

func (c *fsckCommand) Run(ctx context.Context) error {
	var report *repair.Report
	err := c.show(ctx, func(ctx context.Context, client *bucket.Client) (_ printable, err error) {
		report, err = repair.Fsck(ctx, client, node.Signals)
		return report, err
	})
	if err == nil && len(report.Damaged) > 0 {
		return fmt.Errorf("damaged objects: %d; run pail repair to see how they can be mended", len(report.Damaged))
	}
	return err
}

// inspectFlags is shared by the commands that look at a store and print what they find.
type inspectFlags struct {
	bucketFlag
	JSON bool `name:"json" help:"Print JSON."`
}

type printable interface{ WriteText(io.Writer) error }

// finder must use the context that it is given, which ends if the store is out of reach.
type finder func(context.Context, *bucket.Client) (printable, error)

// show prints what find finds in a store.
func (f *inspectFlags) show(ctx context.Context, find finder) error {
	return f.showWith(ctx, needStore, find)
}

func (f *inspectFlags) showWith(ctx context.Context, needed need, find finder) error {
	var found printable
	err := f.open(ctx, needed, func(ctx context.Context, client *bucket.Client) (err error) {
		found, err = find(ctx, client)
		return err
	})
	if err != nil {
		return err
	}
	return f.print(found)
}

func (f *inspectFlags) print(found printable) error {
	if !f.JSON {
		return found.WriteText(os.Stdout)
	}
	return printJSON(found, "  ")
}
