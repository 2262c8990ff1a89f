// Package alertmanager is a client of Alertmanager's API, version 2. It keeps no alerts: package rules decides what to send, and when.
//
// A Client does three things for a tenant:
//
//   - Notify sends alerts. Its error tells a refusal of some alerts from an Alertmanager that cannot be reached.
//   - LongestHold and StartedAt read its status, to learn how long it needs to have an alert, and whether it has restarted.
//   - Silences, AddSilence and EndSilence list, make and end silences.
//
// Each alert and each silence has the tenant's TenantLabel, so tenants that share an Alertmanager cannot touch each other's.
// No tenant can take all of a client's connections, and no error shows the secrets in its URL.
package alertmanager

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
	// DoubtAnnotation has an alert's Doubt. A label would make it another alert.
	DoubtAnnotation = "pail_doubt"
	// ResendEvery is how often a firing alert is repeated, and ValidFor how long
	// Alertmanager takes it to fire without a repeat.
	ResendEvery = time.Minute
	ValidFor    = 15 * time.Minute

	SendTimeout = 10 * time.Second
	maxSends    = 16
	// maxTenantSends leaves connections for others while one tenant has many alerts to send.
	maxTenantSends = maxSends / 2
	// maxComplaintBytes is how much of a refusal is read.
	maxComplaintBytes = 1000
	maxRedirects      = 10
)

// Client is a receiver of alerts that speaks Alertmanager's API, version 2.
type Client struct {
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

// New takes a base URL, which may hold a user and a password.
func New(base string) (*Client, error) {
	u, err := access.ParseAlertmanager(base)
	if err != nil {
		return nil, err
	}
	client := outgoing.Client(NewTransport(), SendTimeout)
	client.CheckRedirect = sameMethod
	return &Client{base: u, name: access.Origin(base), client: client, asking: round.NewLock(1), silencing: round.NewLock(silencesAtOnce)}, nil
}

// NewTransport returns the transport that a client has unless it is given another.
func NewTransport() *http.Transport {
	transport := outgoing.Brief.Transport()
	transport.MaxConnsPerHost = maxSends
	transport.MaxIdleConnsPerHost = maxSends
	transport.IdleConnTimeout = 2 * ResendEvery
	return transport
}

// Through has m make its requests by another transport, and returns m. Call it before m is used.
func (m *Client) Through(transport http.RoundTripper) *Client {
	m.client.Transport = transport
	return m
}

// WithoutRedirects has m follow none, and returns m. A tenant that runs it could otherwise point a node at any address.
func (m *Client) WithoutRedirects() *Client {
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
	// ErrSomeInvalid is Alertmanager's reply when it has kept all of a batch but the alerts that it can never take.
	ErrSomeInvalid = errors.New("finds some alerts invalid")
	ErrTooLarge    = errors.New("finds the request too large")
	ErrUnreachable = errors.New("even an empty list is refused")
)

// Complaint is what Alertmanager has said of them.
type Complaint string

func (e Complaint) Error() string { return string(e) }

// Alert is one to be sent. Its times are in Unix milliseconds.
type Alert struct {
	Labels      labels.Labels
	Annotations map[string]string
	// ResolvedAt is zero while it fires.
	FiredAt, ResolvedAt int64
	// Doubt, unless it is empty, says why it may be a false page. Link is its generatorURL.
	Doubt, Link string
}

// Notification is an alert as the API has it.
type Notification struct {
	Labels       labels.Labels     `json:"labels"`
	Annotations  map[string]string `json:"annotations,omitempty"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// Notify sends alerts, which expire by a clock. If they are refused, an empty list shows
// whether that is because of them. A proxy may answer 400 too, and keep nothing.
func (m *Client) Notify(ctx context.Context, tenant string, alerts []Alert, now func() time.Time) error {
	release, err := m.sends.Take(ctx, tenant, maxTenantSends)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	defer release()
	err = m.post(ctx, tenant, alerts, now())
	if err != nil {
		if err := m.post(ctx, tenant, nil, now()); err != nil {
			return fmt.Errorf("%w: %v", ErrUnreachable, err)
		}
	}
	return err
}

// post sends alerts. An end that is still ahead by Alertmanager's clock resolves nothing, so it is sent again with the time of that one's reply.
func (m *Client) post(ctx context.Context, tenant string, alerts []Alert, now time.Time) error {
	list := make([]Notification, len(alerts))
	for i, a := range alerts {
		list[i] = Notification{labels.NewBuilder(a.Labels).Set(TenantLabel, tenant).Labels(), a.Annotations, time.UnixMilli(a.FiredAt).UTC(), now.Add(ValidFor).UTC(), a.Link}
		if a.Doubt != "" {
			list[i].Annotations = map[string]string{DoubtAnnotation: a.Doubt}
			maps.Copy(list[i].Annotations, a.Annotations)
		}
		if a.ResolvedAt != 0 {
			list[i].EndsAt = time.UnixMilli(a.ResolvedAt).UTC()
		}
	}
	theirs, err := m.postList(ctx, tenant, list)
	var early []Notification
	for i, n := range list {
		if alerts[i].ResolvedAt != 0 && !theirs.IsZero() && n.EndsAt.After(theirs) {
			n.StartsAt, n.EndsAt = time.UnixMilli(min(alerts[i].FiredAt, theirs.UnixMilli())).UTC(), theirs
			early = append(early, n)
		}
	}
	if len(early) > 0 && (err == nil || errors.Is(err, ErrSomeInvalid)) {
		_, again := m.postList(ctx, tenant, early)
		return cmp.Or(again, err)
	}
	return err
}

// postList returns the time of the reply, which is zero if it has none.
func (m *Client) postList(ctx context.Context, tenant string, list []Notification) (replied time.Time, err error) {
	response, err := m.call(ctx, tenant, http.MethodPost, url.URL{Path: "alerts"}, list)
	if err != nil {
		return replied, err
	}
	defer func() { _ = response.Body.Close() }()
	replied, _ = http.ParseTime(response.Header.Get("Date"))
	return replied, m.errorIn(response)
}

// call makes a request of the API for a tenant. It sends a value as JSON, unless that is nil.
func (m *Client) call(ctx context.Context, tenant, method string, route url.URL, value any) (*http.Response, error) {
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
func (m *Client) withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		failed.URL = m.name
	}
	return err
}

func (m *Client) errorIn(response *http.Response) error {
	said, _ := io.ReadAll(io.LimitReader(response.Body, maxComplaintBytes))
	page := len(said) > 0 && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") // which only a proxy sends
	switch {
	case response.StatusCode == http.StatusBadRequest && !page:
		return fmt.Errorf("%s %w: %w", m.name, ErrSomeInvalid, Complaint(said))
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return fmt.Errorf("%s %w", m.name, ErrTooLarge)
	case response.StatusCode/100 != 2:
		return fmt.Errorf("%s answered %s: %s", m.name, response.Status, said)
	case page:
		return fmt.Errorf("%s answered with a web page, as Alertmanager never does", m.name)
	}
	return nil
}
