package rules

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/rules/rulefile"
	"pail/internal/store/catalog"
)

// Loaded is some groups that have just been stored or checked, among all of their tenant's.
type Loaded struct {
	all []*Group
	// isNew tells the groups that were loaded from the others.
	isNew func(*Group) bool
	// pay, unless it is nil, is charged for the memory that Warnings takes.
	pay func(bytes int64) error
}

// Checked returns groups that are not stored, as if they were all of a tenant's.
func Checked(groups []*Group) Loaded {
	return Loaded{all: groups, isNew: func(*Group) bool { return true }}
}

func (s *Shelf) loaded(ctx context.Context, isNew func(*Group) bool) Loaded {
	pay := rulefile.PayerIn(ctx)
	return Loaded{s.Groups(), isNew, pay}
}

// Warnings says why some of the loaded alerting rules may page nobody, though they are valid. The checkpoint may be nil,
// if it is not known. undelivered says why nobody is told of the tenant's alerts, if that is so.
func (l Loaded) Warnings(cp *catalog.Checkpoint, undelivered string) (warnings []string) {
	alerts := func(g *Group) bool {
		return l.isNew(g) && slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.Alerting })
	}
	if !slices.ContainsFunc(l.all, alerts) {
		return nil
	}
	if undelivered != "" {
		warnings = append(warnings, undelivered)
	}
	groups := (&Shelf{Files: []File{{Groups: l.all}}}).ownGroups()
	if l.pay != nil && l.pay(rulefile.GroupBytes*int64(len(groups))+bytesOfLinks(sum(countSources(groups)))) != nil {
		return append(warnings, "this node has no room to check which rules are evaluated again for late rows: see ignoresLateRows in /api/v1/rules")
	}
	link(groups)
	var unreplayed []string
	for _, g := range slices.DeleteFunc(groups, func(g *Group) bool { return !alerts(g) }) {
		var retention time.Duration
		if cp != nil {
			retention = retentionOf(cp, g)
		}
		unreplayed = append(unreplayed, g.unreplayedRules(retention)...)
	}
	if more := len(unreplayed) - maxComplaints; more > 0 {
		unreplayed = append(unreplayed[:maxComplaints], fmt.Sprintf("%d more rules are never evaluated again for late rows: see ignoresLateRows in /api/v1/rules", more))
	}
	return append(warnings, unreplayed...)
}

// unreplayedRules has a sentence for each alerting rule that late rows cannot fire.
func (g *Group) unreplayedRules(retention time.Duration) (sentences []string) {
	for _, r := range g.Rules {
		if !r.Alerting {
			continue
		}
		if _, obstacle := g.horizon(r, retention); obstacle != "" {
			sentences = append(sentences, fmt.Sprintf("rule file %s: group %q: rule %q is never evaluated again for late rows, since %s: set query_offset to the senders' lag", g.File, g.Name, r.Name, obstacle))
		}
	}
	return sentences
}

// Undelivered says that nobody is told of the alerts of a tenant without its own Alertmanager, if there are
// query nodes and none has an Alertmanager. It is otherwise empty.
func Undelivered(roster *catalog.Roster) (why string) {
	if roster == nil {
		return ""
	}
	for _, m := range roster.Members {
		if m.Query && !m.Silent {
			return ""
		} else if m.Query {
			why = "nobody is told of alerts, since no query node has an Alertmanager: start them with --alertmanager, or give the tenant its own with `pail access alertmanager`"
		}
	}
	return why
}
