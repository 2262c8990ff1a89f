package rules

import (
	"cmp"
	"slices"
)

// A rule that moves to another group, or whose group is renamed, goes on from its old record. Where it was it ends neither
// its series nor its alerts, and leaves them in the record. Where it is now, it reads them there, and ends those that do not
// come again. The texts alone say what has moved where.
const (
	// A rule takes over the series of at most maxMoves others, and is one of at most maxHeirs that are considered for each.
	maxMoves = 16
	maxHeirs = 256
)

// placement is a rule in one of its group's texts.
type placement struct {
	group, text *Group
	rule        *Rule
	arrived     int64 // when its heir was there to take it over, if it has left the group
}

// likeness is what a rule has in common with one that takes its series over: its name and labels, and
// either its expression or the edit that took one away and brought the other. With neither, it came in any edit.
type likeness struct {
	identity, expr string
	edit           int64
}

// precedent says that when a rule came to a group, another group had written its series up to some row time.
type precedent struct{ arrived, row int64 }

// linkMoves tells groups which of their rules have moved away, and which have come from where. It returns the bridges that they need.
func linkMoves(groups []*Group) (bridges []*Group) {
	pairs := findHeirs(groups)
	for _, pair := range pairs {
		if to := pair[1]; pair[0].arrived == to.group.newcomers[to.rule.key].loaded { // it goes on from where it was
			delete(to.group.newcomers, to.rule.key)
		}
	}
	pairs = append(pairs, findRenamed(groups, pairs)...)
	slices.SortStableFunc(pairs, func(a, b [2]placement) int { return cmp.Compare(b[0].text.until, a[0].text.until) })
	pairs, bridges = bridged(pairs)
	isRenamed := func(pair [2]placement) bool { return pair[0].rule.identity() != pair[1].rule.identity() }
	for _, pair := range pairs {
		if pair[0].arrived <= pair[0].text.until {
			pair[0].addSeamFor(pair[1])
		}
		if isRenamed(pair) {
			noteRenamed(pair[0], pair[1])
		} else if pair[0].handsOver() {
			noteMove(pair[0], pair[1])
		}
	}
	pairs = slices.DeleteFunc(pairs, isRenamed)
	noteCopies(groups)
	for _, pair := range slices.Backward(pairs) {
		notePrecedent(pair[0], pair[1])
	}
	linkNamesakes(groups, pairs)
	addSeamsForReplacements(groups)
	return bridges
}

// handsOver reports whether a rule's heir came so soon that every node has heard of it before the rule would end.
func (w placement) handsOver() bool {
	_, due := w.end()
	return w.arrived <= w.text.until || w.arrived < due-followWithin.Milliseconds()
}

// end returns the row time at which a rule that has left its group ends if it has no heir, and when that is due.
func (w placement) end() (row, due int64) {
	row = w.group.next(w.lastRow())
	due = w.group.timeOf(row)
	if reached, removed := w.group.pausedEnd(w.rule.key, row); reached != 0 {
		row, due = reached+1, removed
	}
	return max(row, w.group.writtenElsewhere(w.rule.key, w.text)+1), due
}

func notePrecedent(from, to placement) {
	row, _ := from.end()
	if from.handsOver() {
		row = max(from.lastRow(), from.group.writtenElsewhere(from.rule.key, from.text))
	} else {
		to.arrived = from.arrived
		from.group.successors = append(from.group.successors, to)
		to.group.predecessors = append(to.group.predecessors, from)
	}
	to.beginAfter(precedent{from.arrived, row})
}

func (w placement) beginAfter(before precedent) {
	if w.group.precedents == nil {
		w.group.precedents = map[string][]precedent{}
	}
	w.group.precedents[w.rule.key] = append(w.group.precedents[w.rule.key], before)
}

// noteCopies has the copy of an alerting rule, which is the first step of a move, page for no rows that the original has passed.
func noteCopies(groups []*Group) {
	alike := map[likeness][]placement{}
	for _, g := range groups {
		for _, text := range g.textsSince(0) {
			for _, r := range text.Rules {
				if like := (likeness{identity: r.key, expr: r.Expr}); r.Alerting && len(alike[like]) < maxHeirs {
					alike[like] = append(alike[like], placement{group: g, text: text, rule: r})
				}
			}
		}
	}
	for _, all := range alike {
		for _, to := range all {
			loaded, resumes := to.beginning(to.text.began())
			for _, from := range all {
				if from.group != to.group && from.text.began() < loaded && from.follows(loaded) &&
					loaded == to.text.began() && to.isNew() && from.group.dueBy(loaded) > resumes {
					to.beginAfter(precedent{loaded, from.group.dueBy(loaded)})
				}
			}
		}
	}
}

// isNew reports whether the rule is known to have come with its text.
func (w placement) isNew() bool { return w.text != w.group.oldest() || w.text.edited == 0 }

// writtenElsewhere returns the row time up to which other groups had written a rule's series when some text began, or 0.
// This one writes nothing of them up to then, so that a series' time only moves forward, wherever its rule goes.
func (g *Group) writtenElsewhere(key string, text *Group) (row int64) {
	for _, before := range g.precedents[key] {
		if before.arrived <= text.began() {
			row = max(row, before.row)
		}
	}
	return row
}

// findHeirs pairs each rule that has left a group with the one that writes its series next. The latest come first.
func findHeirs(groups []*Group) (pairs [][2]placement) {
	gone := changes(groups, func(_, next *Rule) bool { return next == nil })
	heirs := possibleHeirs(groups, gone)
	moves := map[trackID]int{} // to each heir
	slowest := slowestNamesakes(groups)
	for _, from := range gone {
		edit, identity := from.text.until, from.rule.identity()
		alike := slices.Concat(heirs[likeness{identity: identity, expr: from.rule.Expr}], heirs[likeness{identity: identity, edit: edit}])
		alike = slices.DeleteFunc(alike, func(to placement) bool { return !to.follows(edit) })
		later := slices.DeleteFunc(slices.Clone(heirs[likeness{identity: identity}]), func(to placement) bool { return to.text.began() <= edit })
		if len(later) > 0 {
			alike = append(alike, slices.MinFunc(later, func(a, b placement) int { return cmp.Compare(a.text.began(), b.text.began()) }))
		}
		i := slices.IndexFunc(alike, func(to placement) bool {
			return to.group != from.group && moves[trackID{to.group.key, to.rule.key}] < maxMoves && !from.wouldHideRows(to, slowest)
		})
		if i < 0 {
			continue
		}
		to := alike[i]
		from.arrived = max(edit, to.text.began())
		if from.handsOver() {
			moves[trackID{to.group.key, to.rule.key}]++
		}
		pairs = append(pairs, [2]placement{from, to})
	}
	return pairs
}

// slowestNamesakes returns, for the namesakes that an edit has removed or rewritten, the row time that all of them had reached.
func slowestNamesakes(groups []*Group) map[likeness]int64 {
	reached := map[likeness]int64{}
	for _, w := range changes(groups, isCeded) {
		like := likeness{identity: w.rule.identity(), edit: w.text.until}
		reached[like] = earlier(reached[like], w.lastRow())
	}
	return reached
}

// wouldHideRows reports whether a rule with another expression may be a part of a namesake that had reached only some
// earlier row time. As w's heir it would leave out all rows that w had passed, and nobody would evaluate them for that namesake.
func (w placement) wouldHideRows(to placement, slowest map[likeness]int64) bool {
	reached, divided := slowest[likeness{identity: to.rule.identity(), edit: to.text.began()}]
	if !divided || !w.rule.Alerting || w.rule.Expr == to.rule.Expr {
		return false
	}
	_, resumes := to.beginning(to.text.began())
	return max(reached, resumes) < w.lastRow()
}

func noteMove(from, to placement) {
	if from.group.movedOut == nil {
		from.group.movedOut = map[*Rule]bool{}
	}
	if to.group.movedIn == nil {
		to.group.movedIn = map[string][]placement{}
	}
	from.group.movedOut[from.rule] = true
	from.group.heirs = append(from.group.heirs, to)
	to.group.movedIn[to.rule.key] = append(to.group.movedIn[to.rule.key], from)
}

// changes returns the rules that an edit has changed in some way. next is nil if it took the rule from its group. The latest come first.
func changes(groups []*Group, isChanged func(r, next *Rule) bool) (gone []placement) {
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts[:len(texts)-1] {
			for _, r := range text.Rules {
				if isChanged(r, texts[i+1].rule(r.key)) {
					gone = append(gone, placement{group: g, text: text, rule: r})
				}
			}
		}
	}
	slices.SortStableFunc(gone, func(a, b placement) int { return cmp.Compare(b.text.until, a.text.until) })
	return gone
}

// possibleHeirs returns the rules that have the name of one that is gone.
func possibleHeirs(groups []*Group, gone []placement) map[likeness][]placement {
	names := map[string]bool{}
	for _, from := range gone {
		names[from.rule.Name] = true
	}
	heirs := map[likeness][]placement{}
	add := func(like likeness, to placement) {
		if len(heirs[like]) < maxHeirs {
			heirs[like] = append(heirs[like], to)
		}
	}
	for _, g := range groups {
		texts := g.textsSince(0)
		for i, text := range texts {
			for _, r := range text.Rules {
				if !names[r.Name] {
					continue
				}
				to := placement{group: g, text: text, rule: r}
				add(likeness{identity: r.identity(), expr: r.Expr}, to)
				if i == 0 || texts[i-1].rule(r.key) == nil {
					add(likeness{identity: r.identity(), edit: text.began()}, to)
					add(likeness{identity: r.identity()}, to)
				}
			}
		}
	}
	return heirs
}

// firstRow returns the row time that the group had reached just after an edit, at which the text was in force. A later lowering of the offset does not count.
func (w placement) firstRow(edit int64) int64 {
	row := edit - w.text.offset()
	for _, text := range w.group.past {
		if text.until <= edit {
			row = max(row, text.lastRow())
		}
	}
	return row
}

// lastRow returns the row time that the rule had reached when it left. If the group was paused then, that may be from an earlier text.
func (w placement) lastRow() (last int64) {
	for i, text := range w.group.past {
		if n, isNew := w.group.newcomers[w.rule.key]; isNew && i == n.place {
			last = n.from
		}
		last = max(last, text.lastRow())
		if text == w.text {
			break
		}
	}
	return last
}
