package rules

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// Most rules can fire for rows that are absent: absent(up), sum(up) < 3, errors / requests > 0.1.
// So what a replay finds for a time before a repair is sent with pail_doubt, and no replay reads rows that may have expired.

// edition tells whether the store may have lost rows that had not expired. It is of the store's retention.
type edition struct {
	Version uint64 `json:"version,omitempty"`
	Changed int64  `json:"changed,omitempty"`
	// Keep is the tenant's retention, in seconds.
	Keep int64 `json:"keep,omitempty"`
	// Deleted is the id of the tenant's last deletion of samples or lines.
	Deleted uint64 `json:"deleted,omitempty"`
	// Unseen is the id that the store's next deletion will have at least. A state of an earlier build has only Deleted.
	Unseen uint64 `json:"unseen,omitempty"`
}

// noteEdition notes a repair, and keeps followers from the rows that have expired under an earlier retention.
func (p *pass) noteEdition(now edition) {
	old := p.state.Edition
	now.Deleted = max(now.Deleted, old.Deleted) // it may have been lifted
	p.state.Edition = now
	if now.Version == old.Version || p.state.At == 0 {
		return
	}
	if now.lostSince(old) {
		p.state.RepairedAt = p.state.At
	}
	if old.Keep == 0 {
		return
	}
	p.eachAlertingRule(func(r *Rule, result *Result) {
		horizon, _ := p.latest.horizon(r, time.Duration(old.Keep)*time.Second)
		result.Followers.raiseFloor(now.Changed*1000 - p.latest.offset() - horizon.Milliseconds())
	})
}

// hasLostRows reports whether a group may have lost rows that its state does not tell of.
func (r *Ruler) hasLostRows(g *Group, s *state) bool {
	now := r.edition(g)
	return now.Version != s.Edition.Version || len(r.deletions.between(g.Tenant, s.Edition, now)) > 0
}

// lostSince reports whether more has happened than one change of the retention. A repair raises only the version.
func (e edition) lostSince(old edition) bool {
	return e.Version > old.Version+1 || e.Version > old.Version && e.Changed == old.Changed
}

// growsWithRows reports whether a rule is known to give no more alerts for having fewer rows.
func (g *Group) growsWithRows(r *Rule) bool {
	return (r.Logs != nil || len(g.sources[r]) > 0) && g.firesOnlyForRows(r)
}

// firesOnlyForRows reports whether each alert of a rule is known to have stored rows for its cause.
func (g *Group) firesOnlyForRows(r *Rule) bool {
	if !r.hasFixedLabels() {
		return false
	}
	if r.Logs != nil {
		return growsWithLines(r.Logs)
	}
	expr, err := query.Parser.ParseExpr(r.Expr)
	if err != nil {
		return false
	}
	compared, ok := expr.(*parser.BinaryExpr)
	if !ok || compared.ReturnBool || !compared.Op.IsComparisonOperator() {
		return false
	}
	if _, ok := compared.LHS.(*parser.VectorSelector); !ok {
		return false
	}
	if _, ok := compared.RHS.(*parser.NumberLiteral); !ok {
		return false
	}
	sources := g.sources[r]
	if len(sources) == 0 {
		return r.For == 0 // a sample stands for longer once the next is lost
	}
	above := compared.Op == parser.GTR || compared.Op == parser.GTE
	return above && !slices.ContainsFunc(sources, func(s source) bool { return s.rule.Alerting || !growsWithLines(s.rule.Logs) })
}

// growsWithLines reports whether more lines never take a series from an answer, or lower its value.
func growsWithLines(expr syntax.Expr) bool {
	switch e := expr.(type) {
	case *syntax.RangeAggregation:
		return e.Query.Unwrap() == nil && slices.Contains([]string{"count_over_time", "rate", "bytes_over_time", "bytes_rate"}, e.Op)
	case *syntax.VectorAggregation:
		return slices.Contains([]string{"sum", "max", "count"}, e.Op) && growsWithLines(e.Arg)
	case *syntax.Binary:
		_, number := e.Right.(syntax.Number)
		return number && !e.Bool && (e.Op == ">" || e.Op == ">=") && growsWithLines(e.Left)
	}
	return false
}

func (r *Ruler) edition(g *Group) edition {
	cp := r.deletions.follow(r.Members)
	deleted := max(cp.Deletions.Newest(g.Tenant, signal.Metrics), cp.Deletions.Newest(g.Tenant, signal.Logs))
	return edition{Version: cp.Retention.Version, Changed: cp.Retention.Changed, Keep: int64(retentionOf(cp, g) / time.Second), Deleted: deleted, Unseen: cp.Deletions.Version + 1}
}

// retentionOf returns how long all rows are kept that a group's rules can read.
func retentionOf(cp *catalog.Checkpoint, g *Group) time.Duration {
	least := min(cp.Retention.Least(g.Tenant, signal.Metrics), cp.Retention.Least(g.Tenant, signal.Logs))
	if g.readsSpans {
		return min(least, cp.Retention.Least(g.Tenant, signal.Traces))
	}
	return least
}
