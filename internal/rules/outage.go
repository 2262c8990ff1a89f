package rules

import (
	"context"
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
	if left := r.state.Respite.Until - r.state.Stamp; left > 0 { // senders may not have had that time
		r.state.Respite.Until = time.Now().UnixMilli() + min(left, r.RetryWait.Milliseconds())
	}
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

// respite says that the rows after some row time may be on their way until some time.
type respite struct {
	After int64 `json:"after"`
	Until int64 `json:"until"`
}

// respite returns what is left of the node's and of the group's own, which is zero if both are over.
func (r *runner) respite() (left respite) {
	o, now := &r.outage, time.Now()
	if r.state.Respite.Until > now.UnixMilli() {
		left = r.state.Respite
		left.Until = min(left.Until, now.Add(r.RetryWait).UnixMilli()) // the clock may have been set back
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if deadline := o.deadline(r.RetryWait); now.Before(deadline) {
		from := r.now().Add(o.from.Sub(now))
		left = respite{earlier(left.After, max(from.UnixMilli(), 1)), max(left.Until, now.Add(deadline.Sub(now)).UnixMilli())}
	}
	return left
}

func (p *pass) isUnsure(at int64) bool {
	return p.state.Respite.After != 0 && at > p.state.Respite.After
}

// advanceUnsure is advance while an outage may be holding rows up. It returns errOutage if the rule must wait for them.
// An alert that stored rows prove does not wait. Those that are no longer found then stay as they are until the next evaluation.
func (p *pass) advanceUnsure(ctx context.Context, r *Rule, result *Result, found []Alert, at int64) ([]Alert, error) {
	var missing []Alert
	for _, a := range result.Alerts {
		if !hasAlert(found, a) {
			missing = append(missing, a.shifted(p.group.offset()-result.Offset))
		}
	}
	active, _ := p.advance(r, result, found, at)
	active = slices.DeleteFunc(active, func(a Alert) bool { return !hasAlert(found, a) })
	fires := slices.ContainsFunc(active, func(a Alert) bool { return a.Row == at })
	pends := slices.ContainsFunc(active, func(a Alert) bool { return a.FiredAt == 0 })
	if (len(missing) > 0 || fires || pends) && !p.latest.isProvedByRows(r) || len(missing) > 0 && !fires && !p.wouldFire(ctx, r, active, missing) {
		return nil, errOutage
	}
	return slices.SortedFunc(slices.Values(append(active, missing...)), byLabels), nil
}

// wouldFire reports whether a rule's latest evaluation that is due gives a new alert, besides those whose rows are missing.
func (p *pass) wouldFire(ctx context.Context, r *Rule, active, missing []Alert) bool {
	if slices.ContainsFunc(missing, func(a Alert) bool { return a.FiredAt == 0 }) { // only its rows can tell whether its timer runs on
		return false
	}
	found, _ := p.findAlerts(ctx, r, p.group.tickBy(p.lastTime(r))) // it waits in any case
	delete(p.ahead, r.key)
	known := labelsOf(slices.Concat(missing, slices.DeleteFunc(slices.Clone(active), func(a Alert) bool { return a.FiredAt == 0 })))
	return slices.ContainsFunc(found, func(a Alert) bool { return !known[a.Labels.Hash()] })
}

// isProvedByRows reports whether a rule is known to give no more alerts for lacking the latest rows.
func (g *Group) isProvedByRows(r *Rule) bool {
	return g.firesOnlyForRows(r) || r.risesWithSamples(r.For == 0)
}

func (r *Rule) risesWithSamples(once bool) bool {
	expr, err := query.Parser.ParseExpr(r.Expr)
	return err == nil && r.logs == nil && r.hasFixedLabels() && risesWithSamples(expr, once)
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
