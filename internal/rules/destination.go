package rules

import (
	"errors"
	"slices"
	"sync"
	"time"

	"pail/internal/access"
	"pail/internal/rules/alertmanager"
)

// A tenant's alerts go to the Alertmanagers that the access policy sets for it, or else to the node's. A runner has one destination
// for life, and is replaced when that changes. The former one then gets nothing more, not even ends, since it may be a member of
// the new cluster too. A group's state names the destination that its receipts are from, which has two uses:
//
//   - A runner that takes over the state of an earlier one forgets those receipts, and so announces all that is not over.
//   - A node that finds a later one has an old policy, or one that has lost the setting. It sends nothing until the policy catches up.
//
// While a node cannot read the policy it cannot rule a change out. If any tenant has its own, it then tells an Alertmanager only of the alerts that this has had.

// Policy is the part of the access policy that says where alerts go.
type Policy interface {
	Alertmanagers(tenant string) access.Alertmanagers
	Current() bool
	Changed() <-chan struct{}
}

// errWithheld says that some alerts were kept back.
var errWithheld = errors.New("this node cannot read the access policy, so it does not know which Alertmanager is the tenant's")

// SettingLost says why a tenant that has had its own Alertmanager has none.
const SettingLost = "nobody is told of alerts, since the access policy has lost the tenant's Alertmanager, as it does in a restore or a repair: set it again with `pail access alertmanager`"

// destination is where one tenant's alerts go.
type destination struct {
	alertmanagers []*alertmanager.Client
	// since is that of the setting, or 0 if the tenant has never had one.
	since int64
	// own says that they are not the node's. unknown says that there is such a setting, and the node's policy lacks it.
	own, unknown bool
}

func (d destination) is(o destination) bool { return d.since == o.since && d.unknown == o.unknown }

// destinations has the latest that a node knows of, for each tenant that has had a setting.
type destinations struct {
	mu       sync.Mutex
	byTenant map[string]destination
}

func (r *Ruler) destinationOf(tenant string) destination { return r.destinationAfter(tenant, 0) }

// destinationAfter is destinationOf for a node that has heard of the setting of some time.
func (r *Ruler) destinationAfter(tenant string, heard int64) destination {
	all := &r.destinations
	all.mu.Lock()
	defer all.mu.Unlock()
	var set access.Alertmanagers
	if r.Policy != nil {
		set = r.Policy.Alertmanagers(tenant)
	}
	d := all.byTenant[tenant]
	switch latest := max(d.since, heard); {
	case set.Since < latest || set.Suspended:
		d = destination{since: max(latest, set.Since), unknown: true}
	case set.Since == 0:
		return destination{alertmanagers: r.Alertmanagers}
	case set.Since > d.since || d.unknown:
		d = r.newDestination(set)
	}
	all.byTenant[tenant] = d
	return d
}

// newDestination gives each of a tenant's own Alertmanagers its own connections, so that a dead one holds up no other tenant.
func (r *Ruler) newDestination(set access.Alertmanagers) destination {
	d := destination{since: set.Since, own: len(set.URLs) > 0}
	if !d.own {
		d.alertmanagers = r.Alertmanagers
	}
	for _, base := range set.URLs {
		m, err := alertmanager.New(base)
		if err != nil { // a later build has stored it
			return destination{since: set.Since, unknown: true}
		}
		if r.ownTransport != nil {
			m.Through(r.ownTransport)
		}
		d.alertmanagers = append(d.alertmanagers, m.WithoutRedirects())
	}
	return d
}

// isLost reports whether the policy lacks the setting, though it has had the time to arrive.
func (d destination) isLost() bool {
	return d.unknown && time.Since(time.UnixMilli(d.since)) > access.Lease
}

// Undelivered says why nobody is told of a tenant's alerts, if that is so.
func (r *Ruler) Undelivered(tenant string) string {
	switch d := r.destinationOf(tenant); {
	case d.isLost():
		return SettingLost
	case d.own || d.unknown:
		return ""
	}
	return Undelivered(r.Members.Roster())
}

// isSure reports whether the node may send new alerts where its copy of the policy says.
func (r *Ruler) isSure() bool { return r.Policy == nil || r.Policy.Current() }

func (r *Ruler) policyChanged() <-chan struct{} {
	if r.Policy == nil {
		return nil
	}
	return r.Policy.Changed()
}

// isRedirected reports whether the tenant's alerts no longer go where the runner sends them.
func (r *runner) isRedirected() bool { return !r.to.is(r.destinationOf(r.group.Load().Tenant)) }

// takeReceipts makes the receipts in a record those of the runner's destination. It reports false if they are from a later one.
func (r *runner) takeReceipts(g *Group, c *contents) bool {
	s := c.state
	if s.Destination > r.to.since {
		r.destinationAfter(g.Tenant, s.Destination)
		r.polled.Notify() // so that it is replaced
		return false
	}
	if s.Destination == r.to.since {
		return true
	}
	s.Destination = r.to.since
	forgetReceipts(s.Resolved)
	for _, result := range s.Rules {
		forgetReceipts(result.Alerts)
	}
	c.estates = slices.Clone(c.estates)
	for i, e := range c.estates {
		c.estates[i].alerts = slices.Clone(e.alerts)
		forgetReceipts(c.estates[i].alerts)
	}
	return true
}

// forgetReceipts has those of some alerts announced anew whose end no Alertmanager has accepted.
func forgetReceipts(alerts []Alert) {
	for i := range alerts {
		if a := &alerts[i]; a.ResolvedAt == 0 || a.EndInDoubt {
			a.ToldAt, a.ToldBy, a.HeldBy = 0, 0, 0
			a.Forgotten, a.Uneven = false, false
		}
	}
}

// mayTell returns those of some alerts that an Alertmanager may be sent now, and errWithheld if others must wait.
func (r *runner) mayTell(to int, alerts []Alert) ([]Alert, error) {
	sure := r.isSure() // first, since it may wait for the policy
	if r.isRedirected() {
		return nil, nil
	}
	known := alerts
	if !sure {
		known = r.outbox.announced(to, alerts)
	} else {
		r.withheldAt.Store(0)
	}
	if len(known) < len(alerts) {
		r.withheldAt.CompareAndSwap(0, r.now().UnixMilli())
		return known, errWithheld
	}
	return alerts, nil
}

// announced returns those of some alerts that an Alertmanager, or another of its cluster, has had.
func (o *outbox) announced(to int, alerts []Alert) []Alert {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(alerts), func(a Alert) bool { return a.ToldAt == 0 && !o.receipts[to][a.episode()].hasHad() })
}
