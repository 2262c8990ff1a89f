package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"pail/internal/access"
	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

type retentionCommand struct {
	inspectFlags
	Tenant *string `help:"Set this tenant's retention, not the store's."`
	Signal *string `enum:"metrics,logs,traces" help:"Set the retention of metrics, logs or traces alone."`
	// Match has no variable, since one that is set for a credential would change what this command does.
	Match *string `env:"-" placeholder:"SELECTOR" help:"Set the retention of the series and streams that match, such as '{log_type=\"audit\"}'."`
	Keep  string  `arg:"" optional:"" help:"How long to keep rows, such as 12h, 30d or 1y. For a tenant, a signal or a selector, 0 takes its own rule away. Without it, nothing is changed."`
	// Apply has no variable, so that no environment can turn a slip into a loss.
	Apply bool `env:"-" help:"Set a shorter retention though it removes stored rows, which cannot be undone. Without it they are only counted."`
	// AcceptClock has no variable either.
	AcceptClock bool `env:"-" help:"Accept a jump of the clocks of over a day, or so long a time without nodes. Rows then expire by the present time, which cannot be undone."`
}

func (c *retentionCommand) Run(ctx context.Context) error {
	c.audit()
	if c.AcceptClock {
		if c.Keep != "" || c.Tenant != nil || c.Signal != nil || c.Match != nil {
			return errors.New("--accept-clock is for the whole store: give it no retention, tenant, signal or selector")
		}
		return c.show(ctx, func(ctx context.Context, client *bucket.Client) (printable, error) {
			return inspect.AcceptClock(ctx, client, random)
		})
	}
	var tenant string
	if c.Tenant != nil {
		tenant = *c.Tenant
		if err := access.CheckName("tenant", tenant); err != nil {
			return fmt.Errorf("--tenant: %w", err)
		}
		c.audit(tenant)
	}
	var match string
	if c.Match != nil {
		var err error
		if match, err = inspect.ParseMatch(ctx, *c.Match); err != nil {
			return fmt.Errorf("--match: %w", err)
		}
	}
	return c.show(ctx, func(ctx context.Context, client *bucket.Client) (printable, error) {
		if c.Keep == "" {
			return inspect.Retention(ctx, client)
		}
		keep, err := model.ParseDuration(c.Keep)
		if err != nil {
			return nil, fmt.Errorf("%w: give a retention such as 12h, 30d or 1y", err)
		}
		rule := inspect.Rule{Tenant: tenant, Match: match, Keep: time.Duration(keep)}
		for kind := range signal.Kinds {
			if c.Signal != nil && *c.Signal == kind.String() {
				rule.Kind = &kind
			}
		}
		if !c.Apply {
			if err := refuseLosses(ctx, client, rule); err != nil {
				return nil, err
			}
		}
		return rule.Set(ctx, client, random)
	})
}

// refuseLosses returns an error that says which stored rows a rule would remove, if there are any.
func refuseLosses(ctx context.Context, client *bucket.Client, rule inspect.Rule) error {
	losses, err := rule.Losses(ctx, client, node.Signals)
	if err != nil || len(losses) == 0 {
		return err
	}
	cause := "the retention without this rule"
	if rule.Keep > 0 {
		var zero time.Time
		cause = "a retention of " + strings.TrimSpace(humanize.RelTime(zero, zero.Add(rule.Keep), "", ""))
	}
	var list strings.Builder
	for _, loss := range losses {
		fmt.Fprintf(&list, "  %s\n", loss)
	}
	return fmt.Errorf("%s would remove stored rows for good, at most these:\n%sNothing was changed: if you mean that, run this again with --apply", cause, &list)
}
