package api

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// withPolicy returns the query of a request that has these label policies, or else the reply that refuses it.
func withPolicy(s *Server, tenants, secret string, policies ...string) (r *http.Request, q signal.Query, reply *httptest.ResponseRecorder) {
	r = httptest.NewRequest(http.MethodGet, "/x", nil)
	r.Header = http.Header{HeaderLabelPolicy: policies, tenantKey: {tenants}, "Authorization": {"Bearer " + secret}}
	own := NewServer(nil, nil)
	own.Guard = s.Guard
	own.HandleQuery("GET /x", Fail, func(_ http.ResponseWriter, served *http.Request) {
		r = served
		q, _ = own.QueryAcross(r, signal.Logs)
	})
	reply = httptest.NewRecorder()
	own.ServeHTTP(reply, r)
	return r, q, reply
}

func unionOf(t *testing.T, selectors ...string) signal.Union {
	union, err := signal.ParseUnion(selectors, new(regex.Budget))
	require.NoError(t, err)
	return union
}

func TestALabelPolicyIsReadAsGatewaysWriteIt(t *testing.T) {
	const web, pay = `{ team="a web", env=~"p.+" }`, `{team!="pay"}`
	strict := func(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }
	for _, policies := range [][]string{
		{"acme:" + strict(web), "acme:" + pay},
		{"acme:" + url.QueryEscape(web) + ",acme:" + url.QueryEscape(pay)},
		{"", " acme:" + strict(web) + " , zeta:%7Ba%3D%22b%22%7D, acme:" + url.PathEscape(pay) + ","},
	} {
		_, q, reply := withPolicy(&Server{}, "acme", "", policies...)
		require.Equal(t, http.StatusOK, reply.Code, reply.Body)
		assert.Equal(t, map[string]signal.Narrowing{"acme": {unionOf(t, web, pay)}}, q.Only, policies)
	}
	_, q, _ := withPolicy(&Server{}, "acme|zeta", "", "acme:"+pay, "zeta:"+pay, "zeta:{}")
	assert.Equal(t, map[string]signal.Narrowing{"acme": {unionOf(t, pay)}}, q.Only)
}

func TestALabelPolicyThatIsNotPlainlyMeantIsRefusedWithItsCause(t *testing.T) {
	for policy, cause := range map[string]string{
		`{team="web"}`:                "give TENANT:SELECTOR",
		`,`:                           "has no entry",
		`acme:`:                       "must be in braces",
		`acme:web`:                    "must be in braces",
		`acme:%7Bteam%3`:              "percent-encode",
		`acme:{team="web",env="dev"}`: "is not a selector",
		`acme:{team=web}`:             "is not a selector",
		`acme:{team="web"} |= "a"`:    "is not a selector",
		`acme:{team=~"("}`:            "missing closing )",
		`acme:{team!="top+secret"}`:   "%2B",
		`acme:{__tenant_id__="acme"}`: "no row has",
		`acme:{__replica__="a"}`:      "all its senders",
		`zeta:{team="web"}`:           "no selector for the tenant acme",
		`acme:{a=~"` + strings.Repeat("x{1000}", 300) + `"}`:     "limit of 200000 instructions",
		`acme:{a="` + strings.Repeat("x", maxPolicyBytes) + `"}`: "limit of 16 KiB",
	} {
		_, _, reply := withPolicy(&Server{}, "acme", "", policy)
		assert.Equal(t, 4, reply.Code/100, "%.80s", policy)
		assert.Contains(t, reply.Body.String(), cause, "%.80s", policy)
		assert.Contains(t, reply.Body.String(), HeaderLabelPolicy, "%.80s", policy)
	}
}

func TestAHeaderOnlyNarrowsACredentialFurtherAndAStreamEndsWhenThatChanges(t *testing.T) {
	client, secret := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{}), access.NewSecret()
	defer client.Close()
	s := &Server{}
	grant := func(match string) {
		_, err := access.Change(t.Context(), client, func(p *access.Policy) error {
			p.Remove("team")
			return nil
		})
		_, added := access.Change(t.Context(), client, func(p *access.Policy) error { return p.Add("team", "acme", access.Read, secret, match) })
		require.NoError(t, cmp.Or(err, added))
		s.Guard, err = access.Open(t.Context(), client, true, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	}
	grant(`{team="web"}`)
	_, q, _ := withPolicy(s, "", secret, "acme:{}")
	assert.Equal(t, signal.Narrowing{unionOf(t, `{team="web"}`)}, q.Only["acme"])
	r, q, _ := withPolicy(s, "", secret, `acme:{team="pay"}`)
	assert.Equal(t, signal.Narrowing{unionOf(t, `{team="web"}`), unionOf(t, `{team="pay"}`)}, q.Only["acme"])
	require.NoError(t, s.Reauthorize(r, q))
	grant(`{team="web", env="dev"}`)
	assert.ErrorContains(t, s.Reauthorize(r, q), "now for other rows")
}

func FuzzLabelPolicy(f *testing.F) {
	f.Add(`acme:%7Bteam%3D~%22w.%2B%22%2C+a%21%3D%22%22%7D,acme:{"a.b"='c'}`)
	f.Fuzz(func(t *testing.T, policy string) {
		only, _ := narrowingsOf(http.Header{HeaderLabelPolicy: {policy}, tenantKey: {"acme"}}, nil, nil)
		_, err := only["acme"].Compile(t.Context())
		require.NoError(t, err, "what the API takes, a shard must")
	})
}
