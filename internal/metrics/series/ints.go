package series

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"pail/internal/base/wire"
)

// A list of integers is its first, the greatest common divisor of its
// differences (0 if it is constant), and the divided differences in frames. A
// frame is its least difference, a width, and each difference's excess over the
// least in that many bits. All arithmetic wraps, so any integers round-trip.
const (
	frameLen = 32
	// maxPacked is the widest number that fits a word beside part of a byte.
	// Wider ones take the whole word.
	maxPacked = 56
)

// appendInts appends a list that is not empty, without its length, and overwrites it.
func appendInts(dst []byte, v []int64) []byte {
	dst = binary.AppendVarint(dst, v[0])
	if len(v) == 1 {
		return dst
	}
	diffs := v[:len(v)-1]
	for i := range diffs {
		diffs[i] = v[i+1] - v[i]
	}
	divisor := commonDivisor(diffs)
	dst = binary.AppendUvarint(dst, uint64(divisor))
	if divisor == 0 {
		return dst
	}
	if divisor > 1 {
		for i := range diffs {
			diffs[i] /= divisor
		}
	}
	var previous int64
	for len(diffs) > 0 {
		frame := diffs[:min(frameLen, len(diffs))]
		diffs = diffs[len(frame):]
		least := slices.Min(frame)
		dst = appendFrame(binary.AppendVarint(dst, least-previous), frame, least)
		previous = least
	}
	return dst
}

func commonDivisor(v []int64) int64 {
	var divisor int64
	for _, d := range v {
		if d == divisor {
			continue
		}
		if d == math.MinInt64 {
			return 1
		}
		for d = max(d, -d); d != 0; {
			divisor, d = d, divisor%d
		}
		if divisor == 1 {
			break
		}
	}
	return divisor
}

func appendFrame(dst []byte, frame []int64, least int64) []byte {
	width := uint(bits.Len64(uint64(slices.Max(frame) - least)))
	if width > maxPacked {
		dst = append(dst, 64)
		for _, d := range frame {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(d-least))
		}
		return dst
	}
	dst = append(dst, byte(width))
	if width == 0 {
		return dst
	}
	var word uint64
	var held uint
	for _, d := range frame {
		word |= uint64(d-least) << (held & 63)
		for held += width; held >= 8; held -= 8 {
			dst, word = append(dst, byte(word)), word>>8
		}
	}
	if held > 0 {
		dst = append(dst, byte(word))
	}
	return dst
}

// readInts fills v, which is not empty, with what appendInts wrote.
func readInts[T int64 | float64](r *wire.Reader, v []T) differences {
	at := r.Int()
	v[0], v = T(at), v[1:]
	if len(v) == 0 {
		return noDifferences
	}
	divisor := int64(r.Uint())
	if divisor == 0 {
		fillEvenly(v, at, 0)
		return differences{}
	}
	bounds := noDifferences
	var f frame
	rest := r.B // a frame is too little work for three calls of r
	for ok := false; len(v) > 0; {
		numbers := v[:min(frameLen, len(v))]
		v = v[len(numbers):]
		if rest, ok = f.read(rest, len(numbers)); !ok {
			r.Fail()
			return bounds
		}
		bounds = bounds.join(differences{f.least * divisor, (f.least + 1<<min(f.width, 62) - 1) * divisor})
		f.after = at
		at = unpack(&f, numbers, divisor)
	}
	r.B = rest
	return bounds
}

// Keep returns a copy of encoded points, with the room after them that lets them be decoded in place.
func Keep(encoded []byte) []byte { return append(slices.Grow([]byte(nil), len(encoded)+8), encoded...) }

// frame is one that has been found in a list.
type frame struct {
	after, least int64 // the integer before it, and its least difference
	width        uint
	// packed reaches a word past the numbers, since a whole one is read at the last number's first byte.
	packed []byte
}

// read moves on to the next frame, which has so many numbers, and returns what follows it.
func (f *frame) read(b []byte, count int) (rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, false
	}
	change, n := int64(b[0]>>1)^-int64(b[0]&1), 1
	if b[0] >= 0x80 {
		if change, n = binary.Varint(b); n <= 0 || n == len(b) {
			return nil, false
		}
	}
	f.least += change
	f.width = uint(b[n])
	size := (count*int(f.width) + 7) / 8
	switch b = b[n+1:]; {
	case f.width > maxPacked && f.width != 64 || len(b) < size:
		return nil, false
	case cap(b) >= size+8:
		f.packed = b[:size+8]
	case size > 0:
		f.packed = append(make([]byte, 0, size+8), b[:size]...)[:size+8]
	}
	return b[size:], true
}

// fillEvenly fills a list whose differences are all the same, and returns its last number.
func fillEvenly[T int64 | float64](numbers []T, at, difference int64) int64 {
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		numbers[0], numbers[1], numbers[2], numbers[3] = T(at+difference), T(at+2*difference), T(at+3*difference), T(at+4*difference)
		at += 4 * difference
	}
	for i := range numbers {
		at += difference
		numbers[i] = T(at)
	}
	return at
}

// unpack fills a list with a frame's first integers, and returns the last of those. It takes as many from each word as that holds.
func unpack[T int64 | float64](f *frame, numbers []T, divisor int64) int64 {
	at, least, width, packed := f.after, f.least*divisor, f.width, f.packed
	if width == 0 {
		return fillEvenly(numbers, at, least)
	}
	mask := uint64(1)<<width - 1
	var bit uint
	i := 0
	if width <= maxPacked/4 {
		for ; i+4 <= len(numbers); i += 4 {
			word, four := wordAt(packed, bit), (*[4]T)(numbers[i:])
			at += int64(word&mask)*divisor + least
			four[0], word = T(at), word>>width
			at += int64(word&mask)*divisor + least
			four[1], word = T(at), word>>width
			at += int64(word&mask)*divisor + least
			four[2], word = T(at), word>>width
			at += int64(word&mask)*divisor + least
			four[3] = T(at)
			bit += 4 * width
		}
	} else if width <= maxPacked/2 {
		for ; i+2 <= len(numbers); i += 2 {
			word, two := wordAt(packed, bit), (*[2]T)(numbers[i:])
			at += int64(word&mask)*divisor + least
			two[0] = T(at)
			at += int64(word>>width&mask)*divisor + least
			two[1] = T(at)
			bit += 2 * width
		}
	}
	for ; i < len(numbers); i++ {
		at += int64(wordAt(packed, bit)&mask)*divisor + least
		numbers[i] = T(at)
		bit += width
	}
	return at
}

// wordAt returns the bits from some one on: at least maxPacked of them, and all 64 if it is the first of a byte.
func wordAt(packed []byte, bit uint) uint64 {
	return binary.LittleEndian.Uint64(packed[bit/8:bit/8+8:bit/8+8]) >> (bit % 8)
}
