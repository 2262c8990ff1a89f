package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"pail/client"
	"pail/internal/history"
)

// exportCommand does not take its signal from the environment, where that could have been set for another command.
type exportCommand struct {
	reachFlags
	tokenFlag
	Metrics string         `env:"-" xor:"signal" required:"" placeholder:"SELECTOR" help:"Export the series that match, such as '{job=\"api\"}', with their exemplars and metadata."`
	Logs    string         `env:"-" xor:"signal" required:"" placeholder:"SELECTOR" help:"Export the lines that match, such as '{service_name=\"api\"} |= \"error\"'."`
	Traces  string         `env:"-" xor:"signal" required:"" placeholder:"SELECTOR" help:"Export the spans that match, such as '{resource.service.name=\"api\"}'."`
	From    dayOrTime      `xor:"start" placeholder:"TIME" help:"Leave out what is before this time, such as 2026-01-02 or 2026-01-02T15:04:05Z."`
	Since   model.Duration `xor:"start" placeholder:"DURATION" help:"Leave out what is more than this long before --to, or before now."`
	To      dayOrTime      `placeholder:"TIME" help:"Leave out what is at this time or after it."`
	// KeepGoing is off because the export is then not of one snapshot. See client.Selection.KeepGoing, and journal/export.md.
	KeepGoing bool `help:"If the snapshot is lost, go on at a newer one. No row is repeated or missed, but rows that arrive meanwhile may be exported too."`
}

var rowsOf = map[string]string{client.Metrics.String(): "samples", client.Logs.String(): "lines", client.Traces.String(): "spans"}

func (c *exportCommand) Run(ctx context.Context) error {
	s := client.Selection{Selector: c.Metrics + c.Logs + c.Traces, Start: c.From.at, End: c.To.at, KeepGoing: c.KeepGoing}
	if c.Logs != "" {
		s.Signal = client.Logs
	} else if c.Traces != "" {
		s.Signal = client.Traces
	}
	if c.Since != 0 {
		s.Start = moment{s.End}.end().Add(-time.Duration(c.Since))
	}
	if !s.End.IsZero() && !s.Start.Before(s.End) {
		return errors.New("--from must be before --to")
	}
	pail, err := c.dial(client.Config{Tokens: c.Token, RetryFor: 15 * time.Second})
	if err != nil {
		return err
	}
	done, err := pail.Export(ctx, s, os.Stdout)
	if err != nil {
		return err
	}
	if done.Snapshots > 1 {
		fmt.Fprintln(os.Stderr, "pail: warning: the export lost its snapshot and kept going, so it may have rows that arrived after it began.")
	}
	fmt.Fprintf(os.Stderr, "Exported %s %s.\n", humanize.Comma(done.Rows), rowsOf[s.Signal.String()])
	return nil
}

// importExport imports a source that is no folder and no URL.
func (c *importCommand) importExport(ctx context.Context, pail *client.Client, parsed *kong.Context) error {
	for _, step := range parsed.Path {
		if f := step.Flag; f != nil && slices.Contains([]string{"from", "to", "match", "label", "replica-label", "source-header", "window"}, f.Name) {
			return fmt.Errorf("an export is imported whole and as it is, so --%s cannot be given: choose the rows when you export them", f.Name)
		}
	}
	file, err := openTwiceReadable(c.Source)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	exported, err := history.OpenExport(ctx, file)
	if err != nil {
		return fmt.Errorf("nothing is imported from %s: %w", c.Source, err)
	}
	bar := newProgressBar(rowsOf[exported.Signal])
	err = exported.Import(ctx, pail, bar.update)
	bar.draw("\n")
	if err == nil {
		_, err = fmt.Printf("Imported %s %s.\n", humanize.Comma(bar.Samples), bar.rows)
	}
	return err
}

// openTwiceReadable copies what comes from a pipe to a temporary file, which has no name and so cannot be left behind.
func openTwiceReadable(path string) (file *os.File, err error) {
	if file = os.Stdin; path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	if info, err := file.Stat(); err != nil || info.Mode().IsRegular() {
		return file, err
	}
	copied, err := os.CreateTemp("", "pail-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(copied.Name()); err == nil {
		_, err = io.Copy(copied, file)
	}
	if err == nil {
		_, err = copied.Seek(0, io.SeekStart)
	}
	return copied, err
}
