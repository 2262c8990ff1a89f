package catalog

import (
	"context"
	"time"
)

// UnacceptedJump returns by how much the bucket's clock has jumped ahead, if only an operator can have that believed. Otherwise it is 0.
func (c *Checkpoint) UnacceptedJump() time.Duration {
	if jump := c.Stored.Sub(c.Steady()); jump > farJump {
		return jump
	}
	return 0
}

// AcceptClock has all nodes believe the bucket's clock as it is now, and returns the jump that they had doubted.
func (c *Catalog) AcceptClock(ctx context.Context, random func() uint64) (jump time.Duration, err error) {
	base := c.Current()
	if base.Format < FormatFifth {
		return 0, ErrOlder
	}
	// If no node runs, only a new checkpoint shows what the bucket's clock says now.
	if base, err = c.Replace(ctx, base, Amend(base, base.Leader, random)); err != nil {
		return 0, err
	}
	for before := base.acceptances; base.acceptances == before; {
		jump = base.Stored.Sub(base.Steady())
		believed, next := base.acceptClock(random)
		if base, err = c.Replace(ctx, believed, next); err != nil {
			return 0, err
		}
	}
	return jump, nil
}

// acceptClock returns c as a node has it that has just come to believe the bucket's clock, and the candidate that tells all the others.
func (c *Checkpoint) acceptClock(random func() uint64) (believed, next *Checkpoint) {
	believed = new(*c)
	if c.clock.inDoubt {
		believed.storedClock = c.clock
		believed.clock = steadyClock{shows: c.Stored, read: c.clock.read}
	}
	next = Amend(believed, c.Leader, random)
	next.acceptances++
	return believed, next
}
