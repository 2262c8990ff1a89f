package commit

import (
	"cmp"
	"context"
	"errors"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// confirmationLife is how long an upload may take before the store is confirmed anew. A write that takes so long has timed out,
// so a slow bucket gets no more requests for writes than a quick one.
const confirmationLife = 15 * time.Second

// idleAfter is less than the time for which a lane must be still before the leader fences it.
const idleAfter = 10 * time.Second

// confirmation is one call of Lanes.Confirm.
type confirmation struct {
	begun  time.Time
	result chan error
	cancel context.CancelFunc
}

func (l *Lane) beginConfirmation() confirmation {
	ctx, cancel := context.WithCancel(l.life)
	c := confirmation{begun: time.Now(), result: make(chan error, 1), cancel: cancel}
	go func() {
		defer cancel()
		c.result <- l.confirmCommit(ctx)
	}()
	return c
}

// confirmCommit confirms the store, and that a lane which has been idle still leads up to its next slot.
func (l *Lane) confirmCommit(ctx context.Context) error {
	l.mu.Lock()
	next := l.position.Next
	idle := max(time.Since(l.won), time.Since(l.won.Round(0))) > idleAfter // the monotonic clock may stop while a machine sleeps
	l.mu.Unlock()
	if next == 0 || !idle {
		return l.confirm(ctx)
	}
	var looking round.Group
	looking.Go(func() error { return l.endIfFencedBefore(ctx, next) })
	return cmp.Or(l.confirm(ctx), looking.Wait())
}

// endIfFencedBefore finds a fence that no put would meet. A restore takes a lane's last records away, and the leader may then fence what is left.
func (l *Lane) endIfFencedBefore(ctx context.Context, next uint64) error {
	last, err := ReadSlot(ctx, l.client, ID{l.Lane, next - 1})
	if errors.Is(err, bucket.ErrNotFound) {
		var slots []bucket.Entry
		if slots, err = l.client.ListAll(ctx, CommitsFolder+l.Lane.String()+"/", ""); len(slots) > 0 {
			_, seq, _ := ParseKey(CommitsFolder, slots[len(slots)-1].Key)
			last, err = ReadSlot(ctx, l.client, ID{l.Lane, seq})
		}
	}
	if last.Fence {
		l.End("it was fenced")
	}
	if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
		return nil
	}
	return err
}

// beginEnrolment needs l.mu to be held.
func (l *Lane) beginEnrolment() {
	l.enrolled = make(chan struct{})
	if l.enrol == nil {
		close(l.enrolled)
		return
	}
	go func() {
		defer close(l.enrolled)
		l.enrol(l.life, l.Registration)
	}()
}

// awaitConfirmation returns the result of a confirmation that began after the claim was opened.
func (c *Claim) awaitConfirmation(ctx context.Context) error {
	select {
	case <-c.lane.enrolled:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if time.Since(c.confirmation.begun) > confirmationLife {
		return c.lane.confirmCommit(ctx)
	}
	select {
	case err := <-c.confirmation.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
