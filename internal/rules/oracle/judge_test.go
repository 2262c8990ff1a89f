package oracle

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	// The last stretch of a run is not compared: its evaluations may be under way, and an offset keeps its samples back.
	unfinished = 100 * second
	// slack is what the way to Alertmanager may take from a page.
	slack = second
	// recovery is how long after a fault an episode may still be taken for a part of the next one.
	recovery = 60 * second
)

// judge plays a world and its calm twin, and returns the first, with all that is wrong in either.
func judge(t *testing.T, w world) *run {
	calm := play(t, w.calm())
	if calm.checkAlone(); len(w.edits) == 0 && !w.file.readsForward() {
		calm.compareWithModel()
	}
	if calm.checkEdits(); len(calm.findings) > 0 {
		return calm
	}
	return judgeBy(t, calm, w)
}

func judgeBy(t *testing.T, calm *run, w world, scenes ...func(*run)) *run {
	r := play(t, w, scenes...)
	r.checkAlone()
	r.compareEnds(calm)
	switch {
	case w.racing, w.hasLateRows() && len(w.edits) > 0: // what is evaluated is left to chance
		r.checkTicks()
	case w.hasLateRows():
		r.eachAlert(calm, r.compareLatePages)
	default:
		r.compareSamples(calm.samples, "the calm run")
		r.eachAlert(calm, r.comparePages)
	}
	return r
}

func keysOf[V any](a, b map[string]V) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
}

func (r *run) eachAlert(calm *run, compare func(name string, want, got *alert, calm *run)) {
	for _, name := range keysOf(calm.alerts, r.alerts) {
		want, got := calm.alerts[name], r.alerts[name]
		if want == nil {
			want = &alert{rule: got.rule, oven: got.oven}
		} else if got == nil {
			got = &alert{rule: want.rule, oven: want.oven}
		}
		compare(name, want, got, calm)
	}
}

// checkAlone checks how a run has ended: every rule is well, no built-in alert lacks a cause, no series outlives its rule, and no alert was left to expire.
func (r *run) checkAlone() {
	end := r.world.lasts
	for _, s := range r.statuses {
		for i, result := range s.Results {
			if result.Error != "" && !r.isBlindness(s.Rules[i].Name, result.Error) {
				r.find("a rule stays unwell", "%s: %s", s.Rules[i].Name, result.Error)
			}
		}
	}
	r.checkBlindSpots()
	if len(r.hindsight) > 0 && !r.world.hasLateRows() && len(r.world.deletions) == 0 {
		r.find("a late episode without late rows", "%v", r.hindsight)
	}
	for name, points := range r.samples {
		if last := points[len(points)-1]; !last.isStale() && last.at < end-unfinished-r.world.intervalOf(name) {
			r.find("a series is never ended", "%s has %v last", name, last)
		}
	}
	for name, a := range r.alerts {
		if a.fires(r.world, end); len(a.pages) > 0 && a.pages[len(a.pages)-1].until == a.expires {
			r.find("an alert is left to expire", "%s has the pages %v", name, a.pages)
		}
	}
}

func (r *run) compareWithModel() {
	times := map[string]time.Duration{}
	for _, s := range r.statuses {
		times[s.Name] = s.Evaluated.Sub(r.began)
	}
	m := runModel(r.world, times)
	maps.DeleteFunc(m.episodes, func(_ string, all []span) bool { return all[0].from > r.world.lasts-unfinished })
	for name, points := range r.samples {
		if strings.HasPrefix(name, "ALERTS_FOR_STATE") {
			m.samples[name] = points // the model has none
		}
	}
	r.compareSamples(m.samples, "the model")
	heard := map[string][]span{}
	for name, a := range r.alerts {
		if heard[name] = a.spans(); len(a.pages) != len(a.episodes) {
			r.find("pages are not episodes", "%s has the episodes %v and the pages %v", name, heard[name], a.pages)
		}
	}
	for _, name := range keysOf(m.episodes, heard) {
		if want, got := r.finished(m.episodes[name]), r.finished(heard[name]); !slices.Equal(want, got) {
			r.find("episodes differ from the model", "%s has %v, and should have %v", name, got, want)
		}
	}
}

func (a *alert) spans() (spans []span) {
	for _, from := range slices.Sorted(maps.Keys(a.episodes)) {
		spans = append(spans, span{from, a.episodes[from]})
	}
	return spans
}

// finished returns what had happened of some episodes before the last stretch of the run.
func (r *run) finished(spans []span) (kept []span) {
	for _, s := range spans {
		if s.until > r.world.lasts-unfinished {
			s.until = forever
		}
		if s.from <= r.world.lasts-unfinished {
			kept = append(kept, s)
		}
	}
	return kept
}

func (r *run) compareSamples(samples map[string][]point, of string) {
	for _, name := range keysOf(samples, r.samples) {
		want, got := shown(samples[name], r.world.lasts-unfinished), shown(r.samples[name], r.world.lasts-unfinished)
		same := 0
		for same < min(len(want), len(got)) && want[same].equals(got[same]) {
			same++
		}
		if same < max(len(want), len(got)) {
			near := func(points []point) []point { return points[max(same-1, 0):min(same+3, len(points))] }
			r.find("samples differ from "+of, "%s has %v, and should have %v", name, near(got), near(want))
		}
	}
}

// compareEnds demands that Alertmanager is left with the same alerts.
func (r *run) compareEnds(calm *run) {
	r.eachAlert(calm, func(name string, want, got *alert, _ *run) {
		end := r.world.lasts
		settled := !slices.ContainsFunc(want.pages, func(p page) bool { return p.until != forever && p.until > end-fullHold || p.from > end-fullHold })
		if settled && want.fires(calm.world, end) != got.fires(r.world, end) {
			r.find("the last word differs", "%s has the pages %v, and in the calm run %v", name, got.pages, want.pages)
		}
	})
}

// comparePages is for a world whose rows are all on time.
func (r *run) comparePages(name string, want, got *alert, _ *run) {
	episodes := r.finished(want.spans())
	differ := func(kind string, about any) {
		r.find(kind, "%s: %v. It has the episodes %v and the pages %v, and in the calm run %v and %v", name, about, got.spans(), got.pages, episodes, want.pages)
	}
	for _, e := range r.finished(slices.Concat(got.spans(), got.ends)) {
		switch i := slices.IndexFunc(episodes, func(o span) bool { return o.from == e.from }); {
		case i < 0:
			differ("a false page", e)
		case e.until == episodes[i].until, episodes[i].until == forever:
		case e.until != forever:
			differ("a wrong end", e)
		case i+1 < len(episodes) && !r.wasHinderedBy(episodes[i+1].from+recovery):
			differ("a lost end", e)
		}
	}
	for i, e := range episodes {
		if _, heard := got.episodes[e.from]; !heard && (i+1 == len(episodes) || !r.mayJoin(got, span{e.from, episodes[i+1].from})) {
			differ("a lost page", e)
		}
		length := e.length()
		if i+1 < len(episodes) { // the calm run may have joined the two, and sent no end
			length = min(length, episodes[i+1].from-e.from)
		}
		if need := min(length-r.world.offsetRaised(want.rule, e), longestPage(want, e.from, r.world.lasts), fullHold) - slack; !r.isShown(got, span{e.from - r.world.longestOffset(), e.until}, e.from, max(need, 1)) {
			differ("a page is too short", e)
		}
	}
	for i, p := range got.pages {
		again := slices.ContainsFunc(got.pages[:i], func(o page) bool { return o.startsAt == p.startsAt })
		crossed := again && r.crossed(got.pages[i-1], p)
		if again && len(got.pages) > len(want.pages) && !crossed && !r.mayPageAgain(got, p) {
			differ("a second page", p)
		}
		if p.mark != "" && !r.world.hidden {
			differ("a page is marked without doubt", p)
		}
	}
}

// crossed reports whether a page began with a request that passed another node's end on the way, while a fault had both nodes sending.
func (r *run) crossed(before, p page) bool {
	near := func(s span) bool { return s.from <= p.from && p.from < s.until+recovery }
	return p.from-before.until < 50*time.Millisecond && before.endedBy != p.begunBy && slices.ContainsFunc(r.hindered(), near)
}

func (r *run) wasHinderedBy(at time.Duration) bool {
	return slices.ContainsFunc(r.hindered(), func(s span) bool { return s.from < at })
}

// mayJoin reports whether an episode may be sent as one with the next, which has the same labels:
// if a fault has left the alert being shown anyway, or if faults left no time between their beginnings.
func (r *run) mayJoin(got *alert, between span) bool {
	if slices.ContainsFunc(got.pages, func(p page) bool { return p.overlaps(between) }) {
		return r.wasHinderedBy(between.until + recovery)
	}
	hindered := r.hindered()
	for at := between.from; at < between.until; at += second {
		if !slices.ContainsFunc(hindered, func(s span) bool { return s.from-15*second <= at && at < s.until+recovery }) {
			return false
		}
	}
	return true
}

// hindered returns the times of the faults, and those of the edits, after which nodes are kept waiting.
func (r *run) hindered() (spans []span) {
	for _, f := range r.world.faults {
		spans = append(spans, span{f.from, f.until})
	}
	for _, e := range r.world.edits {
		spans = append(spans, span{e.at, e.at})
	}
	return spans
}

// longestPage returns the length of the longest page that was not over at some time.
func longestPage(a *alert, after, end time.Duration) (longest time.Duration) {
	for _, p := range a.pages {
		if p.until > after {
			longest = max(longest, min(p.until, end)-p.from)
		}
	}
	return longest
}

// isShown reports whether Alertmanager has had an alert for long enough. A restart that nobody can see may swallow
// a page that it falls in, and a built-in alert must then have the time of its episode.
// An earlier episode's end that a paused node was sending may take a minute out of it.
func (r *run) isShown(a *alert, e span, after, need time.Duration) bool {
	var mended alert
	for _, p := range a.pages {
		if p.endedInSleep {
			p.until += time.Minute + slack
		}
		if last := len(mended.pages) - 1; last >= 0 && p.from < mended.pages[last].until {
			mended.pages[last].until = p.until
		} else {
			mended.pages = append(mended.pages, p)
		}
	}
	isSwallowed := func(p page) bool { return p.until > after && r.world.had(span{p.from, p.until + 1}, restarting) }
	return longestPage(&mended, after, r.world.lasts) >= need || slices.ContainsFunc(a.pages, isSwallowed) && r.wasBlind(a.rule, e)
}

// mayPageAgain gives the cases in which delivery is only at least once. Alertmanager may have forgotten the alert, which its next
// repeat or its end shows; a node that has been replaced may send it after its end; or the receipt of its end may have died with its node.
// And if its status is hidden, a successor says so and announces what may have been forgotten, once for each episode.
func (r *run) mayPageAgain(a *alert, p page) bool {
	w, lately := r.world, span{p.from - recovery, p.from + 1}
	forgotten := w.had(span{p.from - 2*time.Minute, p.from + 1}, restarting, unreachable, muteSends) || r.isFirstChance(a, p)
	replaced := w.had(span{p.from - slack, p.from}, paused)
	lostReceipt := w.had(lately, dead, killedAtStep) && w.has(noPuts, slowPuts, latePuts, noGets, slowGets)
	bySuccessor := w.hidden && len(w.faults) > 0 && strings.Contains(p.mark, "whether it has restarted")
	twice := slices.ContainsFunc(a.pages, func(o page) bool {
		return o.from < p.from && o.startsAt == p.startsAt && o.begunBy == p.begunBy && o.mark == p.mark
	})
	return forgotten || replaced || lostReceipt || bySuccessor && !twice
}

// isFirstChance reports whether a restart of Alertmanager cut the page before p, and nodes have since had less than one repeat's time to send.
func (r *run) isFirstChance(a *alert, p page) bool {
	i := slices.Index(a.pages, p)
	cut := slices.IndexFunc(r.world.faults, func(f fault) bool {
		return f.kind == restarting && i > 0 && a.pages[i-1].until == f.from && a.pages[i-1].startsAt == p.startsAt
	})
	if cut < 0 {
		return false
	}
	var had time.Duration
	for at := r.world.faults[cut].until; at < p.from; at += second {
		if r.world.hasSender(at) {
			had += second
		}
	}
	return had <= time.Minute
}

// hasSender reports whether some node runs at a time, and can read the bucket.
func (w world) hasSender(at time.Duration) bool {
	for slot := range w.nodes {
		stops := func(f fault) bool {
			return f.covers(slot, at) && slices.Contains([]faultKind{dead, paused, noGets}, f.kind)
		}
		if !slices.ContainsFunc(w.faults, stops) {
			return true
		}
	}
	return false
}

// compareLatePages holds the pages of a world with late rows against the episodes that all of its rows give.
func (r *run) compareLatePages(name string, want, got *alert, calm *run) {
	ideal, live := r.finished(firingIn(calm.samples, name)), firingIn(r.samples, name)
	differ := func(kind string, about any) {
		r.find(kind, "%s: %v. It has the pages %v and ALERTS %v, and with all rows on time %v", name, about, got.pages, live, ideal)
	}
	g, _ := r.world.file.find(want.rule)
	interval, grows := r.world.file[g].interval, r.world.onlyCausesAreLate() && r.world.file.onlyGrows(want.rule, map[string]bool{})
	lateRows, firstArrival := r.lateRowsOf(want.oven)
	plain, marked := max(lateRows-1, 0)*min(len(ideal), 1), 0 // rows that come one by one may show an episode in parts
	for _, e := range ideal {
		seen := slices.DeleteFunc(slices.Clone(live), func(s span) bool { return s.until < e.from || s.from > e.until })
		plain += max(len(seen), 1)
		need := max(min(e.length(), fullHold, r.world.lasts-unfinished-e.from)-interval-slack, 1)
		if len(seen) == 0 && !r.isShown(got, e, max(firstArrival, e.from), need) {
			differ("a late episode is lost", e)
		} else if !r.isShown(got, e, e.from, need) {
			differ("a lengthened episode is not shown in full", e)
		}
		if len(seen) != 1 || seen[0].length() < min(e.length()-interval, fullHold) {
			marked += lateRows
		}
	}
	pages := slices.DeleteFunc(slices.Clone(got.pages), func(p page) bool { return r.mayPageAgain(got, p) })
	if !grows { // it may rightly have fired for want of the late rows
		if most := (len(live) + len(ideal) + 1) * (lateRows + 1); len(pages) > most {
			differ("pages repeat", most)
		}
		return
	}
	for _, s := range r.hindsight {
		if s.series == firingSeries(name) && !slices.ContainsFunc(ideal, span{s.at, s.at + 1}.overlaps) {
			differ("a false late episode", s)
		}
	}
	for _, s := range r.finished(live) {
		if !slices.ContainsFunc(ideal, func(e span) bool { return e.from <= s.from && s.until <= e.until }) {
			differ("a false episode", s)
		}
	}
	unmarked := slices.DeleteFunc(slices.Clone(pages), func(p page) bool { return p.mark != "" })
	if len(ideal) == 0 && len(got.pages) > 0 {
		differ("a false page", got.pages[0])
	} else if len(unmarked) > plain {
		differ("a second page is not marked", plain)
	} else if len(pages) > plain+marked {
		differ("a second page", plain+marked)
	}
}

// lateRowsOf returns how many of an oven's rows are late, or of all ovens', and when the first of them comes.
func (r *run) lateRowsOf(oven string) (count int, first time.Duration) {
	for _, row := range r.world.rows {
		if row.late > 0 && (oven == "" || row.oven == oven) {
			if count++; count == 1 || row.at+row.late < first {
				first = row.at + row.late
			}
		}
	}
	return count, first
}
