package rules

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
)

const (
	// maxAhead is how far evaluations may run ahead of the bucket's clock, as far as the node can tell it. A group
	// is never evaluated twice for one time, so it would be silent for all of the
	// future that a node with a fast clock had evaluated.
	maxAhead = 3 * time.Second
	// A checkpoint that seems this much older than those before it shows that a clock was set.
	clockStep = 30 * time.Second
)

// bucketClock follows the bucket's clock, from the times of its checkpoints. It is never ahead of it.
type bucketClock struct {
	mu   sync.Mutex
	last time.Time // of the latest checkpoint
	// stored is the time of the checkpoint that was seen soonest after it was stored.
	stored, seen time.Time
}

// bucketTime returns the time by the bucket's clock, or by the node's if it cannot be told.
func (r *Ruler) bucketTime() time.Time {
	c := &r.bucketClock
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	stored := r.Members.Current().Stored
	if stored.IsZero() {
		return now
	}
	expected := c.stored.Add(now.Sub(c.seen))
	if c.last.IsZero() || !stored.Equal(c.last) && (stored.After(expected) || expected.Sub(stored) > clockStep) {
		c.stored = stored
		c.seen = now
	}
	c.last = stored
	return c.stored.Add(now.Sub(c.seen))
}

// now returns the time up to which groups are evaluated: this node's, unless that is too far ahead.
func (r *Ruler) now() time.Time {
	limit := r.bucketTime().Add(maxAhead)
	if now := time.Now(); now.Before(limit) {
		return now
	}
	return limit
}

// latestNow returns the time by whichever clock is further on. An alert that expires by it does not arrive expired.
func (r *Ruler) latestNow() time.Time {
	stored := r.bucketTime()
	if now := time.Now(); !now.Before(stored) {
		return now
	}
	return stored
}

// followClock takes back the times, in receipts and in a state that is not committed yet, which a clock that was ahead has given.
// They would keep ends back for as long as it was wrong.
func (o *outbox) followClock(s *state, now time.Time) {
	limit, setBack := now.Add(maxAhead).UnixMilli(), int64(0)
	if s.SenderAt > limit {
		setBack = s.SenderAt - now.UnixMilli()
	}
	pull := func(alerts []Alert) {
		for i := range alerts {
			a := &alerts[i]
			if a.ToldAt > limit {
				a.ToldAt = now.UnixMilli()
			}
			for _, until := range []*int64{&a.HeldUntil, &a.OpenUntil, &a.LookBy} {
				*until = max(*until-setBack, 0)
			}
		}
	}
	pull(s.Resolved)
	for _, result := range s.Rules {
		pull(result.Alerts)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, receipts := range o.receipts {
		for _, r := range receipts {
			for _, at := range []*time.Time{&r.first, &r.last, &r.again} {
				if at.UnixMilli() > limit {
					*at = now
				}
			}
		}
	}
}

var errSlowClock = errors.New("no query node answers to say which is right, so the rules are not changed: put the clocks right, or start a query node")

// checkClock fails if the bucket has dated an object, which was just stored, in this machine's future. An edit by a slow
// clock would apply to the past, and one by a fast bucket's would leave out the present. Only a third clock can tell which it is.
func (l *Library) checkClock(ctx context.Context, key string) error {
	object, err := l.client.Get(ctx, key, bucket.GetOptions{Length: 1})
	if err != nil {
		return fmt.Errorf("read the bucket's clock: %w", err)
	}
	if lag := time.Until(object.Modified); lag > maxAhead {
		return refusal.Invalid.Errorf("this machine's clock is %s behind the bucket's, and %w", lag.Truncate(time.Second), errSlowClock)
	}
	return nil
}
