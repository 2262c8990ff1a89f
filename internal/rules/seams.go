package rules

import (
	"cmp"
	"slices"
)

// endWithin is how long a rule that has left its group waits for the group's next time, before it is ended or handed over.
// One that is loaded elsewhere within a poll has moved, as when a tool makes a request for each group.
const endWithin = followWithin + pollEvery

// seam is a row time that an edit adds to a group's own. Removed rules end at it, as at any other.
// Of the rest, only those are evaluated that replace them, or whose next evaluation would otherwise be over an interval after their last.
type seam struct {
	row  int64
	keys map[string]bool
}

// seamFrom returns the place of the first seam that is not before a row time, and whether it is at that time.
func (g *Group) seamFrom(row int64) (int, bool) {
	return slices.BinarySearchFunc(g.seams, row, func(s seam, row int64) int { return cmp.Compare(s.row, row) })
}

func (g *Group) addSeam(row int64, rules ...*Rule) {
	if g.nextTick(row-1) == row {
		return
	}
	i, there := g.seamFrom(row)
	if !there {
		g.seams = slices.Insert(g.seams, i, seam{row, map[string]bool{}})
	}
	for _, r := range rules {
		g.seams[i].keys[r.key] = true
	}
}

// sitsOut reports whether a row time is a seam that leaves a rule as it is.
func (g *Group) sitsOut(key string, row int64) bool {
	i, there := g.seamFrom(row)
	return there && !g.seams[i].keys[key] && g.textAt(row).rule(key) != nil
}

// tickBy returns the last of a text's row times up to some other, as if it had always been in force.
func (g *Group) tickBy(row int64) int64 {
	return g.tickAfter(row+g.offset(), g.Interval) - g.Interval.Milliseconds() - g.offset()
}

// addOwnSeams adds those that the group's own texts call for.
func (g *Group) addOwnSeams() {
	texts, reached := g.textsSince(0), int64(0)
	for i, text := range g.past {
		next := texts[i+1]
		reached = max(reached, text.lastRow())
		if last := g.textAt(reached); !last.deleted && !next.deleted && next.tickBy(reached) > last.tickBy(reached) {
			g.addSeam(reached, slices.DeleteFunc(slices.Clone(last.Rules), func(r *Rule) bool { return text.rule(r.key) == nil })...)
		}
		removed := slices.DeleteFunc(slices.Clone(text.Rules), func(r *Rule) bool { return next.rule(r.key) != nil })
		if row := reached + endWithin.Milliseconds(); g.textAt(row).Interval > endWithin && len(removed) > 0 {
			g.addSeam(row, g.textAt(row).replacing(removed, text)...)
		}
	}
}

// addSeamsForReplacements has a new recording rule evaluated when one of its name ends that the same edit took from another group.
func addSeamsForReplacements(groups []*Group) {
	ends := map[likeness]int64{}
	for _, from := range changes(groups, func(r, next *Rule) bool { return !r.Alerting && next == nil }) {
		if like := (likeness{identity: from.rule.Name, edit: from.text.until}); !from.group.movedOut[from.rule] {
			_, due := from.end()
			ends[like] = earlier(ends[like], due)
		}
	}
	for _, g := range groups {
		before := new(Group)
		for _, text := range g.textsSince(0) {
			var due int64
			var arrived []*Rule
			for _, r := range text.Rules {
				if end := ends[likeness{identity: r.Name, edit: text.began()}]; end != 0 && before.rule(r.key) == nil {
					due, arrived = earlier(due, end), append(arrived, r)
				}
			}
			if row := due - text.offset(); due != 0 && due < text.after(text.began()) && g.textAt(row) == text {
				g.addSeam(row, text.replacing(arrived, before)...)
			}
			before = text
		}
	}
}

// replacing returns the rules that have changed since an earlier text, and have the name or the expression of one that was removed from it.
// They begin when that ends, and so need the rules before them that they read.
func (g *Group) replacing(removed []*Rule, earlier *Group) (rules []*Rule) {
	names, exprs, read := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, r := range removed {
		names[r.Name], exprs[r.Expr] = true, true
	}
	for _, r := range slices.Backward(g.Rules) {
		old := earlier.rule(r.key)
		if (old == nil || old.Expr != r.Expr) && (names[r.Name] || exprs[r.Expr]) || read[""] || slices.ContainsFunc(r.writes(), func(name string) bool { return read[name] }) {
			rules = append(rules, r)
			for _, s := range r.Reads {
				name, _ := s.SpelledName() // with none, it may read any
				read[name] = true
			}
		}
	}
	return rules
}

// addSeamFor has a rule evaluated once more where it was, if the one that goes on for it would leave some rows between them.
func (w placement) addSeamFor(to placement) {
	reached := w.lastRow()
	_, resumes := to.beginning(w.text.until)
	if to.text.began() >= w.text.until {
		resumes = max(resumes, reached)
	}
	if to.text.tickBy(resumes) > w.group.textFor(w.rule.key, reached).tickBy(reached) || to.mayNeverAlert(w.text.until, resumes) {
		w.group.addSeam(reached, w.rule)
	}
}

// mayNeverAlert reports whether an alerting heir must wait after an edit, before it gets past some row time. Another edit may
// take its text away by then, when it is too late for a seam. So its first window cannot be counted on for earlier rows.
func (w placement) mayNeverAlert(edit, row int64) bool {
	return w.rule.Alerting && edit-w.text.offset() < row
}

// addSeamIfUnevaluated has a rule evaluated as it leaves its group, if that is before its first time. Followers find
// the rows that it has taken over from a namesake only by way of an evaluation.
func (w placement) addSeamIfUnevaluated() {
	texts := w.group.textsSince(0)
	begins := w.firstRow(w.text.began())
	first := w.group.nextOf(w.rule.key, begins)
	for i := slices.Index(texts, w.text); i+1 < len(texts); i++ {
		if texts[i+1].rule(w.rule.key) != nil {
			continue
		}
		if w.text = texts[i]; w.lastRow() < first && w.lastRow() > begins {
			w.group.addSeam(w.lastRow(), w.rule)
		}
		return
	}
}
