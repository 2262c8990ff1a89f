package block

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// A scan has two phases. Find notes where the rows of each matching series lie, from the directories of the
// row groups alone. Spread then cuts the series into batches, and for each fetches just the pages with its points.

// openingBytes is about the most that opening one block holds.
const openingBytes = 2 * signal.MaxFooterBytes

// scan is what both phases and a listing share.
type scan struct {
	hasher *keys.Hasher
	view   signal.View
	filter *series.Filter
	// The pages that are being read may take about memory bytes, and so may those that batches hold.
	memory  int64
	reading *semaphore.Weighted
	charged atomic.Int64
}

func newScan(h *keys.Hasher, memory int64, v signal.View, f *series.Filter) *scan {
	memory = max(memory/2, 1)
	return &scan{hasher: h, view: v, filter: f, memory: memory, reading: semaphore.NewWeighted(memory)}
}

// Charge is the view's, for memory that is held until Release.
func (s *scan) Charge(bytes int64) error {
	err := s.view.Charge(bytes)
	if err == nil {
		s.charged.Add(bytes)
	}
	return err
}

// Release gives back the scan's memory.
func (s *scan) Release() {
	if bytes := s.charged.Load(); bytes > 0 {
		_ = s.view.Charge(-bytes) // giving back cannot fail
	}
}

// directories returns those of the row groups that may match, the oldest block's first. It passes over the blocks that are settled.
func (s *scan) directories(ctx context.Context, settled func(context.Context, *file) (bool, error)) ([]page, error) {
	blocks := s.view.Blocks(s.filter.MinTime, s.filter.MaxTime)
	found := make([][]page, len(blocks))
	wanted := wantedBy(s.filter)
	atOnce := int(max(1, min(2*s.memory/openingBytes, 4*parallelReads)))
	err := round.Each(ctx, indexes(len(blocks)), atOnce, func(ctx context.Context, i int) error {
		f, err := openWithin(ctx, blocks[i], columns.Borrowed(s.view))
		if err != nil {
			return err
		}
		groups := f.groupsFor(s.view.Tenant, s.filter)
		if len(groups) > 0 && settled != nil {
			if done, err := settled(ctx, &f); done || err != nil {
				return err
			}
		}
		groups, err = f.Sift(ctx, groups, wanted, columns.Borrowed(s.view))
		for _, group := range groups {
			found[len(blocks)-1-i] = append(found[len(blocks)-1-i], f.directoryOf(ctx, group, !s.filter.LabelsOnly))
		}
		return err
	})
	return slices.Concat(found...), err
}

// Found is the series that a view's blocks have for a filter.
type Found struct {
	*scan
	groups   []page       // the directories
	rows     [][]foundRow // by group
	families map[familyName]*foundFamily
	inOrder  []*foundFamily
	current  *foundFamily
	series   []foundSeries // from 1
	points   int
}

type familyName struct{ name, job string }

type foundFamily struct {
	familyName
	byID    map[series.StrandID]int32
	first   int32 // of a list in about the order of the blocks' rows
	strands series.Strands
}

type foundSeries struct {
	family *foundFamily
	id     series.StrandID
	last   rowPlace // of a list that leads back to the oldest block's row
	next   int32
	// recent is its number in the tail, or zero.
	recent   int32
	rows     int32
	points   int
	siblings bool
}

// rowPlace is where a row is in Found.rows. The place counts from 1, and zero is nowhere.
type rowPlace struct{ group, place int32 }

type foundRow struct {
	family      *familyRows
	id          series.StrandID
	minTime     int64
	row, points int32
	previous    rowPlace
}

// Find looks for the series that match a filter. If there is no error, Release must follow.
func Find(ctx context.Context, h *keys.Hasher, memory int64, v signal.View, filter *series.Filter) (_ *Found, err error) {
	f := &Found{scan: newScan(h, memory, v, filter), families: map[familyName]*foundFamily{}, series: make([]foundSeries, 1)}
	defer func() {
		if err != nil {
			f.Release()
		}
	}()
	if f.groups, err = f.directories(ctx, nil); err != nil {
		return nil, err
	}
	f.rows = make([][]foundRow, len(f.groups))
	if err := f.fetch(ctx, f.groups, f.choose); err != nil {
		return nil, err
	}
	return f, f.link(ctx)
}

// choose keeps nothing of the directory, which may leave the cache.
func (f *Found) choose(ctx context.Context, group int, c *content) error {
	var rows []foundRow
	var original, family *familyRows
	var bytes int
	err := c.match(ctx, &f.view, f.filter, func(of *familyRows, row int32) error {
		if of != original {
			original, family = of, new(*of)
			bytes += 3*int(unsafe.Sizeof(*of)) + len(of.Name) + len(of.Job)
		}
		if len(rows) == cap(rows) && len(rows) >= 64 { // then most rows match
			rows = slices.Grow(rows, min(int(of.end-row), 8*len(rows)))
		}
		r := &c.rows[row]
		rows = append(rows, foundRow{family: family, id: r.id, minTime: r.minTime, row: row, points: r.points})
		return nil
	})
	f.rows[group] = rows
	if err != nil || len(rows) == 0 {
		return err
	}
	return f.Charge(int64(bytes + cap(rows)*int(unsafe.Sizeof(foundRow{}))))
}

// link joins the rows of each series. A series that is new goes behind the one before it in its block.
// All blocks have one order, so the series of a batch then lie side by side in each, with no labels compared.
func (f *Found) link(ctx context.Context) error {
	const seriesBytes = 136
	memory := signal.Tab{Charge: f.Charge}
	var previous int32
	for group, rows := range f.rows {
		if group > 0 && f.groups[group].file != f.groups[group-1].file {
			previous = 0
		}
		before := len(f.series)
		for i := range rows {
			r := &rows[i]
			if i == 0 || r.family != rows[i-1].family {
				f.enter(familyName{r.family.Name, r.family.Job}, r.family.strands, min(len(rows)-i, int(r.family.end-r.row)))
			}
			previous = f.seriesOf(r.id, previous)
			s := &f.series[previous]
			r.previous, s.last = s.last, rowPlace{int32(group), int32(i + 1)}
			s.rows++
			s.points += int(r.points)
			f.points += int(r.points)
		}
		if err := cmp.Or(memory.Add(seriesBytes*(len(f.series)-before)), sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// enter makes a family the current one.
func (f *Found) enter(name familyName, strands series.Strands, expected int) {
	if f.current == nil || f.current.familyName != name {
		f.current = f.families[name]
	}
	if f.current == nil {
		f.current = &foundFamily{familyName: name, byID: make(map[series.StrandID]int32, expected)}
		f.families[name] = f.current
		f.inOrder = append(f.inOrder, f.current)
	}
	f.current.strands = max(f.current.strands, strands)
}

// seriesOf returns the number of a series of the current family, which is likely to follow another.
func (f *Found) seriesOf(id series.StrandID, previous int32) int32 {
	family := f.current
	link := &family.first
	if f.series[previous].family == family {
		link = &f.series[previous].next
	}
	next := *link
	if next != 0 && f.series[next].id == id {
		return next
	}
	number, known := family.byID[id]
	if !known {
		number = int32(len(f.series))
		family.byID[id] = number
		*link = number
		f.series = append(f.series, foundSeries{family: family, id: id, next: next})
	}
	return number
}

// HasFamily reports whether any series of a family was found.
func (f *Found) HasFamily(name, job string) bool { return f.families[familyName{name, job}] != nil }

// Attach adds a series of the tail, by the number that Recent has for it, which is not zero.
func (f *Found) Attach(name, job string, id series.StrandID, strands series.Strands, number int) {
	const guessedPoints = 120
	f.enter(familyName{name, job}, strands, 0)
	at := f.seriesOf(id, 0)
	f.series[at].recent = int32(number)
	f.series[at].points += guessedPoints
	f.points += guessedPoints
}
