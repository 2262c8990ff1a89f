package check

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// visibleWithin is how long after its acknowledgement a write may be missing from a read without a token.
const visibleWithin = 10 * time.Second

// Rule names a way to break a promise.
type Rule string

// The rules. lab/check/README.md says which promise each stands for.
const (
	Lost         Rule = "lost"          // an acknowledged write is missing after everything was killed
	Unsaved      Rule = "unsaved"       // a write that a query showed is missing after everything was killed
	StaleToken   Rule = "stale-token"   // a read misses the write whose token it carries
	StaleStrong  Rule = "stale-strong"  // a strong read misses a write acknowledged before it began
	StaleBounded Rule = "stale-bounded" // a read misses a write acknowledged over 10 s before it began
	StaleStart   Rule = "stale-start"   // a node answers without a write acknowledged before it started
	StaleAny     Rule = "stale-any"     // a read at the level `any` is older than its warning says
	Overtaken    Rule = "overtaken"     // a read is refused because of compaction
	Unavailable  Rule = "unavailable"   // a plain read is refused though the store is healthy and nothing has failed of late
	Refused      Rule = "refused"       // so is an ordinary tenant's write
	Moved        Rule = "moved"         // lines that were sent without timestamps have other times than in an earlier answer
	Duplicate    Rule = "duplicate"     // a write is counted twice
	HalfVisible  Rule = "half-visible"  // a read sees some rows of a write and not others
	Phantom      Rule = "phantom"       // a read shows rows that its tenant has not sent
	EarlyAck     Rule = "early-ack"     // a strict write is acknowledged while the store is down
	BadToken     Rule = "bad-token"     // a token is missing or ill-formed, or comes with a buffered write
	BadStatus    Rule = "bad-status"    // a valid request gets neither success nor a proper "try again"
	NoWarning    Rule = "no-warning"    // a read at the level `any` does not say how old it is
	AlertLost    Rule = "alert-lost"    // an alert that had to fire was neither sent nor named by the built-in alert, or one that ALERTS shows was not sent
	AlertTwice   Rule = "alert-twice"   // an alert paged again, or was marked as doubtful, though nothing had failed
	AlertBlind   Rule = "alert-blind"   // the built-in alert fired for a sound rule, and no fault explains that
	AlertStuck   Rule = "alert-stuck"   // the last that was sent of an alert is that it fires
	AlertFalse   Rule = "alert-false"   // an alert fired without cause, or ended while its cause held
	AlertTimer   Rule = "alert-timer"   // an alert fired sooner or later than its `for` allows
	AlertUnsaved Rule = "alert-unsaved" // an alert was sent before it was committed
	RuleSkipped  Rule = "rule-skipped"  // a group's evaluation left no sample
	RuleTwice    Rule = "rule-twice"    // a group left more than one sample for an evaluation, or a wrong one
	RuleQuiet    Rule = "rule-quiet"    // a rule that fails or is overdue does not show as failing
	Unaudited    Rule = "unaudited"     // new nodes never answered for a book, or for what the rules recorded
	TooFew       Rule = "too-few"       // too little succeeded for the check to mean anything
	Incident     Rule = "incident"      // a process crashed or did not recover, compaction did not keep up, or fsck failed
)

// Violation is one breach of a Rule.
type Violation struct {
	Rule        Rule   `json:"rule"`
	Explanation string `json:"explanation"`
}

// Report is the verdict on a History.
type Report struct {
	Violations []Violation `json:"violations"`
	// Evidence counts what the verdict rests on.
	Evidence map[string]int `json:"evidence"`
}

// place is one tenant's rows of one book.
type place struct {
	tenant string
	book   int
}

func writesByPlace(h History) map[place][]Write {
	places := map[place][]Write{}
	for _, w := range h.Writes {
		at := place{w.Tenant, w.Book}
		places[at] = append(places[at], w)
	}
	return places
}

// acknowledgement returns the write's first strict acknowledgement.
func (w Write) acknowledgement() (first Attempt, ok bool) {
	for _, a := range w.Attempts {
		if a.OK() && !w.Buffered && (!ok || a.End < first.End) {
			first, ok = a, true
		}
	}
	return first, ok
}

func (w Write) sentBefore(t time.Duration) bool {
	return slices.ContainsFunc(w.Attempts, func(a Attempt) bool { return a.Start < t })
}

type verifier struct {
	History
	Report
	places map[place][]Write
	starts map[string][]time.Duration // by node
}

// Verify checks a finished history against every rule but TooFew, for which see Report.Require.
func Verify(h History) Report {
	v := verifier{History: h, Report: Report{Evidence: map[string]int{}}, places: writesByPlace(h), starts: map[string][]time.Duration{}}
	for _, e := range h.Events {
		if e.Fault == Started {
			v.starts[e.Nodes[0]] = append(v.starts[e.Nodes[0]], e.Start)
		}
	}
	for _, incident := range h.Incidents {
		v.fail(Incident, incident)
	}
	for _, w := range h.Writes {
		v.checkWrite(w)
	}
	for _, r := range h.Reads {
		v.checkRead(r)
	}
	v.checkStamps()
	v.checkAudit()
	v.countFaults()
	return v.Report
}

func (r *Report) fail(rule Rule, explanation string) {
	r.Violations = append(r.Violations, Violation{rule, explanation})
}

func (v *verifier) count(book int, what string) {
	kind := string(v.Books[book].Signal)
	if v.Books[book].isExtreme() {
		kind = extremeKind
	}
	v.Evidence[kind+" "+what]++
}

func allowed(e Exchange) bool { return e.Status == 0 || e.OK() || e.Refused() && e.RetryAfter }

var tokenForm = regexp.MustCompile(`^[A-Za-z0-9._~-]{1,512}$`)

func (v *verifier) checkWrite(w Write) {
	if len(w.Attempts) > 0 {
		v.count(w.Book, sentWrites)
	}
	if _, ok := w.acknowledgement(); ok {
		v.count(w.Book, acknowledgedWrites)
		if len(w.Attempts) > 1 {
			v.count(w.Book, retriedWrites)
		}
	}
	for _, a := range w.Attempts {
		switch {
		case !allowed(a.Exchange):
			v.fail(BadStatus, v.tellWrite(w))
		case a.Refused() && v.mustServe(w.Book, a.Span):
			v.fail(Refused, v.tellWrite(w))
		case !a.OK():
		case w.Buffered != (a.Token == ""), !w.Buffered && !tokenForm.MatchString(a.Token):
			v.fail(BadToken, v.tellWrite(w))
		case !w.Buffered && v.storeWasDown(w, a):
			v.fail(EarlyAck, v.tellWrite(w)+v.tellEvents(a.Span))
		}
	}
}

// storeWasDown reports whether the store was down from when a write's rows were first sent until a's reply.
func (v *verifier) storeWasDown(w Write, a Attempt) bool {
	return slices.ContainsFunc(v.Events, func(e Event) bool {
		return e.Fault == Down && a.End < e.End && !slices.ContainsFunc(v.places[place{w.Tenant, w.Book}], func(twin Write) bool {
			return twin.Slot == w.Slot && twin.sentBefore(e.Start)
		})
	})
}

func (v *verifier) checkRead(r Read) {
	v.count(r.Book, sentReads)
	if !allowed(r.Exchange) {
		v.fail(BadStatus, v.tellRead(r)+v.tellEvents(r.Span))
	}
	if strings.Contains(r.Text, "compaction has passed") {
		v.fail(Overtaken, v.tellRead(r)+v.tellEvents(r.Span))
	}
	if len(r.Tokens) == 0 && r.Level != Strong && !r.Audit && v.mustServe(r.Book, r.Span) {
		if v.count(r.Book, couldBe(Unavailable)); !r.OK() {
			v.fail(Unavailable, v.tellRead(r))
		}
	}
	if !r.OK() {
		return
	}
	v.count(r.Book, answeredReads)
	if len(r.Strange) > 0 {
		v.fail(Phantom, v.tellRead(r))
	}
	if r.Level == Any && !r.Warned {
		v.fail(NoWarning, v.tellRead(r))
	}
	for slot := range Slots {
		if rule := v.checkSlot(r, slot); rule != "" {
			v.fail(rule, v.tellSlot(r, slot))
		}
	}
}

// mustServe reports whether nothing excuses a refusal: the store is healthy, nothing
// has failed of late, no flood is aging the store, and the book's tenant is not one that asks too much.
func (v *verifier) mustServe(book int, s Span) bool {
	return v.Healthy && !v.Books[book].isExtreme() && s.Start >= v.Aging.End && v.calm(s)
}

// calm reports whether no fault came during a span, or so soon before that nodes may still be recovering.
func (v *verifier) calm(s Span) bool {
	return !slices.ContainsFunc(v.Events, func(e Event) bool { return e.Start <= s.End && s.Start <= e.End+recoverWithin })
}

// checkSlot holds the copies of a slot that a read saw between those that it must and may see.
func (v *verifier) checkSlot(r Read, slot int) Rule {
	var must, may int
	var stale Rule
	for _, w := range v.places[place{r.Tenant, r.Book}] {
		if w.Slot != slot || !w.sentBefore(r.End) {
			continue
		}
		may++
		if rule := v.obligation(r, w); rule != "" {
			must, stale = must+1, rule
			v.count(r.Book, couldBe(rule))
		}
	}
	if v.Books[r.Book].Signal != Logs { // equal samples and spans are one, whatever their writes' keys
		must, may = min(must, 1), min(may, 1)
	}
	switch seen := r.Seen[slot]; {
	case seen.Most > 0 && may == 0:
		return Phantom
	case seen.Most > may:
		return Duplicate
	case seen.Least != seen.Most:
		return HalfVisible
	case seen.Least < must:
		return stale
	}
	return ""
}

// obligation returns the rule that r would break by missing w, if there is one.
func (v *verifier) obligation(r Read, w Write) Rule {
	ack, ok := w.acknowledgement()
	switch {
	case r.Audit && w.Buffered && v.Healthy && slices.ContainsFunc(w.Attempts, v.hadTimeToFlush):
		return Lost
	case !ok:
		return ""
	case r.Audit:
		return Lost
	case slices.ContainsFunc(w.Attempts, func(a Attempt) bool { return a.OK() && slices.Contains(r.Tokens, a.Token) }):
		return StaleToken
	case r.Level != Any && ack.End+visibleWithin < r.Start:
		return StaleBounded
	case r.Level == Strong && ack.End < r.Start:
		return StaleStrong
	case slices.ContainsFunc(v.starts[r.Node], func(at time.Duration) bool { return ack.End < at && at < r.Start }):
		return StaleStart
	case r.Lag != nil && ack.End+*r.Lag+time.Millisecond < r.Start: // it is rounded
		return StaleAny
	}
	return ""
}

// hadTimeToFlush reports whether a buffered write was taken, and nothing failed for long after.
func (v *verifier) hadTimeToFlush(a Attempt) bool {
	return a.OK() && v.calm(Span{a.Start, a.End + 3*visibleWithin})
}

// checkAudit requires an audit of every place, which holds all that any earlier read showed.
func (v *verifier) checkAudit() {
	audits := map[place]Read{}
	for _, r := range v.Reads {
		if r.Audit && r.OK() {
			audits[place{r.Tenant, r.Book}] = r
		}
	}
	for _, r := range v.Reads {
		audit, ok := audits[place{r.Tenant, r.Book}]
		for slot := range Slots {
			if ok && r.OK() && !r.Audit && audit.Seen[slot].Most < r.Seen[slot].Least {
				v.fail(Unsaved, v.tellRead(r)+v.tellSlot(audit, slot))
			}
		}
	}
	for at := range v.places {
		if _, ok := audits[at]; !ok {
			v.fail(Unaudited, fmt.Sprintf("no audit of book %d for the tenant %s got an answer", at.book, at.tenant))
		}
	}
}
