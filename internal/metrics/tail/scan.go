package tail

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"unsafe"

	"pail/internal/base/keys"
	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Pinned is the part of a tail that one filter may match, as it was at one moment.
type Pinned struct {
	// From is the time from which it holds every point of the view that was added or loaded.
	// Earlier points must also be looked for in the blocks.
	From int64

	runsFrom int64 // the time before which the runs' points are left out
	filter   *series.Filter
	keys     keys.Range
	families []*family
	groups   []pinnedGroup
	charge   func(bytes int64) error
	// slab takes the records of the next groups. Earlier ones have room for so many elsewhere.
	slab      []record
	elsewhere int

	// sheets is nil unless the scan may use them. It then has no need of blocks.
	sheets *Sheets
	now    int64
	// knownFrom is like From for the margins of a pair's series. No deletion covers a later point either.
	knownFrom int64
	views     []sheetView
	sheetRows []sheetRow // of the views
	earned    []groupOf  // that should have a sheet

	borrow   func(bytes int64) error
	borrowed int64 // for groups and records

	// needles are those of the last symbols that were looked at.
	needles      needles
	needled      *symbols
	needledPairs int  // that those had then
	touched      byte // keeps the compiler from leaving touch out
}

const (
	// These are the sizes of an element of Pinned.groups and of Pinned.slab.
	pinnedGroupBytes  = int64(unsafe.Sizeof(pinnedGroup{}))
	pinnedRecordBytes = int64(unsafe.Sizeof(record{}))
	// borrowStep is the least that a Pinned borrows at once, so that a small one never has to.
	borrowStep = 64 << 10
	// familiesAtOnce are pinned between two chances to give way.
	familiesAtOnce = 32
)

type pinnedGroup struct {
	group
	service *service
	family  *family
	pairs   pairList
	strands series.Strands // the family's, which may change
	needles needles
	records []record // that are visible
	view    int      // its place in Pinned.views, from 1, or zero
}

// idlePinned saves a scan of many jobs from growing its lists anew.
var idlePinned = sync.Pool{New: func() any { return new(Pinned) }}

// Pin finds what a filter may match in a view. If there is no error, Release must follow.
func (t *Tail) Pin(ctx context.Context, v signal.View, f *series.Filter) (*Pinned, error) {
	return t.pin(ctx, v, f, nil)
}

// PinWithSheets is Pin for a query, in a tail that has loaded all points from some time on. It uses sheets only if the scan needs no blocks.
func (t *Tail) PinWithSheets(ctx context.Context, v signal.View, f *series.Filter, loaded int64) (*Pinned, error) {
	matchesSources := slices.ContainsFunc(f.Others(), func(c series.Condition) bool { return c.Label() == "" })
	if !f.Columns || f.LabelsOnly || f.Stream != series.Samples || matchesSources || f.MinTime < max(loaded, t.now()-RecentSpan-sources.Reach) {
		return t.Pin(ctx, v, f)
	}
	p, err := t.pin(ctx, v, f, t.sheets)
	if err != nil {
		return nil, err
	}
	if f.MinTime < p.From {
		p.Release()
		return t.Pin(ctx, v, f)
	}
	if slices.ContainsFunc(p.groups, func(g pinnedGroup) bool { return g.view != 0 && g.strands == series.Keyed }) {
		p.knownFrom = max(loaded, t.knownFrom(v, p))
	}
	if err := t.makeSheets(ctx, v.Tenant, p.earned); err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// knownFrom returns the time from which the tail has the points of a view, as far as any margin of a scan reaches.
func (t *Tail) knownFrom(v signal.View, p *Pinned) int64 {
	wide := *p.filter
	wide.MinTime -= sources.Reach
	wide.MaxTime = min(wide.MaxTime, math.MaxInt64-sources.Reach) + sources.Reach
	from := max(p.From, t.from(v, &wide))
	for _, d := range v.Deleted {
		if first, last := d.Millis(); first <= wide.MaxTime {
			from = max(from, min(last, math.MaxInt64-1)+1)
		}
	}
	return from
}

func (t *Tail) pin(ctx context.Context, v signal.View, f *series.Filter, sheets *Sheets) (_ *Pinned, err error) {
	p := idlePinned.Get().(*Pinned)
	views, sheetRows := p.views, p.sheetRows
	*p = Pinned{runsFrom: math.MinInt64, filter: f, keys: v.Keys, charge: v.Charge, borrow: v.Borrow, families: p.families, groups: p.groups, slab: p.slab}
	p.sheets, p.now, p.views, p.sheetRows = sheets, t.now(), views, sheetRows
	defer func() {
		if err != nil {
			p.Release()
		}
	}()
	if v.Expired != 0 {
		p.runsFrom = v.Expired
	}
	holds := t.holdingOf(v.Tenant, f)
	if err := p.findFamilies(ctx, t, v.Tenant); err != nil {
		return nil, err
	}
	holds.noteFamilies(t, p.families)
	for families := range slices.Chunk(p.families, familiesAtOnce) {
		if err := cmp.Or(sched.Yield(ctx), p.pinFamilies(t, families, v.Visible)); err != nil {
			return nil, err
		}
	}
	p.From = max(t.from(v, f), holds.from(t, f))
	return p, nil
}

// from returns what gaps and the horizon make of Pinned.From, once the groups are pinned.
func (t *Tail) from(v signal.View, f *series.Filter) int64 {
	from := t.gaps.after(v.Tenant, f)
	from = max(from, t.dropped.Load()) // last, since gaps before it are forgotten
	if v.Expired != 0 && f.MinTime < v.Expired {
		from = max(from, v.Expired)
	}
	return from
}

// findFamilies lists those whose job and name match.
func (p *Pinned) findFamilies(ctx context.Context, t *Tail, tenant string) (err error) {
	f := p.filter
	passes := func(c *series.Condition, value string) (matches bool) {
		if err == nil {
			matches, err = c.Matches(ctx, value)
		}
		return matches
	}
	wanted := func(s *service) bool { return s.keys.Overlaps(p.keys) && passes(&f.Job, s.job) }
	t.mu.RLock()
	if f.Job.Only == nil && f.Name.Only != nil {
		for _, name := range f.Name.Only {
			if all := t.named[metricName{tenant, name, f.Stream}]; all != nil {
				p.families = append(p.families, all.families...)
			}
		}
		t.mu.RUnlock()
		p.families = slices.DeleteFunc(p.families, func(one *family) bool { return !wanted(one.service) || !passes(&f.Name, one.name) })
		return err
	}
	services := candidates(nil, t.tenants[tenant], &f.Job)
	t.mu.RUnlock()
	for _, s := range services {
		if !wanted(s) {
			continue
		}
		first := len(p.families)
		s.mu.Lock()
		p.families = candidates(p.families, s.families[f.Stream], &f.Name)
		s.mu.Unlock()
		kept := slices.DeleteFunc(p.families[first:], func(one *family) bool { return !passes(&f.Name, one.name) })
		p.families = p.families[:first+len(kept)]
		err = cmp.Or(err, sched.Yield(ctx))
	}
	return err
}

// candidates appends the values of m whose keys may meet a condition.
func candidates[T any](dst []*T, m map[string]*T, c *series.Condition) []*T {
	if c.Only == nil || len(c.Only) > len(m) {
		for _, v := range m {
			dst = append(dst, v)
		}
		return dst
	}
	for _, key := range c.Only {
		if v := m[key]; v != nil {
			dst = append(dst, v)
		}
	}
	return dst
}

func (p *Pinned) pinFamilies(t *Tail, families []*family, visible func(signal.Ref) bool) error {
	t.asking.RLock()
	defer t.asking.RUnlock()
	first := len(p.groups)
	for _, f := range families {
		p.copyGroups(f)
	}
	kept := slices.DeleteFunc(p.groups[first:], func(g pinnedGroup) bool { return !g.needles.mayBeIn(g.labels) || !p.wantsAny(&g) })
	p.groups = p.groups[:first+len(kept)]
	if len(kept) <= 2*len(families) && !p.filter.LabelsOnly {
		p.touched += touch(kept)
	}
	for i := range kept {
		g := &kept[i]
		if g.sheet != nil && p.sheets != nil && g.strands != series.Scattered {
			p.pinSheet(g, visible)
		}
		if v := p.viewOf(g); v != nil && !v.lacking {
			if err := p.pay(); err != nil {
				return err
			}
			continue
		}
		if err := p.pinRecords(g, visible); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pinned) copyGroups(f *family) {
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range f.groups {
		if g.symbols != p.needled || len(g.symbols.ends) != p.needledPairs {
			p.needled, p.needledPairs, p.needles = g.symbols, len(g.symbols.ends), g.symbols.needlesFor(p.filter)
		}
		if own := p.needles.through(g.sieve); own == nil || len(own) > 0 {
			p.groups = append(p.groups, pinnedGroup{group: *g, service: s, family: f, pairs: g.symbols.pairList, strands: f.strands, needles: own})
			if p.asks() && f.lacksSheet(g) {
				p.earned = append(p.earned, groupOf{f, g})
			}
		}
	}
}

// asks reports whether the scan is one of those for which sheets are made.
func (p *Pinned) asks() bool {
	return p.sheets != nil && p.filter.Among == nil && p.filter.MinTime >= p.now-RecentSpan
}

// wants reports whether the scan is of the key of one of a group's series.
func (p *Pinned) wants(g *pinnedGroup, id uint64) bool {
	return p.keys.Contains(series.Key(g.service.keys, id)) && (g.strands == series.Scattered || p.filter.Among.MayHave(id))
}

func (p *Pinned) wantsAny(g *pinnedGroup) bool {
	return p.filter.Among == nil || slices.ContainsFunc(g.ids, func(id uint64) bool { return p.wants(g, id) })
}

// touch reads a byte of each thing that a scan of some groups begins with. The scan of a small
// group waits for memory a dozen times, one after another. Here the processor waits for many at once.
func touch(groups []pinnedGroup) (sum byte) {
	const lineBytes, mostLines = 64, 4
	read := func(b []byte) {
		for at := 0; at < min(len(b), mostLines*lineBytes); at += lineBytes {
			sum += b[at]
		}
	}
	for i := range groups {
		g := &groups[i]
		if g.sheet != nil {
			sum += byte(g.sheet.tail)
			continue
		}
		read(g.labels)
		read(g.settled)
		read(g.log)
		read(g.pairs.text)
		read(g.pairs.labels)
		if len(g.ids) > 0 && len(g.pairs.ends) > 0 {
			sum += byte(g.ids[0]) + byte(g.pairs.ends[0])
		}
		for j := range g.runs {
			sum += byte(g.runs[j].maxTime)
		}
	}
	for i := range groups {
		runs := groups[i].runs
		for j := max(len(runs)-2, 0); j < len(runs) && groups[i].sheet == nil; j++ {
			read(runs[j].data)
		}
	}
	return sum
}

// pay borrows the memory that p has grown by.
func (p *Pinned) pay() error {
	more := p.bytes() - p.borrowed
	if more < borrowStep {
		return nil
	}
	if err := p.borrow(more); err != nil {
		return err
	}
	p.borrowed += more
	return nil
}

func (p *Pinned) bytes() int64 {
	return 8*int64(cap(p.families)) + int64(cap(p.groups))*pinnedGroupBytes + int64(cap(p.slab)+p.elsewhere)*pinnedRecordBytes + int64(sizeOf(p.views)+sizeOf(p.sheetRows))
}

// Release gives back p's memory.
func (p *Pinned) Release() {
	if p.borrowed > 0 {
		_ = p.borrow(-p.borrowed) // giving back cannot fail
	}
	if p.bytes() <= 8*borrowStep {
		clear(p.groups)
		clear(p.slab)
		clear(p.families)
		clear(p.views)
		*p = Pinned{families: p.families[:0], groups: p.groups[:0], slab: p.slab[:0], views: p.views[:0], sheetRows: p.sheetRows[:0]}
		idlePinned.Put(p)
	}
}

// pinRecords never moves those of earlier groups. One list that grew would leave four times its size as garbage.
func (p *Pinned) pinRecords(g *pinnedGroup, visible func(signal.Ref) bool) error {
	const slabRecords, groupsInSlab = 16 << 10, 8
	room := p.slab[len(p.slab):cap(p.slab)]
	count := p.copyRecords(room, g, visible)
	if count > len(room) {
		clear(room)
		if groupsInSlab*count > slabRecords {
			p.elsewhere += count
			if err := p.pay(); err != nil {
				return err
			}
			g.records = make([]record, count)
			p.copyRecords(g.records, g, visible)
			return nil
		}
		p.elsewhere += cap(p.slab)
		room = make([]record, min(max(2*cap(p.slab), groupsInSlab*count), slabRecords))
		p.slab = room[:0]
		p.copyRecords(room, g, visible)
	}
	g.records, p.slab = room[:count:count], p.slab[:len(p.slab)+count]
	return p.pay()
}

// copyRecords copies as many as fit of the records that the scan sees of a group, and counts them all.
func (p *Pinned) copyRecords(to []record, g *pinnedGroup, visible func(signal.Ref) bool) (count int) {
	take := func(log []byte, minTime int64, visible func(signal.Ref) bool) {
		for len(log) > 0 {
			var r record
			r, log = nextRecord(log)
			if t := r.time(); minTime <= t && t <= p.filter.MaxTime && (visible == nil || visible(r.commit())) {
				if count < len(to) {
					to[count] = r
				}
				count++
			}
		}
	}
	take(g.settled, max(p.filter.MinTime, p.runsFrom), nil)
	for part := range len(g.fullLogs) + 1 {
		take(g.logPart(part), p.filter.MinTime, visible)
	}
	return count
}
