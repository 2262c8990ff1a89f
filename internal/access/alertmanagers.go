package access

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"
)

const maxAlertmanagers = 16

// Alertmanagers are where the operator has one tenant's alerts sent.
type Alertmanagers struct {
	// URLs has one for each member of a cluster. Without any, the tenant uses those of the nodes.
	URLs []string `json:"urls,omitempty"`
	// Since is when they were set, in Unix milliseconds, and rises with each change. It outlasts the
	// URLs, so that a policy which has lost the setting can be told from one in which it was taken back.
	Since int64 `json:"since"`
	// Suspended says that the setting is from a backup or an old copy of the policy, or is lost, and that nobody is told until it is made again. A drill must not page.
	Suspended bool `json:"suspended,omitempty"`
}

func (a Alertmanagers) isOwn() bool { return len(a.URLs) > 0 || a.Suspended }

// ParseAlertmanager checks a base URL. Its error does not repeat that, since it may hold a secret.
func ParseAlertmanager(base string) (*url.URL, error) {
	u, err := url.Parse(base)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("an Alertmanager's URL must be like http://host:9093")
	}
	return u, nil
}

// Origin returns the scheme and the host of a URL. Any other part of it may be a secret.
func Origin(base string) string {
	u, err := ParseAlertmanager(base)
	if err != nil {
		return "(no URL)"
	}
	return u.Scheme + "://" + u.Host
}

// Shown returns a copy without secrets.
func (a Alertmanagers) Shown() Alertmanagers {
	shown := Alertmanagers{Since: a.Since, Suspended: a.Suspended}
	for _, base := range a.URLs {
		shown.URLs = append(shown.URLs, Origin(base))
	}
	return shown
}

// SetAlertmanagers replaces a tenant's own. With none, it uses those of the nodes. Repeating it changes nothing.
func (p *Policy) SetAlertmanagers(tenant string, urls []string, now time.Time) error {
	if tenant == AnyTenant {
		return errors.New("the tenant * cannot have an Alertmanager: the default is the nodes' --alertmanager")
	}
	if err := CheckName("a tenant", tenant); err != nil {
		return err
	}
	urls = slices.Compact(slices.Sorted(slices.Values(urls)))
	if len(urls) > maxAlertmanagers {
		return fmt.Errorf("a tenant can have at most %d Alertmanagers", maxAlertmanagers)
	}
	for _, base := range urls {
		if _, err := ParseAlertmanager(base); err != nil {
			return err
		}
	}
	old, there := p.Alertmanagers[tenant]
	if there && !old.Suspended && slices.Equal(old.URLs, urls) {
		return nil
	}
	if p.Alertmanagers == nil {
		p.Alertmanagers = map[string]Alertmanagers{}
	}
	p.Alertmanagers[tenant] = Alertmanagers{URLs: urls, Since: max(now.UnixMilli(), old.Since+1)}
	return nil
}

func (p *Policy) suspendAlertmanagers() {
	for tenant, set := range p.Alertmanagers {
		set.Suspended = set.isOwn()
		p.Alertmanagers[tenant] = set
	}
}

// Suspended returns the tenants whose Alertmanagers are suspended, in order.
func (p *Policy) Suspended() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Alertmanagers)), func(tenant string) bool { return !p.Alertmanagers[tenant].Suspended })
}

// Each setting revokes where the tenant's alerts went before. The revocations outlast the policy, and so tell a setting that is lost from none.
func settingFingerprint(tenant string) uint64 {
	return fingerprintOf([]string{"alertmanagers", tenant})
}

// noteSettings adds a revocation for each setting that is new since the last version, or that an earlier build has made.
func (p *Policy) noteSettings(before map[string]Alertmanagers) {
	made := revocations{}
	for tenant, set := range p.Alertmanagers {
		if key := settingFingerprint(tenant); set.Since != before[tenant].Since || p.revoked[key] == 0 {
			made[key] = p.Version
		}
	}
	p.revoked = made.join(p.revoked)
}

// suspendRevoked suspends the settings that a later one has replaced.
func (p *Policy) suspendRevoked(revoked func(fingerprint uint64) bool) {
	p.Alertmanagers = maps.Clone(p.Alertmanagers)
	for tenant, set := range p.Alertmanagers {
		set.Suspended = set.Suspended || revoked(settingFingerprint(tenant))
		p.Alertmanagers[tenant] = set
	}
}

// AlertmanagersOf returns a tenant's setting. One that the policy has lost is suspended.
func (p *Policy) AlertmanagersOf(tenant string) Alertmanagers {
	set, there := p.Alertmanagers[tenant]
	if !there && len(p.revoked) > 0 {
		set.Suspended = p.revoked[settingFingerprint(tenant)] > 0
	}
	return set
}

// Alertmanagers returns those that were set for a tenant, as far as the node knows.
func (g *Guard) Alertmanagers(tenant string) Alertmanagers {
	return g.view.Load().AlertmanagersOf(tenant)
}

// Current reports whether new alerts may go where the node's copy says. It may wait a moment for a read that is due.
// An old copy will do if it gives no tenant its own, so that a store without any pages whatever becomes of its policy.
func (g *Guard) Current() bool {
	return g.leased() || !slices.ContainsFunc(slices.Collect(maps.Values(g.view.Load().Alertmanagers)), Alertmanagers.isOwn)
}
