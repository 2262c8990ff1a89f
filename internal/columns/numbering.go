package columns

import (
	"math/bits"
	"math/rand/v2"
)

// numberSeed keeps a sender from choosing numbers that all want one slot.
var numberSeed = rand.Uint64()

// Numbering gives each of some 64-bit keys the number that it first came with. It does what a
// map would in a quarter of the time, and holds no pointers. Its zero value is ready for Reserve.
type Numbering struct {
	keys    []uint64
	numbers []int32 // plus one; zero is free
	held    int
}

// Reserve makes room for so many more keys.
func (t *Numbering) Reserve(more int) {
	if 3*(t.held+more) < 2*len(t.keys) {
		return
	}
	old := *t
	size := 2*(t.held+max(more, t.held/2)) + 1
	*t = Numbering{keys: make([]uint64, size), numbers: make([]int32, size)}
	for i, number := range old.numbers {
		if number != 0 {
			t.Add(old.keys[i], number-1)
		}
	}
}

// IsFull reports whether another key needs Reserve.
func (t *Numbering) IsFull() bool { return 3*(t.held+1) >= 2*len(t.keys) }

// Reset forgets every key, and makes room for so many.
func (t *Numbering) Reset(room int) {
	*t = Numbering{keys: sized(t.keys, 2*room+1), numbers: sized(t.numbers, 2*room+1)}
	clear(t.numbers)
}

// Add returns the number of a key, which is the one given if the key is new. There must be room for it.
func (t *Numbering) Add(key uint64, number int32) int32 {
	i := t.slotOf(key)
	if t.numbers[i] == 0 {
		t.keys[i], t.numbers[i] = key, number+1
		t.held++
	}
	return t.numbers[i] - 1
}

// Find returns the number of a key, or -1 if it was never added.
func (t *Numbering) Find(key uint64) int32 {
	if t.held == 0 {
		return -1
	}
	return t.numbers[t.slotOf(key)] - 1
}

func (t *Numbering) slotOf(key uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(key^numberSeed, golden)
	size := uint64(len(t.numbers))
	i, _ := bits.Mul64((high^low)*golden, size)
	for t.numbers[i] != 0 && t.keys[i] != key {
		if i++; i == size {
			i = 0
		}
	}
	return i
}

// Len returns the number of keys.
func (t *Numbering) Len() int { return t.held }

// Size returns the memory that t holds.
func (t *Numbering) Size() int64 { return int64(8*cap(t.keys) + 4*cap(t.numbers)) }
