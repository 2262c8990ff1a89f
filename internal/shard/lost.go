package shard

import (
	"maps"
	"sync"
	"time"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// lostAfter is how long a record must stay damaged before its commit becomes a hole that hides everything.
const lostAfter = 20 * time.Second

// damagedRecords says since when each record that is needed has been missing or corrupt.
type damagedRecords struct {
	mu    sync.Mutex
	since map[commit.ID]time.Time
}

// lost notes that a record is damaged, and reports whether it has been for long enough.
func (d *damagedRecords) lost(cp *catalog.Checkpoint, id commit.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since == nil {
		d.since = map[commit.ID]time.Time{}
	}
	if _, known := d.since[id]; !known {
		maps.DeleteFunc(d.since, func(id commit.ID, _ time.Time) bool { return cp.Compacted(id) })
		d.since[id] = time.Now()
	}
	return time.Since(d.since[id]) >= lostAfter
}
