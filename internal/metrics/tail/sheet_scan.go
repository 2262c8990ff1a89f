package tail

import (
	"context"
	"slices"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
)

// sheetScanner is the scratch memory of a scanner for sheets.
type sheetScanner struct {
	matched, grouped chosenLabels
	passes           []bool // by class
	sorter           strandSorter
	rows             series.Rows
	classes          labeled
	single           []int // slots
	unpacked         []series.Float
}

func (s *sheetScanner) forgetSheets() {
	s.matched, s.grouped, s.classes = chosenLabels{}, chosenLabels{}, labeled{}
	s.rows = series.Rows{List: s.rows.List}
}

func (p *Pinned) viewOf(g *pinnedGroup) *sheetView {
	if g.view == 0 {
		return nil
	}
	return &p.views[g.view-1]
}

// chooseRows empties, in the views of one family's groups, the rows that the scan has no use for.
func (sc *scanner) chooseRows(ctx context.Context, p *Pinned, family []pinnedGroup) error {
	for i := range family {
		if g := &family[i]; g.view != 0 {
			if err := sc.chooseRowsOf(ctx, p, g); err != nil {
				return err
			}
		}
	}
	if family[0].strands == series.Keyed {
		sc.sorter.sort(p, family)
	}
	return nil
}

func (sc *scanner) chooseRowsOf(ctx context.Context, p *Pinned, g *pinnedGroup) error {
	f, rows := p.filter, p.viewOf(g).rows
	if !p.keys.Covers(g.service.keys) || f.Among != nil {
		for slot, id := range g.ids {
			if !p.wants(g, id) {
				rows[slot] = sheetRow{}
			}
		}
	}
	if !f.JudgesPairs() {
		return nil
	}
	classes := g.sheet.classesBy(sc.matched.in(g, f.Concerns), g)
	sc.passes = slices.Grow(sc.passes[:0], len(classes.ends))[:len(classes.ends)]
	known := int(slices.Max(classes.of[:len(rows)])) + 1 // later classes may have pairs that g lacks
	for class := range known {
		numbers := classes.numbersOf(class)
		if sc.passes[class] = g.needles.mayBeIn(numbers); sc.passes[class] {
			var err error
			if sc.passes[class], err = sc.matches(ctx, f, g, numbers); err != nil {
				return err
			}
		}
	}
	for slot := range rows {
		if !sc.passes[classes.of[slot]] {
			rows[slot] = sheetRow{}
		}
	}
	return sched.Yield(ctx)
}

// eachRow visits the chosen rows of a view but for the lacking ones, and returns how many they were.
func (sc *scanner) eachRow(p *Pinned, g *pinnedGroup, visit series.Visit) (count int, err error) {
	v := p.viewOf(g)
	sourced := sc.listRows(p, g)
	if len(sc.rows.List) > 0 {
		sc.rows.Base, sc.rows.Times, sc.rows.Values, sc.rows.Classes = v.from, v.times, v.values, &sc.classes
		sc.series = series.Series{Name: g.family.name, Job: g.service.job, Pairs: sc.series.Pairs[:0], Rows: &sc.rows, AsStored: !sourced}
		err = visit(&sc.series)
		sc.series.Rows, sc.series.AsStored = nil, false
	}
	count = len(sc.rows.List)
	labels := labelCursor{rest: g.labels}
	for i := 0; i < len(sc.single) && err == nil; i++ {
		slot := sc.single[i]
		if sc.unpacked = v.appendFloats(sc.unpacked[:0], slot, &p.filter.Selector); len(sc.unpacked) > 0 {
			sc.series.Points, sc.series.Columns = series.Points{Floats: sc.unpacked}, nil
			sc.series.Siblings = v.rows[slot].odd&strandedRow != 0
			err = sc.label(p, g, slot, labels.of(slot), visit)
			count++
		}
	}
	p.sheets.together.Add(int64(len(sc.rows.List)))
	p.sheets.singly.Add(int64(count - len(sc.rows.List)))
	return count, err
}

// listRows divides the chosen rows into those that the query takes at once, and single ones. It reports whether one of the first has a source.
func (sc *scanner) listRows(p *Pinned, g *pinnedGroup) (sourced bool) {
	v, f := p.viewOf(g), p.filter
	list, single := sc.rows.List[:0], sc.single[:0]
	together := f.TakesRows()
	if together {
		sc.classes = labeled{g.sheet.classesBy(sc.grouped.in(g, f.Needs), g), &g.pairs}
	}
	wanted := sources.OrdinaryTraits(g.family.name, &f.Selector)
	for slot, row := range v.rows {
		switch {
		case row.count == 0:
		case together && row.has(wanted):
			list = append(list, series.Row{First: row.first, End: row.end(), Class: int32(sc.classes.of[slot]), Ended: row.traits&series.Ended != 0})
			sourced = sourced || g.strands == series.Keyed && v.strands[slot].labels != 0
		default:
			single = append(single, slot)
		}
	}
	sc.rows.List, sc.rows.Traits, sc.single = list, wanted, single
	return sourced
}
