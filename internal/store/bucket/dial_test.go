package bucket

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADialEndsWithItsAttempt(t *testing.T) {
	dial := dialWhileWanted(func(ctx context.Context, _, _ string) (net.Conn, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(10 * time.Second):
			return nil, nil
		}
	})
	attempt, giveUp := context.WithCancel(t.Context())
	giveUp()
	_, err := dial(context.WithoutCancel(markAttempt(attempt)), "tcp", "store")
	require.ErrorIs(t, err, context.Canceled)
}

// A connection that is closed in the usual way keeps its port for a minute. One that is reset does not.
func TestAnAttemptThatIsGivenUpResetsItsConnection(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	b, err := Open(t.Context(), "s3://pail?endpoint=http://"+listener.Addr().String())
	require.NoError(t, err)
	c := NewClient(b, ClientOptions{NoHedging: true})
	go func() { _, _ = c.Get(t.Context(), "key", GetOptions{}) }()

	conn, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	request := make([]byte, 4096)
	_, err = conn.Read(request)
	c.Close()
	for err == nil {
		_, err = conn.Read(request)
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
