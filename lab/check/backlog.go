package check

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const (
	// compactWithin is how long after the last fault compaction may take to be seen keeping up.
	compactWithin = 3 * time.Minute
	// smallBacklog is in epochs: three times what the default --compact-interval leaves.
	smallBacklog = 45
	// steadyFor is how long a backlog must not grow. No checkpoint may be half as old meanwhile, so at least two are written.
	steadyFor = 20 * time.Second
)

// awaitCompaction waits until a node shows a small backlog that has shrunk, or that stays as it is while checkpoints go on.
// The backlog is that of the shard furthest behind, so under load it grows with each checkpoint while any shard cannot flush.
func (c *Client) awaitCompaction(ctx context.Context, node Node) error {
	ctx, cancel := context.WithTimeout(ctx, compactWithin)
	defer cancel()
	var largest float64
	steadySince := time.Now()
	for sleep(ctx, 500*time.Millisecond) {
		e, _, body := c.Do(ctx, node, http.MethodGet, Request{Path: "/metrics"})
		if !e.OK() {
			steadySince = time.Now()
			continue
		}
		backlog := Metric(body, "pail_compaction_backlog_epochs")
		if backlog > largest || Metric(body, "pail_checkpoint_age_seconds") >= steadyFor.Seconds()/2 {
			steadySince = time.Now()
		}
		keepsUp := backlog <= 1 || backlog < largest || time.Since(steadySince) >= steadyFor
		if keepsUp && backlog < smallBacklog {
			return nil
		}
		largest = max(largest, backlog)
	}
	return fmt.Errorf("compaction does not keep up %s after the last fault: %s showed a backlog of %.0f epochs", compactWithin, node.Name, largest)
}
