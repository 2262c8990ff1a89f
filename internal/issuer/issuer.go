// Package issuer speaks OpenID Connect: it checks an issuer's tokens, and gets them for people who sign in.
//
// A token is checked against the keys that were last fetched, and never waits for the issuer. Only keys that were
// fetched after a token arrived can show that its signature is wrong. All that depends on an issuer which does
// not answer is refused as unavailable, and never as unauthenticated.
package issuer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pail/internal/base/outgoing"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// fetchGap bounds how often strangers' tokens can make a node ask for the keys.
	fetchGap = time.Second
	// requestTimeout bounds a fetch of the keys, and a sign-in.
	requestTimeout = 10 * time.Second
	// patience is how long a request waits for the keys. The fetch goes on without it.
	patience = 3 * time.Second
)

var transport = outgoing.Brief.Transport()

// Issuer is what one node knows of an issuer. It is safe for concurrent use.
type Issuer struct {
	url     string
	keys    atomic.Pointer[Keys]
	fetches *round.Shared[*Keys]
	signIns chan struct{} // one for each that is under way
}

// newIssuer returns an Issuer that knows no keys yet. Its fetches end with life.
func newIssuer(life context.Context, url string) *Issuer {
	i := &Issuer{url: url, signIns: make(chan struct{}, maxSignIns)}
	i.keys.Store(&Keys{})
	// With one fetch at a time, older keys never replace newer ones.
	i.fetches = round.New(life, fetchGap, requestTimeout, func(ctx context.Context) (*Keys, error) {
		keys, err := Fetch(ctx, url)
		if err == nil {
			i.keys.Store(keys)
		}
		return keys, err
	}).AtMost(1)
	return i
}

// Keys returns those that were last fetched.
func (i *Issuer) Keys() *Keys { return i.keys.Load() }

var errSlow = fmt.Errorf("it has not answered in %s", patience)

// Refresh returns once Keys are from a fetch that began after this call. If it fails, the known keys stay.
func (i *Issuer) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSlow)
	defer cancel()
	if _, err := i.fetches.Join(ctx); err != nil {
		return refusal.Unavailable.Errorf("this node cannot get the issuer's keys: %.300s", err)
	}
	return nil
}
