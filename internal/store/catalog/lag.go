package catalog

import (
	"time"

	"pail/internal/base/wire"
)

// lag notes that blocks were dated while the bucket's clock was behind the leader's. Either may have been the wrong one.
// The blocks keep the bucket's dates for as long as that lasts, so that they age by the clock which they are judged by.
// The dates move on when the bucket's clock jumps toward the leader's, or once the two agree, but never past the present.
type lag struct {
	// from and to bound the dates, and by is how far behind they may be, or 0 if there are none. All are in seconds.
	from, to, by int64
	// seen is what the bucket's clock showed at the checkpoint before.
	seen int64
}

func (l lag) dates(b *Block) bool { return l.by > 0 && l.from <= b.Arrived && b.Arrived <= l.to }

func (l lag) encode(w *wire.Writer) {
	w.Int(l.from)
	w.Int(l.to)
	w.Int(l.by)
	w.Int(l.seen)
}

func decodeLag(r *wire.Reader) lag { return lag{r.Int(), r.Int(), r.Int(), r.Int()} }

// lead returns by how many seconds the node's clock was ahead of Present, or 0 if that is too little to matter.
func (c *Checkpoint) lead() int64 {
	if lead := c.read.Sub(c.Present()); lead > leastJump {
		return int64(lead / time.Second)
	}
	return 0
}

// dateBlock returns the date of rows that a candidate takes in. Its clocks are still those of its base.
func (c *Checkpoint) dateBlock() int64 {
	now := c.Present().Unix()
	switch lead := c.lead(); {
	case c.lag.by > 0:
		c.lag = lag{min(c.lag.from, now), max(c.lag.to, now), max(c.lag.by, lead), c.lag.seen}
	case lead > 0:
		c.lag = lag{now, now, lead, c.Stored.Unix()}
	}
	return now
}

// noteLead has a lag take in the leader's lead, so that a jump of the bucket's clock shows as a gain on it.
func (c *Checkpoint) noteLead() {
	if c.lag.by > 0 {
		c.lag.by = max(c.lag.by, c.lead())
	}
}

// clocksAgree reports whether the node's clock shows what the bucket's does, and what rows are dated by.
func (c *Checkpoint) clocksAgree() bool {
	return c.read.Sub(c.Stored).Abs() <= leastJump && c.read.Sub(c.Present()).Abs() <= leastJump
}

// gain returns how much of the lag has been made up. Another leader with another wrong clock makes up none.
func (c *Checkpoint) gain() int64 {
	if c.clocksAgree() {
		return c.lag.by
	}
	gain := min(c.lag.by-c.lead(), c.Stored.Unix()-c.lag.seen)
	if gain < int64(leastJump/time.Second) {
		return 0
	}
	return gain
}

// catchUp moves a candidate's dates on, if its lag has shrunk.
func (c *Checkpoint) catchUp() {
	if c.lag.by == 0 || c.read.IsZero() {
		return
	}
	gain := c.gain()
	c.lag.seen = c.Stored.Unix()
	if gain == 0 {
		return
	}
	now := max(c.Present().Unix(), c.lag.seen)
	moved := func(date int64) int64 { return max(date, min(date+gain, now)) }
	c.redate(func(b *Block) int64 {
		if c.lag.dates(b) {
			return moved(b.Arrived)
		}
		return b.Arrived
	})
	used := moved(c.lag.to) - c.lag.to
	c.lag.from = moved(c.lag.from)
	c.lag.to = moved(c.lag.to)
	if c.clocksAgree() {
		c.lag.end(now)
	} else {
		c.lag.by -= used // the present may itself be behind, so dates that it has held back keep the rest
	}
}

// end forgets the lag. Dates that are ahead of both clocks could not move, and keep theirs.
func (l *lag) end(now int64) {
	if l.to <= now+int64(leastJump/time.Second) {
		l.by = 0
	} else {
		l.from = max(l.from, now+1)
	}
}
