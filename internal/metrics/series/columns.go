package series

import (
	"bytes"
	"math"
	"unsafe"
)

// Columns is the normal floats of a series, with their times and values apart. The values of long
// parts stay packed until they are asked for, since a week's graph looks at two in each forty.
type Columns struct {
	Times  []int64
	Traits Traits
	// Interval, unless it is zero, is how far each time is from the next.
	Interval int64
	// Rhythm changes whenever Times do. The series of a scrape share one, and so share what follows from it.
	Rhythm uint64

	values []float64 // of a packed part, only the first and the last are sure to be set
	packed []packedPart
	frames []frame // of packed
}

// ColumnBytes is the memory that a point takes in Columns.
const ColumnBytes = 16

// Traits are facts about some floats that came free with decoding them. Each saves a pass over the floats. One that is not set may still hold.
type Traits uint8

// The traits.
const (
	Unmarked Traits = 1 << iota // none but the last is a staleness marker
	Rising                      // each that is no marker is at least the one before
	Even                        // no spacing is a tenth longer than another
	Unpaired                    // no three spacings alternate as those of two senders do. Only sheets find that out
	Modest                      // each that is no marker is a number, neither -0 nor so large that a formula could overflow
	Ended                       // the last is a staleness marker. Only sheets note that
)

// Values returns all the values.
func (c *Columns) Values() []float64 {
	for i := range c.packed {
		c.packed[i].unpack(c.frames)
	}
	c.packed = c.packed[:0]
	return c.values
}

// ValuesAt returns a list of the values in which those at some places, which are in order, are set.
func (c *Columns) ValuesAt(places []int32) []float64 {
	for i := range c.packed {
		c.packed[i].pick(c.frames, places)
	}
	return c.values
}

// Packed reports whether some values are not set yet.
func (c *Columns) Packed() bool { return len(c.packed) > 0 }

// Ended reports whether the last value is a staleness marker.
func (c *Columns) Ended() bool { return len(c.values) > 0 && isMarker(c.values[len(c.values)-1]) }

// AppendFloats appends the points.
func (c *Columns) AppendFloats(floats []Float) []Float {
	values := c.Values()
	floats = resize(floats, len(floats)+len(values))
	added := floats[len(floats)-len(values):]
	for i, t := range c.Times {
		added[i] = Float{T: t, F: values[i]}
	}
	return floats
}

// Set replaces the contents of c with normal floats.
func (c *Columns) Set(floats []Float) {
	same := len(floats) == len(c.Times)
	c.begin(len(floats))
	for i, f := range floats {
		same = same && c.Times[i] == f.T
		c.Times[i], c.values[i] = f.T, f.F
	}
	if !same {
		c.Rhythm++
	}
	c.noteValues(0, len(floats))
}

// begin makes room for some points. Times that stay within its length keep their values.
func (c *Columns) begin(points int) {
	c.Times = resize(c.Times, points)
	c.values = resize(c.values[:0], points)
	c.packed = c.packed[:0]
	c.frames = c.frames[:0]
	c.Traits = Unmarked | Rising | Modest
	c.Interval = 0
}

// setTimes puts times at some place, and reports whether they were there already.
func (c *Columns) setTimes(at int, times []int64) (same bool) {
	bytesOf := func(v []int64) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(v))), 8*len(v)) }
	if bytes.Equal(bytesOf(c.Times[at:at+len(times)]), bytesOf(times)) {
		return true
	}
	copy(c.Times[at:], times)
	return false
}

// noteValues takes away the traits that some values, or the one before them, contradict.
func (c *Columns) noteValues(first, end int) {
	values, traits := c.values, c.Traits
	before := math.Inf(-1)
	if first > 0 && first < end {
		before = values[first-1]
	}
	falls := traits&Rising == 0
	for at := first; at < end; at++ {
		f := values[at]
		switch {
		case isModest(f):
			falls = falls || !(f >= before)
		case !isMarker(f):
			falls = falls || at > 0 && !(f >= before)
			traits &^= Modest
		case at < len(values)-1:
			traits &^= Unmarked
		}
		before = f
	}
	if c.Traits = traits; falls {
		c.Traits &^= Rising
	}
}

// isModest compares bits, to rule out the infinities and NaN too.
func isModest(f float64) bool {
	const negativeZero, tooLarge = 1 << 63, (1023 + 512) << 52
	bits := math.Float64bits(f)
	return bits&^negativeZero < tooLarge && bits != negativeZero
}

// differences bounds those between the neighbours in a list of integers.
type differences struct{ least, most int64 }

var noDifferences = differences{math.MaxInt64, 0}

func differencesOf(list []int64) differences {
	d := noDifferences
	for i := 1; i < len(list); i++ {
		d = d.with(list[i] - list[i-1])
	}
	return d
}

func (d differences) join(o differences) differences {
	return differences{min(d.least, o.least), max(d.most, o.most)}
}

func (d differences) with(one int64) differences { return d.join(differences{one, one}) }

func (d differences) even() bool { return d.most-d.least <= d.least/10 }
