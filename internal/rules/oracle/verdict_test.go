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
	followsEdit    = 10 * second
	waitsForLines  = 15 * second
	endsRemoved    = 15 * second
	sendersRetry   = 50 * second
	shortestOutage = 5 * time.Second
	repeatsEvery   = time.Minute
	// readsBack is how old a sample can be that bears on an alert, which may read it through a recorded series.
	readsBack    = 2*5*time.Minute + 15*second
	firstReplay  = 2 * time.Minute
	secondReplay = 17 * time.Minute
)

const stillOpen = "a page has not ended"

func TestPagesAgreeWithTheReference(t *testing.T) {
	for seed := *from; seed < *from+*seeds; seed++ {
		playBakery(t, seed)
	}
}

func TestBakeriesThatOnceDisagreedAgree(t *testing.T) {
	for fault, all := range map[string][]uint64{
		"a namesake that was behind ended what it had taken":    {43, 65, 133},
		"a namesake that was ahead skipped rows":                {79, 88},
		"two rules answered a division with different rows":     {625, 1113},
		"a late alert stayed with the rule that had ceded it":   {38, 155},
		"a late cause lost its beginning in a move":             {63, 1087, 1581},
		"both parts of a split replayed its earlier labels":     {2698},
		"an earlier division took what a move had brought":      {2521},
		"a relabelled move skipped rows":                        {46, 390},
		"a copy with a longer offset paged again":               {204},
		"a copy that became an heir replayed no ancestor":       {91000488},
		"an heir that took over early replayed nothing before":  {541, 721},
		"an heir that waits for lines took over too early":      {1560, 1753},
		"keep_firing_for outlasted a deletion's gap":            {156},
		"an edit had a rule evaluated after it had left":        {1565},
		"a split and a second edit came within one interval":    {585, 1015},
		"nodes that started together did not wait for senders":  {814},
		"two parts of a split paged for one late cause":         {3267},
		"a late timer did not follow its alert to a namesake":   {3499},
		"a twin's pending series was never ended":               {3023},
		"a slow heir widened a deletion's gap":                  {4281, 5467},
		"an earlier interval was taken for the present one":     {5058, 5083},
		"a namesake kept what an outage had hidden":             {5514},
		"a group that came back waited for senders again":       {5578},
		"a late page ended before its pending alert fired":      {5387},
		"a rule that came back took its old share again":        {6394},
		"a rule that came back was handed over again":           {6276},
		"a late alert between two namesakes' rows was not seen": {7443},
		"a slow heir replayed only after its second evaluation": {7442},
		"a namesake that moved on paged for its donor's rows":   {7213},
		"skipped rows were taken for an outage":                 {7199},
		"a late end cut the alert that had taken its place":     {7390, 7687},
		"a later offset had rows evaluated twice after a split": {7561},
		"an ancestor and its heir both sent one late alert":     {8426},
		"a donor's gap was never surveyed":                      {9406},
		"a namesake and its heir waited for each other":         {9479},
		"an end was lost over two moves and a bridge":           {10404},
		"a newcomer took its alerts over late":                  {10155},
		"a part of a split was taken for a removed namesake":    {11345},
		"a part of a split did not wait for its own group":      {11088, 20164},
		"a slow heir marked a series stale too early":           {21591},
		"a wait for senders made a relabelled page too short":   {11018},
		"a slow heir took only what its bridge had":             {21882},
		"a replay made an evaluation that was still owed":       {11698},
		"a deletion of other rows dropped a late alert":         {33249},
		"a late alert at the very time of a split was not seen": {581288},
		"a pending series outlasted its late firing":            {10618},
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
// If nothing is wrong but that one is still open at the end, and may be, it plays the bakery again until that is due. Then no page may be open.
func judgeByReference(t *testing.T, w world) *run {
	r := judgeOnce(t, w)
	if r.lastEndDue >= w.lasts && !slices.ContainsFunc(r.findings, func(f finding) bool { return f.kind != stillOpen }) {
		r = judgeOnce(t, w.lasting(r.lastEndDue+time.Minute))
	}
	return r
}

func judgeOnce(t *testing.T, w world) *run {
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
		if e, _ := t.episodeFor(cause); own.wait == 0 && r.world.isDue(e, own, oven, comes) && !r.wasBlind(own.name, e.sure) {
			r.find("a cause pages under no labels", "%s of oven %s: %v", own.name, oven, e.sure)
		}
	}
}

// isDue reports whether an episode must page. The manual makes one exception: late rows fire no rule that has been deleted.
func (w world) isDue(e episode, own rule, oven string, comes time.Duration) bool {
	stays := slices.ContainsFunc(w.fileAt(w.lasts), func(g group) bool {
		return slices.ContainsFunc(g.rules, func(o rule) bool { return o.name == own.name && strings.Contains(o.x.rule, oven) })
	})
	return e.sure.length() > 0 && (comes == 0 || stays)
}

// doubts returns the deletions that may have taken samples which an episode's evaluations read.
func (w world) doubts(e episode, own rule) []deletion {
	return slices.DeleteFunc(slices.Clone(w.deletions), func(d deletion) bool {
		return own.x.reading == someLines || d.from > e.possible.until || d.until+readsBack+own.keep+2*w.longestInterval() < e.possible.from-own.wait
	})
}

func (w world) longestInterval() (longest time.Duration) {
	for _, g := range slices.Concat(w.files()...) {
		longest = max(longest, g.interval)
	}
	return longest
}

// judgeSilence is for an alert that has no cause in the complete rows. It may page only for a hole that a deletion has left, and must say so.
func (r *run) judgeSilence(name string, tenures int) {
	pages := r.pagesOf(name)
	for i, p := range pages {
		holes := slices.DeleteFunc(slices.Clone(r.world.deletions), func(d deletion) bool { return d.oven != steady || d.at > p.from })
		switch {
		case len(holes) == 0 || !strings.Contains(p.mark, "deleted"):
			r.find("a false page", "%s has the pages %v", name, pages)
		case i >= 2*len(holes)*tenures:
			r.find("pages repeat", "%s has the pages %v", name, pages)
		case p.until == forever:
			r.find("a page for the past does not end", "%s has the pages %v", name, pages)
		}
	}
}

// foundBy returns when an evaluation or a replay must have found an alert at one of some row times, if its last rows come at some time.
func (w world) foundBy(rows span, comes time.Duration, e episode, own rule) time.Duration {
	if comes == 0 {
		return w.doneBy(rows.from + e.slowest + waitsForLines)
	}
	interval, offset := e.interval, e.slowest // it is replayed in the group that it has by then
	for _, g := range slices.Concat(w.files()...) {
		if slices.ContainsFunc(g.rules, func(r rule) bool { return r.name == own.name }) {
			interval, offset = max(interval, g.interval), max(offset, g.offset)
		}
	}
	due := rows.from + secondReplay + interval
	if recent := max(rows.from, w.doneBy(comes)-firstReplay+own.wait+window+e.interval); recent < rows.until {
		due = min(due, max(recent, comes)+max(time.Minute, interval))
	}
	return w.doneBy(due + offset + waitsForLines)
}

func (r *run) judgeAlert(name, oven string, tenures []tenure) {
	if tenures[0].rule.x.reading == silence {
		r.judgeSilence(name, len(tenures))
		return
	}
	w, pages := r.world, r.pagesOf(name)
	cause, comes := w.causeOf(tenures[0].rule.x.reading, oven)
	differ := func(kind string, about any) {
		r.find(kind, "%s: %v. Its cause is %v, complete at %v, and it has the pages %v", name, about, cause, comes, pages)
	}
	var allowed []time.Duration // the earliest beginning of each page
	var doubts []deletion
	var latest, longest time.Duration
	for _, t := range tenures {
		e, can := t.episodeFor(cause)
		if !can && t.rule.x.reading == someHeat && t.rule.wait == 0 && len(w.faults) > 0 { // a plain threshold fires at once for the last sample that it has
			e, can = t.episodeFor(span{cause.from, max(cause.until, comes)})
			e.sure = span{}
		}
		if !can {
			continue
		}
		doubts = append(doubts, w.doubts(e, t.rule)...)
		earliest := max(e.possible.from+e.soonest, t.loaded.from)
		if i := slices.IndexFunc(w.edits, func(edit edit) bool { return edit.at >= e.possible.from }); i >= 0 { // it may evaluate skipped rows at once
			earliest = max(min(earliest, w.edits[i].at), t.loaded.from)
		}
		longest = max(longest, e.possible.length()-e.interval)
		allowed = append(allowed, slices.Repeat([]time.Duration{earliest}, 1+e.twins)...)
		latest = max(latest, w.endsBy(e, t, comes))
		if !w.isDue(e, t.rule, oven, comes) || r.wasBlind(t.rule.name, e.sure) {
			continue
		}
		i := slices.IndexFunc(pages, func(p page) bool { return p.until > e.sure.from })
		need := min(e.sure.length(), fullHold) - slack
		if comes > 0 { // late rows that add only an interval change nothing
			need -= e.interval
		}
		switch {
		case i < 0:
			differ("a lost page", e.sure)
		case e.twins == 0 && longestPage(r.alerts[name], e.sure.from, w.lasts) < need:
			differ("a page is too short", e.sure)
		case pages[i].from > w.foundBy(e.sure, comes, e, t.rule):
			differ("a page is late", e.sure)
		}
	}
	// An alert that late rows make longer may page once more, unless it had outlasted every wait and its cause has not gone on.
	again := slices.IndexFunc(pages, func(p page) bool { return strings.Contains(p.mark, "longer") })
	firsts := slices.Clone(pages)
	if again > 0 && comes > 0 && pages[again].from >= comes && (pages[again-1].length() < min(longest, fullHold) || cause.until > pages[again-1].from+firstReplay) {
		firsts = slices.Delete(firsts, again, again+1)
	}
	for i, p := range firsts {
		isInDoubt := strings.Contains(p.mark, "deleted") && slices.ContainsFunc(doubts, func(d deletion) bool { return d.at < p.from })
		switch {
		case i > 0 && i >= len(allowed):
			differ("a second page", len(allowed))
		case len(allowed) == 0 || p.from < allowed[i]:
			differ("a false page", p)
		case p.mark != "" && !isInDoubt:
			differ("a page is marked without doubt", p)
		}
	}
	if len(pages) > 0 {
		if end := pages[len(pages)-1].until; end == forever && latest >= w.lasts {
			differ(stillOpen, latest)
			r.lastEndDue = max(r.lastEndDue, latest)
		} else if end > latest {
			differ("an end is late", latest)
		}
		r.checkRepeats(name)
	}
}

// endsBy returns when an episode's page must be over.
func (w world) endsBy(e episode, t tenure, comes time.Duration) time.Duration {
	ends := min(e.possible.until+e.slowest, t.loaded.until+endsRemoved) + waitsForLines
	if comes > 0 {
		ends = max(ends, w.foundBy(span{e.possible.from, e.possible.from + second}, comes, e, t.rule))
	}
	if comes > 0 || len(w.faults) > 0 || e.soonest != e.slowest || t.loaded.until < w.lasts { // it may be sent late, and then be held
		ends = w.doneBy(ends) + e.interval + min(w.doneBy(ends)+e.interval-e.possible.from, fullHold)
	}
	if len(t.texts) > 1 { // an edit may keep it from the replay that its end waits for
		ends += time.Minute
	}
	return w.doneBy(ends)
}

// doneBy returns when what is due at some time must have been done, given the edits and the outage.
func (w world) doneBy(due time.Duration) time.Duration {
	for range 2 {
		for _, f := range w.faults {
			if f.from <= due+followsEdit {
				due = max(due, f.until+min(f.until-f.from, sendersRetry))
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
