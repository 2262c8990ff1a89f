package block

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/metrics/series"
)

// load is the encoded points and the labels of some series. It points into their pages while it has
// room for those. Beyond that it copies its rows, which may be a small part of each page.
type load struct {
	*Found
	recent Recent
	whole  *series.Selector // the filter's, with the span of the recent points too
	room   int64

	loaded []loadedSeries
	parts  []loadedRow
	// The pages and the rows above are borrowed, and the copies are charged for.
	borrowed, copied atomic.Int64
}

type loadedSeries struct {
	*foundSeries
	end int // of its parts
	// Unless the tail has it, its labels are in a directory, under the row of its last part, or else in a set.
	directory *directory
	set       []byte
}

type loadedRow struct {
	*foundRow
	group, series int32
	series.Encoded
}

func (l *load) release() {
	// Giving back cannot fail.
	if bytes := l.borrowed.Swap(0); bytes > 0 {
		_ = l.view.Borrow(-bytes)
	}
	if bytes := l.copied.Swap(0); bytes > 0 {
		_ = l.view.Charge(-bytes)
	}
}

// fill replaces the contents of l.
func (l *load) fill(ctx context.Context, numbers []int32) error {
	const listedBytes = 96
	l.release()
	l.list(numbers)
	if err := pay(l.view.Borrow, &l.borrowed, int64(listedBytes*(len(l.loaded)+len(l.parts)))); err != nil {
		return err
	}
	pages, users := l.pages()
	return l.fetch(ctx, pages, func(_ context.Context, i int, c *content) error { return l.take(&pages[i], users[i], c) })
}

func pay(to func(int64) error, paid *atomic.Int64, bytes int64) error {
	err := to(bytes)
	if err == nil {
		paid.Add(bytes)
	}
	return err
}

// list finds the rows of each series, in the order of their first points.
func (l *load) list(numbers []int32) {
	rows := 0
	for _, number := range numbers {
		rows += int(l.series[number].rows)
	}
	l.loaded, l.parts = make([]loadedSeries, len(numbers)), make([]loadedRow, 0, rows)
	for i, number := range numbers {
		s := &l.series[number]
		first := len(l.parts)
		for at := s.last; at.place != 0; {
			r := &l.rows[at.group][at.place-1]
			l.parts = append(l.parts, loadedRow{foundRow: r, group: at.group, series: int32(i)})
			at = r.previous
		}
		slices.Reverse(l.parts[first:])
		slices.SortFunc(l.parts[first:], func(a, b loadedRow) int { return cmp.Compare(a.minTime, b.minTime) })
		l.loaded[i] = loadedSeries{foundSeries: s, end: len(l.parts)}
	}
}

// pages returns those that are needed, and the parts that need each.
func (l *load) pages() (pages []page, users [][]int32) {
	for _, parts := range l.byGroup() {
		group := l.groups[l.parts[parts[0]].group]
		if labelled := slices.DeleteFunc(slices.Clone(parts), func(i int32) bool { return !l.givesLabels(i) }); len(labelled) > 0 {
			pages, users = append(pages, group), append(users, labelled)
		}
		for _, column := range [...]int{timesColumn, valuesColumn} {
			rest := parts
			for _, slice := range group.file.Slices(group.group, column) {
				n := 0
				for n < len(rest) && int(l.parts[rest[n]].row) < slice.First+slice.Rows {
					n++
				}
				if n > 0 {
					pages, users = append(pages, page{group.file, group.group, column, slice}), append(users, rest[:n])
				}
				rest = rest[n:]
			}
		}
	}
	return pages, users
}

// byGroup returns the parts of each group that has any, in the order of their rows.
func (l *load) byGroup() [][]int32 {
	groups := make([][]int32, len(l.groups))
	for i := range l.parts {
		groups[l.parts[i].group] = append(groups[l.parts[i].group], int32(i))
	}
	for _, parts := range groups {
		slices.SortFunc(parts, func(a, b int32) int { return int(l.parts[a].row - l.parts[b].row) })
	}
	return slices.DeleteFunc(groups, func(parts []int32) bool { return parts == nil })
}

func (l *load) givesLabels(part int32) bool {
	s := &l.loaded[l.parts[part].series]
	return s.recent == 0 && int(part) == s.end-1
}

// take gives some parts what a page has for them.
func (l *load) take(p *page, parts []int32, c *content) error {
	copies := l.borrowed.Load()+c.size > l.room
	copied := 0
	for _, i := range parts {
		r := &l.parts[i]
		s := &l.loaded[r.series]
		var data []byte
		switch {
		case p.column == labelsColumn && copies:
			data = series.AppendSet(nil, c.appendPairs(nil, r.row))
		case p.column == labelsColumn:
			s.directory = c.directory
		case copies:
			data = series.Keep(c.Bytes(int(r.row) - p.First))
		default:
			data = c.Bytes(int(r.row) - p.First)
		}
		copied += len(data)
		switch p.column {
		case labelsColumn:
			s.set = data
		case timesColumn:
			r.Times = data
		default:
			r.Values = data
		}
	}
	if copies {
		return pay(l.view.Charge, &l.copied, int64(copied))
	}
	return pay(l.view.Borrow, &l.borrowed, c.size)
}

// seriesReader is a worker's scratch memory.
type seriesReader struct {
	series.Decoder
	series series.Series
	needed series.Needed
	paid   int // bytes
}

// decodedBytes is what a point takes once it is decoded, with its time as that is remembered. Until then it may take a bit or less.
const decodedBytes = series.FloatBytes + 8

var seriesReaders = sync.Pool{New: func() any { return new(seriesReader) }}

func (r *seriesReader) release() {
	if r != nil && r.paid <= decodedBytes*series.BatchPoints {
		r.Release()
		r.needed.Use(nil, 0)
		r.series, r.paid = series.Series{}, 0
		seriesReaders.Put(r)
	}
}

// visitAll visits the series that are loaded, and then those of some more parts.
func (l *load) visitAll(ctx context.Context, r *seriesReader, more [][]int32, visit series.Visit) error {
	var pacer pacer
	for {
		first := 0
		for i := range l.loaded {
			s := &l.loaded[i]
			if err := cmp.Or(l.visit(r, s, l.parts[first:s.end], visit), pacer.did(ctx, s.points)); err != nil {
				return err
			}
			first = s.end
		}
		if len(more) == 0 {
			return nil
		}
		if err := l.fill(ctx, more[0]); err != nil {
			return err
		}
		more = more[1:]
	}
}

func (l *load) visit(r *seriesReader, s *loadedSeries, parts []loadedRow, visit series.Visit) error {
	out := &r.series
	if some, err := l.decodeSeries(r, s, parts); !some || err != nil {
		return err
	}
	out.Name, out.Job, out.Siblings = s.family.name, s.family.job, s.siblings
	l.whole.SetPairs(out, func(dst []series.Pair, needs func(series.Pair) bool) []series.Pair {
		switch {
		case s.recent != 0:
			return l.recent.AppendPairs(dst, int(s.recent), &r.needed, needs)
		case s.directory != nil:
			return s.directory.appendNeeded(dst, parts[len(parts)-1].row, &r.needed, needs)
		}
		return series.SplitSet(dst, s.set)
	})
	return visit(out)
}

func (l *load) decodeSeries(r *seriesReader, s *loadedSeries, parts []loadedRow) (some bool, err error) {
	if err := l.payFor(r, decodedBytes*s.points); err != nil {
		return false, err
	}
	r.Begin()
	for i := range parts {
		r.Add(parts[i].Encoded, l.filter.MinTime, l.filter.MaxTime)
	}
	if s.recent != 0 {
		l.recent.AddTo(&r.Decoder, int(s.recent))
	}
	before := r.Bytes()
	if some, err = r.Fill(&r.series, l.whole); err == nil && r.Bytes() > before {
		err = l.payFor(r, min(r.Bytes(), 2*decodedBytes*s.points)) // series of both forms have come by
	}
	return some, err
}

func (l *load) payFor(r *seriesReader, bytes int) error {
	if bytes <= r.paid {
		return nil
	}
	bytes += bytes / 8
	err := l.Charge(int64(bytes - r.paid))
	if err == nil {
		r.paid = bytes
	}
	return err
}
