package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// scenes are faults that bring requests and checks of their own.
const scenes = "termrolling narrow blindrules noblocks"

// rollingRestart replaces the nodes one by one. Each has just been given buffered writes.
func rollingRestart(d dice) {
	for _, i := range d.Perm(len(members())) {
		n := members()[i]
		if !n.busy.CompareAndSwap(false, true) {
			continue
		}
		bufferJustNow(n)
		n.term()
		n.start()
		n.busy.Store(false)
		for try, e := 0, (Exchange{}); try < 100 && e.Status != 200; try++ {
			time.Sleep(100 * time.Millisecond)
			e, _, _ = call(n, time.Second, "GET", "/ready", nil)
		}
	}
}

// undisturbed says that no fault but f has been on since a little before it.
func undisturbed(f *Fault) (alone bool) {
	alone = true
	locked(func() {
		for _, other := range history.Faults {
			if other != f && !other.harmless() && (other.To == 0 || other.To > f.From-10_000) {
				alone = false
			}
		}
	})
	return alone
}

// narrowLink is the bytes a second that each node can send to the bucket during the fault "narrow".
const narrowLink = 3_450_000

// noise returns lines of 1,000 bytes that hardly compress.
func noise(d dice, count int) []string {
	lines := make([]string, count)
	for i := range lines {
		line := make([]byte, 1000)
		for k := range line {
			line[k] = byte('#' + d.IntN(57))
			if d.oneIn(3) {
				line[k] = byte('^' + d.IntN(33))
			}
		}
		lines[i] = strings.NewReplacer("<", " ", ">", "!", "&", "]").Replace(string(line))
	}
	return lines
}

// largeBufferedWrite sends megabytes that do not compress. Once they are acknowledged
// they must be committed over the slow link, and the node must then take others' writes.
func largeBufferedWrite(d dice, f *Fault, n *node) {
	service, at := fmt.Sprint("large", d.Uint64()), now()
	lines := noise(d, pick(d, 8000, 20_000, 28_000))
	e, _, _ := call(n, 25*time.Second, "POST", "/loki/api/v1/push", pushBody(m{"service_name": service}, at, lines),
		"Content-Type", "application/json", "X-Scope-OrgID", greedyTenant, "X-Write-Mode", "buffered")
	count(fmt.Sprint("large buffered writes with status ", e.Status))
	if e.Status != 204 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	seen := 0
	for seen == 0 && sleep(ctx, time.Second) {
		query := fmt.Sprintf(`sum(count_over_time({service_name=%q}[1m]))`, service)
		_, found := post(anyNode(d), 20*time.Second, greedyTenant, "/loki/api/v1/query", url.Values{"query": {query}, "time": {nano(at + 1000)}})
		for _, s := range found.Data.Result {
			seen = int(number(s.Value[1]))
		}
	}
	hold("P10", seen == 0 || seen == len(lines), "a query saw %d of the %d lines of one write", seen, len(lines))
	token := retried(ctx, func() string { return push(n, probeTenant, m{"service_name": service}, now(), "small") })
	if undisturbed(f) {
		hold("P6", seen > 0, "a buffered write of %d kB to node %d was not stored 90 s later", len(lines), n.i)
		hold("P91", token != "", "node %d took no small write within 90 s of another tenant's %d kB", n.i, len(lines))
	}
}

const (
	lateTenant = "latecomer"
	lateGroups = 12
)

// lateAlerts says whether each alert of lateTenant was last sent as firing, by file and group.
var lateAlerts = map[[2]string]bool{}

// loadRulesNow loads groups whose alerts fire at once. All must be sent, though one node cannot read them.
// It returns a function that deletes them, after which all must be resolved.
func loadRulesNow(d dice, f *Fault) (remove func()) {
	file := fmt.Sprint("file", d.Uint32())
	ask := func(method, body string) bool {
		for range 40 {
			e, _, _ := call(anyNode(d), 5*time.Second, method, "/api/v1/rules/files/"+file, []byte(body), "X-Scope-OrgID", lateTenant)
			if e.Status/100 == 2 || e.Status == 404 {
				return true
			}
			time.Sleep(200 * time.Millisecond)
		}
		return false
	}
	await := func(want int, within time.Duration) (firing int) {
		for end := time.Now().Add(within); ; time.Sleep(time.Second) {
			firing = 0
			locked(func() {
				for key, fires := range lateAlerts {
					if fires && key[0] == file {
						firing++
					}
				}
			})
			if firing == want || time.Now().After(end) {
				return firing
			}
		}
	}
	group := "{name: g#, interval: 2s, rules: [{alert: Loaded, expr: vector(1), labels: {file: " + file + ", group: g#}}]}"
	if ask("PUT", "groups: ["+list(lateGroups, group, ",")+"]") {
		firing := await(lateGroups, 2*time.Minute)
		if undisturbed(f) {
			hold("P76", firing == lateGroups, "2 minutes after %d groups were loaded, with node %v cut from the bucket, %d had sent their alert", lateGroups, f.Nodes, firing)
		}
	}
	return func() {
		if ask("DELETE", "") {
			locked(func() { deletedFiles = append(deletedFiles, file) })
		}
	}
}

var deletedFiles []string

// stillFiring returns the alerts of deleted files whose last word was not their end. The caller holds mu.
func stillFiring() (found [][2]string) {
	for _, file := range deletedFiles {
		for key, fires := range lateAlerts {
			if fires && key[0] == file {
				found = append(found, key)
			}
		}
	}
	return found
}
