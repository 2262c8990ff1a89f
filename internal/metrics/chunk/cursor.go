package chunk

import (
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

// A section's points are headers, each followed by values:
//
//	n, time          the next n series have one point each, at this time
//	0, n             the next series has n points, each with its time before its value
//
// A time is a change from the last. A value is series.AppendFloat's or AppendBlob's,
// or series.SameValue, which stands for the float before it.
const ownTimes = 0

// Cursor walks over the series of a section. It can be reused.
type Cursor struct {
	// ID is the current series' id.
	ID uint64

	chunk  *Reader
	labels labelReader
	pairs  []series.Pair

	points     wire.Reader
	runLeft    int // series after this one that share its time
	pointsLeft int
	ownTimes   bool
	time       int64
	value      []byte
}

// Reset puts c before the first series of a section.
func (c *Cursor) Reset(b Body) {
	c.points = wire.Reader{B: b.data}
	c.labels.reset(&b.chunk.table, c.points.Bytes())
	c.chunk = b.chunk
	c.time = b.chunk.Time
	c.runLeft = 0
	c.pointsLeft = 0
	c.value = nil
}

// Release lets go of the chunk.
func (c *Cursor) Release() {
	clear(c.pairs[:cap(c.pairs)])
	c.chunk, c.labels.table, c.labels.steps, c.points.B, c.value = nil, nil, nil, nil, nil
}

// Next moves to the next series, and reports whether there is one.
func (c *Cursor) Next() bool {
	for c.pointsLeft > 0 {
		c.Point()
	}
	if len(c.labels.steps) == 0 {
		return false
	}
	if !c.labels.next() {
		c.points.Fail()
		return false
	}
	c.ID = series.IDOfSum(c.labels.hash, c.chunk.seed) ^ c.labels.mark
	if c.runLeft > 0 {
		c.runLeft--
		c.pointsLeft = 1
	} else {
		c.readHeader()
	}
	return c.points.Err() == nil
}

// StrandID returns that of the current series.
func (c *Cursor) StrandID() series.StrandID { return series.StrandID{ID: c.ID, Rest: c.labels.rest} }

// unmarkedID is the same for all strands of the current series.
func (c *Cursor) unmarkedID() uint64 { return c.ID ^ c.labels.mark }

func (c *Cursor) readHeader() {
	run := c.points.Count()
	c.ownTimes = run == ownTimes
	if c.ownTimes {
		c.pointsLeft = c.points.Count()
		return
	}
	c.time += c.points.Int()
	c.runLeft = run - 1
	c.pointsLeft = 1
}

// Point returns the next point of the current series, with its value on its
// own as series.Points.Add takes it. The value is nil after the last point.
func (c *Cursor) Point() (t int64, value []byte) {
	if c.pointsLeft == 0 {
		return 0, nil
	}
	c.pointsLeft--
	if c.ownTimes {
		c.time += c.points.Int()
	}
	rest := c.points.B
	if len(rest) > 0 && rest[0] == series.SameValue && mayRepeat(c.value) {
		c.points.B = rest[1:]
		return c.time, c.value
	}
	n := series.ValueLen(rest)
	if n == 0 {
		c.points.Fail()
		c.pointsLeft = 0
		return 0, nil
	}
	c.value = rest[:n:n]
	c.points.B = rest[n:]
	return c.time, c.value
}

// mayRepeat reports whether SameValue may stand for a value. One byte must not stand for a large one.
func mayRepeat(value []byte) bool { return len(value) > 1 && len(value) <= series.MaxFloatLen }

// Pairs returns the labels of the current series, valid until Next.
func (c *Cursor) Pairs() []series.Pair {
	c.pairs = c.pairs[:0]
	for _, number := range c.labels.pairs {
		c.pairs = append(c.pairs, c.chunk.Pair(number))
	}
	return c.pairs
}

// Numbers returns those of the current series' pairs in their chunk, valid until Next.
func (c *Cursor) Numbers() []uint32 { return c.labels.pairs }

// Err reports whether the section, which has been read to its end, was damaged.
func (c *Cursor) Err() error {
	if c.runLeft > 0 {
		c.points.Fail()
	}
	return damaged(c.points.Done())
}
