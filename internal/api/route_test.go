package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/store/bucket"
)

// guardedServer returns a server that asks for credentials, and a request for /x that has one for acme.
func guardedServer(t testing.TB) (*Server, *http.Request) {
	client, secret := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{}), access.NewSecret()
	t.Cleanup(client.Close)
	_, err := access.Change(t.Context(), client, func(p *access.Policy) error { return p.Add("agent", "acme", Write, secret) })
	require.NoError(t, err)
	s := NewServer(nil, nil)
	s.Guard, err = access.Open(t.Context(), client, true, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	r := httptest.NewRequest(http.MethodPost, "/x", nil)
	r.Header.Set("Authorization", "Bearer "+secret)
	r.Header.Set(HeaderTenant, "acme")
	return s, r
}

func TestAPublicRouteHasNoTenant(t *testing.T) {
	s, r := guardedServer(t)
	var err error
	s.Handle("POST /x", Public, func(_ http.ResponseWriter, r *http.Request) { _, err = s.Tenant(r.Header) })
	s.ServeHTTP(httptest.NewRecorder(), r)
	assert.Error(t, err)
}

func BenchmarkRoute(b *testing.B) {
	s, r := guardedServer(b)
	s.register(Route{Pattern: "POST /x", Need: Write}, func(*recorder, *http.Request, *access.Caller, error) {})
	var bare http.ServeMux
	bare.HandleFunc("POST /x", func(http.ResponseWriter, *http.Request) {})
	for name, h := range map[string]http.Handler{"bare": &bare, "checked and timed": s} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for w := httptest.NewRecorder(); b.Loop(); {
				h.ServeHTTP(w, r)
			}
		})
	}
}
