package scan

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
)

const (
	// MaxSearchedSpans limits the spans of its own tenant that one piece reads from blocks for one search.
	MaxSearchedSpans = 16 << 20
	// estimatedBlocks is how many of the newest blocks an estimate looks at.
	estimatedBlocks = 16
)

var ErrTooManySearched = refusal.OverLimit.Errorf("the search passes the limit of %d spans read in one shard: narrow its time, service or operation", MaxSearchedSpans)

// ranking holds the best hits so far, best first, one for each trace.
type ranking struct {
	limit int
	hits  []protocol.Hit
}

// admits reports whether h is good enough to enter.
func (r *ranking) admits(h protocol.Hit) bool {
	return len(r.hits) < r.limit || protocol.CompareHits(h, r.hits[r.limit-1]) < 0
}

// closedTo reports that no span could enter that starts in this millisecond or earlier.
func (r *ranking) closedTo(millis int64) bool {
	return len(r.hits) == r.limit && millis < int64(r.hits[r.limit-1].Start/span.NanosPerMilli)
}

func (r *ranking) offer(h protocol.Hit) {
	if !r.admits(h) {
		return
	}
	if i := slices.IndexFunc(r.hits, func(o protocol.Hit) bool { return o.ID == h.ID }); i >= 0 {
		h.Start = max(h.Start, r.hits[i].Start)
		r.hits = slices.Delete(r.hits, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(r.hits, h, protocol.CompareHits)
	r.hits = slices.Insert(r.hits, i, h)
	r.hits = r.hits[:min(len(r.hits), r.limit)]
}

// searching goes through chunks and row groups newest first, and stops when
// none of those that are left could hold a better hit. Repeated spans do no harm.
type searching struct {
	*Scan
	filter   *span.Filter
	best     ranking
	searched int
	// ahead is how many more bytes of row groups to fetch whole, so that the spans of their hits need no other round trip.
	ahead int64
}

// search begins with small waves, which spare a common span most of its reads, unless it may read ahead. See protocol.Request.Bytes.
func (s *Scan) search(ctx context.Context, f *span.Filter, limit int, ahead int64) ([]protocol.Hit, error) {
	q := searching{Scan: s, filter: f, best: ranking{limit: limit}, ahead: ahead}
	wave, groupWave := 2, 4
	if ahead > 0 {
		wave, groupWave = estimatedBlocks, GroupsAtOnce
	}
	if err := q.inTail(ctx, f.Operation != "" || len(f.Tags) > 0); err != nil {
		return nil, err
	}
	blocks := s.view.Blocks(f.Millis())
	for len(blocks) > 0 && !q.best.closedTo(blocks[0].Contents().MaxTime) {
		n := min(wave, len(blocks))
		groups, err := q.groupsIn(ctx, blocks[:n])
		if err != nil {
			return nil, err
		}
		if err := q.inGroups(ctx, groups, groupWave); err != nil {
			return nil, err
		}
		blocks, wave = blocks[n:], nextWave(wave, len(groups))
	}
	return q.best.hits, nil
}

// groupsIn returns the row groups that may have the filter's service, operation and tags, newest first.
func (q *searching) groupsIn(ctx context.Context, blocks []signal.Block) ([]groupRef, error) {
	f := q.filter
	n := narrowing{service: f.Service, operation: f.Operation, tags: span.WantedTerms(span.NewTagMatcher(f).Want), shortest: f.MinDuration}
	groups, err := q.chooseGroups(ctx, blocks, f.Window, n)
	slices.SortFunc(groups, func(a, b groupRef) int { return cmp.Compare(b.newest, a.newest) })
	return groups, err
}

// estimate replies with some times, each likely to have a matching trace of its
// own at or after it. It reads no row group: it takes the likely hits in the tail, and
// the oldest time of each group that the index says has a match.
func (s *Scan) estimate(ctx context.Context, f *span.Filter, limit int) ([]byte, error) {
	q := searching{Scan: s, filter: f, best: ranking{limit: limit}}
	if err := q.inTail(ctx, len(f.Tags) > 0); err != nil {
		return nil, err
	}
	var times []uint64
	for _, h := range q.best.hits {
		times = append(times, h.Start)
	}
	if f.IsIndexed() && len(times) < limit {
		blocks := s.view.Blocks(f.Millis())
		groups, err := q.groupsIn(ctx, blocks[:min(len(blocks), estimatedBlocks)])
		if err != nil {
			return nil, err
		}
		for _, g := range groups[:min(len(groups), limit-len(times))] {
			times = append(times, uint64(g.oldest)*span.NanosPerMilli)
		}
	}
	var reply wire.Writer
	wire.WriteList(&reply, times, func(t uint64, w *wire.Writer) { w.Fixed(t) })
	return reply.B, nil
}

// inTail first looks at spans' stubs. Unless it is to confirm them, it takes a name's mark for the name, and ignores tags.
func (q *searching) inTail(ctx context.Context, confirm bool) error {
	useful := tail.PickService(q.filter.Service).Unless(q.best.closedTo)
	// The last commits mostly have the newest spans, and then rule out the others.
	for rest, wave := q.commits, 32; len(rest) > 0; wave *= 2 {
		from := max(len(rest)-wave, 0)
		if err := q.inChunks(ctx, tail.Candidates(rest[from:], &q.view, q.filter.Window, useful), confirm); err != nil {
			return err
		}
		rest = rest[:from]
	}
	return nil
}

func (q *searching) inChunks(ctx context.Context, chunks []tail.Candidate, confirm bool) error {
	slices.SortFunc(chunks, func(a, b tail.Candidate) int { return cmp.Compare(b.Newest, a.Newest) })
	mark := chunk.MarkOf([]byte(q.filter.Operation))
	wanted := func(n *chunk.Run) bool {
		h, ok := q.likelyHit(n, mark)
		if ok && !confirm {
			q.best.offer(h)
		}
		return ok && confirm
	}
	tags := span.NewTagMatcher(q.filter)
	offer := func(s *span.Span) {
		if h := (protocol.Hit{ID: s.Trace, Start: s.Start}); q.filter.MatchesHead(s) && q.best.admits(h) && tags.Matches(s) {
			q.best.offer(h)
		}
	}
	c := q.newChunk(ctx)
	for _, from := range chunks {
		if q.best.closedTo(from.Newest) {
			break
		}
		if err := cmp.Or(c.EachSpanOf(from.Data, wanted, offer), sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// likelyHit returns the best hit that a run's stubs allow, if the ranking would admit it. mark is the operation's.
func (q *searching) likelyHit(n *chunk.Run, mark uint16) (h protocol.Hit, ok bool) {
	if !q.filter.MatchesService(n.Service) || q.best.closedTo(n.Newest) {
		return h, false
	}
	h.ID = n.Trace
	for s := n.ReadStubs(); s.Next(); {
		if (q.filter.Operation == "" || s.Mark == mark) && q.filter.MatchesTimes(s.Start, s.End) {
			h.Start = max(h.Start, s.Start)
			ok = true
		}
	}
	return h, ok && q.best.admits(h) && q.inView(&n.Trace)
}

func (q *searching) inGroups(ctx context.Context, groups []groupRef, wave int) error {
	for ; ; wave = min(2*wave, GroupsAtOnce) {
		n := 0
		for n < min(wave, len(groups)) && !q.best.closedTo(groups[n].newest) {
			n++
		}
		if n == 0 {
			return nil
		}
		if q.searched > MaxSearchedSpans {
			return ErrTooManySearched
		}
		columns := map[groupRef][]int{}
		for _, g := range groups[:n] {
			columns[g] = q.columnsFor(g)
		}
		err := round.Each(ctx, groups[:n], n, func(ctx context.Context, g groupRef) error { return q.readGroup(ctx, g, columns[g], q.inGroup) })
		if err != nil {
			return err
		}
		groups = groups[n:]
	}
}

// columnsFor returns those to fetch of the next row group, or nil for all.
func (q *searching) columnsFor(g groupRef) []int {
	if q.ahead -= g.block.Groups[g.group].Span(0, len(g.block.Columns)).Length; q.ahead >= 0 || len(q.filter.Tags) > 0 {
		return nil
	}
	return block.HeadColumns
}

func (q *searching) inGroup(ctx context.Context, r *block.GroupReader) error {
	q.mu.Lock()
	best := ranking{q.best.limit, slices.Clone(q.best.hits)}
	q.mu.Unlock()
	var s span.Span
	searched := 0
	tags := span.NewTagMatcher(q.filter)
	for row := r.Rows - 1; row >= 0; row-- {
		if row%block.PieceRows == 0 {
			if err := sched.Yield(ctx); err != nil {
				return err
			}
		}
		if string(r.Tenant(row)) != q.view.Tenant {
			continue
		}
		searched++
		r.ReadHead(row, &s)
		h := protocol.Hit{ID: s.Trace, Start: s.Start}
		if !q.filter.MatchesHead(&s) || !best.admits(h) || !q.inView(&s.Trace) {
			continue
		}
		if len(tags.Want) > 0 {
			if err := r.ReadRest(row, &s); err != nil {
				return err
			}
		}
		if tags.Matches(&s) {
			best.offer(h)
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.searched += searched
	for _, h := range best.hits {
		q.best.offer(h)
	}
	return nil
}
