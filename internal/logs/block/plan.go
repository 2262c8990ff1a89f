package block

import (
	"context"
	"slices"
	"sort"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// These bound one Stretch, unless one row group has more.
const (
	maxStretchBytes = 4 << 20
	maxStretchRows  = 128 << 10
)

// Query is what a scan wants from a block.
type Query struct {
	Tenant string
	Keys   keys.Range
	*logql.Selection
	// Step is nil unless origins are needed. OnlyOfStep leaves out the row groups that have none of its epochs.
	Step       *signal.Flushed
	OnlyOfStep bool
	// Copies, unless it is nil, chooses by their origins the groups that ScanCopies gives to Receiver.Unchecked. It needs Step.
	Copies func(Origins) bool
	// OnlyShipped leaves out the row groups that have no shipped group.
	OnlyShipped bool
	// Without has groups that count elsewhere.
	Without Groups
	// Uncached is signal.View's.
	Uncached bool
}

// Groups is a set of groups. Its zero value is empty.
type Groups struct {
	ids      map[group.ID]bool
	maxTimes []int64 // in order
}

// GroupsOf returns the set of some groups.
func GroupsOf(headers []group.Header) Groups {
	g := Groups{ids: make(map[group.ID]bool, len(headers))}
	for _, h := range headers {
		g.ids[h.ID] = true
		g.maxTimes = append(g.maxTimes, h.MaxTime)
	}
	slices.Sort(g.maxTimes)
	return g
}

// Has reports whether a group is among them.
func (g Groups) Has(id group.ID) bool { return g.ids[id] }

// mayBeIn allows for a copy that ends at another time, because a purge has cut one.
func (g Groups) mayBeIn(r *run) bool {
	i, _ := slices.BinarySearch(g.maxTimes, r.minTime-group.MaxSpan)
	return i < len(g.maxTimes) && g.maxTimes[i]-group.MaxSpan <= r.maxTime
}

// bounds returns the first and the last service that q wants.
func (q *Query) bounds() (lo, hi Stream) {
	return Stream{Tenant: q.Tenant, Service: uint32(q.Keys.Lo >> 32)}, Stream{Tenant: q.Tenant, Service: uint32(q.Keys.Hi >> 32)}
}

// selected is a run of a stream that a query may want.
type selected struct {
	stream *indexedStream
	*run
	pick
}

// pick is all that a plan keeps of a selected run. It does not hold the run's
// section in memory, since a scan may plan many before it fetches any.
type pick struct {
	streamNumber, runNumber int32
	// matchers are those that the instance of each row must still pass.
	matchers []*regex.Matcher
}

func (x Index) resolve(p pick) selected {
	s := &x.streams[p.streamNumber]
	return selected{s, &s.runs[p.runNumber], p}
}

// runs returns, in order, the runs that the index cannot rule out.
func (x Index) runs(ctx context.Context, q *Query) (found []selected, err error) {
	lo, hi := q.bounds()
	for i := sort.Search(len(x.streams), func(i int) bool { return x.streams[i].Compare(&lo) >= 0 }); i < len(x.streams); i++ {
		s := &x.streams[i]
		if s.Tenant != q.Tenant || s.Service > hi.Service {
			break
		}
		c, matches, err := s.choose(ctx, q.Matchers)
		if err != nil {
			return nil, err
		}
		if !matches {
			continue
		}
		for j := range s.runs {
			r := &s.runs[j]
			ofChosen := r.minTime <= c.maxTime && c.minTime <= r.maxTime
			ofStep := !q.OnlyOfStep || x.origins.epochs[r.rowGroup].Overlaps(q.Step.Epochs)
			ofKind := !q.OnlyShipped || x.has(r.rowGroup, shipped)
			if ofChosen && ofStep && ofKind && q.Window.Overlaps(r.minTime, r.maxTime) {
				found = append(found, x.resolve(pick{int32(i), int32(j), c.matchers}))
			}
		}
	}
	return found, nil
}

// Streams calls found with the selected streams that the index shows to have rows in the query's window. It clips them by the high half
// of their keys alone. It reports whether there are others with rows on both sides of the window, which may have some inside too.
func (x Index) Streams(ctx context.Context, q *Query, found func(labels.Labels) error) (mayHaveMore bool, err error) {
	runs, err := x.runs(ctx, q)
	if err != nil {
		return false, err
	}
	endsInside := func(minTime, maxTime int64) bool {
		return q.Window.Overlaps(minTime, minTime) || q.Window.Overlaps(maxTime, maxTime)
	}
	var builder labels.ScratchBuilder
	for _, r := range slices.CompactFunc(runs, func(a, b selected) bool { return a.stream == b.stream }) {
		switch {
		case len(r.stream.instanceNames) > 0:
			err = r.stream.eachChosen(ctx, r.matchers, func(in instance, pairs []logql.Pair) error {
				if endsInside(in.minTime, in.maxTime) {
					return found(r.stream.labelsWith(&builder, pairs))
				}
				mayHaveMore = mayHaveMore || q.Window.Overlaps(in.minTime, in.maxTime)
				return nil
			})
		case slices.ContainsFunc(r.stream.runs, func(r run) bool { return endsInside(r.minTime, r.maxTime) }):
			err = found(r.stream.labels)
		default:
			mayHaveMore = true
		}
		if err != nil {
			return false, err
		}
	}
	return mayHaveMore, nil
}

// Stretch is some row groups of a block that are fetched together.
type Stretch struct {
	MinTime, MaxTime int64
	// Bytes is how much is fetched or loaded, and DecodedBytes about the most that is
	// decoded at one time.
	Bytes, DecodedBytes int64

	file     *File
	query    *Query
	columns  []int
	hitsName string
	section  *Section
	picks    []pick // in the query's direction
}

// PlanBytes returns the memory that s itself takes.
func (s *Stretch) PlanBytes() int64 { return int64(cap(s.picks)) * int64(unsafe.Sizeof(pick{})) }

// Plan returns the stretches that hold all the rows of the section which q could want.
func (x Index) Plan(ctx context.Context, q *Query, borrow func(int64) error) (stretches []*Stretch, err error) {
	f := x.File
	runs, err := x.runs(ctx, q)
	if err == nil {
		runs, err = f.filter(ctx, q, runs, borrow)
	}
	if err == nil {
		err = f.fetchSeconds(ctx, q, runs, borrow)
	}
	if err != nil {
		return nil, err
	}
	if q.Backward {
		slices.Reverse(runs)
	}
	instances := slices.ContainsFunc(runs, func(r selected) bool { return len(r.matchers) > 0 || q.needsInstance(r.stream) })
	read := f.columnsFor(q, instances)
	name := hitsName(q, read)
	// A scan that may stop early fetches one row group first, then two, and so on.
	var s *Stretch
	mostRows := rowsInStretch(ctx, q, runs)
	rowGroups, rows := 0, 0
	for i, r := range runs {
		if i == 0 || r.rowGroup != runs[i-1].rowGroup {
			size := f.bytesOf(r.rowGroup, read)
			if s == nil || s.Bytes+size > maxStretchBytes || rows >= mostRows || q.Limited && rowGroups >= len(stretches) {
				s, rowGroups = &Stretch{MinTime: r.minTime, Bytes: x.section.Bytes(), file: f, section: x.section, query: q, columns: read, hitsName: name}, 0
				stretches = append(stretches, s)
				rows = 0
			}
			s.Bytes, rowGroups = s.Bytes+size, rowGroups+1
			s.DecodedBytes = max(s.DecodedBytes, f.decodedBytes(r.rowGroup, read))
		}
		s.picks = append(s.picks, r.pick)
		rows += r.end - r.first
		s.MinTime = min(s.MinTime, r.minTime)
		s.MaxTime = max(s.MaxTime, r.maxTime)
	}
	return stretches, nil
}

// rowsInStretch gives every core some of a few runs whose lines are to be read, which takes longer than another request.
func rowsInStretch(ctx context.Context, q *Query, runs []selected) int {
	const fewest = maxRows / 2
	if !q.Lines {
		return maxStretchRows
	}
	rows := 0
	for _, r := range runs {
		rows += r.end - r.first
	}
	return min(max(rows/(2*sched.Cores(ctx)), fewest), maxStretchRows)
}

// decodedBytes returns about the most memory that it takes to decode some columns of a row group.
func (f *File) decodedBytes(rowGroup int, read []int) int64 {
	size := f.file.Groups[rowGroup].Size
	if slices.Contains(read, sharedColumn) { // as it is with any metadata
		size += f.pairBytes[rowGroup]
	}
	return size
}

func (f *File) bytesOf(rowGroup int, read []int) (size int64) {
	for _, column := range read {
		size += f.file.Groups[rowGroup].Span(column, column+1).Length
	}
	return size
}

// columnsFor returns the columns that q needs, in the order in which they lie:
// those that are Apart first.
func (f *File) columnsFor(q *Query, instances bool) []int {
	anyMetadata := q.AllMetadata || len(q.Metadata) > 0
	needs := func(column int) bool {
		switch column {
		case tenantColumn, streamColumn:
			return false
		case groupColumn, timeColumn:
			return true
		case sharedColumn:
			return anyMetadata || instances
		case lineColumn:
			return q.Lines || len(q.Contains) > 0
		case otherNamesColumn, otherValuesColumn:
			return f.needsOthers(q)
		}
		return q.Needs(string(f.names[column]))
	}
	var apart, rest []int
	for column := range f.names {
		if !needs(column) {
			continue
		}
		if column < len(schema) && schema[column].Apart {
			apart = append(apart, column)
		} else {
			rest = append(rest, column)
		}
	}
	return append(apart, rest...)
}

// needsOthers reports whether q needs the metadata that has no column.
func (f *File) needsOthers(q *Query) bool {
	return q.AllMetadata || slices.ContainsFunc(q.Metadata, func(name string) bool { return f.columnOf(name) < 0 })
}

// columnOf returns the column of a name of metadata, or -1.
func (f *File) columnOf(name string) int {
	return slices.IndexFunc(f.names, func(n []byte) bool { return n != nil && string(n) == name })
}
