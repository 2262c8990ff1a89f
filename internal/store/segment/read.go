package segment

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/base/spare"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Indexes returns the index of each segment that a record names.
func Indexes(rec commit.Record) ([]Index, error) {
	indexes := make([]Index, len(rec.Entries))
	for i, entry := range rec.Entries {
		var err error
		if indexes[i], err = DecodeIndex(entry); err != nil {
			return nil, commit.Damage(rec.Key(), err)
		}
	}
	return indexes, nil
}

// Size returns how many bytes reading the wanted chunks of a commit takes.
func Size(rec commit.Record, want Ranges) (bytes int64) {
	indexes, _ := Indexes(rec) // reading them reports the damage
	for _, r := range plan(rec, indexes, want.need) {
		bytes += r.Bytes()
	}
	return bytes
}

// Read is Salvage for a caller that needs every wanted chunk. A missing segment is bucket.ErrNotFound.
func Read(ctx context.Context, c *bucket.Client, rec commit.Record, want Ranges) (Slice, error) {
	s, holes, err := Salvage(ctx, c, rec, want)
	switch {
	case err != nil || len(holes) == 0:
		return s, err
	case holes[0].Flaw.Why == Missing:
		return s, fmt.Errorf("read %s: %w", holes[0].Flaw.Key, bucket.ErrNotFound)
	}
	return s, holes[0].Err()
}

// Salvage returns the wanted chunks of a commit that are intact, and holes for the rest. It makes
// one request for each of the commit's segments that has any, or more if they lie far apart or are many.
func Salvage(ctx context.Context, c *bucket.Client, rec commit.Record, want Ranges) (s Slice, holes Holes, err error) {
	indexes, err := Indexes(rec)
	if err != nil {
		return s, nil, err
	}
	runs := plan(rec, indexes, want.need)
	parts, err := round.Map(ctx, runs, func(ctx context.Context, r Run) (part, error) { return r.read(ctx, c, want) })
	if err != nil {
		return s, nil, err
	}
	for i, p := range parts {
		s.Append(p.chunks, Everything)
		for _, section := range p.lost {
			h := newHole(rec.ID, indexes, commit.Flaw{Key: runs[i].key, Why: p.why})
			h.Kind = section.Kind
			h.Keys = section.Keys
			h.Tenants = section.Tenants
			holes.Add(h)
		}
	}
	return s, holes, nil
}

// part is what a run held of the wanted sections.
type part struct {
	chunks Slice
	lost   []Section
	why    string
}

func (r Run) read(ctx context.Context, c *bucket.Client, want Ranges) (p part, err error) {
	span, _ := r.withHeader()
	if r.last {
		span.Length += labelRoom(span.Offset + span.Length)
	}
	span.Load = bucket.Segments
	span.Loan = spare.LoanIn(ctx)
	_, err = c.GetSound(ctx, r.key, span, func(data []byte) bool {
		data, unreadable := r.unwrap(data)
		p = r.decode(data, unreadable, want)
		return len(p.lost) == 0
	})
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return r.decode(nil, Missing, want), nil
	case err != nil:
		return part{}, fmt.Errorf("read %s: %w", r.key, err)
	}
	return p, nil
}

func (r Run) decode(data []byte, unreadable string, want Ranges) (p part) {
	for _, s := range r.sections {
		length := min(s.Length, int64(len(data)))
		section := data[:length]
		data = data[length:]
		if !want.Overlaps(s.Kind, s.Keys) {
			continue
		}
		why := unreadable
		if why == "" {
			why = p.decode(section, s, want)
		}
		if why != "" {
			p.lost = append(p.lost, s)
			p.why = why
		}
	}
	return p
}

// withHeader returns the run's span, and how much of that is the segment's header.
// The header and the label are checked with the sections beside them, so that damage to any byte is noticed.
func (r Run) withHeader() (span bucket.GetOptions, skip int) {
	if r.span.Offset == int64(len(header)) {
		return bucket.GetOptions{Length: r.span.Offset + r.span.Length}, len(header)
	}
	return r.span, 0
}

// unwrap returns the bytes of the run's sections, or says why none of them can be trusted.
func (r Run) unwrap(data []byte) (sections []byte, unreadable string) {
	span, skip := r.withHeader()
	if len(data) < skip || string(data[:skip]) != header[:skip] {
		return nil, "unknown header"
	}
	if int64(len(data)) > span.Length {
		if _, intact := labelAtEnd(data[span.Length:]); !intact {
			return nil, "its label is corrupt"
		}
	}
	return data[skip:], ""
}

// decode adds the wanted chunks of one section, or says what is wrong with it.
func (p *part) decode(data []byte, s Section, want Ranges) (why string) {
	if int64(len(data)) != s.Length {
		return "it is cut short"
	}
	if wire.Checksum(data) != s.Checksum {
		return "wrong checksum"
	}
	chunks := p.chunks[s.Kind]
	whole := want.Equal(Everything)
	r := wire.NewReader(data)
	for len(r.B) > 0 {
		chunk := decodeChunk(r)
		if !want.Overlaps(s.Kind, chunk.Keys) {
			continue
		}
		if !whole {
			chunk.Data = slices.Clone(chunk.Data) // so as not to keep the unwanted chunks alive
		}
		chunks = append(chunks, chunk)
	}
	if err := r.Done(); err != nil {
		return err.Error()
	}
	p.chunks[s.Kind] = chunks
	return ""
}
