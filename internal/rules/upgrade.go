package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/logs/logql"
	"pail/internal/metrics/query"
)

// Up to format 4, all tenants' state lines were stored under one name, with a service for each group's id. In formats 1 and 2 they were
// all that a group had. They are rows of the store, which only a node that serves can read, so the migration cannot rewrite them.
// Instead they are read here, for as long as a group has no line of format 5. The first node that evaluates the group writes one.
const oldStatesTenant = "/rules"

// latestOfOldFormats returns a group's last state from before format 5, or known if there is none as late as that.
func (s store) latestOfOldFormats(ctx context.Context, g *Group, known *state) (*state, error) {
	// Lines without an owner were written before groups had keys, and a group reads none from before it was created.
	selector := fmt.Sprintf(`{%s="%x", %s=~"%x|"}`, logql.ServiceLabel, g.id, ownerLabel, g.key)
	old := stateStream{oldStatesTenant, selector, func(entries []logql.Entry) (*state, error) { return s.decodeOld(ctx, g, entries) }}
	found, err := s.lastSince(ctx, old, max(known.Stamp, g.created))
	if err != nil {
		return nil, err
	}
	return cmp.Or(found, known), nil
}

// hasOldStates reports whether any of some groups may have a state from before format 5 that is not older than some time.
func (s store) hasOldStates(ctx context.Context, groups []*Group, since int64) (bool, error) {
	ids := make([]string, len(groups))
	for i, g := range groups {
		ids[i] = fmt.Sprintf("%x", g.id)
	}
	entries, err := s.lines(ctx, oldStatesTenant, fmt.Sprintf(`{%s=~%q}`, logql.ServiceLabel, strings.Join(ids, "|")), newestSince(since, 1))
	return len(entries) > 0, err
}

// decodeOld is decodeStates for lines that may be of the first version.
func (s store) decodeOld(ctx context.Context, g *Group, entries []logql.Entry) (newest *state, err error) {
	err = eachState(entries, func(one *state, text []byte) error {
		if one.Version == 1 && one.upgrade(g, text) != nil || one.Version != stateVersion {
			return errStateVersion
		}
		switch {
		case newest == nil || one.Seq > newest.Seq:
			newest = one
		case newest.Seq == 0:
			newest.adopt(one)
		}
		return nil
	})
	if err == nil && newest != nil && ownerOf(entries[0]) == "" {
		err = s.keepOwn(ctx, g, newest)
	}
	return newest, err
}

// firstState is what a state of the first version has and the present one has not. Its times are those of evaluations.
type firstState struct {
	Extra int64 // milliseconds that were added to At
	Rules map[string]struct {
		Replay struct {
			From    int64
			Next    [5]int64 // intervals after From, for replays after 2, 6 and 18 minutes, 1 hour and 6 hours
			Edition edition
			LostAt  int64 `json:"lost_at"`
		}
	}
}

// upgrade completes a state that was decoded from a text of the first version.
func (s *state) upgrade(g *Group, text []byte) error {
	var first firstState
	if err := json.Unmarshal(text, &first); err != nil {
		return err
	}
	s.Version = stateVersion
	s.Evaluated = s.At - first.Extra
	s.At = g.rowOf(s.Evaluated)
	s.UpgradedAt = s.At
	for key, result := range s.Rules {
		result.Offset = s.Evaluated - s.At
		if result.Owed == 0 {
			result.Last = s.At
		} else {
			result.Last = g.rowOf(cmp.Or(result.Last, result.Owed-g.Interval.Milliseconds()))
			result.Owed = g.rowOf(result.Owed)
		}
		result.Text = g.textAt(result.Last).began()
		for i, a := range result.Alerts {
			if a.FiredAt != 0 {
				result.Alerts[i].Row = a.FiredAt - result.Offset
			}
		}
		result.Alerts = withMergedPairs(result.Alerts)
		if replay := first.Rules[key].Replay; replay.From != 0 {
			result.Followers.Floor = g.rowOf(replay.From) - 1
			for i, round := range [...]int{0, 1, 3, 4} {
				result.Followers.At[i] = result.Followers.Floor + replay.Next[round]*g.Interval.Milliseconds()
			}
			if replay.Edition.Version >= s.Edition.Version {
				s.Edition = replay.Edition
			}
			s.RepairedAt = max(s.RepairedAt, replay.LostAt)
		} else if r := g.rule(key); r != nil && r.Alerting { // format 1 made no replays
			result.Followers.raiseFloor(min(max(g.keptAfter(), result.Last-MaxLateness.Milliseconds()), result.Last))
		}
		s.Rules[key] = result
	}
	return nil
}

// resumeReplays takes back the floor at which format 4 stopped a rule's followers after a repair, and at first after any deletion too.
// What they find up to there is sent with pail_doubt. They go no further back than the group's present text.
func (s *state) resumeReplays(g *Group) {
	for _, r := range g.Rules {
		result := s.Rules[r.key]
		floor := max(g.began()-g.offset(), result.Last-MaxLateness.Milliseconds())
		if c := &result.Followers; c.Floor == s.RepairedAt && floor < c.Floor {
			*c = cursors{Held: c.Held, Rewound: c.Rewound}
			c.raiseFloor(floor)
			s.Rules[r.key] = result
		}
	}
}

// withMergedPairs adds, for the alerts that have a replica label, a pending one without it that has their timer. Only one of the two will be found again.
func withMergedPairs(alerts []Alert) []Alert {
	for _, a := range alerts {
		if merged := labels.NewBuilder(a.Labels).Del(replicaLabels...).Labels(); merged.Len() < a.Labels.Len() {
			alerts = append(alerts, Alert{Labels: merged, Annotations: a.Annotations, Value: a.Value, ActiveAt: a.ActiveAt})
		}
	}
	slices.SortStableFunc(alerts, func(a, b Alert) int {
		return cmp.Or(byLabels(a, b), cmp.Compare(a.State(), b.State()), cmp.Compare(a.ActiveAt, b.ActiveAt))
	})
	return slices.CompactFunc(alerts, func(a, b Alert) bool { return byLabels(a, b) == 0 })
}

// rowOf returns the row time of an evaluation, by the offset that was in force at its time.
func (g *Group) rowOf(evaluated int64) int64 {
	for _, text := range g.past {
		if evaluated <= text.until {
			return evaluated - text.offset()
		}
	}
	return evaluated - g.offset()
}

// adopt adds the alerts of another state of the first version with the same time. Two nodes could both commit one, and either may have notified.
func (s *state) adopt(o *state) {
	for key, theirs := range o.Rules {
		ours, there := s.Rules[key]
		if !there {
			ours = theirs
		}
		alerts := slices.Concat(ours.Alerts, theirs.Alerts)
		slices.SortStableFunc(alerts, func(a, b Alert) int { return cmp.Or(byLabels(a, b), cmp.Compare(a.State(), b.State())) })
		ours.Alerts = slices.CompactFunc(alerts, func(a, b Alert) bool { return byLabels(a, b) == 0 })
		s.Rules[key] = ours
	}
	s.Resolved = append(s.Resolved, o.Resolved...)
	s.dropSuperseded()
}

// gapOfUpgrade returns one for the time before an upgrade, if a plan reads the series of a pair between some row time and then.
func (f follower) gapOfUpgrade(ctx context.Context, s stint, p *plan, since int64) ([]gap, error) {
	since -= p.reads.Milliseconds()
	for _, r := range p.rules() {
		if r.ReadsEvents() || r.broken != nil || since >= s.upgradedAt {
			continue
		}
		expr, _ := query.Parser.ParseExpr(r.Expr) // it is not broken
		for _, matchers := range parser.ExtractSelectors(expr) {
			for _, label := range replicaLabels {
				ofPair := &parser.VectorSelector{LabelMatchers: append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, label, ""))}
				text := fmt.Sprintf("absent_over_time(%s[%dms])", ofPair, s.upgradedAt-since)
				if none, err := f.promQL(ctx, f.group.Tenant, text, time.UnixMilli(s.upgradedAt), nil); len(none) == 0 {
					return []gap{{To: s.upgradedAt + (p.lead + s.rule.remembers() + s.text.Interval).Milliseconds(), doubt: doubtLost}}, err
				}
			}
		}
	}
	return nil, nil
}

// keepOwn takes from a state that has no owner all that may be of another tenant's group with the same id. Its alerts are
// the tenant's if ALERTS has shown them, since that was committed together with the state.
func (s store) keepOwn(ctx context.Context, g *Group, found *state) error {
	since := found.Evaluated - lookback.Milliseconds()
	for _, a := range found.Resolved {
		since = min(since, a.ResolvedAt-(lookback+g.Interval).Milliseconds())
	}
	for _, result := range found.Rules {
		if result.Error != "" { // it has shown nothing since it began to fail
			since = min(since, found.Evaluated-keepDeletedFor.Milliseconds())
		}
	}
	text := fmt.Sprintf("last_over_time(%s{%s}[%dms])", alertsMetric, eachReplica, found.Evaluated-since+g.offset())
	shown, err := s.promQL(ctx, g.Tenant, text, time.UnixMilli(found.Evaluated), nil)
	if mayPass(err) {
		return err
	}
	own := map[uint64]bool{}
	for _, sample := range shown {
		own[alertOf(sample.Metric).Hash()] = true
		own[labels.NewBuilder(alertOf(sample.Metric)).Del(replicaLabels...).Labels().Hash()] = true
	}
	isForeign := func(a Alert) bool { return !own[a.Labels.Hash()] }
	found.Resolved = slices.DeleteFunc(found.Resolved, isForeign)
	for key, result := range found.Rules {
		result.Alerts, result.Error = slices.DeleteFunc(result.Alerts, isForeign), ""
		found.Rules[key] = result
	}
	return nil
}
