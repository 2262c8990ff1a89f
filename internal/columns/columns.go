// Package columns reads and writes the Parquet files that blocks are made of.
//
// It moves whole columns of a row group between flat slices and the file, with
// parquet-go's encodings and metadata, and so does nothing for each row. A column
// chunk is one zstd page, after its dictionary if it has one, unless it is Sliced: the row group is
// the usual unit of reading, and a signal sizes its groups to suit. Any Parquet reader
// can read these files, but this package reads only its own.
//
// Only a Pipeline starts goroutines. Nothing panics on bad input: a file that cannot be
// decoded gives a refusal.Damaged error.
package columns

import (
	"math"
	"slices"
)

// Type is what a column's values mean.
type Type uint8

// The types. Text, Bytes and UUID are held in a Vector's Strings, the rest in its Ints.
const (
	Int Type = iota
	Uint
	TimeMillis // DuckDB refuses a column with a value beyond 290,000 years
	TimeNanos
	Float // the bits of a float64
	Text  // must be UTF-8, or other readers will refuse the column
	Bytes
	UUID // of UUIDBytes each
)

// UUIDBytes is the length of every value of a UUID column.
const UUIDBytes = 16

func (t Type) isString() bool { return t >= Text }

// Encoding is how a column is laid out before zstd.
type Encoding uint8

// The encodings.
const (
	// Plain is eight bytes for a number, and for strings all their lengths and then all their bytes.
	// UUIDs have no lengths, and are Plain unless they are in a Dictionary.
	Plain Encoding = iota
	// Delta packs the differences between integers, leaves out the prefix that a
	// string shares with the one before, and splits floats into streams of bytes.
	Delta
	// Dictionary stores each distinct value once. It falls back to Plain in a
	// group where over half of the values are distinct. At pack.Sorted a dictionary
	// of text is sorted, which makes it smaller, and long texts may be three quarters distinct.
	Dictionary
	// Split stores the first byte of every number, then the second, and so on. It
	// suits numbers in no order whose high bytes are alike. For strings it is Plain.
	Split
)

// Shape says how many values a row has in a column.
type Shape uint8

// The shapes.
const (
	Required Shape = iota // one
	Optional              // none or one
	Repeated              // a list
)

// Column describes one column of a file.
type Column struct {
	Name     string
	Type     Type
	Encoding Encoding // for writing
	Shape    Shape
	// Bounds keeps the least and greatest value of each group in the footer.
	// It is for integers, times and strings. Those over 160 bytes are not kept.
	// Readers can then skip groups. It is off because it adds to the footer: set it for a column that groups are chosen by. The
	// gain was not measured, and no journal entry covers it.
	Bounds bool
	// Apart keeps the column beside its chunks of other groups, and not beside
	// the rest of its group, so that many groups of it take few requests.
	// An hour's count of logs over all services took 164 requests with it, and 472 when shared groups went without. It is off
	// because a group's other columns then need a second request: a search took 20.6 against 17.9. Set it for narrow columns that
	// are read without the wide ones. See journal/log-blocks.md.
	Apart bool
	// Sliced cuts large chunks of a Required column of strings into pages that can be read alone. It is off because a
	// small page compresses less well. Set it where a query wants few rows of a group. See journal/metrics-scans.md.
	Sliced bool
}

// Strings is a list of byte strings in two slices without pointers.
type Strings struct {
	Data    []byte
	Offsets []uint32 // empty, or zero and then the end of each string
}

// Len returns the number of strings.
func (s *Strings) Len() int { return max(len(s.Offsets)-1, 0) }

// At returns string i without copying it.
func (s *Strings) At(i int) []byte { return s.Data[s.Offsets[i]:s.Offsets[i+1]:s.Offsets[i+1]] }

// Append adds a copy of b.
func (s *Strings) Append(b []byte) {
	if len(b) > cap(s.Data)-len(s.Data) {
		s.double()
	}
	s.Data = append(s.Data, b...)
	s.End()
}

// double spares the five copies that append would make of a column. A large one would waste too much of a merge's memory.
func (s *Strings) double() {
	const most = 256 << 10
	if len(s.Data) <= most {
		s.Data = append(make([]byte, 0, 2*len(s.Data)), s.Data...)
		s.Offsets = slices.Grow(s.Offsets, len(s.Offsets))
	}
}

// End adds the string that the caller has appended to Data.
func (s *Strings) End() {
	if len(s.Offsets) == 0 {
		s.Offsets = append(s.Offsets, 0)
	}
	s.Offsets = append(s.Offsets, uint32(len(s.Data)))
}

// Reset empties s and keeps its memory.
func (s *Strings) Reset() { s.Data, s.Offsets = s.Data[:0], s.Offsets[:0] }

// Size returns the memory that s holds.
func (s *Strings) Size() int64 { return int64(cap(s.Data) + 4*cap(s.Offsets)) }

// Vector holds the values of one column of one row group.
type Vector struct {
	Ints    []int64
	Strings Strings
	// Index is set when a dictionary of strings has been decoded: value i is then
	// Strings.At(Index[i]), so a filter need test each string only once.
	// A writer may set it too, and Strings is then written as the dictionary.
	Index []int32
	// Ends is for Optional and Repeated columns: where each row's values end.
	Ends []int32
	// Breaks is a writer's hint: rising offsets in Strings.Data at which the
	// values change character, so that what follows is best compressed on its own.
	Breaks []int
	// Varied is a writer's hint that it has found the values too varied for a dictionary.
	Varied bool
}

// Len returns the number of values.
func (v *Vector) Len() int {
	if len(v.Index) > 0 {
		return len(v.Index)
	}
	return len(v.Ints) + v.Strings.Len()
}

// Bytes returns value i of a Text or Bytes column, without copying it.
func (v *Vector) Bytes(i int) []byte { return v.Strings.At(v.Entry(i)) }

// Entry returns the place of value i in Strings.
func (v *Vector) Entry(i int) int {
	if len(v.Index) > 0 {
		return int(v.Index[i])
	}
	return i
}

// Float returns value i of a Float column.
func (v *Vector) Float(i int) float64 { return math.Float64frombits(uint64(v.Ints[i])) }

// Row returns the values of a row of an Optional or Repeated column, from first up to end.
func (v *Vector) Row(row int) (first, end int) {
	if row > 0 {
		first = int(v.Ends[row-1])
	}
	return first, int(v.Ends[row])
}

// AppendInt adds a value to a column of integers or times.
func (v *Vector) AppendInt(n int64) { v.Ints = append(v.Ints, n) }

// AppendFloat adds a value to a Float column.
func (v *Vector) AppendFloat(f float64) { v.AppendInt(int64(math.Float64bits(f))) }

// AppendBytes adds a copy of b to a Text or Bytes column.
func (v *Vector) AppendBytes(b []byte) { v.Strings.Append(b) }

// AppendText is AppendBytes for a string.
func (v *Vector) AppendText(s string) {
	v.Strings.Data = append(v.Strings.Data, s...)
	v.Strings.End()
}

// EndRow gives the values added since its last call to one row of an Optional or Repeated column.
func (v *Vector) EndRow() { v.Ends = append(v.Ends, int32(v.Len())) }

// Reset empties v and keeps its memory.
func (v *Vector) Reset() {
	v.Ints, v.Index, v.Ends, v.Breaks = v.Ints[:0], v.Index[:0], v.Ends[:0], v.Breaks[:0]
	v.Strings.Reset()
	v.Varied = false
}

// Size returns the memory that v holds.
func (v *Vector) Size() int64 {
	return int64(8*cap(v.Ints)+4*cap(v.Index)+4*cap(v.Ends)) + v.Strings.Size()
}

// sized returns n elements, of any value, reusing the memory of s.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
