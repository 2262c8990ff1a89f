package node_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/cluster/peer"
	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

func secretFor(r access.Rights) string { return "the-secret-of-the-credential-for-" + r.String() }

var everyRight = []access.Rights{access.Read, access.Write, access.Read | access.Write, access.Rules, access.Manage, access.Monitor, access.Admin}

// alone is a network without peers.
type alone struct{}

func (alone) Join(context.Context, commit.NodeID, []byte, peer.Handler) (peer.Transport, error) {
	return alone{}, nil
}

func (alone) Call(context.Context, commit.Writer, []byte, func([]byte) error) error {
	return peer.ErrUnreachable
}

// guardedRoutes returns the routes of a node that has a credential for every right.
func guardedRoutes(t *testing.T) *api.Server {
	b := bucket.NewMemory()
	client := bucket.NewClient(b, bucket.ClientOptions{})
	defer client.Close()
	for _, r := range everyRight {
		_, err := access.Change(t.Context(), client, func(p *access.Policy) error {
			return p.Add(strings.ReplaceAll(r.String(), ",", "-"), "acme", r, secretFor(r))
		})
		require.NoError(t, err)
	}
	n, err := node.Start(t.Context(), node.Config{
		Bucket: b, Network: alone{}, Addr: "node", Ingest: true, Query: true, Memory: 1 << 30, Cores: 2,
		FlushInterval: time.Millisecond, CompactInterval: time.Minute, Sweep: compact.DefaultSweepTimes, Random: rand.Uint64, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(n.Kill)
	return n.Routes(t.Context(), prometheus.NewRegistry())
}

var wildcard = regexp.MustCompile(`\{[^$}]*\}`)

// ask makes a request that matches pattern, and reports gRPC's two refusals as HTTP's.
func ask(s *api.Server, pattern, secret string, tenants ...string) *httptest.ResponseRecorder {
	method, path, ok := strings.Cut(pattern, " ")
	if !ok {
		method, path = http.MethodGet, pattern
	}
	r := httptest.NewRequest(method, strings.TrimSuffix(wildcard.ReplaceAllString(path, "1"), "{$}")+"?seconds=1", nil)
	for _, tenant := range tenants {
		r.Header.Add(api.HeaderTenant, tenant)
	}
	if secret != "" {
		r.Header.Set("Authorization", "Bearer "+secret)
	}
	if strings.HasSuffix(path, "/Export") {
		r.Header.Set("Content-Type", "application/grpc")
	}
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	if status, refused := map[string]int{"16": http.StatusUnauthorized, "7": http.StatusForbidden}[w.Header().Get("Grpc-Status")]; refused {
		w.Code = status
	}
	return w
}

func TestEveryRouteChecksWhatItNeeds(t *testing.T) {
	s := guardedRoutes(t)
	// A route that is open to all, or lets a reader do more than read, must be named here.
	public := regexp.MustCompile(`^GET (/ready|/api/v1/whoami|/\{\$\}|/assets/\{name\})$|^POST /api/v1/signin$`)
	needs := map[string]api.Need{
		"/debug/": api.Admin, "^GET .*(/metrics|/cluster)$": api.Monitor, "/usage$|/queries|/delet|/admin/": api.Manage,
		"/Export$|^POST /v1/|/otlp/|/write$|/push$": api.Write,
	}
	require.Greater(t, len(s.Routes()), 60)
	for _, route := range s.Routes() {
		assert.Equal(t, public.MatchString(route.Pattern), route.Need == api.Public, route.Pattern)
		for paths, need := range needs {
			if regexp.MustCompile(paths).MatchString(route.Pattern) {
				assert.Equal(t, need, route.Need, route.Pattern)
			}
		}
		for _, secret := range []string{"", "not-the-secret-of-any-credential"} {
			w := ask(s, route.Pattern, secret, "acme")
			assert.Equal(t, route.Need != api.Public, w.Code == http.StatusUnauthorized, "%s answers %d", route.Pattern, w.Code)
			assert.Equal(t, route.Need != api.Public, w.Header().Get("WWW-Authenticate") != "", route.Pattern)
		}
		for _, rights := range everyRight {
			w := ask(s, route.Pattern, secretFor(rights))
			assert.NotEqual(t, http.StatusUnauthorized, w.Code, route.Pattern)
			assert.Equal(t, !rights.Allow(route.Need), w.Code == http.StatusForbidden, "%s answers %d to %s", route.Pattern, w.Code, rights)
		}
	}
}

func TestATenantsManagerSeesNoOtherTenantAndAScraperChangesNothing(t *testing.T) {
	s := guardedRoutes(t)
	for _, route := range s.Routes() {
		describesAll := route.Pattern == "GET /metrics" || route.Pattern == "GET /api/v1/cluster"
		refused := func(r access.Rights) bool { return ask(s, route.Pattern, secretFor(r)).Code == http.StatusForbidden }
		assert.Equal(t, describesAll || strings.Contains(route.Pattern, "/debug/"), refused(access.Manage), route.Pattern)
		assert.Equal(t, !describesAll && route.Need != api.Public, refused(access.Monitor), route.Pattern)
	}
}

func TestEveryRouteRefusesATenantThatTheCredentialDoesNotCover(t *testing.T) {
	s := guardedRoutes(t)
	admin := secretFor(access.Admin)
	for _, route := range s.Routes() {
		for _, tenants := range [][]string{{"other"}, {"default"}, {"ACME"}, {"acme|other"}, {"acme", "other"}, {"", "other"}} {
			w := ask(s, route.Pattern, admin, tenants...)
			assert.Equal(t, route.Need != api.Public, w.Code == http.StatusForbidden, "%s answers %d for %q", route.Pattern, w.Code, tenants)
		}
		assert.NotEqual(t, http.StatusForbidden, ask(s, route.Pattern, admin, "acme", "").Code, route.Pattern)
	}
	assert.Contains(t, ask(s, "POST /loki/api/v1/push", admin, "other").Body.String(), `names the tenant "other", and the credential admin is for "acme"`)
}

func TestRefusalsAreInEachProtocolsForm(t *testing.T) {
	s := guardedRoutes(t)
	for pattern, want := range map[string]string{
		"GET /api/v1/query":       `^\{"error":"this needs a credential for read, and write is for write","errorType":"forbidden","status":"error"\}`,
		"GET /loki/api/v1/labels": `^this needs a credential for read`,
		"GET /api/services":       `"errors":\[\{"code":403,`,
		"GET /api/v3/traces/1":    `^\{"error":\{"httpCode":403,`,
		"GET /api/v1/whoami":      `^\{"authentication":true,"name":"write","tenant":"acme","rights":\["write"\]\}`,
	} {
		assert.Regexp(t, want, ask(s, pattern, secretFor(access.Write)).Body.String())
	}
	assert.JSONEq(t, `{"authentication":true,"rights":[]}`, ask(s, "GET /api/v1/whoami", "").Body.String())
	assert.Regexp(t, "^\x08\x10\x12.*needs a credential", ask(s, "POST /v1/logs", "").Body.String(), "a google.rpc.Status of UNAUTHENTICATED")

	const export = "POST /opentelemetry.proto.collector.logs.v1.LogsService/Export"
	ask(s, export, "")
	telemetry := ask(s, "GET /metrics", secretFor(access.Admin)).Body.String()
	assert.Contains(t, telemetry, `pail_request_duration_seconds_count{needs="read",route="GET /api/services",status="403"} 1`)
	assert.Contains(t, telemetry, `pail_request_duration_seconds_count{needs="write",route="`+export+`",status="401"} 1`)
}
