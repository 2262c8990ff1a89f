package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"pail/lab/fleet"
	"pail/lab/launch"
)

// table gathers lines of text.
type table struct{ text []byte }

func (t *table) line(format string, args ...any) { t.text = fmt.Appendf(t.text, format+"\n", args...) }

// Table returns the report for people to read.
func (out *Report) Table() string {
	var t table
	t.line("scale %g for %g s after %g s of warm-up, profile %q, seed %d", out.Scale, out.Seconds, out.WarmupSeconds, out.Profile, out.Seed)
	if out.Mixed {
		t.line("the mixed fleet, with %.0f%% of its rules and panels repeated", 100*out.Repeated)
	}
	if u := out.Uneven; u != nil {
		t.line("uneven: %s were stopped %.0f%% of the time", strings.Join(u.Slowed, ", "), 100*u.Steal)
	}
	if a := out.Aged; a != nil {
		t.line("aged by %g s of %s: %d rows loaded in %.0f s, then %.0f s of settling", out.AgeSeconds, strings.Join(a.Signals, ", "), a.Rows, a.RushSeconds, a.SettleSeconds)
	}
	if why := out.Unfinished(); why != "" {
		t.line("UNFINISHED: %s", why)
	}
	t.line("\n%-18s %9s %9s %9s %9s %9s %9s %9s", "latency, ms", "count", "p50", "p99", "p99.9", "max", "retries", "given up")
	for c := range classCount {
		t.latency(c, out.Classes[c.String()])
	}
	t.line("write_read p99 in the worst %d s: %s ms", timelineSeconds, out.WorstWriteReadP99)
	t.wait(out.Wait)
	t.line("\n%-18s %9s %9s %9s %9s %9s %9s", "a second", "writes", "samples", "lines", "spans", "queries", "selected")
	for i, l := range []Load{out.Offered, out.Achieved} {
		t.line("%-18s %9.0f %9.0f %9.0f %9.0f %9.1f %9.0f", []string{"offered", "achieved"}[i], l.Writes, l.Samples, l.Lines, l.Spans, l.Queries, l.Series)
	}
	t.line("\n%-18s %9s %9s %9s", "processes", "count", "cores", "GB")
	t.line("%-18s %9s %9.2f %9.2f", "pail", "", out.Cores, out.MemoryGB)
	for _, name := range []string{"ingest", "query", "stand_in", "generator"} {
		c := out.Processes[name]
		t.line("%-18s %9d %9.2f %9.2f", name, c.Count, c.Cores, c.MemoryGB)
	}
	t.line("%.0f rows a core-second", out.RowsPerCoreSecond)
	t.nodes(out)
	for i, g := range out.Generators {
		t.line("generator %d: %.0f writes/s on %.2f of %d cores, lag p99 %s ms and at most %s, %.0f%% stolen and at most %.0f%%, audit %.0f s",
			i, g.Writes, g.Cores, g.CPUs, g.LagP99, g.LagMax, 100*g.Stolen, 100*g.WorstStolen, g.AuditSeconds)
	}
	t.line("flushers %s (at most %s), open lanes %s (%s), epochs of backlog %s (%s)",
		figure("%d", out.Flushers), figure("%d", out.Most.Flushers), figure("%d", out.OpenLanes), figure("%d", out.Most.OpenLanes),
		figure("%d", out.Backlog), figure("%d", out.Most.Backlog))
	t.storage(out)
	t.bill(out)
	t.faults(out.Faults)
	t.rules(out.Rules)
	t.loss(out.AfterKill)
	if b := out.Backups; b != nil && b.Restored != nil {
		t.line("backups took %.1f s; the last was restored in %.1f s, and lacked %d of the %d rows from just before it",
			b.Seconds, b.RestoreSeconds, b.Restored.Missing, b.Restored.Acknowledged)
	}
	t.notes("retried", out.RetryNotes)
	t.notes("error", out.ErrorNotes)
	t.notes("VIOLATION", out.ViolationNotes)
	for _, name := range slices.Sorted(maps.Keys(out.Peers)) {
		t.peer(name, out.Peers[name])
	}
	t.line("\n%d answers checked: %d violations, %d errors, %d operations given up", out.Checked, out.Violations, out.Errors, out.GivenUp)
	if out.Cleared > 0 {
		t.line("%d answers that lack rows of other generators were checked again, and are right", out.Cleared)
	}
	if out.Undecided > 0 {
		t.line("%d answers lack rows of other generators whose writes may have been late", out.Undecided)
	}
	t.scenario(out.Scenario)
	return string(t.text)
}

func (t *table) latency(c class, l Latency) {
	t.line("%-18s %9d %9s %9s %9s %9s %9d %9d", c, l.Count, l.P50, l.P99, l.P999, l.Max, l.Retries, l.GivenUp)
}

func (t *table) peer(name string, p PeerReport) {
	t.line("\n%s: %.2f cores, %.0f rows a core-second, %.2f GB, %s stored for %d rows", name, p.Cores, p.RowsPerCoreSecond, p.MemoryGB, size(p.StoredBytes), p.Rows)
	for c := range classCount {
		if l, ok := p.Classes[c.String()]; ok {
			t.latency(c, l)
		}
	}
	t.loss(p.AfterKill)
	t.notes("retried", p.RetryNotes)
	t.notes("error", p.ErrorNotes)
	t.notes("unlike what Pail must answer", p.Unlike)
}

func (t *table) loss(l *Loss) {
	if l != nil {
		t.line("after the kill, %d of the last %d acknowledged rows were missing", l.Missing, l.Acknowledged)
	}
}

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

func (t *table) storage(out *Report) {
	t.line("\nstore requests a second: %.1f PUT, %.1f LIST, %.1f GET, %.1f DELETE", out.Puts, out.Lists, out.Gets, out.Deletes)
	t.line("bytes of segments read over those committed: %s", figure("%.2f", out.SegmentReads))
	for _, signal := range fleet.Signals {
		s := out.Sent[signal.String()]
		t.line("sent %s: %d rows, %s, %s compressed", signal, s.Rows, size(s.RawBytes), size(s.Bytes))
	}
	t.line("stored: %d objects, %s", out.Objects, size(out.StoredBytes))
	t.folders(out.Folders)
	if s := out.Settled; s != nil {
		t.line("after %g s more: %d objects, %s; %.1f%% of the %d ever put", s.Seconds, s.Objects, size(s.StoredBytes), 100*s.Share, s.EverPut)
		t.folders(s.Folders)
	}
}

func (t *table) bill(out *Report) {
	t.line("\nbetween zones (%d): %s MB/s", max(1, out.Zones), figure("%.2f", out.CrossZone))
	if out.Unattributed > 0 {
		t.line("  of which %.3f MB/s on connections that closed before their caller was found", out.Unattributed)
	}
	p := out.Parts
	t.line("dollars a month: %s = %s PUT + %s LIST + %s GET + %s between zones",
		figure("%.0f", out.Dollars), figure("%.0f", p.Puts), figure("%.0f", p.Lists), figure("%.0f", p.Gets), figure("%.0f", p.CrossZone))
}

// figure formats a number that may not have been measured.
func figure[T int | float64](format string, x *T) string {
	if x == nil {
		return "?"
	}
	return fmt.Sprintf(format, *x)
}

func (t *table) folders(folders map[string]launch.Stored) {
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		t.line("  %-16s %9d %9s", name, folders[name].Objects, size(folders[name].Bytes))
	}
}

func (t *table) faults(f Faults) {
	if f.Kills+f.Pauses+f.Restarts > 0 {
		t.line("%d nodes killed, %d paused, %d restarted in turn", f.Kills, f.Pauses, f.Restarts)
	}
	blind := 0
	for _, v := range f.Victims {
		if v.Blind {
			blind++
		}
	}
	if blind > 0 {
		t.line("%d of them were drawn at random, as no node showed itself to be what was aimed at", blind)
	}
	if f.AllAnswerSeconds != nil {
		t.line("after all query nodes were killed, one answered rightly in %.1f s and all in %.1f s", *f.FirstAnswerSeconds, *f.AllAnswerSeconds)
	}
}

func (t *table) notes(title string, kinds map[string]Notes) {
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		t.line("%s: %s, %d times, first: %s", title, kind, kinds[kind].Count, strings.TrimSpace(kinds[kind].Examples[0]))
	}
}
