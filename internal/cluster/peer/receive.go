package peer

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pail/internal/health"
	"pail/internal/sched"
)

const (
	// largeRequest is the size from which a caller waits for room before it sends a request.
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

// receive tells a caller when there is room for its request, and returns that.
func (in *inbox) receive(c *servedCall, asked []byte) ([]byte, error) {
	if len(asked) != sizeFieldLen {
		return nil, errMalformed
	}
	size := int64(min(binary.BigEndian.Uint64(asked), uint64(in.limit)))
	held := min(2*size, in.limit) // as it comes, and decoded
	if err := in.room.Acquire(c, held); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { in.room.Release(held) })
	defer release()
	defer time.AfterFunc(health.DeadAfter/3+time.Duration(size/slowestCaller)*time.Second, release).Stop()
	in.account.Add(held)
	defer in.account.Add(-held)
	c.conn.tell(hasRoom, c.number, nil)
	select {
	case request := <-c.large:
		return request, nil
	case <-c.Done():
		return nil, c.Err()
	}
}
