package peer

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"pail/internal/health"
	"pail/internal/sched"
)

const (
	// largeRequest is the size from which a caller waits for room before it sends a request. gRPC by itself takes in all that any caller sends.
	largeRequest = 128 << 10
	// slowestCaller is the speed, in bytes a second, below which a caller loses its room to the next.
	slowestCaller = 10 << 20
)

// inbox is the memory for the large requests that are on their way to this node.
type inbox struct {
	limit   int64
	room    *semaphore.Weighted
	account *sched.Account
}

func newInbox(memory *sched.Scheduler) *inbox {
	limit := memory.TaskBytes()
	return &inbox{limit, semaphore.NewWeighted(limit), memory.Account("writes")}
}

// sizeOf returns the message that asks for room. Its first byte is zero, so a node that knows no such message answers it as a ping.
func sizeOf(request []byte) outgoing {
	return outgoing{asksRoom, mem.SliceBuffer(binary.BigEndian.AppendUint64(nil, uint64(len(request))))}
}

// receive returns a line's next request.
func (in *inbox) receive(s grpc.ServerStream) (incoming, error) {
	var m incoming
	if err := s.RecvMsg(&m); err != nil || m.kind != asksRoom {
		return m, err
	}
	if len(m.body) != 8 {
		return m, errors.New("the size of a request between nodes is malformed")
	}
	size := int64(min(binary.BigEndian.Uint64(m.body), uint64(in.limit)))
	held := min(2*size, in.limit) // in gRPC's pieces, and whole
	if err := in.room.Acquire(s.Context(), held); err != nil {
		return m, err
	}
	release := sync.OnceFunc(func() { in.room.Release(held) })
	defer release()
	defer time.AfterFunc(health.DeadAfter/3+time.Duration(size/slowestCaller)*time.Second, release).Stop()
	in.account.Add(held)
	defer in.account.Add(-held)
	if err := s.SendMsg(outgoing{succeeded, mem.SliceBuffer(nil)}); err != nil {
		return m, err
	}
	err := s.RecvMsg(&m)
	return m, err
}
