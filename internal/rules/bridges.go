package rules

import (
	"fmt"
	"slices"
	"time"
)

// A rule may move to a group that has reached later rows than its own, as one with a shorter query_offset has. Neither can
// evaluate the rows between: one has passed them, and the other's rules must still wait for them. So the rule goes by way of
// a bridge, a group that has it for just those rows, all due at the edit, and is then deleted. Every node derives the same bridges from the texts.

// bridged returns moves, the latest first, with two in place of each that would skip rows, and their bridges.
func bridged(moves [][2]placement) (legs [][2]placement, bridges []*Group) {
	byKey := map[groupKey]*Group{}
	for _, m := range moves {
		from, to := m[0], m[1]
		bridge := newBridge(from, to)
		if bridge == nil {
			legs = append(legs, m)
			continue
		}
		if byKey[bridge.key] == nil {
			byKey[bridge.key] = bridge
			bridges = append(bridges, bridge)
		}
		via := byKey[bridge.key].carry(from.rule)
		from.arrived = via.text.began()
		from.group.heirs = append(from.group.heirs, to)
		legs = append(legs, [2]placement{via, to}, [2]placement{from, via})
	}
	return legs, bridges
}

// newBridge returns the bridge for a move, as yet without rules, or nil if it skips no evaluation.
func newBridge(from, to placement) *Group {
	edit, reached := from.text.until, from.lastRow()
	loaded, resumes := to.beginning(edit)
	if from.rule.Expr == to.rule.Expr && to.tookPlaceAt(edit) {
		loaded, resumes = edit, to.firstRow(edit)
	}
	isOther := from.rule.Expr != to.rule.Expr && from.rule.identity() != to.rule.identity() // and may still need its offset
	if from.arrived != edit || resumes <= reached || isOther {
		return nil
	}
	file := fmt.Sprintf("\x00%x %x %d %d", from.group.key, to.group.key, edit, loaded)     // no file has such a name
	if n := from.group.newcomers[from.rule.key]; n.loaded <= edit && reached < n.reached { // it is behind the other rules
		file += fmt.Sprint(" ", reached)
	}
	start := namedGroup(from.group.Tenant, file, from.group.Name)
	start.Interval, start.Limit, start.aligned, start.stretches = from.text.Interval, from.text.Limit, from.text.aligned, from.text.stretches
	start.created, start.until = edit-1, edit-1
	start.QueryOffset = time.Duration(start.until-reached) * time.Millisecond

	rows := start.skippedBy(time.Duration(edit-resumes) * time.Millisecond)
	rows.until = edit
	rows.byKey = map[string]*Rule{}

	bridge := rows.remains(edit)
	bridge.File = from.group.File
	bridge.past = []*Group{start, rows}
	if bridge.next(0) > resumes && to.text.tickBy(resumes) <= reached && !to.mayNeverAlert(edit, resumes) {
		return nil
	}
	return bridge
}

// tookPlaceAt reports whether an edit has given the rule the key of a namesake with another expression.
func (w placement) tookPlaceAt(edit int64) bool {
	texts := w.group.textsSince(0)
	i := slices.Index(texts, w.text)
	if i < 1 || w.text.began() != edit {
		return false
	}
	before := texts[i-1].rule(w.rule.key)
	return before != nil && before.Expr != w.rule.Expr
}

// carry adds a copy of a rule to a bridge.
func (g *Group) carry(r *Rule) placement {
	rows, own := g.past[1], *r
	own.place = len(rows.Rules)
	rows.Rules = append(rows.Rules, &own)
	rows.byKey[own.key] = &own
	return placement{group: g, text: rows, rule: &own, arrived: rows.until}
}

// beginning returns when the heir of some edit was loaded into its group, and the row time that this had reached.
// Both are 0 if that text is not kept.
func (w placement) beginning(edit int64) (loaded, row int64) {
	texts := w.group.textsSince(0)
	i := slices.Index(texts, w.text)
	for i > 0 && texts[i-1].rule(w.rule.key) != nil {
		i--
	}
	if i == 0 && texts[0].edited != 0 && texts[0].edited < edit {
		return 0, 0
	}
	loaded = texts[i].began()
	if !texts[i].skipped { // a bridge goes on from its start
		row = loaded - texts[i].offset()
	}
	for _, text := range texts[:i] {
		row = max(row, text.lastRow())
	}
	return loaded, row
}
