package logs

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal"
)

// once lets through one copy of each group, and of each line that a shipper has sent again: the first that its choices allow.
// If one write has a line n times and no write has it more often, it counts n times. It is safe for concurrent use.
type once struct {
	groups counted
	size   atomic.Int64 // how many groups and lines it has been shown

	mu      sync.Mutex
	memory  signal.Tab
	charged int64
	choices *choices
	// inWrite counts a line's equals in each write.
	inWrite map[copyID]uint32
	// passed has the least rank that was met of each line.
	passed map[copyID]int64

	// known has the prints of up to mostLines lines. The others are put off: see visit.
	known             map[uint64]bool
	mostLines, putOff int
	samples           []lineKey // of those
	// later takes them when they are visited again, as far as they are from dueFrom on, and before dueBefore.
	later              *once
	dueFrom, dueBefore lineKey
	// onlyRanks says that it lets no line through yet.
	onlyRanks bool

	// levels, unless it is nil, has group.HashOfLevels by serial: see allowForOldLevels.
	levels map[uint64]uint64
}

// copyID is a line's fingerprint and its number among its equals. In once.inWrite the number is the write's.
type copyID struct {
	hash   uint64
	number uint32
}

const copyBytes = 64 // of an entry in a map

func (s *source) newOnce(ctx context.Context) *once {
	o := &once{
		groups: counted{charge: s.Charge}, choices: s.takeChoices(), mostLines: s.mostLines(ctx),
		inWrite: map[copyID]uint32{}, passed: map[copyID]int64{}, known: map[uint64]bool{},
	}
	o.memory.Charge = func(bytes int64) error {
		o.charged += bytes
		return s.Charge(bytes)
	}
	return o
}

// keep returns those of some rows of a group that count, or nil, and whether it has put off any. Prints is empty, or has their group.Fingerprints.
func (o *once) keep(sel *logql.Selection, h *group.Header, rank group.Rank, b *logql.Batch, prints []uint64) (kept *logql.Batch, putOff bool, err error) {
	o.size.Add(int64(1 + len(prints)))
	if err := o.compareLevels(sel, h, b); err != nil {
		return nil, false, err
	}
	if first, err := o.isFirstOfGroup(&o.groups, h.ID, rank); !first || err != nil {
		return nil, false, err
	}
	if len(prints) == 0 {
		return b, false, nil
	}
	kept, err = o.only(b, func(row int) bool {
		if prints[row] != 0 && o.putsOff(lineKey{b.Times[row], prints[row]}) {
			putOff = true
			return false
		}
		return prints[row] == 0 || o.isFirstOfLine(h, prints[row], rankOfLine(sel, h, b, row))
	})
	return kept, putOff, err
}

// compareLevels notes if two copies of a group give a row different levels.
func (o *once) compareLevels(sel *logql.Selection, h *group.Header, b *logql.Batch) error {
	if o.levels == nil {
		return nil
	}
	levels := group.HashOfLevels(sel, b)
	o.mu.Lock()
	defer o.mu.Unlock()
	if other, isCopy := o.levels[h.Serial]; isCopy {
		o.choices.missedLevels = o.choices.missedLevels || other != levels
		return nil
	}
	o.levels[h.Serial] = levels
	return o.memory.Add(copyBytes / 2)
}

// isFirstOfGroup reports whether to let a copy through, and adds it to those that were.
func (o *once) isFirstOfGroup(passed *counted, id group.ID, rank group.Rank) (bool, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.choices
	if best, known := c.groups[id.Serial]; known && best.Compare(rank) < 0 {
		return false, nil
	}
	first, isNew, err := passed.add(id, rank)
	if isNew || err != nil || first == rank {
		return isNew, err
	}
	c.groups[id.Serial] = first
	if rank.Compare(first) < 0 {
		c.groups[id.Serial] = rank
		c.missedGroup = true
	}
	return false, o.memory.Add(copyBytes)
}

// only is Batch.Only under o's lock, and pays for what that adds to o.
func (o *once) only(b *logql.Batch, wanted func(row int) bool) (*logql.Batch, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := len(o.inWrite) + len(o.passed) + len(o.known)/2
	b = b.Only(wanted)
	return b, o.memory.Add(copyBytes * (len(o.inWrite) + len(o.passed) + len(o.known)/2 - before))
}

// rankOfLine is least for the copy that gives a line its place among those of its time. The best is in a write that encloses that time, and so has
// all its lines. An earlier release gave those a place and no arrival. Otherwise the first to arrive counts, since a shipper goes on through its file.
func rankOfLine(sel *logql.Selection, h *group.Header, b *logql.Batch, row int) int64 {
	if !sel.Ordered {
		return math.MinInt64
	}
	pairs := b.Metadata(row)
	place := slices.IndexFunc(pairs, func(p logql.Pair) bool { return string(p.Name) == pipeline.PlaceName })
	switch arrival := pipeline.Arrival(b.Times[row], pairs); {
	case place >= 0 && bytes.HasPrefix(pairs[place].Value, []byte(pipeline.EnclosedMark)):
		return math.MinInt64/2 + arrival
	case arrival != 0:
		return arrival
	case place >= 0:
		return -int64(h.Write())
	}
	return math.MaxInt64 - int64(h.Write())
}

func (o *once) isFirstOfLine(h *group.Header, print uint64, rank int64) bool {
	ofWrite := copyID{print, h.Write()}
	o.inWrite[ofWrite]++
	id := copyID{print, o.inWrite[ofWrite]}
	if least, known := o.choices.lines[id]; known && rank > least {
		return false
	}
	passed, isCopy := o.passed[id]
	if !isCopy || rank < passed {
		o.passed[id] = rank
	}
	if isCopy && rank < passed {
		o.choices.missedLines = o.passed
	}
	return !isCopy
}
