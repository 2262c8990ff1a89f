package block

import (
	"context"
	"errors"

	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// readAhead is about how many bytes of a block a reader fetches at a time.
const readAhead = 4 << 20

// Row is a row of a block. Its bytes are valid until the next row is read.
type Row struct {
	series.Family
	Set []byte
	series.Part
}

// reader reads the rows of some row groups in order, and gives way to other work between them.
type reader struct {
	Row
	// newFamily says that Row's family is not that of the row before.
	newFamily bool

	file   file
	groups []int // yet to be fetched

	fetched   []columns.Pages
	rows      *vectors
	next, end int
	familyEnd int // the row of this group up to which all have the entries of the current one
	begun     bool
	err       error
}

// familyEntries says where a row's family is in its group's columns. Equal entries mean equal families.
type familyEntries struct {
	tenant, name, job int
	stream            int64
}

func newReader(f file, groups []int) *reader {
	return &reader{file: f, groups: groups}
}

func (r *reader) close() {
	if r.rows != nil {
		r.rows.release()
		r.rows = nil
	}
}

// advance moves to the next row. If there is none, r.err says whether all were read.
func (r *reader) advance(ctx context.Context) bool {
	if r.next == r.end && !r.nextGroup(ctx) {
		return false
	}
	rows := r.rows
	i := r.next
	r.next++
	r.newFamily = false
	if i == 0 || i == r.familyEnd {
		r.familyEnd = rows.familyEnd(i)
		r.err = r.readFamily(i)
		if r.err != nil {
			return false
		}
	}
	r.Set = rows[labelsColumn].Bytes(i)
	r.MinTime = rows[minTimeColumn].Ints[i]
	r.MaxTime = rows[maxTimeColumn].Ints[i]
	r.Times = rows[timesColumn].Bytes(i)
	r.Values = rows[valuesColumn].Bytes(i)
	return true
}

func (v *vectors) entries(row int) familyEntries {
	return familyEntries{v[tenantColumn].Entry(row), v[nameColumn].Entry(row), v[jobColumn].Entry(row), v[streamColumn].Ints[row]}
}

// familyEnd returns the first row after one whose entries are not the same.
func (v *vectors) familyEnd(row int) int {
	tenants, streams, names, jobs := v[tenantColumn].Index, v[streamColumn].Ints, v[nameColumn].Index, v[jobColumn].Index
	end := row + 1
	for rows := min(len(tenants), len(names), len(jobs)); end < rows; end++ { // a column without a dictionary has no index
		if names[end] != names[row] || jobs[end] != jobs[row] || tenants[end] != tenants[row] || streams[end] != streams[row] {
			break
		}
	}
	return end
}

// family shares the texts that are those of an earlier one.
func (v *vectors) family(row int, earlier *series.Family) (series.Family, error) {
	stream := v[streamColumn].Ints[row]
	if stream < 0 || stream >= int64(series.Streams) {
		return series.Family{}, damaged("rows", errors.New("one has an unknown stream"))
	}
	return series.Family{
		Tenant: reuse(earlier.Tenant, v[tenantColumn].Bytes(row)),
		Stream: series.Stream(stream),
		Name:   reuse(earlier.Name, v[nameColumn].Bytes(row)),
		Job:    reuse(earlier.Job, v[jobColumn].Bytes(row)),
	}, nil
}

func (r *reader) readFamily(row int) error {
	family, err := r.rows.family(row, &r.Family)
	if err != nil {
		return err
	}
	r.newFamily = !r.begun || family != r.Family
	r.begun = true
	r.Family = family
	return nil
}

func reuse(old string, text []byte) string {
	if old == string(text) {
		return old
	}
	return string(text)
}

func (r *reader) nextGroup(ctx context.Context) bool {
	if len(r.fetched) == 0 && len(r.groups) > 0 {
		r.err = r.fetch(ctx)
	}
	if len(r.fetched) == 0 {
		return false
	}
	r.err = r.decode(ctx, &r.fetched[0])
	r.fetched[0] = columns.Pages{}
	r.fetched = r.fetched[1:]
	return r.err == nil
}

func (r *reader) decode(ctx context.Context, pages *columns.Pages) error {
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	if r.rows == nil {
		r.rows = newVectors()
	}
	r.next = 0
	r.end = pages.Rows
	return pages.DecodeAll(r.rows[:])
}

func (r *reader) fetch(ctx context.Context) (err error) {
	n := 0
	for bytes := int64(0); n < len(r.groups) && bytes < readAhead; n++ {
		bytes += r.file.Groups[r.groups[n]].Span(0, columnCount).Length
	}
	groups := r.groups[:n]
	r.groups = r.groups[n:]
	r.fetched, err = r.file.Read(ctx, groups, nil)
	return err
}
