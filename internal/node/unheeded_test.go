package node_test

import (
	"net/http"
	"net/http/httptest"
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
			refused := w.Code == http.StatusBadRequest && strings.Contains(w.Body.String(), api.HeaderLabelPolicy)
			assert.Equal(t, route.Need != api.Public && route.Need != api.Write, refused, "%s answers %d", route.Pattern, w.Code)
		}
	}
}
