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
	p.Line("Since %s\n\nTENANT\tSIGNAL\tROWS\tSIZE\tREFUSED ROWS\tREFUSED WRITES\tQUERIES\tCPU\tREFUSED QUERIES", u.Since.Format(time.RFC3339))
	for _, t := range u.Tenants {
		p.Line("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%.1fs\t%s", t.Tenant, t.Signal, humanize.Comma(t.Rows), humanize.IBytes(uint64(t.Bytes)),
			humanize.Comma(t.RefusedRows), byReason(t.RefusedWrites), humanize.Comma(t.Queries), t.QueryCpuSeconds, byReason(t.RefusedQueries))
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
	return p.Flush()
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
