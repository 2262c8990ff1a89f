package rules

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/query"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// SendersRetry is how long senders may take to try again. Prometheus waits up to 5 s by default, and OpenTelemetry's Collector up to 45.
	SendersRetry = 50 * time.Second
	// Trouble that is over within minOutage is no outage.
	minOutage = 5 * time.Second
)

var errOutage = deferred{errors.New("the store could take no writes, so it waits up to a minute for senders to retry")}

// outage is the last time for which the store may have taken no writes, as far as the node can tell. Senders then get as long again to retry,
// up to Config.RetryWait. Until then a missing row is no evidence: nothing is recorded, and no alert starts or ends for want of one.
type outage struct {
	mu sync.Mutex
	// worked is the last time at which the store is known to have taken a write.
	worked time.Time
	// Calls have been in trouble from troubleSince to troubleUntil.
	troubleSince, troubleUntil time.Time
	from, until                time.Time
	// over says that the node has published since the outage began.
	over bool
}

func (o *outage) deadline(most time.Duration) time.Time {
	return o.until.Add(min(o.until.Sub(o.from), most))
}

// noteTrouble takes in a sign that the store has taken no writes since some time. Once one has been taken,
// only a call that has failed makes the outage longer, so that a store which stays slow holds no rule up for good.
func (r *Ruler) noteTrouble(began time.Time, failed bool) {
	o, now := &r.outage, time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	if began.Sub(o.troubleUntil) > followWithin {
		o.troubleSince = began
	}
	o.troubleUntil = now
	if min(max(now.Sub(o.troubleSince), now.Sub(began)), now.Sub(o.worked)) < minOutage {
		return
	}
	switch deadline := o.deadline(r.RetryWait); {
	case o.until.IsZero() || o.over && now.After(deadline):
		o.from = slices.MaxFunc([]time.Time{o.worked, deadline}, time.Time.Compare)
		o.until, o.over = now, false
	case failed || !o.over:
		o.until, o.over = now, false
	}
}

// notePublished takes in that the store has just taken a write.
func (o *outage) notePublished() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.worked, o.over = time.Now(), true
}

// noteRestored takes in a group's state from before the node had it. If the group was overdue when the node
// started, or no other node takes writes, then none may have been running.
func (r *runner) noteRestored(g *Group) {
	due := time.Now().Add(r.untilDue(g))
	wasOverdue := !g.deleted && r.started.Sub(due) >= minOutage
	o, stamp := &r.outage, time.UnixMilli(r.state.Stamp)
	if wasOverdue || r.state.Stamp != 0 && stamp.Before(r.started) && !r.hasIngester(r.Node) {
		r.noteTrouble(stamp, false)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if stamp.After(o.from) && stamp.Before(r.started) {
		o.from = stamp
	}
	if stamp.After(o.worked) && stamp.Before(r.started) {
		o.worked = stamp
	}
}

// hasIngester reports whether any member but one takes writes.
func (r *Ruler) hasIngester(but commit.NodeID) bool {
	return slices.ContainsFunc(r.Members.Roster().Members, func(m catalog.Member) bool { return m.Ingest && m.Node != but })
}

// unsureAfter returns the row time after which an outage may be holding rows up, or 0.
func (r *Ruler) unsureAfter() int64 {
	o := &r.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	if !time.Now().Before(o.deadline(r.RetryWait)) {
		return 0
	}
	return max(o.from.UnixMilli(), 1)
}

func (p *pass) isUnsure(at int64) bool { return p.unsureAfter != 0 && at > p.unsureAfter }

// despiteOutage returns what an alerting rule may go on with while rows are held up, or errOutage if it must wait for them.
// An alert that stored rows prove does not wait. Those that it no longer finds then fire until the next evaluation.
func (p *pass) despiteOutage(r *Rule, before, found []Alert) ([]Alert, error) {
	firing := slices.DeleteFunc(slices.Clone(before), func(a Alert) bool { return a.FiredAt == 0 })
	isFound := func(a Alert) bool { return hasAlert(found, a) }
	hasNews := slices.ContainsFunc(found, func(a Alert) bool { return !hasAlert(firing, a) })
	switch {
	case hasNews && p.latest.isProvedByRows(r):
		return slices.SortedFunc(slices.Values(append(slices.DeleteFunc(firing, isFound), found...)), byLabels), nil
	case hasNews || len(found) < len(before):
		return nil, errOutage
	}
	return found, nil
}

// isProvedByRows reports whether a rule is known to give no more alerts for lacking the latest rows.
func (g *Group) isProvedByRows(r *Rule) bool {
	if g.firesOnlyForRows(r) {
		return true
	}
	expr, err := query.Parser.ParseExpr(r.Expr)
	return err == nil && r.logs == nil && r.hasFixedLabels() && risesWithSamples(expr, r.For == 0)
}

// risesWithSamples reports whether later samples do not lower an answer by much. A lone selector counts only if
// one evaluation will do, since a sample stands for longer while the next is missing.
func risesWithSamples(expr parser.Expr, once bool) bool {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return once
	case *parser.ParenExpr:
		return risesWithSamples(e.Expr, once)
	case *parser.AggregateExpr:
		return (e.Op == parser.SUM || e.Op == parser.MAX || e.Op == parser.COUNT) && risesWithSamples(e.Expr, once)
	case *parser.BinaryExpr:
		_, number := e.RHS.(*parser.NumberLiteral)
		return number && !e.ReturnBool && (e.Op == parser.GTR || e.Op == parser.GTE) && risesWithSamples(e.LHS, once)
	case *parser.Call:
		if slices.Contains([]string{"rate", "increase", "changes", "resets", "count_over_time", "sum_over_time", "max_over_time"}, e.Func.Name) {
			_, plain := e.Args[0].(*parser.MatrixSelector)
			return plain
		}
	}
	return len(parser.ExtractSelectors(expr)) == 0
}
