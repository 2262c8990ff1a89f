package series

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/base/wire"
)

// packedPart is decimal values that are still encoded, with the integer that each frame follows.
// Those take a fifth of the time of unpacking, since a frame's numbers can be added several at once.
type packedPart struct {
	// values is where those that are wanted go. The first of them is at start in the columns, and at skipped in the part.
	values         []float64
	start, skipped int
	first, divisor int64
	unit           float64
	firstFrame     int
}

// pack adds the wanted values of a part, unless they need decoding in full.
func (c *Columns) pack(p *part, stretches []stretch) (ok bool) {
	r := wire.Reader{B: p.Values}
	form := r.Byte()
	if form >= bitsForm {
		return false
	}
	packed := packedPart{first: r.Int(), divisor: int64(r.Uint()), unit: powersOfTen[form%withExceptions], firstFrame: len(c.frames)}
	at, falls, rest := packed.first, false, r.B
	var f frame
	for place := 1; place < p.count && packed.divisor != 0 && (place < p.end || form > maxDecimals); place += frameLen {
		count := min(frameLen, p.count-place)
		if rest, ok = f.read(rest, count); !ok {
			return false
		}
		f.after = at
		c.frames = append(c.frames, f)
		at = f.numberAt(count, packed.divisor)
		falls = falls || f.least < 0 && place+count > p.first && place < p.end
	}
	r.B = rest
	ended := form > maxDecimals && r.Uint() == uint64(p.count-1) && r.Fixed() == value.StaleNaN && len(r.B) == 0
	if r.Err() != nil || form > maxDecimals && !ended {
		return false
	}
	if falls {
		c.Traits &^= Rising
	}
	for s := range p.stretchesIn(stretches) {
		end := s.endAt()
		if ended && s.end == p.count {
			end--
			c.values[end] = marker
			c.noteValues(end, end+1)
		}
		packed.values, packed.start, packed.skipped = c.values[s.at:end], s.at, s.first
		packed.pick(c.frames, []int32{int32(s.at), int32(max(end-1, s.at))})
		c.packed = append(c.packed, packed)
	}
	return true
}

// pick sets the values at those of some places that are its own.
func (p *packedPart) pick(frames []frame, places []int32) {
	own, _ := slices.BinarySearch(places, int32(p.start))
	for _, place := range places[own:] {
		at := int(place) - p.start
		if at >= len(p.values) {
			return
		}
		n := p.first
		if steps := uint(at + p.skipped); steps > 0 && p.divisor != 0 {
			n = frames[p.firstFrame+int((steps-1)/frameLen)].numberAt(int((steps-1)%frameLen)+1, p.divisor)
		}
		p.values[at] = float64(n) / p.unit
	}
}

func (p *packedPart) unpack(frames []frame) {
	if p.divisor == 0 {
		for i := range p.values {
			p.values[i] = p.values[0]
		}
		return
	}
	var numbers [frameLen]float64
	for at := 1; at < len(p.values); {
		steps := at + p.skipped - 1
		first := steps % frameLen
		end := min(frameLen, first+len(p.values)-at)
		unpack(&frames[p.firstFrame+steps/frameLen], numbers[:end], p.divisor)
		divide(p.values[at:], numbers[first:end], p.unit)
		at += end - first
	}
}

// divide turns whole numbers of some unit into values.
func divide(values, numbers []float64, unit float64) {
	values = values[:len(numbers)]
	if unit == 1 {
		copy(values, numbers)
		return
	}
	for i, n := range numbers {
		values[i] = n / unit
	}
}

// lanes says how to add up the numbers of one width that a word holds. Each lane is twice that wide, and takes two of them.
type lanes struct {
	numbers    uint   // in a word
	ones, mask uint64 // the lowest bit of each lane, and its lower half
}

// A narrower lane could not hold the sum of a frame, and no word has a wider one.
const minLaneWidth, maxLaneWidth = 5, maxPacked / 2

var lanesByWidth = func() (all [maxLaneWidth + 1]lanes) {
	for width := uint(minLaneWidth); width <= maxLaneWidth; width++ {
		l := &all[width]
		for ; (l.numbers+2)*width <= maxPacked; l.numbers += 2 {
			l.ones |= 1 << (l.numbers * width)
		}
		l.mask = l.ones * (1<<width - 1)
	}
	return all
}()

// numberAt returns the integer that so many of the frame's differences lead to.
func (f *frame) numberAt(count int, divisor int64) int64 {
	width, packed := f.width, f.packed
	end := uint(count) * width
	var sum uint64
	if minLaneWidth <= width && width <= maxLaneWidth {
		l := &lanesByWidth[width]
		bit, stride := uint(0), l.numbers*width
		for ; bit+stride < end; bit += stride {
			word := wordAt(packed, bit)
			sum += word&l.mask + word>>width&l.mask
		}
		word := wordAt(packed, bit) & (1<<((end-bit)%64) - 1)
		sum += word&l.mask + word>>width&l.mask
		sum = sum * l.ones >> ((stride - 2*width) % 64) & (1<<(2*width%64) - 1) // the top lane gets the sum of all
	} else {
		mask := uint64(1)<<width - 1
		for bit := uint(0); bit < end; bit += width {
			sum += wordAt(packed, bit) & mask
		}
	}
	return f.after + (int64(sum)+int64(count)*f.least)*divisor
}
