package traces

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
)

// How many blocks and row groups one scan reads at once, and how many bytes those may take.
const (
	blocksAtOnce = 64
	groupsAtOnce = 16
	maxScanBytes = 256 << 20
)

// scan answers one request for one piece.
type scan struct {
	view        signal.View
	seed        uint64
	recentBytes int64
	commits     []*commit
	deleted     idSet
	inFlight    inFlight
	// across, unless it is nil, stands in for the view: see answerAcross.
	across *pieces
	// mu guards the results of the step that is running.
	mu sync.Mutex
}

// inFlight is the width of a scan's fan-out, in bytes. The scan takes longer over heavy blocks.
type inFlight struct {
	bytes int64
	free  *semaphore.Weighted
}

func newInFlight(bytes int64) inFlight { return inFlight{bytes, semaphore.NewWeighted(bytes)} }

// enter waits until there is room for a read, of which at most atOnce may run however small
// they are. One that is larger than all the room goes alone.
func (f inFlight) enter(ctx context.Context, bytes, atOnce int64) (leave func(), err error) {
	weight := min(max(bytes, f.bytes/atOnce), f.bytes)
	if !f.free.TryAcquire(weight) {
		sched.Pause(ctx)
		if err := f.free.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	return func() { f.free.Release(weight) }, nil
}

func (t *tail) newScan(ctx context.Context, v signal.View) (s *scan, err error) {
	s = &scan{view: v, seed: t.hasher.Seed(v.Tenant), recentBytes: t.recentBytes, commits: t.visible(v), inFlight: newInFlight(t.within(ctx).scanBytes())}
	s.deleted, err = deletedFrom(&v)
	return s, err
}

// Scan implements signal.Tail.
func (t *tail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	q, err := decodeScanRequest(request)
	if err != nil {
		return nil, refusal.Invalid.Errorf("decode a scan of traces: %w", err)
	}
	s, err := t.newScan(ctx, v)
	if err != nil {
		return nil, err
	}
	limit := min(max(q.Limit, 1), MaxTraces)
	var hits []hit
	switch q.Verb {
	case servicesVerb, operationsVerb:
		return s.names(ctx, q.Verb, &q.Filter)
	case matchVerb, measureVerb, callsVerb, valuesVerb, candidatesVerb, partsVerb:
		return s.answerTraceQL(ctx, &q)
	case estimateVerb:
		return s.estimate(ctx, &q.Filter, limit)
	case findVerb, outlineVerb, surveyVerb:
		for _, id := range q.IDs {
			hits = append(hits, hit{id: id})
		}
	case searchVerb, searchOutlineVerb, searchIDsVerb:
		if hits, err = s.search(ctx, &q.Filter, limit); err != nil {
			return nil, err
		}
		q.Filter.Window = AllTime
	default:
		return nil, refusal.Invalid.Errorf("a scan of traces has the unknown verb %q", q.Verb)
	}
	whole, err := s.describe(ctx, &q, hits)
	if err != nil {
		return nil, err
	}
	var reply wire.Writer
	wire.WriteList(&reply, whole, found.write)
	return reply.B, nil
}

// describe returns what a request wants to know of some traces.
func (s *scan) describe(ctx context.Context, q *scanRequest, hits []hit) ([]found, error) {
	switch q.Verb {
	case outlineVerb, searchOutlineVerb:
		return s.outline(ctx, hits, q.Filter.Window, q.Within)
	case surveyVerb:
		return s.survey(ctx, hits, q.Filter.Window, q.Bytes)
	case searchIDsVerb:
		ids := make([]found, len(hits))
		for i, h := range hits {
			ids[i].hit = h
		}
		return ids, nil
	}
	return s.find(ctx, hits, q.Filter.Window, q.Only...)
}

// candidate is a chunk of the tail that may hold wanted spans, the newest of them at most this new.
type candidate struct {
	data   []byte
	newest int64
}

// candidates returns the view's chunks that have a run in the window whose entry is wanted.
func (s *scan) candidates(w Window, wanted picker) []candidate {
	return s.candidatesIn(s.commits, w, wanted)
}

func (s *scan) candidatesIn(commits []*commit, w Window, wanted picker) (chunks []candidate) {
	first, last := w.millis()
	for _, c := range commits {
		if c.newest < first || !wanted.commit(c) {
			continue
		}
		previous := -1
		for i := range c.entries {
			e := &c.entries[i]
			if !wanted.entry(e) || !w.meets(e.newest) || !s.view.Keys.Contains(e.key) || c.chunks[e.chunk].tenant != s.view.Tenant {
				continue
			}
			if int(e.chunk) != previous {
				chunks, previous = append(chunks, candidate{data: c.chunks[e.chunk].data}), int(e.chunk)
			}
			chunk := &chunks[len(chunks)-1]
			chunk.newest = max(chunk.newest, min(e.newest, last))
		}
	}
	return chunks
}

// inView must be asked about every trace that adds to an answer.
func (s *scan) inView(id *ID) bool { return s.view.Keys.Contains(id.key(s.seed)) && !s.deleted[*id] }

// open is openBlock, and pays for the footer while that is read.
func (s *scan) open(ctx context.Context, b signal.Block) (*block, error) {
	file, err := columns.OpenWithin(ctx, b, schema, s.room)
	if err != nil {
		return nil, err
	}
	return blockOf(ctx, file)
}

// room waits for a place among the reads in flight, and borrows their memory.
func (s *scan) room(ctx context.Context, bytes int64) (giveBack func(), err error) {
	leave, err := s.inFlight.enter(ctx, bytes, blocksAtOnce)
	if err != nil {
		return nil, err
	}
	if err := s.view.Borrow(bytes); err != nil {
		leave()
		return nil, err
	}
	return func() {
		_ = s.view.Borrow(-bytes) // giving back cannot fail
		leave()
	}, nil
}

// groupRef is a row group that a scan means to read.
type groupRef struct {
	block          *block
	group          int
	oldest, newest int64
}

// chooseGroups returns the row groups that overlap the view and the window, and that the indexes do not rule out.
func (s *scan) chooseGroups(ctx context.Context, blocks []signal.Block, w Window, n narrowing) (chosen []groupRef, err error) {
	_, last := w.millis()
	term := termOf(s.seed, []byte(n.service), []byte(n.operation))
	err = round.Each(ctx, blocks, blocksAtOnce, func(ctx context.Context, from signal.Block) error {
		b, err := s.open(ctx, from)
		if err != nil {
			return err
		}
		groups, err := b.Sift(ctx, b.groupsByFooter(s.view.Tenant, w, n.shortest), n.tags, s.room)
		if err != nil || len(groups) == 0 {
			return err
		}
		// The index of terms is about a hundredth of the block, so it is not worth reading for what is left by a rare tag.
		if isRare := (len(n.tags) > 0 || n.shortest > 0) && 50*len(groups) <= len(b.Groups); !isRare {
			filters, err := b.filters(ctx, s.inFlight)
			if err != nil {
				return err
			}
			groups = slices.DeleteFunc(groups, func(i int) bool { return !filters[i].keys.Overlaps(s.view.Keys) || !filters[i].MayHold(term) })
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, i := range groups {
			oldest, newest := b.startsIn(i).millis()
			chosen = append(chosen, groupRef{b, i, oldest, min(newest, last)})
		}
		return nil
	})
	return chosen, err
}

// groupsByFooter returns the row groups that may have a span of a tenant, in a window, that lasts at least so long.
func (b *block) groupsByFooter(tenant string, w Window, shortest time.Duration) (groups []int) {
	for i := range b.Groups {
		starts := b.startsIn(i)
		overlaps := starts.Start <= w.End && w.Start <= starts.End
		if overlaps && (i >= len(b.Longest) || b.Longest[i] >= shortest) && b.mayHold(tenant, i, i+1) {
			groups = append(groups, i)
		}
	}
	return groups
}

// startsIn returns a window that has the starts of a row group's spans.
func (b *block) startsIn(group int) Window {
	oldest, newest := b.Groups[group].Bounds(startColumn)
	if oldest < 0 { // as the times after 2262 are, in the footer
		return AllTime
	}
	return Window{uint64(oldest), uint64(newest)}
}

// nextWave returns how many blocks to ask after some that had so many row groups to read.
// So a common span costs few requests, and a rare one few round trips.
func nextWave(blocks, groups int) int {
	if groups <= blocks {
		return min(8*blocks, blocksAtOnce)
	}
	return min(2*blocks, blocksAtOnce)
}

// groupVisitor is lent a reader that stands on a row group.
type groupVisitor func(context.Context, *groupReader) error

// readGroup fetches some columns of a row group, or all for nil, and lends visit a reader of them.
func (s *scan) readGroup(ctx context.Context, g groupRef, columns []int, visit groupVisitor) error {
	return s.fetchGroup(ctx, g, columns, func(ctx context.Context, r *groupReader) error {
		if err := r.decode(0, len(headColumns)); err != nil {
			return err
		}
		return visit(ctx, r)
	})
}

// fetchGroup is readGroup, but decodes no column.
func (s *scan) fetchGroup(ctx context.Context, g groupRef, columns []int, visit groupVisitor) error {
	judge := s.newJudge(ctx)
	if judge != nil {
		columns = withOrigins(columns)
	}
	memory := 2 * g.block.Groups[g.group].Size
	origins := partFor(g.block.Origins, g.group)
	leave, err := s.inFlight.enter(ctx, memory+2*origins.Memory, groupsAtOnce)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.view.Borrow(memory); err != nil {
		return err
	}
	defer func() { _ = s.view.Borrow(-memory) }() // giving back cannot fail
	r := groupReaders.Take()
	defer r.release()
	var fetching round.Group
	defer func() { _ = fetching.Wait() }() // even after a panic, r is not released while it is written
	if columns == nil || slices.Contains(columns, originColumn) {
		fetching.Go(func() (err error) {
			r.origins, err = g.block.directory(ctx, origins, s.view.Borrow)
			return err
		})
	}
	pages, err := g.block.Revisit(ctx, []int{g.group}, columns)
	sched.Pause(ctx)
	if err := cmp.Or(err, fetching.Wait(), sched.Yield(ctx)); err != nil {
		return err
	}
	r.standOn(g.block, pages[0])
	if judge != nil {
		if err := r.hide(judge); err != nil {
			return err
		}
	}
	return visit(ctx, r)
}
