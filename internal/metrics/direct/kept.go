package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/sources"
)

// A dashboard asks for the same graph again and again, a few steps further on. So an aggregation
// keeps its groups, and next time computes only the steps that new samples can have changed.
//
// The answer must also have the warnings of the whole span, and two senders of one series show only in many samples.
// So a graph is kept only while no series has even the first sign of that, which takes six samples at most (series.Suspect).
// The scan of the new steps reads far enough back to see such a sign. If it finds one, the whole span is computed.
// A series that is slower than expected, or may be back from a silence, has the scan done again from much further back.

// Keeper holds what aggregations have kept.
type Keeper interface {
	// Recall returns what is kept under a key, or nil, and a time before which that had the same samples as
	// this query has. It reads a metric, or any if the name is empty, between two times. wanted says whether Keep should follow.
	Recall(key, name string, minTime, maxTime int64) (kept *Kept, sameBefore int64, wanted bool)
	Keep(key string, kept *Kept)
}

// Kept is the groups of an aggregation. It never changes.
type Kept struct {
	Bytes  int64
	Series int64 // that were read for it
	grid   Grid
	groups table[span[Cell]]
	notes  []string
	// Its scans have read up to maxTime, and found that the slowest series has this spacing.
	maxTime, spacing int64
}

const (
	// minKeptSteps is the fewest that are worth keeping.
	minKeptSteps = 8

	// A scan of new steps begins signSpacings of the slowest series before the first new sample, within these bounds.
	// The lower one holds three turns of two senders that each write once a minute.
	signSpacings           = 5
	minContext, maxContext = 200_000, 30 * 60_000
	// It also reads at least this much in all, which costs nothing while a sheet has it.
	minScanned = 5 * 60_000
)

// sameness says whether each series of a selector is one whose samples do not depend on the span that is read.
type sameness struct {
	name     string // of them all, or empty
	required bool
	broken   atomic.Bool
	series   atomic.Int64 // so far
	spacing  atomic.Int64 // the longest usual one of any series so far
	// context, unless it is zero, is how long before newFrom a scan of new steps is sure to have begun.
	context, newFrom int64
}

var (
	errNotSame      = errors.New("a series must be read over the whole span")
	errShortContext = errors.New("a series must be read from further back")
)

// hasFewOld reports whether a series has new samples, and too few before them to show every sign. Most such series have just begun.
func (s *sameness) hasFewOld(count int, time func(i int) int64) bool {
	return s.context > 0 && (count < signSpacings || time(signSpacings-1) >= s.newFrom) && time(count-1) >= s.newFrom
}

// checkBeginning fails if the first samples of such a series could go on with a sign that began before the scan.
func (s *sameness) checkBeginning(t []int64, values []float64, counter bool) error {
	for i := 1; i < min(len(t), signSpacings); i++ {
		if spacing := t[i] - t[i-1]; sources.MayBeOneTurn(spacing) || signSpacings*spacing > s.context {
			return errShortContext
		}
	}
	if counter && len(t) > 1 && t[1] >= s.newFrom && sources.MayEndDip(values[0], values[1]) {
		return errShortContext
	}
	return nil
}

func (s *sameness) breaks() error {
	if s.broken.Store(true); s.required {
		return errNotSame
	}
	return nil
}

// noteSpacing looks at the first samples of a series. It takes two spacings together, since those of two senders
// alternate, and the shortest of three such pairs, so that one gap does not count.
func (s *sameness) noteSpacing(t []int64) {
	if len(t) >= 5 {
		s.raiseSpacing(min(t[2]-t[0], t[3]-t[1], t[4]-t[2]) / 2)
	}
}

func (s *sameness) raiseSpacing(spacing int64) {
	for known := s.spacing.Load(); known < spacing && !s.spacing.CompareAndSwap(known, spacing); {
		known = s.spacing.Load()
	}
}

// fromKept is fromLines for an aggregation of one selector's series.
func (a *aggregation) fromKept(ctx context.Context, memory *account) (groups table[span[Cell]], err error) {
	key, ahead := a.key()
	maxTime := a.steps.at(a.steps.Steps-1) + a.steps.After + ahead
	kept, sameBefore, wanted := a.store.Keeper.Recall(key, a.input.sameness.name, a.input.selector.MinTime, maxTime)
	if kept != nil && kept.grid == a.steps && sameBefore > maxTime && len(kept.notes) == 0 {
		a.store.Keeper.Keep(key, kept)
		return kept.groups, memory.add(int(kept.Bytes))
	}
	a.input.selector.Wary = wanted
	err = errNotSame
	if kept != nil && kept.grid.Start <= a.steps.Start && kept.grid.Start-kept.grid.Before <= a.steps.Start-a.steps.Before && sameBefore > a.steps.Start {
		// The last step is always computed, since its scan finds the warnings.
		changed := min(min(sameBefore, kept.grid.at(kept.grid.Steps)+ahead)-ahead, a.steps.at(a.steps.Steps-1))
		if reused := a.steps.from(changed); reused > a.steps.Steps/4 {
			groups, err = a.extend(ctx, kept, reused, sameBefore, memory)
		}
	}
	if errors.Is(err, errNotSame) {
		groups, err = a.fromLines(ctx, memory)
	}
	if err == nil && wanted && !a.input.sameness.broken.Load() {
		a.store.Keeper.Keep(key, &Kept{
			Bytes: memory.held.Load(), Series: a.input.sameness.series.Load(),
			grid: a.steps, groups: groups, notes: slices.Collect(maps.Keys(a.Annotations)),
			maxTime: a.input.selector.MaxTime, spacing: a.input.sameness.spacing.Load(),
		})
	}
	return groups, err
}

// key is equal for aggregations that have the same cells at the steps they share. It also returns how far ahead of a step they read.
func (a *aggregation) key() (key string, ahead int64) {
	text := fmt.Appendln(nil, a.expr, a.steps.Step, a.steps.Start%a.steps.Step, a.lookback, a.inCounter)
	parser.Inspect(a.expr, func(node parser.Node, _ []parser.Node) error {
		if node == nil {
			return nil
		}
		// The printed expression rounds some numbers, and may give others by the query's own range. So every number of a node is added.
		for _, field := range reflect.Indirect(reflect.ValueOf(node)).Fields() {
			if field.CanFloat() || field.Type() == reflect.TypeFor[time.Duration]() {
				text = fmt.Appendln(text, field)
			}
		}
		switch n := node.(type) {
		case *parser.VectorSelector:
			ahead += max(-n.OriginalOffset.Milliseconds(), 0)
		case *parser.SubqueryExpr:
			ahead += max(-n.OriginalOffset.Milliseconds(), 0)
		}
		return nil
	})
	return string(text), ahead
}

// extend takes the first steps from what was kept, and computes the rest.
func (a *aggregation) extend(ctx context.Context, kept *Kept, reused int, sameBefore int64, memory *account) (groups table[span[Cell]], err error) {
	scratch := a.account()
	defer scratch.release()
	newFrom := min(sameBefore, kept.maxTime, a.input.selector.MaxTime)
	reach := min(max(signSpacings*(kept.spacing+kept.spacing/50), minContext), maxContext)
	computed, err := a.computeFrom(ctx, reused, newFrom, reach, scratch)
	if errors.Is(err, errShortContext) {
		computed, err = a.computeFrom(ctx, reused, newFrom, maxContext, scratch)
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(kept.notes, func(note string) bool { return a.Annotations[note] == nil }) {
		return nil, errNotSame // there is no telling which steps it was about
	}
	a.input.sameness.raiseSpacing(kept.spacing)
	w := a.worker(ctx, 0)
	// The later steps go first, so that a group grows once, and by no more than it needs.
	if err := copySteps(w, &groups, computed, reused, a.steps.Steps, memory); err != nil {
		return nil, err
	}
	err = copySteps(w, &groups, kept.groups, int((kept.grid.Start-a.steps.Start)/a.steps.Step), reused, memory)
	return groups, err
}

// computeFrom returns the groups of the steps from one on. Its scan begins at least some reach before the first new sample.
func (a *aggregation) computeFrom(ctx context.Context, step int, newFrom, reach int64, memory *account) (table[span[Cell]], error) {
	rest := *a
	rest.steps = Grid{Start: a.steps.at(step), Step: a.steps.Step, Steps: a.steps.Steps - step, After: a.steps.After}
	a.counting = a.inCounter
	if rest.compileInput(); rest.input.run == nil {
		return nil, errNotSame // a subquery has no step there
	}
	same, whole, scanned := rest.input.sameness, a.input.selector, rest.input.selector
	same.required = true
	scanned.MinTime = max(min(scanned.MinTime, newFrom-reach, whole.MaxTime-minScanned), whole.MinTime)
	scanned.Wary = true
	if reach < maxContext && scanned.MinTime > whole.MinTime {
		same.context, same.newFrom = reach, newFrom
	}
	groups, err := rest.fromLines(ctx, memory)
	a.input.sameness.raiseSpacing(same.spacing.Load())
	return groups, err
}

// copySteps copies the cells of some groups to steps that are so many later, up to some step.
func copySteps(w *worker, to *table[span[Cell]], from table[span[Cell]], shift, until int, memory *account) error {
	for key, g := range from {
		first, end := max(g.first+shift, 0), min(g.end()+shift, until)
		if first >= end {
			continue
		}
		cells, err := cellsOf(to, []byte(key), first, end, memory)
		copy(cells, g.between(first-shift, end-shift))
		if err := cmp.Or(err, w.did(len(cells))); err != nil {
			return err
		}
	}
	return nil
}
