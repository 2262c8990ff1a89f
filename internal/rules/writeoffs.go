package rules

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/alertmanager"
)

// Every evaluation and every replay is made, owed, or written off. Code that moves a cursor past one without making it calls pass.writeOff:
//
//  1. writeOff adds the rule, the times and the reason to the pass's state.
//  2. Before the pass commits, raiseBlindAlerts adds the built-in alert to the episodes that Alertmanager is owed.
//  3. One put stores the cursor, the write-off and the alert. So no crash can keep the first and lose the others.
//  4. The alert is sent as any episode is that came and went unsent: it fires until every route has looked at it.
//
// Further write-offs of the same rule for the same reason widen the times of that alert, and keep it firing.

// BlindAlert is the name of the built-in alert, which says that some rule may have missed an alert.
const BlindAlert = "PailRuleBlind"

const (
	// blindAfter is for how long an evaluation may be owed before the built-in alert says so.
	blindAfter = 5 * time.Minute
	// A group has up to maxBlindAlerts that name a rule. One more for each reason stands for all other rules.
	maxBlindAlerts = 100
	// blindRule is in place of a rule's key in a built-in alert, so that no rule takes that for its own.
	blindRule = "/blind"
)

// reason says why a rule was blind. It is a label of the built-in alert, and docs/runbook.md has an entry for each.
type reason string

const (
	reasonFailed   reason = "failed"
	reasonOverflow reason = "overflow"
	reasonTooSlow  reason = "too_slow"
	reasonTooLate  reason = "too_late"
	reasonTextGone reason = "text_gone"
	reasonDamaged  reason = "damaged"
	reasonReplay   reason = "replay_failed"
	reasonRejected reason = "rejected"
	reasonHidden   reason = "status_hidden"
	// With these two the evaluations are still owed. The first is of one rule, and the second of a node (stalls.go).
	reasonOverdue reason = "overdue"
	reasonStalled reason = "stalled"
)

// isLeftOut reports whether evaluations were never tried.
func (r reason) isLeftOut() bool {
	return r == reasonTooSlow || r == reasonTooLate || r == reasonTextGone || r == reasonDamaged
}

// writeOff says that a rule may have missed alerts for the row times From to To, both included.
type writeOff struct {
	// Rule is its name. An empty one stands for any rule of the group.
	Rule   string `json:"rule,omitempty"`
	Reason reason `json:"reason"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	// Detail is the latest error. It is dropped once the write-off is no longer shown, which is at ShownUntil.
	Detail     string `json:"detail,omitempty"`
	ShownUntil int64  `json:"shown_until,omitempty"`
}

// loss is some evaluations that a rule has not made, or not made again, and why.
type loss struct {
	reason   reason
	from, to int64 // row times, both included
	count    int64
	err      error
}

func lossAt(at int64, why reason, err error) loss {
	return loss{reason: why, from: at, to: at, count: 1, err: err}
}

// covers reports whether a write-off has already told of a rule's loss. A replay of an evaluation that was written off is no news.
func (w writeOff) covers(rule string, l loss) bool {
	wasNotMade := w.Reason.isLeftOut() || w.Reason == reasonFailed || w.Reason == reasonOverflow
	sameReason := w.Reason == l.reason || l.reason == reasonReplay && wasNotMade
	return sameReason && w.Rule == rule && w.From <= l.from && l.to <= w.To
}

// writeOff gives up some evaluations or replays of the rule with some name, which is empty if that is not known.
func (p *pass) writeOff(rule string, l loss) {
	if p.rerun != nil { // it moves no cursor
		return
	}
	if l.reason == reasonReplay {
		p.unreplayed += l.count
	} else if l.reason.isLeftOut() {
		p.missed += l.count
	}
	all := p.state.WrittenOff
	isTold := func(w writeOff) bool { return w.covers(rule, l) }
	isOpen := func(w writeOff) bool { return w.Rule == rule && w.Reason == l.reason && w.ShownUntil != 0 }
	if slices.ContainsFunc(all, isTold) {
		return
	}
	if !slices.ContainsFunc(all, isOpen) && p.state.countShown() >= maxBlindAlerts {
		rule = ""
		if slices.ContainsFunc(all, isTold) {
			return
		}
	}
	i := slices.IndexFunc(all, isOpen)
	if i < 0 {
		i = len(all)
		all = append(all, writeOff{Rule: rule, Reason: l.reason, From: l.from, To: l.to})
	}
	w := &all[i]
	w.From = min(w.From, l.from)
	w.To = max(w.To, l.to)
	w.Detail = fmt.Sprintf("%.*s", maxErrorBytes, l.err)
	w.ShownUntil = p.now + (p.latest.Interval + alertmanager.DefaultHold).Milliseconds()
	p.state.WrittenOff = all
	p.changed = true
}

func (s *state) countShown() (count int) {
	for _, w := range s.WrittenOff {
		if w.ShownUntil != 0 {
			count++
		}
	}
	return count
}

// closeWriteOffs stops showing those whose alerts have ended, and forgets the ones that no replay can meet again.
func (p *pass) closeWriteOffs() {
	s := p.state
	for i, w := range s.WrittenOff {
		if w.ShownUntil == 0 || w.ShownUntil > p.now {
			continue
		}
		if k := s.placeOfEnd(w.labels(p.latest)); k < 0 || !s.Resolved[k].EndInDoubt {
			s.WrittenOff[i].ShownUntil = 0
			s.WrittenOff[i].Detail = ""
		}
	}
	surplus := len(s.WrittenOff) - 2*maxBlindAlerts
	s.WrittenOff = slices.DeleteFunc(s.WrittenOff, func(w writeOff) bool {
		if w.ShownUntil != 0 {
			return false
		}
		surplus--
		return surplus >= 0 || w.To < s.At-ledgerSpan.Milliseconds()
	})
}

func (s *state) placeOfEnd(set labels.Labels) int {
	return slices.IndexFunc(s.Resolved, func(a Alert) bool { return a.Rule == blindRule && labels.Equal(a.Labels, set) })
}

// writtenOffSince returns the write-offs that a state has begun or widened since an earlier one.
func (s *state) writtenOffSince(before *state) []writeOff {
	return slices.DeleteFunc(slices.Clone(s.WrittenOff), func(w writeOff) bool {
		return w.ShownUntil == 0 || slices.Contains(before.WrittenOff, w)
	})
}

// raiseBlindAlerts owes Alertmanager the built-in alert for what a pass has written off. A new episode takes the place of
// the last one, whose times it includes. So it is sent at once, whether or not the end of that one is on its way.
func (p *pass) raiseBlindAlerts(before *state) {
	for _, w := range p.state.writtenOffSince(before) {
		a := w.alert(p.latest, p.now-1)
		if i := p.state.placeOfEnd(a.Labels); i >= 0 {
			a.FiredAt = max(a.FiredAt, p.state.Resolved[i].FiredAt+1)
			p.state.Resolved = slices.Delete(p.state.Resolved, i, i+1)
		}
		a.ResolvedAt = a.FiredAt + 1
		a.EndInDoubt = true
		a.Carried = alertmanager.MaxHold.Milliseconds() // the outbox cuts that to the longest wait of Alertmanager's routes
		a.HeldUntil = w.ShownUntil
		p.state.Resolved = append(p.state.Resolved, a)
	}
}

func (w writeOff) labels(g *Group) labels.Labels {
	b := labels.NewBuilder(blindLabels(w.Reason))
	for name, text := range map[string]string{"rule_file": g.File, "rule_group": g.Name, "rule": w.Rule} {
		b.Set(name, fmt.Sprintf("%.*s", shortTextBytes, text))
	}
	return b.Labels()
}

func blindLabels(why reason) labels.Labels {
	return labels.FromStrings(model.AlertNameLabel, BlindAlert, "severity", "page", "reason", string(why))
}

func (w writeOff) alert(g *Group, firedAt int64) Alert {
	subject := fmt.Sprintf("The rules of the group %.*q", shortTextBytes, g.Name)
	if w.Rule != "" {
		subject = fmt.Sprintf("The rule %.*q of the group %.*q", shortTextBytes, w.Rule, shortTextBytes, g.Name)
	}
	return Alert{Labels: w.labels(g), Annotations: w.annotations(subject), Rule: blindRule, ActiveAt: firedAt, FiredAt: firedAt}
}

func (w writeOff) annotations(subject string) map[string]string {
	return map[string]string{
		"summary":     fmt.Sprintf("%s may have missed alerts from %s to %s.", subject, timeText(w.From), timeText(w.To)),
		"description": w.Detail,
		"from":        timeText(w.From),
		"to":          timeText(w.To),
	}
}

func timeText(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }

// blindness returns what a rule's status says of its write-offs at some time, which is mostly nothing.
func (s *state) blindness(r *Rule, now time.Time) string {
	for _, w := range slices.Backward(s.WrittenOff) {
		if w.ShownUntil > now.UnixMilli() && cmp.Or(w.Rule, r.Name) == r.Name {
			return fmt.Sprintf("it may have missed alerts from %s to %s: %s", timeText(w.From), timeText(w.To), w.Detail)
		}
	}
	return ""
}

// logWriteOffs logs those of a pass that is in the record.
func (r *runner) logWriteOffs(p *pass) {
	g := p.latest
	for _, w := range p.state.writtenOffSince(r.state) {
		r.Log.Warn("a rule may have missed alerts", "tenant", g.Tenant, "file", g.File, "group", g.Name, "rule", w.Rule,
			"reason", w.Reason, "from", timeText(w.From), "to", timeText(w.To), "err", w.Detail)
	}
}

// noteUntold notes why an Alertmanager may tell nobody of some alerts that it has been sent.
func (o *outbox) noteUntold(to int, alerts []Alert, why *loss) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		if r := o.receipts[to][a.episode()]; r != nil && a.Rule != blindRule {
			r.untold = why
		}
	}
}

// writeOffUntold writes off the episodes of those alerts so far. The outbox's lock is held until the pass has their receipts too.
func (o *outbox) writeOffUntold(p *pass) {
	for _, a := range append(p.state.firing(), p.state.Resolved...) {
		for _, receipts := range o.receipts {
			r := receipts[a.episode()]
			if r == nil || r.untold == nil {
				continue
			}
			l := *r.untold
			l.from, l.to = a.Row, max(a.Row, p.state.At)
			if a.ResolvedAt != 0 {
				l.to = a.Row + a.hold().Milliseconds()
			}
			p.writeOff(a.name(), l)
		}
	}
}

// nameOf returns the name of the rule with some key, or nothing if none of the group's texts has it.
func (g *Group) nameOf(key string) string {
	if r := g.lastRule(key); r != nil {
		return r.Name
	}
	return ""
}
