package outgoing_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/outgoing"
)

// network is a listener whose connections are pipes. Those that are made before forget is called then lose all their bytes.
type network struct {
	accepted chan net.Conn
	dialled  atomic.Int64
	// forgotten is how many of the first connections are silent.
	forgotten atomic.Int64
}

func (n *network) Accept() (net.Conn, error) {
	if conn, ok := <-n.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (n *network) Close() error   { close(n.accepted); return nil }
func (n *network) Addr() net.Addr { return &net.TCPAddr{} }
func (n *network) forget()        { n.forgotten.Store(n.dialled.Load()) }

func (n *network) dial(context.Context, string, string) (net.Conn, error) {
	number := n.dialled.Add(1)
	client, near := net.Pipe()
	far, server := net.Pipe()
	relay := func(to, from net.Conn) {
		_, _ = io.Copy(writer(func(p []byte) (int, error) {
			if number <= n.forgotten.Load() {
				return len(p), nil
			}
			return to.Write(p)
		}), from)
		_ = to.Close()
	}
	go relay(near, far)
	go relay(far, near)
	n.accepted <- server
	return client, nil
}

type writer func([]byte) (int, error)

func (w writer) Write(p []byte) (int, error) { return w(p) }

// serveHTTP2 returns a request to a server that takes some time for each, and the network between.
func serveHTTP2(t *testing.T, takes, timeout time.Duration) (get func() error, between *network) {
	between = &network{accepted: make(chan net.Conn)}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(takes) })}
	go func() { _ = server.Serve(between) }()
	t.Cleanup(func() { _ = server.Close() })
	transport := outgoing.Brief.Transport()
	transport.Proxy = nil
	transport.Protocols = protocols
	transport.DialContext = between.dial
	return func() error {
		reply, err := outgoing.Client(transport, timeout).Get("http://server/")
		if err != nil {
			return err
		}
		return reply.Body.Close()
	}, between
}

func TestASilentConnectionIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		get, between := serveHTTP2(t, 0, time.Second)
		require.NoError(t, get())
		between.forget()
		began := time.Now()
		for get() != nil {
			require.LessOrEqual(t, time.Since(began), time.Duration(outgoing.Brief))
		}
		require.EqualValues(t, 2, between.dialled.Load())
	})
}

func TestTheConnectionToASlowServerIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		get, between := serveHTTP2(t, time.Hour, 0)
		require.NoError(t, get())
		require.EqualValues(t, 1, between.dialled.Load())
	})
}
