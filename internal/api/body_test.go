package api

import (
	"bytes"
	"compress/gzip"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
)

func TestAGzipBodyMayBeExactlyAsLargeAsTheLimitAndIsChargedFor(t *testing.T) {
	for _, size := range []int{0, minBuffer, MaxBodyBytes, MaxBodyBytes + 1, 2 * MaxBodyBytes} {
		content := bytes.Repeat([]byte("eleven long"), size/11+1)[:size]
		var sent bytes.Buffer
		w, _ := gzip.NewWriterLevel(&sent, gzip.BestSpeed)
		_, err := w.Write(content)
		require.NoError(t, errors.Join(err, w.Close()))
		r := httptest.NewRequest(http.MethodPost, "/", &sent)
		r.Header.Set("Content-Encoding", "gzip")

		a := &account{limit: 2*MaxBodyBytes + minBuffer}
		body, release, err := readBody(t.Context(), httptest.NewRecorder(), r, a, false)
		if size > MaxBodyBytes {
			require.Equal(t, refusal.TooLarge, refusal.Of(err))
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, body))
			require.GreaterOrEqual(t, a.charged, int64(size))
			release()
		}
		require.Zero(t, a.charged)
	}
}
