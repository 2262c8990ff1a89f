package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

func TestATokenThatGoogleRefusesIsReplaced(t *testing.T) {
	var issued, valid atomic.Int64
	valid.Store(1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != fmt.Sprint("Bearer ", valid.Load()) {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	signer, err := newGoogleSigner(server.Client().Transport, func() (oauth2.TokenSource, error) {
		return oauth2.StaticTokenSource(&oauth2.Token{AccessToken: fmt.Sprint(issued.Add(1))}), nil
	}, new(renewals))
	require.NoError(t, err)
	get := func() (int, error) {
		reply, err := (&http.Client{Transport: signer}).Get(server.URL)
		if err != nil {
			return 0, err
		}
		return reply.StatusCode, reply.Body.Close()
	}
	requireStatus := func(want int) {
		t.Helper()
		status, err := get()
		require.NoError(t, err)
		require.Equal(t, want, status)
	}
	requireStatus(http.StatusOK)

	valid.Store(2)
	_, err = get()
	require.ErrorIs(t, err, errTokenRefused)
	assert.False(t, definite(err), "the request is sent again")
	requireStatus(http.StatusOK)

	valid.Store(0)
	require.NoError(t, signer.lookUp())
	requireStatus(http.StatusUnauthorized) // credentials that never work are denied
}
