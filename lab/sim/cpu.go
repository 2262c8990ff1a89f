package sim

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// timeSlice is how long Go lets a goroutine run while others wait.
	timeSlice = 10 * time.Millisecond
	// negligible work takes its core's time, but is not worth a timer of its own.
	negligible = 250 * time.Microsecond
)

// Costs is the CPU time that a host's work takes. The zero value makes all work free.
type Costs struct {
	// Request is for a client's request, even a refused one, and Decode for a write's body.
	Request, Decode time.Duration
	// Message is paid by each end for a call or a reply, and Connection for the first call to a peer.
	Message, Connection time.Duration
	// BucketRequest is for any request to the bucket.
	BucketRequest time.Duration
	// KiB is for the bytes of messages and objects, and CheckpointKiB for encoding or decoding the catalog's.
	KiB, CheckpointKiB time.Duration
	// Add, Flush and Merge are for each row.
	Add, Flush, Merge time.Duration
	// Skip, unless it is zero, takes the place of Add for the rows of a chunk that lie outside the tail's keys.
	Skip time.Duration
	// ShortScan is for a scan of metrics or traces, and LongScan for one of logs.
	ShortScan, LongScan time.Duration
	// Warm is for filling the cache of metrics for all keys. A shard pays for its share of them.
	Warm time.Duration
}

// realCosts is for one write and one read of the fleet at scale 1, on an aged store.
// journal/simulation.md says which profiles the figures come from.
var realCosts = Costs{
	Request:       150 * time.Microsecond,
	Decode:        1200 * time.Microsecond,
	Message:       25 * time.Microsecond,
	Connection:    1500 * time.Microsecond,
	BucketRequest: 200 * time.Microsecond,
	KiB:           2 * time.Microsecond,
	CheckpointKiB: 30 * time.Microsecond,
	Add:           150 * time.Microsecond / rowsPerWrite,
	Flush:         600 * time.Microsecond / rowsPerWrite,
	Merge:         500 * time.Microsecond / rowsPerWrite,
	ShortScan:     3 * time.Millisecond,
	LongScan:      60 * time.Millisecond,
	Warm:          700 * time.Second,
}

const (
	// rowsPerWrite is the size of a book's slot, which stands for one write of the fleet.
	rowsPerWrite = 18
	// longShare of the reads are panels and searches.
	longShare = 0.19
	// What a timed operation waits for is weighted only so far, or it would be slow on idle cores.
	maxDecodeWeight = 20
	maxShortWeight  = 4
)

// CostsFor returns the costs under which each write and each read stands for so many
// of the fleet's, at some scale. Rules stay short, and the long reads make up for it.
func CostsFor(scale, writeWeight, readWeight float64) Costs {
	c := realCosts
	shortWeight := min(readWeight, maxShortWeight)
	c.Request = times(c.Request, shortWeight)
	c.Decode = times(c.Decode, min(writeWeight, maxDecodeWeight))
	c.Add = times(c.Add, writeWeight)
	c.Flush = times(c.Flush, writeWeight)
	c.Merge = times(c.Merge, writeWeight)
	unpaid := times(c.ShortScan, (readWeight-shortWeight)*(1-longShare)/longShare)
	c.LongScan = times(c.LongScan, readWeight) + unpaid
	c.ShortScan = times(c.ShortScan, shortWeight)
	c.Warm = times(c.Warm, scale)
	return c
}

func times(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

func (c Costs) message(data []byte) time.Duration { return c.Message + perKiB(c.KiB, data) }

func perKiB(cost time.Duration, data []byte) time.Duration {
	return cost * time.Duration(len(data)) >> 10
}

// cpu is a host's cores. Like Go's scheduler it has no priorities: work waits in
// one queue, runs for a time slice at most, and then goes to the back.
type cpu struct {
	mu   sync.Mutex
	free []time.Time // when each core has done all that is queued for it
	used time.Duration
	// plenty, once it is set, makes all work free.
	plenty *atomic.Bool
}

func newCPU(cores int, plenty *atomic.Bool) *cpu {
	return &cpu{free: make([]time.Time, max(cores, 1)), plenty: plenty}
}

// enqueue queues one slice of work, and returns how long it is until that is done.
func (c *cpu) enqueue(work time.Duration) time.Duration {
	if work == 0 || c.plenty.Load() {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	core := 0
	for i, free := range c.free {
		if free.Before(c.free[core]) {
			core = i
		}
	}
	now := time.Now()
	start := now
	if c.free[core].After(now) {
		start = c.free[core]
	}
	c.free[core] = start.Add(work)
	c.used += work
	return c.free[core].Sub(now)
}

// spend returns once some work is done. Nothing can interrupt it.
func (c *cpu) spend(work time.Duration) {
	for ; work > 0; work -= timeSlice {
		if wait := c.enqueue(min(work, timeSlice)); wait > negligible {
			time.Sleep(wait)
		}
	}
}

// Used returns the CPU time that the host has taken.
func (h *Host) Used() time.Duration {
	h.cpu.mu.Lock()
	defer h.cpu.mu.Unlock()
	return h.cpu.used
}
