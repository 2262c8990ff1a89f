package oracle

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// These are the waits that docs/rules.md allows.
const (
	followsEdit   = 10 * second
	waitsForLines = 15 * second
	endsRemoved   = 15 * second
	sendersRetry  = 50 * second
	repeatsEvery  = 90 * second // before an end that is held
)

func TestPagesAgreeWithTheReference(t *testing.T) {
	for seed := *from; seed < *from+*seeds; seed++ {
		playBakery(t, seed)
	}
}

func TestBakeriesThatOnceDisagreedAgree(t *testing.T) {
	for fault, all := range map[string][]uint64{
		"a namesake that was behind ended what it had taken":   {43, 65, 133},
		"a namesake that was ahead skipped rows":               {79, 88},
		"two rules answered a division with different rows":    {625, 1113},
		"a late alert stayed with the rule that had ceded it":  {38, 155},
		"a late cause lost its beginning in a move":            {63, 1087, 1581},
		"both parts of a split replayed its earlier labels":    {2698},
		"an earlier division took what a move had brought":     {2521},
		"a relabelled move skipped rows":                       {46, 390},
		"a copy with a longer offset paged again":              {204},
		"an heir that took over early replayed nothing before": {541, 721},
		"an heir that waits for lines took over too early":     {1560, 1753},
		"keep_firing_for outlasted a deletion's gap":           {156},
		"an edit had a rule evaluated after it had left":       {1565},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for _, seed := range all {
				playBakery(t, seed)
			}
		})
	}
}

func playBakery(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		demandOf(t, drawBakery(seed), judgeByReference, []part{withoutEdit, withoutRule, withoutDeletion})
	})
}

func withoutDeletion(w world, i int) (_ world, there bool) {
	w.deletions, there = without(w.deletions, i)
	return w, there
}

// judgeByReference plays a bakery, and holds its pages against the reference's episodes.
func judgeByReference(t *testing.T, w world) *run {
	r := play(t, w)
	if _, source := w.file.find("warm"); source == nil { // it has been shrunk too far
		return r
	}
	if slices.ContainsFunc(w.edits, func(e edit) bool { return e.what == "move in two steps" }) { // meanwhile, two rules write one series
		r.findings = slices.DeleteFunc(r.findings, func(f finding) bool { return strings.Contains(f.text, "committed over") })
	}
	r.checkAlone()
	judged := map[string]bool{}
	for _, g := range slices.Concat(w.files()...) {
		for _, own := range g.rules {
			for _, oven := range strings.Split(own.x.rule, "") {
				if name := nameOf("", "alertname="+own.name, "oven="+oven, "tag="+own.tag); !judged[name] {
					judged[name] = true
					gives := func(o rule) bool { return o.name == own.name && strings.Contains(o.x.rule, oven) }
					r.judgeAlert(name, oven, w.tenures(func(o rule) bool { return gives(o) && o.tag == own.tag }))
					r.judgeRelabelled(oven, w.tenures(gives))
				}
			}
		}
	}
	for name, a := range r.alerts {
		if !judged[name] {
			r.find("a page of no rule", "%s has %v", name, a.pages)
		}
	}
	return r
}

// judgeRelabelled demands that no cause falls between a rule's old labels and its new ones.
func (r *run) judgeRelabelled(oven string, tenures []tenure) {
	own := tenures[0].rule
	for _, a := range r.alerts {
		if own.wait > 0 || a.rule == own.name && a.oven == oven && len(a.pages) > 0 {
			return
		}
	}
	cause, comes := r.world.causeOf(own.x.reading, oven)
	for _, t := range tenures {
		if e, _ := t.episodeFor(cause); own.wait == 0 && r.world.isOwed(e, own, oven, comes) {
			r.find("a cause pages under no labels", "%s of oven %s: %v", own.name, oven, e.sure)
		}
	}
}

// isOwed reports whether an episode must page. Late rows fire no rule that has been deleted,
// nor one whose alert may be due to a deletion, unless the rule has been replayed between that and the first late row.
func (w world) isOwed(e episode, own rule, oven string, comes time.Duration) bool {
	stays := slices.ContainsFunc(w.fileAt(w.lasts), func(g group) bool {
		return slices.ContainsFunc(g.rules, func(o rule) bool { return o.name == own.name && strings.Contains(o.x.rule, oven) })
	})
	masked := own.x.reading == someMeans && slices.ContainsFunc(w.deletions, func(d deletion) bool {
		isEdited := len(w.edits) > 0
		replayed := w.doneBy(d.at + 2*e.interval + e.slowest)
		cameBefore := slices.ContainsFunc(w.rows, func(r row) bool { return r.late > 0 && r.at+r.late < replayed })
		return d.from < e.possible.until && (cameBefore || isEdited)
	})
	return e.sure.length() > 0 && (comes == 0 || stays && !masked)
}

func (r *run) judgeAlert(name, oven string, tenures []tenure) {
	w, pages := r.world, r.pagesOf(name)
	cause, comes := w.causeOf(tenures[0].rule.x.reading, oven)
	differ := func(kind string, about any) {
		r.find(kind, "%s: %v. Its cause is %v, complete at %v, and it has the pages %v", name, about, cause, comes, pages)
	}
	allowed, earliest, latest := 0, forever, time.Duration(0)
	for _, t := range tenures {
		e, can := t.episodeFor(cause)
		if !can && t.rule.x.reading == someHeat && t.rule.wait == 0 && len(w.faults) > 0 { // a plain threshold fires at once for the last sample that it has
			e, can = t.episodeFor(span{cause.from, max(cause.until, comes)})
			e.sure = span{}
		}
		if !can {
			continue
		}
		cuts := 0 // a late episode may lack the times that a deletion bears on
		if comes > 0 && t.rule.x.reading == someMeans {
			cuts = len(w.deletions)
		}
		allowed += 1 + e.twins + cuts
		earliest = min(earliest, e.possible.from)
		ends := min(e.possible.until+e.slowest, t.loaded.until+endsRemoved) + waitsForLines
		if comes > 0 || len(w.faults) > 0 || e.soonest != e.slowest || t.loaded.until < w.lasts { // it may be sent late, and then be held
			ends = w.doneBy(ends) + e.interval + min(w.doneBy(ends)+e.interval-e.possible.from, fullHold)
		}
		if len(t.texts) > 1 { // an edit may keep it from the replay that its end waits for
			ends += time.Minute
		}
		latest = max(latest, w.doneBy(ends))
		if !w.isOwed(e, t.rule, oven, comes) {
			continue
		}
		i := slices.IndexFunc(pages, func(p page) bool { return p.until > e.sure.from })
		need := min(e.sure.length(), fullHold) - waitsForLines
		if comes > 0 { // late rows that add only an interval change nothing
			need -= e.interval
		}
		switch {
		case i < 0:
			differ("a lost page", e.sure)
		case e.twins+cuts == 0 && longestPage(r.alerts[name], e.sure.from, w.lasts) < need:
			differ("a page is too short", e.sure)
		case comes == 0 && pages[i].from > w.doneBy(e.sure.from+e.slowest+waitsForLines):
			differ("a page is late", e.sure)
		}
	}
	unmarked := slices.DeleteFunc(slices.Clone(pages), func(p page) bool { return comes > 0 && strings.Contains(p.mark, "longer") })
	switch {
	case len(pages) == 0:
	case pages[0].from < earliest:
		differ("a false page", pages[0])
	case len(unmarked) > allowed || len(pages) > 2*allowed:
		differ("a second page", allowed)
	case slices.ContainsFunc(unmarked, func(p page) bool {
		return p.mark != "" && (len(w.deletions) == 0 || !strings.Contains(p.mark, "deleted"))
	}):
		differ("a page is marked without doubt", unmarked)
	case pages[len(pages)-1].until > latest && (comes == 0 || pages[len(pages)-1].until == forever && latest < 2*playTime+fullHold):
		differ("an end is late", latest)
	default:
		r.checkRepeats(name)
	}
}

// doneBy returns when what is due at some time must have been done, given the edits and the outage.
func (w world) doneBy(due time.Duration) time.Duration {
	for range 2 {
		for _, f := range w.faults {
			for _, e := range w.edits { // reads are refused until a node follows an edit, which makes the outage longer
				if f.until < e.at && e.at < f.until+sendersRetry {
					f.until = e.at + followsEdit
				}
			}
			if f.from <= due+followsEdit {
				due = max(due, f.until+sendersRetry+followsEdit)
			}
		}
		for _, e := range w.edits {
			if e.at <= due+slack {
				due = max(due, e.at+followsEdit+waitsForLines)
			}
		}
	}
	return due + followsEdit
}

func (r *run) checkRepeats(name string) {
	a := r.alerts[name]
	for _, p := range a.pages {
		last := p.from
		for _, at := range append(slices.Clip(a.repeats), r.world.lasts) {
			if at = min(at, p.until); at > r.world.doneBy(last+repeatsEvery) {
				r.find("an alert is not repeated", "%s is not sent between %v and %v", name, last, at)
			}
			last = max(last, at)
		}
	}
}
