package block

import (
	"encoding/base64"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/signal"
)

const indexName = "pail.logs.index"

// directories counts those that this process has read.
var directories atomic.Uint64

var (
	indexFormat = wire.Format{Magic: "logs", Version: 3}
	// Before format 5, a block has no fieldsKind.
	threeKindsFormat = wire.Format{Magic: "logs", Version: 2}
	// Before format 4, a block has no secondsKind.
	twoKindsFormat = wire.Format{Magic: "logs", Version: 1}
)

// The kinds of filter that each row group has. Its lists of seconds and its fields are stored as they are.
const (
	wordFilter = iota
	idFilter
	secondsKind
	fieldsKind
	filterKinds
)

// directory is the part of a block's index that lies in the footer. It grows with
// the number of row groups, whatever streams they hold.
type directory struct {
	serial       uint64                     // stands for the block in the memos of others
	traits       []byte                     // see traitsName
	filters      [filterKinds][]signal.Span // by row group
	sheets       [filterKinds][]sheet
	origins      originsIndex
	originSheets []sheet
	// pairBytes is, by row group, the memory that its metadata takes once decoded,
	// besides the text. Short pairs take many times their size.
	pairBytes []int64
	// unsorted lists the row groups that a merge has taken whole. Each has one stream, and comes before that stream's other runs.
	unsorted []int
	sections []Section
	// last is the last section as it is stored, if it lies in the footer. Then
	// a block of few streams has no other, and one request opens it.
	last []byte
	// names holds, by column, the name of its metadata.
	names [][]byte
}

func (x *directory) encode() string {
	return base64.StdEncoding.EncodeToString(indexFormat.Seal(func(w *wire.Writer) {
		for _, spans := range x.filters {
			end := int64(0)
			for _, s := range spans {
				w.Int(s.Offset - end)
				w.Int(s.Length)
				end = s.Offset + s.Length
			}
		}
		for _, bytes := range x.pairBytes {
			w.Uint(uint64(bytes))
		}
		wire.WriteList(w, x.sections, Section.write)
		w.Bytes(x.last)
		for _, rowGroup := range x.unsorted {
			w.Count(rowGroup)
		}
	}))
}

// readDirectory also returns the memory that the directory takes.
func readDirectory(f columns.File) (*directory, int64, error) {
	x := &directory{serial: directories.Add(1), traits: []byte(f.Metadata[traitsName]), names: make([][]byte, len(f.Columns))}
	encoded, err := base64.StdEncoding.DecodeString(f.Metadata[indexName])
	format, kinds := indexFormat, filterKinds
	if twoKindsFormat.Begins(encoded) {
		format, kinds = twoKindsFormat, secondsKind
	} else if threeKindsFormat.Begins(encoded) {
		format, kinds = threeKindsFormat, fieldsKind
	}
	if err == nil {
		err = format.Open(encoded, func(r *wire.Reader) {
			x.readNames(r, f)
			x.readRowGroups(r, f, kinds)
			x.readSections(r, f)
			x.last = slices.Clone(r.Bytes())
			for len(r.B) > 0 {
				x.unsorted = append(x.unsorted, int(uint32(r.Uint())))
			}
		})
	}
	if err == nil {
		x.origins, err = readOriginsIndex(f)
		x.originSheets = sheetsOf(x.origins.spans)
	}
	if err != nil {
		return nil, 0, refusal.Damaged.Errorf("decode the index of a log block: %w", err)
	}
	return x, x.memory(), nil
}

func (x *directory) hasSeconds() bool { return x.filters[secondsKind] != nil }

func (x *directory) isUnsorted(rowGroup int) bool {
	_, found := slices.BinarySearch(x.unsorted, rowGroup)
	return found
}

func (x *directory) memory() int64 {
	bytes := int64(137*len(x.pairBytes) + 64*len(x.names))
	for i := range x.sections {
		s := &x.sections[i]
		bytes += int64(unsafe.Sizeof(*s)) + int64(len(s.first.Tenant)+len(s.last.Tenant))
	}
	return bytes + int64(len(x.last))
}

func (x *directory) readNames(r *wire.Reader, f columns.File) {
	for i := firstMetadata; i < len(f.Columns); i++ {
		c := &f.Columns[i]
		if c.Type != columns.Text || c.Shape != columns.Optional {
			r.Fail()
		}
		x.names[i] = []byte(strings.TrimPrefix(c.Name, metadataPrefix))
	}
}

func (x *directory) readRowGroups(r *wire.Reader, f columns.File, kinds int) {
	for kind := range kinds {
		end := int64(0)
		for range f.Groups {
			s := readSpan(r, f, end)
			x.filters[kind] = append(x.filters[kind], s)
			end = s.Offset + s.Length
		}
		x.sheets[kind] = sheetsOf(x.filters[kind])
	}
	if !x.isEarly() {
		x.sheets[idFilter] = slicedSheetsOf(x.filters[idFilter])
		if len(x.traits) != len(f.Groups) {
			r.Fail()
		}
	}
	for range f.Groups {
		x.pairBytes = append(x.pairBytes, int64(uint32(r.Uint())))
	}
}

// readSpan reads a span whose offset counts from a given one.
func readSpan(r *wire.Reader, f columns.File, from int64) signal.Span {
	s := signal.Span{Offset: from + r.Int(), Length: r.Int()}
	if s.Offset < 0 || s.Length < 0 || s.Length > f.Block.Size()-s.Offset {
		r.Fail()
	}
	return s
}

// readSections requires that the sections, in order, tile the row groups.
func (x *directory) readSections(r *wire.Reader, f columns.File) {
	end := 0
	x.sections = wire.ReadList(r, func(r *wire.Reader) Section {
		s := readSection(r, f, end)
		end = s.endGroup
		return s
	})
	if len(x.sections) == 0 || end != len(f.Groups) {
		r.Fail()
		return
	}
	for i := range x.sections[:len(x.sections)-1] {
		if x.sections[i].inFooter() {
			r.Fail()
		}
	}
}
