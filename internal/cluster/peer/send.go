package peer

import (
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	"pail/internal/health"
	"pail/internal/sched"
)

const (
	largeReply = 32 << 10
	// A caller is frozen if it takes less than a largeReply in frozenTicks. They are counted, so that a node
	// that has itself been stopped does not blame its callers.
	frozenTicks = 12
	sendTick    = health.DeadAfter / frozenTicks
)

// send returns only once a large reply has left this node's memory, or the call has ended.
// gRPC by itself queues a message of any size, for as long as the caller does not take it.
//
// It hangs up on a frozen caller if other work is waiting for memory. Nothing less makes gRPC drop what it has queued.
func send(s grpc.ServerStream, reply []byte, far bool, memory *sched.Scheduler) error {
	sent := make(chan struct{})
	m := messageOf(reply, far, sent)
	small := m.body.Len() < largeReply
	err := s.SendMsg(m)
	m.body.Free()
	if small || err != nil {
		return err
	}
	ticker := time.NewTicker(sendTick)
	defer ticker.Stop()
	watch := newSendWatch(s)
	for {
		select {
		case <-sent:
			return nil
		case <-s.Context().Done():
			return s.Context().Err()
		case <-ticker.C:
			watch.tick()
		}
		if watch.still >= frozenTicks && memory.MemoryAwaited() {
			_ = watch.conn.Close() // which ends all of its calls
		}
	}
}

// sendWatch counts the ticks for which a caller has taken next to nothing.
type sendWatch struct {
	conn    *servedConn
	written int64 // when the count began
	still   int
}

func newSendWatch(s grpc.ServerStream) sendWatch {
	caller, _ := grpcpeer.FromContext(s.Context()) // every stream that is served has one
	conn := caller.AuthInfo.(servedInfo).conn
	return sendWatch{conn: conn, written: conn.written.Load()}
}

func (w *sendWatch) tick() {
	w.still++
	if written := w.conn.written.Load(); written-w.written >= largeReply {
		w.written = written
		w.still = 0
	}
}

// servedConn is a connection that a caller has made, below TLS.
type servedConn struct {
	net.Conn
	written atomic.Int64
}

func (c *servedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.written.Add(int64(n))
	return n, err
}

// servedInfo brings a connection to the handlers of its calls.
type servedInfo struct {
	credentials.AuthInfo
	conn *servedConn
}
