package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/commit"
)

// script is all that one call will do. Both ends draw it from the seed with which the request begins.
type script struct {
	request []byte
	replies [][]byte
	failure string
	// leavesAfter is how many replies the caller takes, and cancelsAfter how long it stays, if those are not zero.
	leavesAfter  int
	cancelsAfter time.Duration
}

func drawScript(seed uint64) (s script) {
	r := rand.New(rand.NewPCG(seed, 1))
	text := func() []byte {
		near := []int{0, 100, leastPacked, largeReply, writeBytes, largeRequest, r.IntN(300 << 10), mostPacked}
		b := make([]byte, max(near[r.IntN(1+r.IntN(len(near)))]+r.IntN(3)-1, 0))
		_, _ = rand.NewChaCha8([32]byte{byte(r.Uint32()), byte(seed), byte(seed >> 8)}).Read(b)
		clear(b[r.IntN(len(b)+1):]) // so that only some are worth compressing
		return b
	}
	s.request = append(binary.BigEndian.AppendUint64(nil, seed), text()...)
	for range r.IntN(4) {
		s.replies = append(s.replies, text())
	}
	switch r.IntN(8) {
	case 0:
		s.failure = "refused: " + string(text())
	case 1:
		s.leavesAfter = 1 + r.IntN(2)
	case 2:
		s.cancelsAfter = time.Duration(1 + r.IntN(3e6))
	}
	return s
}

func TestCallsThatShareAConnectionGetExactlyTheirOwnReplies(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = l.Close() }()
	var handlers, served atomic.Int64
	network := NewTCP(l)
	network.Meter(NewTraffic(nil, "a", func(commit.NodeID) (string, bool) { return "b", served.Load() > 800 }))
	transport, err := network.Join(t.Context(), 1, []byte("secret"), func(_ context.Context, request []byte, reply func([]byte) error) error {
		handlers.Add(1)
		served.Add(1)
		defer handlers.Add(-1)
		s := drawScript(binary.BigEndian.Uint64(request))
		assert.True(t, bytes.Equal(s.request, request))
		for _, r := range s.replies {
			if err := reply(r); err != nil {
				return err
			}
			clear(r) // it was only lent
		}
		if s.failure != "" {
			return refusal.OverLimit.Errorf("%s", s.failure)
		}
		return nil
	})
	require.NoError(t, err)
	var callers sync.WaitGroup
	for caller := range uint64(16) {
		callers.Go(func() {
			for i := range uint64(100) {
				playScript(t, transport, commit.Writer{Node: 1, Addr: l.Addr().String()}, drawScript(100*caller+i))
			}
		})
	}
	callers.Wait()
	require.Eventually(t, func() bool { return handlers.Load() == 0 }, time.Minute, time.Millisecond)
}

func playScript(t *testing.T, transport Transport, to commit.Writer, s script) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if s.cancelsAfter > 0 {
		defer time.AfterFunc(s.cancelsAfter, cancel).Stop()
	}
	errLeft := errors.New("the caller has left")
	got := 0
	err := transport.Call(ctx, to, s.request, func(reply []byte) error {
		assert.True(t, got < len(s.replies) && bytes.Equal(s.replies[got], reply))
		if got++; got == s.leavesAfter {
			return errLeft
		}
		return nil
	})
	clear(s.request) // it was only lent
	switch {
	case s.leavesAfter > 0 && s.leavesAfter <= len(s.replies):
		assert.ErrorIs(t, err, errLeft)
	case err != nil && s.cancelsAfter > 0:
		assert.ErrorIs(t, err, context.Canceled)
	case s.failure != "":
		assert.True(t, err != nil && err.Error() == s.failure)
		assert.Equal(t, len(s.replies), got)
	default:
		assert.NoError(t, err)
		assert.Equal(t, len(s.replies), got)
	}
}
