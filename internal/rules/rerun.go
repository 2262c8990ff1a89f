package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/metrics/query"
	"pail/internal/rules/memory"
	"pail/internal/rules/rulefile"
	"pail/internal/rules/template"
)

// rerun is one going over of a plan. Its rules are evaluated as a pass does it, but into memory alone.
// Stored samples cannot be corrected, so they read each other's series from those results.
type rerun struct {
	*plan
	window
	judged  *track
	results query.Overlay
	// rough takes the alerts that are pending at the first evaluation to fire.
	rough bool

	episodes []finding
	open     map[uint64]int // the places of those that may go on, by the hash of their labels
	bytes    int            // of their alerts
	failed   []loss         // the judged rule's evaluations, up to the time done

	mu       sync.Mutex
	replaced map[uint64]promql.Sample // one of each recorded series whose stored samples were left out
}

// run evaluates a plan for a window. Each rule goes as far as it can without overtaking another, and so mostly needs one range query.
func (f follower) run(ctx context.Context, p *plan, w window, rough bool) (*rerun, error) {
	run := &rerun{plan: p, window: w, judged: p.order[len(p.order)-1], rough: rough, open: map[uint64]int{}, replaced: map[uint64]promql.Sample{}}
	if p.obstacle != "" {
		return run, errUnsure
	}
	defer f.memory.Mark()()
	run.results.Sift = run.sift
	for _, t := range p.order {
		run.begin(f, t)
	}
	for run.judged.next <= w.to {
		stuck := true
		for _, t := range p.order {
			if t == run.judged && !stuck { // the others may have more to hand over
				break
			}
			for limit := run.limit(t); t.next <= limit; limit = run.limit(t) {
				if err := run.step(ctx, t, limit); errors.Is(err, errWaiting) {
					break
				} else if err != nil {
					return run, errors.Join(ctx.Err(), err)
				}
				stuck = false
			}
		}
		if stuck {
			return run, errUnsure
		}
	}
	return run, nil
}

func (run *rerun) begin(f follower, t *track) {
	t.group = t.group.asEvaluated(t.key).seenBy(t.key)
	g := t.group
	t.start = run.from - t.lead.Milliseconds()
	for _, text := range slices.Backward(g.textsSince(t.start - lookback.Milliseconds())) {
		if t != run.judged && g.movedOut[text.rule(t.key)] { // its heir goes on from its last evaluation
			t.start = min(t.start, text.lastRow()-text.Interval.Milliseconds())
		}
	}
	t.start = max(t.start, g.keptAfter())
	t.next = g.nextOf(t.key, t.start)
	t.pass = &pass{
		store: f.store, latest: g, rerun: run, memory: f.memory, contents: contents{state: new(state).clone()},
		ahead: map[string]*stretch{}, reach: map[string]int64{t.key: maxStretch.Milliseconds()},
	}
	for _, from := range g.movedIn[t.key] {
		if g.nextOf(t.key, max(g.dueBy(from.arrived), from.lastRow())) <= t.start { // what is stored has all of that move
			t.pass.keepEstate(estate{move: from.move(), at: from.lastRow(), taken: true, final: true})
		}
	}
	if len(run.order) > 1 || t.isRead {
		t.pass.results = &run.results
	}
	if t.isRead && len(t.texts) > 0 {
		for _, name := range t.texts[0].writes() {
			run.results.Cover(name)
		}
	}
}

// contentsAfter returns what the track of a rule that has moved has left, once it has come so far. It is empty if the plan has none.
func (run *rerun) contentsAfter(from placement) (*contents, error) {
	t := run.tracks[trackID{from.group.key, from.rule.key}]
	if t == nil {
		return &contents{state: &state{}}, nil
	} else if t.next <= min(from.lastRow(), run.to) {
		return nil, errWaiting
	}
	t.pass.state.Rules[t.key] = t.result
	return &t.pass.contents, nil
}

// resume gives an alerting rule that others read, before its track's first evaluation of it, the alerts that ALERTS shows. A new rule has none.
func (t *track) resume(ctx context.Context, r *Rule, at int64) error {
	g := t.group
	isOld := at == g.nextOf(t.key, t.start) && t.start > g.keptAfter() && g.textAt(t.start).rule(t.key) != nil
	if !r.Alerting || !t.isRead || !isOld && len(g.movedIn[t.key]) == 0 {
		return nil
	}
	t.result.Offset = t.pass.group.offset()
	if err := t.readAlerts(ctx, r, at); err != nil {
		return err
	}
	return t.findAbsences(ctx, r, at)
}

func (t *track) readAlerts(ctx context.Context, r *Rule, before int64) error {
	text := fmt.Sprintf(`{%s=~"%s|%s", %s=%q, %s="", %s}`, model.MetricNameLabel, alertsMetric, forStateMetric, model.AlertNameLabel, r.Name, lateLabel, eachReplica)
	shown, err := t.pass.promQL(ctx, t.group.Tenant, text, time.UnixMilli(before-1), nil)
	firing := map[uint64]bool{}
	for _, s := range shown {
		if s.Metric.Get(stateLabel) == "firing" {
			firing[alertOf(s.Metric).Hash()] = true
		}
	}
	for _, s := range shown {
		if s.Metric.Get(model.MetricNameLabel) != forStateMetric || !r.mayWrite(s.Metric) {
			continue
		}
		a := Alert{Labels: labels.NewBuilder(s.Metric).Del(model.MetricNameLabel).Labels(), ActiveAt: int64(s.F) * 1000}
		if firing[alertOf(s.Metric).Hash()] {
			a.FiredAt, a.Row = a.ActiveAt, before
		}
		t.result.Alerts = append(t.result.Alerts, a)
	}
	slices.SortFunc(t.result.Alerts, byLabels)
	return err
}

// findAbsences finds out since when only keep_firing_for has kept a track's first alerts, which ALERTS does not say.
func (t *track) findAbsences(ctx context.Context, r *Rule, before int64) error {
	if r.broken != nil || r.KeepFiringFor == 0 || len(t.result.Alerts) == 0 {
		return nil
	}
	p := *t.pass
	p.until, p.results, p.ahead = before-1, nil, map[string]*stretch{}
	p.templates = p.newExpander()
	interval := p.group.Interval.Milliseconds()
	since := before - (min(r.KeepFiringFor, maxBehind).Milliseconds()/interval+2)*interval
	absentAt := map[uint64]int64{}
	for at := since; at < before; at += interval {
		if p.results = t.withoutLater(r, at); p.results != nil {
			p.until = at
		}
		found, err := p.findAlerts(ctx, r, at)
		if mayPass(err) {
			return err
		}
		for _, a := range found {
			absentAt[a.Labels.Hash()] = at + interval
		}
	}
	for i, a := range t.result.Alerts {
		if at := cmp.Or(absentAt[a.Labels.Hash()], since); a.FiredAt != 0 && at < before {
			t.result.Alerts[i].AbsentAt = at + t.result.Offset
		}
	}
	return nil
}

// withoutLater hides what a rule itself, and its sources that come after it, have stored for the time of its evaluation. It returns nil if there are none.
func (t *track) withoutLater(r *Rule, at int64) *query.Overlay {
	var later []*Rule
	if r.readsItself() {
		later = append(later, r)
	}
	for _, s := range t.group.sources[r] {
		if !s.first && s.group.textAt(at).QueryOffset == t.pass.group.QueryOffset {
			later = append(later, s.rule)
		}
	}
	if len(later) == 0 {
		return nil
	}
	over := &query.Overlay{Sift: func(set labels.Labels) func(int64, bool) query.Fate {
		isLater := slices.ContainsFunc(later, func(r *Rule) bool { return r.mayWrite(set) })
		return func(stored int64, _ bool) query.Fate {
			if isLater && stored >= at {
				return query.Dropped
			}
			return query.Kept
		}
	}}
	for _, r := range later {
		for _, name := range r.writes() {
			over.Cover(name)
		}
	}
	return over
}

// limit returns the last row time to which a track may go for now.
func (run *rerun) limit(t *track) int64 {
	text := t.group.textAt(t.next)
	r, limit := text.rule(t.key), run.to
	if r == nil {
		return limit
	}
	if r.readsItself() {
		limit = min(limit, t.next)
	}
	for _, s := range t.group.awaited(r) {
		other := run.tracks[trackID{s.group.key, s.rule.key}]
		if other == nil || other == t {
			continue
		}
		s.group = other.group // with the texts that it really had
		timed := text
		if other.group.key == t.group.key {
			timed = other.group.textAt(other.next)
		}
		limit = min(limit, s.clearUntil(other.next, timed))
	}
	return limit
}

// step makes a track's next evaluation. One that fails for its rows changes nothing, as in a pass.
func (run *rerun) step(ctx context.Context, t *track, limit int64) error {
	p, at, before := t.pass, t.next, t.result.Last
	text := t.group.textAt(at)
	r := text.rule(t.key)
	if p.group != text {
		p.useText(text)
		p.expanded = nil
		if r != nil && r.hasFixedLabels() {
			p.expanded = map[uint64]Alert{}
		}
	}
	if err := t.settleIn(ctx, r, at); err != nil {
		return err
	}
	p.until = limit
	err := t.evaluate(ctx, r, at)
	switch {
	case ctx.Err() != nil || mayPass(err) || errors.Is(err, errUnsure):
		return cmp.Or(err, ctx.Err())
	case p.rows > passRows:
		return errLookTooLarge
	}
	t.next, t.result.Last = t.group.nextOf(t.key, at), at
	if t != run.judged {
		return nil
	}
	if err != nil && at <= run.done {
		run.failed = append(run.failed, lossAt(at, reasonReplay, errReplay(err)))
	}
	err = run.observe(t, at)
	run.endWithStay(t, before, at)
	return err
}

// endWithStay is for a rule that left its group after one evaluation, and was back for the next. An episode that this has not
// found again ended when the rule left, as far as the group goes. The times between are those of an ancestor, or of no rule.
func (run *rerun) endWithStay(t *track, before, at int64) {
	texts := t.group.past[t.group.placeOf(before):t.group.placeOf(at)]
	away := slices.IndexFunc(texts, func(text *Group) bool { return text.rule(t.key) == nil })
	if before == 0 || away <= 0 {
		return
	}
	for _, i := range run.open {
		if e := &run.episodes[i]; e.from <= before && e.to == at {
			e.to = min(at, texts[away-1].lastRow()+1)
		}
	}
}

// settleIn gives a track what its rule, which may be nil, has brought from other groups, or else what is stored of it.
func (t *track) settleIn(ctx context.Context, r *Rule, at int64) error {
	t.pass.endAbsent(t.key, &t.result, at, func() { _ = t.evaluate(ctx, nil, at) }) // it stores nothing, so it cannot fail
	known := len(t.pass.estates)
	err := t.pass.settleIn(ctx, cmp.Or(r, &Rule{key: t.key, removed: true}), &t.result, at)
	for _, e := range t.pass.estates[known:] {
		t.running = e.taken
	}
	if err != nil || t.running || r == nil || !t.evaluates(at) {
		return err
	}
	t.running = true
	return t.resume(ctx, r, at)
}

// evaluates reports whether it is for the track's group to evaluate its rule, at one of that group's row times.
func (t *track) evaluates(at int64) bool {
	text := t.group.textAt(at)
	return text.rule(t.key) != nil && at > t.group.writtenElsewhere(t.key, text)
}

func (t *track) evaluate(ctx context.Context, r *Rule, at int64) error {
	p, result := t.pass, &t.result
	switch {
	case r == nil:
		at = p.endRow(t.key, result, at)
		err := errors.Join(t.show(nil, at), p.write(nil, result.series, at))
		*result, t.running = Result{Divided: result.Divided}, false
		return err
	case !t.evaluates(at):
		return nil
	case r.broken != nil:
		return r.broken
	case !r.Alerting:
		held := memory.Loan{From: p.memory}
		defer held.GiveBack()
		found, err := p.query(ctx, r, at, &held)
		if err != nil {
			return err
		}
		found, _ = validSamples(found)
		return p.keepSamples(r, result, found, at)
	}
	p.templates = p.newExpander()
	if template.MayQuery(r.Labels) {
		p.templates.repeats = func(text string) bool { return t.group.isRepeatableIn(r, text) }
	}
	found, err := p.findOwnAlerts(ctx, r, at)
	active := result.Alerts
	if err == nil {
		active, _ = p.advance(r, result, found, at)
		result.Offset = p.group.offset()
		err = p.annotateNew(ctx, r, active, at)
	}
	return errors.Join(err, t.show(active, at))
}

// annotateNew gives the alerts that have just fired the value and the annotations of their own time, in place of those that were kept.
func (p *pass) annotateNew(ctx context.Context, r *Rule, active []Alert, at int64) error {
	fired := labelsOf(slices.DeleteFunc(slices.Clone(active), func(a Alert) bool { return a.Row != at }))
	if len(fired) == 0 || p.expanded == nil {
		return nil
	}
	maps.DeleteFunc(p.expanded, func(_ uint64, a Alert) bool { return fired[a.Labels.Hash()] })
	found, err := p.findAlerts(ctx, r, at)
	for _, a := range found {
		if i, there := slices.BinarySearchFunc(active, a, byLabels); there {
			active[i].Value, active[i].Annotations = a.Value, a.Annotations
		}
	}
	return err
}

func (t *track) show(active []Alert, at int64) error {
	before := t.result.Alerts
	t.result.Alerts = active
	if !t.isRead {
		return nil
	}
	return t.pass.showAlerts(before, active, at)
}

// isRepeatableIn allows the queries of a rule's labels that read what clients write, no further back than the rule does.
func (g *Group) isRepeatableIn(r *Rule, text string) bool {
	asked := &Rule{Expr: text}
	if asked.Compile(text, &rulefile.Growth{Room: stretchBytes}, "") != nil || asked.ReadsEvents() {
		return false
	}
	return asked.Repeatable && asked.Reach <= r.Reach && !asked.mayRead(g.written)
}

// observe extends or begins an episode for each alert that fires after an evaluation.
func (run *rerun) observe(t *track, at int64) error {
	first := t.group.timeOf(t.group.nextOf(t.key, t.start))
	for _, a := range t.result.Alerts {
		fires := a.FiredAt != 0 || run.rough && a.ActiveAt <= first
		if !fires {
			continue
		}
		if i, there := run.open[a.Labels.Hash()]; there && run.episodes[i].to == at {
			run.episodes[i].to = t.next
			continue
		}
		run.open[a.Labels.Hash()] = len(run.episodes)
		run.episodes = append(run.episodes, finding{alert: a, from: cmp.Or(a.Row, at), to: t.next, results: t.pass.results})
		run.bytes += alertBytes([]Alert{a})
	}
	if run.bytes > maxEndBytes {
		return errLookTooLarge
	}
	return nil
}

// observeEnded adds the episodes that have ended before the judged rule's own evaluations.
func (run *rerun) observeEnded(resolved []Alert, at int64) {
	for _, a := range resolved {
		run.episodes = append(run.episodes, finding{alert: a, from: a.Row, to: at, inherited: true})
	}
}

// observeBegun adds an episode that has begun before them, and that the first may end.
func (run *rerun) observeBegun(a Alert, first int64) {
	run.open[a.Labels.Hash()] = len(run.episodes)
	run.observeEnded([]Alert{a}, first)
}

// sift leaves out what the plan's rules have stored of a series since their tracks began. Samples at other times are a client's.
func (run *rerun) sift(set labels.Labels) func(at int64, stale bool) query.Fate {
	writers := slices.DeleteFunc(slices.Clone(run.order), func(t *track) bool {
		return !slices.ContainsFunc(t.texts, func(r *Rule) bool { return r.mayWrite(set) })
	})
	name := set.Get(model.MetricNameLabel)
	late, isRecorded := set.Has(lateLabel), name != alertsMetric && name != forStateMetric
	return func(at int64, stale bool) (fate query.Fate) {
		for _, t := range writers {
			if at <= t.start || !t.evaluates(at) || t.group.nextOf(t.key, at-1) != at && !late {
				continue
			}
			if at >= t.next || late {
				return query.Dropped
			}
			fate = query.Ended
		}
		if fate == query.Ended && isRecorded && !stale {
			run.mu.Lock()
			defer run.mu.Unlock()
			run.replaced[set.Hash()] = promql.Sample{Metric: set, T: at}
		}
		return fate
	}
}

// unmade returns the stored series that were left out and never made again. Late rows may have
// taken them away, but they look just like ones that a client has written at the rule's times.
// Those that their rule gives from its sources' stored samples, which no late row has corrected, are known to be its own.
func (run *rerun) unmade(ctx context.Context) (unknown []labels.Labels, err error) {
	maps.DeleteFunc(run.replaced, func(_ uint64, s promql.Sample) bool { return run.results.Has(s.Metric) })
	for _, t := range run.order {
		asked := map[int64]bool{}
		for _, s := range run.replaced {
			r := t.group.textAt(s.T).rule(t.key)
			if asked[s.T] || r == nil || r.broken != nil || !r.mayWrite(s.Metric) {
				continue
			}
			asked[s.T] = true
			own, err := t.pass.store.evaluate(ctx, t.group.Tenant, r, time.UnixMilli(s.T), t.withoutLater(r, s.T))
			if mayPass(err) {
				return nil, err
			}
			_ = r.relabel(own) // twins are its own too
			for _, made := range own {
				delete(run.replaced, made.Metric.Hash())
			}
		}
	}
	return seriesOf(slices.Collect(maps.Values(run.replaced))), nil
}

// mayBeAbout reports whether a series has no label that tells it from an alert.
func (f finding) mayBeAbout(set labels.Labels) bool {
	agrees := true
	set.Range(func(l labels.Label) {
		own := f.alert.Labels.Get(l.Name)
		agrees = agrees && (own == "" || own == l.Value)
	})
	return agrees
}
