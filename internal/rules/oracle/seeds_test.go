package oracle

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var (
	from      = flag.Uint64("from", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 36, "how many seeds to play")
	shrinking = flag.Bool("shrink", false, "take from a world that fails all that its failure does not need")
	steps     = flag.Bool("steps", false, "show every put, commit and notification of a run that fails")
)

func TestSeedsAgreeWithTheirCalmRuns(t *testing.T) { playSeeds(t, draw, *from, *seeds) }

func TestOfRivalsThatReadDifferentRowsOnlyOneTakesEffect(t *testing.T) {
	playSeeds(t, drawContest, *from, (*seeds+5)/6)
}

func TestTenMinutesOfFaultsChangeNothing(t *testing.T) { playSeeds(t, drawSiege, *from, (*seeds+5)/6) }

func playSeeds(t *testing.T, draw func(uint64) world, first, count uint64) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			demand(t, draw(seed))
		})
	}
}

// demand fails a test if anything is wrong in a world.
func demand(t *testing.T, w world) *run {
	t.Helper()
	return demandOf(t, w, judge, parts)
}

func demandOf(t *testing.T, w world, judge func(*testing.T, world) *run, parts []part) *run {
	t.Helper()
	r := judge(t, w)
	if len(r.findings) > 0 && *shrinking {
		r = shrink(t, r, judge, parts)
	}
	report(t, r)
	return r
}

func report(t *testing.T, r *run) {
	t.Helper()
	if len(r.findings) == 0 {
		return
	}
	var b strings.Builder
	for _, f := range r.findings[:min(len(r.findings), 4)] {
		fmt.Fprintf(&b, "%s: %s\n", f.kind, f.text)
	}
	t.Errorf("\n%s%v%s", b.String(), r.world, strings.Join(r.story, "\n"))
}

// shrink returns the run of a smaller world that has the same kind of finding.
func shrink(t *testing.T, r *run, judge func(*testing.T, world) *run, parts []part) *run {
	kind := r.findings[0].kind
	try := func(w world) bool {
		smaller := judge(t, w)
		i := slices.IndexFunc(smaller.findings, func(f finding) bool { return f.kind == kind })
		if i >= 0 {
			r = smaller
			r.findings[0], r.findings[i] = r.findings[i], r.findings[0]
		}
		return i >= 0
	}
	for range 2 {
		for _, part := range parts {
			for i := 0; ; {
				w, there := part(r.world, i)
				if !there {
					break
				} else if !try(w) {
					i++
				}
			}
		}
	}
	return r
}

// part returns a world without its so-manyth part of some kind, and whether it has that many.
type part func(w world, i int) (world, bool)

func withoutEdit(w world, i int) (_ world, there bool) {
	w.edits, there = without(w.edits, i)
	return w, there
}

var parts = []part{
	func(w world, i int) (_ world, there bool) { w.faults, there = without(w.faults, i); return w, there },
	withoutEdit,
	withoutRule,
	func(w world, i int) (_ world, there bool) {
		if i >= len(ovens) {
			return w, false
		}
		kept := slices.DeleteFunc(slices.Clone(w.rows), func(r row) bool { return r.oven == ovens[i] })
		if len(kept) == len(w.rows) {
			kept = nil // so that a world which needs no rows loses them all
		}
		w.rows, there = kept, len(w.rows) > 0
		return w, there
	},
	func(w world, i int) (_ world, there bool) { // the last marker stays, so that the run comes to rest
		last := slices.DeleteFunc(slices.Clone(w.rows), func(r row) bool { return r.at < playTime+second })
		w.rows, there = without(slices.DeleteFunc(slices.Clone(w.rows), func(r row) bool { return r.at >= playTime+second }), i)
		w.rows = append(w.rows, last...)
		return w, there
	},
	func(w world, i int) (world, bool) { w.nodes--; return w, i == 0 && w.nodes > 0 },
	func(w world, i int) (world, bool) { was := w.hidden; w.hidden = false; return w, i == 0 && was },
}

func without[T any](list []T, i int) ([]T, bool) {
	if i >= len(list) {
		return list, false
	}
	return slices.Delete(slices.Clone(list), i, i+1), true
}

func withoutRule(w world, i int) (world, bool) {
	w.edits = slices.Clone(w.edits)
	files := []*file{&w.file}
	for k := range w.edits {
		files = append(files, &w.edits[k].file)
	}
	names := map[string]bool{}
	for _, f := range files {
		*f = f.clone()
		for _, g := range *f {
			for _, r := range g.rules {
				names[r.name] = true
			}
		}
	}
	if i >= len(names) {
		return w, false
	}
	name := keysOf(names, nil)[i]
	for _, f := range files {
		for k, g := range *f {
			(*f)[k].rules = slices.DeleteFunc(g.rules, func(r rule) bool { return r.name == name })
		}
	}
	return w, true
}
