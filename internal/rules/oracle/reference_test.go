package oracle

import (
	"slices"
	"time"
)

// The reference evaluates each rule on the complete rows, for every second, and knows only what docs/rules.md says.
// That leaves open at which second of its interval a rule is evaluated. So an episode has two lengths.

// episode is in the times of the rows. An alert must fire for all of sure, which may be empty, and only within possible.
type episode struct {
	sure, possible span
	terms
}

// terms bound the settings of the rules that give an alert during some time.
type terms struct {
	interval         time.Duration // the longest
	soonest, slowest time.Duration // of the offsets
	// twins counts the texts in which two rules give it. Each of those has its own episodes.
	twins int
}

// tenure is an unbroken time in which some rule gives an alert.
type tenure struct {
	rule rule
	// loaded is by the clock. The rows of sure are evaluated, and none outside possible.
	loaded, sure, possible span
	texts                  []text
}

// text is the groups that give an alert between two edits.
type text struct {
	span
	groups []group
}

// holds reports whether a reading is above zero for an oven.
func holds(rows []row, how reading, at time.Duration) bool {
	last := row{at: -forever}
	for _, r := range rows {
		if r.at <= at && r.at > last.at && (r.kind == line) == (how == someLines) {
			last = r
		}
	}
	switch how {
	case someLines:
		return last.at > at-window
	case silence:
		return last.at <= at-window
	}
	return last.kind == hot && last.at > at-5*time.Minute
}

// causeOf returns the only time for which a reading holds for an oven, and when the last of its rows comes that is late.
func (w world) causeOf(how reading, oven string) (cause span, comes time.Duration) {
	rows := slices.DeleteFunc(slices.Clone(w.rows), func(r row) bool { return r.oven != oven })
	for at := time.Duration(0); at < 3*playTime; at += second {
		if holds(rows, how, at) {
			if cause.until == 0 {
				cause.from = at
			}
			cause.until = at + second
		}
	}
	for _, r := range rows {
		if r.late > 0 {
			comes = max(comes, r.at+r.late)
		}
	}
	return cause, comes
}

// tenures returns those of the rules that pass a test.
func (w world) tenures(gives func(rule) bool) (all []tenure) {
	edits := slices.Concat([]edit{{file: w.file}}, w.edits, []edit{{at: w.lasts}})
	reached := map[string]time.Duration{} // by group
	for i, e := range edits[:len(edits)-1] {
		now := text{span: span{e.at, edits[i+1].at}}
		for _, g := range e.file {
			for _, r := range g.rules {
				if !gives(r) {
					continue
				}
				if len(all) == 0 || all[len(all)-1].loaded.until < e.at {
					begins := max(e.at-g.offset, reached[g.name])
					all = append(all, tenure{rule: r, loaded: now.span, sure: span{begins, begins}, possible: span{forever, 0}})
				}
				t := &all[len(all)-1]
				t.loaded.until, t.sure.until = now.until, max(t.sure.until, now.until-g.offset)
				t.possible = span{min(t.possible.from, e.at-g.offset), now.until}
				now.groups = append(now.groups, g)
			}
		}
		if len(now.groups) > 0 {
			all[len(all)-1].texts = append(all[len(all)-1].texts, now)
		}
		for _, g := range e.file {
			reached[g.name] = max(reached[g.name], now.until-g.offset)
		}
	}
	return all
}

// termsFor returns those of the texts that may evaluate some rows.
func (t tenure) termsFor(rows span) terms {
	found := terms{interval: second, soonest: forever}
	for _, text := range t.texts {
		before := found.interval
		for _, g := range text.groups {
			if text.until > rows.from && text.from <= rows.until+max(g.offset+g.interval, found.slowest+before) {
				found.interval = max(found.interval, g.interval)
				found.soonest, found.slowest = min(found.soonest, g.offset), max(found.slowest, g.offset)
				found.twins += len(text.groups) - 1
			}
		}
	}
	return found
}

// episodeFor returns what becomes of a cause, and whether it can fire at all.
func (t tenure) episodeFor(cause span) (e episode, can bool) {
	sure, possible := cause, cause
	if t.rule.x.reading == someWarm {
		sure.from += recorder.interval
		possible.until += recorder.interval
	}
	possible = span{max(possible.from, t.possible.from) + t.rule.wait, min(possible.until, t.possible.until+second)}
	e.terms = t.termsFor(span{cause.from, possible.until + t.rule.keep})
	seen := max(sure.from, t.sure.from+second) + e.interval - second
	e.sure = span{seen, min(sure.until, t.sure.until)}
	if t.rule.wait > 0 {
		e.sure.from += t.rule.wait + e.interval
	}
	e.possible = span{possible.from, possible.until + e.interval}
	if t.rule.keep > 0 {
		e.possible.until += t.rule.keep + e.interval
	}
	return e, cause.length() > 0 && possible.length() > 0
}
