package segment

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

const (
	// maxGap is the most unwanted bytes that are read to save a request.
	maxGap = 128 << 10
	// maxRun is about what one request moves in the time that another takes to start.
	maxRun = 2 << 20
)

// Need says whether a section is to be read.
type Need uint8

// The needs.
const (
	// Unwanted sections are read only if that saves a request.
	Unwanted Need = iota
	// Wanted sections are read.
	Wanted
	// Held sections are not read, since the caller has them.
	Held
)

func (rs Ranges) need(_ int, s Section) Need {
	if rs.Overlaps(s.Kind, s.Keys) {
		return Wanted
	}
	return Unwanted
}

// Run is some neighbouring sections, which one request reads.
type Run struct {
	// First is the place of its first section among all of the commit's.
	First    int
	key      string
	sections []Section
	span     bucket.GetOptions
	last     bool // it ends with the segment's last section
}

// Runs returns, in order, the requests that read the wanted sections of a commit. need is given each section and its place.
func Runs(rec commit.Record, need func(int, Section) Need) ([]Run, error) {
	indexes, err := Indexes(rec)
	return plan(rec, indexes, need), err
}

// plan is Runs for a record whose indexes are decoded. Each run begins and ends with a wanted section.
func plan(rec commit.Record, indexes []Index, need func(int, Section) Need) (runs []Run) {
	before := 0 // the sections of the earlier segments
	for _, x := range indexes {
		offset := int64(len(header))
		open := false // the last run may grow
		for i, s := range x.Sections {
			switch need(before+i, s) {
			case Unwanted:
			case Held:
				open = false
			case Wanted:
				if !open || !runs[len(runs)-1].reaches(offset, s.Length) {
					runs = append(runs, Run{First: before + i, key: ID{rec.Lane, x.Number}.Key(), span: bucket.GetOptions{Offset: offset}})
				}
				open = true
				r := &runs[len(runs)-1]
				r.sections = x.Sections[r.First-before : i+1]
				r.span.Length = offset + s.Length - r.span.Offset
				r.last = i == len(x.Sections)-1
			}
			offset += s.Length
		}
		before += len(x.Sections)
	}
	return runs
}

// reaches reports whether a later section is worth reading with the run.
func (r Run) reaches(offset, length int64) bool {
	return offset-(r.span.Offset+r.span.Length) <= maxGap && offset+length-r.span.Offset <= maxRun
}

// End returns the place that follows the run's last section.
func (r Run) End() int { return r.First + len(r.sections) }

// Bytes returns the size of the run's sections.
func (r Run) Bytes() int64 { return r.span.Length }

// Overlaps reports whether the run may have rows of some keys.
func (r Run) Overlaps(want Ranges) bool {
	return slices.ContainsFunc(r.sections, func(s Section) bool { return want.Overlaps(s.Kind, s.Keys) })
}

// Read returns all of the run's chunks. It fails if any section is damaged, and Salvage then says how.
func (r Run) Read(ctx context.Context, c *bucket.Client) (Slice, error) {
	p, err := r.read(ctx, c, Everything)
	if err == nil && len(p.lost) > 0 {
		return Slice{}, fmt.Errorf("read %s: %s", r.key, p.why)
	}
	return p.chunks, err
}

// ReadCounter returns the counter of the bytes of segments that a node reads for one cause.
func ReadCounter(registerer prometheus.Registerer, cause string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "pail_segment_read_bytes_total", ConstLabels: prometheus.Labels{"cause": cause},
		Help: "Bytes of segments asked of the bucket: for the zone (new, old), because its readers were late or failed (bypass, alone), or to flush (flush, backlog).",
	})
}
