package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
)

// Behind a proxy, the next request on a connection may be another tenant's.
func TestARefusedFormDoesNotCancelTheNextRequestsOnItsConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Err() != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if _, err := io.ReadAll(&form{ReadCloser: r.Body, reply: w}); err != nil {
			round.Sleep(r.Context(), 100*time.Millisecond) // for net/http to notice a deadline
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	defer server.Close()
	post := func(body string) int {
		reply, err := server.Client().Post(server.URL, "text/plain", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.StatusCode
	}
	for _, size := range []int{10, 2000} { // refused at its last bytes, and before them
		require.Equal(t, http.StatusRequestEntityTooLarge, post(strings.Repeat("a", size)))
		require.Equal(t, http.StatusOK, post(""), size)
	}
}
