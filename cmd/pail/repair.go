package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/store/bucket"
)

type repairCommand struct {
	inspectFlags
	// Apply mends the store. It is off because a repair can give rows up. Turn it on once you have read the plan, and accept what
	// it says is lost. With no catalog, 20,000 blocks and 20,000 commits, nodes could go on after 25 s of virtual time. See
	// journal/repair.md.
	// It has no variable, so that no environment can turn a look into a change.
	Apply bool `env:"-" help:"Mend the store, and give up what the plan says is lost. Without it, nothing is changed."`
}

func (c *repairCommand) Run(ctx context.Context) error {
	var plan *repair.Plan
	var failure error
	c.audit()
	err := c.showWith(ctx, needRepair, func(ctx context.Context, client *bucket.Client) (printable, error) {
		plan, failure = repair.Run(ctx, client, repair.Options{
			Apply: c.Apply, Signals: node.Signals, Random: random, Taking: warnOfLosses, Patience: repair.DefaultPatience,
		})
		for _, step := range plan.Unmendable {
			if err := repair.IfNewer(step.Key, step.Why); err != nil {
				return nil, err
			}
		}
		if len(plan.Steps) == 0 {
			return plan, failure
		}
		c.failure = failure
		return plan, nil // what was given up is shown even if the rest failed
	})
	switch {
	case err != nil:
		return err
	case failure != nil:
		return fmt.Errorf("the repair did not end, and may be run again: %w", failure)
	case len(plan.Unmendable) > 0:
		return errors.New("some damage cannot be mended")
	}
	return nil
}

func warnOfLosses(step repair.Step) {
	for _, loss := range step.Losses {
		fmt.Fprintf(os.Stderr, "pail: giving up, for %s: %s\n", step.Key, loss)
	}
}
