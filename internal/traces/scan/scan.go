// Package scan answers one request about traces at one shard, from its tail and its blocks.
//
// Each kind of request takes the same steps:
//
//  1. It picks the tail's chunks and the blocks' row groups that the indexes do not rule out.
//  2. It reads them, as many at once as Limits.InFlight allows. A search goes newest first, and stops when the rest cannot change its answer.
//  3. It passes over the spans that its view must not see, and counts a retried span once.
//
// A lookup by trace id is in find.go and locate.go, a search by tags in search.go, and the lists of services and operations
// in names.go. TraceQL begins in traceql.go. It goes a column at a time (sweep_columns.go), unless it needs whole traces (sweep_traces.go).
//
// An answer has only spans of the view's tenant, keys and snapshot, none of a deleted trace, and none whose resource the
// credential may not read. So a chunk is read only through newChunk, a row group only through fetchGroup, and
// each trace is put to inView. A scan that would pass a limit fails, and never returns part of its answer.
package scan

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
)

// GroupsAtOnce is how many row groups one scan reads at once.
const GroupsAtOnce = 16

// Scan answers one request for one piece.
type Scan struct {
	view        signal.View
	seed        uint64
	recentBytes int64
	commits     []*tail.Commit
	deleted     span.IDSet
	inFlight    block.InFlight
	// across, unless it is nil, stands in for the view: see AnswerAcross.
	across *pieces
	// mu guards the results of the step that is running.
	mu sync.Mutex
}

// Limits bounds the memory of a scan, in bytes.
type Limits struct {
	InFlight int64 // of its blocks, that it fetches and decodes at once
	Recent   int64 // of the newest blocks' indexes, that a lookup keeps cached
}

// New returns a scan of a view's blocks, and of the commits of a tail that are visible in it.
func New(v signal.View, hasher *keys.Hasher, commits []*tail.Commit, limits Limits) (s *Scan, err error) {
	s = &Scan{view: v, seed: hasher.Seed(v.Tenant), recentBytes: limits.Recent, commits: commits, inFlight: block.NewInFlight(limits.InFlight)}
	s.deleted, err = span.DeletedFrom(&v)
	return s, err
}

// Answer returns the encoded reply to a request.
func (s *Scan) Answer(ctx context.Context, q protocol.Request) (_ []byte, err error) {
	limit := min(max(q.Limit, 1), protocol.MaxTraces)
	var hits []protocol.Hit
	switch q.Verb {
	case protocol.ServicesVerb, protocol.OperationsVerb:
		return s.names(ctx, q.Verb, &q.Filter)
	case protocol.MatchVerb, protocol.MeasureVerb, protocol.CallsVerb, protocol.ValuesVerb, protocol.CandidatesVerb, protocol.PartsVerb, protocol.ExportVerb:
		return s.answerTraceQL(ctx, &q)
	case protocol.EstimateVerb:
		return s.estimate(ctx, &q.Filter, limit)
	case protocol.FindVerb, protocol.OutlineVerb, protocol.SurveyVerb:
		for _, id := range q.IDs {
			hits = append(hits, protocol.Hit{ID: id})
		}
	case protocol.SearchVerb, protocol.SearchOutlineVerb, protocol.SearchIDsVerb:
		if hits, err = s.search(ctx, &q.Filter, limit, int64(q.Bytes)); err != nil {
			return nil, err
		}
		q.Filter.Window = span.AllTime
	default:
		return nil, refusal.Invalid.Errorf("a scan of traces has the unknown verb %q", q.Verb)
	}
	whole, err := s.describe(ctx, &q, hits)
	if err != nil {
		return nil, err
	}
	var reply wire.Writer
	wire.WriteList(&reply, whole, protocol.Found.Write)
	return reply.B, nil
}

// describe returns what a request wants to know of some traces.
func (s *Scan) describe(ctx context.Context, q *protocol.Request, hits []protocol.Hit) ([]protocol.Found, error) {
	switch q.Verb {
	case protocol.OutlineVerb, protocol.SearchOutlineVerb:
		return s.outline(ctx, hits, q.Filter.Window, q.Within)
	case protocol.SurveyVerb:
		return s.survey(ctx, hits, q.Filter.Window, q.Bytes)
	case protocol.SearchIDsVerb:
		ids := make([]protocol.Found, len(hits))
		for i, h := range hits {
			ids[i].Hit = h
		}
		return ids, nil
	}
	return s.find(ctx, hits, q.Filter.Window, q.Only...)
}

// candidates returns the view's chunks that have a run in the window whose entry is wanted.
func (s *Scan) candidates(w span.Window, wanted tail.Picker) []tail.Candidate {
	return tail.Candidates(s.commits, &s.view, w, wanted)
}

// inView must be asked about every trace that adds to an answer.
func (s *Scan) inView(id *span.ID) bool {
	return s.view.Keys.Contains(id.Key(s.seed)) && !s.deleted[*id]
}

// open is block.Open, and pays for the footer while that is read.
func (s *Scan) open(ctx context.Context, b signal.Block) (*block.Reader, error) {
	file, err := columns.OpenWithin(ctx, b, block.Schema, s.room)
	if err != nil {
		return nil, err
	}
	return block.ReaderOf(ctx, file)
}

// room waits for a place among the reads in flight, and borrows their memory.
func (s *Scan) room(ctx context.Context, bytes int64) (giveBack func(), err error) {
	leave, err := s.inFlight.Enter(ctx, bytes, block.AtOnce)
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
	block          *block.Reader
	group          int
	oldest, newest int64
}

// chooseGroups returns the row groups that overlap the view and the window, and that the indexes do not rule out.
func (s *Scan) chooseGroups(ctx context.Context, blocks []signal.Block, w span.Window, n narrowing) (chosen []groupRef, err error) {
	_, last := w.Millis()
	term := block.TermOf(s.seed, []byte(n.service), []byte(n.operation))
	err = round.Each(ctx, blocks, block.AtOnce, func(ctx context.Context, from signal.Block) error {
		b, err := s.open(ctx, from)
		if err != nil {
			return err
		}
		groups, err := b.Sift(ctx, b.GroupsByFooter(s.view.Tenant, w, n.shortest), n.tags, s.room)
		if err != nil || len(groups) == 0 {
			return err
		}
		// The index of terms is about a hundredth of the block, so it is not worth reading for what is left by a rare tag.
		if isRare := (len(n.tags) > 0 || n.shortest > 0) && 50*len(groups) <= len(b.Groups); !isRare {
			filters, err := b.Filters(ctx, s.inFlight)
			if err != nil {
				return err
			}
			groups = slices.DeleteFunc(groups, func(i int) bool { return !filters[i].Keys.Overlaps(s.view.Keys) || !filters[i].MayHold(term) })
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, i := range groups {
			oldest, newest := b.StartsIn(i).Millis()
			chosen = append(chosen, groupRef{b, i, oldest, min(newest, last)})
		}
		return nil
	})
	return chosen, err
}

// nextWave returns how many blocks to ask after some that had so many row groups to read.
// So a common span costs few requests, and a rare one few round trips.
func nextWave(blocks, groups int) int {
	if groups <= blocks {
		return min(8*blocks, block.AtOnce)
	}
	return min(2*blocks, block.AtOnce)
}

// groupVisitor is lent a reader that stands on a row group.
type groupVisitor func(context.Context, *block.GroupReader) error

// readGroup fetches some columns of a row group, or all for nil, and lends visit a reader of them.
func (s *Scan) readGroup(ctx context.Context, g groupRef, columns []int, visit groupVisitor) error {
	return s.fetchGroup(ctx, g, columns, func(ctx context.Context, r *block.GroupReader) error {
		if err := r.DecodeColumns(0, len(block.HeadColumns)); err != nil {
			return err
		}
		return visit(ctx, r)
	})
}

// fetchGroup is readGroup, but decodes no column.
func (s *Scan) fetchGroup(ctx context.Context, g groupRef, columns []int, visit groupVisitor) error {
	if columns == nil {
		columns = g.block.SpanColumns()
	}
	judge := s.newJudge(ctx)
	if judge != nil {
		columns = block.WithOrigins(columns)
	}
	memory := 2 * g.block.Groups[g.group].Size
	origins := block.PartFor(g.block.Origins, g.group)
	leave, err := s.inFlight.Enter(ctx, memory+2*origins.Memory, GroupsAtOnce)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.view.Borrow(memory); err != nil {
		return err
	}
	defer func() { _ = s.view.Borrow(-memory) }() // giving back cannot fail
	r := block.GroupReaders.Take()
	defer r.Release()
	var fetching round.Group
	defer func() { _ = fetching.Wait() }() // even after a panic, r is not released while it is written
	if slices.Contains(columns, block.OriginColumn) {
		fetching.Go(func() (err error) {
			r.Origins, err = g.block.Directory(ctx, origins, s.view.Borrow)
			return err
		})
	}
	pages, err := g.block.Revisit(ctx, []int{g.group}, columns)
	sched.Pause(ctx)
	if err := cmp.Or(err, fetching.Wait(), sched.Yield(ctx)); err != nil {
		return err
	}
	r.StandOn(g.block, pages[0])
	if judge != nil {
		if err := r.Hide(judge); err != nil {
			return err
		}
	}
	return visit(ctx, r)
}
