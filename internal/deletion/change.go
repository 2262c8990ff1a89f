package deletion

import (
	"context"
	"fmt"
	"time"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const (
	changeTimeout = 2 * time.Minute
	// leaderPatience is how long a change waits for the leader's next checkpoint. There may be no leader.
	leaderPatience = 3 * compact.CheckpointInterval
)

// edit is a change of the deletions that a request waits for.
type edit struct {
	request context.Context
	// apply changes nothing if the change has been made, or if it fails.
	apply func(next *catalog.Deletions) error

	refused, failed error
	stored          *catalog.Checkpoint
}

// change returns a stored checkpoint that has an edit, once other nodes have had some time to learn of it.
// All of a node's edits that wait at one time share a checkpoint.
func (s *Deleter) change(ctx context.Context, wait time.Duration, apply func(next *catalog.Deletions) error) (*catalog.Checkpoint, error) {
	e := &edit{request: ctx, apply: apply}
	s.mu.Lock()
	s.waiting = append(s.waiting, e)
	s.mu.Unlock()
	_, err := s.changes.Join(ctx)
	switch {
	case err != nil:
	case e.failed != nil:
		err = e.failed
	case e.refused != nil:
		return nil, e.refused
	case round.Sleep(ctx, wait):
		return e.stored, nil
	default:
		err = context.Cause(ctx)
	}
	return nil, fmt.Errorf("the change to the deletions may not be stored, so ask for it again: %w", err)
}

func (s *Deleter) storeWaiting(ctx context.Context) (struct{}, error) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	s.mu.Lock()
	edits := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	stored, err := s.store(ctx, edits)
	for _, e := range edits {
		e.stored, e.failed = stored, err
	}
	return struct{}{}, nil
}

// store stores what some edits make of the deletions, until that changes nothing.
func (s *Deleter) store(ctx context.Context, edits []*edit) (base *catalog.Checkpoint, err error) {
	defer round.Catch(&err)
	began := time.Now()
	for base, err = s.Catalog.Refresh(ctx); err == nil; {
		next := catalog.Amend(base, base.Leader, s.Random) // it keeps its leader, who goes on to write the next
		for _, e := range edits {
			if e.refused = context.Cause(e.request); e.refused == nil {
				e.refused = e.apply(&next.Deletions)
			}
		}
		switch {
		case next.Deletions.Version == base.Deletions.Version:
			return base, s.Catalog.CopyDeletions(ctx, base)
		case leaderIsDue(base) && time.Since(began) < leaderPatience:
			round.Wait(ctx, s.Catalog.Changed(), compact.CheckpointInterval/4)
			base, err = s.Catalog.Refresh(ctx)
		default:
			base, err = s.Catalog.Replace(ctx, base, next)
		}
	}
	return nil, err
}

// leaderIsDue reports whether others have been replacing the checkpoint for a while. If they went on, the leader would lose every put.
func leaderIsDue(cp *catalog.Checkpoint) bool {
	return cp.Stored.Sub(cp.Surveyed()) >= compact.CheckpointInterval/2
}
