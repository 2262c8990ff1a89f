package check

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"pail/internal/compact"
)

const (
	// compactWithin is how long after the last fault compaction may take to be seen keeping up.
	compactWithin = 3 * time.Minute
	// smallBacklog is in epochs: three times what the default --compact-interval leaves.
	smallBacklog = 45
	// steadyFor is the least time that a backlog must not grow. No checkpoint may be half as old meanwhile, so at least two are written.
	steadyFor = 20 * time.Second
)

// awaitCompaction waits until a node shows a small backlog that has shrunk, or that stays as it is while checkpoints go on.
// The backlog is that of the shard furthest behind, so under load it grows with each checkpoint while any shard cannot flush.
func (c *Client) awaitCompaction(ctx context.Context, node Node) error {
	ctx, cancel := context.WithTimeout(ctx, compactWithin)
	defer cancel()
	var largest float64
	gap := compact.CheckpointInterval.Seconds() // the longest between two checkpoints
	steadySince := time.Now()
	for sleep(ctx, 500*time.Millisecond) {
		e, _, body := c.Do(ctx, node, http.MethodGet, Request{Path: "/metrics"})
		if !e.OK() {
			steadySince = time.Now()
			continue
		}
		backlog := Metric(body, "pail_compaction_backlog_epochs")
		age := Metric(body, "pail_checkpoint_age_seconds")
		if backlog > largest || age >= steadyFor.Seconds()/2 {
			steadySince = time.Now()
		} else {
			gap = max(gap, age)
		}
		// A shard that has only just got stuck does not show until it has fallen behind all the others.
		steady := time.Since(steadySince).Seconds() >= steadyFor.Seconds()+backlog*gap
		keepsUp := backlog <= 1 || backlog < largest || steady
		if keepsUp && backlog < smallBacklog {
			return nil
		}
		largest = max(largest, backlog)
	}
	return fmt.Errorf("compaction does not keep up %s after the last fault: %s showed a backlog of %.0f epochs", compactWithin, node.Name, largest)
}
