package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/store/commit"
)

// state is all that a node needs to go on evaluating a group. Once committed it
// never changes. Times are in Unix milliseconds, and zero means not at all.
type state struct {
	Version int `json:"version"`
	// At orders a group's states. It is the time of the last evaluation, and Extra: a
	// millisecond for each commit since then that only made up for earlier ones.
	At    int64 `json:"at"`
	Extra int64 `json:"extra,omitempty"`
	// By are the nodes that committed it, with the rules of this Generation of the index.
	By         []commit.NodeID   `json:"by,omitempty"`
	Generation uint64            `json:"generation,omitempty"`
	Rules      map[string]Result `json:"rules"` // by key
	// Resolved are the alerts whose end Alertmanager may not have been told of.
	Resolved []Alert `json:"resolved,omitempty"`
	// ListenedAt is when the group's news was last read, and Heard has the
	// stamps, by id, of the news whose alerts this state or one before it has had.
	ListenedAt int64            `json:"listened_at,omitempty"`
	Heard      map[uint64]int64 `json:"heard,omitempty"`
	// HeardFrom is the stamp from which Heard is complete, and ReviewedAt when all that news was last read.
	HeardFrom  int64 `json:"heard_from,omitempty"`
	ReviewedAt int64 `json:"reviewed_at,omitempty"`
	// PutOffAt is since when some news has waited for the earlier states that say whether its alerts have fired.
	PutOffAt int64 `json:"put_off_at,omitempty"`
}

func (s *state) evaluated() int64 { return s.At - s.Extra }

func (s *state) empty() bool { return len(s.Rules)+len(s.Resolved) == 0 }

// firstOwed returns the earliest evaluation that any rule owes, or 0.
func (s *state) firstOwed() (at int64) {
	for _, result := range s.Rules {
		at = earlier(at, result.Owed)
	}
	return at
}

// lastOfAll returns the latest time up to which every rule has been evaluated.
func (s *state) lastOfAll() int64 { return earlier(s.evaluated(), s.firstOwed()) }

// Result is what a rule's last evaluation left.
type Result struct {
	// Error says why it failed. The alerts then stay as they were.
	Error  string  `json:"error,omitempty"`
	Micros int64   `json:"micros"`           // that it took
	Alerts []Alert `json:"alerts,omitempty"` // pending or firing, in the order of their labels
	// Owed is the rule's next evaluation, if its group has gone past that. Alerts are as the one before left them.
	Owed int64 `json:"owed,omitempty"`
	// Last is the evaluation before the first that it owed, or the last that it has made up since.
	Last int64 `json:"last,omitempty"`
	// Recheck is nil unless some evaluations are to be made again, for late lines.
	Recheck *recheck `json:"recheck,omitempty"`
	Replay  replay   `json:"replay,omitzero"`
}

// hasFailed reports whether the last evaluation failed for good.
func (r Result) hasFailed() bool { return r.Error != "" && r.Owed == 0 }

// Alert is one series of an alerting rule, from when it first appeared. Times are in Unix milliseconds.
type Alert struct {
	Labels      labels.Labels     `json:"labels"`
	Annotations map[string]string `json:"annotations,omitempty"`
	Value       string            `json:"value"`
	ActiveAt    int64             `json:"active_at"`
	FiredAt     int64             `json:"fired_at,omitempty"`
	// AbsentAt is since when only keep_firing_for has kept it firing.
	AbsentAt   int64 `json:"absent_at,omitempty"`
	ResolvedAt int64 `json:"resolved_at,omitempty"`
	// ToldAt is since when an Alertmanager has had it as firing, by the sender's clock.
	ToldAt int64 `json:"told_at,omitempty"`
	// Forgotten says that all that had it may have restarted before they announced it.
	Forgotten bool `json:"forgotten,omitempty"`
	// Uneven says that it is young, and that only some Alertmanagers have had it since ToldAt.
	Uneven bool `json:"uneven,omitempty"`
	// HeldBy has, if it is Uneven, a bit for each of those, in the order of the nodes' flags.
	HeldBy uint64 `json:"held_by,omitempty"`
	// EndInDoubt says that it has ended, and that no Alertmanager that had it for long is known to have accepted that.
	EndInDoubt bool `json:"end_in_doubt,omitempty"`
	// Carried is added to how long it is shown as firing. It has what earlier episodes
	// with its labels were not shown for, less any time for which no evaluation saw it.
	Carried int64 `json:"carried,omitempty"`
	// Late says that only looking back has found it. It then takes none of the room of the present alerts.
	Late bool `json:"late,omitempty"`
	// Removed says that it ended with its rule. Another group may have that rule now, so the end is not repeated.
	Removed bool `json:"removed,omitempty"`
}

// hold returns for how long Alertmanager would have had an alert that has ended, had it been sent on time.
func (a Alert) hold() time.Duration {
	return time.Duration(max(a.ResolvedAt-a.FiredAt+a.Carried, 0)) * time.Millisecond
}

// replace makes up for what is left of the hold of an end with the same labels.
func (a *Alert) replace(end Alert) {
	left := end.hold().Milliseconds()
	if end.ToldAt != 0 {
		left = min(left, end.ToldAt+left-a.FiredAt)
	}
	if end.FiredAt != a.FiredAt && left > 0 {
		a.Carried = max(a.Carried, left)
	}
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

// advance returns what becomes of a rule's alerts when its expression gives found
// at a time. Both lists are in the order of their labels. One that is found as fired does not wait.
func (r *Rule) advance(before, found []Alert, at int64) (active, resolved []Alert) {
	for _, a := range found {
		a.ActiveAt = at
		replayed := a.FiredAt != 0
		if i, known := slices.BinarySearchFunc(before, a, byLabels); known {
			a.ActiveAt, a.FiredAt, a.ToldAt = before[i].ActiveAt, before[i].FiredAt, before[i].ToldAt
			a.Forgotten, a.Uneven = before[i].Forgotten, before[i].Uneven
			a.HeldBy = before[i].HeldBy
			a.Carried = max(before[i].Carried, a.Carried)
		}
		if a.FiredAt == 0 && (replayed || at-a.ActiveAt >= r.For.Milliseconds()) {
			a.FiredAt = at
		}
		active = append(active, a)
	}
	for _, a := range before {
		if _, still := slices.BinarySearchFunc(found, a, byLabels); still || a.FiredAt == 0 {
			continue
		}
		if a.FiredAt >= at { // adopted from a node that is further on
			active = append(active, a)
		} else if a.AbsentAt = cmp.Or(a.AbsentAt, at); at-a.AbsentAt < r.KeepFiringFor.Milliseconds() {
			active = append(active, a)
		} else {
			a.ResolvedAt = at
			a.EndInDoubt = true
			resolved = append(resolved, a)
		}
	}
	slices.SortFunc(active, byLabels)
	return active, resolved
}

// firing returns the alerts of all rules that fire.
func (s *state) firing() (alerts []Alert) {
	for _, result := range s.Rules {
		for _, a := range result.Alerts {
			if a.FiredAt != 0 {
				alerts = append(alerts, a)
			}
		}
	}
	return alerts
}

// forgetYoung marks the alerts that had not been announced for long as ones that Alertmanager may have forgotten.
func (s *state) forgetYoung() {
	for _, result := range s.Rules {
		for i, a := range result.Alerts {
			if a.ToldAt != 0 && s.evaluated()-a.ToldAt < defaultHold.Milliseconds() {
				result.Alerts[i].Forgotten = true
			}
		}
	}
}

// forgetUneven marks the firing alerts that only a dead Alertmanager may have had for long. Ended ones may have been resolved, and would page again.
func (s *state) forgetUneven() {
	for _, result := range s.Rules {
		for i, a := range result.Alerts {
			result.Alerts[i].Forgotten = a.Forgotten || a.Uneven
		}
	}
}

// episodes returns the alerts that Alertmanager should know of.
func (s *state) episodes() []Alert { return append(s.firing(), s.Resolved...) }

// clone returns a copy whose lists may be changed.
func (s *state) clone() *state {
	c := *s
	c.Version = stateVersion
	c.Rules = make(map[string]Result, len(s.Rules))
	c.Resolved = slices.Clone(s.Resolved)
	c.Heard = map[uint64]int64{}
	maps.Copy(c.Heard, s.Heard)
	for key, result := range s.Rules {
		result.Alerts = slices.Clone(result.Alerts)
		c.Rules[key] = result
	}
	return &c
}

// join adds what another node committed for the same time. The two may have read
// different writes, and either may have notified, so every alert of either is
// kept: the next evaluation resolves those that should not be.
func (s *state) join(o *state) {
	for key, theirs := range o.Rules {
		ours, both := s.Rules[key]
		if both && ours.Owed != theirs.Owed {
			theirs = further(ours, theirs, slices.Concat(s.Resolved, o.Resolved))
		} else if both {
			theirs.Error = cmp.Or(ours.Error, theirs.Error)
			theirs.Micros = max(ours.Micros, theirs.Micros)
			theirs.Alerts = joinAlerts(ours.Alerts, theirs.Alerts)
			theirs.Recheck = ours.Recheck.join(theirs.Recheck)
		}
		s.Rules[key] = theirs
	}
	for id, stamp := range o.Heard {
		s.Heard[id] = max(s.Heard[id], stamp)
	}
	if o.Generation > s.Generation {
		s.Generation = o.Generation
		s.By = nil
	}
	if o.Generation == s.Generation {
		s.By = slices.Concat(s.By, o.By)
	}
	s.Extra = o.Extra
	s.Resolved = slices.Concat(s.Resolved, o.Resolved)
	s.ListenedAt = max(s.ListenedAt, o.ListenedAt)
	s.PutOffAt = earlier(s.PutOffAt, o.PutOffAt)
	s.HeardFrom = max(s.HeardFrom, o.heardFrom())
	s.dropSuperseded()
}

// further returns, of two results that owe different evaluations, the one that has gone
// further. It gains the other's alerts that fire, unless they are among some ends.
func further(a, b Result, ends []Alert) Result {
	if a.Owed == earlier(a.Owed, b.Owed) {
		a, b = b, a
	}
	ended := labelsOf(ends)
	firing := slices.DeleteFunc(slices.Clone(b.Alerts), func(alert Alert) bool { return alert.FiredAt == 0 || ended[alert.Labels.Hash()] })
	a.Alerts = joinAlerts(a.Alerts, firing)
	return a
}

// joinAlerts keeps, of two alerts with the same labels, one that fires, or else the older.
func joinAlerts(ours, theirs []Alert) []Alert {
	alerts := slices.Concat(ours, theirs)
	slices.SortStableFunc(alerts, func(a, b Alert) int {
		return cmp.Or(byLabels(a, b), cmp.Compare(a.State(), b.State()), cmp.Compare(a.ActiveAt, b.ActiveAt))
	})
	return slices.CompactFunc(alerts, func(a, b Alert) bool { return byLabels(a, b) == 0 })
}

// endAgain gives s an end for each alert of an earlier state that it no longer has. Whoever
// went on has sent that end, but a node that held the earlier state may have sent the alert since.
func (s *state) endAgain(earlier *state) {
	has := labelsOf(s.episodes())
	for _, a := range earlier.episodes() {
		if !has[a.Labels.Hash()] {
			a.ResolvedAt, a.ToldAt = cmp.Or(a.ResolvedAt, max(s.At, a.FiredAt)), a.FiredAt
			s.Resolved = append(s.Resolved, a)
		}
	}
}

func labelsOf(alerts []Alert) map[uint64]bool {
	hashes := make(map[uint64]bool, len(alerts))
	for _, a := range alerts {
		hashes[a.Labels.Hash()] = true
	}
	return hashes
}

// dropSuperseded keeps, of the episodes with the same labels, only the latest,
// since Alertmanager knows an alert by its labels alone.
func (s *state) dropSuperseded() {
	if len(s.Resolved) == 0 {
		return
	}
	latest := map[uint64]*Alert{}
	for _, result := range s.Rules {
		for i, a := range result.Alerts {
			if a.FiredAt != 0 {
				latest[a.Labels.Hash()] = &result.Alerts[i]
			}
		}
	}
	slices.SortStableFunc(s.Resolved, func(a, b Alert) int { return cmp.Compare(b.ResolvedAt, a.ResolvedAt) })
	kept := s.Resolved[:0]
	for _, a := range s.Resolved {
		if later := latest[a.Labels.Hash()]; later != nil {
			later.replace(a)
			continue
		}
		kept = append(kept, a)
		latest[a.Labels.Hash()] = &kept[len(kept)-1]
	}
	clear(s.Resolved[len(kept):])
	s.Resolved = kept
}
