package series

import "math/bits"

// Rows is many series of one family at once, as a sheet has them. Its memory is the scan's, and must not be changed.
//
// Each row is a series as queries see it, of which package sources has no doubt. It is Unmarked, and may have points outside the selector's span.
// Rows that have the same needed labels are of one class.
type Rows struct {
	List []Row
	// Times are in milliseconds from Base. Times and Values have the points of all rows, with unused places between them.
	Base   int64
	Times  []int32
	Values []float64
	// Traits are those that every row has.
	Traits  Traits
	Classes Classes
}

// Row has the points from First up to End.
type Row struct {
	First, End, Class int32
	Ended             bool // the last is a staleness marker
}

// Classes has the needed labels of rows, besides the name and the job.
type Classes interface {
	Len() int
	AppendPairs(dst []Pair, class int32) []Pair
}

// CountUpTo counts those of a row's times that are not after one. It begins at a guess.
func CountUpTo(times []int32, count int32, at int64) int32 {
	for count > 0 && int64(times[count-1]) > at {
		count--
	}
	for int(count) < len(times) && int64(times[count]) <= at {
		count++
	}
	return count
}

// Lend makes c show the values of some rows, without their times. c must not be used for anything else.
func (c *Columns) Lend(rows *Rows) { *c = Columns{values: rows.Values, Traits: rows.Traits} }

// StoredKey is the part of its key by which a stored series differs from others of its job, or zero if that is not known.
type StoredKey uint64

// StoredKeyOf takes an ID.
func StoredKeyOf(id uint64) StoredKey { return StoredKey(1<<32 | id&(1<<32-1)) }

// KeySet has some keys, and a few others by chance. A nil one has all.
type KeySet []uint64

// KeySetOf returns nil if any of the keys is not known.
func KeySetOf(keys []StoredKey) KeySet {
	const fewestWords = 1024
	set := make(KeySet, 1<<bits.Len(uint(max(len(keys), fewestWords-1))))
	for _, key := range keys {
		if key == 0 {
			return nil
		}
		set[set.word(uint64(key))] |= 1 << (key % 64)
	}
	return set
}

func (s KeySet) word(id uint64) int { return int(uint32(id)/64) & (len(s) - 1) }

// MayHave takes an ID.
func (s KeySet) MayHave(id uint64) bool { return s == nil || s[s.word(id)]&(1<<(id%64)) != 0 }
