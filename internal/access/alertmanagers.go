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
	// Suspended says that the setting is from a backup, and that nobody is told until it is made again. A drill must not page.
	Suspended bool `json:"suspended,omitempty"`
}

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
		set.Suspended = len(set.URLs) > 0
		p.Alertmanagers[tenant] = set
	}
}

// Suspended returns the tenants whose Alertmanagers are suspended, in order.
func (p *Policy) Suspended() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Alertmanagers)), func(tenant string) bool { return !p.Alertmanagers[tenant].Suspended })
}

// Alertmanagers returns those that were set for a tenant, as far as the node knows.
func (g *Guard) Alertmanagers(tenant string) Alertmanagers {
	return g.view.Load().Alertmanagers[tenant]
}

// Current reports whether the node's copy has every change that a command has finished. It may wait a moment for a read that is due.
func (g *Guard) Current() bool { return g.leased() }
