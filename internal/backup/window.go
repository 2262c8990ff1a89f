package backup

import (
	"context"
	"math"
	"sync"
	"time"

	"pail/internal/base/round"
)

// windowSpan is about the longest that a put waits for the others on a slow link.
const windowSpan = 10 * time.Second

// window keeps no more bytes in flight than have lately been moved in windowSpan, or than one part.
// Without it, the puts on a slow link share it until every one has timed out.
type window struct {
	mu       sync.Mutex
	inFlight int64
	moved    float64 // in bytes, which count less as they age
	at       time.Time
	changed  round.Broadcast
}

// enter waits for room, and returns what to call once the bytes have been moved.
func (w *window) enter(ctx context.Context, size int64) (leave func(), err error) {
	for {
		changed := w.changed.Next()
		if w.admit(size) {
			return sync.OnceFunc(func() { w.release(size) }), nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return func() {}, ctx.Err()
		}
	}
}

func (w *window) admit(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inFlight > 0 && w.inFlight+size > max(partSize, int64(w.moved)) {
		return false
	}
	w.inFlight += size
	return true
}

func (w *window) release(size int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight -= size
	w.moved = w.moved*math.Exp(-time.Since(w.at).Seconds()/windowSpan.Seconds()) + float64(size)
	w.at = time.Now()
	w.changed.Notify()
}
