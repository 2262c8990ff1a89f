package catalog

import (
	"slices"
	"time"

	"pail/internal/base/wire"
)

const (
	// leastJump is how far the bucket's clock may gain on the monotonic one between two checkpoints, and be believed at once.
	leastJump = time.Minute
	// longestDoubt is how long a larger jump must last, unless it has lasted as long as it was large.
	longestDoubt = time.Hour
	// farJump is the largest that is believed without an operator. A store that was off for longer looks just like clocks that are all wrong.
	farJump = 24 * time.Hour
)

// moment is a reading of the node's two clocks.
type moment struct{ wall, monotonic time.Time }

func thisMoment() moment {
	now := time.Now()
	return moment{wall: now.Round(0), monotonic: now}
}

// steadyClock follows the bucket's clock from checkpoint to checkpoint, but
// not over a jump ahead until that has lasted, or if it is far, until an operator has accepted it.
// Meanwhile it goes on by the monotonic clock. A time in which no node ran looks like a jump, and is treated as one.
type steadyClock struct {
	shows time.Time
	// doubted is how long the bucket's clock has been further ahead than is believed.
	doubted time.Duration
	// inDoubt means that it was so at the last reading.
	inDoubt bool
	read    time.Time // when it showed that, by this node's monotonic clock
}

// at returns the clock as it has gone on by itself.
func (s steadyClock) at(now moment) steadyClock {
	if s.shows.IsZero() {
		return s
	}
	elapsed := now.monotonic.Sub(s.read)
	s.shows = s.shows.Add(elapsed)
	s.read = now.monotonic
	if s.inDoubt {
		s.doubted += elapsed
	}
	return s
}

// earlier returns the one of two clocks that shows the earlier time. A clock that is not set does not count.
func (s steadyClock) earlier(o steadyClock) steadyClock {
	if s.shows.IsZero() || !o.shows.IsZero() && o.shows.Before(s.shows) {
		return o
	}
	return s
}

// follow takes in a reading of the bucket's clock.
func (s steadyClock) follow(reading time.Time, now moment) steadyClock {
	jump := reading.Sub(s.shows)
	switch {
	case s.shows.IsZero():
		return steadyClock{shows: reading, read: now.monotonic}
	case jump < 0 && s.shows.Sub(now.wall) <= leastJump: // the reading is an old one, or the bucket's clock alone went back
		return steadyClock{shows: s.shows, read: now.monotonic}
	case jump <= leastJump, jump <= farJump && s.doubted >= min(jump, longestDoubt):
		return steadyClock{shows: reading, read: now.monotonic}
	}
	s.inDoubt = true
	s.read = now.monotonic
	return s
}

// worthStoring returns the clock if a node that starts later could not take it from the
// time of the next checkpoint, and else one that is not set.
func (s steadyClock) worthStoring(now moment) steadyClock {
	s = s.at(now)
	if s.inDoubt || now.wall.Sub(s.shows) > leastJump {
		return s
	}
	return steadyClock{}
}

func (s steadyClock) encode(w *wire.Writer) {
	w.Int(s.shows.UnixMilli())
	w.Int(s.doubted.Milliseconds())
}

func decodeSteadyClock(r *wire.Reader) steadyClock {
	return steadyClock{shows: time.UnixMilli(r.Int()), doubted: time.Duration(r.Int()) * time.Millisecond}
}

// setTime notes when the bucket stored a checkpoint that has just been read, after known.
func (c *Checkpoint) setTime(stored time.Time, known *Checkpoint, now moment) {
	c.Stored = stored
	own := known.clock
	if c.acceptances > known.acceptances {
		own = steadyClock{}
	}
	c.clock = own.at(now).earlier(c.storedClock).follow(stored, now)
	c.read = now.wall
}

// Steady returns Stored, less any jump of the bucket's clock that is not believed yet.
func (c *Checkpoint) Steady() time.Time {
	if c.clock.inDoubt {
		return c.clock.shows
	}
	return c.Stored
}

// AgeWhenRead returns how far the node's clock was past Stored when it read the checkpoint.
func (c *Checkpoint) AgeWhenRead() time.Duration { return c.read.Sub(c.Stored) }

// Passed returns a time that had come when the checkpoint was read, by the bucket's clock, by
// the node's, and without a recent jump. Whatever is deleted for its age goes by it.
func (c *Checkpoint) Passed() time.Time {
	if !c.read.IsZero() && c.read.Before(c.Steady()) {
		return c.read
	}
	return c.Steady()
}

// Present returns the time for all that deletes nothing by its age. Rows that are flushed now are kept from then. Too early a time would
// cut that short, so it takes in a jump ahead that both clocks show, and no jump back of the bucket's alone.
func (c *Checkpoint) Present() time.Time {
	agreed := c.Stored
	if !c.read.IsZero() && c.read.Before(agreed) {
		agreed = c.read
	}
	return slices.MaxFunc([]time.Time{c.Steady(), c.clock.shows, agreed}, time.Time.Compare)
}

// farFromClock is how far a block's newest row may be from its date, and still bear that date out.
const farFromClock = 24 * time.Hour

// Arrival returns the date of a live block, from which it is kept however old its rows are.
//
// When all clocks have jumped ahead, either no node ran meanwhile or the clocks were behind. A block whose rows bear its date
// out ages by the jump. Any other may have been dated by wrong clocks, so it ages only while a leader runs.
func (c *Checkpoint) Arrival(b *Block) int64 {
	jump := c.believedJump()
	before := b.Arrived <= c.storedClock.shows.Add(leastJump).Unix()
	if jump == 0 || !before || time.UnixMilli(b.MaxTime).Sub(time.Unix(b.Arrived, 0)).Abs() <= farFromClock {
		return b.Arrived
	}
	return b.Arrived + int64(jump/time.Second)
}

// believedJump returns a jump that the checkpoint's writer still doubted, and that this node has come to believe.
func (c *Checkpoint) believedJump() time.Duration {
	if c.storedClock.shows.IsZero() || c.clock.inDoubt || c.Stored.Sub(c.storedClock.shows) <= leastJump {
		return 0
	}
	return c.Stored.Sub(c.storedClock.shows)
}

// passJump gives a candidate's blocks their Arrival, since it will no longer show the jump. Its clocks are still those of its base.
func (c *Checkpoint) passJump() {
	if c.believedJump() > 0 {
		c.redate(c.Arrival)
	}
}

func (c *Checkpoint) redate(date func(*Block) int64) {
	var moved []Block
	for b := range c.Blocks() {
		if arrived := date(b); arrived != b.Arrived {
			moved = append(moved, *b)
			moved[len(moved)-1].Arrived = arrived
		}
	}
	for _, b := range moved {
		c.Drop(b.ID)
		c.blocks.add(b)
	}
}
