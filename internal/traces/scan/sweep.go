package scan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
	"pail/internal/traces/traceql"
)

// chunksInFirstWave is how many chunks of the tail a sweep reads before it first asks whether it may stop.
const chunksInFirstWave = 64

// sweep finds the spans of a window that a TraceQL query may yield. It reads the tail and then the blocks, each
// newest first and in waves that grow. Of the blocks it reads only the row groups that the indexes
// do not rule out, and only some columns. A span that was sent twice may be found twice.
type sweep struct {
	*Scan
	query  *traceql.Query
	window span.Window
	// fields are those of the query's that it reads, and projection has them.
	fields     []traceql.Field
	projection *block.Projection

	// begin returns what is lent the spans that one goroutine finds.
	begin func(*traceql.Evaluator) spanVisitor
	// settle is called between waves. No span is still to come that starts after the millisecond given.
	settle func(ctx context.Context, horizon int64) error
	// closedTo, unless it is nil, reports that no span is wanted that starts in this millisecond or earlier.
	closedTo func(millis int64) bool

	// reader, unless it is nil, reads in place of the sweep itself, which then needs no begin.
	reader sweepReader

	service  string // that every span must have, unless it is empty
	searched atomic.Int64
}

// sweepReader reads what a sweep has chosen. It is given several row groups at once.
type sweepReader interface {
	inChunks(ctx context.Context, chunks []tail.Candidate) error
	inGroup(ctx context.Context, g groupRef) error
}

type spanVisitor func(*span.Span, []traceql.Value) error

func (s *sweep) wants(newest int64) bool { return s.closedTo == nil || !s.closedTo(newest) }

func newestOf(blocks []signal.Block) int64 {
	if len(blocks) == 0 {
		return math.MinInt64
	}
	return blocks[0].Contents().MaxTime
}

func (s *sweep) run(ctx context.Context) error {
	narrow := narrowingOf(s.query)
	s.service = narrow.service
	if s.reader == nil {
		s.reader = s
	}
	blocks := s.view.Blocks(s.window.Millis())
	if err := s.inTail(ctx, newestOf(blocks)); err != nil {
		return err
	}
	for wave := s.firstWave(2, block.AtOnce); len(blocks) > 0 && s.wants(newestOf(blocks)); {
		n := min(wave, len(blocks))
		groups, err := s.chooseGroups(ctx, blocks[:n], s.window, narrow)
		if err != nil {
			return err
		}
		blocks, wave = blocks[n:], nextWave(wave, len(groups))
		if err := s.inGroups(ctx, groups, newestOf(blocks)); err != nil {
			return err
		}
	}
	return nil
}

// firstWave is small only for a sweep that may stop early.
func (s *sweep) firstWave(small, full int) int {
	if s.closedTo == nil {
		return full
	}
	return small
}

// sieve returns a visitor, for one goroutine, that passes on the spans which the query may yield.
func (s *sweep) sieve(ctx context.Context, memory *loan, begin func(*traceql.Evaluator) spanVisitor) func(*span.Span) error {
	fields := span.NewFieldReader(s.query.Fields, s.fields, memory.Add)
	ev := s.query.Evaluator(ctx, memory.Add)
	visit := begin(ev)
	return func(span *span.Span) error {
		values, err := fields.Read(span)
		if err != nil {
			return err
		}
		if passes, err := ev.MayYield(values); err != nil || !passes {
			return err
		}
		return visit(span, values)
	}
}

func (s *sweep) inTail(ctx context.Context, horizon int64) error {
	chunks := s.candidates(s.window, tail.PickService(s.service))
	slices.SortFunc(chunks, func(a, b tail.Candidate) int { return cmp.Compare(b.Newest, a.Newest) })
	for wave := chunksInFirstWave; len(chunks) > 0 && s.wants(chunks[0].Newest); wave *= 2 {
		n := min(wave, len(chunks))
		if err := s.reader.inChunks(ctx, chunks[:n]); err != nil {
			return err
		}
		if err := s.settle(ctx, max(horizon, chunks[n-1].Newest)); err != nil {
			return err
		}
		chunks = chunks[n:]
	}
	return nil
}

func (s *sweep) inChunks(ctx context.Context, chunks []tail.Candidate) error {
	memory := newLoan(s.view.Charge)
	defer memory.repay()
	sieve := s.sieve(ctx, memory, s.begin)
	c := s.newChunk(ctx)
	for _, from := range chunks {
		if err := s.inChunk(ctx, &c, from.Data, sieve); err != nil {
			return err
		}
	}
	return nil
}

// inChunk lends visit the spans of a chunk that are in the view and the window. They come in the same order each time.
func (s *sweep) inChunk(ctx context.Context, c *chunk.Reader, data []byte, visit func(*span.Span) error) (failure error) {
	wanted := func(n *chunk.Run) bool {
		return (s.service == "" || s.service == string(n.Service)) && s.window.Meets(n.Newest) && s.inView(&n.Trace)
	}
	err := c.EachSpanOf(data, wanted, func(span *span.Span) {
		if failure == nil && s.window.Has(span.Start) {
			failure = visit(span)
		}
	})
	return cmp.Or(err, failure, sched.Yield(ctx))
}

func (s *sweep) inGroups(ctx context.Context, groups []groupRef, horizon int64) error {
	slices.SortFunc(groups, func(a, b groupRef) int { return cmp.Compare(b.newest, a.newest) })
	for wave := s.firstWave(4, GroupsAtOnce); len(groups) > 0 && s.wants(groups[0].newest); wave = min(2*wave, GroupsAtOnce) {
		if s.searched.Load() > MaxSearchedSpans {
			return ErrTooManySearched
		}
		n := min(wave, len(groups))
		if err := round.Each(ctx, groups[:n], n, s.reader.inGroup); err != nil {
			return err
		}
		if err := s.settle(ctx, max(horizon, groups[n-1].newest)); err != nil {
			return err
		}
		groups = groups[n:]
	}
	return nil
}

func (s *sweep) inGroup(ctx context.Context, g groupRef) error {
	return s.readGroup(ctx, g, s.projection.ColumnsIn(g.block.Layout), s.inRows)
}

func (s *sweep) inRows(ctx context.Context, r *block.GroupReader) error {
	readRest, err := r.RowReader(s.projection)
	if err != nil {
		return err
	}
	memory := newLoan(s.view.Charge)
	defer memory.repay()
	sieve := s.sieve(ctx, memory, s.begin)
	var span span.Span
	var searched int64
	for row := range r.Rows {
		if row%block.PieceRows == 0 {
			if err := sched.Yield(ctx); err != nil {
				return err
			}
		}
		r.ReadHead(row, &span)
		if !s.window.Has(span.Start) || string(r.Tenant(row)) != s.view.Tenant || !s.inView(&span.Trace) {
			continue
		}
		searched++
		if err := readRest(row, &span); err != nil {
			return err
		}
		if err := sieve(&span); err != nil {
			return err
		}
	}
	s.searched.Add(searched)
	return nil
}

// loan is a Tab for memory that is given back before the scan ends.
type loan struct {
	signal.Tab
	paid int64
}

func newLoan(charge func(bytes int64) error) *loan {
	l := new(loan)
	l.Charge = func(bytes int64) error {
		err := charge(bytes)
		if err == nil {
			l.paid += bytes
		}
		return err
	}
	return l
}

func (l *loan) repay() {
	if l.paid != 0 {
		_ = l.Charge(-l.paid) // giving back cannot fail
	}
}
