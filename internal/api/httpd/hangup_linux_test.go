package httpd

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsWhoseClientsGaveUpInTheQueueAreNeverServed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	send := func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = conn.Write([]byte(text))
		require.NoError(t, err)
		return conn
	}
	for range 50 {
		require.NoError(t, send("gone").Close())
	}
	patient := send("here")
	time.Sleep(1200 * time.Millisecond)

	conn, err := living{listener}.Accept()
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	text := make([]byte, 4)
	_, err = io.ReadFull(conn, text)
	require.NoError(t, err)
	require.Equal(t, "here", string(text))

	require.False(t, hungUp(conn))
	require.NoError(t, patient.Close())
	require.Eventually(t, func() bool { return hungUp(conn) }, time.Minute, time.Millisecond)
}
