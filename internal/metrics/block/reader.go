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

	file    file
	groups  []int // yet to be fetched
	columns int   // how many of the first columns are read
	// borrow is nil unless the reader is a query's.
	borrow   func(bytes int64) error
	borrowed int64

	fetched      []columns.Pages
	fetchedBytes int64
	rows         *vectors
	next, end    int
	entries      familyEntries // of the row before, in this group
	begun        bool
	err          error
}

// familyEntries says where a row's family is in its group's columns. Equal entries mean equal families.
type familyEntries struct {
	tenant, name, job int
	stream            int64
}

func newReader(f file, groups []int) *reader {
	return &reader{file: f, groups: groups, columns: columnCount}
}

func (r *reader) close() {
	r.releaseRows()
	_ = r.hold(0) // giving back cannot fail
}

func (r *reader) releaseRows() {
	if r.rows != nil {
		r.rows.release()
		r.rows = nil
	}
}

// hold has a query borrow so many bytes in all.
func (r *reader) hold(bytes int64) error {
	if r.borrow == nil || bytes == r.borrowed {
		return nil
	}
	if err := r.borrow(bytes - r.borrowed); err != nil {
		return err
	}
	r.borrowed = bytes
	return nil
}

// advance moves to the next row. If there is none, r.err says whether all were read.
func (r *reader) advance(ctx context.Context) bool {
	if r.next == r.end && !r.nextGroup(ctx) {
		return false
	}
	rows := r.rows
	i := r.next
	r.next++
	entries := familyEntries{rows[tenantColumn].Entry(i), rows[nameColumn].Entry(i), rows[jobColumn].Entry(i), rows[streamColumn].Ints[i]}
	r.newFamily = false
	if i == 0 || entries != r.entries {
		r.entries = entries
		r.err = r.readFamily(i)
		if r.err != nil {
			return false
		}
	}
	r.Set = rows[labelsColumn].Bytes(i)
	r.MinTime = rows[minTimeColumn].Ints[i]
	r.MaxTime = rows[maxTimeColumn].Ints[i]
	r.Times = rows[timesColumn].Bytes(i)
	if r.columns > valuesColumn {
		r.Values = rows[valuesColumn].Bytes(i)
	}
	return true
}

func (r *reader) readFamily(row int) error {
	stream := r.rows[streamColumn].Ints[row]
	if stream < 0 || stream >= int64(series.Streams) {
		return damaged("rows", errors.New("one has an unknown stream"))
	}
	family := series.Family{
		Tenant: reuse(r.Tenant, r.rows[tenantColumn].Bytes(row)),
		Stream: series.Stream(stream),
		Name:   reuse(r.Name, r.rows[nameColumn].Bytes(row)),
		Job:    reuse(r.Job, r.rows[jobColumn].Bytes(row)),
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
	if r.borrow != nil { // so that the blocks of a scan which wait for a core hold no decoded rows
		r.releaseRows()
	}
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
	if err := r.hold(r.fetchedBytes); err != nil {
		return err
	}
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	if err := r.hold(r.fetchedBytes + 2*r.file.Groups[pages.Group].Size); err != nil {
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
	for r.fetchedBytes = 0; n < len(r.groups) && r.fetchedBytes < readAhead; n++ {
		r.fetchedBytes += r.file.Groups[r.groups[n]].Span(0, r.columns).Length
	}
	groups := r.groups[:n]
	r.groups = r.groups[n:]
	wanted := make([]int, r.columns)
	for i := range wanted {
		wanted[i] = i
	}
	if err := r.hold(r.fetchedBytes); err != nil {
		return err
	}
	if r.borrow != nil {
		r.fetched, err = r.file.Revisit(ctx, groups, wanted)
	} else {
		r.fetched, err = r.file.Read(ctx, groups, wanted)
	}
	return err
}
