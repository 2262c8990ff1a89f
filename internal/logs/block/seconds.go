package block

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/logs/derive"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/sched"
	"pail/internal/signal/pack"
)

// Beside its filters, a row group lists the second of each row, by run and kind. That takes about a byte a row, and far less in a busy
// stream. It answers the volume above a search, and shows that two runs which overlap have no row in common, without their ids and times.
//
// The rows of one kind have the same values for the listed names: the derived level, and every other name of metadata that still leaves
// the row group few kinds. So a sender's own level, which adds none, is listed, and an id is not.
//
// A second here begins a nanosecond after a whole one, as a window does. The lists are compressed together, and each has
// the first row of its run, its kind, and the steps from one row's second to the next, in order.
const (
	second          = int64(time.Second)
	levelColumn     = firstMetadata + 3
	maxListedKinds  = 32
	maxNamesBytes   = 4 << 10
	maxSecondsBytes = 1 << 20
	// hasKinds begins the lists. Those of format 4 begin with a smaller number, and have a level in place of a kind.
	hasKinds = maxNamesBytes + 1
)

// seconds is the lists of one row group. It may have none.
type seconds struct {
	shared []string // the names of its shared metadata
	listed []string
	lists  []secondsList
}

type secondsList struct {
	first int
	kind  []logql.Pair
	steps []byte
}

func decodeSeconds(stored []byte) (s seconds, err error) {
	if len(stored) == 0 {
		return s, nil
	}
	plain, err := pack.Decompress(nil, stored, maxSecondsBytes)
	r := wire.NewReader(plain)
	if r.Uint() == hasKinds {
		s.read(r)
	} else {
		r = wire.NewReader(plain)
		s.readLevels(r)
	}
	if err := cmp.Or(err, r.Err()); err != nil {
		return s, refusal.Damaged.Errorf("decode the seconds of a log block: %w", err)
	}
	return s, nil
}

func (s *seconds) read(r *wire.Reader) {
	s.shared = r.Texts()
	names := wire.ReadList(r, (*wire.Reader).Bytes)
	for _, name := range names {
		s.listed = append(s.listed, string(name))
	}
	kinds := make([][]logql.Pair, min(r.Uint(), maxListedKinds))
	for i := range kinds {
		for _, name := range names {
			kinds[i] = append(kinds[i], logql.Pair{Name: name, Value: r.Bytes()})
		}
	}
	for len(r.B) > 0 {
		first, kind := r.Uint(), r.Uint()
		if kind >= uint64(len(kinds)) {
			r.Fail()
			return
		}
		s.lists = append(s.lists, secondsList{int(first), kinds[kind], r.Bytes()})
	}
}

var levelName = []byte(derive.LevelName)

// readLevels reads the lists of format 4.
func (s *seconds) readLevels(r *wire.Reader) {
	s.shared = r.Texts()
	s.listed = []string{derive.LevelName}
	for len(r.B) > 0 {
		s.lists = append(s.lists, secondsList{int(r.Uint()), []logql.Pair{{Name: levelName, Value: r.Bytes()}}, r.Bytes()})
	}
}

func (s *seconds) of(r *run) []secondsList {
	from := func(row int) int {
		return sort.Search(len(s.lists), func(i int) bool { return s.lists[i].first >= row })
	}
	return s.lists[from(r.first):max(from(r.first), from(r.end))]
}

// appendTimes appends the first time of each row's second.
func (l *secondsList) appendTimes(times []int64) []int64 {
	at, step, shift := int64(1), int64(0), 0
	for _, b := range l.steps {
		step |= int64(b&0x7f) << (shift & 63)
		if shift += 7; b < 0x80 {
			at += step * second
			times = append(times, at)
			step, shift = 0, 0
		}
	}
	return times
}

// secondsOf keeps the last that it has decoded of each block, since neighbouring runs often share a row group.
func (c *comparison) secondsOf(ctx context.Context, f *File, rowGroup int) (*seconds, error) {
	last := c.seconds[f.serial]
	if last.seconds != nil && last.rowGroup == rowGroup {
		return last.seconds, nil
	}
	if !f.hasSeconds() {
		return new(seconds), nil
	}
	on := sheetOf(f.sheets[secondsKind], rowGroup)
	data, err := f.readSheet(ctx, on, c.borrow)
	if err != nil {
		return nil, fmt.Errorf("read the seconds of a log block: %w", err)
	}
	s, err := decodeSeconds(on.part(data, f.filters[secondsKind][rowGroup]))
	c.seconds[f.serial] = heldSeconds{&s, rowGroup}
	return &s, cmp.Or(err, sched.Yield(ctx))
}

type heldSeconds struct {
	*seconds
	rowGroup int
}

// mayShareSecond reports false only if no row of one run is in the same second as a row of the other.
func (c *comparison) mayShareSecond(ctx context.Context, own *run, f *File, other *run) (bool, error) {
	ours, err := c.secondsOf(ctx, c.file, own.rowGroup)
	if err != nil {
		return false, err
	}
	theirs, err := c.secondsOf(ctx, f, other.rowGroup)
	if err != nil || len(ours.lists) == 0 || len(theirs.lists) == 0 {
		return true, err
	}
	taken := timesNear(ours.of(own), other)
	return slices.ContainsFunc(timesNear(theirs.of(other), own), func(time int64) bool {
		_, found := slices.BinarySearch(taken, time)
		return found
	}), nil
}

// timesNear returns in order those of some lists' seconds that a run overlaps.
func timesNear(lists []secondsList, r *run) (times []int64) {
	for i := range lists {
		times = lists[i].appendTimes(times)
	}
	times = slices.DeleteFunc(times, func(time int64) bool { return time <= r.minTime-second || time > r.maxTime })
	slices.Sort(times)
	return times
}

// countsSeconds reports whether q needs no more of a run's rows than their seconds and some names, which its lists may have.
func (f *File) countsSeconds(q *Query, r selected) bool {
	needsMore := func(name string) bool {
		return pipeline.MayBeRenamed(name) || f.columnOf(name) < 0 && !r.stream.labels.Has(name) && f.mayOwn(r, name)
	}
	return q.WholeSeconds && f.hasSeconds() && len(r.matchers) == 0 && !q.needsInstance(r.stream) && !slices.ContainsFunc(q.Metadata, needsMore)
}

// fetchSeconds brings all the sheets that some runs will need at once. Their stretches would ask for one after another.
func (f *File) fetchSeconds(ctx context.Context, q *Query, runs []selected, borrow func(int64) error) error {
	var sheets []sheet
	for _, r := range runs {
		if (len(sheets) == 0 || r.rowGroup >= sheets[len(sheets)-1].endGroup) && f.countsSeconds(q, r) {
			sheets = append(sheets, sheetOf(f.sheets[secondsKind], r.rowGroup))
		}
	}
	return round.Each(ctx, sheets, 2*sheetsAtOnce, func(ctx context.Context, s sheet) error {
		_, err := f.readSheet(ctx, s, borrow)
		return err
	})
}

// takeSeconds follows the finding of doubts. The runs that their lists can stand for are then not read.
func (c *comparison) takeSeconds(ctx context.Context) error {
	for i := range c.runs {
		r := &c.runs[i]
		if r.known || len(r.doubts) > 0 || !c.file.countsSeconds(c.query, r.selected) || !c.file.takesBulk(c.query, r) {
			continue
		}
		s, err := c.secondsOf(ctx, c.file, r.rowGroup)
		if err != nil {
			return err
		}
		isUnlisted := func(name string) bool {
			return !r.stream.labels.Has(name) && (slices.Contains(s.shared, name) || c.file.mayOwn(r.selected, name) && !slices.Contains(s.listed, name))
		}
		if !slices.ContainsFunc(c.query.Metadata, isUnlisted) {
			r.seconds = s.of(r.run)
			r.known = len(r.seconds) > 0
		}
	}
	return nil
}

func (d *Decoder) handOverSeconds(r *fetchedRun, to Receiver) error {
	for _, l := range r.seconds {
		d.batch.Times = l.appendTimes(d.batch.Times[:0])
		if err := to.Single(&logql.Batch{Stream: r.stream.labels, Shared: l.kind, Times: d.batch.Times, Sorted: true}); err != nil {
			return err
		}
	}
	return nil
}
