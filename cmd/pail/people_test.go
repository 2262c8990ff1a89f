package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"pail/client"
	"pail/internal/issuer"
	"pail/internal/issuer/issuertest"
)

// withIssuer gives the site an issuer, whose group sre manages the tenant acme.
func (s *site) withIssuer() *issuertest.Issuer {
	i := issuertest.Start(s)
	s.pail("access", "issuer", "set", i.URL, "--client-id", issuertest.ClientID)
	s.pail("access", "group", "add", "sre", "--tenant", "acme", "--rights", "manage")
	return i
}

func (s *site) exportOverGRPC(node, token string) codes.Code {
	conn, err := grpc.NewClient(strings.TrimPrefix(node, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(s, err)
	defer func() { _ = conn.Close() }()
	request := plogotlp.NewExportRequest()
	require.NoError(s, request.UnmarshalJSON([]byte(s.logs("by gRPC"))))
	_, err = plogotlp.NewGRPCClient(conn).Export(metadata.AppendToOutgoingContext(s.Context(), "authorization", "Bearer "+token), request)
	return status.Code(err)
}

func TestPeopleUseTheAPIWithTheRightsOfTheirGroups(t *testing.T) {
	s := newSite(t)
	i := s.withIssuer()
	s.pail("access", "group", "add", "Shop Team", "--tenant", "acme", "--rights", "read", "--match", ofShop)
	s.pail("access", "group", "add", "/web", "--tenant", "acme", "--rights", "read", "--match", `{service_name="web"}`)
	s.pail("access", "group", "add", "/web", "--tenant", "lab", "--rights", "manage")
	static := s.credential("agent", "acme", "read")
	assert.Regexp(t, `(?s)Tokens of `+i.URL+`.*Shop Team +acme +read +\{service_name="shop"\}`, s.pail("access"))
	node := s.serve()
	in := func(groups ...string) string { return i.Token(issuertest.Claims{"groups": groups}) }
	tokens := strings.Join(s.writeAll(node, "apple", bearer(in("sre"))...), ",")
	lines := func(token string) reply {
		return s.send(node+reads[3], "", bearer(token, "X-Commit-Token", tokens, "X-Scope-OrgID", "acme")...)
	}
	assert.Contains(t, lines(in("Shop Team")).body, "apple")
	assert.Contains(t, lines(in("Shop Team", "/web")).body, "apple")
	assert.Equal(t, http.StatusOK, lines(in("/web")).status)
	assert.NotContains(t, lines(in("/web")).body, "apple")
	assert.Equal(t, http.StatusForbidden, lines(in("strangers")).status)
	assert.Equal(t, http.StatusForbidden, s.send(node+"/api/v1/deletions", "", bearer(in("/web"), "X-Scope-OrgID", "acme")...).status)
	assert.Equal(t, http.StatusOK, s.send(node+"/api/v1/deletions", "", bearer(in("/web"))...).status, "of lab")
	assert.Contains(t, s.send(node+"/api/v1/whoami", "", bearer(in("/web"))...).body, `"match":{"acme":["{service_name=\"web\"}"]}`)
	assert.Equal(t, codes.OK, s.exportOverGRPC(node, in("sre")))
	assert.Equal(t, codes.PermissionDenied, s.exportOverGRPC(node, in("Shop Team")))
	assert.Equal(t, codes.Unauthenticated, s.exportOverGRPC(node, i.Token(issuertest.Claims{"aud": "other"})))

	known := in("sre")
	i.Fail(issuertest.Down)
	i.Rotate(true)
	assert.Equal(t, http.StatusServiceUnavailable, lines(in("sre")).status)
	assert.Equal(t, codes.Unavailable, s.exportOverGRPC(node, in("sre")))
	assert.Contains(t, lines(known).body, "apple")
	assert.Contains(t, lines(static).body, "apple")
	assert.Equal(t, http.StatusOK, s.send(node+"/ready", "").status)
	i.Fail(nil)
	assert.Equal(t, codes.OK, s.exportOverGRPC(node, in("sre")), "the first request with a new key")

	s.pail("access", "issuer", "remove")
	assert.Equal(t, http.StatusUnauthorized, lines(known).status)
	assert.NotContains(t, s.pail("access"), "Shop Team")
}

func TestAWrongIssuerGroupOrDurationChangesNothing(t *testing.T) {
	s := newSite(t)
	i := s.withIssuer()
	set := s.command(t.Context(), "access", "issuer", "set", i.URL, "--client-id", "pail", "--stdin")
	set.Stdin = strings.NewReader("hush-hush\n")
	printed, err := set.Output()
	require.NoError(t, err)
	before := s.pail("access", "--json")
	assert.NotContains(t, string(printed)+before, "hush")
	setTo := func(url string) []string { return []string{"access", "issuer", "set", url, "--client-id", "pail"} }
	expiring := func(in string) []string { return []string{"access", "add", "a", "--rights", "read", "--expires=" + in} }
	for want, args := range map[string][]string{
		"must be a URL that begins with https": setTo("login.example.com"),
		"404 Not Found":                        setTo(i.URL + "/realm"),
		"did not match":                        setTo(i.URL + "/"),
		`--expires is "soon"`:                  expiring("soon"),
		`--expires is "0"`:                     expiring("0"),
		`--expires is "-1h"`:                   expiring("-1h"),
		`--expires is ""`:                      expiring(""),
		"no group called web":                  {"access", "group", "remove", "web"},
		"selector":                             {"access", "group", "add", "web", "--rights", "read", "--match", "{team="},
	} {
		assert.Contains(t, s.refused(args...), want)
	}
	assert.Equal(t, before, s.pail("access", "--json"))
}

func TestALiveTailEndsWhenItsCredentialOrTokenExpires(t *testing.T) {
	s := newSite(t)
	i := s.withIssuer()
	node := s.serve()
	s.writeAll(node, "apple", bearer(i.Token(nil))...)
	// The command waits 12 s of this.
	guest := s.pail("access", "add", "guest", "--tenant", "acme", "--rights", "read", "--expires", "20s")
	for _, secret := range []func() string{
		func() string { return guest },
		func() string { return i.Token(issuertest.Claims{"exp": time.Now().Unix() + 6}) },
	} {
		secret, seen := secret(), 0
		tailer, err := client.New(client.Config{URLs: []string{node}, Secret: secret, Strong: true})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err = tailer.Follow(ctx, ofShop, s.epoch, 1, func(client.Line) error { seen++; return nil })
		cancel()
		assert.Equal(t, 1, seen)
		assert.Regexp(t, "the node ended the tail: .*expired", err)
		assert.Equal(t, http.StatusUnauthorized, s.send(node+reads[0], "", bearer(secret)...).status)
	}
	assert.Contains(t, s.pail("access"), "(expired)")
}

func TestAnyNodeTakesAnyStepOfASignIn(t *testing.T) {
	s := newSite(t)
	i := s.withIssuer()
	nodes := []string{s.serve(), s.serve()}
	const page = "https://pail.example.com/"
	step := func(node string, form url.Values, into any) int {
		got := s.send(node+"/api/v1/signin", form.Encode(), "Content-Type", "application/x-www-form-urlencoded")
		if got.status == http.StatusOK {
			require.NoError(t, json.Unmarshal([]byte(got.body), into))
		}
		return got.status
	}
	visit := func(alter func(string) string) url.Values {
		var departure issuer.Departure
		require.Equal(t, http.StatusOK, step(nodes[0], url.Values{"redirect_uri": {page}}, &departure))
		request, err := http.NewRequest(http.MethodGet, alter(departure.URL), nil)
		require.NoError(t, err)
		redirect, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, redirect.Body.Close())
		back, err := redirect.Location()
		require.NoError(t, err)
		assert.Equal(t, departure.State, back.Query().Get("state"))
		return url.Values{"redirect_uri": {page}, "code": back.Query()["code"], "verifier": {departure.Verifier}}
	}
	var first, next issuer.Session
	form := visit(strings.Clone)
	i.Rotate(true)
	require.Equal(t, http.StatusOK, step(nodes[1], form, &first))
	assert.InDelta(t, 3600, first.Seconds, 60)
	assert.Equal(t, http.StatusForbidden, step(nodes[1], form, nil), "a code is good once")
	form = visit(strings.Clone)
	form.Set("verifier", "another")
	assert.Equal(t, http.StatusForbidden, step(nodes[1], form, nil))
	assert.Equal(t, http.StatusForbidden, step(nodes[1], visit(func(u string) string { return strings.Replace(u, "nonce=", "nonce=x", 1) }), nil))

	renewal := url.Values{"refresh_token": {first.RefreshToken}}
	i.Fail(issuertest.Down)
	assert.Equal(t, http.StatusServiceUnavailable, step(nodes[0], renewal, nil))
	i.Fail(nil)
	require.Equal(t, http.StatusOK, step(nodes[0], renewal, &next))
	assert.Contains(t, s.send(nodes[1]+"/api/v1/whoami", "", bearer(next.Token)...).body, `"name":"ada@example.com"`)
}
