package block

import (
	"pail/internal/columns"
)

// Lines that one logging statement wrote compress far better side by side, and
// so does their metadata. A writer therefore reorders each run by the look of its
// lines. Nothing depends on that order: the group column says which rows belong
// together.

const (
	rowBits   = 16 // enough for maxRows and one group more
	lookShift = 36
	golden    = 0x9e3779b97f4a7c15
	// punctuationShift leaves of a look what stands for the line's punctuation.
	punctuationShift = 48
	// minStretch is the fewest bytes of lines that are worth code tables of their own.
	minStretch = 8 << 10
)

// marks holds for each byte a random number: in its high half if the byte is
// punctuation, and in its low half if it is a letter that no number has.
var marks = func() (marks [256]uint64) {
	for c := range uint64(256) {
		random := (c*golden ^ c*golden>>29) * golden
		switch letter := c | 0x20; {
		case '0' <= c && c <= '9', 'a' <= letter && letter <= 'f':
		case 'g' <= letter && letter <= 'z', c >= 0x80:
			marks[c] = random >> 48
		default:
			marks[c] = random >> 48 << 40
		}
	}
	return marks
}()

// look orders lines by their punctuation, and then by their words. Its bits below lookShift are zero.
func look(line []byte) uint64 {
	var sum uint64
	rest := line
	for ; len(rest) >= 8; rest = rest[8:] {
		sum += marks[rest[0]] + marks[rest[1]] + marks[rest[2]] + marks[rest[3]] + marks[rest[4]] + marks[rest[5]] + marks[rest[6]] + marks[rest[7]]
	}
	for _, c := range rest {
		sum += marks[c]
	}
	return sum>>40<<punctuationShift | sum*golden>>52<<lookShift
}

// clusterer reorders the rows of a row group.
type clusterer struct {
	order      []uint64 // a look, and a row in the low bits
	spareOrder []uint64
	distinct   columns.Interner
	numbers    []int32
	spare      columns.Vector
	spareLines columns.Strings
}

func (c *clusterer) cluster(vectors []columns.Vector) {
	lines, streams := &vectors[lineColumn].Strings, vectors[streamColumn].Index
	c.order = resized(c.order, lines.Len())
	first := 0
	for row := range c.order {
		c.order[row] = look(lines.At(row)) | uint64(row)
		if row+1 == len(streams) || streams[row+1] != streams[row] {
			columns.SortNumbers(c.order[first:row+1], &c.spareOrder, lookShift)
			first = row + 1
		}
	}
	for column := groupColumn; column < len(vectors); column++ {
		v := &vectors[column]
		if column == lineColumn {
			c.reorderLines(lines)
		} else if column >= firstMetadata {
			c.reorderNamed(v)
		} else if v.Len() > 0 {
			c.reorder(v)
		}
	}
	c.markStatements(&vectors[lineColumn])
}

// markStatements puts breaks in the sorted lines where their punctuation changes.
func (c *clusterer) markStatements(lines *columns.Vector) {
	last := 0
	for row := 1; row < len(c.order); row++ {
		if at := int(lines.Strings.Offsets[row]); at-last >= minStretch && (c.order[row]^c.order[row-1])>>punctuationShift != 0 {
			lines.Breaks, last = append(lines.Breaks, at), at
		}
	}
}

// reorderLines has a spare of its own, which it can exchange for the lines and so need not copy them twice.
func (c *clusterer) reorderLines(lines *columns.Strings) {
	c.spareLines.Reset()
	for _, key := range c.order {
		c.spareLines.Append(lines.At(rowOf(key)))
	}
	*lines, c.spareLines = c.spareLines, *lines
}

func rowOf(key uint64) int { return int(key % (1 << rowBits)) }

func (c *clusterer) reorder(v *columns.Vector) {
	old := &c.spare
	switch {
	case len(v.Index) > 0:
		old.Index = append(old.Index[:0], v.Index...)
		for i, key := range c.order {
			v.Index[i] = old.Index[rowOf(key)]
		}
	case len(v.Ints) > 0:
		old.Ints = append(old.Ints[:0], v.Ints...)
		for i, key := range c.order {
			v.Ints[i] = old.Ints[rowOf(key)]
		}
	default:
		c.reorderLists(v)
	}
}

// reorderLists reorders a column in which a row has any number of texts.
func (c *clusterer) reorderLists(v *columns.Vector) {
	old := &c.spare
	old.Ends = append(append(old.Ends[:0], 0), v.Ends...)
	copyStrings(&old.Strings, &v.Strings)
	v.Strings.Reset()
	for row, key := range c.order {
		for i := old.Ends[rowOf(key)]; i < old.Ends[rowOf(key)+1]; i++ {
			v.AppendBytes(old.Strings.At(int(i)))
		}
		v.Ends[row] = int32(v.Len())
	}
}

func copyStrings(to, from *columns.Strings) {
	to.Data = append(to.Data[:0], from.Data...)
	to.Offsets = append(to.Offsets[:0], from.Offsets...)
}
