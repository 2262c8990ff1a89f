package rules

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/rules/alertmanager"
	"pail/internal/rules/expression"
	"pail/internal/rules/memory"
)

const (
	// A look evaluates at most maxTracks rules. The first follower makes at most lightLead of their series anew.
	maxTracks = 340
	lightLead = 20 * time.Minute
	// maxMargin bounds how far a look goes beyond its window, to see how long an episode is.
	maxMargin = time.Hour
	// maxReach keeps a sum of reaches from overflowing.
	maxReach = 30 * 365 * 24 * time.Hour
)

var (
	errUnsure       = refusal.Invalid.Errorf("its evaluations cannot be made again so that only late rows would change them")
	errLookTooLarge = refusal.OverLimit.Errorf("its evaluations give too much to be made again at once")
)

// plan is the rules that a follower evaluates for an alerting rule: that one, and all that it reads through any others.
type plan struct {
	tracks map[trackID]*track
	order  []*track // each after those that it reads, as far as cycles allow, so the alerting rule is the last
	// lead is the longest of its tracks', and reads is how much older than an evaluation the rows are that all this needs.
	lead, reads time.Duration
	visits      int
	// obstacle says why the same rows may not give the same alerts again.
	obstacle string
	// gaps are the times for which earlier texts had one, and remembers is the alerting rule's.
	gaps      []gap
	remembers time.Duration
}

type trackID struct {
	group groupKey
	rule  string
}

// track is one rule of a plan, in all its texts.
type track struct {
	group   *Group
	key     string
	texts   []*Rule
	sources []*track
	// lead is how much earlier than the alerting rule it must begin, and isRead says that some rule reads its series.
	lead           time.Duration
	isRead, isOpen bool
	// While it is evaluated, it has gone over the row times after start and before next.
	start, next int64
	result      Result
	pass        *pass
	// running says that it has the rule's alerts, from an evaluation of its own or from the track that the rule has left.
	running bool
}

// planFor returns the plan for a rule's evaluations from some row time on.
func (g *Group) planFor(r *Rule, since int64) *plan {
	p := &plan{tracks: map[trackID]*track{}, remembers: r.remembers() + g.Interval}
	p.visit(g, r.key, since, 0)
	for _, t := range p.order {
		t.shareLead()
	}
	return p
}

// shareLead has a track's sources begin no later than it does, as in a cycle they would. It would read what they stored after its own turn.
func (t *track) shareLead() {
	for _, s := range t.sources {
		if s.lead < t.lead {
			s.lead = t.lead
			s.shareLead()
		}
	}
}

func (p *plan) visit(g *Group, key string, since int64, lead time.Duration) *track {
	t, known := p.tracks[trackID{g.key, key}]
	if !known {
		t = &track{group: g, key: key}
		p.tracks[trackID{g.key, key}] = t
	} else if t.isOpen || lead <= t.lead {
		return t
	}
	if p.visits++; p.visits > maxTracks {
		p.obstacle = fmt.Sprintf("it reads the series of over %d rules", maxTracks)
		return t
	}
	t.isOpen, t.lead, t.texts = true, lead, nil
	p.lead = max(p.lead, lead)
	for _, text := range g.textsSince(since - (lead + lookback).Milliseconds()) {
		if r := text.rule(key); r != nil {
			t.texts = append(t.texts, r)
			t.isRead = t.isRead || r.readsItself()
			p.visitSources(t, text, r, since)
		}
	}
	t.isOpen = false
	if !known {
		p.order = append(p.order, t)
	}
	return t
}

func (p *plan) visitSources(t *track, text *Group, r *Rule, since int64) {
	p.reads = max(p.reads, t.lead+min(r.Reach, maxReach)+lookback)
	if !r.Repeatable && r.broken == nil {
		p.obstacle = "it depends on a negative offset, or on @ with a fixed time"
	}
	for _, s := range t.group.sources[r] {
		if !slices.ContainsFunc(r.Reads, func(read expression.Selector) bool { return mayReadRule(read, s.rule) }) {
			continue // only its labels query that
		}
		var reach time.Duration
		for _, read := range r.Reads {
			if mayReadRule(read, s.rule) {
				reach = max(reach, min(read.Reach, maxBehind))
			}
		}
		lead := min(t.lead+reach+s.settles(since-(t.lead+reach).Milliseconds()), maxBehind)
		if s.until != 0 && s.until < since-(lead+lookback).Milliseconds() {
			continue
		}
		p.compareOffsets(t, text, s)
		theirs := p.visit(s.group, s.rule.key, since, lead)
		theirs.isRead = true
		if theirs.lead > 0 { // the alerting rule begins with its window
			t.sources = append(t.sources, theirs)
		}
	}
}

// compareOffsets notes when a source had a longer offset than a text that reads it, which then saw less of it than is stored now.
func (p *plan) compareOffsets(t *track, text *Group, s source) {
	for _, theirs := range s.group.textsSince(0) {
		began, until := max(text.began(), theirs.began()), earlier(text.until, theirs.until)
		switch {
		case theirs.QueryOffset <= text.QueryOffset || text.skipped || theirs.rule(s.rule.key) == nil:
		case until == 0:
			p.obstacle = "it depends on a group with a longer query_offset"
		case began < until:
			p.gaps = append(p.gaps, gap{From: began - text.offset(), To: until - text.offset() + (followWithin + t.lead + p.remembers).Milliseconds(), doubt: doubtEdited})
		}
	}
}

// rules returns all texts of all its tracks.
func (p *plan) rules() (all []*Rule) {
	for _, t := range p.order {
		all = append(all, t.texts...)
	}
	return all
}

// settles returns for how long a source must have been evaluated, in any of its texts, for its results to be right from some row time on.
func (s source) settles(since int64) (longest time.Duration) {
	for _, text := range s.group.textsSince(0) {
		if r := text.rule(s.rule.key); r != nil && (r == s.rule || text.lastRow() >= since-(lookback+r.remembers()).Milliseconds()) {
			longest = max(longest, text.Interval+r.remembers())
		}
	}
	return longest
}

// remembers returns for how long one evaluation bears on whether the rule's alerts fire.
func (r *Rule) remembers() time.Duration {
	return min(r.For, maxReach) + min(r.KeepFiringFor, maxBehind)
}

// horizon returns the age up to which a rule's evaluations can be made again under some retention, or why none can.
// A rule may fire for rows that are absent, so none that an evaluation saw may have expired.
func (g *Group) horizon(r *Rule, retention time.Duration) (age time.Duration, obstacle string) {
	return g.planFor(r, math.MaxInt64).horizon(g, r, retention)
}

func (p *plan) horizon(g *Group, r *Rule, retention time.Duration) (age time.Duration, obstacle string) {
	if p.obstacle != "" {
		return 0, p.obstacle
	}
	if retention == 0 {
		return maxReach, ""
	}
	age = min(retention/2, retention-g.QueryOffset-p.reads-r.remembers()-2*g.Interval)
	if age <= followers[0].age {
		return 0, "it reads back about as far as the retention"
	}
	return age, ""
}

// follower looks at the rules of a group as they stood in one record.
type follower struct {
	store
	group *Group
	contents
	due           int64 // the row time up to which evaluations were due when the store last caught up
	retention     time.Duration
	alertmanagers []*alertmanager.Client // are only asked how long their routes wait
	memory        *memory.Pass
	records       records
	others        map[*Group]contents // the records that it has read
}

// stint is the row times for which a rule was evaluated in one group, after floor and up to last, and what is known of them.
type stint struct {
	placement
	floor, last int64
	ledger      ledger
	active      []Alert
	gaps        []gap
	upgradedAt  int64
}

func (s stint) intervalAt(row int64) int64 {
	return s.group.textAt(min(max(row, s.floor+1), s.last)).Interval.Milliseconds()
}

// look returns the episodes in a window that the ledger lacks, and the evaluations that failed.
func (f follower) look(ctx context.Context, r *Rule, w window, recent bool) (found []finding, failed []loss, err error) {
	g, result := f.group, f.state.Rules[r.key]
	horizon, obstacle := g.horizon(r, f.retention)
	if obstacle != "" {
		return nil, nil, nil
	}
	floor := f.due - horizon.Milliseconds()
	own := stint{
		placement: placement{group: g, text: g, rule: r}, floor: max(floor, result.Followers.Floor), last: result.Last,
		ledger: f.ledger, active: result.Alerts, gaps: f.state.gapsOf(r.key), upgradedAt: f.state.UpgradedAt,
	}
	if found, failed, err = f.lookAt(ctx, own, w, recent); err != nil {
		return nil, failed, err
	}
	failed = append(failed, own.withoutText(w)...)
	earlier, missed, err := f.lookAtAncestors(ctx, r, w, floor, recent)
	earlier = slices.DeleteFunc(earlier, func(e finding) bool { return slices.ContainsFunc(found, e.isPartOf) })
	if slices.ContainsFunc(earlier, func(e finding) bool { return e.cut }) && err == nil && w.to == w.done && w.to < result.Last {
		w.to = min(w.to+(alertmanager.DefaultHold+g.Interval).Milliseconds(), result.Last) // or the next look would find its rest, and page again
		return f.look(ctx, r, w, recent)
	}
	line := append([]placement{own.placement}, g.ancestors(r.key)...)
	found = slices.DeleteFunc(append(found, earlier...), func(e finding) (gone bool) {
		if err == nil {
			gone, err = f.hasGoneElsewhere(ctx, line, e)
		}
		return gone
	})
	for i := range found {
		found[i].results = nil
	}
	return found, append(failed, missed...), err
}

var errReplayTextGone = errors.New("its group has been edited so often that the text of that time is no longer kept")

// withoutText returns the loss of those replays in a window whose text is no longer kept.
func (s stint) withoutText(w window) []loss {
	first, until := max(w.from, s.floor)+1, min(w.to, s.last, s.group.seenBy(s.rule.key).keptAfter())
	if first > until || s.group.oldest().edited == 0 {
		return nil
	}
	count := 1 + (until-first)/s.group.Interval.Milliseconds()
	return []loss{{reason: reasonReplay, from: first, to: until, count: count, err: errReplay(errReplayTextGone)}}
}

// lookAt is look for one stint.
//
// Nearly every look finds nothing. So it first goes over the window alone, and takes an alert that is pending at its
// beginning to fire. Only if that gives something does it go back for the rule's timers, and further both ways for the length.
func (f follower) lookAt(ctx context.Context, s stint, w window, recent bool) (found []finding, failed []loss, err error) {
	g, r := s.group, s.rule
	w.from, w.to = max(w.from, s.floor), min(w.to, s.last)
	if g.nextOf(r.key, w.from) > w.to {
		return nil, nil, nil
	}
	early := w
	if r.KeepFiringFor > 0 { // it may keep an alert whose cause is all before the window
		early.from = max(w.from-min(r.remembers(), lightLead).Milliseconds(), s.floor)
	}
	rough := s.planFrom(early.from, recent)
	if err := f.prepare(ctx, rough); err != nil {
		return nil, nil, err
	}
	run, err := f.run(ctx, rough, early, true)
	if err != nil {
		return nil, run.failed, err
	}
	index := s.ledger.byLabels(s.active)
	isOld := func(e finding) bool {
		if s.text != g { // it has left, and the next time of its group is none of its own
			e.to = min(e.to, s.last+1)
		}
		return e.to <= e.from || e.to <= w.from && !e.inherited || e.from > w.to || e.isWithin(index[labels.StableHash(e.alert.Labels)], s.intervalAt(e.from))
	}
	if len(slices.DeleteFunc(run.episodes, isOld))+len(g.forerunners(r.key, w.from)) == 0 {
		return nil, run.failed, nil
	}
	hold := alertmanager.DefaultHold
	for _, m := range f.alertmanagers {
		hold = max(hold, m.LongestHold(ctx, g.Tenant))
	}
	margin := min(hold, maxMargin)
	wide := window{from: max(w.from-(margin+r.remembers()).Milliseconds(), s.floor), to: min(w.to+margin.Milliseconds(), s.last)}
	plan := s.planFrom(wide.from, recent)
	if err := f.addForerunners(ctx, plan, &s, wide, margin); err != nil {
		return nil, nil, err
	}
	index = s.ledger.byLabels(s.active)
	whole, err := f.run(ctx, plan, wide, false)
	if found = slices.DeleteFunc(whole.episodes, isOld); err != nil || len(found) == 0 {
		return nil, run.failed, err
	}
	for i, e := range found { // the stint's end may cut it off from what is known of it
		if s.text != g && e.to > s.last {
			e.to += max(s.text.Interval, f.group.Interval).Milliseconds()
		}
		found[i].seen = e.among(index[labels.StableHash(e.alert.Labels)])
	}
	if err := f.examine(ctx, s, whole, found); err != nil {
		return nil, nil, err
	}
	found = slices.DeleteFunc(found, isOld)
	for i, e := range found {
		found[i].ongoing, found[i].recent, found[i].longestHold = e.to > s.last, recent, hold
		found[i].interval = s.intervalAt(e.from)
		if s.text != g {
			found[i].seen = e.among(index[labels.StableHash(e.alert.Labels)])
		}
	}
	return found, run.failed, nil
}

// planFrom returns the plan for a stint from some row time on. For the first follower, sources keep what they stored over lightLead before that.
func (s stint) planFrom(since int64, recent bool) *plan {
	p := s.group.planFor(s.rule, since)
	for _, t := range p.order {
		if recent {
			t.lead = min(t.lead, lightLead)
		}
	}
	return p
}

// prepare reads what a plan needs to know of other groups.
func (f follower) prepare(ctx context.Context, p *plan) error {
	if len(p.order) > 1 || p.order[0].group != f.group { // for what the last pass has published, such as the end of a series that moved
		if err := f.catchUp(ctx); err != nil {
			return err
		}
	}
	for _, t := range p.order { // for the texts that they were evaluated with
		if t.group != f.group && len(t.group.past) > 0 && t.group.local.progress.Load().text != t.group.began() {
			if err := f.readProgress(ctx, t.group); err != nil {
				return err
			}
		}
	}
	return nil
}

// examine gives a run's findings their true beginnings, and marks those that something other than late rows may have caused.
func (f follower) examine(ctx context.Context, s stint, run *rerun, found []finding) error {
	unmade, err := run.unmade(ctx)
	if err != nil {
		return err
	}
	since, err := f.followBack(ctx, s, found, run.from)
	if err != nil {
		return err
	}
	for i, e := range found {
		if slices.ContainsFunc(unmade, e.mayBeAbout) {
			found[i].alert.Doubt = doubtReplaced
		}
	}
	plan := s.planFrom(since, false)
	upgrade, err := f.gapOfUpgrade(ctx, s, plan, since)
	if err != nil {
		return err
	}
	for _, g := range slices.Concat(s.gaps, plan.gaps, upgrade) {
		g.mark(found)
	}
	return f.findInAlerts(ctx, s, found, since)
}

// followBack moves back the beginnings of the findings that may be older than a run from some row time, and returns how far it has looked.
// Otherwise a later follower would find their earlier parts, and take those for other episodes.
func (f follower) followBack(ctx context.Context, s stint, found []finding, since int64) (int64, error) {
	overlap := (s.rule.remembers() + 2*s.text.Interval).Milliseconds()
	isCut := func(e finding) bool { return e.from <= since+overlap }
	for oldest := max(s.floor, f.due-(MaxLateness+maxMargin).Milliseconds()); since > oldest && slices.ContainsFunc(found, isCut); {
		w := window{from: max(since-max(maxStretch.Milliseconds(), overlap), oldest), to: min(since+overlap, s.last)}
		run, err := f.run(ctx, s.planFrom(w.from, false), w, false)
		if mayPass(err) {
			return 0, err
		} else if err != nil {
			break
		}
		for i, e := range found {
			if k, there := run.open[e.alert.Labels.Hash()]; there && run.episodes[k].from < e.from && run.episodes[k].to > e.from {
				found[i] = run.episodes[k]
				found[i].to = e.to
			}
		}
		since = w.from
	}
	return since, nil
}

// replicaLabels tell the servers of a pair apart. An answer has them only if its query names them, as eachReplica does.
var (
	replicaLabels = []string{series.HiddenLabels[series.Replica], series.HiddenLabels[series.OperatorReplica]}
	eachReplica   = fmt.Sprintf(`%s=~".*", %s=~".*"`, replicaLabels[0], replicaLabels[1])
)

// findInAlerts looks up the findings from before the ledger in ALERTS.
func (f follower) findInAlerts(ctx context.Context, s stint, found []finding, since int64) error {
	if since >= s.ledger.since {
		return nil
	}
	text := fmt.Sprintf(`%s{%s=%q, %s="firing", %s}[%dms]`, alertsMetric, model.AlertNameLabel, s.rule.Name, stateLabel, eachReplica, s.ledger.since-since)
	result, err := f.readMetrics(ctx, f.group.Tenant, query.Instant(text, time.UnixMilli(s.ledger.since)))
	stored, _ := result.Value.(promql.Matrix)
	fired := map[uint64][]promql.FPoint{}
	for _, series := range stored {
		hash := alertOf(series.Metric).Hash()
		fired[hash] = append(fired[hash], series.Floats...)
	}
	interval := s.text.Interval.Milliseconds()
	for i, e := range found {
		for _, point := range fired[alertOf(e.alert.Labels).Hash()] {
			found[i].inAlerts = found[i].inAlerts || e.from-interval <= point.T && point.T <= e.to
			found[i].firedSince = found[i].firedSince || point.T > e.to
		}
	}
	return err
}

// alertOf returns the labels of the alert that a series shows.
func alertOf(set labels.Labels) labels.Labels {
	return labels.NewBuilder(set).Del(model.MetricNameLabel, stateLabel, lateLabel).Labels()
}
