package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"pail/internal/base/outgoing"
)

const (
	// credentialsTimeout bounds the first search for credentials, which may ask a service that is out of reach.
	credentialsTimeout = 20 * time.Second
	// renewalTimeout bounds each request to a source of credentials. All calls share one renewal, which their own deadlines do not end.
	renewalTimeout = 5 * time.Second
)

var errNoCredentials = errors.New("fetch credentials")

// newRenewer returns a client for a source of credentials.
func newRenewer() *http.Client {
	return outgoing.Client(outgoing.Brief.Transport(), renewalTimeout)
}

// renewals remembers whether the last request to a store found credentials to sign with.
type renewals struct{ failing atomic.Bool }

// note takes in the outcome of asking for credentials. It keeps only the text of an error,
// or a refusal by the token service would be taken for the store's answer.
func (r *renewals) note(ctx context.Context, err error) error {
	r.failing.Store(err != nil)
	if err == nil {
		return nil
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%w: %v", errNoCredentials, err))
}

// LacksCredentials reports whether the last request could not be sent, because the source of credentials gave none.
func (c *Client) LacksCredentials() bool {
	switch b := c.bucket.(type) {
	case *s3Bucket:
		return b.renewals.failing.Load()
	case *cloudBucket:
		return b.renewals.failing.Load()
	}
	return false
}
