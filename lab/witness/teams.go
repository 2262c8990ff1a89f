package main

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// A team sees a part of the tenant keep: two books in three, and of their rows that have the label w only those of half the writes.
// It reads with a narrowed credential, as a person whose two groups have one selector each, or through a gateway's header.
var teamSelectors = []string{`{b=~".*[0124578]", w=~"|.*[0-4]"}`, `{service_name=~"b.*[0124578]", w!~".*[5-9]"}`}

// hiddenFromTeam has a bit for each write whose rows the team may not see, in a read of some kind.
func hiddenFromTeam(b *Book, kind string) (hidden int64) {
	lacksW := strings.Contains("promql-range promql-hot promql-raw remote-read export-metrics", kind)
	for i := range pages {
		if strings.Contains("369", fmt.Sprint(b.Name%10)) || i%10 >= 5 && !lacksW {
			hidden |= 1 << i
		}
	}
	return hidden
}

// asTeam returns the headers that narrow a read in some way.
func asTeam(how string) []string {
	switch {
	case lying("wide"):
		return nil
	case how == "credential":
		return []string{"Authorization", bearer("team")}
	case how == "credential and a wider header":
		return []string{"Authorization", bearer("team"), "X-Prom-Label-Policy", "keep:%7B%7D"}
	case how == "person":
		return []string{"Authorization", person(time.Hour, "team0", "team1", "unknown")}
	}
	var entries []string
	for _, selector := range teamSelectors {
		entries = append(entries, "keep:"+url.PathEscape(selector))
	}
	return []string{"X-Prom-Label-Policy", strings.Join(entries, ",")}
}

var (
	issuerKey = sync.OnceValue(func() *rsa.PrivateKey {
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		must("", err)
		return key
	})
	unpadded = base64.RawURLEncoding.EncodeToString
)

func issuerURL() string { return "http://" + address(len(addresses)-1) }

// person signs in at the witness's own issuer.
func person(lasts time.Duration, groups ...string) string {
	head, _ := json.Marshal(m{"alg": "RS256", "kid": "only", "typ": "JWT"})
	claims, _ := json.Marshal(m{"iss": issuerURL(), "aud": "pail", "sub": "someone", "groups": groups, "iat": began.Add(-time.Hour).Unix(), "exp": time.Now().Add(lasts).Unix()})
	signed := unpadded(head) + "." + unpadded(claims)
	digest := sha256.Sum256([]byte(signed))
	signature, err := rsa.SignPKCS1v15(nil, issuerKey(), crypto.SHA256, digest[:])
	must("", err)
	return "Bearer " + signed + "." + unpadded(signature)
}

// addTeam starts the issuer, and returns once every node must obey the team's credential and groups.
func addTeam() {
	l := listen(address(len(addresses) - 1))
	go func() {
		_ = http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := m{"issuer": issuerURL(), "jwks_uri": issuerURL() + "/keys", "authorization_endpoint": issuerURL() + "/auth", "token_endpoint": issuerURL() + "/token", "id_token_signing_alg_values_supported": []string{"RS256"}}
			if r.URL.Path == "/keys" {
				page = m{"keys": []m{{"kty": "RSA", "kid": "only", "alg": "RS256", "use": "sig", "e": "AQAB", "n": unpadded(issuerKey().N.Bytes())}}}
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(page)
		}))
	}()
	must("", addCredential("team", "keep", "--rights", "read", "--match", teamSelectors[0], "--match", teamSelectors[1]))
	must(pail("access", "issuer", "set", issuerURL(), "--client-id", "pail"))
	for i, selector := range teamSelectors {
		must(pail("access", "group", "add", fmt.Sprint("team", i), "--tenant", "keep", "--rights", "read", "--match", selector))
	}
}

// probeTeam asks for what the team, a stranger and a person whose token has expired may not have.
func probeTeam(d dice) {
	refuse := func(promise string, want int, path, who, authorization string) {
		if lying("wide") {
			authorization = bearer("keep")
		}
		if e, _, _ := call(anyNode(d), 5*time.Second, "GET", path, nil, "X-Scope-OrgID", "keep", "Authorization", authorization); e.Status != 0 && !e.refused() {
			hold(promise, e.Status == want, "%s asked for %s and got %+v, not %d", who, path, e, want)
		}
	}
	refuse("P375", 403, pick(d, "/api/v1/rules", "/api/v1/alerts", "/api/v1/usage", "/api/v1/deletions"), "the team", pick(d, bearer("team"), person(time.Hour, "team0")))
	refuse("P377", 403, "/api/v1/labels", "a person of no known group", person(time.Hour, "unknown"))
	refuse("P377", 401, "/api/v1/labels", "a person whose token has expired", person(-10*time.Minute, "team0"))
}

// probeExpiry wants a credential to work until it expires, and at no node afterwards, whatever has failed.
func probeExpiry(ctx context.Context, d dice) {
	const lasts = 30 * time.Second
	name, asked := fmt.Sprint("guest", d.Uint32()), now()
	if addCredential(name, probeTenant, "--rights", "read", "--expires", map[bool]string{true: "1h", false: lasts.String()}[lying("immortal")]) != nil {
		return
	}
	earliest, latest := asked+lasts.Milliseconds()-1000, now()+lasts.Milliseconds()+1000
	for now() < latest+10_000 && sleep(ctx, 500*time.Millisecond) {
		e, _, _ := call(anyNode(d), 5*time.Second, "GET", "/api/v1/labels", nil, "X-Scope-OrgID", probeTenant, "Authorization", bearer(name))
		if e.Status != 0 && !e.refused() && !aboutDamage(e) && (e.Done < earliest || e.Sent > latest) {
			hold("P378", e.Status == map[bool]int{true: 200, false: 401}[e.Done < earliest], "a credential that was added %d ms before, for %v, got %+v", e.Sent-asked, lasts, e)
		}
	}
}
