package peer

import (
	"errors"
	"time"

	"pail/internal/health"
)

const (
	// window is the size of a reply beyond which it waits until the caller has taken those before it, one of which may ask it to pay.
	window = 1 << 20
	// A caller is frozen if it takes less than leastTaken in frozenTicks. They are counted, so that a node
	// that has itself been stopped does not blame its callers.
	leastTaken  = 32 << 10
	frozenTicks = 12
	sendTick    = health.DeadAfter / frozenTicks
)

var (
	errCallEnded = errors.New("the call has ended")
	errFrozen    = errors.New("the caller takes no replies, and others wait for their memory")
)

// reply returns only once all but the last pieces of a reply have left this node's memory, or the call has ended.
func (c *servedCall) reply(reply []byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if c.Err() != nil {
		return errCallEnded
	}
	watch := sendWatch{call: c}
	defer watch.stop()
	if len(reply) > window {
		room := c.room.Next()
		c.conn.tell(asksRoom, c.number, sizeOf(reply))
		if err := watch.wait(room); err != nil {
			return err
		}
	}
	when := atOnce
	if c.concluding.Load() {
		when = withNext
	}
	return c.conn.send(message{data, c.number, reply}, when, watch.wait)
}

// sendWatch counts the ticks for which a caller has taken next to nothing.
type sendWatch struct {
	call    *servedCall
	ticker  *time.Ticker // nil until the first wait
	written int64        // when the count began
	still   int
}

// wait is a waiter. It hangs up on a frozen caller if other work is waiting for memory.
func (w *sendWatch) wait(done <-chan struct{}) error {
	conn := w.call.conn
	if w.ticker == nil {
		w.ticker = time.NewTicker(sendTick)
		w.written = conn.below.written.Load()
	}
	for {
		select {
		case <-done:
			return nil
		case <-w.call.Done():
			return errCallEnded
		case <-w.ticker.C:
		}
		w.still++
		if written := conn.below.written.Load(); written-w.written >= leastTaken {
			w.written = written
			w.still = 0
		}
		if w.still >= frozenTicks && conn.memory.MemoryAwaited() {
			conn.close(errFrozen) // which ends all of its calls
		}
	}
}

func (w *sendWatch) stop() {
	if w.ticker != nil {
		w.ticker.Stop()
	}
}
