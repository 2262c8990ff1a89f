package block

import (
	"unsafe"

	"pail/internal/logs/logql"
)

// repeatFinder finds the pairs that a group has had before. Most are such, and since a decoder spells each
// out once, they lie at the same address. So they are found without a look at their bytes. One that is missed costs only time.
type repeatFinder struct {
	numbers, firsts []int32
	recent          [1 << repeatBits]int32 // places of pairs, by a hash of their address. A stale one leads to another pair.
}

const repeatBits = 10

// number returns, until the next call, a number for each pair, and for each number the place of its first pair.
// Pairs that have one number are equal. Whether a pair is new cannot be foreseen, so no branch depends on it.
func (f *repeatFinder) number(pairs []logql.Pair) (numbers, firsts []int32) {
	numbers, firsts = resized(f.numbers, len(pairs)), resized(f.firsts, len(pairs))
	f.numbers, f.firsts = numbers, firsts
	count := int32(0)
	for i := range pairs {
		p := &pairs[i]
		recent := &f.recent[addressOf(p.Value)*golden>>(64-repeatBits)]
		earlier := min(int(*recent), i)
		*recent = int32(i)
		numbers[i], firsts[count] = count, int32(i)
		number := numbers[earlier]
		if difference(pairs[earlier].Name, p.Name)|difference(pairs[earlier].Value, p.Value) != 0 {
			number = count
		}
		numbers[i] = number
		count = max(count, number+1)
	}
	return numbers, firsts[:count]
}

func addressOf(text []byte) uint64 { return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(text)))) }

// difference is zero only for the same slice.
func difference(a, b []byte) uint64 { return addressOf(a) ^ addressOf(b) | uint64(len(a)^len(b)) }
