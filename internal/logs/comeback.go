package logs

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
)

// comeback finds the rows that a step's retries have, and their earlier copies lack. A deletion had taken those, and has been lifted.
//
// It compares the copies row by row, so it needs both. If a flush or a merge has kept only the fuller one, the
// origins say so, and findRetries ends the tail. Each row is handed over as a group by itself, with a number
// of its own, since a Follower and its client leave out the numbers that they have had.
type comeback struct {
	*added
	found *candidates
	// had has the rows that are not new, by their numbers, and by their fingerprints if they are shipped.
	had counted
}

// namesOf returns for each whole row its number, and what it has in common with its equals in other writes, or else that number again.
func namesOf(id group.ID, b *logql.Batch) (numbers, shared []uint64) {
	numbers = group.PrintsInGroup(b)
	shared = make([]uint64, len(numbers))
	if id.IsShipped() {
		shared = group.Fingerprints(shared[:0], id, b)
	}
	for row := range numbers {
		numbers[row] += id.Serial
		shared[row] = cmp.Or(shared[row], numbers[row])
	}
	return numbers, shared
}

// note adds some rows to those that are not new.
func (c *comeback) note(id group.ID, b *logql.Batch) error {
	for _, name := range slices.Concat(namesOf(id, b)) {
		if _, _, err := c.had.add(group.ID{Serial: name}, group.Rank{}); err != nil {
			return err
		}
	}
	return nil
}

func (c *comeback) scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	out := &scan{source: c.source, newConsumer: newConsumer, busy: make(chan struct{}, 1)} // one copy is compared at a time
	defer out.dismiss(ctx)
	handOver := func(ctx context.Context, id group.ID, b *logql.Batch) error {
		return out.work(ctx, nil, func(w *worker) error { return c.handOver(ctx, w, id, b) })
	}
	note := func(_ context.Context, id group.ID, b *logql.Batch) error { return c.note(id, b) }
	slices.Sort(c.found.uneven)
	for _, s := range lookupsOf(c.found.uneven) {
		whole := &logql.Selection{Matchers: sel.Matchers, Lines: true, AllMetadata: true, Ordered: sel.Ordered}
		whole.Window.Set(s.minTime-group.MaxSpan, s.maxTime+group.MaxSpan)
		if err := c.eachRetry(ctx, c.earlier, c.earlierQuery(whole), note); err != nil {
			return err
		}
		if err := c.eachRetry(ctx, c.source, c.query(whole), handOver); err != nil {
			return err
		}
	}
	return nil
}

func (c *comeback) handOver(ctx context.Context, w *worker, id group.ID, b *logql.Batch) error {
	numbers, shared := namesOf(id, b)
	for row, number := range numbers {
		if c.had.has(group.ID{Serial: number}) || c.had.has(group.ID{Serial: shared[row]}) {
			continue
		}
		one := b.Only(func(r int) bool { return r == row })
		one.Group = id.Serial ^ number>>32 // the high half goes on naming the write
		if err := w.consume(ctx, one); err != nil {
			return err
		}
	}
	return c.note(id, b)
}

// eachRetry visits the copies that s has of the groups in candidates.retries.
func (c *comeback) eachRetry(ctx context.Context, s *source, q *block.Query, visit func(context.Context, group.ID, *logql.Batch) error) error {
	err := s.withVisible(ctx, q.Selection, func(groups []*entry) error {
		var decoder group.Decoder
		for _, g := range groups {
			if !c.found.retries.has(g.ID) {
				continue
			}
			b, err := decoder.Decode(&g.Group, group.Whole)
			if err != nil {
				return err
			}
			b.Stream = g.stream.labels
			if err := cmp.Or(visit(ctx, g.ID, b), sched.Yield(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.eachStretch(ctx, q, func(ctx context.Context, f block.Fetched) error {
		return f.ScanCopies(ctx, s.view.Borrow, block.Receiver{Unchecked: func(h *group.Header, b *logql.Batch) error {
			if !c.found.retries.has(h.ID) {
				return nil
			}
			return visit(ctx, h.ID, b)
		}})
	})
}
