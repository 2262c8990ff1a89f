package alertmanager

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
	MaxSilences     = 100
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

// InTurn calls use, which may ask about silences, once few others are doing so, and gives it a few seconds.
func (m *Client) InTurn(ctx context.Context, use func(context.Context, *Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	release, err := m.silencing.Take(ctx)
	if err != nil {
		return err
	}
	defer release()
	return use(ctx, m)
}

// Silences returns a tenant's, those that end first before the others.
func (m *Client) Silences(ctx context.Context, tenant string) (all []Silence, err error) {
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
func (m *Client) exchange(ctx context.Context, tenant, method string, route url.URL, value, answer any) error {
	response, err := m.call(ctx, tenant, method, route, value)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK && answer != nil {
		return json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(answer)
	}
	err = m.errorIn(response)
	if complaint, refused := errors.AsType[Complaint](err); refused && method == http.MethodPost {
		return refusal.Invalid.Errorf("Alertmanager has refused the silence: %w", complaint)
	}
	return err
}

// silenceDraft is a silence that has been checked, and has yet to be made.
type silenceDraft struct{ stored storedSilence }

// DraftSilence checks a tenant's silence that lasts from now on. It takes Labels, By and Comment from s.
func DraftSilence(tenant string, s Silence, now time.Time, lasts time.Duration) (silenceDraft, error) {
	stored := storedSilence{StartsAt: now, EndsAt: now.Add(lasts), By: s.By + authorSuffix, Comment: s.Comment}
	stored.Matchers = []silenceMatcher{{Name: TenantLabel, Value: tenant, IsEqual: true}}
	for _, name := range slices.Sorted(maps.Keys(s.Labels)) {
		if name != TenantLabel { // which no alert keeps when it is sent
			stored.Matchers = append(stored.Matchers, silenceMatcher{Name: name, Value: s.Labels[name], IsEqual: true})
		}
	}
	switch encoded, _ := json.Marshal(stored); { // strings and times near the present always marshal
	case lasts <= 0 || lasts > maxSilence:
		return silenceDraft{}, refusal.Invalid.Errorf("a silence must last for more than 0s, and at most %s", model.Duration(maxSilence))
	case !slices.ContainsFunc(stored.Matchers[1:], func(m silenceMatcher) bool { return m.Value != "" }):
		return silenceDraft{}, refusal.Invalid.Errorf("a silence needs a label with a value, such as alertname")
	case len(encoded) > maxSilenceBytes:
		return silenceDraft{}, refusal.Invalid.Errorf("the silence passes the limit of %d KiB: give fewer labels, or a shorter comment", maxSilenceBytes>>10)
	}
	return silenceDraft{stored}, nil
}

// AddSilence makes a silence, and returns its id.
func (m *Client) AddSilence(ctx context.Context, tenant string, draft silenceDraft) (id string, err error) {
	if all, err := m.Silences(ctx, tenant); err != nil {
		return "", err
	} else if len(all) >= MaxSilences {
		return "", refusal.Invalid.Errorf("the tenant has reached the limit of %d silences: end some", MaxSilences)
	}
	var made struct{ SilenceID string }
	err = m.exchange(ctx, tenant, http.MethodPost, url.URL{Path: "silences"}, draft.stored, &made)
	return made.SilenceID, err
}

// EndSilence ends one of the tenant's silences.
func (m *Client) EndSilence(ctx context.Context, tenant, id string) error {
	all, err := m.Silences(ctx, tenant)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(all, func(s Silence) bool { return s.ID == id }) {
		return ErrNoSilence
	}
	return m.exchange(ctx, tenant, http.MethodDelete, url.URL{Path: "silence/" + id}, nil, nil)
}
