package node_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/access"
	"pail/internal/api"
)

// askWith is ask for an admin, with more parameters and headers.
func askWith(s *api.Server, pattern, parameters string, headers http.Header) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(pattern, " ")
	r := httptest.NewRequest(method, strings.TrimSuffix(wildcard.ReplaceAllString(path, "1"), "{$}")+"?"+parameters, nil)
	if path == "/api/v1/read" {
		r.Body = io.NopCloser(strings.NewReader("\x00")) // an empty request in snappy
	}
	r.Header.Set("Authorization", "Bearer "+secretFor(access.Admin))
	for name, values := range headers {
		r.Header[name] = values
	}
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w
}

func TestNoRoutePassesOverALabelPolicy(t *testing.T) {
	s := guardedRoutes(t)
	const policy = "acme:%7Bteam%3D%22web%22%7D"
	for _, route := range s.Routes() {
		for _, lines := range [][]string{{policy}, {"", policy}} {
			w := askWith(s, route.Pattern, "seconds=1", http.Header{api.HeaderLabelPolicy: lines})
			refused := w.Code == http.StatusForbidden && strings.Contains(w.Body.String(), api.HeaderLabelPolicy)
			assert.Equal(t, route.Need != api.Public && route.Need != api.Write && !route.Narrows, refused, "%s answers %d", route.Pattern, w.Code)
		}
	}
}

func TestNoReadPassesOverAParameterOrAHeaderThatCouldChangeItsAnswer(t *testing.T) {
	s := guardedRoutes(t)
	ofRules := regexp.MustCompile(`/rules|/alerts$`)
	for _, route := range s.Routes() {
		if route.Need != api.Read || ofRules.MatchString(route.Pattern) {
			continue
		}
		requireRefusal := func(w *httptest.ResponseRecorder, name string) {
			assert.Equal(t, http.StatusBadRequest, w.Code, "%s with %s", route.Pattern, name)
			assert.Contains(t, w.Body.String(), name, route.Pattern)
		}
		for _, parameter := range []string{
			"strat=1", "namespace=shop", "service.name=shop", "extra_label=team%3Dweb", "max_series=1", "dedup=true&dedup=false",
			"regexp=error", "shards=0_of_2", "mode=blocks", "blockStart=1", "offset=20",
		} {
			name, _, _ := strings.Cut(parameter, "=")
			requireRefusal(askWith(s, route.Pattern, parameter, nil), name)
		}
		for _, name := range []string{"X-Loki-Query-Limits", "X-Read-Consistency-Max-Delay"} {
			requireRefusal(askWith(s, route.Pattern, "", http.Header{name: {"1"}}), name)
		}
		w := askWith(s, route.Pattern, "_=1700000000&regexp=", http.Header{"X-Tenant": {"which the credential overrules"}})
		assert.NotRegexp(t, "the (parameter|header) .* is not supported", w.Body.String(), route.Pattern)
	}
}

func TestAnotherSystemsTenantHeaderIsRefusedUnlessItNamesThatOnesDefault(t *testing.T) {
	for _, c := range []struct {
		name    string
		values  []string
		refused bool
	}{
		{"Thanos-Tenant", []string{"default-tenant"}, false}, // its query frontend adds that to every request
		{"Thanos-Tenant", []string{"acme"}, true},
		{"Thanos-Tenant", []string{"default-tenant", "acme"}, true},
		{"AccountID", []string{"0"}, false},
		{"AccountID", []string{"7"}, true},
		{"X-Tenant", []string{"default-tenant"}, true},
	} {
		r := httptest.NewRequest(http.MethodGet, "/api/v1/query", nil)
		r.Header[http.CanonicalHeaderKey(c.name)] = c.values
		err := new(api.Parameters).Check(r)
		assert.Equal(t, c.refused, err != nil, "%s: %s gets %v", c.name, c.values, err)
	}
}
