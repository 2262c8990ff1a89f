package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/round"
)

// A node that cannot commit can write nothing off. So it sends the built-in alert from memory, one for each tenant,
// while some group is overdue by blindAfter. The evaluations stay owed. If the node dies, its alert expires.

const (
	// stallsEvery is how often a node looks for such groups. One must be overdue at two looks, so a short catching up says nothing.
	stallsEvery = 30 * time.Second
	// maxNamedGroups bounds those that one alert lists.
	maxNamedGroups = 20
)

// duties are the groups that a node should evaluate.
type duties struct {
	runners []*runner
	// crowded have had no room for a runner, since crowdedSince at the earliest.
	crowded      []*Group
	crowdedSince time.Time
}

// stall is a group, and when its next evaluation was due.
type stall struct {
	group *Group
	dueAt int64
}

// overdue returns the groups that are late by blindAfter. One without a name stands for all of a tenant whose rules cannot be read.
func (r *Ruler) overdue() []stall {
	d, now := cmp.Or(r.duties.Load(), new(duties)), r.now()
	var all []stall
	r.mu.Lock()
	for tenant, since := range r.unread {
		all = append(all, stall{namedGroup(tenant, "", ""), since.UnixMilli()})
	}
	r.mu.Unlock()
	for _, n := range d.runners {
		if !n.moved.Load() {
			all = append(all, stall{n.group.Load(), n.dueAt.Load()})
		}
	}
	for _, g := range d.crowded {
		all = append(all, stall{g, d.crowdedSince.UnixMilli()})
	}
	return slices.DeleteFunc(all, func(s stall) bool { return now.Sub(time.UnixMilli(s.dueAt)) < blindAfter })
}

// reportStalls keeps one Alertmanager told of the node's overdue groups, until ctx ends.
func (r *Ruler) reportStalls(ctx context.Context, m *Alertmanager) {
	var wasOverdue map[groupKey]bool
	told := map[string]Alert{} // by tenant, until the end is accepted
	for round.Sleep(ctx, stallsEvery) {
		isOverdue := map[groupKey]bool{}
		stalls := map[string][]stall{}
		for _, s := range r.overdue() {
			isOverdue[s.group.key] = true
			if wasOverdue[s.group.key] {
				stalls[s.group.Tenant] = append(stalls[s.group.Tenant], s)
			}
		}
		wasOverdue = isOverdue
		now := r.latestNow().UnixMilli()
		for tenant, own := range stalls {
			told[tenant] = r.stallAlert(own, cmp.Or(told[tenant].FiredAt, now), now)
		}
		for _, tenant := range slices.Sorted(maps.Keys(told)) {
			a := told[tenant]
			if stalls[tenant] == nil {
				a.ResolvedAt = now
			}
			if r.sendStall(ctx, m, tenant, a) && a.ResolvedAt != 0 {
				delete(told, tenant)
			}
		}
	}
}

// sendStall reports whether the alert was accepted. The next look tries again.
func (r *Ruler) sendStall(ctx context.Context, m *Alertmanager, tenant string, a Alert) bool {
	if a.ResolvedAt == 0 {
		r.Log.Warn("rule groups are overdue", "tenant", tenant, "from", a.Annotations["from"], "err", a.Annotations["description"])
	}
	err := round.Try(func() error {
		return m.notifyAt(ctx, tenant, r.External.describe(new(Group), []Alert{a}), r.latestNow)
	})
	if err != nil {
		r.meters.notificationFailures.Inc()
		return false
	}
	r.meters.notifications.Inc()
	return true
}

// stallAlert returns the built-in alert for a tenant's overdue groups.
func (r *Ruler) stallAlert(stalls []stall, firedAt, now int64) Alert {
	slices.SortFunc(stalls, func(a, b stall) int {
		return cmp.Or(cmp.Compare(a.dueAt, b.dueAt), cmp.Compare(a.group.Name, b.group.Name))
	})
	w := writeOff{From: now, To: now}
	var names []string
	for _, s := range stalls {
		w.From = min(w.From, s.group.dueBy(s.dueAt-s.group.delay().Milliseconds()))
		if s.group.File == "" {
			names = append(names, "all, since their files cannot be read")
		} else if len(names) < maxNamedGroups {
			names = append(names, fmt.Sprintf("%.*q in %.*q", shortTextBytes, s.group.Name, shortTextBytes, s.group.File))
		}
	}
	w.Detail = fmt.Sprintf("the node has not committed their evaluations, and will make them when it can: see its log. The groups that are furthest behind are %s", strings.Join(names, ", "))
	return Alert{
		Labels:      labels.NewBuilder(blindLabels(reasonStalled)).Set("node", r.Node.String()).Labels(),
		Annotations: w.annotations("Some rule groups are overdue, and"),
		FiredAt:     firedAt,
	}
}
