package block

import "pail/internal/columns"

// Most values of metadata are repeats, so the column of a name does not have one for each row. It passes through three forms:
//
//  1. While rows are added, Strings has each value about once for each group. Index has for each row the number of
//     its value from one, or zero, and may end before the last rows.
//  2. After dropRepeats, Strings has each value once, and Index has all rows.
//  3. After reorderNamed, it has the form that package columns takes.

// addZeros makes a list at least so long.
func addZeros(list *[]int32, n int) {
	if len(*list) < n {
		*list = append(*list, make([]int32, n-len(*list))...)
	}
}

// valueAt returns a row's value in a column that is yet to be reordered, or nothing.
func valueAt(v *columns.Vector, row int) []byte {
	if entry := v.Index[row]; entry > 0 {
		return v.Strings.At(int(entry - 1))
	}
	return nil
}

func (c *clusterer) dropRepeats(v *columns.Vector, rows int) {
	addZeros(&v.Index, rows)
	if v.Strings.Len() == 0 {
		return
	}
	c.distinct.Reset()
	c.numbers = append(c.numbers[:0], 0)
	for i := range v.Strings.Len() {
		c.numbers = append(c.numbers, 1+c.distinct.Add(v.Strings.At(i)))
	}
	if c.distinct.Len() == v.Strings.Len() {
		return
	}
	copyStrings(&v.Strings, &c.distinct.Strings)
	for row, entry := range v.Index {
		v.Index[row] = c.numbers[entry]
	}
}

// reorderNamed gives the column a dictionary, in the order in which the rows now meet its values, unless over half of them are distinct.
func (c *clusterer) reorderNamed(v *columns.Vector) {
	old := &c.spare
	old.Index = append(old.Index[:0], v.Index...)
	v.Ends = resized(v.Ends, len(c.order))
	values := int32(0)
	for row, key := range c.order {
		entry := old.Index[rowOf(key)]
		v.Index[values] = entry - 1
		values += min(entry, 1)
		v.Ends[row] = values
	}
	v.Index = v.Index[:values]

	copyStrings(&old.Strings, &v.Strings)
	v.Strings.Reset()
	if v.Varied = old.Strings.Len() > len(v.Index)/2; v.Varied {
		for _, entry := range v.Index {
			v.AppendBytes(old.Strings.At(int(entry)))
		}
		v.Index = v.Index[:0]
		return
	}
	c.numbers = c.numbers[:0]
	addZeros(&c.numbers, old.Strings.Len())
	for i, entry := range v.Index {
		if c.numbers[entry] == 0 {
			v.AppendBytes(old.Strings.At(int(entry)))
			c.numbers[entry] = int32(v.Strings.Len())
		}
		v.Index[i] = c.numbers[entry] - 1
	}
}
