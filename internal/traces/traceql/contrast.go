package traceql

import (
	"cmp"
	"math"
	"slices"
)

// contrast is the function compare. Its groups are by an attribute's name, a side, and a value.
type contrast struct {
	pairs int // the place of that field
	most  uint64
	// Only a span that starts between these, both included, can be in the selection.
	start, end uint64
}

// contrast reads the arguments of compare.
func (p *parser) contrast(m *Metric) {
	selector, ok := p.selector().(filter)
	if !ok {
		p.fail("compare needs one condition in braces")
	}
	m.of = selector.test
	for _, in := range []Intrinsic{Name, SpanKind, SpanStatus} {
		f := Field{Intrinsic: in}
		m.by = append(m.by, grouping{p.refer(f), f.String()})
	}
	c := &contrast{pairs: p.refer(Field{Intrinsic: Pairs}).place, most: 10, end: math.MaxUint64}
	if p.accept(",") != "" {
		c.most = p.positive()
	}
	if p.accept(",") != "" {
		c.start = p.positive()
		p.expect(",")
		c.end = p.positive()
	}
	p.expect(")")
	m.contrast = c
}

// Side says whether a span is among those that compare has chosen.
type Side uint8

// The sides, and how many there are.
const (
	baseline Side = iota
	selected
	Sides
)

// Value returns the side as a group has it, between an attribute's name and its value.
func (s Side) Value() Value {
	return StringOf([...]string{baseline: "baseline", selected: "selection"}[s])
}

// SideOf is told whether a span meets the condition of compare, which is the Measured term.
func (m *Metric) SideOf(passes bool, start uint64) Side {
	if passes && m.contrast.start <= start && start <= m.contrast.end {
		return selected
	}
	return baseline
}

func (t *Table) addToContrast(start uint64, s *Sample) (err error) {
	side := t.metric.SideOf(s.value.isTrue(), start).Value()
	one := Cell{Point: t.grid.pointOf(start), Count: 1}
	for i := 0; i < len(s.group) && err == nil; i++ {
		err = t.merge([]Value{StringOf(t.metric.by[i].label), side, s.group[i]}, one)
	}
	for pairs := s.pairs; len(pairs) > 1 && err == nil; pairs = pairs[2:] {
		err = t.merge([]Value{pairs[0], side, pairs[1]}, one)
	}
	return err
}

// commonest takes sorted groups, and keeps the largest of each attribute and side. An attribute that loses some gets a group with no side.
// Each side of an attribute also gets a group with no value, which is the total of all its values.
func (c *contrast) commonest(groups []*Group) (kept []*Group) {
	by := func(i int) func(a, b *Group) int { return func(a, b *Group) int { return Order(a.By[i], b.By[i]) } }
	for attribute := range runs(groups, by(0)) {
		losesSome := false
		for side := range runs(attribute, by(1)) {
			slices.SortFunc(side, func(a, b *Group) int {
				return cmp.Or(cmp.Compare(countOf(b.Cells), countOf(a.Cells)), Order(a.By[2], b.By[2]))
			})
			kept = append(kept, side[:min(uint64(len(side)), c.most)]...)
			kept = append(kept, totalOf(side))
			losesSome = losesSome || uint64(len(side)) > c.most
		}
		if losesSome {
			kept = append(kept, &Group{By: []Value{attribute[0].By[0], {}, {}}})
		}
	}
	return kept
}

// totalOf adds up the groups of one attribute and side.
func totalOf(side []*Group) *Group {
	counts := map[int]float64{}
	for _, g := range side {
		for _, cell := range g.Cells {
			counts[cell.Point] += cell.Count
		}
	}
	total := &Group{By: []Value{side[0].By[0], StringOf(side[0].By[1].Text + "_total"), {}}}
	for point, count := range counts {
		total.Cells = append(total.Cells, Cell{Point: point, Count: count})
	}
	slices.SortFunc(total.Cells, compareCells)
	return total
}

func contrastLabels(g *Group) []Label {
	side := Label{"__meta_type", g.By[1]}
	if side.Value.Type == Nil {
		side = Label{"__meta_error", StringOf("__too_many_values__")}
	}
	return []Label{side, {g.By[0].Text, g.By[2]}}
}
