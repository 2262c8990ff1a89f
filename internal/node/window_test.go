package node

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
	"pail/internal/sched"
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

// distantNode serves a handler with some memory, and returns a function that sends it a body over a new HTTP/2 connection.
func distantNode(t *testing.T, memory int64, oneWay time.Duration, handler http.HandlerFunc) (post func(bytes int) error) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, Handler: handler}
	require.NoError(t, chargeRequests(server, func(*http.Request) (string, bool) { return "a", true }))
	listener := make(pipes)
	go func() { _ = server.Serve(limitConns(sched.New(sched.Config{Memory: memory}), listener)) }()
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
			listener <- servers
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
	}
}

func TestADistantSendersLargestBodyArrivesInTimeOverHTTP2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		post := distantNode(t, 1<<30, 150*time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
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
	answeredOf := func(size int, reads bool) (answered int64) {
		synctest.Test(t, func(t *testing.T) {
			post := distantNode(t, memory, time.Millisecond, func(_ http.ResponseWriter, r *http.Request) {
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
			senders.Wait()
		})
		return answered
	}
	assert.InDelta(t, answeredOf(100, true), answeredOf(2*http2Window, true), 2, "the last may find no room for a moment")
	assert.Less(t, answeredOf(http2Window, false)*http2Window, int64(memory/3))
}
