package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/time/rate"

	"pail/client"
	"pail/internal/history"
)

type importCommand struct {
	reachFlags
	Source       string         `arg:"" help:"A file from pail export, or - to read that from standard input. Or a block of Prometheus, Thanos or Mimir, a folder of them, or the URL of a remote read endpoint."`
	From         dayOrTime      `placeholder:"TIME" help:"Leave out what is before this time, such as 2026-01-02 or 2026-01-02T15:04:05Z. Remote read needs it."`
	To           dayOrTime      `placeholder:"TIME" help:"Leave out what is after this time."`
	Match        string         `default:"{__name__=~'.+'}" placeholder:"SELECTOR" help:"Import only these series."`
	Label        pairs          `placeholder:"NAME=VALUE" help:"Give this label to each series that lacks it, as Prometheus does with its external labels. Repeatable."`
	ReplicaLabel string         `placeholder:"NAME" help:"The label that tells the servers of a pair apart. It becomes __replica__, so that the pair counts once."`
	SourceHeader pairs          `placeholder:"NAME=VALUE" help:"A header for remote read, such as X-Scope-OrgID=acme. Repeatable."`
	Window       model.Duration `default:"1h" help:"How much time one remote read asks for (${default})."`
}

// dayOrTime is an RFC 3339 time, or the start of a day in UTC.
type dayOrTime struct{ at time.Time }

func (d *dayOrTime) UnmarshalText(text []byte) (err error) {
	if d.at, err = time.Parse(time.DateOnly, string(text)); err != nil && d.at.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither like 2026-01-02 nor like 2026-01-02T15:04:05Z", text)
	}
	return nil
}

// or returns the time in milliseconds, if it was given.
func (d dayOrTime) or(otherwise int64) int64 {
	if d.at.IsZero() {
		return otherwise
	}
	return d.at.UnixMilli()
}

func (c *importCommand) Run(ctx context.Context, parsed *kong.Context) error {
	pail, err := c.dial(client.Config{})
	if err != nil {
		return err
	}
	if info, err := os.Stat(c.Source); c.Source == "-" || err == nil && !info.IsDir() {
		return c.importExport(ctx, pail, parsed)
	}
	s := history.Selection{From: c.From.or(math.MinInt64), To: c.To.or(math.MaxInt64), Labels: c.Label, ReplicaLabel: c.ReplicaLabel}
	if s.Matchers, err = parser.NewParser(parser.Options{}).ParseMetricSelector(c.Match); err != nil {
		return fmt.Errorf("--match: %w", err)
	}
	pieces, err := c.pieces(s)
	if err != nil || len(pieces) == 0 {
		return cmp.Or(err, errors.New("there is nothing to import in that time"))
	}
	read, err := c.reader(pail)
	if err != nil {
		return err
	}
	bar := newProgressBar("samples")
	err = history.Import(ctx, pieces, s, pail.WriteRemote, read, bar.update)
	bar.draw("\n")
	if bar.Shadowed > 0 {
		fmt.Fprintf(os.Stderr, "pail: warning: %s samples are left out, since an OTLP sender without a service.instance.id "+
			"wrote their series to Pail in the 5 minutes before, and sums would count both.\n", humanize.Comma(bar.Shadowed))
	}
	if err == nil {
		_, err = fmt.Printf("Imported %s samples.\n", humanize.Comma(bar.Samples))
	}
	return err
}

// reader reads strongly until the writer's plain reads are sure to see all that came before the import.
func (c *importCommand) reader(writer *client.Client) (history.Read, error) {
	const visibleWithin = 10 * time.Second
	began := time.Now()
	strong, err := c.dial(client.Config{Strong: true})
	return func(ctx context.Context, path string, params url.Values) ([]byte, error) {
		if time.Since(began) <= visibleWithin {
			return strong.Get(ctx, client.Metrics, path, params)
		}
		return writer.Get(ctx, client.Metrics, path, params)
	}, err
}

func (c *importCommand) pieces(s history.Selection) ([]history.Piece, error) {
	scheme, _, isURL := strings.Cut(strings.ToLower(c.Source), "://")
	switch {
	case s.From > s.To:
		return nil, errors.New("--from is after --to")
	case !isURL:
		return history.Blocks(c.Source, s, func(note string) { fmt.Fprintf(os.Stderr, "pail: warning: %s.\n", note) })
	case scheme != "http" && scheme != "https":
		return nil, errors.New("blocks are read from a local path: copy them to a folder, or mount their bucket")
	case c.From.at.IsZero():
		return nil, errors.New("remote read cannot tell where the history begins: give --from")
	case time.Duration(c.Window) < time.Minute:
		return nil, errors.New("--window must be at least 1m")
	}
	remote := history.Remote{URL: c.Source, Header: http.Header{}, Window: time.Duration(c.Window)}
	for name, value := range c.SourceHeader {
		remote.Header.Set(name, value)
	}
	s.To = c.To.or(time.Now().UnixMilli())
	return remote.Pieces(s), nil
}

// progressBar keeps to one line on a terminal, and writes a line now and then to a log.
type progressBar struct {
	history.Progress
	rows    string // what they are called
	often   rate.Sometimes
	lineEnd string
}

func newProgressBar(rows string) *progressBar {
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		return &progressBar{rows: rows, often: rate.Sometimes{Interval: 200 * time.Millisecond}, lineEnd: "\r"}
	}
	return &progressBar{rows: rows, often: rate.Sometimes{Interval: 10 * time.Second}, lineEnd: "\n"}
}

func (b *progressBar) update(p history.Progress) {
	b.Progress = p
	b.often.Do(func() { b.draw(b.lineEnd) })
}

func (b *progressBar) draw(lineEnd string) {
	const width = 20
	percent := int(math.Round(b.Part * 100))
	reached := ""
	if !b.Reached.IsZero() {
		reached = ", up to " + b.Reached.Format(time.RFC3339)
	}
	fmt.Fprintf(os.Stderr, "[%-*s] %3d%%  %s %s%s%s", width, strings.Repeat("#", percent*width/100), percent, humanize.Comma(b.Samples), b.rows, reached, lineEnd)
}
