package sched

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type callers struct{ net.Listener }

func (callers) Accept() (net.Conn, error) { return new(caller), nil }

type caller struct {
	net.Conn
	closed bool
}

func (c *caller) Close() error {
	c.closed = true
	return nil
}

func arrive(t *testing.T, l *ConnLimiter, n int) (conns []*Conn) {
	for range n {
		conn, err := l.Accept()
		require.NoError(t, err)
		conns = append(conns, ConnOf(conn))
	}
	return conns
}

func closedOf(conns []*Conn) (places []int) {
	for i, s := range conns {
		if s.Conn.(*caller).closed {
			places = append(places, i)
		}
	}
	return places
}

func TestConnLimiterClosesTheLongestIdleButNoPeerOrRequest(t *testing.T) {
	for _, l := range []*ConnLimiter{limiterOf(80, 1000, 10), limiterOf(1000, 8, 10)} {
		conns := arrive(t, l, 8)
		conns[0].Trust()
		require.True(t, conns[1].Begin(0, 0))
		require.True(t, conns[2].Begin(0, 0))
		conns[2].End(0, 0)
		arrive(t, l, 3)
		assert.Equal(t, []int{3, 4}, closedOf(conns))
		arrive(t, l, 100)
		assert.Equal(t, []int{2, 3, 4, 5, 6, 7}, closedOf(conns))
	}
}

func TestConnLimiterKeepsRoomFromRequestsAndGetsAllBack(t *testing.T) {
	l := limiterOf(80, 1000, 10)
	conns := arrive(t, l, 2)
	require.True(t, conns[0].Begin(20, 20))
	require.True(t, conns[0].Begin(20, 20))
	assert.False(t, conns[0].Begin(1, 20))
	assert.False(t, conns[1].Begin(0, 0))
	assert.Empty(t, closedOf(arrive(t, l, 1)))

	require.NoError(t, conns[0].Close())
	assert.Equal(t, load{bytes: 40}, l.busy, "requests outlast their connection")
	conns[0].End(20, 20)
	conns[0].End(20, 20)
	assert.Equal(t, []load{{10, 1}, {}}, []load{l.all, l.busy})
}

// limiterOf returns a limiter on a node whose memory is full, so that it has just the bytes of one task.
func limiterOf(bytes, conns, connBytes int64) *ConnLimiter {
	s := New(Config{Memory: 8 * bytes})
	s.Account("tails").Add(8 * bytes)
	return NewConnLimiter(callers{}, s.Account("connections"), conns, connBytes)
}
