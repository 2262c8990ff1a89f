package series

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A point of a classic histogram is stored as a series for each of its parts. Two different points of one
// interval may agree in some parts, and equal deltas are taken for a retry. So beside each part lies
// a fingerprint of its whole point, and the part counts once for each distinct one. An exponential
// histogram is one part, which lacks the point's minimum and maximum.
//
// A fingerprint is a delta of zero, or an empty histogram, which adds nothing for a build that does not know it. In place
// of its nanoseconds it has the top bit, 31 bits of the hash of its part, and 32 of that of its point.

const fingerprintBit = 1 << 63

// AppendFingerprint appends the data of the blob that says which point a delta's blob is part of.
func AppendFingerprint(dst []byte, i Interval, part []byte, point uint32, zero Value) []byte {
	i.Nanos = fingerprintBit | uint64(hashOfPart(part))<<32 | uint64(point)
	return zero.appendTo(AppendDelta(dst, i, nil))
}

func hashOfPart(data []byte) uint32 { return uint32(xxh3.Hash(data)) >> 1 }

// partOf returns the hash of the part that a blob is a fingerprint for, if it is one.
func partOf(data []byte) (hash uint32, isFingerprint bool) {
	if len(data) == 0 || data[0] != deltaBlob {
		return 0, false
	}
	nanos, _ := binary.Uvarint(data[1:])
	return uint32((nanos &^ fingerprintBit) >> 32), nanos >= fingerprintBit
}

// IsFingerprint looks at a value on its own.
func IsFingerprint(value []byte) bool {
	if value[0]&tagMask != blobTag {
		return false
	}
	_, n := binary.Uvarint(value)
	_, is := partOf(value[n:])
	return is
}

// UnwrapAll appends what some normal blobs of one time wrap, each as often as it counts.
func UnwrapAll(dst []Wrapped, blobs []Blob) ([]Wrapped, error) {
	var points map[uint32]int // by the hash of a part
	if len(blobs) > 2 {
		points = map[uint32]int{}
		for _, b := range blobs {
			if part, is := partOf(b.Data); is {
				points[part]++
			}
		}
	}
	for _, b := range blobs {
		if _, is := partOf(b.Data); is {
			continue
		}
		w, err := b.Unwrap()
		if err != nil {
			return nil, err
		}
		part := hashOfPart(b.Data)
		for range max(points[part], 1) {
			dst = append(dst, w)
		}
		delete(points, part)
	}
	return dst, nil
}
