package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/lab/fleet"
	"pail/lab/launch"
)

// Product is another database that the benchmark knows how to drive.
type Product struct {
	Name      string
	Signal    fleet.Signal
	writePath string
	// flush and merge are the paths, if any, that make it write out and merge what it holds.
	flush, merge string
	// sizes are the gauges in its /metrics that add up to its bytes on disk.
	sizes []string
}

// The products.
var (
	Prometheus = Product{"prometheus", fleet.Metrics, "/api/v1/write", "", "",
		[]string{"prometheus_tsdb_storage_blocks_bytes", "prometheus_tsdb_wal_storage_size_bytes", "prometheus_tsdb_head_chunks_storage_size_bytes"}}
	VictoriaMetrics = Product{"victoriametrics", fleet.Metrics, "/api/v1/write", "/internal/force_flush", "/internal/force_merge",
		[]string{"vm_data_size_bytes"}}
	VictoriaLogs = Product{"victorialogs", fleet.Logs, "/insert/opentelemetry/v1/logs", "/internal/force_flush", "/internal/force_merge",
		[]string{"vl_data_size_bytes"}}
)

// Peer is a running Product, which gets the same writes and queries of its signal as Pail, at the same moments.
type Peer struct {
	Product
	URL string
	// Process, if not nil, is what KillAll kills.
	Process *launch.Process
}

// PeerReport is a peer's figures, measured as the Report's are.
type PeerReport struct {
	Cores             float64            `json:"cores"`
	MemoryGB          float64            `json:"memory_gb"`
	RowsPerCoreSecond float64            `json:"rows_per_core_second"`
	StoredBytes       int64              `json:"stored_bytes"`
	Rows              int64              `json:"rows_acknowledged"`
	Classes           map[string]Latency `json:"classes"`
	AfterKill         *Loss              `json:"after_kill,omitempty"`
	// Unlike counts, by class, the answers that would have been violations had Pail given them.
	Unlike     map[string]Notes `json:"unlike_notes,omitempty"`
	ErrorNotes map[string]Notes `json:"error_notes,omitempty"`
	RetryNotes map[string]Notes `json:"retry_notes,omitempty"`
}

// forPeer returns a run on the same fleet and clock, with its own history and meters.
func (r *run) forPeer(p Peer) *run {
	c := Config{Fleet: r.Fleet, Warmup: r.Warmup, Duration: r.Duration, Part: r.Part, Parts: r.Parts, Progress: r.Progress}
	c.Ingesters, c.Queriers, c.Signals = []string{p.URL}, []string{p.URL}, []fleet.Signal{p.Signal}
	other := newRunOn(r.fleet, c, past{})
	other.peer = &p
	return other
}

// takes reports whether a signal is part of the load.
func (c *Config) takes(s fleet.Signal) bool {
	return len(c.Signals) == 0 || slices.Contains(c.Signals, s)
}

// forEach does something at once for Pail and for each peer that takes a signal.
func (r *run) forEach(s fleet.Signal, do func(*run)) {
	for _, p := range r.peers {
		if p.takes(s) {
			r.background.Go(func() { do(p) })
		}
	}
	do(r)
}

// translate returns a query in the language of the system that is asked.
func (r *run) translate(q fleet.Query) fleet.Query {
	if r.peer != nil {
		return fleet.InLogsQL(q)
	}
	return q
}

// call gets one of a peer's own paths, and notes a failure.
func (r *run) call(ctx context.Context, path string) []byte {
	if path == "" {
		return nil
	}
	answer, err := r.client.attempt(ctx, r.peer.URL, request{path: path, header: http.Header{}})
	if err != nil || answer.status != http.StatusOK {
		r.meters.errors.note(path, fmt.Sprintf("%d %v", answer.status, err))
		return nil
	}
	return answer.body
}

// sumOf adds up all series of some names in Prometheus's text format.
func sumOf(text []byte, names ...string) (sum float64) {
	for line := range bytes.Lines(text) {
		if end := bytes.IndexAny(line, "{ "); end > 0 && slices.Contains(names, string(line[:end])) {
			value, _ := strconv.ParseFloat(strings.TrimSpace(string(line[bytes.LastIndexByte(line, ' '):])), 64)
			sum += value
		}
	}
	return sum
}

// monitorPeer reads a peer's account of itself each second of the measured load.
func (r *run) monitorPeer(ctx context.Context) {
	var first time.Time
	var firstCPU float64
	var firstRows int64
	for at := r.opens; at.Before(r.closes) && sleepUntil(ctx, at); at = at.Add(time.Second) {
		text := r.call(ctx, "/metrics")
		now, cpu, rows := time.Now(), sumOf(text, "process_cpu_seconds_total"), r.meters.signals[r.peer.Signal].achievedRows.Load()
		r.cost.MemoryGB = max(r.cost.MemoryGB, gigabytes(int64(sumOf(text, "process_resident_memory_bytes"))))
		if first.IsZero() && text != nil {
			first, firstCPU, firstRows = now, cpu, rows
		} else if cpu > firstCPU {
			r.cost.Cores, r.cost.RowsPerCoreSecond = perSecond(cpu-firstCPU, now.Sub(first)), rounded(float64(rows-firstRows)/(cpu-firstCPU))
		}
	}
}

// mergePeer has a peer write out what it holds and begin to merge it.
func (r *run) mergePeer(ctx context.Context) {
	const onDiskWithin = 15 * time.Second // a flush only makes rows searchable
	r.call(ctx, r.peer.flush)
	sleepUntil(ctx, time.Now().Add(onDiskWithin))
	r.call(ctx, r.peer.merge)
}

func (r *run) peerReport(ctx context.Context) PeerReport {
	out := r.cost
	out.StoredBytes = int64(sumOf(r.call(ctx, "/metrics"), r.peer.sizes...))
	out.Rows, out.AfterKill, out.Classes = r.meters.signals[r.peer.Signal].achievedRows.Load(), r.loss, map[string]Latency{}
	for c := range classCount {
		if l := r.meters.latency(c); l.Count > 0 {
			out.Classes[c.String()] = l
		}
	}
	out.Unlike, _ = r.meters.violations.read()
	out.ErrorNotes, _ = r.meters.errors.read()
	out.RetryNotes, _ = r.meters.refusals.read()
	return out
}
