package sched

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	starvedAt  = 8 * time.Millisecond
	probeEvery = 10 * time.Millisecond
)

// CPU tells whether there is more work than cores, be it this process's or a
// neighbour's. It measures only while it is being asked. The zero value is ready.
type CPU struct {
	wait    mean
	probing atomic.Bool
}

// Short reports whether goroutines have lately had to wait for a core.
func (c *CPU) Short() bool {
	if c.probing.CompareAndSwap(false, true) {
		due := time.Now().Add(probeEvery)
		time.AfterFunc(probeEvery, func() { c.probe(due) })
	}
	return c.wait.get() > starvedAt
}

// probe times its own wait for a core, first as a thread and then as a goroutine.
func (c *CPU) probe(due time.Time) {
	defer c.probing.Store(false)
	runtime.Gosched()
	c.wait.add(min(time.Since(due), 6*starvedAt)) // one long wait is a pause, and says little
}

// mean follows the last few dozen values. It may miss one that races with another.
type mean struct{ atomic.Int64 }

func (m *mean) get() time.Duration  { return time.Duration(m.Load()) }
func (m *mean) add(d time.Duration) { m.Store(int64(m.get() + (d-m.get())/16)) }
