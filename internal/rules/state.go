package rules

import (
	"maps"
	"reflect"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/alertmanager"
	"pail/internal/store/commit"
)

// state is how far a group has come, and its alerts. Once it is committed it never changes. Times are in Unix milliseconds, and zero means not at all.
type state struct {
	Version int `json:"version"`
	// Seq is the number of the record that it is in, or that it follows by quiet passes. Stamp orders a group's states.
	Seq   uint64 `json:"seq"`
	Stamp int64  `json:"stamp"`
	// At is the row time of the last evaluation, and Evaluated that evaluation's own time.
	At        int64 `json:"at"`
	Evaluated int64 `json:"evaluated"`
	// By is the node that published it, with the rules of this Generation of the index.
	By         commit.NodeID     `json:"node"`
	Generation uint64            `json:"generation,omitempty"`
	Rules      map[string]Result `json:"rules"` // by key
	// Text is when the group's latest text began, for all that its node knew.
	Text     int64     `json:"text,omitempty"`
	Overruns []overrun `json:"overruns,omitempty"`
	// Admitted is when the last text began whose newcomers have been given their first row times.
	Admitted int64 `json:"admitted,omitempty"`
	// Resolved are the alerts whose end Alertmanager may not have been told of.
	Resolved []Alert `json:"resolved,omitempty"`
	// SenderAt is when a node that has an Alertmanager last committed a state.
	SenderAt int64 `json:"sender_at,omitempty"`
	// Destination says which setting of the tenant's Alertmanagers the alerts' receipts are from.
	Destination int64 `json:"destination,omitempty"`
	// Edition is the latest that the group has been evaluated in, and RepairedAt the row time at which it last found rows given up.
	Edition    edition `json:"edition,omitzero"`
	RepairedAt int64   `json:"repaired_at,omitempty"`
	// Gaps are by rule, and outlast it. UpgradedAt is the row time up to which a build that counted both servers of a pair evaluated the group.
	Gaps       map[string][]gap `json:"gaps,omitempty"`
	UpgradedAt int64            `json:"upgraded_at,omitempty"`
	// Respites are what senders still had after outages.
	Respites []respite `json:"respites,omitempty"`
	// Waited is for how long the group has had respites without a break, beside the longest time between two commits, which is Spared.
	Waited int64 `json:"waited,omitempty"`
	Spared int64 `json:"spared,omitempty"`
	// Ingesters are some of the nodes that took writes then.
	Ingesters []commit.NodeID `json:"ingesters,omitempty"`
	// LostAt is the row time up to which it may have paged for alerts that it has no trace of.
	LostAt int64 `json:"lost_at,omitempty"`
	// WrittenOff says what its rules have lately been blind to.
	WrittenOff []writeOff `json:"written_off,omitempty"`
}

func (s *state) empty() bool { return len(s.Rules)+len(s.Resolved) == 0 }

// firstOwed returns the earliest evaluation that any rule owes, or 0.
func (s *state) firstOwed() (at int64) {
	for _, result := range s.Rules {
		at = earlier(at, result.Owed)
	}
	return at
}

// lastOfAll returns the latest time up to which every rule has been evaluated.
func (s *state) lastOfAll() int64 { return earlier(s.At, s.firstOwed()) }

// Result is what a rule's last evaluation left.
type Result struct {
	// Error says why it failed. The alerts then stay as they were.
	Error  string  `json:"error,omitempty"`
	Micros int64   `json:"micros"`           // that it took
	Alerts []Alert `json:"alerts,omitempty"` // pending or firing, in the order of their labels
	// Last is the rule's cursor. Owed is its next row time, if its group has gone past that.
	Last int64 `json:"last,omitempty"`
	Owed int64 `json:"owed,omitempty"`
	// StuckSince is since when, by the clock, it has tried in vain to make that evaluation.
	StuckSince int64 `json:"stuck_since,omitempty"`
	// Text is when the text that gave its series was loaded. Offset is the query_offset that its alerts' timers go by.
	Text   int64 `json:"text,omitempty"`
	Offset int64 `json:"offset,omitempty"`
	// Divided is the last edit after which it has divided its alerts or series with its namesakes.
	Divided int64 `json:"divided,omitempty"`
	// Unlisted says that a recording rule's series are not known, because its record was built from a state line.
	Unlisted bool `json:"unlisted,omitempty"`
	// Followers is how far an alerting rule has been followed for late rows. Unfollowed says why it is not.
	Followers  cursors `json:"followers,omitzero"`
	Unfollowed string  `json:"unfollowed,omitempty"`
	// Rejection is Alertmanager's last complaint about the rule's alerts.
	Rejection rejection `json:"rejection,omitzero"`

	// series are a recording rule's live series. Only the record has them.
	series []labels.Labels
}

// clone returns a copy whose lists may be changed.
func (s *state) clone() *state {
	c := *s
	c.Version = stateVersion
	c.Rules = make(map[string]Result, len(s.Rules))
	c.Resolved = slices.Clone(s.Resolved)
	c.WrittenOff = slices.Clone(s.WrittenOff)
	for key, result := range s.Rules {
		result.Alerts = slices.Clone(result.Alerts)
		for i := range result.Alerts {
			result.Alerts[i].Rule = key
		}
		c.Rules[key] = result
	}
	return &c
}

// hasSameAlerts reports whether two states have the same rules, with the same alerts and ends.
func (s *state) hasSameAlerts(o *state) bool {
	same := func(a, b Alert) bool { return reflect.DeepEqual(a, b) }
	return slices.EqualFunc(s.Resolved, o.Resolved, same) &&
		maps.EqualFunc(s.Rules, o.Rules, func(a, b Result) bool { return slices.EqualFunc(a.Alerts, b.Alerts, same) })
}

// failing counts the rules whose last evaluation has failed.
func (s *state) failing() (count int64) {
	for _, result := range s.Rules {
		if result.Error != "" {
			count++
		}
	}
	return count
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
			if a.ToldAt != 0 && s.Evaluated-a.ToldAt < alertmanager.DefaultHold.Milliseconds() {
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

func labelsOf(alerts []Alert) map[uint64]bool {
	hashes := make(map[uint64]bool, len(alerts))
	for _, a := range alerts {
		hashes[a.Labels.Hash()] = true
	}
	return hashes
}
