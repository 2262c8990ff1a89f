package logs

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/logs/block"
	"pail/internal/logs/derive"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// Before format 3, every group took its key from its write. Its retry may now take one from its stream, and lie in another
// shard of the same service. The first copy is then the one that counts, so the retry's shard must know of it. That copy
// never changes and is in every snapshot that has the retry, so the shard looks for itself, and asks no other.

// findInherited returns the selected groups of the view that an earlier release has stored outside it.
func (s *source) findInherited(ctx context.Context, sel *logql.Selection) (block.Groups, error) {
	if s.view.Inherited == nil {
		return block.Groups{}, nil
	}
	var retries []group.Header
	minTime, maxTime := sel.Window.Bounds()
	minTime = max(minTime, 0)
	for _, rest := range restOfServices(s.view.Keys) {
		own := *s
		own.view.Keys = s.view.Keys.Clip(keys.Range{Lo: rest.Lo &^ math.MaxUint32, Hi: rest.Hi | math.MaxUint32})
		for _, times := range joinSpans(s.view.Inherited.Spans(rest, group.Millis(minTime), group.Millis(maxTime))) {
			found, err := own.retriesOf(ctx, rest, streamsBetween(sel, max(times.minTime, minTime), min(times.maxTime, maxTime)))
			if err != nil {
				return block.Groups{}, err
			}
			retries = append(retries, found...)
		}
	}
	return block.GroupsOf(retries), s.Charge(copyBytes * int64(len(retries)))
}

// allowForOldLevels keeps hints from choosing the copy that counts, where a row and its retry may have two levels.
// Those about the level would hide one copy, and always go. The others go once a scan has met two such copies.
func (sc *scan) allowForOldLevels(o *once) {
	sel := sc.sel
	if sc.view.Inherited == nil || !sel.HasHints() || !sel.Needs(derive.LevelName) {
		return
	}
	if minTime, maxTime := sel.Window.Bounds(); len(sc.view.Inherited.Spans(sc.view.Keys, group.Millis(minTime), group.Millis(maxTime))) == 0 {
		return
	}
	sel.Equals = slices.DeleteFunc(slices.Clone(sel.Equals), func(l labels.Label) bool { return l.Name == derive.LevelName })
	if o.choices.noHints {
		sel.Contains, sel.Equals, sel.Clues = nil, nil, nil
		sel.TakesFields = false // a Parsed batch would be taken to meet them
	} else if sel.HasHints() {
		o.levels = map[uint64]uint64{}
	}
	sc.needles = needlesOf(sel)
}

// restOfServices returns the keys that r lacks of the services at its two ends.
func restOfServices(r keys.Range) (rest []keys.Range) {
	if first := r.Lo &^ math.MaxUint32; first < r.Lo {
		rest = append(rest, keys.Range{Lo: first, Hi: r.Lo - 1})
	}
	if last := r.Hi | math.MaxUint32; last > r.Hi {
		rest = append(rest, keys.Range{Lo: r.Hi + 1, Hi: last})
	}
	return rest
}

// joinSpans returns times that enclose all of some contents, and do not overlap.
func joinSpans(all []signal.Contents) (joined []span) {
	slices.SortFunc(all, func(a, b signal.Contents) int { return cmp.Compare(a.MinTime, b.MinTime) })
	for _, c := range all {
		minTime, maxTime := group.Nanos(c.MinTime, c.MaxTime)
		if last := len(joined) - 1; last >= 0 && minTime <= joined[last].maxTime {
			joined[last].maxTime = max(joined[last].maxTime, maxTime)
		} else {
			joined = append(joined, span{minTime, maxTime})
		}
	}
	return joined
}

var errManyGroups = errors.New("too many groups to remember at once")

// retriesOf is findInherited for a view of one service, and some other keys of that.
func (s *source) retriesOf(ctx context.Context, rest keys.Range, sel *logql.Selection) (retries []group.Header, err error) {
	shipped, err := s.shippedGroups(ctx, sel)
	if minTime, maxTime := sel.Window.Bounds(); errors.Is(err, errManyGroups) {
		middle := minTime + (maxTime-minTime)/2
		if retries, err = s.retriesOf(ctx, rest, streamsBetween(sel, minTime, middle)); err != nil {
			return nil, err
		}
		later, err := s.retriesOf(ctx, rest, streamsBetween(sel, middle+1, maxTime))
		return append(retries, later...), err
	}
	if err != nil || len(shipped) == 0 {
		return nil, err
	}
	var times span
	for _, h := range shipped {
		times = times.with(&h)
	}
	var mu sync.Mutex
	var unsure []group.Header
	meet := func(other *group.Header) error {
		mu.Lock()
		defer mu.Unlock()
		if h, isCopy := shipped[other.Serial]; isCopy && other.IsShipped() {
			unsure = append(unsure, h)
		} else if isCopy {
			retries = append(retries, h)
		}
		return nil
	}
	err = s.borrowing(copyBytes*int64(len(shipped)), func() error {
		return s.view.Inherited.Read(ctx, rest, func(t signal.Tail, v signal.View) error {
			other := &source{tail: new(tail), view: v}
			if t != nil {
				other.tail = t.(*tail)
			}
			return other.eachGroup(ctx, &block.Query{Selection: streamsBetween(sel, times.minTime, times.maxTime)}, meet)
		})
	})
	for i := 0; i < len(unsure) && err == nil; i++ {
		var isRetry bool
		if isRetry, err = s.hasKeyOfStream(ctx, sel, &unsure[i]); isRetry {
			retries = append(retries, unsure[i])
		}
	}
	return retries, err
}

// shippedGroups returns the selected ones by their serials, or errManyGroups if half the window would have far fewer.
func (s *source) shippedGroups(ctx context.Context, sel *logql.Selection) (map[uint64]group.Header, error) {
	minTime, maxTime := sel.Window.Bounds()
	most := s.mostLines(ctx)
	var mu sync.Mutex
	shipped := map[uint64]group.Header{}
	return shipped, s.eachGroup(ctx, &block.Query{Selection: sel, OnlyShipped: true}, func(h *group.Header) error {
		mu.Lock()
		defer mu.Unlock()
		if h.IsShipped() {
			shipped[h.Serial] = *h
		}
		if len(shipped) > most && maxTime-minTime > group.MaxSpan {
			return errManyGroups
		}
		return nil
	})
}

// eachGroup visits the groups of the tail and the blocks, perhaps many at once.
func (s *source) eachGroup(ctx context.Context, q *block.Query, visit func(*group.Header) error) error {
	if err := s.groupsInTail(ctx, q.Selection, visit); err != nil {
		return err
	}
	return s.groupsInBlocks(ctx, q, func(h *group.Header, _ block.Origins) error { return visit(h) })
}

// hasKeyOfStream tells a shipped group from one whose write gave it the mark by chance.
func (s *source) hasKeyOfStream(ctx context.Context, sel *logql.Selection, h *group.Header) (has bool, err error) {
	whole := &logql.Selection{Matchers: sel.Matchers, Lines: true, AllMetadata: true}
	whole.Window.Set(h.MinTime, h.MaxTime)
	look := func(_ context.Context, b *logql.Batch) error {
		has = h.IsKeyedBy(b.Stream)
		return nil
	}
	wanted := func(id group.ID) bool { return id == h.ID }
	err = s.scanThrough(ctx, s.newOnce(ctx), s.newScan(wanted, &block.Query{Selection: whole}, func() logql.Consumer { return look }))
	return has, err
}
