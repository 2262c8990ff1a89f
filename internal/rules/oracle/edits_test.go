package oracle

import (
	"slices"
	"strings"
	"time"
)

// checkEdits demands what the model cannot, since it knows of no edits. Without it, a calm run could be as wrong as its twin.
func (r *run) checkEdits() {
	r.checkTicks()
	// An edit may change how long an evaluation waits for lines, and keeps the nodes waiting.
	leeway := 25 * second
	for _, f := range r.world.files() {
		for _, g := range f {
			leeway = max(leeway, 25*second+g.offset)
		}
	}
	for series := range r.samples {
		pairs, isFiring := strings.CutPrefix(strings.Replace(series, ",alertstate=firing", "", 1), "ALERTS")
		if !isFiring || !strings.Contains(series, "alertstate=firing") || strings.Contains(series, "pail_late") {
			continue
		}
		for _, e := range r.finished(firingIn(r.samples, pairs)) {
			need := max(min(e.length(), r.world.lasts-unfinished-e.from)-leeway, 1)
			if a := r.alerts[pairs]; a == nil || !r.isShown(a, span{}, e.from, min(need, fullHold)) {
				r.find("an episode in ALERTS is not shown", "%s fired %v, and has the pages %v", pairs, e, r.pagesOf(pairs))
			}
		}
	}
}

func (w world) files() []file {
	files := []file{w.file}
	for _, e := range w.edits {
		files = append(files, e.file)
	}
	return files
}

func (w world) fileAt(at time.Duration) file {
	f := w.file
	for _, e := range w.edits {
		if e.at <= at {
			f = e.file
		}
	}
	return f
}

// offsetRaised returns by how much the edits during an episode have made it last longer than its cause, by pausing its rule.
func (w world) offsetRaised(rule string, during span) (total time.Duration) {
	files := w.files()
	for i, e := range w.edits {
		before, was := files[i].find(rule)
		after, is := e.file.find(rule)
		if was != nil && is != nil && during.overlaps(span{e.at, e.at + 1}) {
			total += max(e.file[after].offset-files[i][before].offset, 0)
		}
	}
	return total
}

// intervalOf returns the longest interval that the rule which writes a series has had.
func (w world) intervalOf(series string) (longest time.Duration) {
	words := strings.FieldsFunc(series, func(c rune) bool { return strings.ContainsRune("{=,}", c) })
	for _, g := range slices.Concat(w.files()...) {
		if slices.ContainsFunc(g.rules, func(r rule) bool { return slices.Contains(words, r.name) }) {
			longest = max(longest, g.interval)
		}
	}
	return longest
}

// checkTicks demands that a series has no gap while every text has its rule, however that is moved or retimed.
func (r *run) checkTicks() {
	var longest time.Duration
	for _, f := range r.world.files() {
		g, present := f.find(ticks.name)
		if present == nil || present.String() != ticks.String() {
			return
		}
		longest = max(longest, f[g].interval)
	}
	// Each edit may put the next evaluation off by an interval.
	longest *= time.Duration(1 + len(r.world.edits))
	points := r.samples[nameOf(ticks.name)]
	if i := slices.IndexFunc(points, point.isStale); i >= 0 || len(points) == 0 {
		r.find("a series has a gap", "ticks has %v", points[:min(i+3, len(points))])
	}
	for i := 1; i < len(points); i++ {
		if points[i].at-points[i-1].at > longest {
			r.find("a series has a gap", "ticks has nothing between %v and %v", points[i-1], points[i])
		}
	}
}
