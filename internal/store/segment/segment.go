// Package segment owns the container of one flush: the chunks of all signals
// and tenants, ordered by signal and key, so that a reader fetches only the
// bytes of its own keys.
//
// A segment is a header and a run of sections. The index of the sections, with
// their checksums, travels in the commit record, which a reader has anyway.
// A label at the end repeats an outline of it, in case that record is lost.
package segment

import (
	"cmp"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// Folder holds the segments.
const Folder = commit.SegmentsFolder

const (
	header       = "PailSeg\x01"
	sectionBytes = 32 << 10
)

// Index finds the chunks of one segment. It is an entry of a commit record.
type Index struct {
	Number   uint64
	Sections []Section
}

// Section is a run of whole chunks of one signal. It starts where the last ended.
type Section struct {
	Kind     signal.Kind
	Keys     keys.Range
	Tenants  signal.TenantSet
	Length   int64
	Checksum uint32
}

// Build returns the segment that holds s, and its sections. It sorts s.
func Build(s Slice) (object []byte, sections []Section) {
	size := int64(len(header) + s.EncodedSize())
	w := wire.Writer{B: append(make([]byte, 0, size+labelRoom(size)), header...)}
	for kind, chunks := range s {
		slices.SortStableFunc(chunks, func(a, b signal.Chunk) int { return cmp.Compare(a.Keys.Lo, b.Keys.Lo) })
		for len(chunks) > 0 {
			start := len(w.B)
			section := Section{Kind: signal.Kind(kind), Keys: chunks[0].Keys}
			for ; len(chunks) > 0 && len(w.B)-start < sectionBytes; chunks = chunks[1:] {
				encodeChunk(chunks[0], &w)
				section.Keys = section.Keys.Hull(chunks[0].Keys)
				section.Tenants |= signal.TenantOf(chunks[0].Tenant)
			}
			section.Length = int64(len(w.B) - start)
			section.Checksum = wire.Checksum(w.B[start:])
			sections = append(sections, section)
		}
	}
	return w.B, sections
}

// Outline returns an index of the same segment with few, large sections. It is
// small enough to send to every node, and serves one that reads the whole segment.
func (x Index) Outline(object []byte) Index {
	outline := Index{Number: x.Number}
	for _, s := range x.Sections {
		n := len(outline.Sections)
		if n == 0 || outline.Sections[n-1].Kind != s.Kind || outline.Sections[n-1].Length+s.Length > maxRun {
			outline.Sections = append(outline.Sections, s)
			continue
		}
		last := &outline.Sections[n-1]
		last.Keys = last.Keys.Hull(s.Keys)
		last.Tenants |= s.Tenants
		last.Length += s.Length
	}
	rest := object[len(header):]
	for i, s := range outline.Sections {
		outline.Sections[i].Checksum = wire.Checksum(rest[:s.Length])
		rest = rest[s.Length:]
	}
	return outline
}

// Encode returns the index as an entry.
func (x Index) Encode() []byte {
	var w wire.Writer
	w.Uint(x.Number)
	wire.WriteList(&w, x.Sections, Section.encode)
	return w.B
}

// DecodeIndex reads an entry.
func DecodeIndex(entry []byte) (Index, error) {
	r := wire.NewReader(entry)
	x := Index{r.Uint(), wire.ReadList(r, decodeSection)}
	return x, r.Done()
}

func (s Section) encode(w *wire.Writer) {
	w.Byte(byte(s.Kind))
	s.Keys.Encode(w)
	w.Uint(uint64(s.Tenants))
	w.Uint(uint64(s.Length))
	w.Uint(uint64(s.Checksum))
}

func decodeSection(r *wire.Reader) Section {
	return Section{signal.ReadKind(r), keys.DecodeRange(r), signal.TenantSet(r.Uint()), int64(uint32(r.Uint())), uint32(r.Uint())}
}
