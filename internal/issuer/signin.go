package issuer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"pail/internal/access"
	"pail/internal/base/outgoing"
	"pail/internal/base/refusal"
)

// A sign-in is the authorization code flow with PKCE. The browser keeps all its state, so any node can take any step.

// maxSignIns bounds the requests that strangers can have a node make of the issuer at once.
const maxSignIns = 8

// Departure is how a sign-in begins. The browser goes to URL, and keeps the rest until it comes back.
type Departure struct {
	URL      string `json:"url"`
	State    string `json:"state"`
	Verifier string `json:"verifier"`
}

// Session is what a browser keeps while its person is signed in.
type Session struct {
	Token string `json:"token"`
	// Seconds is how long Token lasts. A browser's clock may be wrong, so it is not a time.
	Seconds      int64  `json:"seconds"`
	RefreshToken string `json:"refresh_token,omitempty"`
}

func (i *Issuer) config(ctx context.Context, s *access.Issuer, redirect string) (*oauth2.Config, error) {
	if len(i.Keys().set.PublicKeys) == 0 {
		if err := i.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	endpoint := i.Keys().endpoint
	if err := cmp.Or(access.CheckURL("the issuer's authorization_endpoint", endpoint.AuthURL), access.CheckURL("the issuer's token_endpoint", endpoint.TokenURL)); err != nil {
		return nil, refusal.Invalid.Errorf("nobody can sign in here: %w", err)
	}
	if s.ClientSecret == "" {
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return &oauth2.Config{
		ClientID: s.ClientID, ClientSecret: s.ClientSecret, Endpoint: endpoint, RedirectURL: redirect,
		Scopes: append([]string{oidc.ScopeOpenID, "email", "profile"}, s.Scopes...),
	}, nil
}

// nonceOf ties a token to the browser that began its sign-in, also at an issuer that ignores PKCE.
func nonceOf(verifier string) string { return oauth2.S256ChallengeFromVerifier("nonce " + verifier) }

// Begin starts a sign-in that ends at redirect. The issuer refuses an address that is not registered there.
func (i *Issuer) Begin(ctx context.Context, s *access.Issuer, redirect string) (Departure, error) {
	config, err := i.config(ctx, s, redirect)
	if err != nil {
		return Departure{}, err
	}
	d := Departure{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(d.Verifier), oidc.Nonce(nonceOf(d.Verifier))}
	if slices.Contains(config.Scopes, oidc.ScopeOfflineAccess) { // an issuer may otherwise ignore that scope: OpenID Connect Core 1.0, section 11
		options = append(options, oauth2.SetAuthURLParam("prompt", "consent"))
	}
	d.URL = config.AuthCodeURL(d.State, options...)
	return d, nil
}

// Finish trades the code with which a browser has come back.
func (i *Issuer) Finish(ctx context.Context, s *access.Issuer, redirect, code, verifier string) (Session, error) {
	session, person, err := i.obtain(ctx, s, redirect, func(ctx context.Context, config *oauth2.Config) (*oauth2.Token, error) {
		return config.Exchange(ctx, code, oauth2.VerifierOption(verifier))
	})
	if err == nil && person.Nonce != nonceOf(verifier) {
		return Session{}, refusal.Forbidden.Errorf("the issuer's token is from another sign-in: sign in again")
	}
	return session, err
}

// Renew trades a Session's RefreshToken for the next Session.
func (i *Issuer) Renew(ctx context.Context, s *access.Issuer, refreshToken string) (Session, error) {
	session, _, err := i.obtain(ctx, s, "", func(ctx context.Context, config *oauth2.Config) (*oauth2.Token, error) {
		return config.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	})
	return session, err
}

func (i *Issuer) obtain(ctx context.Context, s *access.Issuer, redirect string, trade func(context.Context, *oauth2.Config) (*oauth2.Token, error)) (Session, access.Person, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	select {
	case i.signIns <- struct{}{}:
		defer func() { <-i.signIns }()
	case <-ctx.Done():
		return Session{}, access.Person{}, refusal.Unavailable.Errorf("too many sign-ins are waiting for the issuer: try again")
	}
	config, err := i.config(ctx, s, redirect)
	if err != nil {
		return Session{}, access.Person{}, err
	}
	granted, err := trade(oidc.ClientContext(ctx, outgoing.Client(transport, requestTimeout)), config)
	if err != nil {
		return Session{}, access.Person{}, classify(err)
	}
	token, _ := granted.Extra("id_token").(string)
	person, err := i.Keys().Verify(s, token)
	if errors.Is(err, ErrUnknownKey) {
		if err := i.Refresh(ctx); err != nil {
			return Session{}, access.Person{}, err
		}
		person, err = i.Keys().Verify(s, token)
	}
	if err != nil {
		return Session{}, access.Person{}, refusal.Forbidden.Errorf("the issuer gave no ID token that Pail accepts: %s", err)
	}
	return Session{token, int64(time.Until(person.Expires).Seconds()), granted.RefreshToken}, person, nil
}

// classify tells an issuer that says no from one that fails.
func classify(err error) error {
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		if status := refused.Response.StatusCode; status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
			return refusal.Forbidden.Errorf("the issuer has refused the sign-in: %.300s", err)
		}
	}
	return refusal.Unavailable.Errorf("this node cannot reach the issuer: %.300s", err)
}
