package rules

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/base/refusal"
)

// Pail keeps no silences, but passes them to the tenant's Alertmanager, which shares them with the others of its cluster. Other tenants
// may use that one too. So each silence demands the tenant's TenantLabel, and a tenant sees and ends only those that it has made here.

const (
	maxSilence      = 30 * 24 * time.Hour
	maxSilences     = 100
	maxSilenceBytes = 8 << 10
	// authorSuffix marks the silences that were made here.
	authorSuffix = " (through Pail)"
	// silencesAtOnce leaves nearly all connections to the alerts.
	silencesAtOnce = 2
	// silenceTimeout is how long one member has, before the next is asked.
	silenceTimeout = 5 * time.Second
)

// ErrNoSilence says that a tenant has no silence with some id.
var ErrNoSilence = errors.New("the tenant has no such silence")

// Silence mutes the alerts of a tenant that have some labels.
type Silence struct {
	ID      string            `json:"id"`
	Labels  map[string]string `json:"labels"`
	EndsAt  time.Time         `json:"endsAt"`
	By      string            `json:"createdBy"`
	Comment string            `json:"comment"`
}

// storedSilence is one as Alertmanager has it.
type storedSilence struct {
	ID       string           `json:"id,omitempty"`
	Matchers []silenceMatcher `json:"matchers"`
	StartsAt time.Time        `json:"startsAt"`
	EndsAt   time.Time        `json:"endsAt"`
	By       string           `json:"createdBy"`
	Comment  string           `json:"comment"`
	Status   struct {
		State string `json:"state"`
	} `json:"status,omitzero"`
}

type silenceMatcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
	IsEqual bool   `json:"isEqual"`
}

// of returns the silence, if it is a tenant's and has not ended.
func (stored storedSilence) of(tenant string) (s Silence, ok bool) {
	s = Silence{ID: stored.ID, Labels: map[string]string{}, EndsAt: stored.EndsAt, Comment: stored.Comment}
	s.By, ok = strings.CutSuffix(stored.By, authorSuffix)
	for _, m := range stored.Matchers {
		ok = ok && m.IsEqual && !m.IsRegex
		s.Labels[m.Name] = m.Value
	}
	ok = ok && s.Labels[TenantLabel] == tenant && stored.Status.State != "expired"
	delete(s.Labels, TenantLabel)
	return s, ok
}

// Silences returns a tenant's, those that end first before the others.
func (r *Ruler) Silences(ctx context.Context, tenant string) (all []Silence, err error) {
	if d := r.destinationOf(tenant); len(d.alertmanagers) == 0 && !d.unknown {
		return nil, nil
	}
	err = r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *Alertmanager) (err error) {
		all, err = m.silences(ctx, tenant)
		return err
	})
	return all, err
}

// Silence makes one that lasts from now on, and returns its id. It takes Labels, By and Comment from s.
func (r *Ruler) Silence(ctx context.Context, tenant string, s Silence, lasts time.Duration) (id string, err error) {
	now := r.latestNow().UTC()
	stored := storedSilence{StartsAt: now, EndsAt: now.Add(lasts), By: s.By + authorSuffix, Comment: s.Comment}
	stored.Matchers = []silenceMatcher{{Name: TenantLabel, Value: tenant, IsEqual: true}}
	for _, name := range slices.Sorted(maps.Keys(s.Labels)) {
		if name != TenantLabel { // which no alert keeps when it is sent
			stored.Matchers = append(stored.Matchers, silenceMatcher{Name: name, Value: s.Labels[name], IsEqual: true})
		}
	}
	switch encoded, _ := json.Marshal(stored); { // strings and times near the present always marshal
	case lasts <= 0 || lasts > maxSilence:
		return "", refusal.Invalid.Errorf("a silence must last for more than 0s, and at most %s", model.Duration(maxSilence))
	case !slices.ContainsFunc(stored.Matchers[1:], func(m silenceMatcher) bool { return m.Value != "" }):
		return "", refusal.Invalid.Errorf("a silence needs a label with a value, such as alertname")
	case len(encoded) > maxSilenceBytes:
		return "", refusal.Invalid.Errorf("the silence passes the limit of %d KiB: give fewer labels, or a shorter comment", maxSilenceBytes>>10)
	}
	err = r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *Alertmanager) error {
		if all, err := m.silences(ctx, tenant); err != nil {
			return err
		} else if len(all) >= maxSilences {
			return refusal.Invalid.Errorf("the tenant has reached the limit of %d silences: end some", maxSilences)
		}
		var made struct{ SilenceID string }
		err := m.exchange(ctx, tenant, http.MethodPost, url.URL{Path: "silences"}, stored, &made)
		id = made.SilenceID
		return err
	})
	return id, err
}

// EndSilence ends one of those that Silences returns.
func (r *Ruler) EndSilence(ctx context.Context, tenant, id string) error {
	return r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *Alertmanager) error {
		all, err := m.silences(ctx, tenant)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(all, func(s Silence) bool { return s.ID == id }) {
			return ErrNoSilence
		}
		return m.exchange(ctx, tenant, http.MethodDelete, url.URL{Path: "silence/" + id}, nil, nil)
	})
}

// withAlertmanager calls use with a tenant's Alertmanagers by turns, until one has answered. Its errors name none, since tenants see them.
func (r *Ruler) withAlertmanager(ctx context.Context, tenant string, use func(context.Context, *Alertmanager) error) error {
	release, err := r.silencing.Take(ctx, tenant, 1)
	if err != nil {
		return refusal.Busy.Errorf("the tenant's other requests about silences take too long: try again")
	}
	defer release()
	sure := r.isSure()
	d := r.destinationOf(tenant)
	switch {
	case d.isLost():
		return refusal.Invalid.Errorf("%s", SettingLost)
	case !sure || d.unknown:
		return refusal.Unavailable.Errorf("%w: try another", errWithheld)
	case len(d.alertmanagers) == 0:
		return refusal.Invalid.Errorf("this node has no Alertmanager for the tenant: start it with --alertmanager, or give the tenant its own with `pail access alertmanager`")
	}
	for _, m := range d.alertmanagers {
		err := m.inTurn(ctx, use)
		if err == nil || errors.Is(err, ErrNoSilence) || refusal.Of(err) == refusal.Invalid {
			return err
		}
		r.Log.Warn("cannot ask Alertmanager about silences", "tenant", tenant, "err", err)
	}
	return refusal.Unavailable.Errorf("the tenant's Alertmanager does not answer about silences: try again, or see this node's log")
}

func (m *Alertmanager) inTurn(ctx context.Context, use func(context.Context, *Alertmanager) error) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	release, err := m.silencing.Take(ctx)
	if err != nil {
		return err
	}
	defer release()
	return use(ctx, m)
}

func (m *Alertmanager) silences(ctx context.Context, tenant string) (all []Silence, err error) {
	var found []storedSilence
	filter := url.Values{"filter": {TenantLabel + "=" + strconv.Quote(tenant)}}
	err = m.exchange(ctx, tenant, http.MethodGet, url.URL{Path: "silences", RawQuery: filter.Encode()}, nil, &found)
	for _, stored := range found {
		if s, ok := stored.of(tenant); ok {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b Silence) int { return a.EndsAt.Compare(b.EndsAt) })
	return all, err
}

// exchange is call with an answer in JSON, unless that is nil.
func (m *Alertmanager) exchange(ctx context.Context, tenant, method string, route url.URL, value, answer any) error {
	response, err := m.call(ctx, tenant, method, route, value)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK && answer != nil {
		return json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(answer)
	}
	err = m.errorIn(response)
	if complaint, refused := errors.AsType[invalidAlerts](err); refused && method == http.MethodPost {
		return refusal.Invalid.Errorf("Alertmanager has refused the silence: %w", complaint)
	}
	return err
}
