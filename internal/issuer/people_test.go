package issuer

import (
	"encoding/base64"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/issuer/issuertest"
	"pail/internal/store/bucket"
)

const secret = "pail_0123456789abcdefghij"

func newClient(t testing.TB) *bucket.Client {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	t.Cleanup(client.Close)
	return client
}

func open(t testing.TB, client *bucket.Client) *People {
	quiet := slog.New(slog.DiscardHandler)
	guard, err := access.Open(t.Context(), client, false, quiet)
	require.NoError(t, err)
	return Attach(t.Context(), guard, quiet)
}

func change(t testing.TB, client *bucket.Client, f func(*access.Policy) error) {
	_, err := access.Change(t.Context(), client, f)
	require.NoError(t, err)
}

func stored(t *testing.T, client *bucket.Client) []byte {
	object, err := client.Get(t.Context(), access.Key, bucket.GetOptions{})
	require.NoError(t, err)
	return object.Data
}

func putBack(t *testing.T, client *bucket.Client, old []byte) {
	_, err := client.Put(t.Context(), access.Key, old, bucket.Condition{})
	require.NoError(t, err)
}

func settingsAt(url string) access.Issuer {
	return access.Issuer{URL: url, ClientID: issuertest.ClientID, Audiences: []string{"grafana"}, GroupsClaim: "groups"}
}

func group(name, tenants string, rights access.Rights, match ...string) access.Credential {
	g := access.NewCredential(name, tenants, rights)
	g.Match = match
	return g
}

// guardWithPeople has the credential agent, and the group sre if no others are given.
func guardWithPeople(t testing.TB, groups ...access.Credential) (*People, *issuertest.Issuer, *bucket.Client) {
	client := newClient(t)
	g := open(t, client)
	i := issuertest.Start(t)
	if len(groups) == 0 {
		groups = append(groups, group("sre", "acme", access.Manage))
	}
	change(t, client, func(p *access.Policy) error {
		require.NoError(t, p.Add("agent", "acme", access.Write, secret))
		p.SetIssuer(settingsAt(i.URL))
		for _, g := range groups {
			require.NoError(t, p.AddGroup(g))
		}
		return nil
	})
	require.NoError(t, g.guard.Refresh(t.Context()))
	return g, i, client
}

func outcome(t testing.TB, g *People, token string) string {
	_, err := g.Identify(t.Context(), "Bearer "+token)
	if err == nil {
		return "in"
	}
	return map[refusal.Class]string{refusal.Unauthenticated: "401", refusal.Forbidden: "403", refusal.Unavailable: "503"}[refusal.Of(err)] + " " + err.Error()
}

func TestOnlyTheIssuersOwnTokensForPailCount(t *testing.T) {
	t.Parallel()
	g, i, _ := guardWithPeople(t)
	parts := strings.Split(i.Token(nil), ".")
	other := strings.Split(i.Token(issuertest.Claims{"email": "eve@example.com"}), ".")
	claims, err := base64.RawURLEncoding.DecodeString(parts[1])
	require.NoError(t, err)
	for name, c := range map[string]struct{ token, want string }{
		"plain":            {i.Token(nil), "^in"},
		"second audience":  {i.Token(issuertest.Claims{"aud": []string{"other", "grafana"}}), "^in"},
		"one group":        {i.Token(issuertest.Claims{"groups": "sre"}), "^in"},
		"wrong audience":   {i.Token(issuertest.Claims{"aud": "other"}), `^401.*audience is \["other"\]`},
		"no audience":      {i.Token(issuertest.Claims{"aud": nil}), "^401.*audience"},
		"wrong issuer":     {i.Token(issuertest.Claims{"iss": "https://other.example.com"}), "^401.*different provider"},
		"expired":          {i.Token(issuertest.Claims{"exp": time.Now().Unix() - 1}), "^401.*expired"},
		"endless":          {i.Token(issuertest.Claims{"exp": nil}), "^401.*expired"},
		"early":            {i.Token(issuertest.Claims{"nbf": time.Now().Unix() + 900}), "^401.*not before"},
		"nobody's":         {i.Token(issuertest.Claims{"sub": nil}), "^401.*no subject"},
		"unknown group":    {i.Token(issuertest.Claims{"groups": []any{"SRE", 7}}), `^403.*ada@example.com.*"groups" has "SRE"`},
		"no groups":        {i.Token(issuertest.Claims{"groups": nil}), "^403.*no group"},
		"unsigned":         {base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", "^401.*algorithm"},
		"shared secret":    {oidctest.SignIDToken([]byte(strings.Repeat("k", 32)), "k", "HS256", string(claims)), "^401.*algorithm"},
		"altered":          {parts[0] + "." + other[1] + "." + parts[2], "^401.*none of the issuer's keys"},
		"another's key":    {issuertest.Start(t).Token(issuertest.Claims{"iss": i.URL}), "^401.*none of the issuer's keys"},
		"not a JWT at all": {"a.b.c", "^401.*malformed"},
	} {
		assert.Regexp(t, c.want, outcome(t, g, c.token), name)
	}
	assert.Equal(t, "in", outcome(t, g, secret))
}

func TestAPersonHasEachGroupsRightsOnlyInItsTenants(t *testing.T) {
	const web, db = `{team="web"}`, `{team="db"}`
	g, i, _ := guardWithPeople(t,
		group("web", "shop|billing", access.Read, web), group("db", "shop|billing", access.Read, db), group("sre", "billing", access.Manage),
		group("sre", "lab", access.Read|access.Write, db), group("senders", "shop", access.Write), group("others", "secret", access.Admin))
	person, err := g.Identify(t.Context(), "Bearer "+i.Token(issuertest.Claims{"groups": []string{"web", "db", "sre", "senders"}}))
	require.NoError(t, err)
	assert.Equal(t, []string{"ada@example.com", "1815"}, []string{person.Name, person.Subject})
	for need, tenants := range map[access.Rights]string{access.Read: "billing|lab|shop", access.Write: "billing|lab|shop", access.Rules: "billing", access.Manage: "billing"} {
		assert.Equal(t, []string{tenants}, person.For(need).Header, need)
		assert.True(t, person.For(need).Rights.Allow(need))
	}
	assert.False(t, person.For(access.Manage).Covers("shop"))
	assert.False(t, person.For(access.Manage).IsNarrowed())
	assert.False(t, person.For(access.Monitor).Rights.Allow(access.Monitor))
	reader := person.For(access.Read)
	assert.True(t, reader.IsNarrowed())
	assert.Equal(t, []string{web, db}, reader.MatchIn("shop"), "a group that only writes widens nothing")
	assert.Equal(t, []string{db}, reader.MatchIn("lab"))
	assert.Empty(t, reader.MatchIn("billing"))
}

func TestKnownKeysGoOnWhileTheIssuerFails(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]http.HandlerFunc{"down": issuertest.Down, "silent": issuertest.Silent, "garbled": issuertest.Garbled} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, i, client := guardWithPeople(t)
			require.Equal(t, "in", outcome(t, g, i.Token(nil)))
			i.Fail(trouble)
			unseen, stale := i.Token(issuertest.Claims{"sub": "2"}), i.Token(issuertest.Claims{"exp": 1})
			i.Rotate(true)
			assert.Regexp(t, "^503.*issuer's keys", outcome(t, g, i.Token(nil)))
			change(t, client, func(p *access.Policy) error { p.SetLimits("acme", access.Limits{Series: 1}); return nil })
			require.NoError(t, g.guard.Refresh(t.Context()))
			assert.Equal(t, "in", outcome(t, g, unseen), "also under a new policy")
			assert.Equal(t, "in", outcome(t, g, secret))
			assert.Regexp(t, "^401", outcome(t, g, stale))

			started := open(t, client)
			assert.Equal(t, "in", outcome(t, started, secret))
			assert.Regexp(t, "^503", outcome(t, started, unseen))
			i.Fail(nil)
			assert.Eventually(t, func() bool { return outcome(t, g, i.Token(nil)) == "in" }, time.Minute, time.Millisecond)
		})
	}
}

func TestANewKeyCountsAtOnceAndAWithdrawnOneAfterTheNextFetch(t *testing.T) {
	t.Parallel()
	g, i, _ := guardWithPeople(t)
	first := i.Token(nil)
	require.Equal(t, "in", outcome(t, g, first))
	i.Rotate(true)
	second := i.Token(nil)
	assert.Equal(t, "in", outcome(t, g, second))
	assert.Equal(t, "in", outcome(t, g, first))
	i.Rotate(false)
	go g.Run(t.Context())
	assert.Eventually(t, func() bool { return strings.HasPrefix(outcome(t, g, first), "401") }, time.Minute, time.Millisecond)
	assert.Regexp(t, "^401", outcome(t, g, second))
	assert.Equal(t, "in", outcome(t, g, i.Token(nil)))
}

func TestBadSignaturesDoNotFloodTheIssuer(t *testing.T) {
	t.Parallel()
	g, i, _ := guardWithPeople(t)
	bad, began := issuertest.Start(t).Token(nil), time.Now()
	var clients sync.WaitGroup
	for range 200 {
		clients.Go(func() { assert.NotEqual(t, "in", outcome(t, g, bad)) })
	}
	clients.Wait()
	assert.LessOrEqual(t, i.Requests(), 2*(1+int(time.Since(began).Seconds())))
}

func TestARememberedTokenFollowsThePolicyAndTheClock(t *testing.T) {
	g, i, client := guardWithPeople(t)
	token := i.Token(nil)
	require.Equal(t, "in", outcome(t, g, token))
	header := "Bearer " + token
	assert.Zero(t, testing.AllocsPerRun(10, func() { _, _ = g.guard.Identify(header) }))

	ends := time.Now().Add(2 * time.Second).Truncate(time.Second)
	brief := i.Token(issuertest.Claims{"exp": ends.Unix()})
	if got := outcome(t, g, brief); time.Now().Before(ends) {
		assert.Equal(t, "in", got)
	}
	time.Sleep(time.Until(ends))
	assert.Regexp(t, "^401.*expired", outcome(t, g, brief))

	change(t, client, func(p *access.Policy) error { p.RemoveGroup("sre"); return nil })
	require.NoError(t, g.guard.Refresh(t.Context()))
	assert.Regexp(t, "^403", outcome(t, g, token))
}

func TestACredentialExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		guest := access.NewCredential("guest", "acme", access.Read)
		guest.Expires = time.Now().Add(time.Hour)
		change(t, client, func(p *access.Policy) error { return p.AddCredential(guest, secret) })
		old := stored(t, client)
		g := open(t, client)
		go g.guard.Run(t.Context())
		time.Sleep(time.Hour - time.Millisecond)
		assert.Equal(t, "in", outcome(t, g, secret))
		time.Sleep(time.Millisecond)
		assert.Equal(t, "401 the credential of guest expired at 2000-01-01T01:00:00Z", outcome(t, g, secret))
		putBack(t, client, old)
		time.Sleep(access.Lease)
		assert.Regexp(t, "^401", outcome(t, g, secret))
	})
}

func TestAnOldCopyBringsBackNoGroupOrIssuerOrLongerLife(t *testing.T) {
	g, i, client := guardWithPeople(t, group("sre", "acme", access.Admin), group("web", "acme", access.Read), group("db", "acme", access.Read))
	old := stored(t, client)
	change(t, client, func(p *access.Policy) error {
		p.RemoveGroup("sre")
		p.RemoveGroup("web")
		p.Credentials[0].Expires = time.Now().Add(time.Hour)
		return p.AddGroup(group("web", "acme", access.Read, `{team="web"}`))
	})
	putBack(t, client, old)
	require.NoError(t, g.guard.Refresh(t.Context()))
	for name, want := range map[string]string{"sre": "^403", "web": "^403", "db": "^in"} {
		assert.Regexp(t, want, outcome(t, g, i.Token(issuertest.Claims{"groups": name})), name)
	}
	assert.Regexp(t, "^401", outcome(t, g, secret))
	change(t, client, func(p *access.Policy) error { return p.AddGroup(group("sre", "acme", access.Admin)) })
	require.NoError(t, g.guard.Refresh(t.Context()))
	assert.Equal(t, "in", outcome(t, g, i.Token(nil)), "once it is added again")

	old = stored(t, client)
	change(t, client, func(p *access.Policy) error { p.SetIssuer(settingsAt("https://next.example.com")); return nil })
	putBack(t, client, old)
	require.NoError(t, g.guard.Refresh(t.Context()))
	assert.Regexp(t, "^401", outcome(t, g, i.Token(nil)))
	p, err := access.Load(t.Context(), client)
	require.NoError(t, err)
	assert.Nil(t, p.Issuer)
}

func TestARestoreKeepsTheIssuerAndGroupsOnlyWithTheCredentials(t *testing.T) {
	_, _, client := guardWithPeople(t)
	source, err := access.Load(t.Context(), client)
	require.NoError(t, err)
	exported, err := access.Export(t.Context(), client)
	require.NoError(t, err)
	kept, err := access.Import(t.Context(), newClient(t), exported, true)
	require.NoError(t, err)
	assert.Equal(t, source.Issuer, kept.Issuer)
	assert.Equal(t, source.Groups, kept.Groups)
	shut, err := access.Import(t.Context(), newClient(t), exported, false)
	require.NoError(t, err)
	assert.True(t, shut.Authentication)
	assert.False(t, shut.LetsIn())
}

func TestBadGroupsAndIssuersAreRefused(t *testing.T) {
	_, _, client := guardWithPeople(t)
	before := stored(t, client)
	for want, f := range map[string]func(*access.Policy) error{
		"remove it first": func(p *access.Policy) error { return p.AddGroup(group("sre", "acme|other", access.Read)) },
		"name must":       func(p *access.Policy) error { return p.AddGroup(group("a\nb", "acme", access.Read)) },
		"a tenant must":   func(p *access.Policy) error { return p.AddGroup(group("web", "a b", access.Read)) },
		"narrows only":    func(p *access.Policy) error { return p.AddGroup(group("web", "acme", access.Manage, `{a="b"}`)) },
		"has no issuer":   func(p *access.Policy) error { p.Issuer = nil; return p.AddGroup(group("web", "acme", access.Read)) },
		"https://":        func(p *access.Policy) error { p.SetIssuer(settingsAt("http://login.example.com")); return nil },
		"client id":       func(p *access.Policy) error { p.Issuer.ClientID = ""; return nil },
	} {
		_, err := access.Change(t.Context(), client, f)
		assert.ErrorContains(t, err, want)
	}
	assert.Equal(t, before, stored(t, client))
}

func FuzzToken(f *testing.F) {
	g, i, _ := guardWithPeople(f)
	token := i.Token(nil)
	require.Equal(f, "in", outcome(f, g, token))
	f.Add(token)
	f.Add("e30.e30.")
	f.Fuzz(func(t *testing.T, sent string) {
		if caller, err := g.guard.Identify("Bearer " + sent); err == nil && sent != secret {
			assert.Equal(t, "ada@example.com", caller.Name)
		}
	})
}

func BenchmarkToken(b *testing.B) {
	g, i, _ := guardWithPeople(b)
	token := i.Token(nil)
	require.Equal(b, "in", outcome(b, g, token))
	header := "Bearer " + token
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			_, _ = g.guard.Identify(header)
		}
	})
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			g.verified.Purge()
			_, _ = g.guard.Identify(header)
		}
	})
}

func TestASignInAsksForConsentOnlyIfItAsksForOfflineAccess(t *testing.T) {
	t.Parallel()
	settings := settingsAt(issuertest.Start(t).URL)
	i := newIssuer(t.Context(), settings.URL)
	for scope, asks := range map[string]bool{"groups": false, "offline_access": true} {
		settings.Scopes = []string{scope}
		d, err := i.Begin(t.Context(), &settings, "https://pail.example.com/")
		require.NoError(t, err)
		assert.Equal(t, asks, strings.Contains(d.URL, "prompt=consent"), d.URL)
	}
}
