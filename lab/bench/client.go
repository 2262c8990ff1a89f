package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	giveUpAfter    = 30 * time.Second
	attemptTimeout = 15 * time.Second
	firstBackoff   = 25 * time.Millisecond
	maxBackoff     = time.Second
	readyInterval  = 100 * time.Millisecond
	readyTimeout   = 500 * time.Millisecond
)

// request is one operation, which may take several attempts.
type request struct {
	class  class
	path   string
	header http.Header
	body   []byte // nil for a GET
	method string // with a body, if not POST
	due    time.Time
	// first, if not nil, is the node to try first. Otherwise it is any but avoid.
	first *int
	avoid string
	// notFoundOK makes 404 an answer, with a nil body.
	notFoundOK bool
}

// reply is the attempt that succeeded.
type reply struct {
	node string
	// first is the node that was tried first.
	first          string
	sent, answered time.Time
	status         int
	header         http.Header
	body           []byte
}

type client struct {
	http   http.Client
	tenant string
	meters *meters
}

func newClient(tenant string, m *meters) *client {
	return &client{tenant: tenant, meters: m, http: http.Client{
		Timeout:   attemptTimeout,
		Transport: &http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 20 * time.Second, DisableCompression: true, WriteBufferSize: 32 << 10},
	}}
}

// loadClient returns a client for the fleet's load.
func (c Config) loadClient(m *meters) *client {
	client := newClient(c.Tenant, m)
	if c.transport != nil {
		client.http.Transport = c.transport
	}
	return client
}

// do tries nodes until one answers, and reports false if it gave up. After a
// failed connection it tries another node at once; after a refusal it backs off.
func (c *client) do(ctx context.Context, p *pool, q request) (reply, bool) {
	ctx, cancel := context.WithDeadline(ctx, q.due.Add(giveUpAfter))
	defer cancel()
	node, backoff := p.pick(q.avoid), firstBackoff
	if q.first != nil {
		node = *q.first
	}
	first := p.urls[node]
	for {
		attempt, leave := p.links[node].join(ctx)
		r, err := c.attempt(attempt, p.urls[node], q)
		leave()
		r.first = first
		switch {
		case err == nil && (r.status/100 == 2 || r.status == http.StatusNotFound && q.notFoundOK):
			return r, true
		case err == nil && r.status < 500 && r.status != http.StatusTooManyRequests:
			c.meters.errors.note(q.class.String(), fmt.Sprintf("%s%s: %d %.300s", r.node, q.path, r.status, r.body))
			return r, false
		case err == nil:
			c.meters.refusals.note(fmt.Sprint(q.class, " ", r.status), fmt.Sprintf("%s: %.300s", r.node, r.body))
		case ctx.Err() == nil:
			c.meters.refusals.note(fmt.Sprint(q.class, " connection"), err.Error())
			p.down[node].Store(!errors.Is(err, context.DeadlineExceeded))
		}
		if node = p.pick(p.urls[node]); err == nil || p.down[node].Load() {
			sleepUntil(ctx, time.Now().Add(backoff/2+rand.N(backoff)))
			backoff = min(2*backoff, maxBackoff)
		}
		if ctx.Err() != nil {
			return r, false
		}
		c.meters.classes[q.class].retries.Add(1)
	}
}

func (c *client) attempt(ctx context.Context, node string, q request) (reply, error) {
	r, method := reply{node: node}, http.MethodGet
	if q.body != nil {
		method = cmp.Or(q.method, http.MethodPost)
	}
	req, err := http.NewRequestWithContext(ctx, method, node+q.path, bytes.NewReader(q.body))
	if err != nil {
		return r, err
	}
	if req.Header = q.header.Clone(); c.tenant != "" {
		req.Header.Set("X-Scope-OrgID", c.tenant)
	}
	r.sent = time.Now()
	resp, err := c.http.Do(req)
	if err != nil {
		return r, err
	}
	defer func() { _ = resp.Body.Close() }()
	r.body, err = io.ReadAll(resp.Body)
	r.answered, r.status, r.header = time.Now(), resp.StatusCode, resp.Header
	if r.status == http.StatusNotFound && q.notFoundOK {
		r.body = nil
	}
	return r, err
}
