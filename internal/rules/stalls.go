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
	"pail/internal/rules/alertmanager"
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

// overdue returns the groups that are late by blindAfter, or have kept alerts back for so long since the node is not sure of the policy.
// One without a name stands for all of a tenant whose rules cannot be read.
func (r *Ruler) overdue(sure bool) []stall {
	d, now := cmp.Or(r.duties.Load(), new(duties)), r.now()
	var all []stall
	r.mu.Lock()
	for tenant, since := range r.unread {
		all = append(all, stall{namedGroup(tenant, "", ""), since.UnixMilli()})
	}
	r.mu.Unlock()
	for _, n := range d.runners {
		if sure { // another node may have sent them
			n.withheldAt.Store(0)
		}
		if !n.moved.Load() {
			all = append(all, stall{n.group.Load(), earlier(n.dueAt.Load(), n.withheldAt.Load())})
		}
	}
	for _, g := range d.crowded {
		all = append(all, stall{g, d.crowdedSince.UnixMilli()})
	}
	return slices.DeleteFunc(all, func(s stall) bool { return now.Sub(time.UnixMilli(s.dueAt)) < blindAfter })
}

// reportStalls keeps one Alertmanager told of the node's overdue groups, until ctx ends.
func (r *Ruler) reportStalls(ctx context.Context, m *alertmanager.Client) {
	var wasOverdue map[groupKey]bool
	told := map[string]Alert{} // by tenant, until the end is accepted
	for round.Sleep(ctx, stallsEvery) {
		isOverdue := map[groupKey]bool{}
		stalls := map[string][]stall{}
		sure := r.isSure()
		isOthers := func(tenant string) bool { return !slices.Contains(r.destinationOf(tenant).alertmanagers, m) }
		maps.DeleteFunc(told, func(tenant string, _ Alert) bool { return isOthers(tenant) })
		for _, s := range r.overdue(sure) {
			if isOthers(s.group.Tenant) {
				continue
			}
			isOverdue[s.group.key] = true
			if wasOverdue[s.group.key] {
				stalls[s.group.Tenant] = append(stalls[s.group.Tenant], s)
			}
		}
		wasOverdue = isOverdue
		now := r.latestNow().UnixMilli()
		for tenant, own := range stalls {
			told[tenant] = r.stallAlert(own, cmp.Or(told[tenant].FiredAt, now), now, sure)
		}
		for _, tenant := range slices.Sorted(maps.Keys(told)) {
			a := told[tenant]
			if stalls[tenant] == nil {
				a.ResolvedAt = now
			}
			if !isOthers(tenant) && r.sendStall(ctx, m, tenant, a) && a.ResolvedAt != 0 {
				delete(told, tenant)
			}
		}
	}
}

// assignReporters keeps one reportStalls for each Alertmanager that a tenant with rules has of its own. It returns those to start.
func (r *Ruler) assignReporters(ctx context.Context, reporters map[*alertmanager.Client]context.CancelFunc) (added []func()) {
	r.mu.Lock()
	tenants := slices.AppendSeq(slices.Collect(maps.Keys(r.shelves)), maps.Keys(r.unread))
	r.mu.Unlock()
	unused := maps.Clone(reporters)
	for _, tenant := range tenants {
		d := r.destinationOf(tenant)
		for _, m := range d.alertmanagers {
			if delete(unused, m); d.own && reporters[m] == nil {
				ctx, stop := context.WithCancel(ctx)
				reporters[m] = stop
				added = append(added, func() { r.reportStalls(ctx, m) })
			}
		}
	}
	for m, stop := range unused {
		stop()
		delete(reporters, m)
	}
	return added
}

// sendStall reports whether the alert was accepted. The next look tries again.
func (r *Ruler) sendStall(ctx context.Context, m *alertmanager.Client, tenant string, a Alert) bool {
	if a.ResolvedAt == 0 {
		r.Log.Warn("rule groups are overdue", "tenant", tenant, "from", a.Annotations["from"], "err", a.Annotations["description"])
	}
	err := round.Try(func() error {
		return m.Notify(ctx, tenant, r.External.describe(new(Group), []Alert{a}), r.latestNow)
	})
	if err != nil {
		r.meters.notificationFailures.Inc()
		return false
	}
	r.meters.notifications.Inc()
	return true
}

// stallAlert returns the built-in alert for a tenant's overdue groups. It names them only if the Alertmanager is surely the tenant's.
func (r *Ruler) stallAlert(stalls []stall, firedAt, now int64, sure bool) Alert {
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
	if !sure {
		w.Detail = "the node cannot read the access policy from the bucket, and will make their evaluations and send their new alerts when it can: see its log"
	}
	return Alert{
		Labels:      labels.NewBuilder(blindLabels(reasonStalled)).Set("node", r.Node.String()).Labels(),
		Annotations: w.annotations("Some rule groups are overdue, and"),
		FiredAt:     firedAt,
	}
}
