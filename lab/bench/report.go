package bench

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"pail/lab/fleet"
	"pail/lab/launch"
)

// Report is the result of a run. lab/bench/README.md says how each figure is measured.
type Report struct {
	// CutShort, if not nil, is the second of the measured load after which it was interrupted.
	CutShort *float64 `json:"cut_short_after_s,omitempty"`
	// Unaudited means that the closing audit was not made, or not to its end.
	Unaudited bool `json:"unaudited,omitempty"`

	Scenario *ScenarioReport `json:"scenario,omitempty"`

	Violations        int64   `json:"violations"`
	AckP99            Millis  `json:"ack_p99_ms"`
	WriteReadP99      Millis  `json:"write_read_p99_ms"`
	VisibleP99        Millis  `json:"visible_p99_ms"`
	Cores             float64 `json:"cores"`
	MemoryGB          float64 `json:"memory_gb"`
	RowsPerCoreSecond float64 `json:"rows_per_core_second"`
	Puts              float64 `json:"puts_per_s"`
	Lists             float64 `json:"lists_per_s"`
	Gets              float64 `json:"gets_per_s"`
	Deletes           float64 `json:"deletes_per_s"`
	Offered           Load    `json:"offered"`
	Achieved          Load    `json:"achieved"`
	Checked           int64   `json:"answers_checked"`
	Undecided         int64   `json:"answers_undecided,omitempty"`
	Cleared           int64   `json:"answers_cleared,omitempty"`
	GivenUp           int64   `json:"given_up"`
	Retries           int64   `json:"retries"`
	Errors            int64   `json:"errors"`
	Crashes           int     `json:"crashes"`
	Objects           int64   `json:"objects"`
	StoredBytes       int64   `json:"stored_bytes"`
	// SegmentReads is the bytes of segments that were read from the bucket, over those that were committed.
	SegmentReads *float64 `json:"segment_bytes_read_over_committed"`
	Bill
	// WorstWriteReadP99 is the highest of the timeline.
	WorstWriteReadP99 Millis `json:"worst_write_read_p99_ms"`
	// Activity has the medians of the timeline, and Most its maxima.
	Activity
	Most Activity `json:"most"`

	Scale float64 `json:"scale"`
	Seed  uint64  `json:"seed"`
	// Largest is the share of the largest service, unless that is the standard fleet's.
	Largest       float64 `json:"largest,omitempty"`
	Mixed         bool    `json:"mixed,omitempty"`
	Repeated      float64 `json:"repeated,omitempty"`
	Profile       string  `json:"profile,omitempty"`
	Zones         int     `json:"zones,omitempty"`
	Uneven        *Uneven `json:"uneven,omitempty"`
	Seconds       float64 `json:"seconds"`
	WarmupSeconds float64 `json:"warmup_seconds"`
	// AgeSeconds is how much of the fleet's past the store held when the warm-up began.
	AgeSeconds float64 `json:"age_seconds"`
	Aged       *Aged   `json:"aged,omitempty"`

	Classes map[string]Latency `json:"classes"`
	// Processes has the roles ingest and query, and the lab's own stand_in and generator. A node with both is under query.
	Processes  map[string]Cost          `json:"processes"`
	Generators []Generator              `json:"generators"`
	Folders    map[string]launch.Stored `json:"folders"`
	Sent       map[string]Sent          `json:"sent"`
	Faults     Faults                   `json:"faults"`
	Rules      *Rules                   `json:"rules,omitempty"`
	Settled    *Settled                 `json:"settled,omitempty"`
	AfterKill  *Loss                    `json:"after_kill,omitempty"`
	Backups    *BackupReport            `json:"backups,omitempty"`
	Peers      map[string]PeerReport    `json:"peers,omitempty"`
	Timeline   []Point                  `json:"timeline"`
	Phases     []Phase                  `json:"phases,omitempty"`

	// Wait splits the time until a write has been read back.
	Wait []WaitPart `json:"wait,omitempty"`

	QueryNodes []NodeCost `json:"query_nodes,omitempty"`
	// Strain is by how much the nodes' counters of waits, refusals, hedges and retries rose.
	Strain map[string]float64 `json:"strain,omitempty"`

	ViolationNotes map[string]Notes `json:"violation_notes,omitempty"`
	ErrorNotes     map[string]Notes `json:"error_notes,omitempty"`
	RetryNotes     map[string]Notes `json:"retry_notes,omitempty"`

	Part *Part `json:"part,omitempty"`
}

// Load is a rate of work.
type Load struct {
	Writes  float64 `json:"writes_per_s"`
	Samples float64 `json:"samples_per_s"`
	Lines   float64 `json:"lines_per_s"`
	Spans   float64 `json:"spans_per_s"`
	Queries float64 `json:"queries_per_s"`
	// Series is how many the queries of metrics select. It grows with nearly the square of the scale.
	Series float64 `json:"series_selected_per_s"`
}

// Latency sums up one class of operations.
type Latency struct {
	Count   int64  `json:"count"`
	GivenUp int64  `json:"given_up"`
	Retries int64  `json:"retries"`
	P50     Millis `json:"p50_ms"`
	P99     Millis `json:"p99_ms"`
	P999    Millis `json:"p999_ms"`
	Max     Millis `json:"max_ms"`
}

// Cost is what a group of processes used.
type Cost struct {
	Count    int     `json:"count"`
	Cores    float64 `json:"cores"`
	MemoryGB float64 `json:"memory_gb"`
}

// Sent is all that was acknowledged of one signal, the warm-up included and each write once.
type Sent struct {
	Rows     int64 `json:"rows"`
	Bytes    int64 `json:"bytes"`
	RawBytes int64 `json:"uncompressed_bytes"`
}

// Settled is the store some time after the writes stopped.
type Settled struct {
	Seconds     float64 `json:"seconds"`
	Objects     int64   `json:"objects"`
	StoredBytes int64   `json:"stored_bytes"`
	EverPut     int64   `json:"objects_ever_put"`
	Share       float64 `json:"share_left"`

	Folders map[string]launch.Stored `json:"folders"`
}

// Point describes the part of the run since the point before it.
type Point struct {
	Second       float64  `json:"second"`
	Objects      int64    `json:"objects"`
	StoredBytes  int64    `json:"stored_bytes"`
	MemoryGB     float64  `json:"memory_gb"`
	Cores        float64  `json:"cores"`
	Writes       float64  `json:"writes_per_s"`
	AckP99       Millis   `json:"ack_p99_ms"`
	WriteReadP99 Millis   `json:"write_read_p99_ms"`
	VisibleP99   Millis   `json:"visible_p99_ms"`
	RuleP99      Millis   `json:"rule_p99_ms"`
	Violations   int64    `json:"violations"`
	SegmentReads *float64 `json:"segment_bytes_read_over_committed"`
	Bill
	Activity
}

func (r *run) report(ctx context.Context, s *samples, settled *Settled) *Report {
	from, to := s.first, s.last
	span := to.at.Sub(from.at)
	rate := func(a, b int64) float64 { return perSecond(float64(b-a), to.store.at.Sub(from.store.at)) }
	a, b := from.store.Requests, to.store.Requests
	if from.store.at.IsZero() {
		b = a // there is nothing to count from
	}
	out := &Report{
		Scale: r.Fleet.Scale, Seed: r.Fleet.Seed, Largest: r.Fleet.Largest, Seconds: r.Duration.Seconds(), WarmupSeconds: r.Warmup.Seconds(),
		Puts: rate(a.Put, b.Put), Lists: rate(a.List, b.List), Gets: rate(a.Get, b.Get), Deletes: rate(a.Delete, b.Delete),
		Offered: to.offered.rateSince(from.offered, span), Achieved: to.achieved.rateSince(from.achieved, span),
		Objects: to.store.Objects, StoredBytes: to.store.Bytes, Checked: r.meters.checked.Load(),
		Folders: to.store.Folders, Faults: r.faults, Rules: r.rules, Settled: settled, Timeline: s.timeline, Sent: map[string]Sent{},
	}
	out.Mixed, out.Repeated = r.Fleet.Mixed, r.Fleet.Repeated
	out.Unaudited = !r.audited
	if s.measured < r.Duration && ctx.Err() != nil {
		out.CutShort = new(s.measured.Seconds())
	}
	if r.past.seconds > 0 {
		out.AgeSeconds = float64(r.past.seconds)
		out.Aged = &r.past.Aged
	}
	out.addLatencies(r.meters.latency)
	out.addCosts(r, s)
	out.addActivity(r.activity)
	out.addNodes(r.nodeTotals, r.Queriers)
	out.addWait(r.nodeTotals, from.store, to.store)
	out.addWorstWindow()
	out.Zones, out.Uneven = r.Zones, r.Uneven
	out.SegmentReads = to.store.segmentReadsSince(from.store)
	out.Bill = billBetween(from, to)
	out.Backups = r.backupReport
	out.AfterKill, out.Peers = r.loss, map[string]PeerReport{}
	for _, p := range r.peers {
		out.Peers[p.peer.Name] = p.peerReport(ctx)
	}
	for _, signal := range fleet.Signals {
		m := &r.meters.signals[signal]
		out.Sent[signal.String()] = Sent{m.achievedRows.Load(), m.sentBytes.Load(), m.rawBytes.Load()}
	}
	if r.Cluster != nil {
		for _, crash := range r.Cluster.Crashes() {
			out.Crashes++
			r.meters.errors.note("crash", crash.Error())
		}
	}
	out.ViolationNotes, out.Violations = r.meters.violations.read()
	out.ErrorNotes, out.Errors = r.meters.errors.read()
	out.RetryNotes, _ = r.meters.refusals.read()
	if r.recorder != nil {
		r.recorder.Ran = int(s.measured / time.Second)
		out.Scenario = r.recorder.assess(out)
	}
	if r.Parts > 1 {
		out.Part = r.part(s.spells)
	}
	return out
}

// Unfinished says what the run left out, or returns "".
func (out *Report) Unfinished() string {
	switch {
	case out.CutShort != nil:
		return fmt.Sprintf("cut short after %g of %g s, and not audited", *out.CutShort, out.Seconds)
	case out.Unaudited:
		return "not audited to the end"
	}
	return ""
}

func (m *meters) latency(c class) Latency {
	return m.classes[c].latency.read().latency(m.classes[c].retries.Load())
}

func (out *Report) addLatencies(latency func(class) Latency) {
	out.Classes, out.GivenUp, out.Retries = map[string]Latency{}, 0, 0
	for c := range classCount {
		l := latency(c)
		out.Classes[c.String()] = l
		if c.isRequest() {
			out.GivenUp, out.Retries = out.GivenUp+l.GivenUp, out.Retries+l.Retries
		}
	}
	out.AckP99, out.WriteReadP99, out.VisibleP99 = out.Classes[ack.String()].P99, out.Classes[writeRead.String()].P99, out.Classes[visible.String()].P99
}

// addWorstWindow passes over the points in which no write was read back.
func (out *Report) addWorstWindow() {
	worst := math.NaN()
	for _, p := range out.Timeline {
		if p99 := float64(p.WriteReadP99); math.IsNaN(worst) || p99 > worst {
			worst = p99
		}
	}
	out.WorstWriteReadP99 = Millis(worst)
}

func (out *Report) addCosts(r *run, s *samples) {
	from, to := s.first, s.last
	span := to.at.Sub(from.at)
	ingest := Cost{len(r.Ingesters), cores(from.ingest, to.ingest, span), gigabytes(slices.Max(append(s.ingestRSS, 0)))}
	query := Cost{len(r.Queriers), cores(from.query, to.query, span), gigabytes(slices.Max(append(s.queryRSS, 0)))}
	out.Processes = map[string]Cost{
		"ingest": ingest, "query": query,
		"stand_in":  {1, cores(from.standIn, to.standIn, span), gigabytes(to.standIn.RSS)},
		"generator": {1, cores(from.lab, to.lab, span), gigabytes(to.lab.RSS)},
	}
	out.Cores = rounded(ingest.Cores + query.Cores)
	out.addEfficiency()
	own, late := out.Processes["generator"], out.Classes[lag.String()]
	out.Generators = []Generator{{
		Cores: own.Cores, CPUs: runtime.GOMAXPROCS(0), MemoryGB: own.MemoryGB, Writes: out.Achieved.Writes, LagP99: late.P99, LagMax: late.Max,
		Stolen: to.machine.stolenSince(from.machine), WorstStolen: s.worstStolen,
		ChecksSeconds: rounded(r.checksAfterLoad.Seconds()), AuditSeconds: rounded(r.auditTook.Seconds()),
	}}
	for i := range s.ingestRSS {
		out.MemoryGB = max(out.MemoryGB, gigabytes(s.ingestRSS[i]+s.queryRSS[i]))
	}
}

func (out *Report) addEfficiency() {
	if a := out.Achieved; out.Cores > 0 {
		out.RowsPerCoreSecond = rounded((a.Samples + a.Lines + a.Spans) / out.Cores)
	}
}

// load returns the totals so far, not yet divided by time.
func (m *meters) load() (offered, achieved Load) {
	var offeredRows, achievedRows [len(fleet.Signals)]float64
	var offeredWrites, achievedWrites int64
	for i := range m.signals {
		s := &m.signals[i]
		offeredRows[i], achievedRows[i] = float64(s.offeredRows.Load()), float64(s.achievedRows.Load())
		offeredWrites, achievedWrites = offeredWrites+s.offeredWrites.Load(), achievedWrites+s.achievedWrites.Load()
	}
	total := func(writes int64, rows [len(fleet.Signals)]float64, queries, series int64) Load {
		return Load{float64(writes), rows[fleet.Metrics], rows[fleet.Logs], rows[fleet.Traces], float64(queries), float64(series)}
	}
	offered = total(offeredWrites, offeredRows, m.queriesOffered.Load(), m.seriesOffered.Load())
	achieved = total(achievedWrites, achievedRows, m.queriesAchieved.Load(), m.seriesAchieved.Load())
	return offered, achieved
}

func (l Load) rateSince(from Load, span time.Duration) Load {
	return Load{
		perSecond(l.Writes-from.Writes, span), perSecond(l.Samples-from.Samples, span), perSecond(l.Lines-from.Lines, span),
		perSecond(l.Spans-from.Spans, span), perSecond(l.Queries-from.Queries, span), perSecond(l.Series-from.Series, span),
	}
}

func cores(from, to launch.Usage, span time.Duration) float64 {
	return perSecond((to.CPU - from.CPU).Seconds(), span)
}

func perSecond(x float64, span time.Duration) float64 {
	if span <= 0 {
		return 0
	}
	return rounded(x / span.Seconds())
}

func gigabytes(bytes int64) float64 { return rounded(float64(bytes) / 1e9) }
func rounded(x float64) float64     { return math.Round(x*1000) / 1000 }
