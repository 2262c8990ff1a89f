package scan

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
)

const (
	// The newest blocks are asked for most, so their indexes are read whole by the second lookup, and
	// cached: this many bytes of them, if each is small enough. Of the others a
	// lookup fetches just its cards, which the next is unlikely to want.
	DefaultRecentBytes = 32 << 20
	maxRecentDeck      = 4 << 20

	// One request takes cards that are at most cardGap apart, up to cardRun bytes.
	cardGap = 256 << 10
	cardRun = 2 << 20
	// A lookup has so many requests for cards on their way.
	fetchesAtOnce = 256
)

// locating finds the row groups that may hold some traces, and has them read.
// Its tasks start further tasks, so that no block waits for a slower one.
type locating struct {
	*Scan
	tasks *round.Group
	found func(context.Context, groupRef) error
}

func (l *locating) start(ctx context.Context, task func(context.Context) error) {
	l.tasks.Go(func() error { return round.Forked(ctx, task) })
}

// locate lends visit, once each, the row groups of blocks that may hold any of some keys.
func (s *Scan) locate(ctx context.Context, blocks []signal.Block, keys []uint64, parts *block.Projection, visit groupVisitor) error {
	return s.locateGroups(ctx, blocks, keys, func(ctx context.Context, g groupRef) error {
		return s.readGroup(ctx, g, parts.ColumnsIn(g.block.Layout), visit)
	})
}

// locateGroups is locate, but leaves the reading to its caller.
func (s *Scan) locateGroups(ctx context.Context, blocks []signal.Block, keys []uint64, found func(context.Context, groupRef) error) error {
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = block.HashOf(key)
	}
	slices.Sort(hashes)
	var recent, old []*block.Noted
	left := s.recentBytes
	for _, b := range blocks {
		switch n, err := block.ReadNote(b); {
		case err != nil:
			return err
		case n.Own.Size() <= min(left, maxRecentDeck):
			recent, left = append(recent, n), left-n.Own.Size()
		default:
			old = append(old, n)
		}
	}
	tasks, ctx := round.NewGroup(ctx)
	l := locating{s, tasks, found}
	if len(old) > 0 {
		l.start(ctx, func(ctx context.Context) error {
			return l.inOld(ctx, old, block.Carriers(slices.Concat(recent, old)), hashes)
		})
	}
	for _, n := range recent {
		l.start(ctx, func(ctx context.Context) error { return l.inRecent(ctx, n, hashes) })
	}
	sched.Pause(ctx)
	return tasks.Wait()
}

func (l *locating) inRecent(ctx context.Context, n *block.Noted, hashes []uint64) error {
	const askedName = "asked for a trace"
	if _, asked := n.Recall(askedName); !asked && n.Own.Size() > cardGap*int64(len(hashes)) {
		n.Remember(askedName, true, 0)
		l.inBlock(ctx, n, hashes)
		return nil
	}
	data, err := n.OwnCards(ctx)
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return err
	}
	var groups []int
	n.Own.FindEach(hashes, 0, data, func(_ uint64, group int) { groups = append(groups, group) })
	if len(groups) == 0 {
		return nil
	}
	slices.Sort(groups)
	return l.inGroups(ctx, n, slices.Compact(groups))
}

// inOld asks about each block once: through a digest, or else directly.
func (l *locating) inOld(ctx context.Context, blocks, digests []*block.Noted, hashes []uint64) error {
	err := round.Each(ctx, digests, 2*block.AtOnce, func(ctx context.Context, n *block.Noted) error {
		_, err := n.Roster(ctx)
		return err
	})
	if err != nil {
		return err
	}
	unasked := map[uint64][]*block.Noted{}
	for _, n := range blocks {
		unasked[n.Own.Sum] = append(unasked[n.Own.Sum], n)
	}
	for _, n := range digests {
		roster, err := n.Roster(ctx)
		if err != nil {
			return err
		}
		members := map[int][]*block.Noted{}
		for place, sum := range roster {
			if same := unasked[sum]; same != nil {
				members[place] = same
				delete(unasked, sum)
			}
		}
		if len(members) > 0 {
			l.start(ctx, func(ctx context.Context) error { return l.inDigest(ctx, n, members, hashes) })
		}
	}
	for _, n := range blocks {
		if unasked[n.Own.Sum] != nil {
			l.inBlock(ctx, n, hashes)
		}
	}
	return nil
}

func (l *locating) inDigest(ctx context.Context, n *block.Noted, members map[int][]*block.Noted, hashes []uint64) error {
	found, err := l.probe(ctx, n, &n.Digest, hashes)
	for _, place := range slices.Sorted(maps.Keys(found)) {
		for _, member := range members[place] {
			l.inBlock(ctx, member, found[place])
		}
	}
	return err
}

func (l *locating) inBlock(ctx context.Context, n *block.Noted, hashes []uint64) {
	l.start(ctx, func(ctx context.Context) error {
		found, err := l.probe(ctx, n, &n.Own, hashes)
		if len(found) == 0 {
			return err
		}
		return l.inGroups(ctx, n, slices.Sorted(maps.Keys(found)))
	})
}

// probe fetches the cards of some sorted hashes, and returns those of each place, sorted.
func (l *locating) probe(ctx context.Context, b signal.Block, d *block.Deck, hashes []uint64) (map[int][]uint64, error) {
	var runs [][]uint64
	apart := func(a, b uint64) int { return (d.CardOf(b) - d.CardOf(a)) * d.CardSize }
	for rest := hashes; len(rest) > 0; {
		n := 1
		for n < len(rest) && apart(rest[n-1], rest[n]) <= cardGap && apart(rest[0], rest[n]) < cardRun {
			n++
		}
		runs, rest = append(runs, rest[:n]), rest[n:]
	}
	found := map[int][]uint64{}
	err := round.Each(ctx, runs, GroupsAtOnce, func(ctx context.Context, run []uint64) error {
		first := d.CardOf(run[0])
		count := d.CardOf(run[len(run)-1]) - first + 1
		leave, err := l.inFlight.Enter(ctx, d.Span(first, count).Length, fetchesAtOnce)
		if err != nil {
			return err
		}
		defer leave()
		data, err := d.Fetch(ctx, b, first, count)
		if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
			return fmt.Errorf("read an index of traces: %w", err)
		}
		d.FindEach(run, first, data, func(hash uint64, place int) {
			l.mu.Lock()
			defer l.mu.Unlock()
			found[place] = append(found[place], hash)
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, hashes := range found {
		slices.Sort(hashes)
	}
	return found, nil
}

func (l *locating) inGroups(ctx context.Context, n *block.Noted, groups []int) error {
	return round.Each(ctx, groups, GroupsAtOnce, func(ctx context.Context, group int) error {
		b, err := l.open(ctx, n.Block)
		if err != nil {
			return err
		}
		if group >= len(b.Groups) {
			return refusal.Damaged.Errorf("a block's index of traces names row group %d of %d", group, len(b.Groups))
		}
		if !b.MayHold(l.view.Tenant, group, group+1) {
			return nil
		}
		return l.found(ctx, groupRef{block: b, group: group})
	})
}
