package bucket

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsenceAtGoogleDoesNotRestOnItsWording(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Guploader-Uploadid", "1")
		switch {
		case strings.HasSuffix(r.URL.Path, "/b/there/o"):
			_, _ = w.Write([]byte(`{"kind":"storage#objects"}`))
		case r.URL.Query().Has("ifGenerationNotMatch"):
			w.WriteHeader(http.StatusNotModified)
		case strings.HasSuffix(r.URL.Path, "/same"):
			_, _ = w.Write([]byte(`{"generation":"7"}`))
		default:
			http.Error(w, "Nothing of that name", http.StatusNotFound)
		}
	}))
	defer server.Close()
	get := func(name, key, etag string) error {
		b, err := Open(t.Context(), "gs://"+name+"?endpoint="+server.URL)
		require.NoError(t, err)
		_, err = b.Get(t.Context(), key, GetOptions{IfNoneMatch: etag})
		return err
	}
	require.ErrorIs(t, get("there", "key", ""), ErrNotFound)
	require.ErrorIs(t, get("there", "key", "7"), ErrNotFound)
	require.ErrorIs(t, get("there", "same", "7"), ErrNotModified)
	require.ErrorIs(t, get("absent", "key", ""), ErrDenied)
}
