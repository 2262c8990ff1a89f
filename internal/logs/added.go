package logs

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
)

// sameLookup is how close in time two groups must be for the blocks to be searched for both at once.
// It is more than group.MaxSpan.
const sameLookup = int64(time.Minute)

// added is the groups that a step has brought: those with a copy inside its second cursor, and none inside its first.
// That does not depend on where the copies lie, so flushes and merges do not change it.
// After a lift it also has the rows that a retry has brought back: see comeback.
type added struct {
	*source // of a tail that has the step's commits alone
	earlier *source
}

// answerAdded answers from the commits that the view says were added.
func answerAdded(ctx context.Context, earlier *source, request []byte) ([]byte, error) {
	view := earlier.view
	own := &tail{keys: view.Keys}
	for chunk := range slices.Chunk(view.Added, 1) {
		before := own.Bytes()
		if err := own.Add(0, chunk); err != nil {
			return nil, err
		}
		if err := cmp.Or(view.Charge(own.Bytes()-before), sched.Yield(ctx)); err != nil {
			return nil, err
		}
	}
	view.Visible = func(signal.Ref) bool { return true }
	view.Blocks = func(minTime, maxTime int64) []signal.Block { return blocksOfStep(&earlier.view, minTime, maxTime) }
	step := &source{tail: own, view: view}
	return step.answer(ctx, &added{step, earlier}, request)
}

// blocksOfStep returns the blocks that may have rows of the view's step.
func blocksOfStep(v *signal.View, minTime, maxTime int64) []signal.Block {
	if v.Flushed == nil {
		return nil
	}
	outside := func(b signal.Block) bool { return !signal.ArrivalsOf(b).Overlaps(v.Flushed.Epochs) }
	return slices.DeleteFunc(v.Blocks(minTime, maxTime), outside)
}

func (a *added) Scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	if err := a.checkOrigins(sel); err != nil {
		return err
	}
	found := &candidates{groups: counted{charge: a.Charge}, retries: counted{charge: a.Charge}, shipped: map[uint64]span{}, masked: len(a.view.Deleted) > 0}
	defer found.release()
	if err := a.findCandidates(ctx, sel, found); err != nil || len(found.times) == 0 {
		return err
	}
	if err := a.findRetries(ctx, sel, found); err != nil {
		return err
	}
	if len(found.shipped) > 0 { // whose rows are compared whole
		sel.Lines = true
		sel.AllMetadata = true
	}
	own := a.newScan(found.isNew, a.query(sel), newConsumer)
	scans := []*scan{own}
	if found.resent != (span{}) {
		scans = []*scan{a.earlierLines(sel, found), own}
	}
	if !a.view.Lifted || len(found.uneven) == 0 {
		return a.scanInTurn(ctx, scans...)
	}
	back := &comeback{added: a, found: found, had: counted{charge: a.Charge}}
	defer back.had.release()
	own.handed = back.note
	if err := a.scanInTurn(ctx, scans...); err != nil {
		return err
	}
	return back.scan(ctx, sel, newConsumer)
}

// earlierLines returns a scan that throws away the lines from before the step which a shipper may have sent again in it.
func (a *added) earlierLines(sel *logql.Selection, found *candidates) *scan {
	lines := &logql.Selection{Matchers: sel.Matchers, Contains: sel.Contains, Equals: sel.Equals, Clues: sel.Clues, Lines: true, AllMetadata: true}
	lines.Window.Set(found.resent.minTime, found.resent.maxTime)
	lines.Window.Narrow(sel.Window.Bounds())
	discard := func(context.Context, *logql.Batch) error { return nil }
	return a.earlier.newScan(found.retries.has, a.earlierQuery(lines), func() logql.Consumer { return discard })
}

// span encloses some groups. Its zero value is empty.
type span struct{ minTime, maxTime int64 }

func (s span) with(h *group.Header) span {
	return span{min(cmp.Or(s.minTime, h.MinTime), h.MinTime), max(s.maxTime, h.MaxTime)}
}

// checkOrigins fails if some rows without an origin may be new.
func (a *added) checkOrigins(sel *logql.Selection) error {
	step := a.view.Flushed
	if step == nil {
		return nil
	}
	minTime, maxTime := sel.Window.Bounds()
	for _, b := range a.earlier.view.Blocks(group.Millis(minTime), group.Millis(maxTime)) {
		if unknown := signal.ArrivalsOf(b).Unknown; unknown != 0 && unknown >= step.Time {
			return signal.ErrGap
		}
	}
	return nil
}

// query wants the row groups that may have rows of the step. After a lift copies may differ, so no later one stands for those of the step.
func (a *added) query(sel *logql.Selection) *block.Query {
	step := a.view.Flushed
	q := &block.Query{Selection: sel, Step: step, OnlyOfStep: step != nil}
	if step != nil && a.view.Lifted {
		q.Copies = func(o block.Origins) bool { return !o.Inside(step.Since) && o.Inside(step.Until) }
	}
	return q
}

// earlierQuery is query for the rows from before the step.
func (a *added) earlierQuery(sel *logql.Selection) *block.Query {
	step := a.view.Flushed
	q := &block.Query{Selection: sel, Step: step}
	if step != nil && a.view.Lifted {
		q.Copies = func(o block.Origins) bool { return o.Inside(step.Since) }
	}
	return q
}

// candidates is the groups that have a copy in the step. It is safe for concurrent use.
type candidates struct {
	// retries has the groups from before the step that are copies of those, or may share lines with them.
	groups, retries counted
	// masked means that copies with as many rows may yet show different ones.
	masked bool

	mu      sync.Mutex
	times   []int64         // the MaxTime of each group, and the MinTime too if it is shipped
	shipped map[uint64]span // by key
	resent  span            // of the retries that may share lines
	uneven  []int64         // the MaxTime of each copy whose rows may differ from those of another
}

const (
	timeBytes = 8
	keyBytes  = 64
)

// addCopy is told of each copy of a candidate, under the lock.
func (c *candidates) addCopy(h *group.Header) error {
	first, isNew, err := c.groups.add(h.ID, group.Rank{Worth: h.Worth()})
	if err != nil || isNew || first.Rows() == h.Rows && !c.masked {
		return err
	}
	c.uneven = append(c.uneven, h.MaxTime)
	return c.groups.charge(timeBytes)
}

func (c *candidates) add(h *group.Header) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.addCopy(h); err != nil {
		return err
	}
	room := cap(c.times)
	c.times = append(c.times, h.MaxTime)
	keys := len(c.shipped)
	if h.IsShipped() {
		c.times = append(c.times, h.MinTime)
		c.shipped[h.Key] = c.shipped[h.Key].with(h)
	}
	if more := timeBytes*(cap(c.times)-room) + keyBytes*(len(c.shipped)-keys); more > 0 {
		return c.groups.charge(int64(more))
	}
	return nil
}

// addEarlier is told of a copy from before the step.
func (c *candidates) addEarlier(h *group.Header) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	of := c.shipped[h.Key]
	overlaps := of.minTime <= h.MaxTime && h.MinTime <= of.maxTime
	if overlaps {
		c.resent = c.resent.with(h)
	}
	isCopy := c.groups.has(h.ID)
	if overlaps || isCopy {
		_, _, err = c.retries.add(h.ID, group.Rank{})
	}
	if isCopy && err == nil {
		return c.addCopy(h)
	}
	return err
}

func (c *candidates) isNew(id group.ID) bool { return c.groups.has(id) && !c.retries.has(id) }

func (c *candidates) release() {
	c.groups.release()
	c.retries.release()
	_ = c.groups.charge(-int64(timeBytes*(cap(c.times)+len(c.uneven)) + keyBytes*len(c.shipped))) // giving back cannot fail
}

func (a *added) findCandidates(ctx context.Context, sel *logql.Selection, found *candidates) error {
	minTime, maxTime := sel.Window.Bounds()
	streams := streamsBetween(sel, minTime, maxTime)
	if err := a.groupsInTail(ctx, streams, found.add); err != nil {
		return err
	}
	step := a.view.Flushed
	return a.groupsInBlocks(ctx, a.query(streams), func(h *group.Header, origins block.Origins) error {
		if origins.Lacks(step.Until) >= origins.Lacks(step.Since) {
			return nil
		}
		return found.add(h)
	})
}

// findRetries looks for earlier copies of the candidates. Copies have
// the same times, so it looks only there, and reads no lines.
func (a *added) findRetries(ctx context.Context, sel *logql.Selection, found *candidates) error {
	times := found.times
	slices.Sort(times)
	if err := a.earlier.groupsInTail(ctx, streamsBetween(sel, times[0], times[len(times)-1]), found.addEarlier); err != nil {
		return err
	}
	step := a.view.Flushed
	note := func(h *group.Header, origins block.Origins) error {
		if step != nil && !origins.Inside(step.Since) {
			return nil
		}
		if step != nil && a.view.Lifted && origins.Lacks(step.Since) > 0 && found.groups.has(h.ID) {
			return signal.ErrLinesBack
		}
		return found.addEarlier(h)
	}
	var cut int64 // how much earlier a copy may end that a purge has taken rows from
	if len(a.view.Deleted) > 0 || a.view.Lifted {
		cut = group.MaxSpan
	}
	for _, s := range lookupsOf(times) {
		q := &block.Query{Selection: streamsBetween(sel, s.minTime-cut, s.maxTime), Step: step}
		if err := a.earlier.groupsInBlocks(ctx, q, note); err != nil {
			return err
		}
	}
	return nil
}

// lookupsOf returns spans that enclose some sorted times.
func lookupsOf(times []int64) (spans []span) {
	for i, t := range times {
		if i == 0 || t-times[i-1] >= sameLookup {
			spans = append(spans, span{minTime: t})
		}
		spans[len(spans)-1].maxTime = t
	}
	return spans
}

// streamsBetween selects the streams of sel at some times, and no part of their rows.
func streamsBetween(sel *logql.Selection, minTime, maxTime int64) *logql.Selection {
	between := &logql.Selection{Matchers: sel.Matchers, SomeLabels: true}
	between.Window.Set(minTime, maxTime)
	return between
}

func (s *source) groupsInTail(ctx context.Context, sel *logql.Selection, visit func(*group.Header) error) error {
	return s.withVisible(ctx, sel, func(groups []*entry) error {
		for _, g := range groups {
			if err := visit(&g.Header); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *source) groupsInBlocks(ctx context.Context, q *block.Query, visit func(*group.Header, block.Origins) error) error {
	return s.eachStretch(ctx, q, func(ctx context.Context, f block.Fetched) error { return f.EachGroup(ctx, s.view.Borrow, visit) })
}

// eachStretch reads the stretches that q wants, and lends use the memory to decode each.
func (s *source) eachStretch(ctx context.Context, q *block.Query, use func(context.Context, block.Fetched) error) error {
	decode := func(ctx context.Context, f block.Fetched) error {
		if err := f.Read(ctx); err != nil {
			return err
		}
		return s.borrowing(f.DecodedBytes, func() error { return use(ctx, f) })
	}
	return runTasks(ctx, q.Selection, s.blockTasks(s.blocksOf(q.Selection), q, s.planBlock(decode)))
}
