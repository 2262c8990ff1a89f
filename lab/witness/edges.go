package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// edges are faults that last longer, or come at a worse moment, than the others. Each brings checks of its own.
const edges = "latelines editaway termslow badrecord badobject tailaway lateretry"

func damageIsOn() (on bool) {
	locked(func() {
		on = slices.ContainsFunc(history.Faults, func(f *Fault) bool { return f.damages() && f.To == 0 })
	})
	return on
}

// countLines is a strong read of the lines of a service that are stamped in the hour up to a time.
func countLines(n *node, tenant, service string, at int64) (Exchange, int) {
	form := url.Values{"query": {fmt.Sprintf(`sum(count_over_time({service_name=%q}[1h]))`, service)}, "time": {nano(at)}}
	e, found := post(n, 30*time.Second, tenant, "/loki/api/v1/query", form, "X-Read-Consistency", "strong")
	lines := 0
	for _, s := range found.Data.Result {
		lines = int(number(s.Value[1]))
	}
	return e, lines
}

// termWithBufferedWrites stops a node that has just taken megabytes in buffered mode, and whose bucket answers, but slowly.
// It may have refused them. All that it has acknowledged must be stored.
func termWithBufferedWrites(d dice, f *Fault, n *node, slow rule) {
	const linesEach = 250
	service := fmt.Sprint("drained", d.Uint64())
	at := now()
	var bodies [][]byte
	for i := range pick(d, 4, 16, 48) {
		bodies = append(bodies, pushBody(m{"service_name": service, "w": fmt.Sprint(i)}, at, noise(d, linesEach)))
	}
	defer slow.on()()
	acked := 0
	var writing sync.WaitGroup
	for _, body := range bodies {
		writing.Go(func() {
			e, _, _ := call(n, 25*time.Second, "POST", "/loki/api/v1/push", body,
				"Content-Type", "application/json", "X-Scope-OrgID", edgeTenant, "X-Write-Mode", "buffered")
			if e.Status == 204 {
				locked(func() { acked++ })
			}
		})
	}
	time.Sleep(d.between(100*time.Millisecond, time.Second))
	n.term()
	writing.Wait()
	if !undisturbed(f) {
		return
	}
	locked(func() {
		atAudit = append(atAudit, func(d dice) bool {
			e, lines := countLines(anyNode(d), edgeTenant, service, at+1000)
			if e.Status == 200 {
				hold("P102", lines >= acked*linesEach, "node %d acknowledged %d buffered writes just before SIGTERM (%s), and %d are stored", n.i, acked, f.How, lines/linesEach)
			}
			return e.Status == 200
		})
	})
}

// damageObject spoils or deletes, in the bucket itself, an object of a folder that was written just now.
// No node is left that knows what it held. A record is then put back or repaired, and any other object is put back.
// Either way, the audit must find every write.
func damageObject(d dice, folder string, restartAll func()) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	service := fmt.Sprint("damaged", d.Uint64())
	at := now()
	if retried(ctx, func() string { return push(anyNode(d), edgeTenant, m{"service_name": service}, at, "one line") }) == "" {
		return
	}
	latest, ok := lastPut.Load(folder)
	if !ok {
		return
	}
	path := latest.(string)
	time.Sleep(5 * time.Second) // until a checkpoint has counted it
	sound := object("GET", path, nil)
	if len(sound) == 0 {
		return
	}
	if d.oneIn(2) {
		say("deleting %s", path)
		object("DELETE", path, nil)
	} else {
		say("spoiling %s", path)
		spoilt := slices.Clone(sound)
		spoilt[d.IntN(len(spoilt))] ^= 1
		object("PUT", path, spoilt)
	}
	restartAll()
	time.Sleep(40 * time.Second)
	for _, n := range members() {
		e, _ := countLines(n, silentTenant, service, at+1000)
		hold("P46", e.Status != 500, "while %s was damaged, a tenant that has never written got %+v", path, e)
	}
	promise := "P69"
	if folder == "commits" && !d.oneIn(3) {
		promise = "P67"
		text, err := pail("repair", "--apply")
		say("repair: %v: %.400q", err, text)
		hold("P66", err == nil, "pail repair: %v: %.600s", err, text)
		hold("P1", !strings.Contains(text, "LOSES"), "only the record %s was damaged, and pail repair says: %.600s", path, text)
	} else {
		object("PUT", path, sound)
	}
	time.Sleep(time.Minute)
	for _, n := range members() {
		e, _ := countLines(n, edgeTenant, service, at+1000)
		hold(promise, e.Status != 500, "a minute after %s was mended, a read got %+v", path, e)
	}
}

// silentTenant never writes, so none of its queries needs any object.
const silentTenant = "silent"

// watcher is a live tail that has not been sent all the earlier lines of its query.
type watcher struct {
	service string
	node    *node
	stop    func()
	got     map[string]int // guarded by mu
	ended   chan struct{}
	reason  string // once it has ended
}

// watch returns nil if the tail could not be opened.
func watch(ctx context.Context, d dice, n *node) *watcher {
	w := &watcher{service: fmt.Sprint("watched", d.Uint64()), node: n, got: map[string]int{}, ended: make(chan struct{})}
	if !w.send(ctx, d, now(), strings.Fields(list(150, "first#", " "))...) || !sleep(ctx, 11*time.Second) {
		return nil
	}
	ctx, w.stop = context.WithCancel(ctx)
	go func() {
		defer close(w.ended)
		query := url.Values{"query": {fmt.Sprintf(`{service_name=%q}`, w.service)}}
		_, w.reason = tail(ctx, n, edgeTenant, query, func(line string) { locked(func() { w.got[line]++ }) })
	}()
	if !w.comes("first0") {
		w.stop()
		return nil
	}
	return w
}

// send goes through any node but the tail's own.
func (w *watcher) send(ctx context.Context, d dice, at int64, lines ...string) bool {
	return w.sendBody(ctx, d, pushBody(m{"service_name": w.service}, at, lines))
}

func (w *watcher) sendBody(ctx context.Context, d dice, body []byte) bool {
	others := slices.DeleteFunc(members(), func(n *node) bool { return n == w.node })
	return retried(ctx, func() string {
		_, h, _ := call(pick(d, others...), 20*time.Second, "POST", "/loki/api/v1/push", body, "Content-Type", "application/json", "X-Scope-OrgID", edgeTenant)
		return h.Get("X-Commit-Token")
	}) != ""
}

func (w *watcher) times(line string) (n int) {
	locked(func() { n = w.got[line] })
	return n
}

// comes waits for a line, for a minute at most.
func (w *watcher) comes(line string) bool {
	for deadline := time.After(time.Minute); w.times(line) == 0; {
		select {
		case <-w.ended:
			return false
		case <-deadline:
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
	return true
}

// demand wants the tail to catch up, and to have sent each of some lines once. One whose node was killed owes nothing.
func (w *watcher) demand(ctx context.Context, d dice, f *Fault, lines []string) {
	caughtUp := w.send(ctx, d, now(), "last") && w.comes("last")
	time.Sleep(5 * time.Second)
	w.stop()
	<-w.ended
	if w.reason != "" || undisturbed(f) {
		hold("P50", caughtUp, "after %s %s the tail at node %d did not catch up. It closed with: %s", f.Kind, f.How, w.node.i, w.reason)
	}
	for _, line := range lines {
		times := w.times(line)
		hold("P114", times == 1 || times == 0 && !caughtUp, "after %s %s the tail at node %d had sent %q %d times", f.Kind, f.How, w.node.i, line, times)
	}
}

// tailAway keeps a tail's node away for minutes. Meanwhile lines are written, late and twice too, flushed and merged.
func tailAway(d dice, f *Fault, n *node, away func() (back func())) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Minute)
	defer cancel()
	w := watch(ctx, d, n)
	if w == nil {
		return
	}
	var lines []string
	var stamps []int64
	write := func(length time.Duration) {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
			line := fmt.Sprint("line ", len(lines))
			at := now() - pick[int64](d, 0, 0, 3000, 90_000, 40*60_000, -20_000)
			if !w.send(ctx, d, at, line) {
				return
			}
			lines = append(lines, line)
			stamps = append(stamps, at)
			if i := d.IntN(len(lines)); d.oneIn(3) {
				w.send(ctx, d, stamps[i], lines[i])
			}
		}
	}
	write(5 * time.Second)
	back := away()
	write(d.between(100*time.Second, 160*time.Second))
	back()
	write(5 * time.Second)
	time.Sleep(20 * time.Second)
	w.demand(ctx, d, f, lines)
}

// lateRetry sends a write again after its tail has sent 150,000 other streams' lines, and while the tail's node is away.
func lateRetry(d dice, f *Fault, n *node, away func() (back func())) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Minute)
	defer cancel()
	w := watch(ctx, d, n)
	if w == nil {
		return
	}
	at := now()
	w.send(ctx, d, at, "retried")
	for round := range 150 {
		var streams []m
		for pod := range 1000 {
			streams = append(streams, m{"stream": m{"service_name": w.service, "pod": fmt.Sprint(pod)}, "values": [][]string{{nano(now()), fmt.Sprint("round ", round)}}})
		}
		body, _ := json.Marshal(m{"streams": streams})
		w.sendBody(ctx, d, body)
	}
	w.comes("round 149")
	time.Sleep(3 * time.Second)
	back := away()
	w.send(ctx, d, at, "retried")
	time.Sleep(15 * time.Second)
	back()
	w.demand(ctx, d, f, []string{"retried"})
}

// retryOldWrites sends some acknowledged writes again, now that they are merged and their nodes are gone, and reads their books.
func retryOldWrites() {
	var books []*Book
	locked(func() { books = slices.Clone(history.Books) })
	d := newDice(8)
	var wg sync.WaitGroup
	for _, k := range d.Perm(len(books))[:min(len(books), 40)] {
		b := books[k]
		d := d.fork()
		if b.Unstamped && b.Keys == "" || b.brief() || b.Tenant == "bulk" {
			continue
		}
		wg.Go(func() {
			for _, i := range d.Perm(pages)[:8] {
				if len(b.Writes[i]) > 0 && b.Writes[i][0].Acked != 0 && attempt(d, b, i, b.Writes[i][0], anyNode(d), 10*time.Second) {
					count("writes sent again after the audit")
				}
			}
			read(d, b, anyNode(d), "strong", nil, kindsOf(b)[0], false, 30*time.Second)
		})
	}
	wg.Wait()
}
