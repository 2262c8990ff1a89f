package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/store/commit"
)

// Alert is one series of an alerting rule, from when it first appeared. Times are in Unix milliseconds.
type Alert struct {
	Labels      labels.Labels     `json:"labels"`
	Annotations map[string]string `json:"annotations,omitempty"`
	Value       string            `json:"value"`
	ActiveAt    int64             `json:"active_at"`
	FiredAt     int64             `json:"fired_at,omitempty"`
	// Rule is the key of its rule, in the group that has it. An end that an earlier build stored has none.
	Rule string `json:"rule,omitempty"`
	// Row is the row time of the evaluation that fired it.
	Row int64 `json:"row,omitempty"`
	// Reached is the row time up to which it has been evaluated, if its rule was behind that: by a namesake, or while the rule waited for senders.
	Reached int64 `json:"reached,omitempty"`
	// AbsentAt is since when only keep_firing_for has kept it firing.
	AbsentAt   int64 `json:"absent_at,omitempty"`
	ResolvedAt int64 `json:"resolved_at,omitempty"`
	// ToldAt is since when an Alertmanager has had it as firing, by the sender's clock.
	ToldAt int64 `json:"told_at,omitempty"`
	// ToldBy is the last node to have sent it as firing, as far as a record shows.
	ToldBy commit.NodeID `json:"told_by,omitempty"`
	// Forgotten says that all that had it may have restarted before they announced it.
	Forgotten bool `json:"forgotten,omitempty"`
	// Uneven says that it is young, and that only some Alertmanagers have had it since ToldAt.
	Uneven bool `json:"uneven,omitempty"`
	// HeldBy has, if it is Uneven, a bit for each of those, in the order of the nodes' flags.
	HeldBy uint64 `json:"held_by,omitempty"`
	// EndInDoubt says that it has ended, and that no Alertmanager that had it for long is known to have accepted that.
	EndInDoubt bool `json:"end_in_doubt,omitempty"`
	// Carried is added to how long it is shown as firing. It has what earlier episodes
	// with its labels were not shown for, and what late rows or a lowered query_offset have added.
	Carried int64 `json:"carried,omitempty"`
	// Whole is the longest of those earlier episodes, which is owed in full again if Alertmanager forgets the alert.
	Whole int64 `json:"whole,omitempty"`
	// WholeSince is since when Alertmanager had them. If it has started since then, it has forgotten them unseen.
	WholeSince int64 `json:"whole_since,omitempty"`
	// HeldUntil keeps back its end, while it stands for more that late rows have shown.
	HeldUntil int64 `json:"held_until,omitempty"`
	// OpenUntil keeps back the end of a late episode that may go on, until then, or until its rule has been evaluated up to HeldUntil.
	OpenUntil int64 `json:"open_until,omitempty"`
	// LookBy keeps back its end until then, or until its rule has had a look for late rows.
	LookBy int64 `json:"look_by,omitempty"`
	// Doubt says why it may be a false page, or a second one.
	Doubt string `json:"doubt,omitempty"`
	// Removed says that an edit has ended it, or will. Another rule may give it now, so the end is not repeated.
	Removed bool `json:"removed,omitempty"`
}

// hold returns for how long Alertmanager would have had an alert that has ended, had it been sent on time.
func (a Alert) hold() time.Duration {
	return time.Duration(max(a.ResolvedAt-a.FiredAt+a.Carried, 0)) * time.Millisecond
}

// keptUntil returns until when an end is kept back, however short its hold is.
func (a Alert) keptUntil() int64 { return max(a.HeldUntil, a.OpenUntil, a.LookBy) }

// replace makes up for what is left of the hold of an end with the same labels.
func (a *Alert) replace(end Alert) {
	left := end.hold().Milliseconds()
	if end.ToldAt != 0 && !end.Forgotten {
		if !end.EndInDoubt {
			return // it was shown in full, if later than it fired
		}
		left = min(left, end.ToldAt+left-a.FiredAt)
	}
	a.HeldUntil = max(a.HeldUntil, end.HeldUntil)
	if end.FiredAt != a.FiredAt && (left > 0 || end.EndInDoubt && end.Whole > 0) {
		a.Carried = max(a.Carried, left)
		a.WholeSince = earlier(a.WholeSince, earlier(end.WholeSince, end.ToldAt))
		a.Whole = max(a.Whole, end.Whole, end.hold().Milliseconds())
	}
}

// outlasts reports whether an alert is a later episode than an end with its labels, or the same one held for longer.
func (a Alert) outlasts(end Alert) bool {
	return a.FiredAt > end.FiredAt || a.FiredAt == end.FiredAt && (a.hold() > end.hold() || a.HeldUntil > end.HeldUntil)
}

// State returns "pending" or "firing".
func (a Alert) State() string {
	if a.FiredAt == 0 {
		return "pending"
	}
	return "firing"
}

// episode tells one spell of firing from all others of a group.
type episode struct {
	labels  uint64
	firedAt int64
}

func (a Alert) episode() episode { return episode{a.Labels.Hash(), a.FiredAt} }

func byLabels(a, b Alert) int { return labels.Compare(a.Labels, b.Labels) }

// advance returns what becomes of a rule's alerts when its expression gives found at a time. Both lists are in the order of their labels.
func (r *Rule) advance(before, found []Alert, at int64) (active, resolved []Alert) {
	for _, now := range found {
		a := Alert{Labels: now.Labels, Rule: r.key, ActiveAt: at, Doubt: now.Doubt}
		if i, known := slices.BinarySearchFunc(before, now, byLabels); known {
			a = before[i]
		}
		a.Annotations, a.Value, a.AbsentAt = now.Annotations, now.Value, 0
		if a.FiredAt == 0 && at-a.ActiveAt >= r.For.Milliseconds() {
			a.FiredAt = at
		}
		active = append(active, a)
	}
	for _, a := range before {
		if _, still := slices.BinarySearchFunc(found, a, byLabels); still || a.FiredAt == 0 {
			continue
		}
		a.AbsentAt = cmp.Or(a.AbsentAt, at)
		if at-a.AbsentAt < r.KeepFiringFor.Milliseconds() {
			active = append(active, a)
			continue
		}
		a.ResolvedAt = max(at, a.FiredAt+1)
		a.EndInDoubt = true
		resolved = append(resolved, a)
	}
	slices.SortFunc(active, byLabels)
	return active, resolved
}

// advance is the rule's for a row time. Its timers count the time of the rows, whatever becomes of query_offset.
func (p *pass) advance(r *Rule, result *Result, found []Alert, at int64) (active, resolved []Alert) {
	var before, ahead []Alert
	for _, a := range result.Alerts {
		if a = a.shifted(p.group.offset() - result.Offset); a.Reached < at {
			before = append(before, a)
		} else {
			ahead = append(ahead, a)
		}
	}
	found = slices.DeleteFunc(slices.Clone(found), func(a Alert) bool { return hasAlert(ahead, a) })
	active, resolved = r.advance(before, found, at+p.group.offset())
	active = append(active, ahead...)
	slices.SortFunc(active, byLabels)
	var ends map[uint64]int64
	if p.group.skipped { // its times go back, and no episode may begin before the last has ended
		ends = p.ledger.lastEnds()
	}
	for i, a := range active {
		if a.FiredAt != 0 && a.Row == 0 {
			active[i].Row = at
			active[i].FiredAt = max(a.FiredAt, ends[labels.StableHash(a.Labels)])
			if at <= p.state.LostAt {
				active[i].Doubt = doubtLost
			} else if p.state.mayLackRows(at) && !p.isUnsure(at) {
				active[i].Doubt = doubtOutage
			}
		}
	}
	for i, a := range resolved {
		resolved[i].Carried += at - a.Row - (a.ResolvedAt - a.FiredAt)
	}
	return active, resolved
}

// shifted returns the alert with its running timer moved, for another query_offset.
func (a Alert) shifted(by int64) Alert {
	if a.FiredAt == 0 {
		a.ActiveAt += by
	} else if a.AbsentAt != 0 {
		a.AbsentAt += by
	}
	return a
}

// endAt gives an ended alert another end, and leaves its hold as it is.
func (a *Alert) endAt(t int64) {
	t = max(t, a.FiredAt+1)
	a.Carried += a.ResolvedAt - t
	a.ResolvedAt = t
}
