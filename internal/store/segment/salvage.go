package segment

import (
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Salvaged is added to a segment's number to name what a repair saved of it. No writer counts that far.
const Salvaged = 1 << 48

// Original returns the number that a segment's writer gave it. A salvaged copy is needed as long as that one would be.
func Original(number uint64) uint64 { return number % Salvaged }

// Replacement names the segment in which a repair gathers the rows. It is needed as long as the last of those that
// were found. Neighbouring slots may share that, so each has a range of its own in which to be salvaged again.
func (r Recalled) Replacement() ID {
	const slots, salvages = 1024, 32
	return ID{r.Lane, r.Last + Salvaged*salvages*(1+r.Seq%slots)}
}

// Lost is a section that cannot be read.
type Lost struct {
	Section
	// Names are the tenants that its bytes name, as far as they can be parsed.
	Names []string
}

// Intact returns the chunks of the intact sections of a whole segment, which may
// be cut short or nil, and describes the other sections.
func Intact(object []byte, x Index) (kept Slice, lost []Lost) {
	var p part
	rest := object[min(len(header), len(object)):]
	for _, s := range x.Sections {
		data := rest[:min(s.Length, int64(len(rest)))]
		rest = rest[len(data):]
		if p.decode(data, s, Everything) != "" {
			lost = append(lost, Lost{s, tenantsIn(data)})
		}
	}
	return p.chunks, lost
}

// HolesOf returns holes for all the rows of a record.
func HolesOf(rec commit.Record, why string) (holes Holes) {
	indexes, _ := Indexes(rec) // without them nothing says where its rows are
	for _, x := range indexes {
		for _, s := range x.Sections {
			h := newHole(rec.ID, indexes, commit.Flaw{Key: rec.Key(), Why: why})
			h.Kind = s.Kind
			h.Keys = s.Keys
			h.Tenants = s.Tenants
			holes.Add(h)
		}
	}
	return holes
}

// Tenants returns the tenants that a segment names, as far as it can be parsed without its index.
func Tenants(object []byte) []string { return tenantsIn(object[min(len(header), len(object)):]) }

func tenantsIn(chunks []byte) (tenants []string) {
	var chunk signal.Chunk
	for r := wire.NewReader(chunks); len(r.B) > 0; {
		chunk = decodeChunk(r)
		if r.Err() == nil && !slices.Contains(tenants, chunk.Tenant) {
			tenants = append(tenants, chunk.Tenant)
		}
	}
	return tenants
}

// Check fails if any byte of a whole segment does not fit its index.
func Check(object []byte, x Index) error {
	whole := Run{sections: x.Sections, span: bucket.GetOptions{Offset: int64(len(header))}}
	for _, s := range x.Sections {
		whole.span.Length += s.Length
	}
	data, unreadable := whole.unwrap(object)
	if p := whole.decode(data, unreadable, Everything); len(p.lost) > 0 {
		return refusal.Damaged.Errorf("%s", p.why)
	}
	return nil
}
