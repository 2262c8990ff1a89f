package peer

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
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/commit"
)

type testNode struct {
	Transport
	commit.Writer
	network *TCP
	calls   atomic.Int32
}

// start runs a node that answers each request twice with the request, or refuses "no".
func start(t *testing.T, id commit.NodeID, secret string) *testNode {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	n := &testNode{Writer: commit.Writer{Node: id, Addr: l.Addr().String()}, network: NewTCP(l)}
	n.Transport, err = n.network.Join(t.Context(), id, []byte(secret), func(_ context.Context, request []byte, reply func([]byte) error) error {
		if n.calls.Add(1); string(request) == "no" {
			return refusal.OverLimit.Errorf("too much")
		}
		_ = reply(request)
		return reply(request)
	})
	require.NoError(t, err)
	return n
}

func (n *testNode) ask(t *testing.T, to commit.Writer, request string) (replies []string, err error) {
	err = n.Call(t.Context(), to, []byte(request), func(reply []byte) error {
		replies = append(replies, string(reply))
		return nil
	})
	return replies, err
}

func TestRepliesAndRefusalsCrossOver(t *testing.T) {
	a, b := start(t, 1, "secret"), start(t, 2, "secret")
	replies, err := a.ask(t, b.Writer, "hello")
	require.NoError(t, err)
	require.Equal(t, []string{"hello", "hello"}, replies)
	_, err = a.ask(t, b.Writer, "no")
	require.EqualError(t, err, "too much")
	require.Equal(t, refusal.OverLimit, refusal.Of(err))
}

func TestANodeOfAnotherStoreIsRefused(t *testing.T) {
	a, b := start(t, 1, "secret"), start(t, 2, "other")
	_, err := a.ask(t, b.Writer, "hello")
	require.ErrorIs(t, err, ErrUnreachable)
	require.Zero(t, b.calls.Load())
}

func TestAClientThatTrustsAnyServerIsStillRefused(t *testing.T) {
	a, b := start(t, 1, "other"), start(t, 2, "secret")
	config, err := tlsConfig([]byte("other"))
	require.NoError(t, err)
	config.VerifyConnection = nil
	a.Transport = newCaller(config)
	_, err = a.ask(t, b.Writer, "hello")
	require.ErrorIs(t, err, ErrUnreachable)
	require.Zero(t, b.calls.Load())
}

func TestANewProcessAtAnOldAddressDoesNotAnswerForTheOld(t *testing.T) {
	a, b := start(t, 1, "secret"), start(t, 2, "secret")
	_, err := a.ask(t, commit.Writer{Node: 3, Addr: b.Addr}, "hello")
	require.ErrorIs(t, err, ErrUnreachable)
	require.Zero(t, b.calls.Load())
}

func TestClientsShareThePort(t *testing.T) {
	n := start(t, 1, "secret")
	go func() { _ = http.Serve(n.network.Clients, http.NotFoundHandler()) }()
	reply, err := http.Get("http://" + n.Addr)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusNotFound, reply.StatusCode)
}

type tap struct {
	sync.Mutex
	bytes.Buffer
}

func (t *tap) Write(p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	return t.Buffer.Write(p)
}

func TestNothingCrossesInTheClear(t *testing.T) {
	a, b := start(t, 1, "secret"), start(t, 2, "secret")
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = proxy.Close() }()
	var seen tap
	go func() {
		in, err := proxy.Accept()
		if err != nil {
			return
		}
		out, _ := net.Dial("tcp", b.Addr)
		go func() { _, _ = io.Copy(out, io.TeeReader(in, &seen)) }()
		_, _ = io.Copy(in, io.TeeReader(out, &seen))
	}()
	replies, err := a.ask(t, commit.Writer{Node: 2, Addr: proxy.Addr().String()}, "a tenant's private rows")
	require.NoError(t, err)
	require.Len(t, replies, 2)
	seen.Lock()
	defer seen.Unlock()
	require.NotZero(t, seen.Len())
	require.NotContains(t, seen.String(), "private")
}

// The handler pays for a reply, so the reply must not outlast it.
func TestALargeReplyHoldsItsHandlerUntilTheCallerTakesIt(t *testing.T) {
	for _, takes := range []bool{true, false} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer func() { _ = l.Close() }()
		sent := make(chan struct{}, 1)
		_, err = NewTCP(l).Join(t.Context(), 2, []byte("secret"), func(_ context.Context, _ []byte, reply func([]byte) error) error {
			_ = reply(nil)
			_ = reply(make([]byte, 4*window))
			sent <- struct{}{}
			return nil
		})
		require.NoError(t, err)
		errLeft := errors.New("the caller has left")
		err = start(t, 1, "secret").Call(t.Context(), commit.Writer{Node: 2, Addr: l.Addr().String()}, nil, func(reply []byte) error {
			if len(reply) > 0 {
				return nil
			}
			time.Sleep(300 * time.Millisecond)
			require.Empty(t, sent)
			if takes {
				return nil
			}
			return errLeft
		})
		require.Equal(t, takes, err == nil, err)
		<-sent
	}
}
