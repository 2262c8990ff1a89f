package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// edgeTenant has the rules and rows of the faults in edges.
const edgeTenant = "edge"

// awaitedAlert is an alert named Awaited, which is known by its label "case".
type awaitedAlert struct {
	promise, about string
	due            int64 // if it may come after the others
	heard          int64 // when it first fired
	forbidden      bool
	fired          bool
	firing         [len(deaf)]bool // as each receiver last heard
}

func (a *awaitedAlert) open() bool { return slices.Contains(a.firing[:], true) }

// awaited is guarded by mu.
var awaited = map[string]*awaitedAlert{}

func awaitedCase(name string) *awaitedAlert {
	if awaited[name] == nil {
		awaited[name] = &awaitedAlert{}
	}
	return awaited[name]
}

// await demands that an alert is sent as firing, and then as resolved, by the end of the run.
func await(name, promise, format string, args ...any) {
	locked(func() {
		a := awaitedCase(name)
		a.promise = promise
		a.about = fmt.Sprintf("from %.1fs: ", time.Since(began).Seconds()) + fmt.Sprintf(format, args...)
	})
}

func forbid(name, format string, args ...any) {
	await(name, "P83", format, args...)
	locked(func() { awaited[name].forbidden = true })
}

func hearAwaited(name string, to int, firing bool, startsAt time.Time) {
	locked(func() {
		a := awaitedCase(name)
		if firing && !a.fired {
			a.fired = true
			a.heard = wallNow()
			say("the alert %s came, and starts at %s", name, sec(startsAt.UnixMilli()))
		}
		a.firing[to] = firing
	})
}

// stillAwaited says that an alert has not ended, or, if the wait is young, that one has not come. The caller holds mu.
func stillAwaited(young bool) bool {
	for _, a := range awaited {
		if a.promise != "" && (a.open() || young && !a.fired && !a.forbidden) {
			return true
		}
	}
	return false
}

// lateAlertsAreOpen says that the alert of a late line may still come, or has just come and not ended.
func lateAlertsAreOpen() (open bool) {
	locked(func() {
		for _, a := range awaited {
			coming := !a.fired && wallNow() < a.due
			ending := a.due != 0 && a.open() && wallNow() < a.heard+4*60_000
			open = open || coming || ending
		}
	})
	return open
}

func checkAwaited() {
	for lateAlertsAreOpen() {
		time.Sleep(time.Second)
	}
	all := map[string]awaitedAlert{}
	locked(func() {
		for name, a := range awaited {
			all[name] = *a
		}
	})
	for _, name := range slices.Sorted(maps.Keys(all)) {
		a := all[name]
		if a.promise == "" {
			continue
		}
		hold(a.promise, a.fired != a.forbidden, "the alert %s was sent: %v. It is %s", name, a.fired, a.about)
		if a.fired {
			hold("P79", !a.open(), "the alert %s never ended. It is %s", name, a.about)
		}
	}
}

// loadFile goes straight to the bucket, so it works while no node does.
func loadFile(name, text string) bool {
	path := filepath.Join(*dir, name)
	must("", os.WriteFile(path, []byte(text), 0o644))
	defer os.Remove(path)
	said, err := pail("rules", "load", "--tenant", edgeTenant, path)
	hold("P86", err == nil || damageIsOn(), "pail rules load of %s: %v: %.300s", text, err, said)
	return err == nil
}

// lateAlertsWithin is how long after a late line's time its alert may come, by docs/rules.md.
const lateAlertsWithin = 30 * 60_000

const lateLineRules = `groups:
- name: plain
  interval: 5s
  rules:
  - {alert: Awaited, expr: 'sum by (case) (count_over_time({service_name="plain"} |= "" [10s])) > 0'}
- name: held
  interval: 5s
  rules:
  - {alert: Awaited, for: 5s, expr: 'sum by (case) (count_over_time({service_name="held"} |= "" [20s])) > 0'}
- name: recorded
  interval: 5s
  rules:
  - {record: lines, expr: 'sum by (case) (count_over_time({service_name="recorded"} |= "" [10s]))'}
  - {alert: Awaited, expr: 'lines > 0'}
`

// sendLateLines sends a line for each of lateLineRules, stamped up to 10 minutes ago. Each must trip its alert.
func sendLateLines(d dice) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, rule := range []string{"plain", "held", "recorded"} {
		age := min(pick[int64](d, 0, 40_000, 150_000, 600_000), now()-history.Loaded)
		at := wallNow() - age
		name := fmt.Sprint(rule, "-", d.Uint32())
		send := func() string {
			return push(anyNode(d), edgeTenant, m{"service_name": rule, "case": name}, at, "declined")
		}
		if retried(ctx, send) != "" {
			await(name, "P89", "of a line that was acknowledged %d s after its time", (wallNow()-at)/1000)
			locked(func() { awaited[name].due = at + lateAlertsWithin })
		}
	}
}

// editInOutage stores a cause that comes and goes while every query node is dead, and changes its rules before they return.
func editInOutage(d dice, killQueryNodes func()) {
	cause := fmt.Sprint("cause_", d.Uint32())
	var files []string
	for range 6 {
		file := fmt.Sprint("edited", d.Uint32())
		if loadFile(file, awaitedRule("g", "1s", cause+" > 0", "old-"+file)) {
			files = append(files, file)
		}
	}
	if !d.oneIn(3) { // otherwise no node may ever have seen the rules
		time.Sleep(8 * time.Second)
	}
	high := wallNow() + 8000
	low := high + 5000
	body := slices.Concat(series(sample(1, high), "__name__", cause), series(sample(0, low), "__name__", cause))
	if !writeSamples(d, body) || wallNow() > high {
		return
	}
	killQueryNodes()
	time.Sleep(time.Duration(low+5000-wallNow()) * time.Millisecond)
	for _, file := range files {
		edits := editFile(d, file, cause)
		await("old-"+file, "P76", "of a cause that came and went in an outage, after which its rule met these edits: %s", edits)
		forbid("new-"+file, "of a rule that was loaded after its cause had gone at %s, by these edits: %s", sec(low), edits)
	}
}

func awaitedRule(group, interval, expr, name string) string {
	return fmt.Sprintf("groups: [{name: %s, interval: %s, rules: [{alert: Awaited, expr: '%s', labels: {case: %s}}]}]", group, interval, expr, name)
}

// editFile makes one edit or three, and names them.
func editFile(d dice, file, cause string) string {
	texts := map[string]string{
		"expression": awaitedRule("g", "1s", cause+" > 5", "old-"+file),
		"group":      awaitedRule("other", "1s", cause+" > 0", "old-"+file),
		"interval":   awaitedRule("g", "1h", cause+" > 0", "old-"+file),
		"labels":     awaitedRule("g", "1s", cause+" > 0", "new-"+file),
	}
	var made []string
	for range pick(d, 1, 1, 3) {
		edit := pick(d, "deletion", "expression", "group", "interval", "labels", "labels")
		made = append(made, edit)
		if edit == "deletion" {
			pail("rules", "delete", "--tenant", edgeTenant, file)
		} else {
			loadFile(file, texts[edit])
		}
	}
	return strings.Join(made, ", ")
}

func writeSamples(d dice, body []byte) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	return retried(ctx, func() string {
		_, h, _ := call(anyNode(d), 5*time.Second, "POST", "/api/v1/write", snappy(body),
			"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Scope-OrgID", edgeTenant)
		return h.Get("X-Commit-Token")
	}) != ""
}
