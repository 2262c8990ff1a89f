package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"
	"golang.org/x/time/rate"
	"google.golang.org/api/storage/v1"
)

var errTokenRefused = errors.New("the store no longer accepts the token, so another is fetched")

// googleSigner adds a token to each request. Google may refuse a token before this machine's clock says that it has expired.
// The library would keep it all the same, so after a 401 the credentials are looked up anew, once a second at most.
type googleSigner struct {
	next      http.RoundTripper
	find      func() (oauth2.TokenSource, error)
	renewals  *renewals
	tokens    atomic.Pointer[googleTokens]
	sometimes rate.Sometimes
}

type googleTokens struct {
	oauth2.TokenSource
	// accepted is set once the store has taken one of them. A 401 before that is the store's answer, and a 401 after it is worth a retry.
	accepted atomic.Bool
}

// defaultTokens returns a function that looks up the Application Default Credentials.
func defaultTokens(ctx context.Context) func() (oauth2.TokenSource, error) {
	// They keep this context for each renewal.
	ctx = context.WithValue(context.WithoutCancel(ctx), oauth2.HTTPClient, newRenewer())
	return func() (oauth2.TokenSource, error) {
		return google.DefaultTokenSource(ctx, storage.DevstorageReadWriteScope)
	}
}

// newGoogleSigner returns once the credentials have given a token.
func newGoogleSigner(next http.RoundTripper, find func() (oauth2.TokenSource, error), renewals *renewals) (*googleSigner, error) {
	s := &googleSigner{next: next, find: find, renewals: renewals, sometimes: rate.Sometimes{Interval: time.Second}}
	if err := s.lookUp(); err != nil {
		return nil, err
	}
	_, err := s.tokens.Load().Token()
	return s, err
}

func (s *googleSigner) lookUp() error {
	source, err := s.find()
	if err == nil {
		s.tokens.Store(&googleTokens{TokenSource: source})
	}
	return err
}

func (s *googleSigner) RoundTrip(r *http.Request) (*http.Response, error) {
	tokens := s.tokens.Load()
	token, err := tokens.Token()
	if err := s.renewals.note(r.Context(), err); err != nil {
		_ = cmp.Or[io.Closer](r.Body, http.NoBody).Close()
		return nil, err
	}
	r = r.Clone(r.Context())
	token.SetAuthHeader(r)
	reply, err := s.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusUnauthorized {
		tokens.accepted.Store(true)
		return reply, nil
	}
	s.sometimes.Do(func() { _ = s.lookUp() }) // if that fails, the next 401 tries again
	if !tokens.accepted.Load() {
		return reply, nil
	}
	discardBody(reply)
	return nil, errTokenRefused
}
