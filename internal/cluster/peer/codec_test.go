package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"pail/internal/base/spare"
	"pail/internal/store/commit"
)

// held is a connection whose reads can be held up, as those of a frozen process are.
type held struct {
	net.Conn
	thawed *atomic.Pointer[chan struct{}]
}

func (h held) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	if thawed := h.thawed.Load(); thawed != nil {
		<-*thawed
	}
	return n, err
}

// holdable is piped, with a way to stop the called end from reading. Its calls cross zones if far says so.
func holdable(t *testing.T, far func() bool, h Handler) (n *testNode, hold func() (thaw func())) {
	peers := &branch{addr: new(net.TCPAddr), conns: make(chan net.Conn), closed: make(chan struct{})}
	network := &TCP{peers: peers}
	network.Meter(NewTraffic(nil, "a", func(commit.NodeID) (string, bool) { return "b", far() }))
	transport, err := network.Join(t.Context(), 1, []byte("secret"), h)
	require.NoError(t, err)
	thawed := new(atomic.Pointer[chan struct{}])
	transport.(*caller).dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		peers.conns <- held{far, thawed}
		return near, nil
	}
	return &testNode{Transport: transport, Writer: commit.Writer{Node: 1, Addr: "pipe"}}, func() func() {
		thaw := make(chan struct{})
		thawed.Store(&thaw)
		return func() { close(thaw) }
	}
}

// gRPC still has such a request in its queue when the caller uses the buffer for something else.
func TestARequestThatWasGivenUpArrivesWholeOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls, arrived atomic.Uint64
		n, hold := holdable(t, func() bool { return calls.Add(1)%2 == 0 }, func(_ context.Context, request []byte, _ func([]byte) error) error {
			arrived.Add(1)
			assert.True(t, bytes.Equal(drawScript(binary.BigEndian.Uint64(request)).request, request))
			return nil
		})
		call := func(seed uint64, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			drawn := drawScript(seed).request
			request := append(spare.Get(len(drawn))[:0], drawn...)
			defer spare.Put(request)
			return n.Call(ctx, n.Writer, request, nil)
		}
		const rounds, each = 10, 30
		for round := range uint64(rounds) {
			require.NoError(t, call(round, time.Second))
			thaw := hold()
			var callers sync.WaitGroup
			for i := range uint64(each) {
				callers.Go(func() { assert.ErrorIs(t, call(100*round+i, time.Second), context.DeadlineExceeded) })
			}
			callers.Wait()
			thaw()
			synctest.Wait()
		}
		require.Greater(t, arrived.Load(), uint64(rounds), "some that were given up")
	})
}

func TestACallOnAHalfOpenConnectionEndsAndTheNextDialsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, hold := holdable(t, func() bool { return true }, func(_ context.Context, request []byte, reply func([]byte) error) error { return reply(request) })
		_, err := n.ask(t, n.Writer, "before")
		require.NoError(t, err)
		thaw, began := hold(), time.Now()
		_, err = n.ask(t, n.Writer, "unheard")
		assert.ErrorIs(t, err, ErrUnreachable)
		assert.Less(t, time.Since(began), 30*time.Second)
		thaw()
		replies, err := n.ask(t, n.Writer, "after")
		require.NoError(t, err)
		require.Equal(t, []string{"after"}, replies)
	})
}

func TestADamagedCompressedMessageIsRefusedOrStaysWithinItsBound(t *testing.T) {
	unpack := func(block []byte) (m incoming, err error) {
		m.loan = new(spare.Loan)
		return m, codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer{byte(farPacked)}, mem.SliceBuffer(block)}, &m)
	}
	_, err := unpack(s2.Encode(nil, make([]byte, mostPacked+1)))
	require.ErrorIs(t, err, errMalformed)
	require.ErrorIs(t, codec{}.Unmarshal(nil, new(incoming)), errMalformed)

	r := rand.New(rand.NewPCG(7, 7))
	for seed := range uint64(300) {
		request := drawScript(seed).request
		block := s2.Encode(nil, request[:min(len(request), mostPacked)])
		_, err := unpack(block[:r.IntN(len(block))])
		require.Error(t, err, "it is cut short")
		block[r.IntN(min(len(block), 16))] = byte(r.Uint32())
		if m, err := unpack(block); err == nil {
			require.LessOrEqual(t, len(m.body), mostPacked)
		}
	}
}
