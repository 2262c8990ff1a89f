// Package client writes to Pail and reads back. It retries on any node, and a
// read sees every write that the same Client completed before the read began.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/outgoing"
)

const (
	// An attempt gets a little longer than a node gives itself, so only a node that hangs is left.
	// That time begins anew whenever some of the request or the reply has moved.
	writeTimeout = 20 * time.Second
	readTimeout  = 130 * time.Second
	minBackoff   = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
)

// Config says where Pail is, and who is asking.
type Config struct {
	// URLs are those of any nodes, or of a load balancer.
	URLs []string
	// Secret is a credential's. A Tenant that it does not cover is refused, and none stands for all that it does.
	// Queries may span tenants, as "a|b".
	Secret, Tenant string
	// Strong makes reads see the acknowledged writes of all other clients too.
	// That is a guarantee, whose gain was not measured. It is off because each read then waits for the bucket: in the two
	// undisturbed runs of docs/performance.md, a rule's p99 was 279 and 272 ms, against 14 and 13. Turn it on to decide something
	// from the absence of another client's data. See journal/alert-state.md for what such a read costs.
	Strong bool
	// Tokens are those of other clients' writes, from the header X-Commit-Token. Every read sees these writes.
	Tokens []string
	// RetryFor is how long after a call's first failure it still retries. The default is a minute.
	RetryFor time.Duration
	// HTTP may be nil. One that speaks HTTP/2 should set SendPingTimeout, or behind a balancer every retry goes to a node that hangs.
	HTTP *http.Client
	// Warn gets each warning of an answer or a write, before the call returns, and hears when Follow reaches no node. If it is nil, they go to slog's default logger.
	Warn func(ctx context.Context, warning string)
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	urls   []string
	node   atomic.Uint64 // counts round urls; it moves on when a node fails
	tokens [signals]tokens
}

// New returns a Client. It makes no request.
func New(config Config) (*Client, error) {
	config.HTTP, config.RetryFor = cmp.Or(config.HTTP, defaultHTTP()), cmp.Or(config.RetryFor, time.Minute)
	if config.Warn == nil {
		config.Warn = func(ctx context.Context, warning string) { slog.WarnContext(ctx, "Pail warns", "warning", warning) }
	}
	c := &Client{config: config}
	for _, address := range config.URLs {
		if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("%q is not a URL such as http://127.0.0.1:9400", address)
		}
		c.urls = append(c.urls, strings.TrimSuffix(address, "/"))
	}
	if len(c.urls) == 0 {
		return nil, errors.New("the client needs the URL of at least one node")
	}
	c.node.Store(uint64(rand.IntN(len(c.urls))))
	return c, nil
}

var defaultHTTP = sync.OnceValue(func() *http.Client { return outgoing.WithoutHTTP2(nil) })

// Error is a node's refusal.
type Error struct {
	Status  int
	Message string

	retryAfter time.Duration
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%d %s)", e.Message, e.Status, http.StatusText(e.Status))
}

func (e *Error) isLimit() bool { return e != nil && e.Status == http.StatusTooManyRequests }

func refusalOf(reply *http.Response, body []byte) *Error {
	e := &Error{Status: reply.StatusCode, Message: messageIn(reply.Header.Get("Content-Type"), body)}
	after := reply.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 31); err == nil {
		e.retryAfter = time.Duration(seconds) * time.Second
	} else if at, err := http.ParseTime(after); err == nil {
		e.retryAfter = time.Until(at)
	}
	return e
}

// final is the error of a call that must not be made again.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// retryable reports whether a request may yet succeed, and the least time to wait for that.
func retryable(err error) (wait time.Duration, ok bool) {
	if e, refused := errors.AsType[*Error](err); refused {
		return e.retryAfter, e.Status == http.StatusTooManyRequests || e.Status >= http.StatusBadGateway && e.Status <= http.StatusGatewayTimeout
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isFinal := errors.AsType[final](err)
	return 0, !untrusted && !isFinal && !errors.Is(err, http.ErrSchemeMismatch)
}

// retry calls try with one node after another. It pauses when a node asks it to, and when all have failed.
func (c *Client) retry(ctx context.Context, try func(base string) error) error {
	var giveUp time.Time
	var refused *Error // the last that says most: a limit is the tenant's, and any other failure may be one node's
	for failures, backoff := 1, minBackoff; ; failures++ {
		node := c.node.Load()
		err := try(c.urls[node%uint64(len(c.urls))])
		wait, again := retryable(err)
		if err == nil || !again || ctx.Err() != nil {
			return err
		}
		if errors.Is(err, context.DeadlineExceeded) { // behind a balancer, they may all lead to the node that hangs
			c.config.HTTP.CloseIdleConnections()
		}
		if e, ok := errors.AsType[*Error](err); ok && (e.isLimit() || !refused.isLimit()) {
			refused = e
		} else if refused != nil {
			err = fmt.Errorf("%w, and then: %w", refused, err)
		}
		if c.node.CompareAndSwap(node, node+1); failures == 1 {
			giveUp = time.Now().Add(c.config.RetryFor)
		}
		if failures%len(c.urls) == 0 {
			wait, backoff = max(wait, backoff), min(2*backoff, maxBackoff)
		}
		if wait += rand.N(max(wait/4, 1)); time.Until(giveUp) < wait {
			return fmt.Errorf("gave up after %d attempts: %w", failures, err)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}

func (c *Client) header() http.Header {
	h := http.Header{}
	if c.config.Secret != "" {
		h.Set("Authorization", "Bearer "+c.config.Secret)
	}
	if c.config.Tenant != "" {
		h.Set("X-Scope-OrgID", c.config.Tenant)
	}
	return h
}

// request is one call, the same in every attempt.
type request struct {
	method, path string
	header       http.Header
	body         []byte
	timeout      time.Duration
	signal       Signal
	isWrite      bool
	// stream, unless it is nil, reads a successful reply. Its error ends the call if it is final.
	stream func(io.Reader) error
}

// attempt returns the request for one node, which calls moved as its body is sent.
func (r request) attempt(ctx context.Context, base string, moved func()) (*http.Request, error) {
	attempt, err := http.NewRequestWithContext(ctx, r.method, base+r.path, nil)
	if err != nil {
		return nil, err
	}
	attempt.Header = r.header.Clone()
	if len(r.body) > 0 {
		body := func() io.ReadCloser { return io.NopCloser(progress{bytes.NewReader(r.body), moved}) }
		attempt.Body = body()
		attempt.GetBody = func() (io.ReadCloser, error) { return body(), nil }
		attempt.ContentLength = int64(len(r.body))
	}
	return attempt, nil
}

func (c *Client) do(ctx context.Context, r request) (body []byte, err error) {
	err = c.retry(ctx, func(base string) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		hung := time.AfterFunc(r.timeout, func() { cancel(context.DeadlineExceeded) })
		defer hung.Stop()
		moved := func() { hung.Reset(r.timeout) }
		attempt, err := r.attempt(ctx, base, moved)
		if err != nil {
			return err
		}
		reply, err := c.config.HTTP.Do(attempt)
		if err != nil {
			return err
		}
		defer func() { _ = reply.Body.Close() }()
		// A refusal has a token too if only some rows were invalid.
		token := reply.Header.Get("X-Commit-Token")
		if token != "" {
			c.tokens[r.signal].add(token)
		}
		if r.stream != nil && reply.StatusCode == http.StatusOK {
			return r.stream(patient{reply.Body, hung, r.timeout})
		}
		body, err = io.ReadAll(progress{reply.Body, moved})
		switch {
		case err != nil:
			return err
		case reply.StatusCode/100 != 2:
			return refusalOf(reply, body)
		case r.isWrite && token == "":
			return &Error{Status: reply.StatusCode, Message: "the reply has no commit token, so the write may not be stored: is a proxy answering in Pail's place?"}
		}
		return nil
	})
	return body, err
}
