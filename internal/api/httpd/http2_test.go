package httpd

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"pail/internal/sched"
)

// heldRequests is a server that answers nothing until it is released, and a client that shares its connections among tenants.
type heldRequests struct {
	url     string
	client  *http.Client
	arrived chan struct{}
	release chan struct{}
}

func holdRequests(t *testing.T, memory int64) *heldRequests {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	h := &heldRequests{
		url: "http://" + listener.Addr().String(), client: &http.Client{Transport: &http.Transport{Protocols: protocols}},
		arrived: make(chan struct{}, 1000), release: make(chan struct{}),
	}
	server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		h.arrived <- struct{}{}
		<-h.release
		_, _ = io.WriteString(w, "answer")
	})}
	require.NoError(t, Configure(server, func(r *http.Request) (string, bool) { return r.Header.Get("Tenant"), true }))
	go func() { _ = server.Serve(Listener(sched.New(sched.Config{Memory: memory}), listener)) }()
	t.Cleanup(func() { assert.NoError(t, server.Close()) })
	return h
}

// ask returns the status of a request, which must be answered whole.
func (h *heldRequests) ask(t *testing.T, tenant string) int {
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, h.url, nil)
	if !assert.NoError(t, err) {
		return 0
	}
	r.Header.Set("Tenant", tenant)
	reply, err := h.client.Do(r)
	if !assert.NoError(t, err, tenant) {
		return 0
	}
	defer func() { _ = reply.Body.Close() }()
	_, err = io.ReadAll(reply.Body)
	assert.NoError(t, err, tenant)
	return reply.StatusCode
}

func TestARefusedStreamLeavesTheOthersOfItsConnectionAlone(t *testing.T) {
	for name, atOnce := range map[string]int{"one more": 1, "many more": 40} {
		t.Run(name, func(t *testing.T) {
			h := holdRequests(t, 4<<20)
			var asking sync.WaitGroup
			refused := make(chan struct{}, 1000)
			ask := func(tenant string) {
				asking.Go(func() {
					if status := h.ask(t, tenant); status != http.StatusOK {
						assert.Equal(t, "greedy", tenant)
						assert.Equal(t, http.StatusServiceUnavailable, status)
						refused <- struct{}{}
					}
				})
			}
			for _, tenant := range []string{"greedy", "quiet"} {
				ask(tenant)
				<-h.arrived
			}
			for full := false; !full; {
				for range atOnce {
					ask("greedy")
				}
				for range atOnce {
					select {
					case <-h.arrived:
					case <-refused:
						full = true
					}
				}
			}
			time.Sleep(2 * handlerTimeout) // the streams that the server has ignored must not count as strays
			close(h.release)
			asking.Wait()
		})
	}
}

// A proxy's connection is never idle, and its clients leave all the time. Their handlers may take a while to notice.
func TestAConnectionWhoseHandlersAreAllTakenEndsInGoodOrder(t *testing.T) {
	const mostStreams = 250
	h := holdRequests(t, 256<<20)
	var asking sync.WaitGroup
	asking.Go(func() { assert.Equal(t, http.StatusOK, h.ask(t, "a")) })
	<-h.arrived
	giveUp := func(after func()) {
		ctx, leave := context.WithCancel(t.Context())
		r, err := http.NewRequestWithContext(ctx, http.MethodGet, h.url, nil)
		require.NoError(t, err)
		r.Header.Set("Tenant", "a")
		var leaving sync.WaitGroup
		leaving.Go(func() {
			after()
			leave()
		})
		_, err = h.client.Do(r) //nolint:bodyclose // there is none
		assert.ErrorIs(t, err, context.Canceled)
		leaving.Wait()
	}
	for range mostStreams - 1 {
		giveUp(func() { <-h.arrived })
	}
	for range 2 * mostStreams {
		giveUp(func() { time.Sleep(5 * time.Millisecond) })
	}
	close(h.release)
	asking.Wait()
}

// framesConn has a client's frames, and then nothing.
type framesConn struct {
	net.Conn
	frames io.Reader
}

func (c framesConn) Read(p []byte) (int, error) { return c.frames.Read(p) }

// None of them reads on after its headers, as when those are malformed.
func TestFewConnectionsAtATimeHaveLongHeadersDecoded(t *testing.T) {
	const conns, atOnce = 100, 2
	var sent bytes.Buffer
	require.NoError(t, http2.NewFramer(&sent, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: make([]byte, 5000)}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	accepted, err := Listener(sched.New(sched.Config{Memory: 1 << 30}), listener).Accept()
	require.NoError(t, err)
	defer func() { _ = accepted.Close() }()

	synctest.Test(t, func(t *testing.T) {
		turns := newHeaderTurns(atOnce)
		var decoding atomic.Int64
		for range conns {
			c := &http2Conn{Conn: framesConn{frames: bytes.NewReader(sent.Bytes())}, meter: meterOf(accepted), turns: turns}
			go func() {
				_, err := http2.NewFramer(nil, c).ReadFrame()
				assert.NoError(t, err)
				decoding.Add(1)
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, atOnce, decoding.Load())
		began := time.Now()
		turns.take(true)()
		assert.Zero(t, time.Since(began), "a tenant does not wait for strangers")
		time.Sleep(conns * turnLease)
		assert.EqualValues(t, conns, decoding.Load())
	})
}
