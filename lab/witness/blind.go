package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Pail must send each alert, or say by its built-in alert that the rule was blind. No fault here lasts long enough for an
// evaluation to be given up, so that alert excuses no page. It is itself demanded where it is due, and forbidden elsewhere.
const (
	blindAlert = "PailRuleBlind"
	// By docs/rules.md, a rule or a node says that it is late after lateAfter ms, and a group keeps the texts of keptEdits edits.
	lateAfter = 5 * 60_000
	keptEdits = 32
)

// hidesStatus says that the receivers act as if behind a proxy that lets only alerts through.
func (h *History) hidesStatus() bool { return h.Seed%2 == 0 }

// Blind is one firing notification of the built-in alert. From and To are the first and the last time that it names, or 0.
type Blind struct {
	Tenant, Group, Rule, Reason, Text string
	At, From, To                      int64
}

func hearBlind(labels, annotations map[string]string) {
	b := Blind{
		Tenant: labels["pail_tenant"], Group: labels["rule_group"], Rule: labels["rule"], Reason: labels["reason"],
		Text: annotations["description"], At: wallNow(),
	}
	from, noStart := time.Parse(time.RFC3339, annotations["from"])
	to, noEnd := time.Parse(time.RFC3339, annotations["to"])
	if noStart == nil && noEnd == nil {
		b.From, b.To = from.UnixMilli(), to.UnixMilli()
	}
	locked(func() { history.Blind = append(history.Blind, b) })
}

func (b Blind) names(group int, rule, reason string) bool {
	return b.Tenant == alertTenant && b.Group == fmt.Sprint("g", group) && b.Rule == rule && b.Reason == reason
}

func (c *checker) blindness() {
	for _, b := range c.Blind {
		c.counts["notifications of the built-in alert with the reason "+b.Reason]++
		c.hold("P83", b.From != 0 && b.From <= b.To && c.hasCause(b), func() string {
			return fmt.Sprintf("at %s came a built-in alert without cause: %+v%s", c.clock(b.At), b, c.tellFaults(b.From, b.At))
		})
	}
	for g := range groups {
		unnamed := c.firstUnnamedFailure(g)
		c.hold("P342", unnamed > c.Calm, func() string {
			return fmt.Sprintf("no built-in alert says that the rule Broken of group %d failed just before %s", g, c.clock(unnamed))
		})
	}
	if c.hidesStatus() {
		c.hiddenEnds()
	}
}

func (c *checker) hasCause(b Blind) bool {
	hadFaults := len(c.faultsIn(b.From, b.At, nil)) > 0
	switch b.Reason {
	case "failed":
		return b.Tenant == alertTenant && b.Rule == "Broken"
	case "status_hidden":
		return c.hidesStatus() && b.Rule != "Broken"
	case "overdue", "stalled":
		return hadFaults && b.At-b.From >= lateAfter
	case "text_gone": // a deleted group has only 30 s to catch up
		return hadFaults && (b.Tenant == edgeTenant || b.Tenant == lateTenant)
	case "replay_failed":
		edits := slices.DeleteFunc(slices.Clone(c.Faults), func(f *Fault) bool { return f.Kind != "edit" || f.From > b.At })
		// An older build wrote off none of its failed evaluations, so their replays are the first to tell of them.
		failedBeforeUpgrade := b.Rule == "Broken" && b.To <= c.upgradedAt()
		return b.Tenant == alertTenant && (len(edits) > keptEdits || failedBeforeUpgrade)
	}
	return false
}

// upgradedAt returns when the last node of an older build was gone, or 0. Those builds have no built-in alert.
func (c *checker) upgradedAt() int64 {
	for _, f := range c.Faults {
		if f.Kind == "upgrade" {
			return f.To
		}
	}
	return 0
}

// firstUnnamedFailure returns a time by which a group's rule Broken must have failed once more than the built-in alerts say.
func (c *checker) firstUnnamedFailure(group int) int64 {
	named := max(c.Loaded, c.upgradedAt())
	own := slices.DeleteFunc(slices.Clone(c.Blind), func(b Blind) bool { return !b.names(group, "Broken", "failed") })
	slices.SortFunc(own, func(a, b Blind) int { return cmp.Compare(a.From, b.From) })
	for _, b := range own {
		if b.From <= named+intervalOf(group) {
			named = max(named, b.To)
		}
	}
	return named + intervalOf(group)
}

// hiddenEnds wants the built-in alert for each trip that has ended during the faults, since a restart of the receiver would not have shown.
func (c *checker) hiddenEnds() {
	checked := map[int]bool{}
	for _, n := range c.Notices {
		t := c.Trips[n.Trip]
		if n.Firing || n.At > c.Calm || checked[t.ID] || t.High < c.upgradedAt() {
			continue
		}
		checked[t.ID] = true
		isNamed := slices.ContainsFunc(c.Blind, func(b Blind) bool {
			return b.names(t.ID%groups, "Tripped", "status_hidden") && b.From <= n.EndsAt && b.To >= t.High
		})
		c.hold("P7", isNamed, func() string {
			return fmt.Sprintf("trip %d ended at %s behind a hidden status, and no built-in alert has its time%s", t.ID, c.clock(n.At), c.tellFaults(t.High, n.At+30_000))
		})
	}
}
