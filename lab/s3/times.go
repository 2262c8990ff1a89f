package s3

import (
	"maps"
	"sync"
	"time"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// mostMillis is the time from which puts are counted together.
const mostMillis = 1000

// Times counts single puts by how many whole milliseconds they took. It has "segment" and "record" for all of
// a put's time, and "segment_body" for the part that the body took to arrive, which comes on top of the profile's delays.
type Times map[string]map[int]int64

func (t Times) add(name string, millis int, puts int64) {
	if t[name] == nil {
		t[name] = map[int]int64{}
	}
	t[name][millis] += puts
}

// timer keeps the Times of a Server.
type timer struct {
	mu    sync.Mutex
	times Times
}

// observe notes a put that has been answered.
func (t *timer) observe(key string, body, whole time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	note := func(name string, took time.Duration) { t.times.add(name, min(int(took.Milliseconds()), mostMillis), 1) }
	if _, ok := keyIn(segment.Folder, key); ok {
		note("segment", whole)
		note("segment_body", body)
	} else if _, ok := keyIn(commit.CommitsFolder, key); ok {
		note("record", whole)
	}
}

func (t *timer) read() Times {
	t.mu.Lock()
	defer t.mu.Unlock()
	times := Times{}
	for name, counts := range t.times {
		times[name] = maps.Clone(counts)
	}
	return times
}
