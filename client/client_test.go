package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// nodes answers in place of the network. A reply with the status 0 is a lost connection.
type nodes func(w *httptest.ResponseRecorder, r *http.Request)

func (n nodes) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if n(w, r); w.Code == 0 {
		return nil, errors.New("connection reset")
	}
	return w.Result(), nil
}

func clientOf(t *testing.T, n nodes) *Client {
	c, err := New(Config{URLs: []string{"http://a", "http://b", "http://c"}, HTTP: &http.Client{Transport: n}})
	require.NoError(t, err)
	return c
}

func TestRetriesMoveOnAndHonourRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, keys, began := map[string]bool{}, map[string]bool{}, time.Now()
		var at []time.Duration
		c := clientOf(t, func(w *httptest.ResponseRecorder, r *http.Request) {
			hosts[r.Host], keys[r.Header.Get("Idempotency-Key")] = true, true
			w.Header().Set("Retry-After", "4")
			w.Header().Set("X-Commit-Token", "t")
			w.Code, at = []int{0, 429, 503, 204}[len(at)], append(at, time.Since(began))
		})
		require.NoError(t, c.WriteLogs(t.Context(), Line{Text: "x"}))
		assert.Len(t, hosts, 3)
		assert.Len(t, keys, 1)
		assert.Zero(t, at[1])
		assert.InDelta(t, 4.5, (at[2] - at[1]).Seconds(), 0.5)
		assert.InDelta(t, 4.5, (at[3] - at[2]).Seconds(), 0.5)
	})
}

func TestOnlySomeRefusalsAreRetriedAndNotForEver(t *testing.T) {
	for status, retried := range map[int]bool{400: false, 401: false, 422: false, 500: false, 502: true, 503: true} {
		synctest.Test(t, func(t *testing.T) {
			attempts, began := 0, time.Now()
			_, err := clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) {
				attempts++
				http.Error(w, `{"status":"error","error":"the reason"}`, status)
			}).Query(t.Context(), Metrics, "up", began)
			refusal, _ := errors.AsType[*Error](err)
			assert.Equal(t, &Error{Status: status, Message: "the reason"}, refusal)
			assert.Equal(t, retried, attempts > 1)
			assert.LessOrEqual(t, time.Since(began), time.Minute)
		})
	}
}

func TestReadsCarryTokensOrElseAreStrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes int
		var last http.Header
		c := clientOf(t, func(w *httptest.ResponseRecorder, r *http.Request) {
			if last = r.Header; r.Method == http.MethodPost {
				writes++
				w.Header().Set("X-Commit-Token", fmt.Sprint("t", writes))
			}
		})
		write := func(n int) {
			for range n {
				require.NoError(t, c.WriteOTLP(t.Context(), Traces, nil))
			}
		}
		expect := func(s Signal, level string, tokens int) {
			t.Helper()
			_, err := c.Get(t.Context(), s, "/", nil)
			require.NoError(t, err)
			assert.Equal(t, level, last.Get("X-Read-Consistency"))
			assert.Len(t, last.Values("X-Commit-Token"), tokens)
		}
		write(maxTokens)
		expect(Traces, "", maxTokens)
		expect(Logs, "", 0)
		write(1)
		time.Sleep(horizon - time.Second)
		write(2)
		expect(Traces, "strong", 0)
		time.Sleep(time.Second)
		expect(Traces, "", 2)
		assert.Equal(t, []string{"t34", "t35"}, last.Values("X-Commit-Token"))
		time.Sleep(horizon)
		expect(Traces, "", 0)
	})
}

func TestPartialSuccessIsAnError(t *testing.T) {
	c := clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) {
		w.Header().Set("X-Commit-Token", "t")
		_, _ = w.WriteString("\x0a\x07\x08\x01\x12\x03bad")
	})
	assert.ErrorContains(t, c.WriteOTLP(t.Context(), Logs, nil), "stored: bad")
}

func FuzzMessage(f *testing.F) {
	f.Add([]byte("\x08\x10\x12\x02no"))
	f.Fuzz(func(_ *testing.T, body []byte) {
		messageIn(protobufType, body)
		messageIn(jsonType, body)
	})
}

// A proxy whose session has ended redirects to its sign-in page. Go's client follows that with a GET.
func TestAWriteWithoutATokenIsNotDurable(t *testing.T) {
	c := clientOf(t, func(w *httptest.ResponseRecorder, r *http.Request) {
		if r.URL.Path == "/sign-in" {
			_, _ = w.WriteString("<html>Sign in</html>")
		} else {
			http.Redirect(w, r, "/sign-in", http.StatusFound)
		}
	})
	assert.Error(t, c.WriteLogs(t.Context(), Line{Text: "order 42 is paid"}), "no node has seen the line")
}

func TestNoStatusMakesUpForAToken(t *testing.T) {
	for _, status := range []int{200, 202, 204} {
		c := clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) { w.Code = status })
		assert.ErrorContains(t, c.WriteLogs(t.Context(), Line{Text: "x"}), "no commit token")
		assert.ErrorContains(t, c.WriteOTLP(t.Context(), Traces, nil), "no commit token")
	}
}
