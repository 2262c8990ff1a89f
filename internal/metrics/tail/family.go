package tail

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"pail/internal/metrics/series"
)

const (
	slotBits  = 9
	groupSize = 1 << slotBits
	// A family with manyGroups takes the memory for each further one at once.
	manyGroups = 2
	// newSeriesBytes is what a series is taken to cost besides its labels, until the next Trim counts.
	newSeriesBytes = 36
	// serviceBytes is about what a service and its empty maps take.
	serviceBytes = 640
	// listedBytes is about what a family takes in its service's map, and among its namesakes.
	listedBytes = 56
)

// place is a series' group in its family, and its slot in that group.
type place uint32

const nowhere place = math.MaxUint32

func placeOf(group, slot int) place { return place(group<<slotBits | slot) }

func (p place) group() int { return int(p >> slotBits) }

func (p place) slot() int { return int(p % groupSize) }

// family holds the series of one metric name.
type family struct {
	// These four never change.
	hash    metricHash
	service *service
	name    string
	stream  series.Stream

	// strands says what kinds of strand it has held.
	strands series.Strands
	listed  int32        // its place among its namesakes, which Tail.mu guards
	credit  atomic.Int64 // towards sheets
	places  places
	groups  []*group // an emptied one stays, to be filled again
	open    int      // no group before this one has room
	// Most families have one group, which lies here to save two misses of the processor's cache.
	only  [1]*group
	first group
}

// group holds up to groupSize series. Bytes within its slices' lengths never change.
type group struct {
	ids      []uint64 // by slot
	rests    []uint32 // of their series.StrandID
	labels   []byte   // by slot: the length of the rest, and the numbers of its pairs as varints
	symbols  *symbols
	labelSet labelSet // of all its series
	sieve    *sieve   // once it is full
	runs     []run    // the sealed ones, then the open ones from old to new
	last     lastTimes
	// settled is compacted records, from so many trims, that are still too few to be worth a run.
	settled      []byte
	settledTrims int
	// The log is in parts, so that a long one is never copied whole. Add appends to the last.
	fullLogs [][]byte
	log      []byte
	sheet    *sheet // or nil
}

// create adds a series to one of s's families, and counts its memory. It asks for the numbers of its pairs in its group's symbols.
func (s *service) create(f *family, id series.StrandID, numbersIn func(*symbols) []uint32) place {
	for f.open < len(f.groups) && len(f.groups[f.open].ids) == groupSize {
		f.open++
	}
	if f.open == len(f.groups) {
		f.groups = append(f.groups, &group{symbols: s.symbols})
		s.bytes += int64(unsafe.Sizeof(group{}))
	}
	g := f.groups[f.open]
	at := placeOf(f.open, len(g.ids))
	f.fitPlaces()
	before := cap(g.labels) + g.symbols.size()
	if f.open >= manyGroups && len(g.ids) == 0 {
		g.makeRoom(len(f.groups[f.open-1].labels))
	}
	numbers := numbersIn(g.symbols)
	g.append(id, numbers)
	f.strands = max(f.strands, g.symbols.strandsOf(numbers))
	s.bytes += int64(newSeriesBytes + cap(g.labels) + g.symbols.size() - before)
	f.list(id.ID, at)
	return at
}

// makeRoom spares an empty group from growing, step by step, until it is full.
func (g *group) makeRoom(labelBytes int) {
	g.ids, g.rests, g.labels = make([]uint64, 0, groupSize), make([]uint32, 0, groupSize), slices.Grow([]byte(nil), labelBytes+labelBytes/32)
}

func (g *group) idOf(slot int) series.StrandID {
	return series.StrandID{ID: g.ids[slot], Rest: g.rests[slot]}
}

func (g *group) append(id series.StrandID, numbers []uint32) {
	encoded, labels, set := make([]byte, 0, 64), g.symbols.labels, g.labelSet
	for _, number := range numbers {
		encoded = binary.AppendUvarint(encoded, uint64(number))
		set |= 1 << labels[number]
	}
	g.ids, g.rests, g.labelSet = append(g.ids, id.ID), append(g.rests, id.Rest), set
	g.labels = append(binary.AppendUvarint(g.labels, uint64(len(encoded))), encoded...)
	if len(g.ids) == groupSize {
		g.sieve = sieveOf(g)
	}
}

// nextBytes splits off bytes that this package wrote after their length.
func nextBytes(b []byte) (first, rest []byte) {
	size, b := nextNumber(b)
	return b[:size], b[size:]
}

// nextNumber splits off a varint that this package wrote.
func nextNumber(b []byte) (n int, rest []byte) {
	for i := 0; ; i++ { // unlike binary.Uvarint, this is short enough to be inlined
		if n |= int(b[i]&0x7f) << (7 * i & 63); b[i] < 0x80 {
			return n, b[i+1:]
		}
	}
}

func (f *family) size() (bytes int) {
	bytes = listedBytes + int(unsafe.Sizeof(*f)-unsafe.Sizeof(f.first)) + 4*len(f.places.table)
	for _, g := range f.groups {
		bytes += int(unsafe.Sizeof(*g)) + 8*cap(g.ids) + 4*cap(g.rests) + 8*cap(g.last) + cap(g.labels) + cap(g.log) + cap(g.settled) + cap(g.runs)*int(unsafe.Sizeof(run{}))
		if g.sieve != nil {
			bytes += len(g.sieve)
		}
		for _, log := range g.fullLogs {
			bytes += cap(log)
		}
		for i := range g.runs {
			bytes += cap(g.runs[i].data)
		}
	}
	return bytes
}
