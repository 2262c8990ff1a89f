package inspect

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"pail/internal/base/report"
)

// WriteText writes the rules for a person.
func (r Rules) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	r.print(p)
	return p.Flush()
}

func (r Rules) print(p *report.Printer) {
	if r.UnacceptedJump > 0 {
		p.Line("The clocks have jumped ahead by %s, or no node ran for so long. No row expires for that time until you accept it.", r.UnacceptedJump)
		p.Line("If the clocks are right, run pail retention --accept-clock. If not, put them right.\n")
	}
	defer r.printMatches(p)
	if len(r.Signals) > 0 {
		r.printBySignal(p)
		return
	}
	p.Line("TENANT\tRETENTION")
	p.Line("(any other)\t%s", r.Default)
	for _, tenant := range slices.Sorted(maps.Keys(r.Tenants)) {
		p.Line("%s\t%s", tenant, r.Tenants[tenant])
	}
}

// printBySignal shows what each tenant's rules come to for each signal.
func (r Rules) printBySignal(p *report.Printer) {
	tenants := map[string]model.Duration{"": 0}
	maps.Copy(tenants, r.Tenants)
	for _, own := range r.Signals {
		maps.Copy(tenants, own.Tenants)
	}
	p.Line("TENANT\tMETRICS\tLOGS\tTRACES")
	for _, tenant := range slices.Sorted(maps.Keys(tenants)) {
		of := func(kind string) model.Duration {
			return cmp.Or(r.Signals[kind].Tenants[tenant], r.Tenants[tenant], r.Signals[kind].Default, r.Default)
		}
		p.Line("%s\t%s\t%s\t%s", cmp.Or(tenant, "(any other)"), of("metrics"), of("logs"), of("traces"))
	}
}

// WriteText writes the state for a person.
func (s *State) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	p.Line("Store %s, checkpoint %d, stored %s, epoch %d", s.Store, s.Generation, s.Stored.UTC().Format(time.RFC3339), s.Epoch)
	p.Line("Backlog: %d commits in %d epochs are not yet in blocks; %d merges are due", s.Backlog.Commits, s.Backlog.Epochs, s.Backlog.Merges)
	p.Line("\nNODE\tADDRESS\tZONE\tINGEST\tQUERY")
	for _, m := range s.Members {
		p.Line("%s\t%s\t%s\t%t\t%t", m.Node, m.Addr, cmp.Or(m.Zone, "-"), m.Ingest, m.Query)
	}
	p.Line("\nZONE\tINGESTERS\tQUERY NODES\tSILENT\tFLUSHERS\tFLUSHES/S\tOPEN LANES")
	for _, z := range s.Zones {
		p.Line("%s\t%d\t%d\t%d\t%d\t%.1f\t%d", cmp.Or(z.Zone, "-"), z.Ingesters, z.Queriers, z.Silent, z.Flushers, z.FlushesPerSecond, z.OpenLanes)
	}
	p.Line("\nLANE\tKIND\tWRITER\tCLOSED\tCOMMITS\tUNCOMPACTED")
	for _, l := range s.Lanes {
		p.Line("%s\t%s\t%s\t%t\t%d\t%d", l.Lane, l.Kind, l.Writer, l.Closed, l.Commits, l.Uncompacted)
	}
	p.Line("and %d retired lanes", s.RetiredLanes)
	p.Line("\nSHARD\tKEYS\tEPOCHS BEHIND\tOWNERS")
	for _, shard := range s.Shards {
		p.Line("%s\t%s\t%d\t%s", shard.Signal, shard.Keys, s.Epoch-shard.Watermark, cmp.Or(strings.Join(shard.Owners, " "), "-"))
	}
	p.Line("\nSIGNAL\tBLOCKS\tROWS\tSIZE\tOLDEST ROW\tNEWEST ROW")
	for _, t := range s.Blocks {
		p.Line("%s\t%d\t%s\t%s\t%s\t%s", t.Signal, t.Blocks, humanize.Comma(t.Rows), humanize.IBytes(uint64(t.Bytes)), timeOrDash(t.Oldest), timeOrDash(t.Newest))
	}
	p.Line("")
	s.Retention.print(p)
	s.Bill.print(p)
	return p.Flush()
}

func timeOrDash(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Format(time.RFC3339)
}

func (b Bill) print(p *report.Printer) {
	p.Line("\nA month at this rate costs $%.2f at AWS's prices, without the machines:", b.Dollars)
	p.Line("  $%.2f\tfor %.1f PUT, %.1f LIST and %.1f GET a second", b.RequestDollars, b.PutsPerSecond, b.ListsPerSecond, b.GetsPerSecond)
	p.Line("  $%.2f\tfor the %s now in blocks", b.StorageDollars, humanize.IBytes(uint64(b.StoredBytes)))
	p.Line("  $%.2f\tfor %.2f MB a second between zones", b.CrossZoneDollars, b.CrossZoneBytesPerSecond/1e6)
	p.Line("The rate is %s.", b.Method)
}
