package scan

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/traces/block"
	"pail/internal/traces/span"
)

// The memory of a minute's claims while there are none, of a rival, and of an identity in a map.
const (
	minuteBytes   = 128
	rivalBytes    = 96
	identityBytes = 32
)

// claims lets a columnSweep count each span once, from two narrow columns.
//
// All copies of a span have its start and its id. The first row to claim such a pair counts at once, and a later one is its rival.
// A rival is nearly always a retry, but may be another span. So after each wave, both are read whole, and the rival
// counts if its identity is new. A row group remembers those identities, so the next query reads nothing for them.
// A sweep goes newest first, and the claims of a minute are forgotten once it has passed that.
type claims struct {
	*sweep
	mu      sync.Mutex
	minutes map[int64]*minuteClaims
	// The rows of all sources are numbered in one sequence.
	sources []*spanSource
	rivals  []rival
	memory  *loan
}

type minuteClaims struct {
	mu     sync.Mutex
	firsts columns.Numbering
	// counted has the identities of the rivals that have counted.
	counted map[uint64]bool
}

func (m *minuteClaims) size() int {
	return minuteBytes + int(m.firsts.Size()) + identityBytes*len(m.counted)
}

type rival struct {
	minute       *minuteClaims
	first, later int32 // the numbers of two rows
}

// spanSource is a chunk of the tail or, if that is nil, a row group.
type spanSource struct {
	chunk []byte
	group groupRef
	// Its rows have the numbers from first up to end.
	first, end int32
}

func newClaims(s *sweep) *claims {
	return &claims{sweep: s, minutes: map[int64]*minuteClaims{}, memory: newLoan(s.view.Charge)}
}

func (c *claims) release() { c.memory.repay() }

// pairOf hashes a start and an id. Two that collide are only rivals.
func (c *claims) pairOf(start, id uint64) uint64 {
	high, low := bits.Mul64(start^c.seed, 0x9e3779b97f4a7c15)
	return high ^ low ^ id
}

// add numbers the rows of a source. The lock must be held.
func (c *claims) add(s *spanSource, rows int) error {
	if last := len(c.sources) - 1; last >= 0 {
		s.first = c.sources[last].end
	}
	if rows >= math.MaxInt32-int(s.first) {
		return ErrTooManySearched
	}
	s.end = s.first + int32(rows)
	c.sources = append(c.sources, s)
	return nil
}

// beginChunk and claimSpan are for the tail, which one goroutine reads before any row group.
func (c *claims) beginChunk(from *spanSource) {
	_ = c.add(from, 0) // it fails only for rows
}

// claimSpan reports whether a span of the last chunk to begin is the first with its start and id.
func (c *claims) claimSpan(from *spanSource, row int32, s *span.Span) (bool, error) {
	from.end = from.first + row + 1
	first, err := c.claim(s.Minute(), from.end-1, []int32{0}, []int64{int64(s.Start)}, []int64{int64(s.ID)})
	return first == 1, err
}

// claimRows leaves out of a frame the rows that are rivals.
func (c *claims) claimRows(f *frame) error {
	if err := f.need(block.StartColumn, block.SpanColumn); err != nil {
		return err
	}
	from := &spanSource{group: f.groupRef}
	c.mu.Lock()
	err := c.add(from, f.Rows)
	c.mu.Unlock()
	starts, ids := f.Vectors[block.StartColumn].Ints, f.Vectors[block.SpanColumn].Ints
	kept := f.rows[:0]
	for rest := f.rows; len(rest) > 0 && err == nil; {
		minute := uint64(starts[rest[0]]) / uint64(time.Minute)
		n := 1
		for n < len(rest) && uint64(starts[rest[n]])/uint64(time.Minute) == minute {
			n++
		}
		var firsts int
		firsts, err = c.claim(int64(minute), from.first, rest[:n], starts, ids)
		kept, rest = append(kept, rest[:firsts]...), rest[n:]
	}
	f.rows = kept
	return err
}

// claim moves to the front those of some rows of one minute that are no rivals, and returns how many they are.
func (c *claims) claim(minute int64, base int32, rows []int32, starts, ids []int64) (firsts int, err error) {
	c.mu.Lock()
	m, growth := c.minutes[minute], 0
	if m == nil {
		m, growth = new(minuteClaims), minuteBytes
		c.minutes[minute] = m
	}
	c.mu.Unlock()

	var rivals []rival
	m.mu.Lock()
	before := m.size()
	m.firsts.Reserve(len(rows))
	growth += m.size() - before
	for _, row := range rows {
		if first := m.firsts.Add(c.pairOf(uint64(starts[row]), uint64(ids[row])), base+row); first != base+row {
			rivals = append(rivals, rival{m, first, base + row})
		} else {
			rows[firsts] = row
			firsts++
		}
	}
	m.mu.Unlock()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.rivals = append(c.rivals, rivals...)
	return firsts, c.memory.Add(growth + rivalBytes*len(rivals))
}

// rowsVisitor is given some rows of a source, in order.
type rowsVisitor func(ctx context.Context, from *spanSource, rows []int32) error

// settle has the rivals taken that are no retries. No span is still to come that starts after a millisecond.
func (c *claims) settle(ctx context.Context, horizon int64, take rowsVisitor) error {
	lookalikes, err := c.judgeRivals(ctx)
	if err == nil {
		err = c.bySource(ctx, lookalikes, take)
	}
	for minute, m := range c.minutes {
		if minute > horizon/span.MillisPerMinute {
			c.memory.Unpaid -= int64(m.size()) // which later claims then need not pay for again
			delete(c.minutes, minute)
		}
	}
	return err
}

// judgeRivals returns, in order, the numbers of those that count.
func (c *claims) judgeRivals(ctx context.Context) (lookalikes []int32, err error) {
	numbers := make([]int32, 0, 2*len(c.rivals))
	for _, r := range c.rivals {
		numbers = append(numbers, r.first, r.later)
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	identities := make([]uint64, len(numbers))
	placeOf := func(number int32) int {
		place, _ := slices.BinarySearch(numbers, number)
		return place
	}
	err = c.bySource(ctx, numbers, func(ctx context.Context, from *spanSource, rows []int32) error {
		return c.identify(ctx, from, rows, identities[placeOf(from.first+rows[0]):])
	})
	if err != nil {
		return nil, err
	}
	for _, r := range c.rivals {
		first, later := identities[placeOf(r.first)], identities[placeOf(r.later)]
		if m := r.minute; later != first && !m.counted[later] {
			if m.counted == nil {
				m.counted = map[uint64]bool{}
			}
			m.counted[later] = true
			lookalikes = append(lookalikes, r.later)
		}
	}
	growth := identityBytes*len(lookalikes) - rivalBytes*len(c.rivals)
	c.rivals = c.rivals[:0]
	slices.Sort(lookalikes)
	return lookalikes, c.memory.Add(growth)
}

// bySource visits each source that has any of some sorted numbers.
func (c *claims) bySource(ctx context.Context, numbers []int32, visit rowsVisitor) error {
	type sourceRows struct {
		*spanSource
		rows []int32
	}
	var all []sourceRows
	for _, number := range numbers {
		if len(all) == 0 || number >= all[len(all)-1].end {
			place := sort.Search(len(c.sources), func(i int) bool { return c.sources[i].end > number })
			all = append(all, sourceRows{spanSource: c.sources[place]})
		}
		last := &all[len(all)-1]
		last.rows = append(last.rows, number-last.first)
	}
	return round.Each(ctx, all, GroupsAtOnce, func(ctx context.Context, s sourceRows) error { return visit(ctx, s.spanSource, s.rows) })
}

// identify sets the identities of some rows of a source.
func (c *claims) identify(ctx context.Context, from *spanSource, rows []int32, identities []uint64) error {
	var known map[int32]uint64 // which others may be reading
	name := fmt.Sprint("identities in row group ", from.group.group)
	if from.chunk == nil {
		memo, _ := from.group.block.Block.Recall(name)
		known, _ = memo.(map[int32]uint64)
	}
	unknown := slices.DeleteFunc(slices.Clone(rows), func(row int32) bool {
		_, isKnown := known[row]
		return isKnown
	})
	if len(unknown) > 0 {
		more := make(map[int32]uint64, len(known)+len(unknown))
		maps.Copy(more, known)
		var identifier span.Identifier
		err := c.eachSpanAt(ctx, from, unknown, func(row int32, s *span.Span) error {
			more[row] = identifier.Hash(c.seed, s)
			return nil
		})
		if err != nil {
			return err
		}
		if known = more; from.chunk == nil {
			from.group.block.Block.Remember(name, known, int64(identityBytes*len(known)))
		}
	}
	for i, row := range rows {
		identities[i] = known[row]
	}
	return nil
}

// eachSpanAt lends visit the whole spans in some sorted rows of a source.
func (s *sweep) eachSpanAt(ctx context.Context, from *spanSource, rows []int32, visit func(row int32, s *span.Span) error) error {
	s.searched.Add(int64(len(rows)))
	if from.chunk != nil {
		row := int32(-1)
		return s.inChunk(ctx, new(s.newChunk(ctx)), from.chunk, func(span *span.Span) error {
			if row++; len(rows) == 0 || rows[0] != row {
				return nil
			}
			rows = rows[1:]
			return visit(row, span)
		})
	}
	return s.readGroup(ctx, from.group, nil, func(ctx context.Context, r *block.GroupReader) error {
		var span span.Span
		for _, row := range rows {
			r.ReadHead(int(row), &span)
			if err := r.ReadRest(int(row), &span); err != nil {
				return err
			}
			if err := visit(row, &span); err != nil {
				return err
			}
			if err := sched.Yield(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}
