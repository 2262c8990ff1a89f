package chunk

import (
	"encoding/binary"
	"slices"
)

// A series' labels are one or more steps through the pairs of the series before. A step is
// a byte. It passes over some pairs, may then drop one, and may then insert one.
// The pairs after the last step stay.
const (
	stepDrops = 1 << 0
	stepLast  = 1 << 1

	stepAction  = 3 << 2
	insertAt    = 1 << 2 // the pair whose number follows the step
	insertNext  = 2 << 2 // the pair that follows the last one inserted, in the table
	dropAll     = 3 << 2 // the pairs that are left, and insert nothing
	passedShift = 4
	maxPassed   = 1<<(8-passedShift) - 1
)

// labelReader follows the steps of a section, and keeps the sums of the pairs that they lead to.
type labelReader struct {
	table     []tablePair
	steps     []byte
	following uint64 // the number that insertNext means

	pairs []uint32 // their numbers in the table
	sums
}

// sums is what some pairs add up to.
type sums struct {
	hash  uint64
	mark  uint64
	rest  uint32
	bytes int // with a separator for each
}

func (s *sums) add(p *tablePair) {
	s.hash += p.hash
	s.mark ^= p.mark
	s.rest ^= p.rest
	s.bytes += p.len() + 1
}

func (s *sums) remove(p *tablePair) {
	s.hash -= p.hash
	s.mark ^= p.mark
	s.rest ^= p.rest
	s.bytes -= p.len() + 1
}

// firstPairs are the numbers of any base.
var firstPairs = func() (numbers [maxLabels]uint32) {
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	return numbers
}()

func (l *labelReader) reset(t *table, steps []byte) {
	l.table = t.pairs
	l.steps = steps
	l.following = uint64(t.base)
	l.pairs = append(l.pairs[:0], firstPairs[:t.base]...)
	l.sums = t.baseSums
}

// next reads the steps of one series, and reports whether a Builder could have written them.
func (l *labelReader) next() bool {
	at := 0
	for read := 0; read < len(l.steps); {
		step := l.steps[read]
		read++
		at += int(step >> passedShift)
		if at+int(step&stepDrops) > len(l.pairs) {
			return false
		}
		switch step & stepAction {
		case insertAt:
			number, size := binary.Uvarint(l.steps[read:])
			if size <= 0 {
				return false
			}
			read += size
			l.following = number
			fallthrough
		case insertNext:
			if l.following >= uint64(len(l.table)) || len(l.pairs) > 2*maxLabels {
				return false
			}
			l.insert(at, step&stepDrops != 0)
			at++
		case dropAll:
			l.drop(at, len(l.pairs))
		default:
			l.drop(at, at+int(step&stepDrops))
		}
		if step&stepLast != 0 {
			l.steps = l.steps[read:]
			return len(l.pairs) <= maxLabels && l.bytes <= maxSetBytes
		}
	}
	return false
}

// insert puts the following pair at a position.
func (l *labelReader) insert(at int, replace bool) {
	if replace {
		l.remove(&l.table[l.pairs[at]])
	} else {
		l.pairs = append(l.pairs, 0)
		copy(l.pairs[at+1:], l.pairs[at:])
	}
	l.pairs[at] = uint32(l.following)
	l.add(&l.table[l.following])
	l.following++
}

func (l *labelReader) drop(from, to int) {
	if from == to {
		return
	}
	for _, number := range l.pairs[from:to] {
		l.remove(&l.table[number])
	}
	l.pairs = append(l.pairs[:from], l.pairs[to:]...)
}

// labelWriter writes the table of a chunk, and the steps of one section at a time.
type labelWriter struct {
	symbols       *symbols
	chunk         uint32 // its number among the write's chunks, from 1
	count         uint32 // of pairs in the table
	lengths, text []byte
	base          []uint32

	steps     []byte
	previous  []uint32
	following uint32
	lastStep  int // where it is in steps, or -1 if the series has none yet
}

func (w *labelWriter) beginChunk(base []uint32) {
	w.chunk++
	w.count = 0
	w.lengths = w.lengths[:0]
	w.text = w.text[:0]
	w.base = base
	for _, symbol := range base {
		w.enter(symbol)
	}
}

func (w *labelWriter) beginSection() {
	w.steps = w.steps[:0]
	w.previous = w.base
	w.following = uint32(len(w.base))
}

// enter returns the number of a symbol's pair in the table, and adds it if need be.
func (w *labelWriter) enter(symbol uint32) uint32 {
	s := &w.symbols.all[symbol]
	if s.table != w.chunk {
		s.table = w.chunk
		s.number = w.count
		w.count++
		w.lengths = binary.AppendUvarint(w.lengths, uint64(s.pair.len()))
		w.text = append(w.text, w.symbols.bytes(s.pair)...)
	}
	return s.number
}

// add writes the steps of a series. They are never many more than its own pairs.
func (w *labelWriter) add(pairs []uint32) {
	old := w.previous
	w.previous = pairs
	w.lastStep = -1
	if len(old) > 2*len(pairs) {
		w.step(0, dropAll)
		old = nil
	}
	passed := 0
	for len(old) != len(pairs) {
		if len(old) > 0 && len(pairs) > 0 && old[0] == pairs[0] {
			old = old[1:]
			pairs = pairs[1:]
			passed++
			continue
		}
		// Whichever has more pairs left is taken to have the extra one here, if the other's
		// comes soon after. A wrong guess only costs bytes.
		drops := len(old) > 0 && (len(old) >= len(pairs) || !soon(pairs, old[0], len(pairs)-len(old)))
		inserts := len(pairs) > 0 && (len(pairs) >= len(old) || !soon(old, pairs[0], len(old)-len(pairs)))
		var step byte
		if drops {
			step = stepDrops
			old = old[1:]
		}
		if inserts {
			w.insert(passed, step, pairs[0])
			pairs = pairs[1:]
		} else {
			w.step(passed, step)
		}
		passed = 0
	}
	for i, pair := range pairs {
		if passed++; old[i] != pair {
			w.insert(passed-1, stepDrops, pair)
			passed = 0
		}
	}
	if w.lastStep < 0 {
		w.step(0, 0)
	}
	w.steps[w.lastStep] |= stepLast
}

// soon reports whether a pair is among so many after the first.
func soon(pairs []uint32, pair uint32, within int) bool {
	return slices.Contains(pairs[1:1+within], pair)
}

func (w *labelWriter) insert(passed int, step byte, symbol uint32) {
	number := w.enter(symbol)
	if number == w.following {
		w.step(passed, step|insertNext)
	} else {
		w.step(passed, step|insertAt)
		w.steps = binary.AppendUvarint(w.steps, uint64(number))
	}
	w.following = number + 1
}

func (w *labelWriter) step(passed int, step byte) {
	for ; passed > maxPassed; passed -= maxPassed {
		w.steps = append(w.steps, maxPassed<<passedShift)
	}
	w.lastStep = len(w.steps)
	w.steps = append(w.steps, byte(passed<<passedShift)|step)
}
