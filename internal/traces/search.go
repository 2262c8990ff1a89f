package traces

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/traceql"
)

const (
	// maxSearchedSpans limits the spans of its own tenant that one piece reads from blocks for one search.
	maxSearchedSpans = 16 << 20
	// estimatedBlocks is how many of the newest blocks an estimate looks at.
	estimatedBlocks = 16
)

var errTooManySearched = refusal.OverLimit.Errorf("the search passes the limit of %d spans read in one shard: narrow its time, service or operation", maxSearchedSpans)

// Filter is what a search asks of a span. Its empty fields, the window aside, ask nothing.
type Filter struct {
	Window
	Service, Operation       string
	MinDuration, MaxDuration time.Duration
	// Tags must each be among the tags of the span, its resource or its events.
	Tags map[string]string
	// MoreTags are like Tags, and have the further values of their keys.
	MoreTags []WantedTag
}

// WantedTag is a tag that a search asks for.
type WantedTag struct{ Key, Text string }

// Want adds a tag to those that a span must have.
func (f *Filter) Want(key, text string) {
	if f.Tags == nil {
		f.Tags = map[string]string{}
	}
	if _, repeated := f.Tags[key]; repeated {
		f.MoreTags = append(f.MoreTags, WantedTag{key, text})
	} else {
		f.Tags[key] = text
	}
}

// matchesHead tests all but the tags.
func (f *Filter) matchesHead(s *Span) bool {
	return f.matchesService(s.Service) && (f.Operation == "" || f.Operation == string(s.Name)) && f.matchesTimes(s.Start, s.End)
}

func (f *Filter) matchesService(service []byte) bool {
	return f.Service == "" || f.Service == string(service)
}

func (f *Filter) matchesTimes(start, end uint64) bool {
	duration := traceql.Between(start, end)
	return f.Start <= start && start <= f.End && f.MinDuration <= duration && (f.MaxDuration == 0 || duration <= f.MaxDuration)
}

// tagMatcher tests the tags of one span after another.
type tagMatcher struct{ want, missing []WantedTag }

func newTagMatcher(f *Filter) *tagMatcher {
	m := &tagMatcher{want: slices.Clone(f.MoreTags)}
	for key, text := range f.Tags {
		m.want = append(m.want, WantedTag{key, text})
	}
	return m
}

func (m *tagMatcher) matches(s *Span) bool {
	m.missing = append(m.missing[:0], m.want...)
	if len(m.missing) == 0 || m.completedBy(s.Tags()) || m.completedBy(s.ResourceTags()) {
		return true
	}
	for e := range s.Events() {
		if m.completedBy(e.Tags()) {
			return true
		}
	}
	return false
}

// completedBy takes some tags off those that are missing, and reports whether none is left.
func (m *tagMatcher) completedBy(tags iter.Seq[Tag]) bool {
	tags(m.strike)
	return len(m.missing) == 0
}

func (m *tagMatcher) strike(t Tag) (more bool) {
	m.missing = slices.DeleteFunc(m.missing, func(w WantedTag) bool { return t.is(w.Key, w.Text) })
	return len(m.missing) > 0
}

// hit is a trace, and the start of its newest matching span.
type hit struct {
	id    ID
	start uint64
}

// compareHits puts the better hit first.
func compareHits(a, b hit) int {
	return cmp.Or(cmp.Compare(b.start, a.start), bytes.Compare(a.id[:], b.id[:]))
}

// ranking holds the best hits so far, best first, one for each trace.
type ranking struct {
	limit int
	hits  []hit
}

// admits reports whether h is good enough to enter.
func (r *ranking) admits(h hit) bool {
	return len(r.hits) < r.limit || compareHits(h, r.hits[r.limit-1]) < 0
}

// closedTo reports that no span could enter that starts in this millisecond or earlier.
func (r *ranking) closedTo(millis int64) bool {
	return len(r.hits) == r.limit && millis < int64(r.hits[r.limit-1].start/nanosPerMilli)
}

func (r *ranking) offer(h hit) {
	if !r.admits(h) {
		return
	}
	if i := slices.IndexFunc(r.hits, func(o hit) bool { return o.id == h.id }); i >= 0 {
		h.start = max(h.start, r.hits[i].start)
		r.hits = slices.Delete(r.hits, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(r.hits, h, compareHits)
	r.hits = slices.Insert(r.hits, i, h)
	r.hits = r.hits[:min(len(r.hits), r.limit)]
}

// searching goes through chunks and row groups newest first, and stops when
// none of those that are left could hold a better hit. Repeated spans do no harm.
type searching struct {
	*scan
	filter   *Filter
	best     ranking
	searched int
}

func (s *scan) search(ctx context.Context, f *Filter, limit int) ([]hit, error) {
	q := searching{scan: s, filter: f, best: ranking{limit: limit}}
	if err := q.inTail(ctx, f.Operation != "" || len(f.Tags) > 0); err != nil {
		return nil, err
	}
	blocks := s.view.Blocks(f.millis())
	for wave := 2; len(blocks) > 0 && !q.best.closedTo(blocks[0].Contents().MaxTime); {
		n := min(wave, len(blocks))
		groups, err := q.groupsIn(ctx, blocks[:n])
		if err != nil {
			return nil, err
		}
		if err := q.inGroups(ctx, groups); err != nil {
			return nil, err
		}
		blocks, wave = blocks[n:], nextWave(wave, len(groups))
	}
	return q.best.hits, nil
}

// groupsIn returns the row groups that may have the filter's service, operation and tags, newest first.
func (q *searching) groupsIn(ctx context.Context, blocks []signal.Block) ([]groupRef, error) {
	f := q.filter
	n := narrowing{service: f.Service, operation: f.Operation, tags: wantedTerms(newTagMatcher(f).want), shortest: f.MinDuration}
	groups, err := q.chooseGroups(ctx, blocks, f.Window, n)
	slices.SortFunc(groups, func(a, b groupRef) int { return cmp.Compare(b.newest, a.newest) })
	return groups, err
}

// estimate replies with some times, each likely to have a matching trace of its
// own at or after it. It reads no row group: it takes the likely hits in the tail, and
// the oldest time of each group that the index says has a match.
func (s *scan) estimate(ctx context.Context, f *Filter, limit int) ([]byte, error) {
	q := searching{scan: s, filter: f, best: ranking{limit: limit}}
	if err := q.inTail(ctx, len(f.Tags) > 0); err != nil {
		return nil, err
	}
	var times []uint64
	for _, h := range q.best.hits {
		times = append(times, h.start)
	}
	if indexed := len(f.Tags) == 0 && f.MinDuration == 0 && f.MaxDuration == 0; indexed && len(times) < limit {
		blocks := s.view.Blocks(f.millis())
		groups, err := q.groupsIn(ctx, blocks[:min(len(blocks), estimatedBlocks)])
		if err != nil {
			return nil, err
		}
		for _, g := range groups[:min(len(groups), limit-len(times))] {
			times = append(times, uint64(g.oldest)*nanosPerMilli)
		}
	}
	var reply wire.Writer
	wire.WriteList(&reply, times, func(t uint64, w *wire.Writer) { w.Fixed(t) })
	return reply.B, nil
}

// inTail first looks at spans' stubs. Unless it is to confirm them, it takes a name's mark for the name, and ignores tags.
func (q *searching) inTail(ctx context.Context, confirm bool) error {
	ofService := pickService(q.filter.Service)
	useful := picker{func(c *commit) bool { return !q.best.closedTo(c.newest) && ofService.commit(c) }, ofService.entry}
	// The last commits mostly have the newest spans, and then rule out the others.
	for rest, wave := q.commits, 32; len(rest) > 0; wave *= 2 {
		from := max(len(rest)-wave, 0)
		if err := q.inChunks(ctx, q.candidatesIn(rest[from:], q.filter.Window, useful), confirm); err != nil {
			return err
		}
		rest = rest[:from]
	}
	return nil
}

func (q *searching) inChunks(ctx context.Context, chunks []candidate, confirm bool) error {
	slices.SortFunc(chunks, func(a, b candidate) int { return cmp.Compare(b.newest, a.newest) })
	mark := markOf([]byte(q.filter.Operation))
	wanted := func(n *run) bool {
		h, ok := q.likelyHit(n, mark)
		if ok && !confirm {
			q.best.offer(h)
		}
		return ok && confirm
	}
	tags := newTagMatcher(q.filter)
	offer := func(s *Span) {
		if h := (hit{s.Trace, s.Start}); q.filter.matchesHead(s) && q.best.admits(h) && tags.matches(s) {
			q.best.offer(h)
		}
	}
	c := q.newChunk(ctx)
	for _, from := range chunks {
		if q.best.closedTo(from.newest) {
			break
		}
		if err := cmp.Or(c.eachSpanOf(from.data, wanted, offer), sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// likelyHit returns the best hit that a run's stubs allow, if the ranking would admit it. mark is the operation's.
func (q *searching) likelyHit(n *run, mark uint16) (h hit, ok bool) {
	if !q.filter.matchesService(n.service) || q.best.closedTo(n.newest) {
		return h, false
	}
	h.id = n.trace
	for s := n.readStubs(); s.next(); {
		if (q.filter.Operation == "" || s.mark == mark) && q.filter.matchesTimes(s.start, s.end) {
			h.start = max(h.start, s.start)
			ok = true
		}
	}
	return h, ok && q.best.admits(h) && q.inView(&n.trace)
}

func (q *searching) inGroups(ctx context.Context, groups []groupRef) error {
	columns := headColumns
	if len(q.filter.Tags) > 0 {
		columns = nil
	}
	for wave := 4; ; wave = min(2*wave, groupsAtOnce) {
		n := 0
		for n < min(wave, len(groups)) && !q.best.closedTo(groups[n].newest) {
			n++
		}
		if n == 0 {
			return nil
		}
		if q.searched > maxSearchedSpans {
			return errTooManySearched
		}
		err := round.Each(ctx, groups[:n], n, func(ctx context.Context, g groupRef) error { return q.readGroup(ctx, g, columns, q.inGroup) })
		if err != nil {
			return err
		}
		groups = groups[n:]
	}
}

func (q *searching) inGroup(ctx context.Context, r *groupReader) error {
	q.mu.Lock()
	best := ranking{q.best.limit, slices.Clone(q.best.hits)}
	q.mu.Unlock()
	var s Span
	searched := 0
	tags := newTagMatcher(q.filter)
	for row := r.Rows - 1; row >= 0; row-- {
		if row%pieceRows == 0 {
			if err := sched.Yield(ctx); err != nil {
				return err
			}
		}
		if string(r.tenant(row)) != q.view.Tenant {
			continue
		}
		searched++
		r.readHead(row, &s)
		h := hit{s.Trace, s.Start}
		if !q.filter.matchesHead(&s) || !best.admits(h) || !q.inView(&s.Trace) {
			continue
		}
		if len(tags.want) > 0 {
			if err := r.readRest(row, &s); err != nil {
				return err
			}
		}
		if tags.matches(&s) {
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
