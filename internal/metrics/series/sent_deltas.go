package series

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// DeltaLabel makes deltas of the samples that a remote write has for a series. Only an import uses it.
// It is not stored, and is not UTF-8, so a release that does not know it rejects them.
const DeltaLabel = "\xffdelta"

// SentDelta is what another Pail needs, beside a delta's time and value, to store it as this one has.
type SentDelta struct {
	Interval
	// Point, unless it is nil, is the fingerprint of the OTLP point that it is a part of.
	Point *uint32
}

// Label returns the value of DeltaLabel.
func (d SentDelta) Label() string {
	if d.Point == nil {
		return fmt.Sprintf("%d/%d", d.Nanos, d.Length)
	}
	return fmt.Sprintf("%d/%d/%d", d.Nanos, d.Length, *d.Point)
}

// ParseSentDelta reads what Label returns.
func ParseSentDelta(text string) (d SentDelta, ok bool) {
	nanos, rest, _ := strings.Cut(text, "/")
	length, point, hasPoint := strings.Cut(rest, "/")
	var badNanos, badLength, badPoint error
	d.Nanos, badNanos = strconv.ParseUint(nanos, 10, 64)
	d.Length, badLength = strconv.ParseUint(length, 10, 64)
	if hasPoint {
		var n uint64
		n, badPoint = strconv.ParseUint(point, 10, 32)
		d.Point = new(uint32(n))
	}
	return d, badNanos == nil && badLength == nil && badPoint == nil && d.Nanos < uint64(time.Millisecond)
}

// EachAsSent visits the value of each of some blobs of samples. It visits a delta once for each point that it is a part of. The others have no SentDelta.
func EachAsSent(blobs []Blob, visit func(t int64, v Value, d *SentDelta) error) error {
	type part struct {
		t    int64
		hash uint32
	}
	points := map[part][]*uint32{}
	for _, b := range blobs {
		if hash, is := partOf(b.Data); is {
			nanos, _ := binary.Uvarint(b.Data[1:])
			points[part{b.T, hash}] = append(points[part{b.T, hash}], new(uint32(nanos&math.MaxUint32)))
		}
	}
	for _, b := range blobs {
		if _, is := partOf(b.Data); is {
			continue
		}
		if b.Data[0] != deltaBlob {
			if err := visit(b.T, b.Value(), nil); err != nil {
				return err
			}
			continue
		}
		w, err := b.Unwrap()
		own := points[part{b.T, hashOfPart(b.Data)}]
		if own == nil {
			own = []*uint32{nil}
		}
		for i := 0; i < len(own) && err == nil; i++ {
			err = visit(b.T, w.Value, &SentDelta{w.Interval, own[i]})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
