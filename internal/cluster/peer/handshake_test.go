package peer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
)

func TestAPeerThatIsSlowToShakeHandsHasToDoSoOnlyOnce(t *testing.T) {
	t.Parallel()
	a := start(t, 1, "secret")
	b := start(t, 2, "secret")
	slow, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = slow.Close() }()
	go func() {
		in, err := slow.Accept()
		if err != nil {
			return
		}
		defer func() { _ = in.Close() }()
		_ = slow.Close()
		time.Sleep(dialTimeout + time.Second)
		out, err := net.Dial("tcp", b.Addr)
		if err != nil {
			return
		}
		defer func() { _ = out.Close() }()
		go func() { _, _ = io.Copy(in, out) }()
		_, _ = io.Copy(out, in)
	}()
	replies, err := a.ask(t, commit.Writer{Node: 2, Addr: slow.Addr().String()}, "hello")
	require.NoError(t, err)
	require.Len(t, replies, 2)
}
