package tail

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/signal"
)

// sheet is a decoded copy of the last minutes of a group, with a row for each slot. A rule reads it about ten times
// as fast as it reads runs and logs. It depends on no expression and on no snapshot.
//
//  1. A family earns sheets by being asked for more often than it is written (sheets.go).
//  2. A sheet is made from a copy of its group. From that moment Add also leaves each point in its inbox, and does no more.
//  3. A scan or a Trim moves the inbox to the rows. The scan then copies the rows' bounds, and cuts off the points that only
//     commits outside its snapshot have brought (sheet_view.go). It reads the rest without a lock.
//  4. Ordinary rows go to the query all at once, and others one by one (sheet_scan.go).
//
// These always hold:
//
//   - From its first time on, a sheet has every point that its group has, but for the rows that are marked as lacking.
//     Those are read from the group. Whether the tail has enough for a scan is for Pinned.From to say, as it is without sheets.
//   - A point within a row's bounds never changes. A row that gets a late point moves, and a full sheet is copied.
//   - What cannot be followed drops the sheet: a void commit, new slots' numbers, or a run that is loaded into its span.
type sheet struct {
	all    *Sheets
	tail   uint64 // the number of the one that trims it
	paired bool   // it also has the margin with which the series of a pair are read
	// madeFrom is what from was at first.
	madeFrom int64
	// tenantBytes counts all sheets of its tenant.
	tenantBytes *atomic.Int64

	dropped atomic.Bool
	asked   atomic.Int64

	inboxMu sync.Mutex // is all that Add takes
	inbox   []byte     // a log

	mu     sync.Mutex // guards the rest. Nobody gives way while holding it
	from   int64
	rows   []sheetRow
	times  []int32 // in milliseconds after from
	values []float64
	// lacks has the time of the last point that a row could not take.
	lacks map[uint16]int64
	// live has the points of the commits that are not compacted yet, in the order of their arrival.
	live    []livePoint
	strands []strand
	classes []classes
	counted int64 // bytes
	effort  int   // that one filling or catching up has taken so far, in points of rows
}

// arrived is a point of a live commit.
type arrived struct {
	commit  signal.Ref
	slot    uint16
	isFloat bool
	series.Float
}

// sheetRow has count points from first on, and room for some more.
type sheetRow struct {
	first  int32
	count  uint16
	room   uint8
	traits series.Traits
	odd    oddities // only in a scan's copy
}

func (r sheetRow) end() int32 { return r.first + int32(r.count) }

type livePoint struct {
	commit signal.Ref
	at     int32
	slot   uint16
	// repeat says that the point does not depend on this commit: an earlier one, or a compacted one, has it too.
	repeat bool
}

// place is equal for points that repeat each other.
func (p livePoint) place() uint64 { return uint64(p.slot)<<32 | uint64(p.at) }

const (
	// maxRowPoints is enough for a sample every second, with a pair's margin.
	maxRowPoints = 768
	// maxInboxBytes is enough for 32 floats of each row, however they come.
	maxInboxBytes = 32 * groupSize * (recordHeader + slotBytes + series.MaxFloatLen)
	// maxEffort keeps the lock for some 30 ms at most, however many points come, and in whatever order.
	maxEffort = 16 << 20
	// maxOffset is 12 days, so that no sum of spacings overflows.
	maxOffset = math.MaxInt32 / 2
)

// add is Add's. It copies a record, and reports false once the sheet is dropped.
func (s *sheet) add(r record) bool {
	s.inboxMu.Lock()
	defer s.inboxMu.Unlock()
	if len(s.inbox)+len(r) > maxInboxBytes {
		s.drop()
	}
	if s.dropped.Load() {
		return false
	}
	s.inbox = append(s.inbox, r...)
	return true
}

// drop ends the use of a sheet, which may be nil, and waits for nothing. The next Trim frees it.
func (s *sheet) drop() {
	if s != nil {
		s.dropped.Store(true)
	}
}

// dropIfBefore is for points up to some time that have come to the group in another way than by Add.
func (s *sheet) dropIfBefore(maxTime int64) {
	if s != nil && s.madeFrom <= maxTime {
		s.drop()
	}
}

func (s *sheet) takeInbox() (inbox []byte) {
	s.inboxMu.Lock()
	defer s.inboxMu.Unlock()
	inbox, s.inbox = s.inbox, nil
	return inbox
}

// catchUp empties the inbox, and reports whether the sheet can be used.
func (s *sheet) catchUp(now int64) bool {
	if inbox := s.takeInbox(); len(inbox) > 0 && !s.dropped.Load() {
		s.effort = 0
		s.putLog(inbox, now)
		s.count()
	}
	return !s.dropped.Load()
}

// fill gives a new sheet the points of its group.
func (s *sheet) fill(g *group, now int64) {
	sc := scanners.Get().(*scanner)
	defer sc.release()
	sc.reset(g.runs, s.appendRecords(nil, g.settled), s.from, math.MaxInt64)
	s.rows = make([]sheetRow, len(g.ids))
	for slot := range s.rows {
		points, err := sc.load(slot, math.MinInt64).Normal(s.from, math.MaxInt64)
		_, last := points.Span()
		switch {
		case err != nil: // a scan will report it
			s.lack(uint16(slot), math.MaxInt64)
		case len(points.Blobs) > 0 || points.Len() > maxRowPoints || last > s.from+maxOffset:
			s.lack(uint16(slot), last)
		default:
			s.rows[slot] = sheetRow{first: int32(len(s.times)), count: uint16(len(points.Floats))}
			for _, f := range points.Floats {
				s.times, s.values = append(s.times, int32(f.T-s.from)), append(s.values, f.F)
			}
		}
	}
	s.layOut(now)
	for part := range len(g.fullLogs) + 1 {
		s.putLog(g.logPart(part), now)
	}
}

// putLog adds the points of live commits.
func (s *sheet) putLog(log []byte, now int64) {
	for r := record(nil); len(log) > 0; {
		r, log = nextRecord(log)
		for points := []byte(r[recordHeader:]); len(points) > 0 && r.time() >= s.from; {
			slot, value, rest := nextPoint(points)
			f, isFloat := series.FloatOf(value)
			s.put(arrived{r.commit(), uint16(slot), isFloat, series.Float{T: r.time(), F: f}}, now)
			points = rest
		}
	}
}

// appendRecords appends those of a log that are not too old.
func (s *sheet) appendRecords(dst []record, log []byte) []record {
	for r := record(nil); len(log) > 0; {
		if r, log = nextRecord(log); r.time() >= s.from {
			dst = append(dst, r)
		}
	}
	return dst
}

func (s *sheet) lack(slot uint16, t int64) {
	if s.lacks == nil {
		s.lacks = map[uint16]int64{}
	}
	if last, lacks := s.lacks[slot]; !lacks || last < t {
		s.lacks[slot] = t
	}
}

// put adds a point of a live commit.
func (s *sheet) put(a arrived, now int64) {
	if a.T < s.from {
		return
	}
	if !a.isFloat || a.T > s.from+maxOffset || s.effort > maxEffort {
		s.lack(a.slot, a.T)
		return
	}
	if more := int(a.slot) + 1 - len(s.rows); more > 0 {
		s.rows = append(s.rows, make([]sheetRow, more)...)
	}
	row, at := &s.rows[a.slot], int32(a.T-s.from)
	s.effort += int(row.count)
	place := row.end()
	for place > row.first && s.times[place-1] >= at {
		place--
	}
	repeat := place < row.end() && s.times[place] == at
	switch {
	case repeat && math.Float64bits(s.values[place]) != math.Float64bits(a.F), !repeat && row.count == maxRowPoints:
		s.lack(a.slot, a.T)
		return
	case repeat:
	case place == row.end() && row.room > 0:
		s.times[place], s.values[place] = at, a.F
		row.count++
		row.room--
		row.traits = sources.TraitsAfter(row.traits, s.times[row.first:place+1], s.values[row.first:place+1])
	case len(s.times)+int(row.count)+1+roomFor(row.count) <= cap(s.times):
		s.move(row, place, at, a.F)
	default:
		s.layOut(now)
		s.put(a, now)
		return
	}
	s.live = append(s.live, livePoint{a.commit, at, a.slot, repeat})
}

// roomFor returns how many points a row can take before the sheet is laid out again.
func roomFor(count uint16) int { return max(3, int(count)/8) }

// move copies a row behind all others, with a point more at some place.
func (s *sheet) move(row *sheetRow, place, at int32, f float64) {
	first, room := len(s.times), roomFor(row.count)
	s.times = append(append(append(s.times, s.times[row.first:place]...), at), s.times[place:row.end()]...)
	s.values = append(append(append(s.values, s.values[row.first:place]...), f), s.values[place:row.end()]...)
	*row = sheetRow{first: int32(first), count: row.count + 1, room: uint8(room), traits: sources.TraitsOf(s.times[first:], s.values[first:])}
	s.times, s.values = s.times[:len(s.times)+room], s.values[:len(s.values)+room]
}

// span returns how far back the sheet must reach.
func (s *sheet) span() int64 {
	if !s.paired {
		return RecentSpan
	}
	var length, spacings int64
	for _, row := range s.rows {
		if row.count > 1 {
			length += int64(s.times[row.end()-1] - s.times[row.first])
			spacings += int64(row.count - 1)
		}
	}
	if spacings == 0 {
		return RecentSpan + sources.Reach
	}
	return RecentSpan + sources.MarginAt(length/spacings)
}

// layOut copies the rows to new memory, without their old points. It leaves room in each, and for any one to move.
func (s *sheet) layOut(now int64) {
	from := max(s.from, now-s.span())
	shift := int32(min(from-s.from, maxOffset+1))
	var size, longest int
	for i := range s.rows {
		row := &s.rows[i]
		for row.count > 0 && s.times[row.first] < shift {
			row.first++
			row.count--
		}
		if row.room = 0; row.count > 0 {
			row.room = uint8(roomFor(row.count))
		}
		size += int(row.count) + int(row.room)
		longest = max(longest, int(row.count))
	}
	spare := max(size/16, longest+1+roomFor(uint16(longest)), len(s.rows)/2)
	times, values := make([]int32, size, size+spare), make([]float64, size, size+spare)
	var first int32
	for i, row := range s.rows {
		end := first + int32(row.count)
		for j, at := range s.times[row.first:row.end()] {
			times[int(first)+j] = at - shift
		}
		copy(values[first:], s.values[row.first:row.end()])
		s.rows[i].first, s.rows[i].traits = first, sources.TraitsOf(times[first:end], values[first:end])
		first = end + int32(row.room)
	}
	s.from, s.times, s.values = from, times, values
	s.effort += size
	s.live = slices.DeleteFunc(s.live, func(p livePoint) bool { return p.at < shift })
	for i := range s.live {
		s.live[i].at -= shift
	}
	for slot, last := range s.lacks {
		if last < from {
			delete(s.lacks, slot)
		}
	}
}

// trim forgets which points the commits have brought that are compacted.
func (s *sheet) trim(fate func(signal.Ref) signal.Fate, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A point that the sheet has not taken may be that of a void commit too. Its row is lacking, and so is read from the group.
	if !s.catchUp(now) {
		return
	}
	settled := map[uint64]bool{} // the places of compacted repeats
	s.live = slices.DeleteFunc(s.live, func(p livePoint) bool {
		fate := fate(p.commit)
		if fate == signal.Void {
			s.drop()
		} else if fate == signal.Compacted && p.repeat {
			settled[p.place()] = true
		}
		return fate != signal.Live
	})
	for i := 0; i < len(s.live) && len(settled) > 0; i++ {
		s.live[i].repeat = s.live[i].repeat || settled[s.live[i].place()]
	}
	if s.from < now-2*s.span() { // it gets few points, or none
		s.layOut(now)
	}
	s.count()
}

// count brings the books up to date. A sheet for which there is no room is dropped.
func (s *sheet) count() {
	const lackBytes, listedBytes = 24, 16
	if s.dropped.Load() {
		return
	}
	bytes := listedBytes + int(unsafe.Sizeof(*s)) + 4*cap(s.times) + 8*cap(s.values) + lackBytes*len(s.lacks)
	bytes += sizeOf(s.rows) + sizeOf(s.live) + sizeOf(s.strands) + sizeOf(s.classes)
	for i := range s.classes {
		bytes += s.classes[i].size()
	}
	grown := int64(bytes) - s.counted
	s.counted = int64(bytes)
	if grown == 0 {
		return
	}
	s.all.bytes.Add(grown)
	if !s.all.allows(s.tenantBytes.Add(grown), keepShare) {
		s.free()
	}
}

func sizeOf[T any](list []T) int {
	var one T
	return cap(list) * int(unsafe.Sizeof(one))
}

// free drops the sheet, and lets go of its memory.
func (s *sheet) free() {
	s.drop()
	s.takeInbox()
	s.all.bytes.Add(-s.counted)
	s.tenantBytes.Add(-s.counted)
	s.counted = 0
	s.rows, s.times, s.values, s.lacks, s.live, s.strands, s.classes = nil, nil, nil, nil, nil, nil, nil
}
