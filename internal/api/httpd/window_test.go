package httpd

import (
	"bytes"
	"context"
	"errors"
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

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
)

// delay passes on what one connection gets to another, some time later and at any speed.
func delay(to, from net.Conn, by time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 10_000)
	go func() {
		defer func() { _ = to.Close() }()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // its reader has gone
		}
	}()
	defer close(pieces)
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(by)}
	}
}

// pipes is a listener whose connections are sent to it.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }

func (p pipes) Close() error {
	close(p)
	return nil
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// counted is a connection that counts what is read from it.
type counted struct {
	net.Conn
	read *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// distantNode serves a handler with some memory, and returns a function that sends it a body over a new HTTP/2 connection.
// It also counts the bytes that the node has taken from its connections.
func distantNode(t *testing.T, memory int64, oneWay time.Duration, handler http.HandlerFunc) (post func(bytes int) error, taken *atomic.Int64) {
	taken = new(atomic.Int64)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, Handler: handler}
	require.NoError(t, Configure(server, func(*http.Request) (string, bool) { return "a", true }))
	listener := make(pipes)
	go func() { _ = server.Serve(Listener(sched.New(sched.Config{Memory: memory}), listener)) }()
	t.Cleanup(func() {
		assert.NoError(t, server.Close())
		time.Sleep(time.Minute)
	})
	return func(size int) error {
		transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
			clients, near := net.Pipe()
			far, servers := net.Pipe()
			go delay(far, near, oneWay)
			go delay(near, far, oneWay)
			listener <- counted{servers, taken}
			return clients, nil
		}}
		reply, err := (&http.Client{Transport: transport}).Post("http://node", "", bytes.NewReader(make([]byte, size)))
		if err != nil {
			return err
		}
		if reply.StatusCode != http.StatusOK {
			err = errors.New(reply.Status)
		}
		return errors.Join(err, reply.Body.Close())
	}, taken
}

func TestADistantSendersLargestBodyArrivesInTimeOverHTTP2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		post, _ := distantNode(t, 1<<30, 150*time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.Copy(io.Discard, r.Body)
			assert.NoError(t, err)
		})
		began := time.Now()
		require.NoError(t, post(api.MaxBodyBytes))
		assert.Less(t, time.Since(began), 30*time.Second, "the time that a client has for its body")
	})
}

func TestAConnectionPaysForAsMuchOfItsWindowAsIsUnread(t *testing.T) {
	const memory = 64 << 20
	answeredOf := func(size int, reads bool) (answered, held int64) {
		synctest.Test(t, func(t *testing.T) {
			post, taken := distantNode(t, memory, time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
				if reads {
					_, _ = io.Copy(io.Discard, r.Body) // its sender notices
				}
				time.Sleep(time.Minute)
			})
			var senders sync.WaitGroup
			for range 60 {
				senders.Go(func() {
					if post(size) == nil {
						atomic.AddInt64(&answered, 1)
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
			held = taken.Load()
			senders.Wait()
		})
		return answered, held
	}
	small, _ := answeredOf(100, true)
	large, _ := answeredOf(2*http2Window, true)
	assert.InDelta(t, small, large, 2, "the last may find no room for a moment")
	_, held := answeredOf(http2Window, false)
	assert.Less(t, held, int64(memory/3))
}

func TestAConnectionThatCannotPayForItsWindowWaitsAndIsNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		post, _ := distantNode(t, 64<<20, time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(5 * time.Second)
			n, err := io.Copy(io.Discard, r.Body)
			assert.NoError(t, err)
			assert.EqualValues(t, 2*http2Window, n)
		})
		var senders sync.WaitGroup
		for range 25 {
			senders.Go(func() { assert.NoError(t, post(2*http2Window)) })
			time.Sleep(100 * time.Millisecond)
		}
		senders.Wait()
	})
}

// full is a backend without room for writes.
type full struct{ api.Backend }

func (full) Room(string) error { return refusal.Busy.Errorf("no room") }

func TestAWriteThatWaitsAloneOnItsConnectionIsNotReadMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := api.NewServer(full{apitest.NewServer(nil).Backend}, sched.New(sched.Config{Cores: 1, Memory: 1 << 30}))
		s.HandleWrite("POST /", api.WriteRoute{Reply: func(w http.ResponseWriter, _ *http.Request, _ signal.Write, err error) { api.Fail(w, err) }})
		post, taken := distantNode(t, 1<<30, time.Millisecond, s.ServeHTTP)
		time.AfterFunc(time.Second/2, func() { assert.Less(t, taken.Load(), int64(2*http2Window)) })
		assert.ErrorContains(t, post(4*http2Window), "503")
	})
}

func TestAConnectionIsSharedOnlyWhileTwoTenantsHaveRequestsOnIt(t *testing.T) {
	var s sharers
	isClosed := func(c <-chan struct{}) bool {
		select {
		case <-c:
			return true
		default:
			return false
		}
	}
	s.join(sharer{"gateway", "a"})
	s.join(sharer{"gateway", "a"})
	awaited := s.several()
	assert.False(t, isClosed(awaited))
	leave := s.join(sharer{"gateway", "b"})
	assert.True(t, isClosed(awaited))
	assert.True(t, isClosed(s.several()))
	leave()
	assert.False(t, isClosed(s.several()))
}
