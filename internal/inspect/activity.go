package inspect

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pail/client/render"
	"pail/internal/activity"
	"pail/internal/audit"
	"pail/internal/base/report"
)

// shownServices is how many of the largest are printed for each tenant and signal.
const shownServices = 10

// Queries is a listing of running ones.
type Queries activity.Queries

// WriteText writes the queries for a person.
func (q Queries) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	p.Line("ID\tTENANT\tRUNNING\tCPU\tPATH\tQUERY")
	for _, r := range q.Queries {
		p.Line("%s\t%s\t%.1fs\t%.1fs\t%s\t%s", r.Id, r.Tenant, r.Seconds, r.CpuSeconds, render.Plain(r.Path, ""), render.Plain(r.Query, ""))
	}
	if q.Unlisted > 0 {
		p.Line("and %d newer ones", q.Unlisted)
	}
	printSilent(p, q.Silent)
	return p.Flush()
}

// Usage is that of tenants and their services.
type Usage activity.Usage

// WriteText writes the usage for a person.
func (u Usage) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	title := "Since " + u.Since.Format(time.RFC3339)
	if u.Month != "" {
		title = u.Since.Format("January 2006") + ", in UTC"
	}
	p.Line("%s\n\nTENANT\tSIGNAL\tROWS\tSIZE\tREFUSED ROWS\tREFUSED WRITES\tQUERIES\tCPU\tREFUSED QUERIES\tBLOCKS READ\tPEAK SERIES", title)
	for _, t := range u.Tenants {
		series := "-"
		if t.SeriesLimit > 0 {
			series = humanize.Comma(t.PeakSeries) + " of " + humanize.Comma(t.SeriesLimit)
		}
		p.Line("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%.1fs\t%s\t%s\t%s", t.Tenant, t.Signal, humanize.Comma(t.Rows), humanize.IBytes(uint64(t.Bytes)),
			humanize.Comma(t.RefusedRows), byReason(t.RefusedWrites), humanize.Comma(t.Queries), t.QueryCpuSeconds,
			byReason(t.RefusedQueries), humanize.IBytes(uint64(t.QueryBlockBytes)), series)
	}
	p.Line("\nTENANT\tSIGNAL\tROWS\tREFUSED ROWS\tSERVICE")
	for _, t := range u.Tenants {
		for _, s := range t.Services[:min(len(t.Services), shownServices)] {
			p.Line("%s\t%s\t%s\t%s\t%s", t.Tenant, t.Signal, humanize.Comma(s.Rows), humanize.Comma(s.RefusedRows), cmp.Or(render.Plain(s.Service, ""), "-"))
		}
		if more := len(t.Services) - shownServices; more > 0 {
			p.Line("%s\t%s\t\t\tand %d smaller ones, which --json lists", t.Tenant, t.Signal, more)
		}
	}
	printSilent(p, u.Silent)
	printDamaged(p, u.Damaged)
	return p.Flush()
}

// Events is some changes or queries.
type Events audit.Found

// WriteText writes the events for a person.
func (f Events) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	p.Line("TIME\tTENANT\tBY\tOUTCOME\tREAD\tACTION")
	for _, e := range f.Events {
		read := "-"
		if bytes := e.BlockBytes + e.ReplyBytes; bytes > 0 {
			read = humanize.IBytes(uint64(bytes))
		}
		p.Line("%s\t%s\t%s\t%.40s\t%s\t%s", e.Time.Format(time.RFC3339), cmp.Or(render.Plain(strings.Join(e.Tenants, "|"), ""), "-"), cmp.Or(render.Plain(e.By, ""), "-"),
			render.Plain(e.Outcome, ""), read, render.Plain(e.Action+" "+e.Detail, ""))
	}
	if !f.NextEnd.IsZero() {
		p.Line("\nFor older ones, add --end %s", f.NextEnd.Format(time.RFC3339Nano))
	}
	printDamaged(p, f.Damaged)
	return p.Flush()
}

func printDamaged(p *report.Printer, keys []string) {
	if len(keys) > 0 {
		p.Line("\nThis lacks what these damaged objects held: %s", render.Plain(strings.Join(keys, ", "), ""))
	}
}

func byReason(counts map[string]int64) string {
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[reason], reason))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

func printSilent(p *report.Printer, nodes []string) {
	if len(nodes) > 0 {
		p.Line("\nThis lacks the nodes that did not answer: %s", strings.Join(nodes, ", "))
	}
}
