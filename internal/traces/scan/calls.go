package scan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
	"pail/internal/traces/traceql"
)

// The memory of a trace that has been met, of a call that waits for the rest of its trace, and of a pair of services.
const (
	metKeyBytes = 80
	callBytes   = 64
	pairBytes   = 48
)

// callCounter counts the spans of a window by their services and those of their parents, from a few narrow columns.
//
//  1. A sweep finds the traces of the window, and the index of traces then gives all their row groups, of any time.
//  2. It counts the runs of rows that each trace has in those.
//  3. It reads them again, newest first, and holds a trace only until it has had its last run.
//
// A trace is odd if two different spans have one id, and also one start or different services. Those are left to protocol.CallsQuery.
type callCounter struct {
	*Scan
	window span.Window
	memory *loan

	// The scan's lock guards the rest.
	places   columns.Numbering // of the traces, by their keys
	keys     []uint64
	runsLeft []int32
	waiting  map[int32]*heldCalls
	odd      map[span.ID]uint64 // with the start of a span
	services columns.Interner
	counts   callCounts
}

// call is what a callCounter needs of a span.
type call struct {
	id, parent, start uint64
	service           int32
}

type heldCalls struct {
	trace span.ID
	calls []call
}

// countCalls adds to a table of protocol.CallsQuery.
func (s *Scan) countCalls(ctx context.Context, q *traceql.Query, w span.Window, table *traceql.Table, begin func(*traceql.Evaluator) resultVisitor) error {
	c := &callCounter{Scan: s, window: w, memory: newLoan(s.view.Charge), waiting: map[int32]*heldCalls{}, odd: map[span.ID]uint64{}}
	defer c.memory.repay()
	if err := c.count(ctx); err != nil {
		return err
	}
	for i, pair := range c.counts.pairs {
		parent, child := c.services.At(int(pair>>32)), c.services.At(int(uint32(pair)))
		err := table.AddCount([]traceql.Value{traceql.StringOf(string(parent)), traceql.StringOf(string(child))}, c.counts.counts[i])
		if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
			return err
		}
	}
	odd := s.newTraceSweep(q, w, nil)
	odd.waiting, odd.take = c.odd, resultsIn(w, begin)
	return odd.evaluateWaiting(ctx, 0)
}

func (c *callCounter) count(ctx context.Context) error {
	if err := c.findTraces(ctx); err != nil || len(c.keys) == 0 {
		return err
	}
	slices.Sort(c.keys)
	var groups []groupRef
	err := c.locateGroups(ctx, c.view.Blocks(span.AllTime.Millis()), c.keys, func(_ context.Context, g groupRef) error {
		_, g.newest = g.block.StartsIn(g.group).Millis()
		c.mu.Lock()
		defer c.mu.Unlock()
		groups = append(groups, g)
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(groups, func(a, b groupRef) int { return cmp.Compare(b.newest, a.newest) })
	c.runsLeft = make([]int32, len(c.keys))
	if groups, err = c.countRuns(ctx, groups); err != nil {
		return err
	}
	if err := c.holdTail(ctx); err != nil {
		return err
	}
	if err := round.Each(ctx, groups, GroupsAtOnce, c.takeGroup); err != nil {
		return err
	}
	var joiner callJoiner
	for _, held := range c.waiting { // which are in the tail alone
		joiner.join(c.window, held.trace, held.calls)
		if err := sched.Yield(ctx); err != nil {
			return err
		}
	}
	return c.addJoined(&joiner)
}

// findTraces also finds the odd ones in which two spans of the window have one id and one start.
func (c *callCounter) findTraces(ctx context.Context) error {
	all, err := traceql.Parse("{}", new(regex.Budget))
	if err != nil {
		return err
	}
	place := all.Place(traceql.Field{Intrinsic: traceql.TraceID})
	use := spanUse{once: true}
	use.begin = func(*traceql.Evaluator) resultVisitor {
		return func(_ uint64, values []traceql.Value) error {
			var id span.ID
			_, _ = hex.Decode(id[:], []byte(values[place].Text)) // which ID.String has made
			return c.meet(id.Key(c.seed))
		}
	}
	use.rows = func(f *frame) error {
		var keys []uint64
		err := f.eachRun(func(id *span.ID, _ []int32) { keys = append(keys, id.Key(c.seed)) })
		return cmp.Or(err, c.meet(keys...))
	}
	use.lookalike = func(s *span.Span) error {
		c.mu.Lock()
		c.odd[s.Trace] = s.Start
		c.mu.Unlock()
		return c.meet(s.Trace.Key(c.seed))
	}
	return c.sweepColumns(ctx, all, c.window, use)
}

func (c *callCounter) meet(keys ...uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.keys)
	c.places.Reserve(len(keys))
	for _, key := range keys {
		if next := int32(len(c.keys)); c.places.Add(key, next) == next {
			c.keys = append(c.keys, key)
		}
	}
	return c.memory.Add(metKeyBytes * (len(c.keys) - before))
}

// eachRun lends visit each run of chosen rows that are of one trace.
func (f *frame) eachRun(visit func(id *span.ID, rows []int32)) error {
	if err := f.need(block.TraceColumn); err != nil {
		return err
	}
	ids := &f.Vectors[block.TraceColumn]
	var id span.ID
	for rest := f.rows; len(rest) > 0; {
		first, n := ids.Bytes(int(rest[0])), 1
		for n < len(rest) && bytes.Equal(ids.Bytes(int(rest[n])), first) {
			n++
		}
		copy(id[:], first)
		visit(&id, rest[:n])
		rest = rest[n:]
	}
	return nil
}

// withRows lends use a frame of all the rows of a group that are in the view.
func (c *callCounter) withRows(ctx context.Context, g groupRef, needed []int, use func(*frame) error) error {
	needed = append(c.columnsToChoose(g, span.AllTime), needed...)
	slices.Sort(needed)
	return c.withFrame(ctx, g, slices.Compact(needed), func(f *frame) error {
		if err := f.choose(c.Scan, span.AllTime); err != nil {
			return err
		}
		return use(f)
	})
}

// countRuns returns those of some groups that have any. An index of traces may name others.
func (c *callCounter) countRuns(ctx context.Context, groups []groupRef) ([]groupRef, error) {
	isEmpty := map[groupRef]bool{}
	err := round.Each(ctx, groups, GroupsAtOnce, func(ctx context.Context, g groupRef) error {
		return c.withRows(ctx, g, []int{block.TraceColumn}, func(f *frame) error {
			var places []int32
			err := f.eachRun(func(id *span.ID, _ []int32) {
				if place := c.places.Find(id.Key(c.seed)); place >= 0 {
					places = append(places, place)
				}
			})
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, place := range places {
				c.runsLeft[place]++
			}
			isEmpty[g] = len(places) == 0
			return err
		})
	})
	return slices.DeleteFunc(groups, func(g groupRef) bool { return isEmpty[g] }), err
}

func (c *callCounter) holdTail(ctx context.Context) (failure error) {
	var place int32
	wanted := func(n *chunk.Run) bool {
		place = c.places.Find(n.Trace.Key(c.seed))
		return place >= 0 && c.inView(&n.Trace)
	}
	decoded := c.newChunk(ctx)
	for _, from := range c.candidates(span.AllTime, tail.PickKeys(c.keys)) {
		err := decoded.EachSpanOf(from.Data, wanted, func(s *span.Span) {
			failure = cmp.Or(failure, c.hold(place, &s.Trace, call{s.ID, s.Parent, s.Start, c.services.Add(s.Service)}))
		})
		if err := cmp.Or(err, failure, sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (c *callCounter) hold(place int32, trace *span.ID, calls ...call) error {
	held := c.waiting[place]
	if held == nil {
		held = &heldCalls{trace: *trace}
		c.waiting[place] = held
	}
	held.calls = append(held.calls, calls...)
	return c.memory.Add(callBytes * len(calls))
}

func (c *callCounter) takeGroup(ctx context.Context, g groupRef) error {
	needed := []int{block.TraceColumn, block.ServiceColumn, block.StartColumn, block.SpanColumn, block.ParentBackColumn, block.ParentColumn}
	return c.withRows(ctx, g, needed, func(f *frame) (failure error) {
		if err := f.need(needed...); err != nil {
			return err
		}
		v, services := f.Vectors, c.numberServices(&f.Vectors[block.ServiceColumn].Strings)
		var joiner callJoiner
		var calls []call
		var one span.Span
		err := f.eachRun(func(id *span.ID, rows []int32) {
			place := c.places.Find(id.Key(c.seed))
			if place < 0 || failure != nil {
				return
			}
			calls = calls[:0]
			for _, row := range rows {
				if !f.ReadParent(int(row), &one) {
					failure = f.Disagreement(int(row))
				}
				calls = append(calls, call{uint64(v[block.SpanColumn].Ints[row]), one.Parent, uint64(v[block.StartColumn].Ints[row]), services[v[block.ServiceColumn].Entry(int(row))]})
			}
			whole, err := c.endRun(place, id, calls)
			joiner.join(c.window, *id, whole)
			failure = cmp.Or(failure, err)
		})
		return cmp.Or(err, failure, c.addJoined(&joiner))
	})
}

func (c *callCounter) numberServices(names *columns.Strings) []int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	numbers, before := make([]int32, names.Len()), c.services.Size()
	for i := range numbers {
		numbers[i] = c.services.Add(names.At(i))
	}
	c.memory.Unpaid += c.services.Size() - before
	return numbers
}

// endRun returns all the calls of a trace if this is its last run.
func (c *callCounter) endRun(place int32, trace *span.ID, calls []call) ([]call, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.runsLeft[place]--; c.runsLeft[place] > 0 {
		return nil, c.hold(place, trace, calls...)
	}
	if held := c.waiting[place]; held != nil {
		delete(c.waiting, place)
		c.memory.Unpaid -= int64(callBytes * len(held.calls))
		calls = append(held.calls, calls...)
	}
	return calls, nil
}

// addJoined takes what a joiner has found.
func (c *callCounter) addJoined(j *callJoiner) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.counts.pairs)
	for _, t := range j.traces {
		if _, isOdd := c.odd[t.id]; isOdd || t.isOdd {
			c.odd[t.id] = t.start
			continue
		}
		for _, pair := range j.pairs[t.first:t.end] {
			c.counts.add(pair)
		}
	}
	return c.memory.Add(pairBytes * (len(c.counts.pairs) - before))
}
