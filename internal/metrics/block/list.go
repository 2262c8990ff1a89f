package block

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// listing is a scan for labels alone.
type listing struct {
	*scan
	mu       sync.Mutex // for visit, the filter's Sought and Tally, one and numbered
	visit    series.Visit
	one      series.Series
	latest   int64
	numbered series.NumberedTally
	// checks read the times of rows, so that no row group waits for those of another.
	checks *round.Group
	// times is their scan. Directories wait for checks while they hold the memory of their own.
	times *scan
}

// List visits the labels of the series that match a filter and have a point in its span, one at a time and perhaps more than once.
// It may also visit those with a point up to some later time. For a filter that seeks, it may visit a label without the rest of its series.
func List(ctx context.Context, h *keys.Hasher, memory int64, v signal.View, f *series.Filter, latest int64, visit series.Visit) error {
	l := &listing{scan: newScan(h, memory, v, f), visit: visit, latest: latest, times: newScan(h, memory, v, f)}
	groups, err := l.directories(ctx, l.fromHead)
	if err != nil {
		return err
	}
	var checking context.Context
	l.checks, checking = round.NewGroup(ctx)
	l.checks.SetLimit(int(max(1, min(l.memory/openingBytes, 4*parallelReads))))
	err = l.fetch(checking, groups, func(ctx context.Context, i int, c *content) error { return l.listGroup(ctx, checking, &groups[i], c) })
	sched.Pause(ctx)
	return cmp.Or(l.checks.Wait(), err)
}

type candidate struct {
	family *familyRows
	row    int32
}

// listGroup may leave a check running, in a context that outlasts it.
func (l *listing) listGroup(ctx, checking context.Context, group *page, c *content) error {
	d := c.directory
	lacking, some := l.lacking(d)
	if !some {
		return nil
	}
	var sure, unsure []candidate
	err := d.match(ctx, &l.view, l.filter, func(family *familyRows, row int32) error {
		if r := &d.rows[row]; l.filter.MinTime <= r.minTime || r.maxTime <= l.latest {
			sure = append(sure, candidate{family, row})
		} else {
			unsure = append(unsure, candidate{family, row})
		}
		return nil
	})
	if err == nil {
		unsure, err = l.visitRows(d, lacking, sure, unsure)
	}
	if err != nil || len(unsure) == 0 {
		return err
	}
	sched.Pause(ctx)
	l.checks.Go(func() error {
		return round.Forked(checking, func(ctx context.Context) error {
			giveBack, err := columns.Borrowed(l.view)(ctx, c.size)
			if err != nil {
				return err
			}
			defer giveBack()
			if sure, err = l.withPoints(ctx, group, unsure); err == nil {
				_, err = l.visitRows(d, lacking, sure, nil)
			}
			return err
		})
	})
	return nil
}

// lacking marks the pairs that would add to the listing, and reports whether any row may.
func (l *listing) lacking(d *directory) (pairs []bool, some bool) {
	sought := l.filter.Sought
	if sought == nil {
		return nil, true
	}
	if l.filter.JudgesPairs() { // then few rows are left, and it is quicker to ask about theirs
		return slices.Repeat([]bool{true}, len(d.within)), true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	pairs = make([]bool, len(d.within))
	for label, numbers := range d.labels {
		if label != sought.Label && !sought.LacksPair(d.pair(numbers[0])) {
			continue
		}
		for _, number := range numbers {
			pairs[number] = sought.LacksPair(d.pair(number))
			some = some || pairs[number]
		}
	}
	return pairs, some || slices.ContainsFunc(d.families, func(f familyRows) bool { return sought.LacksFamily(f.Name, f.Job) })
}

// visitRows visits those of some rows that add to the listing, and returns those of some others that still would.
func (l *listing) visitRows(d *directory, lacking []bool, rows, others []candidate) ([]candidate, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var listed *familyRows
	needless := func(c candidate) bool {
		sought := l.filter.Sought
		if sought == nil || c.family != listed && sought.LacksFamily(c.family.Name, c.family.Job) {
			return false
		}
		listed = c.family
		for _, number := range d.numbersOf(c.row) {
			if lacking[number] && sought.LacksPair(d.pair(number)) {
				return false
			}
			lacking[number] = false
		}
		return true
	}
	if l.filter.Tally != nil {
		var err error
		if rows, err = l.tallyRows(d, rows); err != nil {
			return nil, err
		}
	}
	for _, c := range rows {
		if needless(c) {
			continue
		}
		l.one = series.Series{Name: c.family.Name, Job: c.family.Job, Pairs: d.appendPairs(l.one.Pairs[:0], c.row), Siblings: c.family.strands != series.NoStrands}
		if err := l.visit(&l.one); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(others, needless), nil
}

// tallyRows returns the rows that the filter's tally does not take as they are stored. The lock must be held.
func (l *listing) tallyRows(d *directory, rows []candidate) (left []candidate, err error) {
	tally := l.filter.Tally
	l.numbered.Use(tally, len(d.within), d.pair)
	var family *series.TalliedFamily
	for i, c := range rows {
		if i == 0 || c.family != rows[i-1].family {
			family = tally.Stored(c.family.Name, c.family.Job, c.family.strands, min(len(rows)-i, int(c.family.end-c.row)))
		}
		if family == nil {
			left = append(left, c)
		} else {
			l.numbered.Add(family, c.family.strands, d.rows[c.row].id.ID, d.numbersOf(c.row))
		}
	}
	l.numbered.Flush()
	return left, tally.Pay()
}

// withPoints returns those of some rows, which begin before the span and end after it, that have a point inside.
func (l *listing) withPoints(ctx context.Context, group *page, rows []candidate) ([]candidate, error) {
	var pages []page
	var onPage [][]candidate
	for _, slice := range group.file.Slices(group.group, timesColumn) {
		n := sort.Search(len(rows), func(i int) bool { return int(rows[i].row) >= slice.First+slice.Rows })
		if n > 0 {
			pages, onPage = append(pages, page{group.file, group.group, timesColumn, slice}), append(onPage, rows[:n])
		}
		rows = rows[n:]
	}
	err := l.times.fetch(ctx, pages, func(_ context.Context, i int, c *content) (err error) {
		onPage[i], err = l.keepWithPoints(&c.Vector, pages[i].First, onPage[i])
		return damaged("timestamps", err)
	})
	return slices.Concat(onPage...), err
}

// keepWithPoints is withPoints for the times of the rows from some one on. It decodes each entry of a dictionary once.
func (l *listing) keepWithPoints(times *columns.Vector, first int, rows []candidate) (_ []candidate, err error) {
	var timeline series.Timeline
	known, has := make([]bool, times.Strings.Len()), make([]bool, times.Strings.Len())
	rows = slices.DeleteFunc(rows, func(c candidate) bool {
		entry := times.Entry(int(c.row) - first)
		if !known[entry] && err == nil {
			known[entry] = true
			has[entry], err = timeline.HasBetween(times.Strings.At(entry), l.filter.MinTime, l.latest)
		}
		return !has[entry]
	})
	return rows, err
}
