package block

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Nearly every row is stored once, and a scan need not remember it. The copies of a row have the same stream and
// time, so a run's doubts are found by comparing its times and ids with those of the stream's runs that overlap it.
// Blocks never change, so what two of them share is remembered in the memo.

// Rivals is all the places where a scan may meet copies of a block's rows.
type Rivals struct {
	Blocks []signal.Block
	Room   columns.Room
	Borrow func(bytes int64) error
	// InTail calls visit with the times of the unflushed groups of a service that overlap a span.
	InTail func(service uint32, minTime, maxTime int64, visit func(group.ID, []int64) error) error
	// Resent is told of those groups that may share a line with a block.
	Resent func(group.ID)
}

// doubt is a row that may have a copy. It has a print if that may be in another write: see group.Fingerprints.
type doubt struct {
	row   int32
	print uint64
}

// doubtBytes is about what it takes to compare one row with others.
const doubtBytes = 48

// HasShipped reports whether any of the rows is in a shipped group.
func (f *Fetched) HasShipped() bool {
	return slices.ContainsFunc(f.runs, func(r fetchedRun) bool { return f.file.has(r.rowGroup, shipped) })
}

// comparison finds the doubts of a stretch.
type comparison struct {
	*Fetched
	own, other *Decoder
	sides      map[*run]*side
	seconds    map[uint64]heldSeconds
	borrow     func(bytes int64) error
}

// pairing is a run, and one of another block or the same that overlaps it.
type pairing struct {
	own   *fetchedRun
	other *run
}

// FindDoubts spares Scan's receiver the rows that have no copy among the rivals.
func (f *Fetched) FindDoubts(ctx context.Context, rivals *Rivals) error {
	if len(f.runs) == 0 {
		return nil
	}
	rows := 0
	for i := range f.runs {
		f.runs[i].compared = true
		rows += f.runs[i].end - f.runs[i].first
	}
	if f.query.TakesFields { // they decide which columns are read
		if err := f.readFields(ctx); err != nil {
			return err
		}
	}
	leave, err := rivals.Room(ctx, doubtBytes*int64(rows))
	if err != nil {
		return err
	}
	defer leave()
	c := comparison{Fetched: f, own: new(Decoder), other: new(Decoder), sides: map[*run]*side{}, seconds: map[uint64]heldSeconds{}, borrow: rivals.Borrow}
	for _, b := range rivals.Blocks {
		if minTime, maxTime := group.Nanos(b.Contents().MinTime, b.Contents().MaxTime); minTime > f.MaxTime || maxTime < f.MinTime {
			continue
		}
		other := f.file
		if b != f.file.file.Block {
			other, err = OpenWithin(ctx, b, rivals.Room)
		}
		if err == nil && (other.serial != f.file.serial || other.hasAny(shipped)) {
			err = c.withBlock(ctx, other, rivals.Room)
		}
		if err != nil {
			return err
		}
	}
	if err := c.withTail(ctx, rivals); err != nil {
		return err
	}
	if err := c.takeSeconds(ctx); err != nil {
		return err
	}
	f.recallSorted()
	return nil
}

func (c *comparison) withBlock(ctx context.Context, other *File, room columns.Room) error {
	var pairings []pairing
	var unknown []*fetchedRun
	overlapping, err := c.overlapping(ctx, other, room)
	if err != nil {
		return err
	}
	for i := range c.runs {
		r := &c.runs[i]
		if r.known && len(r.hits) == 0 {
			continue
		}
		rivals := slices.DeleteFunc(overlapping[r.run], func(o *run) bool { return other.serial == c.file.serial && !other.mayRepeat(r.run, o) })
		if len(rivals) == 0 {
			continue
		}
		name := doubtsName(r.run, other)
		if memo, known := c.file.file.Block.Recall(name); known {
			r.addDoubts(memo.([]doubt))
			continue
		}
		before := len(pairings)
		if pairings, err = c.appendPairings(ctx, pairings, r, other, rivals); err != nil {
			return err
		}
		if len(pairings) > before {
			unknown = append(unknown, r)
		} else {
			c.file.file.Block.Remember(name, []doubt(nil), 0)
		}
	}
	// The lists of seconds may yet stand for the other runs.
	isNeeded := func(r *fetchedRun) bool {
		return len(unknown) > 0 && (!c.query.WholeSeconds || slices.Contains(unknown, r))
	}
	if err := c.readOnly(ctx, isNeeded); err != nil {
		return err
	}
	if err := c.compare(ctx, other, pairings); err != nil {
		return err
	}
	return c.conclude(ctx, unknown, func(r *run, doubts []doubt) {
		c.file.file.Block.Remember(doubtsName(r, other), doubts, 16*int64(cap(doubts)))
	})
}

// mayRepeat reports whether two runs of one stream, which may be the same, can have copies of a row.
func (x *directory) mayRepeat(a, b *run) bool {
	return (x.has(a.rowGroup, shipped) || x.has(b.rowGroup, shipped)) && (*a != *b || !x.has(a.rowGroup, single))
}

// appendPairings leaves out the rivals that the lists of seconds rule out, if the scan reads those anyway.
func (c *comparison) appendPairings(ctx context.Context, pairings []pairing, r *fetchedRun, other *File, rivals []*run) ([]pairing, error) {
	for _, o := range rivals {
		if c.file.countsSeconds(c.query, r.selected) {
			if shares, err := c.mayShareSecond(ctx, r.run, other, o); err != nil {
				return nil, err
			} else if !shares {
				continue
			}
		}
		pairings = append(pairings, pairing{r, o})
	}
	return pairings, nil
}

func doubtsName(r *run, other *File) string {
	name := binary.AppendUvarint([]byte("doubts "), other.serial)
	return string(binary.AppendUvarint(binary.AppendUvarint(name, uint64(r.rowGroup)), uint64(r.first)))
}

func (c *comparison) withTail(ctx context.Context, rivals *Rivals) error {
	var overlapped []*fetchedRun
	for i := range c.runs {
		r := &c.runs[i]
		var s *side
		err := rivals.InTail(r.stream.Service, r.minTime, r.maxTime, func(id group.ID, times []int64) (err error) {
			if s == nil {
				overlapped = append(overlapped, r)
				s, err = c.sideOf(ctx, r)
			}
			for i := 0; i < len(times) && err == nil; i++ {
				if s.meet(times[i], id, false) {
					rivals.Resent(id)
				}
			}
			return cmp.Or(err, sched.Yield(ctx))
		})
		if err != nil {
			return err
		}
	}
	return c.conclude(ctx, overlapped, func(*run, []doubt) {})
}

// overlapping returns, for each of the stretch's runs, those of its stream in a block that overlap it.
// The query's matchers play no part, since the doubts are remembered for every query.
func (c *comparison) overlapping(ctx context.Context, other *File, room columns.Room) (map[*run][]*run, error) {
	first, last := &c.runs[0].stream.Stream, &c.runs[len(c.runs)-1].stream.Stream
	if c.query.Backward {
		first, last = last, first
	}
	q := &Query{Tenant: first.Tenant, Selection: new(logql.Selection)}
	q.Keys = keys.Range{Lo: uint64(first.Service) << 32, Hi: uint64(last.Service) << 32}
	q.Window.Set(c.MinTime, c.MaxTime)
	sections, err := other.Sections(ctx, q, room)
	if err != nil || len(sections) == 0 {
		return nil, err
	}
	// One service may have very many sections, and the footer does not say where its streams lie.
	sections = sections[sort.Search(len(sections)-1, func(i int) bool {
		index, failure := other.Load(ctx, sections[i])
		err = cmp.Or(err, failure)
		return err != nil || index.streams[len(index.streams)-1].Compare(first) >= 0
	}):]
	if err != nil {
		return nil, err
	}
	found := map[*run][]*run{}
	for _, section := range sections {
		index, err := other.Load(ctx, section)
		if err != nil {
			return nil, err
		}
		for _, r := range c.runs {
			if runs := index.appendOverlapping(found[r.run], r.selected); len(runs) > 0 {
				found[r.run] = runs
			}
		}
		if index.streams[len(index.streams)-1].Compare(last) > 0 {
			break
		}
	}
	return found, nil
}

func (x Index) appendOverlapping(found []*run, r selected) []*run {
	at, exists := sort.Find(len(x.streams), func(i int) int { return r.stream.Compare(&x.streams[i].Stream) })
	if !exists {
		return found
	}
	for i := range x.streams[at].runs {
		if o := &x.streams[at].runs[i]; o.minTime <= r.maxTime && r.minTime <= o.maxTime {
			found = append(found, o)
		}
	}
	return found
}

// identity is the columns that tell whether two rows may be copies.
var identity = []int{groupColumn, timeColumn}

func (c *comparison) compare(ctx context.Context, other *File, pairings []pairing) error {
	const rowGroupsAtOnce = 16
	byRowGroup := map[int][]pairing{}
	for _, p := range pairings {
		s, err := c.sideOf(ctx, p.own)
		if err != nil {
			return err
		}
		if other.serial == c.file.serial && *p.other == *p.own.run {
			s.meetItself()
		} else {
			byRowGroup[p.other.rowGroup] = append(byRowGroup[p.other.rowGroup], p)
		}
	}
	for rowGroups := range slices.Chunk(slices.Sorted(maps.Keys(byRowGroup)), rowGroupsAtOnce) {
		pages, err := other.file.Revisit(ctx, rowGroups, identity)
		for i := 0; i < len(pages) && err == nil; i++ {
			c.other.begin(other, &pages[i])
			for _, p := range byRowGroup[pages[i].Group] {
				s := c.sides[p.own.run]
				err = cmp.Or(err, sched.Yield(ctx), c.other.eachIdentity(s.stream.Service, p.other, func(time int64, id group.ID) {
					s.meet(time, id, other.serial == c.file.serial)
				}))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachIdentity visits the rows of a run of d's row group in order.
func (d *Decoder) eachIdentity(service uint32, r *run, visit func(time int64, id group.ID)) error {
	if err := d.decode(identity...); err != nil {
		return err
	}
	for row := r.first; row < r.end; row++ {
		encoded := d.vectors[groupColumn].Bytes(row)
		if len(encoded) != idBytes {
			return d.damaged(groupColumn)
		}
		visit(d.vectors[timeColumn].Ints[row], readID(service, encoded))
	}
	return nil
}

// conclude gives some runs the doubts that one rival has raised. It reads the lines of those that need prints.
func (c *comparison) conclude(ctx context.Context, runs []*fetchedRun, remember func(*run, []doubt)) error {
	var whole Decoder
	for _, r := range runs {
		s := c.sides[r.run]
		var doubts []doubt
		s.findWholeGroups()
		for _, row := range slices.Sorted(maps.Keys(s.found)) {
			d := doubt{row: int32(r.first) + row}
			if s.found[row] {
				var err error
				if d.print, err = c.fingerprint(ctx, &whole, r.selected, d.row, s.ids[row]); err != nil {
					return err
				}
			}
			doubts = append(doubts, d)
		}
		clear(s.found)
		clear(s.crowded)
		remember(r.run, doubts)
		r.addDoubts(doubts)
	}
	return nil
}

var wholeRows = &Query{Selection: &logql.Selection{Lines: true, AllMetadata: true}}

func (c *comparison) fingerprint(ctx context.Context, d *Decoder, r selected, row int32, id group.ID) (uint64, error) {
	if d.pages == nil || d.pages.Group != r.rowGroup {
		all := c.file.columnsFor(wholeRows, true)
		pages, err := c.file.file.Revisit(ctx, []int{r.rowGroup}, all)
		if err != nil {
			return 0, err
		}
		d.begin(c.file, &pages[0])
		if err := d.prepare(all); err != nil {
			return 0, err
		}
	}
	batch, err := d.batchOf(wholeRows, r, []int32{row})
	if err != nil {
		return 0, err
	}
	return group.Fingerprints(nil, id, batch)[0], sched.Yield(ctx)
}

// addDoubts keeps them in order of row, each once.
func (r *fetchedRun) addDoubts(more []doubt) {
	if len(more) == 0 {
		return
	}
	all := slices.Concat(r.doubts, more)
	slices.SortFunc(all, func(a, b doubt) int { return cmp.Or(cmp.Compare(a.row, b.row), cmp.Compare(b.print, a.print)) })
	r.doubts = slices.CompactFunc(all, func(a, b doubt) bool { return a.row == b.row })
}

func (r *fetchedRun) doubtOf(row int32) (d doubt, found bool) {
	i, found := slices.BinarySearchFunc(r.doubts, row, func(d doubt, row int32) int { return cmp.Compare(d.row, row) })
	if found {
		d = r.doubts[i]
	}
	return d, found
}

// give hands over a batch of some rows of one group of r.
func (r *fetchedRun) give(h *group.Header, b *logql.Batch, rows []int32, to Receiver) error {
	b.Group = h.Serial
	if !r.compared {
		return to.Unchecked(h, b)
	}
	var prints []uint64
	doubted := false
	for i, row := range rows {
		d, found := r.doubtOf(row)
		doubted = doubted || found
		if d.print != 0 {
			prints = resized(prints, len(rows))
			prints[i] = d.print
		}
	}
	if doubted {
		return to.Doubted(h, b, prints)
	}
	return to.Single(b)
}
