package block

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
	"unsafe"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// A merge shares readAhead between its inputs, within bounds for each. An input's two cursors have half each.
const (
	readAhead    = 128 << 20
	minReadAhead = 4 << 20
	maxReadAhead = 8 << 20
)

// Weigh is signal.Signal.Weigh.
func Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	f, err := Open(ctx, b)
	if err != nil {
		return signal.Weight{}, err
	}
	var section int64
	for i := range f.sections {
		section = max(section, f.sections[i].Bytes())
	}
	ids := slices.MaxFunc(f.sheets[idFilter], func(a, b sheet) int { return cmp.Compare(a.Length, b.Length) }).Length
	weight, err := columns.Weigh(ctx, b, maxReadAhead)
	weight.Memory += f.memory() + 2*section + slices.Max(f.pairBytes) + min((filterKinds+1)*sheetBytes, b.Size()) + ids
	return weight, err
}

// merge takes the streams in order. It first copies those row groups of a stream that are full, and then
// rewrites its other groups in order. So a quiet stream's rows come together, and a busy one's are left as they are.
type merge struct {
	out        Output
	horizons   signal.Horizons
	stream     Stream
	horizon    int64 // of the stream, in Unix milliseconds
	byInstance bool  // some of its instances may have an earlier one
	// unsorted has the stream's groups that the open block has out of order, and recent the last of the others.
	unsorted writtenGroups
	recent   recentGroups
	last     group.Header
	copies   []signal.Origin // a buffer

	sink  draftSink
	apart map[uint64]*apart // by serial
}

// writtenGroups is some groups of the open block, by the serials in their stored ids.
type writtenGroups struct {
	ids    columns.Interner
	groups []writtenGroup
	copied []copiedRowGroup
}

type writtenGroup struct {
	number int32
	// copied, unless it is zero, says which of writtenGroups.copied has the group, from 1. Its rank is then not known yet.
	copied int32
	rank   group.Rank
}

// copiedRowGroup is one of an input.
type copiedRowGroup struct {
	file   *File
	number int
}

func serialOf(id []byte) []byte { return id[max(len(id)-8, 0):] }

func (w *writtenGroups) add(id []byte, g writtenGroup) {
	if int(w.ids.Add(serialOf(id))) == len(w.groups) {
		w.groups = append(w.groups, g)
	}
}

func (w *writtenGroups) find(id []byte) (g writtenGroup, found bool) {
	if len(w.groups) == 0 {
		return g, false
	}
	i := w.ids.Find(serialOf(id))
	if i < 0 {
		return g, false
	}
	return w.groups[i], true
}

// ranked is find, with the group's rank. That takes reading its row group again, if it was copied.
func (w *writtenGroups) ranked(ctx context.Context, id []byte) (g writtenGroup, found bool, err error) {
	if g, found = w.find(id); g.copied == 0 {
		return g, found, nil
	}
	from := w.copied[g.copied-1]
	c := from.file.newCursor([]int{from.number}, minReadAhead/2)
	for err = c.advance(ctx); err == nil && !c.done(); err = c.advance(ctx) {
		written := &w.groups[w.ids.Find(serialOf(c.storedID()))]
		written.rank = c.rank()
		written.copied = 0
	}
	g, found = w.find(id)
	return g, found, err
}

func (w *writtenGroups) bytes() int64 {
	return w.ids.Size() + int64(cap(w.groups))*int64(unsafe.Sizeof(writtenGroup{}))
}

// Merge is signal.Signal.Merge.
func Merge(ctx context.Context, inputs []signal.Block, horizonOf func(tenant string) int64, sink signal.BlockSink) error {
	return Thin(ctx, inputs, signal.ByTenant(horizonOf), sink)
}

// Thin is Merge with a horizon for each stream.
func Thin(ctx context.Context, inputs []signal.Block, horizons signal.Horizons, sink signal.BlockSink) error {
	known := map[uint64]*apart{}
	for {
		m := merge{horizons: horizons, sink: draftSink{BlockSink: sink}, apart: known}
		if err := m.run(ctx, inputs); err != nil || !m.sink.isSpoilt {
			return err
		}
		for _, a := range known {
			a.isDue = true
		}
	}
}

func (m *merge) run(ctx context.Context, inputs []signal.Block) error {
	m.out = Output{Sink: &m.sink, level: levelFor(inputs), parses: true}
	defer m.out.Stop(ctx)
	for _, b := range inputs {
		m.out.unknown = max(m.out.unknown, signal.ArrivalsOf(b).Unknown)
	}
	cursors, err := openCursors(ctx, inputs)
	for err == nil && len(cursors) > 0 {
		err = m.take(ctx, cursors)
		if err == nil {
			cursors, err = advance(ctx, cursors)
		}
	}
	if err != nil {
		return err
	}
	return m.out.Finish(ctx)
}

// levelFor spends 60% more CPU on 2.5% of the bytes, for a large block of many hours. Its shard is quiet, since a busy one fills a block in minutes.
func levelFor(inputs []signal.Block) pack.Level {
	const manyHours, large = 3 * time.Hour, 64 << 20
	var all signal.Contents
	var size int64
	for _, b := range inputs {
		all.Include(b.Contents())
		size += b.Size()
	}
	if size >= large && all.MaxTime-all.MinTime >= manyHours.Milliseconds() {
		return pack.Tight
	}
	return pack.Fast
}

// take writes what the first of some sorted cursors stands on.
func (m *merge) take(ctx context.Context, cursors []*cursor) error {
	c := cursors[0]
	if *c.stream() != m.stream {
		m.stream = *c.stream()
		var err error
		if m.horizon, m.byInstance, err = c.streams[0].horizonOf(ctx, m.horizons(m.stream.Tenant)); err != nil {
			return err
		}
		m.forgetGroups()
	}
	if c.whole {
		return m.takeWhole(ctx, c)
	}
	if c.header.Compare(&m.last) == 0 {
		return nil
	}
	m.last = c.header
	m.copies = c.groupOrigins().appendTo(m.copies[:0])
	for _, other := range cursors[1:] {
		if other.whole || other.header.Compare(&c.header) != 0 {
			break
		}
		m.copies = other.groupOrigins().Lacking(c.header.Rows - other.header.Rows).appendTo(m.copies)
	}
	return m.rewriteGroup(ctx, c, Join(m.copies))
}

// makeRoom ends the block if it is full.
func (m *merge) makeRoom(ctx context.Context) error {
	if m.out.isFull() || m.unsorted.bytes() >= signal.MaxIndexBytes {
		return m.endBlock(ctx)
	}
	return nil
}

// endBlock forgets the block's groups too. Their origins can no longer be added to, so their other copies must be kept.
func (m *merge) endBlock(ctx context.Context) error {
	m.forgetGroups()
	return m.out.Finish(ctx)
}

func (m *merge) forgetGroups() {
	m.unsorted = writtenGroups{}
	m.recent = recentGroups{}
}

// rewriteGroup writes c's group, unless all its rows have expired or another copy stands for it.
// A group is never cut, since its id must go on standing for all its rows.
func (m *merge) rewriteGroup(ctx context.Context, c *cursor, origins Origins) error {
	h := c.header
	if expired, err := m.hasExpired(ctx, c); expired || err != nil {
		return err
	}
	if err := m.makeRoom(ctx); err != nil {
		return err
	}
	if a := m.apart[h.Serial]; a != nil {
		var write bool
		if origins, write = a.meet(c.rank(), origins); !write {
			return nil
		}
	}
	if worth := m.recent.worthOf(h.Serial); worth != 0 {
		m.noteApart(c, origins, group.Rank{Worth: worth, Arrival: math.MaxInt64})
		return nil
	}
	first, isUnsorted, err := m.unsorted.ranked(ctx, c.storedID())
	if err != nil {
		return err
	}
	if isUnsorted && (c.rank().Compare(first.rank) < 0 || int(first.number) >= m.out.current.origins.groups) {
		m.noteApart(c, origins, first.rank)
		return nil
	}
	if isUnsorted {
		if m.out.current.origins.addCopy(int(first.number), origins.Lacking(first.rank.Rows()-h.Rows)) {
			return nil
		}
		// The copy that was written has no room for more origins. A block holds a group once.
		if err := m.endBlock(ctx); err != nil {
			return err
		}
	}
	batch, err := c.decoder.gather(c.decoder.rowsOf(c.group))
	if err != nil {
		return err
	}
	if err := m.out.Add(ctx, c.stream(), &h, origins, batch); err != nil {
		return err
	}
	if c.whole {
		m.unsorted.add(c.storedID(), writtenGroup{number: int32(m.out.current.origins.next() - 1), rank: c.rank()})
	} else {
		m.recent.add(&h)
	}
	return nil
}

// openCursors returns cursors in order of what they stand on.
func openCursors(ctx context.Context, inputs []signal.Block) ([]*cursor, error) {
	share := min(max(readAhead/int64(max(len(inputs), 1)), minReadAhead), maxReadAhead)
	pairs, err := round.Map(ctx, inputs, func(ctx context.Context, b signal.Block) ([]*cursor, error) {
		f, err := Open(ctx, b)
		if err != nil {
			return nil, err
		}
		whole, rest, err := f.divideRowGroups(ctx)
		if err != nil {
			return nil, err
		}
		pair := []*cursor{f.newCursor(whole, share/2), f.newCursor(rest, share/2)}
		pair[0].whole = true
		for _, c := range pair {
			if err := c.advance(ctx); err != nil {
				return nil, err
			}
		}
		return pair, nil
	})
	if err != nil {
		return nil, err
	}
	cursors := slices.DeleteFunc(slices.Concat(pairs...), (*cursor).done)
	slices.SortFunc(cursors, (*cursor).compare)
	return cursors, nil
}

// advance moves the first of some sorted cursors on, and keeps them sorted.
func advance(ctx context.Context, cursors []*cursor) ([]*cursor, error) {
	if err := cursors[0].advance(ctx); err != nil || cursors[0].done() {
		return slices.Delete(cursors, 0, 1), err
	}
	for i := 1; i < len(cursors) && cursors[i].compare(cursors[i-1]) < 0; i++ {
		cursors[i], cursors[i-1] = cursors[i-1], cursors[i]
	}
	return cursors, nil
}

// Verify is signal.Signal.Verify. It also checks the order of the groups, and that none is repeated.
func Verify(ctx context.Context, b signal.Block) (found signal.Contents, err error) {
	f, err := Open(ctx, b)
	if err != nil {
		return found, err
	}
	c := f.newCursor(f.allRowGroups(), maxReadAhead)
	var order orderCheck
	for err = c.advance(ctx); err == nil && !c.done(); err = c.advance(ctx) {
		if !order.allows(c) {
			return found, refusal.Damaged.Errorf("the groups of a log block are repeated or out of order")
		}
		if _, err := c.decoder.gather(c.decoder.rowsOf(c.group)); err != nil {
			return found, err
		}
		found.Include(contentsOf(c.stream(), &c.header))
	}
	if err != nil {
		return found, err
	}
	found.Note = b.Contents().Note
	if err := f.verifySieves(ctx); err != nil || !order.doubled {
		return found, err
	}
	return found, signal.ErrDoubled
}

func (f *File) allRowGroups() []int {
	all := make([]int, len(f.file.Groups))
	for i := range all {
		all[i] = i
	}
	return all
}

// orderCheck is given each group of a block in turn.
type orderCheck struct {
	stream   Stream
	unsorted columns.Interner
	last     group.Header // of the stream's groups that are in order, if it has Rows
	recent   recentGroups
	// doubled means that two copies of a group lie apart, which a merge before format 5 could bring about.
	doubled bool
}

func (o *orderCheck) allows(c *cursor) bool {
	switch order := o.stream.Compare(c.stream()); {
	case order > 0:
		return false
	case order < 0:
		o.stream = *c.stream()
		o.unsorted.Reset()
		o.last = group.Header{}
		o.recent = recentGroups{}
	}
	if o.unsorted.Find(c.storedID()) >= 0 {
		return false
	}
	if c.file.isUnsorted(c.run().rowGroup) {
		o.unsorted.Add(c.storedID())
		return o.last.Rows == 0
	}
	follows := o.last.Rows == 0 || o.last.Compare(&c.header) < 0
	o.last = c.header
	o.doubled = o.doubled || o.recent.worthOf(c.header.Serial) != 0
	o.recent.add(&c.header)
	return follows
}
