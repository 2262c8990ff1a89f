package bucket

import "sync"

// futileAfter is more races than ever end without a winner.
const futileAfter = 2 * maxRounds

// futility notices that the store keeps refusing to replace a version which its reads keep showing.
// No rival explains that, since one that won would have changed the ETag.
type futility struct {
	mu        sync.Mutex
	key, etag string // of the last put that was refused
	shown     bool   // by a read since then
	times     int
}

func (f *futility) read(key, etag string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if key == f.key {
		f.shown = etag == f.etag
	}
}

// refused notes a put whose If-Match did not hold, and reports whether it is futile to try again.
func (f *futility) refused(key, etag string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if key != f.key || etag != f.etag || !f.shown {
		f.times = 0
	}
	f.key, f.etag, f.shown = key, etag, false
	f.times++
	return f.times > futileAfter
}
