package peer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/sched"
	"pail/internal/store/commit"
)

// haltingConn is a caller's end of a connection. It rests once, in the middle of a large request.
type haltingConn struct {
	net.Conn
	rest    time.Duration
	written int
	halted  *atomic.Int64
}

func (c *haltingConn) Write(p []byte) (int, error) {
	if c.written += len(p); c.written > 1<<20 && c.rest > 0 {
		c.halted.Add(1)
		time.Sleep(c.rest)
		c.rest = 0
	}
	return c.Conn.Write(p)
}

func TestLargeRequestsAreSentOnlyAsThereIsRoomAndAFrozenOneLosesIts(t *testing.T) {
	const callers, size, frozenFor = 12, 4 << 20, 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		memory := sched.New(sched.Config{Memory: 256 << 20})
		peers := &branch{addr: new(net.TCPAddr), conns: make(chan net.Conn), closed: make(chan struct{})}
		_, err := (&TCP{peers: peers}).Join(memory.Context(t.Context()), 1, []byte("secret"), func(_ context.Context, request []byte, _ func([]byte) error) error {
			assert.Equal(t, size, len(request))
			return nil
		})
		require.NoError(t, err)
		var halted atomic.Int64
		var calls sync.WaitGroup
		defer calls.Wait()
		for range callers {
			transport, err := Dial(t.Context(), []byte("secret"))
			require.NoError(t, err)
			transport.(*caller).dial = func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				peers.conns <- far
				return &haltingConn{Conn: near, rest: frozenFor, halted: &halted}, nil
			}
			calls.Go(func() {
				assert.NoError(t, transport.Call(t.Context(), commit.Writer{Node: 1, Addr: "pipe"}, make([]byte, size), nil))
			})
		}
		time.Sleep(100 * time.Millisecond)
		assert.Equal(t, memory.TaskBytes(), halted.Load()*2*size)
		time.Sleep(frozenFor - time.Second)
		assert.EqualValues(t, callers, halted.Load())
	})
}
