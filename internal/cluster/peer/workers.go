package peer

import (
	"sync"

	"pail/internal/base/round"
)

// workers runs each handler on a goroutine that has run one before, if any is idle, since its stack has grown already.
// The one that has rested least goes first, as its stack is still in the processor's cache.
type workers struct {
	mu      sync.Mutex
	idle    []chan job
	stopped bool
}

type job struct {
	call    *servedCall
	request []byte
}

func (w *workers) start(j job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := len(w.idle) - 1
	if last < 0 {
		go w.work(j)
		return
	}
	w.idle[last] <- j
	w.idle = w.idle[:last]
}

func (w *workers) work(j job) {
	round.GrowStack()
	next := make(chan job, 1)
	for more := true; more; j, more = <-next {
		j.call.answer(j.request)
		if !w.rest(next) {
			return
		}
	}
}

func (w *workers) rest(next chan job) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopped {
		w.idle = append(w.idle, next)
	}
	return !w.stopped
}

// dismiss ends the idle, so that those of a burst do not stay. If it is for good, the others end with their jobs.
func (w *workers) dismiss(forGood bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.idle {
		close(next)
	}
	w.idle = nil
	w.stopped = forGood
}
