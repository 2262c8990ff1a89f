package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/common/model"

	"pail/client"
	"pail/client/render"
	"pail/internal/base/outgoing"
	"pail/internal/logs/logql"
)

// reachFlags is shared by the commands that call a running node.
type reachFlags struct {
	URL    []string `name:"url" default:"http://127.0.0.1:9400" help:"Any of the nodes (${default})."`
	Secret string   `help:"A credential's secret. Prefer the variable, which other users cannot see."`
	Tenant string   `help:"The tenant, or for a query several, as 'a|b'. Without it, a credential stands for all its tenants."`
	// CA lets a command reach nodes whose certificate the system does not trust. It is empty so that the system's roots decide.
	// Set it for a private authority. The gain was not measured, and no journal entry covers it: see docs/client.md.
	CA string `name:"ca" placeholder:"FILE" help:"Trust these PEM certificates instead of the system's."`
}

// tokenFlag is shared by the commands that read.
type tokenFlag struct {
	Token []string `help:"See the write whose reply had this X-Commit-Token. Repeatable."`
}

// nodeFlags is shared by those that print an answer.
type nodeFlags struct {
	reachFlags
	tokenFlag
	// Strong also shows the writes of the last 10 s for certain. That is a guarantee, whose gain was not measured. It is off
	// because each read then waits for the bucket. Turn it on to decide something from the absence of data. See
	// journal/alert-state.md, and client.Config.Strong for the figures.
	Strong bool `help:"See every write that has been acknowledged, at the cost of a wait for the bucket."`
	JSON   bool `name:"json" help:"Print JSON."`
}

func (f *nodeFlags) client() (*client.Client, error) {
	return f.dial(client.Config{Strong: f.Strong, Tokens: f.Token, RetryFor: 5 * time.Second})
}

// dial returns a client that has the flags' settings besides those of config.
func (f *reachFlags) dial(config client.Config) (*client.Client, error) {
	config.URLs = f.URL
	config.Secret = f.Secret
	config.Tenant = f.Tenant
	config.Warn = func(_ context.Context, warning string) {
		fmt.Fprintln(os.Stderr, "pail: warning:", render.Plain(warning, ""))
	}
	if f.CA != "" {
		pem, err := os.ReadFile(f.CA)
		if err != nil {
			return nil, err
		}
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", f.CA)
		}
		transport := outgoing.Long.Transport()
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
		outgoing.OnlyHTTP1(transport)
		config.HTTP = outgoing.Client(transport, 0)
	}
	return client.New(config)
}

// emit prints v as a line of JSON, or else as text.
func emit[T any](f *nodeFlags, v T, text func(T) string) (err error) {
	if f.JSON {
		return printJSON(v, "")
	}
	_, err = fmt.Print(text(v))
	return err
}

func printJSON(v any, indent string) error {
	text, err := render.JSON(v, indent)
	if err == nil {
		_, err = fmt.Print(text)
	}
	return err
}

// moment is the time up to which a command reads.
type moment struct {
	At time.Time `placeholder:"TIME" help:"Read as of this time, such as 2026-01-02T15:04:05Z, instead of now."`
}

func (m moment) end() time.Time { return cmp.Or(m.At, time.Now()) }

type queryCommand struct {
	nodeFlags
	moment
	Query  string         `arg:"" help:"PromQL, such as 'sum by (job) (up)'."`
	Logs   bool           `xor:"language" help:"The query is a LogQL metric query instead."`
	Traces bool           `xor:"language" help:"The query is TraceQL with a metrics function instead."`
	Since  model.Duration `placeholder:"DURATION" help:"Evaluate over this long, such as 1h or 7d, instead of at one time."`
	Step   model.Duration `placeholder:"DURATION" help:"The time between evaluations. The default is a twentieth of --since."`
}

func (c *queryCommand) Run(ctx context.Context) error {
	pail, err := c.client()
	if err != nil {
		return err
	}
	kind, end, since := client.Metrics, c.end(), time.Duration(c.Since)
	if c.Logs {
		kind = client.Logs
	} else if c.Traces {
		kind = client.Traces
	}
	var value model.Value
	if since == 0 {
		value, err = pail.Query(ctx, kind, c.Query, end)
	} else {
		value, err = pail.QueryRange(ctx, kind, c.Query, end.Add(-since), end, cmp.Or(time.Duration(c.Step), max(since/20, time.Second)))
	}
	if err != nil {
		return err
	}
	return emit(&c.nodeFlags, value, render.Value)
}

// limit is how many results to print. A node would take 0 for its default.
type limit int

// Validate is called by the parser of flags.
func (n limit) Validate() error {
	if n < 1 {
		return errors.New("give 1 or more")
	}
	return nil
}

type logsCommand struct {
	nodeFlags
	moment
	Query string         `arg:"" help:"LogQL, such as '{service_name=\"api\"} |= \"error\"'."`
	Since model.Duration `default:"1h" help:"How far back to look (${default})."`
	Limit limit          `default:"100" help:"Print only the last so many lines (${default}). For over 100,000, use pail export."`
	// Follow shows new lines as they are committed. It is off so that the command ends. Turn it on to watch a service. The gain
	// was not measured, and no journal entry covers the flag: see docs/client.md.
	Follow bool `short:"f" help:"Go on printing lines as they come."`
	Labels bool `help:"Print all of each line's labels and metadata, not just its service."`
}

func (c *logsCommand) Run(ctx context.Context) error {
	if c.Limit > logql.MaxEntries {
		return fmt.Errorf("--limit passes the limit of %d lines a query: pail export --logs has none", logql.MaxEntries)
	}
	pail, err := c.client()
	if err != nil {
		return err
	}
	show := func(l client.Line) error {
		return emit(&c.nodeFlags, l, func(l client.Line) string { return render.Line(l, c.Labels) })
	}
	start := c.end().Add(-time.Duration(c.Since))
	if c.Follow {
		if err := pail.Follow(ctx, c.Query, start, int(c.Limit), show); ctx.Err() == nil {
			return err
		}
		return nil
	}
	lines, err := pail.Logs(ctx, c.Query, start, c.end(), int(c.Limit))
	for i := 0; i < len(lines) && err == nil; i++ {
		err = show(lines[i])
	}
	return err
}

type traceCommand struct {
	nodeFlags
	ID string `arg:"" help:"The trace's id, in hexadecimal."`
}

func (c *traceCommand) Run(ctx context.Context) error {
	pail, err := c.client()
	if err != nil {
		return err
	}
	spans, err := pail.Trace(ctx, c.ID)
	if err != nil {
		return err
	}
	return emit(&c.nodeFlags, spans, render.Trace)
}

type tracesCommand struct {
	nodeFlags
	moment
	Query string         `arg:"" help:"TraceQL, such as '{ status = error && duration > 1s }'."`
	Since model.Duration `default:"1h" help:"How far back to look (${default})."`
	Limit limit          `default:"20" help:"List only the newest so many traces (${default})."`
}

func (c *tracesCommand) Run(ctx context.Context) error {
	pail, err := c.client()
	if err != nil {
		return err
	}
	end := c.end()
	found, err := pail.SearchTraces(ctx, c.Query, end.Add(-time.Duration(c.Since)), end, int(c.Limit))
	if err != nil {
		return err
	}
	return emit(&c.nodeFlags, found, render.FoundTraces)
}
