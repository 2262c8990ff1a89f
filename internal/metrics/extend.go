package metrics

import (
	"context"
	"slices"
	"sync/atomic"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/block"
	"pail/internal/metrics/tail"
	"pail/internal/signal"
)

// extension is the loading of the older points that have been asked for. tail.Asking has the rules.
type extension struct {
	wanted  chan struct{}
	running atomic.Bool
	// unlisted is what is left of each whole stream whose loading has given way. Only Extend uses it.
	unlisted map[*tail.Asking]block.Range
}

func (e *extension) ring() {
	select {
	case e.wanted <- struct{}{}:
	default:
	}
}

// Wanted implements signal.Learner. It fires when a scan waits, and at each Trim. So the names that only rules or other replicas
// have asked for are loaded together, and share their requests and row groups.
func (s *shard) Wanted() <-chan struct{} { return s.extension.wanted }

// Extend implements signal.Learner.
func (s *shard) Extend(ctx context.Context, blocks func() []signal.Block) error {
	if !s.warmth.done() {
		return nil
	}
	s.extension.running.Store(true)
	defer s.extension.running.Store(false)
	err := s.warmth.try(func() error {
		pending := s.Pending() // before the blocks, which must have all that was dropped until these began
		if len(pending) == 0 {
			return nil
		}
		return s.extend(signal.ReadOnce(ctx), pending, blocks())
	})
	if err != nil {
		s.extension.ring()
	}
	return err
}

func (s *shard) extend(ctx context.Context, pending []*tail.Asking, blocks []signal.Block) error {
	lacking := s.OlderLoader(pending...)
	if blocks = between(blocks, lacking.From, lacking.Last); len(blocks) == 0 {
		return s.conclude(nil, pending...)
	}
	replay, err := block.NewReplay(ctx, s.hasher, blocks, memoryOf(ctx))
	var parts []block.Range
	if err == nil {
		parts, err = replay.Divide(ctx)
	}
	if err != nil {
		return s.conclude(err, pending...)
	}
	batches := batchesOf(pending, parts)
	atOnce, err := reserveFor(ctx, replay, len(batches))
	if err != nil {
		return err
	}
	err = round.Each(ctx, batches, atOnce, func(ctx context.Context, batch []*tail.Asking) error {
		ranges := make([]block.Range, len(batch))
		for i, a := range batch {
			ranges[i] = block.OfName(a.Tenant, a.Name)
		}
		return s.conclude(load(ctx, replay, ranges, s.OlderLoader(batch...)), batch...)
	})
	if err != nil {
		return err
	}
	return s.extendStreams(ctx, replay, parts, slices.DeleteFunc(pending, isOfName))
}

func isOfName(a *tail.Asking) bool { return !a.All }

// batchesOf groups the askings of names by the part in which they begin.
func batchesOf(pending []*tail.Asking, parts []block.Range) (batches [][]*tail.Asking) {
	batches = make([][]*tail.Asking, len(parts))
	for _, a := range pending {
		if isOfName(a) {
			part := slices.IndexFunc(parts, block.OfName(a.Tenant, a.Name).Overlaps)
			batches[max(part, 0)] = append(batches[max(part, 0)], a)
		}
	}
	return slices.DeleteFunc(batches, func(batch []*tail.Asking) bool { return batch == nil })
}

// extendStreams loads whole streams a part at a time. That takes long, so it gives way if a name is asked for meanwhile.
func (s *shard) extendStreams(ctx context.Context, replay *block.Replay, parts []block.Range, pending []*tail.Asking) error {
	before := s.extension.unlisted
	s.extension.unlisted = map[*tail.Asking]block.Range{}
	for _, a := range pending {
		rest, begun := before[a]
		if !begun {
			rest = block.OfStream(a.Tenant, a.Stream)
		}
		for _, part := range parts {
			if !rest.Overlaps(part) {
				continue
			}
			s.extension.unlisted[a] = rest
			if err := load(ctx, replay, []block.Range{rest.Clip(part)}, s.OlderLoader(a)); err != nil {
				return s.conclude(err, a)
			}
			rest = rest.After(part)
			if s.extension.unlisted[a] = rest; len(s.extension.wanted) > 0 && slices.ContainsFunc(s.Pending(), isOfName) {
				return nil
			}
		}
		delete(s.extension.unlisted, a)
		_ = s.conclude(nil, a)
	}
	return nil
}

// conclude notes how the loading of some askings has ended, and returns that. After damage the scans that need the block will report it.
func (s *shard) conclude(err error, askings ...*tail.Asking) error {
	for _, a := range askings {
		switch {
		case err == nil:
			a.Complete()
		case refusal.Of(err) == refusal.Damaged:
			a.GiveUp()
		}
	}
	s.warmth.progress.Notify()
	return err
}
