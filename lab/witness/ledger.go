package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// eraseTenant deletes. The probes' tenant gets the same rows and deletes none, so its graphs may come from caches.
const eraseTenant = "erase"

const (
	ledgerPods   = 6
	ledgerTraces = 8
	ledgerMillis = 40 * 60_000
)

// An entry is one sample, line or span.
type entry struct {
	at            int64 // in nanoseconds
	n, pod, value int
	level         string
}

func (e entry) podName() string { return fmt.Sprint("p", e.pod) }
func (e entry) line() string    { return fmt.Sprintf("level=%s v=%d word=w%dx", e.level, e.value, e.n) }

// Ledger is some rows of one signal, which are written late, again and in no order, and deleted in part.
// Each change is sent until it is acknowledged, and no question is asked meanwhile, so every answer is known exactly.
type Ledger struct {
	Signal, Name string
	Story        []string // every change and question

	id        uint64
	base      int64
	written   []entry
	tokens    map[string][]string
	deleted   []func(entry) bool
	deletedAt []int64
	liftable  []uint64
	lifting   url.Values // what the first reply about liftable[0] said to ask again with
}

func (l *Ledger) note(format string, args ...any) {
	locked(func() {
		l.Story = append(l.Story, fmt.Sprintf("%.1fs ", time.Since(began).Seconds())+fmt.Sprintf(format, args...))
	})
}

func (l *Ledger) service(pod int) string { return fmt.Sprint(l.Name, "-", pod%3) }
func (l *Ledger) trace(n int) string     { return fmt.Sprintf("d%015x%016x", n%ledgerTraces, l.id) }

func (l *Ledger) rowsOf(tenant string) []entry {
	if tenant != eraseTenant {
		return slices.Clone(l.written)
	}
	return notCovered(l.written, l.deleted)
}

func notCovered(rows []entry, deletions []func(entry) bool) []entry {
	return where(rows, func(e entry) bool {
		return !slices.ContainsFunc(deletions, func(covers func(entry) bool) bool { return covers(e) })
	})
}

// stored returns how many rows Pail makes of some entries.
func (l *Ledger) stored(rows []entry) int {
	if l.Signal == "metrics" {
		return 2 * len(rows) // a float and a histogram
	}
	return len(rows)
}

// batches are in order of time, but for a few that come late. Those have a stretch of time, or rows from all over it.
func (l *Ledger) batches(d dice) [][]entry {
	const stretches, strays = 10, 3
	interval := map[string]int64{"metrics": 15_000, "logs": 5000, "traces": 30_000}[l.Signal]
	all := make([][]entry, stretches+strays)
	n := 0
	for t := int64(0); t < ledgerMillis; t += interval {
		for pod := range ledgerPods {
			e := entry{at: (l.base + t) * 1e6, n: n, pod: pod, value: (int(t/interval)+7*pod)%50*(pod+1) + 1, level: pick(d, "info", "info", "warn", "error")}
			if pod%2 == 1 {
				e.at += d.Int64N(interval) * 1e6
			}
			if l.Signal == "logs" {
				e.at += pick[int64](d, 0, 0, 1, -1, 300_007)
			}
			batch := int(t * stretches / ledgerMillis)
			if d.oneIn(20) {
				batch = stretches + int(t*strays/ledgerMillis)
			}
			all[batch] = append(all[batch], e)
			n++
		}
	}
	late := d.IntN(stretches)
	all = append(slices.Concat(all[:late], all[late+1:]), all[late])
	d.Shuffle(7, func(i, j int) { all[6+i], all[6+j] = all[6+j], all[6+i] })
	return slices.DeleteFunc(append([][]entry{slices.Concat(all[:6]...)}, all[6:]...), func(b []entry) bool { return len(b) == 0 })
}

func (l *Ledger) parcel(rows []entry) parcel {
	var samples []byte
	var list []m
	for pod := range ledgerPods {
		var floats, histograms []byte
		var lines [][]string
		var spans []m
		for _, e := range where(rows, func(e entry) bool { return e.pod == pod }) {
			floats = append(floats, sample(float64(e.value), e.at/1e6)...)
			histograms = append(histograms, field(4, varint(1, int64(e.value)), double(3, float64(e.value)), varint(4, int64(2*(pod%2))),
				field(11, varint(1, int64(2*pod)), varint(2, 1)), field(12, binary.AppendUvarint(nil, uint64(2*e.value))), varint(15, e.at/1e6))...)
			lines = append(lines, []string{fmt.Sprint(e.at), e.line()})
			spans = append(spans, m{"traceId": l.trace(e.n), "spanId": fmt.Sprintf("%016x", e.n+1), "name": fmt.Sprint("t", e.n%ledgerTraces),
				"startTimeUnixNano": fmt.Sprint(e.at), "endTimeUnixNano": fmt.Sprint(e.at + int64(e.value)*1e6), "attributes": attributes("word", fmt.Sprint(l.Name, "w", e.n))})
		}
		if lines == nil {
			continue
		}
		labels := []string{"job", l.service(pod), "ledger", l.Name, "pod", fmt.Sprint("p", pod)}
		switch l.Signal {
		case "metrics":
			samples = slices.Concat(samples, series(floats, append([]string{"__name__", "owed_total"}, labels...)...), series(histograms, append([]string{"__name__", "waits"}, labels...)...))
		case "logs":
			list = append(list, m{"stream": m{"service_name": l.service(pod), "ledger": l.Name, "pod": fmt.Sprint("p", pod)}, "values": lines})
		case "traces":
			list = append(list, m{"resource": m{"attributes": attributes("service.name", l.Name)}, "scopeSpans": []m{{"spans": spans}}})
		}
	}
	switch l.Signal {
	case "metrics":
		return remoteWrite(samples)
	case "logs":
		return jsonParcel("/loki/api/v1/push", m{"streams": list})
	}
	return jsonParcel("/v1/traces", m{"resourceSpans": list})
}

func where(rows []entry, is func(entry) bool) []entry {
	return slices.DeleteFunc(slices.Clone(rows), func(e entry) bool { return !is(e) })
}

func (l *Ledger) write(ctx context.Context, d dice, rows []entry) {
	l.tokens[eraseTenant] = append(l.tokens[eraseTenant], l.writeUnderDeletions(ctx, d, rows))
	l.tokens[probeTenant] = append(l.tokens[probeTenant], l.parcel(rows).deliver(ctx, d))
	l.note("wrote %d rows from %d to %d", len(rows), rows[0].at, rows[len(rows)-1].at)
}

// selector returns one for a deletion, and what it means.
func (l *Ledger) selector(d dice) (string, func(entry) bool) {
	some := pick(d, l.written...)
	all := fmt.Sprintf(`{ledger=%q}`, l.Name)
	if l.Signal == "traces" {
		return l.trace(some.n), func(e entry) bool { return l.trace(e.n) == l.trace(some.n) }
	}
	switch d.IntN(map[string]int{"metrics": 3, "logs": 7}[l.Signal]) {
	case 0:
		return fmt.Sprintf(`{ledger=%q, pod=%q}`, l.Name, some.podName()), func(e entry) bool { return e.pod == some.pod }
	case 1:
		label := map[string]string{"metrics": "job", "logs": "service_name"}[l.Signal]
		return fmt.Sprintf(`{%s=%q, pod!=%q}`, label, l.service(some.pod), some.podName()), func(e entry) bool { return e.pod == (some.pod+3)%ledgerPods }
	case 2:
		return fmt.Sprintf(`{ledger=%q, pod=~"p[14]", absent=""}`, l.Name), func(e entry) bool { return e.pod%3 == 1 }
	case 3:
		return all + ` |= "7x" != "warn"`, func(e entry) bool { return e.n%10 == 7 && e.level != "warn" }
	case 4:
		return fmt.Sprintf(`%s | logfmt | v > %d`, all, some.value), func(e entry) bool { return e.value > some.value }
	case 5:
		return all + ` | detected_level="error"`, func(e entry) bool { return e.level == "error" }
	}
	return fmt.Sprintf(`%s |= "w%dx"`, all, some.n), func(e entry) bool { return e.n == some.n }
}

// admin sends a request about deletions until a node of the build under test answers it, or ctx ends.
func admin(ctx context.Context, d dice, method, path string, form url.Values, reply any) bool {
	for sleep(ctx, 200*time.Millisecond) {
		if n := anyNode(d); n.current.Load() {
			patience := pick(d, 30*time.Second, 30*time.Second, 30*time.Second, d.between(10*time.Millisecond, time.Second))
			e, _, body := call(n, patience, method, path+"?"+form.Encode(), nil, "X-Scope-OrgID", eraseTenant)
			if answered(e, method+" "+path) {
				hold("P161", len(body) == 0 || json.Unmarshal(body, reply) == nil, "%s gave %.200s", path, body)
				return true
			}
		}
	}
	return false
}

// erase deletes some rows. Its bounds are the very times of rows, which are included.
func (l *Ledger) erase(ctx context.Context, d dice) {
	text, matches := l.selector(d)
	form, covers := url.Values{"signal": {l.Signal}, "match[]": {text}}, matches
	if l.Signal != "traces" {
		a, b := pick(d, l.written...).at, pick(d, l.written...).at
		if d.oneIn(3) {
			a, b = (l.base-1000)*1e6, (l.base+ledgerMillis)*1e6
		}
		form.Set("start", time.Unix(0, min(a, b)).UTC().Format(time.RFC3339Nano))
		form.Set("end", time.Unix(0, max(a, b)).UTC().Format(time.RFC3339Nano))
		covers = func(e entry) bool { return matches(e) && min(a, b) <= e.at && e.at <= max(a, b) }
	}
	var preview struct{ Signals []struct{ Rows int } }
	if !admin(ctx, d, "POST", "/api/v1/deletions/preview", form, &preview) {
		return
	}
	want := l.stored(where(l.rowsOf(eraseTenant), covers))
	hold("P161", len(preview.Signals) == 1 && preview.Signals[0].Rows == want, "the preview of %v counted %v, not %d", form, preview.Signals, want)

	path := "/api/v1/deletions"
	if l.Signal != "traces" && d.oneIn(3) {
		form.Del("signal")
		if path = "/api/v1/admin/tsdb/delete_series"; l.Signal == "logs" {
			path, form["query"] = "/loki/api/v1/delete", form["match[]"]
			form.Del("match[]")
		}
	}
	var made struct{ ID uint64 }
	if !lying("undelete") && admin(ctx, d, "POST", path, form, &made) {
		count("acknowledged deletions of " + l.Signal)
	}
	if made.ID != 0 {
		l.liftable = append(l.liftable, made.ID)
	}
	l.deleted, l.deletedAt = append(l.deleted, covers), append(l.deletedAt, now())
	l.note("deleted %v by %s as %d", form, path, made.ID)
	count("deletions of " + l.Signal)
}

// lift ends a deletion if its bytes are gone. No row may come back.
func (l *Ledger) lift(ctx context.Context, d dice) {
	var reply struct {
		Lifted   bool
		StoredBy int64 `json:"stored_by"`
	}
	if len(l.liftable) == 0 || !admin(ctx, d, "DELETE", fmt.Sprint("/api/v1/deletions/", l.liftable[0]), l.lifting, &reply) {
		return
	}
	if !reply.Lifted { // without stored_by it would wait for ever newer writes
		l.lifting = url.Values{"stored_by": {fmt.Sprint(reply.StoredBy)}}
		return
	}
	l.note("lifted %d", l.liftable[0])
	l.liftable, l.lifting = l.liftable[1:], nil
	count("deletions of " + l.Signal + " lifted")
}

// keepLedger makes a ledger's changes, and asks its questions after each. It goes on asking in wg until ctx ends.
func keepLedger(ctx context.Context, d dice, wg *sync.WaitGroup, signal string) {
	l := &Ledger{Signal: signal, id: d.Uint64(), tokens: map[string][]string{}}
	l.Name = fmt.Sprintf("l%x", l.id)
	l.base = (now()-ledgerMillis)/60_000*60_000 - pick[int64](d, 0, 0, 45, 300)*60_000
	locked(func() { history.Ledgers = append(history.Ledgers, l) })
	batches, questions := l.batches(d), l.questions(d)
	ask := func(d dice, questions []question) bool {
		all := true
		for _, q := range questions {
			all = l.ask(d, q, probeTenant) && all
			all = l.ask(d, q, eraseTenant) && all
		}
		l.askElsewhere(d)
		return all
	}
	some := func(d dice) []question {
		return []question{questions[0], questions[1], pick(d, questions...), pick(d, questions...)}
	}
	for i, batch := range batches {
		l.write(ctx, d, batch)
		l.written = append(l.written, batch...)
		if i%2 == 1 && i > 1 {
			l.erase(ctx, d)
		}
		if d.oneIn(2) {
			l.write(ctx, d, pick(d, batches[:i+1]...))
		}
		if ctx.Err() != nil { // a change may be in doubt
			return
		}
		ask(d, some(d))
	}
	locked(func() { ledgerAudits = append(ledgerAudits, func(d dice) bool { return ask(d, questions) }) })
	count("ledgers of " + l.Signal)
	wg.Go(func() {
		if sleep(ctx, (deletionReach+1000)*time.Millisecond) { // now a healthy node must reject every deleted row
			for _, batch := range batches {
				l.writeUnderDeletions(ctx, d, batch)
			}
		}
		// A write that was given up may be stored for as long as a node sleeps, and after a lift its rows would rightly be kept.
		for quiet := now() + 100_000; sleep(ctx, 15*time.Second); ask(d, some(d)) {
			if now() > quiet {
				l.lift(ctx, d)
			}
		}
	})
}

func (l *Ledger) changes() (text string) {
	locked(func() {
		text = strings.Join(slices.DeleteFunc(slices.Clone(l.Story), func(s string) bool { return strings.Contains(s, "s asked ") }), "\n    ")
	})
	return text
}
