// Package issuertest is an OpenID Connect issuer for tests. It signs in whoever asks, as one person.
package issuertest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

// ClientID is the audience of its tokens, unless they are given another.
const ClientID = "pail"

// Claims are those of a token.
type Claims = map[string]any

// Issuer is a running one.
type Issuer struct {
	URL string
	t   testing.TB

	mu       sync.Mutex
	key      *rsa.PrivateKey
	server   oidctest.Server
	trouble  http.HandlerFunc
	requests int
	codes    map[string]url.Values // what each sign-in asked for
}

// Start runs an issuer until the test ends.
func Start(t testing.TB) *Issuer {
	i := &Issuer{t: t, codes: map[string]url.Values{}}
	running := httptest.NewServer(i)
	t.Cleanup(func() {
		running.CloseClientConnections()
		running.Close()
	})
	i.URL = running.URL
	i.server.SetIssuer(i.URL)
	i.Rotate(false)
	return i
}

// Rotate signs with a new key from now on, and withdraws the earlier ones unless they are kept.
func (i *Issuer) Rotate(keep bool) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(i.t, err)
	i.mu.Lock()
	defer i.mu.Unlock()
	if !keep {
		i.server.PublicKeys = nil
	}
	i.key = key
	i.server.PublicKeys = append(i.server.PublicKeys, oidctest.PublicKey{PublicKey: key.Public(), KeyID: rand.Text(), Algorithm: oidc.RS256})
}

// Down answers as a balancer without servers would.
func Down(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

// Silent never answers.
func Silent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// Garbled answers as a proxy's page of maintenance would.
func Garbled(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("<html>")) }

// Fail has trouble answer every request, or with nil ends that.
func (i *Issuer) Fail(trouble http.HandlerFunc) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.trouble = trouble
}

// Requests counts those that it has had.
func (i *Issuer) Requests() int {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.requests
}

// Token returns one that lasts an hour, of ada@example.com in the group sre, except where changes say otherwise.
func (i *Issuer) Token(changes Claims) string {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.token(changes)
}

func (i *Issuer) token(changes Claims) string {
	claims := Claims{"iss": i.URL, "aud": ClientID, "sub": "1815", "email": "ada@example.com", "groups": []string{"sre"}, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	encoded, _ := json.Marshal(claims) // tests give only what marshals
	return oidctest.SignIDToken(i.key, i.server.PublicKeys[len(i.server.PublicKeys)-1].KeyID, oidc.RS256, string(encoded))
}

func (i *Issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	i.mu.Lock()
	i.requests++
	if trouble := i.trouble; trouble != nil {
		i.mu.Unlock()
		trouble(w, r)
		return
	}
	defer i.mu.Unlock()
	switch r.URL.Path {
	case "/.well-known/openid-configuration":
		reply(w, http.StatusOK, Claims{"issuer": i.URL, "jwks_uri": i.URL + "/keys", "authorization_endpoint": i.URL + "/auth", "token_endpoint": i.URL + "/token"})
	case "/auth":
		code, asked := rand.Text(), r.URL.Query()
		i.codes[code] = asked
		http.Redirect(w, r, asked.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": asked["state"]}.Encode(), http.StatusFound)
	case "/token":
		i.trade(w, r)
	default:
		i.server.ServeHTTP(w, r)
	}
}

// trade takes each code and refresh token once.
func (i *Issuer) trade(w http.ResponseWriter, r *http.Request) {
	code := r.FormValue("code") + r.FormValue("refresh_token")
	asked, known := i.codes[code]
	delete(i.codes, code)
	proven := asked == nil || asked.Get("redirect_uri") == r.FormValue("redirect_uri") && asked.Get("code_challenge") == oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier"))
	if !known || !proven {
		reply(w, http.StatusBadRequest, Claims{"error": "invalid_grant"})
		return
	}
	refresh := rand.Text()
	i.codes[refresh] = nil
	reply(w, http.StatusOK, Claims{"access_token": "opaque", "token_type": "Bearer", "refresh_token": refresh, "id_token": i.token(Claims{"nonce": asked.Get("nonce")})})
}

func reply(w http.ResponseWriter, status int, body Claims) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the client may have gone
}
