package logs

import (
	"cmp"
	"context"
	"math"
	"slices"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
)

// A shipper may send a whole file again, and a scan cannot remember all its lines. Once it knows as many as it may, it puts off
// every copy of the others. In the end it visits their groups again, for one stretch of time after another, each with an empty memory.

// visit is one reading of a stretch, or of some groups of the tail.
type visit struct {
	again func(context.Context, *visit) error
	// putOff has the serials of the groups that have such lines, and span encloses them.
	putOff []uint64
	span
}

// mostLines returns how many lines a scan may remember at a time.
func (s *source) mostLines(ctx context.Context) int {
	const share = 4096 // so they take about a tenth of what a task may hold
	return cmp.Or(s.linesAtOnce, int(min(max(sched.From(ctx).TaskBytes()/share, 1<<10), 256<<10)))
}

// visitFirst calls read, and keeps it if it has to be called again.
func (sc *scan) visitFirst(ctx context.Context, read, again func(context.Context, *visit) error) error {
	v := &visit{again: again}
	if err := read(ctx, v); err != nil || len(v.putOff) == 0 {
		return err
	}
	slices.Sort(v.putOff)
	sc.mu.Lock()
	sc.visits = append(sc.visits, v)
	sc.mu.Unlock()
	return sc.Charge(8 * int64(cap(v.putOff)))
}

// keep returns those of some rows of a group that count at this visit, or nil.
func (sc *scan) keep(v *visit, h *group.Header, rank group.Rank, b *logql.Batch, prints []uint64) (*logql.Batch, error) {
	if sc.once.later == nil {
		kept, putOff, err := sc.once.keep(sc.sel, h, rank, b, prints)
		if putOff {
			v.putOff = append(v.putOff, h.Serial)
			v.span = v.with(h)
		}
		return kept, err
	}
	if _, found := slices.BinarySearch(v.putOff, h.Serial); !found || len(prints) == 0 {
		return nil, nil
	}
	return sc.once.keepLater(sc.sel, h, rank, b, prints)
}

// visitAgain has some scans hand over the lines that o has put off.
func (s *source) visitAgain(ctx context.Context, o *once, scans []*scan) error {
	if o.putOff == 0 {
		return nil
	}
	var from lineKey
	for _, before := range append(o.cuts(), lineKey{math.MaxInt64, math.MaxUint64}) {
		o.later = s.newOnce(ctx)
		o.later.dueFrom = from
		o.later.dueBefore = before
		if scans[0].sel.Ordered { // so it matters which copy of a line is handed over
			o.later.onlyRanks = true
			if err := o.visitDue(ctx, scans); err != nil {
				return err
			}
			o.later.keepRanks()
		}
		if err := o.visitDue(ctx, scans); err != nil {
			return err
		}
		_ = s.Charge(-o.later.charged) // giving back cannot fail
		from = before
	}
	return nil
}

func (o *once) visitDue(ctx context.Context, scans []*scan) error {
	defer o.later.groups.release()
	for _, sc := range scans {
		if err := runTasks(ctx, sc.sel, sc.visitsBetween(o.later.dueFrom.time, o.later.dueBefore.time)); err != nil {
			return err
		}
	}
	return nil
}

// keepRanks has o begin again, and let through the best copy of each line that it has met.
func (o *once) keepRanks() {
	o.onlyRanks = false
	o.choices.lines = o.passed
	o.passed = map[copyID]int64{}
	clear(o.inWrite)
}

func (sc *scan) visitsBetween(from, to int64) (tasks []task) {
	for _, v := range sc.visits {
		if v.minTime <= to && from <= v.maxTime {
			tasks = append(tasks, task{minTime: max(v.minTime, from), maxTime: min(v.maxTime, to), run: func(ctx context.Context) ([]task, error) { return nil, v.again(ctx, v) }})
		}
	}
	return tasks
}

// lineKey orders the lines that are put off, so that those of one time can be divided too.
type lineKey struct {
	time  int64
	print uint64
}

func (p lineKey) compare(o lineKey) int {
	return cmp.Or(cmp.Compare(p.time, o.time), cmp.Compare(p.print, o.print))
}

// samplesPerCut is how many of the lines that are put off once notes, for each stretch.
const samplesPerCut = 16

// putsOff reports whether a line is left for later, and otherwise notes that it is known.
func (o *once) putsOff(line lineKey) bool {
	hasRoom := len(o.known) < o.mostLines
	if o.choices.lines != nil { // the scan is made again, and may meet other lines first than those that it ranked
		_, hasRoom = o.choices.lines[copyID{line.print, 1}]
	}
	if o.known[line.print] || hasRoom {
		o.known[line.print] = true
		return false
	}
	if o.putOff++; o.putOff%max(o.mostLines/samplesPerCut, 1) == 0 {
		o.samples = append(o.samples, line)
	}
	return true
}

// cuts returns the ends of stretches that each have about mostLines of what was put off.
func (o *once) cuts() (cuts []lineKey) {
	slices.SortFunc(o.samples, lineKey.compare)
	for i := samplesPerCut; i < len(o.samples); i += samplesPerCut {
		cuts = append(cuts, o.samples[i])
	}
	return slices.Compact(cuts)
}

// keepLater is keep for the lines that o has put off, and that are due.
func (o *once) keepLater(sel *logql.Selection, h *group.Header, rank group.Rank, b *logql.Batch, prints []uint64) (*logql.Batch, error) {
	later := o.later
	// One visit to the tail may meet a retry too.
	if first, err := o.isFirstOfGroup(&later.groups, h.ID, rank); !first || err != nil {
		return nil, err
	}
	return later.only(b, func(row int) bool {
		line := lineKey{b.Times[row], prints[row]}
		isDue := later.dueFrom.compare(line) <= 0 && line.compare(later.dueBefore) < 0
		return isDue && line.print != 0 && !o.known[line.print] && later.isFirstOfLine(h, line.print, rankOfLine(sel, h, b, row)) && !later.onlyRanks
	})
}
