package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/outgoing"
)

func answering(t *testing.T, body string) *Client {
	return clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) {
		w.Header().Set("X-Commit-Token", "t")
		_, _ = w.WriteString(body)
	})
}

func TestWarningsArePassedOn(t *testing.T) {
	var warnings []string
	warned := func(c *Client) *Client {
		c.config.Warn = func(_ context.Context, warning string) { warnings = append(warnings, warning) }
		return c
	}
	_, err := warned(answering(t, `{"warnings":["two senders"],"infos":["no counter"],"data":{"resultType":"vector","result":[]}}`)).
		Query(t.Context(), Metrics, "up", time.Now())
	require.NoError(t, err)
	require.NoError(t, warned(answering(t, "\x0a\x05\x12\x03odd")).WriteOTLP(t.Context(), Logs, nil), "no row was refused")
	assert.Equal(t, []string{"two senders", "no counter", "odd"}, warnings)
}

func TestASpanKeepsAnAttributeWithTheNameOfATag(t *testing.T) {
	spans, err := answering(t, `{"data":[{"spans":[{"tags":[{"key":"error","value":"refused"},{"key":"error","value":true}]}]}]}`).Trace(t.Context(), "1")
	require.NoError(t, err)
	assert.Equal(t, map[string]any{"error": "refused", "error_2": true}, spans[0].Attributes)
}

func TestATimeThatNanosecondsCannotHoldIsRefused(t *testing.T) {
	err := answering(t, "").WriteLogs(t.Context(), Line{Time: time.Unix(time.Now().UnixMilli(), 0)})
	assert.ErrorContains(t, err, "wrong unit")
}

// Behind a balancer, only a new connection can reach another node.
func TestAnAttemptThatIsGivenUpTakesItsConnectionAlong(t *testing.T) {
	connections := make(chan string, 2)
	ctx, giveUp := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if connections <- r.RemoteAddr; ctx.Err() == nil {
			giveUp()
			<-r.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	c, err := New(Config{URLs: []string{server.URL}, HTTP: outgoing.WithoutHTTP2(server.Client())})
	require.NoError(t, err)
	_, err = c.Get(ctx, Logs, "/", nil)
	require.ErrorIs(t, err, context.Canceled)
	_, err = c.Get(t.Context(), Logs, "/", nil)
	require.NoError(t, err)
	assert.NotEqual(t, <-connections, <-connections)
}

func TestADeadNodeHidesNoOtherNodesRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status := http.StatusTooManyRequests
		err := clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) { w.Code, status = status, 0 }).WriteRemote(t.Context(), nil)
		assert.ErrorContains(t, err, "429")
	})
}

func TestAnUnavailableNodeHidesNoRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status := http.StatusTooManyRequests
		err := clientOf(t, func(w *httptest.ResponseRecorder, _ *http.Request) {
			w.Code, status = status, http.StatusServiceUnavailable
		}).WriteRemote(t.Context(), nil)
		var refusal *Error
		require.ErrorAs(t, err, &refusal)
		assert.Equal(t, http.StatusTooManyRequests, refusal.Status)
		assert.ErrorContains(t, err, "503")
	})
}

func TestCallsAtOnceKeepTheirConnections(t *testing.T) {
	const callers = 10
	var together sync.WaitGroup
	var connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		together.Done()
		together.Wait()
		_, _ = w.Write([]byte("ok"))
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connections.Add(1)
		return ctx
	}
	server.Start()
	defer server.Close()
	c, err := New(Config{URLs: []string{server.URL}})
	require.NoError(t, err)
	for range 2 {
		var calls sync.WaitGroup
		together.Add(callers)
		for range callers {
			calls.Go(func() {
				_, err := c.Get(t.Context(), Logs, "/", nil)
				assert.NoError(t, err)
			})
		}
		calls.Wait()
	}
	assert.EqualValues(t, callers, connections.Load())
}

// Behind a balancer, the node of the first connections freezes, and all later ones reach another.
func TestAnAttemptThatHangsTakesTheIdleConnectionsAlong(t *testing.T) {
	const callers = 8
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Bool
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			healthy := frozen.Load()
			go func() {
				for from := bufio.NewReader(far); ; {
					if _, err := http.ReadRequest(from); err != nil {
						return
					}
					if healthy || !frozen.Load() {
						time.Sleep(time.Second) // so that the calls overlap
						_, _ = io.WriteString(far, "HTTP/1.1 204 No Content\r\nX-Commit-Token: a\r\n\r\n")
					}
				}
			}()
			return near, nil
		}}
		c, err := New(Config{URLs: []string{"http://balancer"}, HTTP: outgoing.WithoutHTTP2(&http.Client{Transport: transport})})
		require.NoError(t, err)
		defer c.config.HTTP.CloseIdleConnections()
		var calls sync.WaitGroup
		for range callers {
			calls.Go(func() { assert.NoError(t, c.WriteRemote(t.Context(), nil)) })
		}
		calls.Wait()
		frozen.Store(true)
		began := time.Now()
		require.NoError(t, c.WriteRemote(t.Context(), nil))
		assert.Less(t, time.Since(began), 2*writeTimeout)
	})
}
