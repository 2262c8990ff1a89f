package shard

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// leastWindow is so little that it fills no link.
	leastWindow = 1 << 20
	// queueDelay is how much longer than on idle links a fetch may take before the window shrinks.
	queueDelay = reviewEvery / 10
)

// window bounds the bytes of the gaps that are being fetched. Loading asks for all of a tail at once, over
// the links that new commits need too. So the window grows only while fetches are about as quick as the
// quickest, and shrinks when they queue somewhere. Each fetch is taken to be as large as recent ones were.
//
// The quickest may have come from a peer's memory, or have had no rows. So a fetch that is slow though the
// window was nearly shut shows what the links take when idle, and from then on that counts as the quickest.
type window struct {
	most int64

	mu       sync.Mutex
	size     int64
	used     int64
	recent   int64
	quickest time.Duration
	idle     time.Duration // the least that quickest may be
	open     time.Time     // when the window last was more than nearly shut
	waiting  []chan int64
	urgent   int // how many of those, at the front
}

func (w *window) init(most int64) {
	w.most = most
	w.size = leastWindow
	w.recent = leastWindow / 4
}

// enter waits for room, and returns the bytes to give to leave. An urgent fetch goes before those that are not.
func (w *window) enter(ctx context.Context, urgent bool) (bytes int64, err error) {
	admitted := make(chan int64, 1)
	w.mu.Lock()
	if urgent {
		w.waiting = slices.Insert(w.waiting, w.urgent, admitted)
		w.urgent++
	} else {
		w.waiting = append(w.waiting, admitted)
	}
	w.admit()
	w.mu.Unlock()
	select {
	case bytes = <-admitted:
		return bytes, nil
	case <-ctx.Done(): // the node is stopping
		return 0, context.Cause(ctx)
	}
}

// admit lets in the fetches that fit, and always one. w.mu must be held.
func (w *window) admit() {
	bytes := max(w.recent, w.size/fetchesAtOnce)
	for len(w.waiting) > 0 && (w.used == 0 || w.used+bytes <= w.size) {
		w.used += bytes
		w.waiting[0] <- bytes
		w.waiting = w.waiting[1:]
		w.urgent = max(w.urgent-1, 0)
	}
}

// arrived notes how large a fetch was, and how long it took to come.
func (w *window) arrived(bytes int64, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recent = max(bytes, w.recent/8*7)
	if w.quickest == 0 || took < w.quickest {
		w.quickest = max(took, w.idle)
	}
	step := max(w.recent, w.size/fetchesAtOnce)
	if w.size > min(2*max(leastWindow, step), fetchesAtOnce/4*step) { // many small fetches queue for a reader, however few their bytes
		w.open = time.Now()
	}
	if late := 2*w.quickest + queueDelay; took > late {
		step = -step
		if time.Since(w.open) > took {
			w.idle = late // and no more, since it may have stalled
			w.quickest = late
		}
	}
	w.size = min(max(w.size+step, leastWindow), w.most)
}

func (w *window) leave(bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used -= bytes
	w.admit()
	if w.used == 0 { // the links may be quite different by the next time
		w.size = leastWindow
		w.quickest = 0
		w.idle = 0
	}
}
