package check

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"
)

// The kinds of evidence, each counted for each signal.
const (
	sentWrites         = "writes sent"
	acknowledgedWrites = "writes acknowledged"
	retriedWrites      = "writes acknowledged and sent more than once"
	sentReads          = "reads sent"
	answeredReads      = "reads answered"
)

// extremeKind takes the place of the signal in the evidence of extreme books.
const extremeKind = "extreme"

// The evidence that faults happened.
const (
	nodesKilled = "nodes killed"
	partitioned = "times that a partition met a call between nodes"
	wrongWrites = "writes acknowledged by a node with a wrong clock"
	wrongReads  = "reads answered by a node with a wrong clock"
)

// countFaults counts what the nemesis did, and the replies that showed a wrong clock.
func (v *verifier) countFaults() {
	for _, e := range v.Events {
		if v.Evidence["fault "+string(e.Fault)]++; e.OneWay {
			v.Evidence["fault "+string(e.Fault)+", of which one way"]++
		} else if e.Fault == Kill || e.Fault == KillAll {
			v.Evidence[nodesKilled] += len(e.Nodes)
		}
	}
	for _, w := range v.Writes {
		if a, ok := w.acknowledgement(); ok && a.WrongClock {
			v.Evidence[wrongWrites]++
		}
	}
	for _, r := range v.Reads {
		if r.OK() && r.WrongClock {
			v.Evidence[wrongReads]++
		}
	}
}

// requireFaults adds a TooFew violation for what a run was to bring about and did not.
func (r *Report) requireFaults(config Config) {
	needs := map[string]int{nodesKilled: config.Kills}
	if config.Duration >= time.Minute {
		needs[extremeKind+" "+couldBe(Lost)] = 1
	}
	if config.WrongClocks {
		needs[wrongWrites], needs[wrongReads] = 1, 1
	}
	if config.Duration >= 5*time.Minute {
		needs[merges] = 1
		if slices.Contains(config.Faults, Join) {
			needs[splits] = 1
		}
		if slices.Contains(config.Faults, Partition) {
			needs[partitioned] = 1
		}
	}
	for what, need := range needs {
		if r.Evidence[what] < need {
			r.fail(TooFew, fmt.Sprintf("%d %s, where %d are needed\n", r.Evidence[what], what, need))
		}
	}
}

// couldBe names the times that a read had to see a write, on pain of a rule.
func couldBe(rule Rule) string { return "chances to be " + string(rule) }

// Require adds a TooFew violation unless every signal has at least n of each
// kind of evidence, and a quarter of its writes and of its reads succeeded.
func (r *Report) Require(n int) {
	for _, signal := range Signals {
		have := func(what string) int { return r.Evidence[string(signal)+" "+what] }
		for what, need := range map[string]int{
			acknowledgedWrites: max(n, have(sentWrites)/4), retriedWrites: n, answeredReads: max(n, have(sentReads)/4),
			couldBe(Lost): n, couldBe(StaleToken): n, couldBe(StaleStrong): n, couldBe(StaleBounded): n,
		} {
			if have(what) < need {
				r.fail(TooFew, fmt.Sprintf("%s: %d %s, where %d are needed\n", signal, have(what), what, need))
			}
		}
	}
}

// Broken counts the violations of each rule.
func (r Report) Broken() map[Rule]int {
	broken := map[Rule]int{}
	for _, v := range r.Violations {
		broken[v.Rule]++
	}
	return broken
}

// String gives the evidence, and explains the first few violations of each rule. It tells every incident, since any may be a crash.
func (r Report) String() string {
	const examples = 3
	var out strings.Builder
	for _, what := range slices.Sorted(maps.Keys(r.Evidence)) {
		fmt.Fprintf(&out, "%8d  %s\n", r.Evidence[what], what)
	}
	broken, told := r.Broken(), map[Rule]int{}
	for _, v := range r.Violations {
		if told[v.Rule]++; told[v.Rule] <= examples || v.Rule == Incident {
			fmt.Fprintf(&out, "\nVIOLATION %s (%d of %d)\n%s", v.Rule, told[v.Rule], broken[v.Rule], v.Explanation)
		}
	}
	fmt.Fprintf(&out, "\n%d violations %v\n", len(r.Violations), broken)
	return out.String()
}

func clock(t time.Duration) string { return fmt.Sprintf("%.3fs", t.Seconds()) }

// tellSpan gives a span in the history's time, and its start as the nodes' logs would.
func (h History) tellSpan(s Span) string {
	return fmt.Sprintf("%s to %s (%s)", clock(s.Start), clock(s.End), h.Began.Add(s.Start).Format("15:04:05.000"))
}

func (h History) tellExchange(e Exchange) string {
	status := fmt.Sprint(e.Status)
	if e.Status == 0 {
		status = "no reply"
	} else if e.Refused() && !e.RetryAfter {
		status += " without Retry-After"
	}
	return fmt.Sprintf("%s at %s: %s %s", h.tellSpan(e.Span), e.Node, status, strings.TrimSpace(e.Text))
}

func (h History) tellWrite(w Write) string {
	book := h.Books[w.Book]
	text := fmt.Sprintf("write %d: tenant %s, %s book %d slot %d, native %t, buffered %t, untimed %t, key %q\n",
		w.ID, w.Tenant, book.Signal, w.Book, w.Slot, w.Native, w.Buffered, book.untimed(w.Slot), w.Key)
	if book.isExtreme() {
		text += fmt.Sprintf("    extreme: %s, scaled to %d bytes\n", book.Shape, book.Bytes)
	}
	for _, a := range w.Attempts {
		text += fmt.Sprintf("    %s %+v %s\n", h.tellExchange(a.Exchange), a.Encoding, a.Token)
	}
	return text
}

func (h History) tellRead(r Read) string {
	path, _ := url.QueryUnescape(r.Path) // it was escaped here
	text := fmt.Sprintf("read %s\n    GET %.500s\n    tenant %s, level %s, audit %t, tokens %v\n",
		h.tellExchange(r.Exchange), path, r.Tenant, cmp.Or(r.Level, "unset"), r.Audit, r.Tokens)
	for _, line := range slices.Sorted(slices.Values(r.Strange))[:min(len(r.Strange), 5)] {
		text += "    never written: " + line + "\n"
	}
	return text
}

// tellSlot explains what a read saw of a slot, who wrote it, and the faults in between.
func (v *verifier) tellSlot(r Read, slot int) string {
	text := v.tellRead(r) + fmt.Sprintf("    saw each row of slot %d from %d to %d times\n", slot, r.Seen[slot].Least, r.Seen[slot].Most)
	for _, line := range slices.Sorted(slices.Values(r.Uneven)) {
		if strings.HasPrefix(line, fmt.Sprintf("slot %d:", slot)) {
			text += "      " + line + "\n"
		}
	}
	during := r.Span
	for _, w := range v.places[place{r.Tenant, r.Book}] {
		if w.Slot == slot && len(w.Attempts) > 0 {
			text += v.tellWrite(w)
			during.Start = min(during.Start, w.Attempts[0].Start)
		}
	}
	return text + v.tellEvents(during)
}

func (h History) tellEvents(during Span) (text string) {
	const most = 12
	var lines []string
	for _, e := range h.Events {
		if e.Start <= during.End && during.Start <= e.End {
			lines = append(lines, fmt.Sprintf("fault %s: %s %v %s\n", h.tellSpan(e.Span), e.Fault, e.Nodes, e.Note))
		}
	}
	if len(lines) > most {
		lines = slices.Replace(lines, most/2, len(lines)-most/2, "...\n")
	}
	return strings.Join(lines, "")
}
