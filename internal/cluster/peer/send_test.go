package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/store/commit"
)

// sluggishConn is a caller's end of a connection. It rests before each read.
type sluggishConn struct {
	net.Conn
	life context.Context
	rest *atomic.Int64
}

func (c sluggishConn) Read(p []byte) (int, error) {
	round.Sleep(c.life, time.Duration(c.rest.Load()))
	return c.Conn.Read(p)
}

// askSluggishly has a node pay for a reply with all that a tenant may hold. The caller rests before each read of it.
// If crowded, another scan of the tenant needs that memory.
func askSluggishly(t *testing.T, rest time.Duration, crowded bool) (waited time.Duration, err error) {
	life, stop := context.WithCancel(t.Context())
	defer stop()
	memory := sched.New(sched.Config{Memory: 256 << 20})
	memory.Account("tails").Add(100 << 20)
	reserve := func(ctx context.Context) *sched.Task {
		ctx, task := memory.Start(ctx, sched.LongRead, "a")
		require.NoError(t, task.Reserve(ctx, 30<<20))
		return task
	}
	var resting atomic.Int64
	peers := &branch{addr: new(net.TCPAddr), conns: make(chan net.Conn), closed: make(chan struct{})}
	transport, err := (&TCP{peers: peers}).Join(memory.Context(life), 1, []byte("secret"), func(ctx context.Context, _ []byte, reply func([]byte) error) error {
		defer reserve(ctx).End()
		resting.Store(int64(rest))
		return reply(make([]byte, 1<<20))
	})
	require.NoError(t, err)
	transport.(*caller).dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		peers.conns <- far
		return sluggishConn{near, life, &resting}, nil
	}
	ended := make(chan error)
	go func() {
		ended <- transport.Call(life, commit.Writer{Node: 1, Addr: "pipe"}, nil, func([]byte) error { return nil })
	}()
	synctest.Wait()
	resting.CompareAndSwap(int64(frozen), 0) // so it thaws after one rest

	began := time.Now()
	if crowded {
		reserve(life).End()
	}
	return time.Since(began), <-ended
}

// frozen is less than makes the caller's own gRPC give up, which a frozen one could not.
const frozen = 9 * time.Second

func TestAFrozenCallerDoesNotKeepMemoryThatOthersWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited, err := askSluggishly(t, frozen, true)
		require.Less(t, waited, 4*time.Second)
		require.ErrorIs(t, err, ErrUnreachable)
	})
}

func TestAFrozenCallerGetsItsReplyIfNobodyNeedsTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := askSluggishly(t, frozen, false)
		require.NoError(t, err)
	})
}

func TestASlowCallerGetsItsReplyThoughOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited, err := askSluggishly(t, 200*time.Millisecond, true)
		require.NoError(t, err)
		require.Greater(t, waited, 6*time.Second)
	})
}
