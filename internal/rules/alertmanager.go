package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/access"
	"pail/internal/base/outgoing"
	"pail/internal/base/round"
)

const (
	// TenantLabel is added to every notification, so that no tenant can touch another's alerts.
	TenantLabel = "pail_tenant"
	sendTimeout = 10 * time.Second
	maxSends    = 16
	// maxTenantSends leaves connections for others while one tenant has many alerts to send.
	maxTenantSends = maxSends / 2
	maxRedirects   = 10
)

// Alertmanager is a receiver of alerts that speaks Alertmanager's API, version 2.
type Alertmanager struct {
	base *url.URL
	// name is what may be shown of that.
	name       string
	client     *http.Client
	sends      round.Locks
	holds      sync.Map    // a knownHold for each tenant, since a proxy may give each an Alertmanager of its own
	starts     sync.Map    // a knownStart for each tenant
	hidesStart atomic.Bool // its last answer did not say when it started
	asking     round.Lock
	silencing  round.Lock
	warnOnce   sync.Once // of a status that cannot be read
}

// NewAlertmanager takes a base URL, which may hold a user and a password.
func NewAlertmanager(base string) (*Alertmanager, error) {
	u, err := access.ParseAlertmanager(base)
	if err != nil {
		return nil, err
	}
	transport := outgoing.Brief.Transport()
	transport.MaxConnsPerHost = maxSends
	transport.MaxIdleConnsPerHost = maxSends
	transport.IdleConnTimeout = 2 * resendEvery
	client := outgoing.Client(transport, sendTimeout)
	client.CheckRedirect = sameMethod
	return &Alertmanager{base: u, name: access.Origin(base), client: client, asking: round.NewLock(1), silencing: round.NewLock(silencesAtOnce)}, nil
}

// Through has m make its requests by another transport, and returns m. Call it before m is used.
func (m *Alertmanager) Through(transport http.RoundTripper) *Alertmanager {
	m.client.Transport = transport
	return m
}

// WithoutRedirects has m follow none, and returns m. A tenant that runs it could otherwise point a node at any address.
func (m *Alertmanager) WithoutRedirects() *Alertmanager {
	m.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return m
}

// sameMethod keeps a POST from being repeated as a GET, whose 200 would pass for a receipt.
func sameMethod(request *http.Request, before []*http.Request) error {
	if request.Method != before[0].Method || len(before) > maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

var (
	// errSomeInvalid is Alertmanager's reply when it has kept all of a batch but the alerts that it can never take.
	errSomeInvalid = errors.New("finds some alerts invalid")
	errTooLarge    = errors.New("finds the request too large")
	errUnreachable = errors.New("even an empty list is refused")
)

// invalidAlerts is what Alertmanager has said of them.
type invalidAlerts string

func (e invalidAlerts) Error() string { return string(e) }

type notification struct {
	Labels       labels.Labels     `json:"labels"`
	Annotations  map[string]string `json:"annotations,omitempty"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// notifyAt sends alerts, which expire by a clock. If they are refused, an empty list shows
// whether that is because of them. A proxy may answer 400 too, and keep nothing.
func (m *Alertmanager) notifyAt(ctx context.Context, tenant string, alerts []Alert, now func() time.Time) error {
	release, err := m.sends.Take(ctx, tenant, maxTenantSends)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer release()
	err = m.post(ctx, tenant, alerts, now())
	if err != nil {
		if err := m.post(ctx, tenant, nil, now()); err != nil {
			return fmt.Errorf("%w: %v", errUnreachable, err)
		}
	}
	return err
}

// post sends alerts. An end that is still ahead by Alertmanager's clock resolves nothing, so it is sent again with the time of that one's reply.
func (m *Alertmanager) post(ctx context.Context, tenant string, alerts []Alert, now time.Time) error {
	list := make([]notification, len(alerts))
	for i, a := range alerts {
		list[i] = notification{labels.NewBuilder(a.Labels).Set(TenantLabel, tenant).Labels(), a.Annotations, time.UnixMilli(a.FiredAt).UTC(), now.Add(validFor).UTC(), a.link}
		if a.Doubt != "" {
			list[i].Annotations = map[string]string{doubtAnnotation: a.Doubt}
			maps.Copy(list[i].Annotations, a.Annotations)
		}
		if a.ResolvedAt != 0 {
			list[i].EndsAt = time.UnixMilli(a.ResolvedAt).UTC()
		}
	}
	theirs, err := m.postList(ctx, tenant, list)
	var early []notification
	for i, n := range list {
		if alerts[i].ResolvedAt != 0 && !theirs.IsZero() && n.EndsAt.After(theirs) {
			n.StartsAt, n.EndsAt = time.UnixMilli(min(alerts[i].FiredAt, theirs.UnixMilli())).UTC(), theirs
			early = append(early, n)
		}
	}
	if len(early) > 0 && (err == nil || errors.Is(err, errSomeInvalid)) {
		_, again := m.postList(ctx, tenant, early)
		return cmp.Or(again, err)
	}
	return err
}

// postList returns the time of the reply, which is zero if it has none.
func (m *Alertmanager) postList(ctx context.Context, tenant string, list []notification) (replied time.Time, err error) {
	response, err := m.call(ctx, tenant, http.MethodPost, url.URL{Path: "alerts"}, list)
	if err != nil {
		return replied, err
	}
	defer func() { _ = response.Body.Close() }()
	replied, _ = http.ParseTime(response.Header.Get("Date"))
	return replied, m.errorIn(response)
}

// call makes a request of the API for a tenant. It sends a value as JSON, unless that is nil.
func (m *Alertmanager) call(ctx context.Context, tenant, method string, route url.URL, value any) (*http.Response, error) {
	var body io.Reader
	if value != nil {
		encoded, err := json.Marshal(value)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(encoded)
	}
	target := m.base.JoinPath("api/v2", route.Path)
	target.RawQuery = strings.Trim(target.RawQuery+"&"+route.RawQuery, "&")
	request, err := http.NewRequestWithContext(ctx, method, target.String(), body)
	if err != nil {
		return nil, m.withoutURL(err)
	}
	if value != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := m.client.Do(request)
	return response, m.withoutURL(err)
}

// withoutURL takes from an error of the client all of the URL that may be a secret.
func (m *Alertmanager) withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		failed.URL = m.name
	}
	return err
}

func (m *Alertmanager) errorIn(response *http.Response) error {
	said, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	page := len(said) > 0 && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") // which only a proxy sends
	switch {
	case response.StatusCode == http.StatusBadRequest && !page:
		return fmt.Errorf("%s %w: %w", m.name, errSomeInvalid, invalidAlerts(said))
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return fmt.Errorf("%s %w", m.name, errTooLarge)
	case response.StatusCode/100 != 2:
		return fmt.Errorf("%s answered %s: %s", m.name, response.Status, said)
	case page:
		return fmt.Errorf("%s answered with a web page, as Alertmanager never does", m.name)
	}
	return nil
}
