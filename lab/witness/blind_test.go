package main

import (
	"fmt"
	"maps"
	"testing"
)

func TestTheBuiltInAlertIsDemandedWhereItIsDueAndForbiddenElsewhere(t *testing.T) {
	const loaded, calm = 10_000, 400_000
	of := func(rule, reason string, from, to int64) Blind {
		return Blind{Tenant: alertTenant, Group: "g0", Rule: rule, Reason: reason, At: to, From: from, To: to}
	}
	failed := of("Broken", "failed", loaded, calm)
	for name, c := range map[string]struct {
		hidden, faulty bool
		upgradedAt     int64
		blind          []Blind
		broken         map[string]int
	}{
		"the broken rule alone":     {blind: []Blind{failed}},
		"none":                      {broken: map[string]int{"P342": 1}},
		"in two parts":              {blind: []Blind{of("Broken", "failed", 51_000, calm), of("Broken", "failed", loaded, 50_000)}},
		"one failure is left out":   {blind: []Blind{of("Broken", "failed", 52_000, calm), of("Broken", "failed", loaded, 50_000)}, broken: map[string]int{"P342": 1}},
		"a sound rule in a fault":   {faulty: true, blind: []Blind{failed, of("Tripped", "failed", loaded, calm)}, broken: map[string]int{"P83": 1}},
		"overdue in a long fault":   {faulty: true, blind: []Blind{failed, of("Tripped", "overdue", loaded, calm)}},
		"overdue too soon":          {faulty: true, blind: []Blind{failed, of("Tripped", "overdue", loaded, 200_000)}, broken: map[string]int{"P83": 1}},
		"stalled with no fault":     {blind: []Blind{failed, of("", "stalled", loaded, calm)}, broken: map[string]int{"P83": 1}},
		"a status that was shown":   {faulty: true, blind: []Blind{failed, of("Tripped", "status_hidden", 20_000, 30_000)}, broken: map[string]int{"P83": 1}},
		"a hidden status":           {hidden: true, blind: []Blind{failed, of("Tripped", "status_hidden", 20_000, 30_000)}},
		"hidden, with another time": {hidden: true, blind: []Blind{failed, of("Tripped", "status_hidden", 40_000, 50_000)}, broken: map[string]int{"P7": 1}},
		"an older build's failures": {upgradedAt: 50_000, blind: []Blind{failed, of("Broken", "replay_failed", loaded, 49_000)}},
		"and some of the new one":   {upgradedAt: 50_000, blind: []Blind{failed, of("Broken", "replay_failed", loaded, 51_000)}, broken: map[string]int{"P83": 1}},
		"a sound rule's replay":     {upgradedAt: 50_000, blind: []Blind{failed, of("Tripped", "replay_failed", loaded, 49_000)}, broken: map[string]int{"P83": 1}},
		"a replay with no upgrade":  {faulty: true, blind: []Blind{failed, of("Broken", "replay_failed", loaded, 49_000)}, broken: map[string]int{"P83": 1}},
	} {
		h := History{Seed: 1, Loaded: loaded, Calm: calm, Blind: c.blind, Trips: []*Trip{{High: 20_000}}, Notices: []Notice{{At: 31_000, EndsAt: 30_000}}}
		for g := 1; g < groups; g++ {
			other := failed
			other.Group = fmt.Sprint("g", g)
			h.Blind = append(h.Blind, other)
		}
		if c.hidden {
			h.Seed = 2
		}
		if c.faulty {
			h.Faults = []*Fault{{Kind: "outage", From: loaded, To: calm}}
		}
		if c.upgradedAt != 0 {
			h.Faults = []*Fault{{Kind: "upgrade", From: c.upgradedAt, To: c.upgradedAt}}
		}
		judge := newChecker(&h)
		if judge.blindness(); !maps.Equal(judge.broken, c.broken) {
			t.Errorf("%s: it broke %v, not %v", name, judge.broken, c.broken)
		}
	}
}
