package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"pail/client"
	"pail/client/render"
)

// deleteCommand takes nothing that decides what is deleted from the environment, where it could have been set for another command.
type deleteCommand struct {
	reachFlags
	Metrics     []string  `env:"-" xor:"what" sep:"none" placeholder:"SELECTOR" help:"Delete the series that match, such as 'up{job=\"old\"}'. It may be repeated."`
	Logs        []string  `env:"-" xor:"what" sep:"none" placeholder:"QUERY" help:"Delete the lines that match, such as '{service_name=\"api\"} |= \"password=\"'."`
	Trace       []string  `env:"-" xor:"what" placeholder:"ID" help:"Delete whole traces. It may be repeated."`
	WholeTenant bool      `env:"-" xor:"what" help:"Delete all rows of --tenant, and refuse its writes."`
	List        bool      `env:"-" xor:"what" help:"List the tenant's deletions, and say whether their bytes have left the bucket."`
	Lift        uint64    `env:"-" xor:"what" placeholder:"ID" help:"End a deletion once its bytes have left, so that such rows can be sent again."`
	Start       time.Time `env:"-" placeholder:"TIME" help:"Delete no sample or line from before this time, such as 2026-01-02T15:04:05Z."`
	End         time.Time `env:"-" placeholder:"TIME" help:"Delete none from after this time. The default is now."`
	Apply       bool      `env:"-" help:"Delete the rows, which cannot be undone. Without it they are only counted."`
	Wait        bool      `env:"-" help:"With --apply or --list, return only when the bytes have left the bucket."`
	JSON        bool      `name:"json" help:"Print JSON."`
}

func (c *deleteCommand) Run(ctx context.Context, parsed *kong.Context) error {
	tenantIsTyped := slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "tenant" && !p.Resolved })
	pail, err := c.dial(client.Config{RetryFor: time.Minute})
	if err != nil {
		return err
	}
	d := client.Deletion{Selectors: slices.Concat(c.Metrics, c.Logs, c.Trace), Start: c.Start, End: c.End}
	switch {
	case c.List:
		return c.list(ctx, pail)
	case c.Lift != 0:
		return c.lift(ctx, pail)
	case c.WholeTenant && !tenantIsTyped:
		return errors.New("--whole-tenant needs the tenant's name: give --tenant")
	case c.WholeTenant:
		d.Signal = client.WholeTenant
	case len(c.Metrics) > 0:
		d.Signal = "metrics"
	case len(c.Logs) > 0:
		d.Signal = "logs"
	case len(c.Trace) > 0:
		d.Signal = "traces"
	default:
		return errors.New("say what to delete with --metrics, --logs, --trace or --whole-tenant, or give --list or --lift")
	}
	return c.delete(ctx, pail, d)
}

func (c *deleteCommand) delete(ctx context.Context, pail *client.Client, d client.Deletion) error {
	preview, err := pail.PreviewDeletion(ctx, d)
	if refused, ok := errors.AsType[*client.Error](err); ok && refused.Status == http.StatusUnprocessableEntity && c.Apply {
		fmt.Fprintln(os.Stderr, "The rows could not be counted:", render.Plain(refused.Message, ""))
	} else if err != nil {
		return err
	} else {
		d.End = cmp.Or(d.End, preview.Deletion.End) // so it ends where the count did
		if err := c.print(preview, describePreview(preview)); err != nil {
			return err
		}
	}
	if c.End.After(time.Now()) {
		fmt.Fprintln(os.Stderr, "--end is still to come, so this also covers the rows that will be sent until then.")
	}
	if !c.Apply {
		fmt.Fprintln(os.Stderr, "Nothing has been deleted. Add --apply to delete these rows for good.")
		return nil
	}
	if d, err = pail.Delete(ctx, d); err != nil {
		return err
	}
	if err := c.print(d, fmt.Sprintf("Deletion %d stands, and its rows are hidden.\n", d.ID)); err != nil || !c.Wait {
		return err
	}
	if err := pail.AwaitRemoval(ctx, d.ID, showWaiting()); err != nil {
		return err
	}
	return c.print(client.Removal{Deletion: d, Gone: true}, "Their bytes have left the bucket.\n")
}

func (c *deleteCommand) list(ctx context.Context, pail *client.Client) error {
	all, err := pail.Deletions(ctx)
	if err != nil {
		return err
	}
	text := ""
	for i, r := range all {
		if c.Wait {
			if err := pail.AwaitRemoval(ctx, r.ID, showWaiting()); err != nil {
				return err
			}
			all[i] = client.Removal{Deletion: r.Deletion, Gone: true}
		}
		text += fmt.Sprintf("%d  %s\n   made %s; %s\n", r.ID, describeDeletion(r.Deletion), r.Made.Format(time.RFC3339), describeRemoval(all[i]))
	}
	if len(all) == 0 {
		text = "The tenant has no deletions.\n"
	}
	return c.print(all, text)
}

func (c *deleteCommand) lift(ctx context.Context, pail *client.Client) error {
	if err := pail.LiftDeletion(ctx, c.Lift, showWaiting()); err != nil {
		return err
	}
	return c.print(map[string]uint64{"lifted": c.Lift}, fmt.Sprintf("Deletion %d is lifted. Rows that are sent from now on are kept.\n", c.Lift))
}

func (c *deleteCommand) print(v any, text string) error {
	return emit(&nodeFlags{JSON: c.JSON}, v, func(any) string { return text })
}

// showWaiting returns a function that prints each change of a removal.
func showWaiting() func(client.Removal) {
	last := ""
	return func(r client.Removal) {
		if text := describeRemoval(r); text != last {
			last = text
			fmt.Fprintf(os.Stderr, "Deletion %d: %s.\n", r.ID, text)
		}
	}
}

func describeRemoval(r client.Removal) string {
	if r.Gone {
		return "its bytes have left the bucket"
	}
	text := fmt.Sprintf("its bytes may still be in %d segments and %d blocks", r.SegmentsLeft, r.BlocksLeft)
	if len(r.DamagedLeft) > 0 {
		text += ", and in " + strings.Join(r.DamagedLeft, ", ")
	}
	return text
}

func describeDeletion(d client.Deletion) string {
	text := fmt.Sprintf("%s of the tenant %s: %s", d.Signal, d.Tenant, strings.Join(d.Selectors, " or "))
	if d.Signal == client.WholeTenant {
		text = "all rows of the tenant " + d.Tenant
	}
	if !d.Start.IsZero() {
		text += ", from " + d.Start.Format(time.RFC3339)
	}
	if !d.End.IsZero() {
		text += ", up to " + d.End.Format(time.RFC3339)
	}
	return render.Plain(text, "")
}

func describePreview(p client.Preview) string {
	units := map[string]string{"metrics": "samples and exemplars", "logs": "lines", "traces": "spans"}
	date := func(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339) }
	text := "To delete: " + describeDeletion(p.Deletion) + "\n"
	for _, s := range p.Signals {
		text += fmt.Sprintf("%s %s", humanize.Comma(s.Rows), units[s.Name])
		if s.Rows > 0 {
			text += fmt.Sprintf(", from %s to %s", date(s.Oldest), date(s.Newest))
		}
		text += "\n"
		others := s.Rows
		for _, e := range s.Examples {
			text += fmt.Sprintf("%12s  %s\n", humanize.Comma(e.Rows), render.Plain(e.Name, ""))
			others -= e.Rows
		}
		if others > 0 {
			text += fmt.Sprintf("%12s  others\n", humanize.Comma(others))
		}
	}
	if later := p.AfterEnd; later.Rows > 0 {
		end := time.UnixMilli(later.Newest).Truncate(time.Second).Add(time.Second).UTC().Format(time.RFC3339)
		text += fmt.Sprintf("Kept: %s more %s match, but are dated after now. A sender's clock may be ahead. To delete them too, give --end %s.\n",
			humanize.Comma(later.Rows), units[later.Name], end)
	}
	return text
}
