package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"

	"pail/internal/access"
	"pail/internal/base/outgoing"
	"pail/internal/base/refusal"
)

const maxKeySetBytes = 1 << 20

// ErrUnknownKey means that none of some Keys has signed a token. The issuer may have a newer one.
var ErrUnknownKey = refusal.Unavailable.Errorf("the token is not signed by a key that this node knows")

// algorithms are those with a public key. So neither an unsigned token counts, nor one that anybody could sign.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

// Keys are what an issuer published at one time. They never change.
//
// The library's own cache is not used. It keeps a withdrawn key until a token names an unknown one, asks the issuer
// again for every bad signature, and does not tell a bad signature from an issuer that is down.
type Keys struct {
	set      oidc.StaticKeySet
	endpoint oauth2.Endpoint
}

// Fetch asks an issuer for its keys.
func Fetch(ctx context.Context, url string) (*Keys, error) {
	client := outgoing.Client(transport, requestTimeout)
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), url)
	if err != nil {
		return nil, fmt.Errorf("read the OpenID configuration of %s: %.300s", url, err)
	}
	var published struct {
		KeysURL string `json:"jwks_uri"`
	}
	if err := provider.Claims(&published); err != nil {
		return nil, fmt.Errorf("read the OpenID configuration of %s: %w", url, err)
	}
	if err := access.CheckURL("the issuer's jwks_uri", published.KeysURL); err != nil {
		return nil, err
	}
	keys := &Keys{endpoint: provider.Endpoint()}
	if err := keys.download(ctx, client, published.KeysURL); err != nil {
		return nil, fmt.Errorf("read the keys at %s: %w", published.KeysURL, err)
	}
	return keys, nil
}

func (k *Keys) download(ctx context.Context, client *http.Client, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Cache-Control", "no-cache")
	reply, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = reply.Body.Close() }()
	if reply.StatusCode != http.StatusOK {
		return errors.New(reply.Status)
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(reply.Body, maxKeySetBytes)).Decode(&set); err != nil {
		return err
	}
	for _, encoded := range set.Keys {
		var key jose.JSONWebKey // RFC 7517 has a reader pass over the keys that it does not understand
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			k.set.PublicKeys = append(k.set.PublicKeys, key.Key)
		}
	}
	if len(k.set.PublicKeys) == 0 {
		return errors.New("there is no public key for signatures")
	}
	return nil
}

// signatureCheck notes that a signature has failed, which the library's error does not keep.
type signatureCheck struct {
	oidc.KeySet
	failed bool
}

func (c *signatureCheck) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	payload, err := c.KeySet.VerifySignature(ctx, token)
	c.failed = err != nil
	return payload, err
}

// Verify checks a token's signature, issuer, audience and times.
func (k *Keys) Verify(s *access.Issuer, token string) (access.Person, error) {
	signature := &signatureCheck{KeySet: &k.set}
	verifier := oidc.NewVerifier(s.URL, signature, &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: algorithms})
	verified, err := verifier.Verify(context.Background(), token) // it does not wait
	if signature.failed {
		return access.Person{}, ErrUnknownKey
	}
	var person access.Person
	if err == nil {
		person, err = personOf(s, verified)
	}
	if err != nil {
		return access.Person{}, refusal.Unauthenticated.Errorf("the token is not valid: %.300s", err)
	}
	return person, nil
}

func personOf(s *access.Issuer, token *oidc.IDToken) (access.Person, error) {
	if !slices.ContainsFunc(token.Audience, func(a string) bool { return a == s.ClientID || slices.Contains(s.Audiences, a) }) {
		return access.Person{}, fmt.Errorf("its audience is %q, and not %q", token.Audience, s.ClientID)
	}
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return access.Person{}, err
	}
	email, _ := claims["email"].(string)
	user, _ := claims["preferred_username"].(string)
	person := access.Person{Subject: token.Subject, Name: cmp.Or(email, user, token.Subject), Expires: token.Expiry, Nonce: token.Nonce}
	if person.Subject == "" {
		return access.Person{}, errors.New("it names no subject")
	}
	groups, isList := claims[s.GroupsClaim].([]any)
	if !isList {
		groups = []any{claims[s.GroupsClaim]}
	}
	for _, group := range groups {
		if name, ok := group.(string); ok {
			person.Groups = append(person.Groups, name)
		}
	}
	return person, nil
}
