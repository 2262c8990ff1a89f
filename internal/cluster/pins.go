package cluster

import (
	"sync"
	"time"
)

// oldestScan remembers when the oldest of this node's long scans began. Each says so with every report.
type oldestScan struct {
	mu          sync.Mutex
	began, seen time.Time
}

func (o *oldestScan) running(began time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !began.After(o.began) || time.Since(o.seen) > 2*reportEvery {
		o.began = began
		o.seen = time.Now()
	}
}

// age outlasts a scan that has ended for long enough that the next oldest has reported.
func (o *oldestScan) age() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.seen) > 5*reportEvery {
		return 0
	}
	return time.Since(o.began)
}

// Spare makes a read that has many rounds count as one scan. It must be called every second.
func (c *Cluster) Spare(began time.Time) { c.oldestScan.running(began) }

// LongestScan returns for how long the oldest scan has been running, on the nodes whose heartbeats come to this one.
func (c *Cluster) LongestScan() (longest time.Duration) {
	c.followers.mu.Lock()
	defer c.followers.mu.Unlock()
	for _, f := range c.followers.byID {
		if time.Since(f.heard) < takeOverAfter {
			longest = max(longest, f.scanning)
		}
	}
	return longest
}
