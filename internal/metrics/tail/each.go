package tail

import (
	"context"
	"errors"
	"slices"
	"sync"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// scanner is the scratch memory of a batch.
type scanner struct {
	pointReader
	series   series.Series
	judged   *symbols
	verdicts []series.Verdict // on the pairs of judged
	given    []int32          // their numbers, since a job may have millions to clear
	needed   series.Needed
	codec    series.Codec
	siblings siblings
	lacking  lacking
	sheetScanner
	tallier
	// So many series of a family have been visited without a sheet, and so many of those had only floats.
	plain, floats int
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

func (sc *scanner) release() {
	sc.numbered.Flush()
	sc.judged, sc.siblings.of, sc.tallied = nil, nil, nil
	sc.needed.Use(nil, 0)
	sc.lacking.of, sc.lacking.family = nil, nil
	sc.decoder.Release()
	sc.forgetSheets()
	scanners.Put(sc)
}

// Spread deals out the matching series that have points in the filter's span.
func (p *Pinned) Spread(ctx context.Context, work series.Work) error {
	return series.Deal(ctx, &p.filter.Selector, p.batches(), p.filter.Workers, func(ctx context.Context, crew series.Crew, groups []pinnedGroup) error {
		return crew.Do(ctx, func(worker int) error {
			return work(ctx, worker, func(visit series.Visit) error { return p.each(ctx, groups, visit) })
		})
	})
}

// batches cuts no family that has strands. It guesses that a series has a point every half minute.
func (p *Pinned) batches() (batches [][]pinnedGroup) {
	points := 8 + int(min(uint64(p.filter.MaxTime-p.filter.MinTime), uint64(60*minute))/uint64(minute/2))
	first, load := 0, 0
	for i := range p.groups {
		g := &p.groups[i]
		if load >= series.BatchPoints && p.filter.Workers > 1 && (g.strands == series.NoStrands || g.family != p.groups[i-1].family) {
			batches = append(batches, p.groups[first:i])
			first, load = i, 0
		}
		if load += len(g.ids); g.view != 0 {
			load += len(g.ids)
		} else if g.needles == nil || len(p.groups) > maxNeedles {
			load += points * len(g.ids)
		}
	}
	if first < len(p.groups) {
		batches = append(batches, p.groups[first:])
	}
	return batches
}

var errListed = errors.New("the group can add nothing to the listing")

func (p *Pinned) each(ctx context.Context, groups []pinnedGroup, visit series.Visit) error {
	sc := scanners.Get().(*scanner)
	defer sc.release()
	for len(groups) > 0 {
		count := 1
		for count < len(groups) && groups[count].family == groups[0].family {
			count++
		}
		if err := sc.eachOfFamily(ctx, p, groups[:count], visit); err != nil {
			return err
		}
		groups = groups[count:]
	}
	return nil
}

// eachOfFamily takes what it can from sheets, and the rest from runs and logs.
func (sc *scanner) eachOfFamily(ctx context.Context, p *Pinned, family []pinnedGroup, visit series.Visit) (err error) {
	if slices.ContainsFunc(family, func(g pinnedGroup) bool { return g.view != 0 }) {
		err = sc.chooseRows(ctx, p, family)
	}
	sc.inFamily = 0
	for i := 0; i < len(family) && p.filter.Tally != nil; i++ {
		sc.inFamily += len(family[i].ids)
	}
	fromSheets := 0
	sc.plain, sc.floats = 0, 0
	for i := 0; i < len(family) && err == nil; i++ {
		g := &family[i]
		v := p.viewOf(g)
		if v != nil {
			var count int
			count, err = sc.eachRow(p, g, visit)
			fromSheets += count
		}
		if err == nil && (v == nil || v.lacking) {
			if g.strands == series.Keyed && sc.siblings.of != g.family && p.filter.Sought == nil {
				sc.siblings.find(family)
			}
			err = sc.eachOfGroup(ctx, p, g, visit)
		}
		if err == nil {
			err = sched.Yield(ctx)
		}
	}
	if p.sheets != nil {
		p.sheets.plainly.Add(int64(sc.plain))
	}
	if p.asks() {
		family[0].family.credit.Add(int64(fromSheets + sc.floats))
	}
	return err
}

// eachOfGroup reads runs and logs. If the group has a view, it takes only the rows that that lacks.
func (sc *scanner) eachOfGroup(ctx context.Context, p *Pinned, g *pinnedGroup, visit series.Visit) error {
	if family := p.filter.Tally.Stored(g.family.name, g.service.job, g.strands, sc.inFamily); family != nil {
		return sc.tallyGroup(ctx, p, g, family)
	}
	sought, v := p.filter.Sought, p.viewOf(g)
	all := sought == nil || sought.LacksFamily(g.family.name, g.service.job)
	if sought != nil && !sc.lacking.mayBeIn(g, p.filter) && !all {
		return nil
	}
	err := sc.eachSlot(ctx, p, g, func(slot int, numbers []byte) error {
		if !all && !sc.lacking.isIn(numbers, g, sought) || v != nil && v.rows[slot].odd&lackingRow == 0 {
			return nil
		}
		err := sc.visit(p, g, slot, numbers, visit)
		all = sought == nil || sought.LacksFamily(g.family.name, g.service.job)
		if err == nil && !all && !sc.lacking.mayBeIn(g, p.filter) {
			return errListed
		}
		return err
	})
	if errors.Is(err, errListed) {
		return nil
	}
	return err
}

func (sc *scanner) visit(p *Pinned, g *pinnedGroup, slot int, numbers []byte, visit series.Visit) error {
	s, f := &sc.series, p.filter
	if f.LabelsOnly && g.last.within(slot, max(f.MinTime, p.runsFrom), f.MaxTime) {
		s.Points, s.Columns = series.Points{}, nil
	} else if some, err := sc.load(slot, p.runsFrom).Fill(s, &f.Selector); !some || err != nil {
		return err
	}
	sc.lacking.stale = true
	if sc.plain++; len(s.Blobs) == 0 {
		sc.floats++
	}
	s.Siblings = g.strands == series.Scattered || g.strands == series.Keyed && (f.Sought != nil || sc.siblings.mayHave(g.ids[slot]))
	return sc.label(p, g, slot, numbers, visit)
}

// label visits sc.series, which has its points, as the series of a slot.
func (sc *scanner) label(p *Pinned, g *pinnedGroup, slot int, numbers []byte, visit series.Visit) error {
	s := &sc.series
	s.Name, s.Job, s.Key = g.family.name, g.service.job, 0
	if g.strands != series.Scattered {
		s.Key = series.StoredKeyOf(g.ids[slot])
	}
	p.filter.SetPairs(s, func(dst []series.Pair, needs func(series.Pair) bool) []series.Pair {
		return g.appendPairs(dst, numbers, &sc.needed, needs)
	})
	return visit(s)
}

// appendPairs appends those of a series' labels that are needed, or all if needs is nil.
func (g *pinnedGroup) appendPairs(dst []series.Pair, numbers []byte, known *series.Needed, needs func(series.Pair) bool) []series.Pair {
	if needs == nil {
		return g.pairs.appendPairs(dst, numbers)
	}
	known.Use(g.symbols, otherLabels+1)
	for n := 0; len(numbers) > 0; {
		n, numbers = nextNumber(numbers)
		switch label := int(g.pairs.labels[n]); {
		case label == otherLabels:
			dst = append(dst, g.pairs.pair(n))
		case known.May(label):
			dst = known.Append(dst, label, g.pairs.pair(n), needs)
		}
	}
	return dst
}

// eachSlot calls take with each matching series of a group, once sc is ready to read it.
func (sc *scanner) eachSlot(ctx context.Context, p *Pinned, g *pinnedGroup, take func(slot int, numbers []byte) error) error {
	var piled int64
	defer func() {
		if piled > 0 {
			_ = p.charge(-piled) // giving back cannot fail
		}
	}()
	labels, ready := g.labels, false
	for slot, id := range g.ids {
		var numbers []byte
		numbers, labels = nextBytes(labels)
		if !p.wants(g, id) || g.needles != nil && !g.needles.mayBeIn(numbers) {
			continue
		}
		if matches, err := sc.matches(ctx, p.filter, g, numbers); err != nil {
			return err
		} else if !matches {
			continue
		}
		if !ready {
			cuts, bytes := planPiles(g.records)
			if memory := int64(bytes); memory > 0 {
				if err := p.charge(memory); err != nil {
					return err
				}
				piled = memory
			}
			sc.reset(g.runs, g.records, p.filter.MinTime, p.filter.MaxTime)
			sc.cuts = cuts
			ready = true
		}
		if err := take(slot, numbers); err != nil {
			return err
		}
	}
	return nil
}

// matches tests a series' pairs, running the matchers once for each distinct pair.
func (sc *scanner) matches(ctx context.Context, f *series.Filter, g *pinnedGroup, numbers []byte) (bool, error) {
	if !f.JudgesPairs() {
		return true, nil
	}
	if sc.judged != g.symbols {
		for _, n := range sc.given {
			sc.verdicts[n] = 0
		}
		sc.judged, sc.given = g.symbols, sc.given[:0]
	}
	if more := len(g.pairs.ends) - len(sc.verdicts); more > 0 {
		sc.verdicts = append(sc.verdicts, make([]series.Verdict, more)...)
	}
	satisfied := 0
	for n := 0; len(numbers) > 0; {
		n, numbers = nextNumber(numbers)
		if sc.verdicts[n] == 0 {
			verdict, err := f.Judge(ctx, g.pairs.pair(n))
			if err != nil {
				return false, err
			}
			sc.verdicts[n] = verdict
			sc.given = append(sc.given, int32(n))
		}
		switch sc.verdicts[n] {
		case series.Refuses:
			return false, nil
		case series.Satisfies:
			satisfied++
		}
	}
	return satisfied == f.Required(), nil
}
