package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/prometheus/prometheus/model/labels"
)

// move names a rule's departure from a group.
type move struct {
	group groupKey
	rule  string
	edit  int64
}

func (w placement) move() move { return move{w.group.key, w.rule.key, w.text.until} }

// estate is the live series or the alerts of a rule that has moved, as of a row time. The group that it left keeps them for a day.
// The one that it came to keeps only the time, once it has taken them, and whether they can no longer change.
type estate struct {
	move
	at           int64
	series       []labels.Labels
	alerts       []Alert
	taken, final bool
}

func (c *contents) estateOf(m move, taken bool) (estate, bool) {
	for _, e := range slices.Backward(c.estates) {
		if e.move == m && e.taken == taken {
			return e, true
		}
	}
	return estate{}, false
}

func (p *pass) keepEstate(e estate) {
	p.estates = append(p.estates, e)
	p.changed = true
}

// handOver leaves a rule's series to its heir, if it has moved away since it gave them. Another may have its key by now.
func (p *pass) handOver(ctx context.Context, key string, result *Result, at int64) error {
	for _, text := range p.latest.past[:p.place()] {
		r := text.rule(key)
		if !p.latest.movedOut[r] || r == p.group.rule(key) {
			continue
		}
		departure := placement{group: p.latest, text: text, rule: r}.move()
		if left, _ := p.estateOf(departure, false); left.final {
			continue
		}
		if err := p.divide(ctx, key, result, at, text.until); err != nil {
			return err
		}
		if result.Text != 0 && result.Text <= text.began() {
			left := result.estate(departure)
			left.final = true
			left.alerts = append(left.alerts, p.state.giveUpEnds(r)...)
			p.keepEstate(left)
			result.series, result.Alerts = nil, nil
			result.Text = 0
			result.Followers.raiseFloor(result.Last) // its heir's ledger gets the episodes under way
		}
	}
	return nil
}

// openMoves returns from where a rule has come to the group by some time, unless it has
// taken over those series for good, they are out of sight, or it has moved on.
func (p *pass) openMoves(key string, at int64) []placement {
	texts := p.latest.textsSince(0)[:p.latest.placeOf(at)+1]
	evaluated := p.evaluatedAt(at)
	return slices.DeleteFunc(slices.Clone(p.latest.movedIn[key]), func(from placement) bool {
		taken, _ := p.estateOf(from.move(), true)
		movedOn := slices.ContainsFunc(texts[:len(texts)-1], func(text *Group) bool {
			return text.until > from.arrived && p.latest.movedOut[text.rule(key)]
		})
		outOfSight := from.isOld(evaluated) || !from.rule.Alerting && from.lastRow() <= at-lookback.Milliseconds()
		return movedOn || from.arrived >= evaluated || outOfSight || taken.final && !p.hasPending(from)
	})
}

// evaluatedAt returns the time of the evaluation under way. The rows that a lower offset would skip are evaluated late.
func (p *pass) evaluatedAt(at int64) int64 {
	return earlier(max(at+p.group.offset(), p.group.began()+1), p.group.until)
}

// hasPending reports whether a group has asked for what a move left, or one that led up to it, and does not have all of that yet.
// The first group on a rule's way may be the last to hand it over.
func (c *contents) hasPending(from placement) bool {
	return c.hasPendingThat(from, func(placement) bool { return true })
}

// hasPendingThat is hasPending for the moves that pass a test.
func (c *contents) hasPendingThat(from placement, passes func(placement) bool) bool {
	for moves, i := []placement{from}, 0; i < len(moves); i++ {
		if taken, asked := c.estateOf(moves[i].move(), true); asked && !taken.final && passes(moves[i]) {
			return true
		}
		for _, earlier := range moves[i].group.movedIn[moves[i].rule.key] {
			if earlier.precedes(moves[i]) && !slices.Contains(moves, earlier) {
				moves = append(moves, earlier)
			}
		}
	}
	return false
}

// isOld reports whether, at the time of an evaluation, an heir may have forgotten that it has taken over what a move left.
func (w placement) isOld(evaluated int64) bool {
	return evaluated-w.text.until > (keepDeletedFor - maxBehind).Milliseconds()
}

// precedes reports whether one move brought a rule to the group that another takes it from.
func (w placement) precedes(next placement) bool {
	return min(w.arrived, w.text.until) < next.text.until
}

// passedThrough returns the keys of the rules that moved to the group and were removed before they had taken over their series.
func (p *pass) passedThrough(at int64) (keys []string) {
	for key := range p.latest.movedIn {
		_, evaluated := p.state.Rules[key]
		if !evaluated && p.group.rule(key) == nil && len(p.openMoves(key, at)) > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// inherit gives a rule the series and the alerts that it had before its open moves, and has not yet taken over.
// A node may go on with a rule for a few seconds after it has moved, so it asks until that group has handed them over.
func (p *pass) inherit(ctx context.Context, r *Rule, result *Result, at int64) error {
	var found, taken []estate
	moves := p.openMoves(r.key, at)
	passedOn := map[move]estate{} // what the groups in between had taken
	for i, direct := 0, len(moves); i < len(moves); i++ {
		from := moves[i]
		theirs, err := p.contentsAfter(ctx, from)
		if err != nil {
			return err
		}
		left, handedOver := theirs.estateOf(from.move(), false)
		if old := theirs.state.Rules[from.rule.key]; !handedOver && old.Text <= from.text.began() {
			left = old.estate(from.move())
		}
		owesEnds := r.removed && slices.ContainsFunc(theirs.state.Resolved, from.rule.owesEnd) // it will not ask again
		undivided := p.rerun == nil && theirs.state.Rules[from.rule.key].Divided < from.lastDivision() && !p.hasWaitedEnough(r.key)
		if !handedOver && (owesEnds || undivided) {
			return sourceIn(from.group, from.text, from.rule, 0).errWaiting()
		}
		for _, e := range theirs.estates {
			if e.taken && e.at >= passedOn[e.move].at && !passedOn[e.move].final {
				passedOn[e.move] = e
			}
		}
		own, asked := p.estateOf(from.move(), true)
		known := own
		if passed := passedOn[from.move()]; !own.final && (passed.final || passed.at > own.at) {
			known = passed
		}
		reached := left.at < at || from.rule.Alerting || r.removed
		if reached && (left.at > known.at || from.rule.Alerting && left.final && !known.final) {
			if left.at == known.at { // only its ends are new
				left.alerts = slices.DeleteFunc(slices.Clone(left.alerts), func(a Alert) bool { return a.ResolvedAt == 0 })
			}
			if at > from.lastRow() {
				left.alerts = pendingBy(left.alerts, at)
			}
			found = append(found, left)
		}
		if reached {
			known = left
		}
		if known.at != own.at || known.final != own.final || !asked && i >= direct {
			taken = append(taken, estate{move: from.move(), at: known.at, taken: true, final: known.final})
		}
		for _, earlier := range from.group.movedIn[from.rule.key] { // it may have moved on before it had taken those over
			open := passedOn[earlier.move()].at == 0 || !passedOn[earlier.move()].final || theirs.hasPending(earlier) || p.hasPending(earlier)
			if earlier.precedes(from) && open && !earlier.isOld(at+p.group.offset()) && !slices.Contains(moves, earlier) {
				moves = append(moves, earlier)
			}
		}
	}
	for _, e := range taken {
		p.keepEstate(e)
	}
	for _, e := range found {
		e.alerts = reachedBy(e.alerts, e.at, at)
		p.takeEstate(r.key, result, e)
		result.Divided = min(result.Divided, e.edit-1)
	}
	return nil
}

// reachedBy has live alerts keep the row time up to which they were evaluated, if their heir is at an earlier one. It may hand them on before it gets there.
func reachedBy(alerts []Alert, reached, at int64) []Alert {
	alerts = slices.Clone(alerts)
	for i, a := range alerts {
		if a.ResolvedAt == 0 && reached >= at {
			alerts[i].Reached = max(a.Reached, reached)
		}
	}
	return alerts
}

// pendingBy has the timers of an estate's pending alerts begin no later than a row time. A node
// that had not heard of the move may have begun them at a time which the heir has yet to reach.
func pendingBy(alerts []Alert, at int64) []Alert {
	alerts = slices.Clone(alerts)
	for i, a := range alerts {
		if a.FiredAt == 0 {
			alerts[i].ActiveAt = min(a.ActiveAt, at)
		}
	}
	return alerts
}

// takeEstate gives a rule the series of another, and the alerts that it has neither fired nor ended itself. It owes the ends among them.
func (p *pass) takeEstate(key string, result *Result, e estate) {
	result.series = append(slices.Clip(result.series), e.series...)
	ended := map[uint64]int64{}
	for _, a := range p.state.Resolved {
		ended[a.Labels.Hash()] = max(ended[a.Labels.Hash()], a.ResolvedAt)
	}
	if len(result.Alerts) == 0 {
		result.Offset = 0
	}
	had := len(result.Alerts)
	for _, a := range e.alerts {
		a.Rule = key
		i, has := slices.BinarySearchFunc(result.Alerts[:had], a, byLabels)
		switch end := ended[a.Labels.Hash()]; {
		case a.ResolvedAt != 0:
			p.state.Resolved = append(p.state.Resolved, a)
		case !has && end == 0:
			result.Alerts = append(result.Alerts, a.shifted(result.Offset))
		case !has || result.Alerts[i].FiredAt != 0 || end > a.ActiveAt:
			if e.at != 0 && (!has || result.Alerts[i].State() != a.State()) {
				_ = p.write(nil, []labels.Labels{a.series()}, max(e.at, result.Last)+1) // it could be written before
			}
		case a.FiredAt == 0:
			result.Alerts[i].ActiveAt = min(result.Alerts[i].ActiveAt, a.shifted(result.Offset).ActiveAt)
		default:
			_ = p.write(nil, []labels.Labels{result.Alerts[i].series()}, result.Last+1) // it could be written before
			result.Alerts[i] = a.shifted(result.Offset)
		}
	}
	slices.SortFunc(result.Alerts, byLabels)
}

// estate returns what a rule leaves. The timers of its alerts then go by no offset.
func (r Result) estate(m move) estate {
	e := estate{move: m, at: r.Last, series: r.series}
	for _, a := range r.Alerts {
		e.alerts = append(e.alerts, a.shifted(-r.Offset))
	}
	return e
}

// contentsAfter returns the record of the group that a rule has left, once that has made the rule's evaluations.
func (p *pass) contentsAfter(ctx context.Context, from placement) (*contents, error) {
	if p.rerun != nil {
		return p.rerun.contentsAfter(from)
	}
	if from.group == p.latest {
		return &p.contents, nil
	}
	if err := p.readProgress(ctx, from.group); err != nil {
		return nil, err
	}
	if s := sourceIn(from.group, from.text, from.rule, 0); s.next() <= from.lastRow() {
		return nil, s.errWaiting()
	}
	found, err := p.records.contentsOf(ctx, from.group)
	return &found, err
}

// settleIn brings up to date the series and the alerts that a rule's evaluation goes on from.
func (p *pass) settleIn(ctx context.Context, r *Rule, result *Result, at int64) error {
	key := r.key
	if result.Unlisted {
		if err := p.findSeries(ctx, key, result); err != nil {
			return err
		}
	}
	if err := p.handOver(ctx, key, result, at); err != nil {
		return err
	}
	result.Text = p.group.began()
	firstMove := p.evaluatedAt(at)
	for _, from := range p.openMoves(key, at) {
		firstMove = min(firstMove, from.text.until)
	}
	if err := p.divide(ctx, key, result, at, firstMove); err != nil { // or it would let go of what came later
		return err
	}
	if err := p.inherit(ctx, r, result, at); err != nil {
		return err
	}
	return p.divide(ctx, key, result, at, p.evaluatedAt(at))
}

// mayInherit reports whether an edit may have left a rule the alerts of another.
func (g *Group) mayInherit(r *Rule) bool {
	return r.Alerting && len(g.movedIn[r.key])+len(g.divisions[r.key]) > 0
}

// inheritsEarly reports whether the group may have alerts to take over, and is too slow, or paused for too long, to leave that to its next evaluation.
func (r *runner) inheritsEarly(g *Group) bool {
	return r.inherited != g.local && r.untilDue(g) > endWithin && slices.ContainsFunc(g.Rules, g.mayInherit)
}

// inheritEarly takes over alerts between two evaluations, since nobody else repeats them. It reports whether it has all that will come.
func (p *pass) inheritEarly(ctx context.Context) (complete bool) {
	g, at := p.latest, max(p.state.At, p.latest.dueBy(p.dueBy+p.latest.delay().Milliseconds()))+1
	p.useText(g)
	complete = true
	for _, r := range g.Rules {
		result, evaluated := p.state.Rules[r.key]
		if !g.mayInherit(r) {
			continue
		}
		if g.isOwedBy(r.key, result.Owed, p.dueBy) {
			complete = false
			continue
		}
		at := cmp.Or(result.Owed, at) // a newcomer's first evaluation may be far off, too
		isUnderWay := func(from placement) bool { return from.isUnderWay() || p.hasPendingThat(from, placement.isUnderWay) }
		if p.settleIn(ctx, r, &result, at) != nil || slices.ContainsFunc(p.openMoves(r.key, at), isUnderWay) {
			complete = false
		}
		if !evaluated {
			result.Micros = -1
		}
		if taken := p.takenUntil(r.key); taken != 0 || len(result.Alerts) > 0 { // for an heir of its own
			result.Last = cmp.Or(result.Last, taken, g.dueBy(result.Divided))
		}
		p.state.Rules[r.key] = result
	}
	p.state.dropSuperseded()
	return complete
}

// isUnderWay reports whether the group that a rule has left has yet to hand it over.
func (w placement) isUnderWay() bool {
	known := w.group.local.progress.Load()
	return known.at <= w.lastRow() && slices.Contains(known.rules, w.rule.key)
}

// giveUpEnds takes from a state the ends of a rule that has moved, and returns those that are still owed. Sent from here, they could end the heir's alerts.
func (s *state) giveUpEnds(r *Rule) (owed []Alert) {
	s.Resolved = slices.DeleteFunc(s.Resolved, func(a Alert) bool {
		if r.owesEnd(a) {
			owed = append(owed, a)
		}
		return r.owns(a)
	})
	return owed
}

func (r *Rule) owesEnd(a Alert) bool { return a.EndInDoubt && r.owns(a) }

// owns reports whether an alert of the rule's group is the rule's.
func (r *Rule) owns(a Alert) bool { return a.Rule == r.key || a.Rule == "" && r.mayHaveFired(a) }

// mayHaveFired reports whether the rule could give an alert with the same labels, whichever has given this one.
func (r *Rule) mayHaveFired(a Alert) bool {
	return r.Alerting && r.Name == a.name() && r.mayWrite(labels.NewBuilder(a.Labels).Set(model.MetricNameLabel, alertsMetric).Labels())
}

// mayHaveMoved reports whether an alert may be of a rule whose last departure from the group was for another.
func (g *Group) mayHaveMoved(a Alert) bool {
	for r := range g.movedOut {
		if r.owns(a) && g.lastRule(r.key) == r {
			return true
		}
	}
	return false
}

// lastRule returns the rule with some key as it was last written, or nil.
func (g *Group) lastRule(key string) *Rule {
	for _, text := range slices.Backward(g.textsSince(0)) {
		if r := text.rule(key); r != nil {
			return r
		}
	}
	return nil
}
