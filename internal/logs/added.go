package logs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
)

// sameLookup is how close in time two groups must be for the blocks to be searched for both at once.
const sameLookup = int64(time.Minute)

// added is the rows that some commits brought, without the retries of earlier ones.
type added struct {
	*source // of a tail that has those commits alone
	earlier *source
}

// answerAdded answers from the chunks that the view says were added.
func answerAdded(ctx context.Context, earlier *source, request []byte) ([]byte, error) {
	view := earlier.view
	own := &tail{keys: view.Keys}
	for chunk := range slices.Chunk(view.Added, 1) {
		before := own.Bytes()
		if err := own.Add(0, chunk); err != nil {
			return nil, err
		}
		if err := cmp.Or(view.Charge(own.Bytes()-before), sched.Yield(ctx)); err != nil {
			return nil, err
		}
	}
	view.Visible = func(signal.Ref) bool { return true }
	view.Blocks = func(int64, int64) []signal.Block { return nil }
	return logql.Answer(ctx, &added{&source{tail: own, view: view}, earlier}, request)
}

func (a *added) Scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	retries := &counted{charge: a.Charge}
	err := a.withVisible(ctx, sel, func(groups []*entry) error {
		return a.earlier.findCopies(ctx, sel, groups, retries)
	})
	if err != nil {
		return err
	}
	return a.scanBut(ctx, retries, sel, newConsumer)
}

// findCopies counts those of some selected groups that s has too. Copies
// have the same MaxTime, so it looks only there, and reads no lines.
func (s *source) findCopies(ctx context.Context, sel *logql.Selection, groups []*entry, copies *counted) error {
	if len(groups) == 0 {
		return nil
	}
	wanted := make(map[group.ID]bool, len(groups))
	times := make([]int64, len(groups))
	for i, g := range groups {
		wanted[g.ID] = true
		times[i] = g.MaxTime
	}
	slices.Sort(times)
	note := func(id group.ID) (err error) {
		if wanted[id] {
			_, err = copies.counts(id)
		}
		return err
	}
	if err := s.idsInTail(ctx, streamsAround(sel, times), note); err != nil {
		return err
	}
	for len(times) > 0 {
		n := 1
		for n < len(times) && times[n]-times[n-1] < sameLookup {
			n++
		}
		if err := s.idsInBlocks(ctx, streamsAround(sel, times[:n]), note); err != nil {
			return err
		}
		times = times[n:]
	}
	return nil
}

// streamsAround selects the streams of sel, from the first of some sorted times to the last.
func streamsAround(sel *logql.Selection, times []int64) *logql.Selection {
	around := &logql.Selection{Matchers: sel.Matchers, SomeLabels: true}
	around.Window.Set(times[0], times[len(times)-1])
	return around
}

func (s *source) idsInTail(ctx context.Context, sel *logql.Selection, note func(group.ID) error) error {
	return s.withVisible(ctx, sel, func(groups []*entry) error {
		for _, g := range groups {
			if err := note(g.ID); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *source) idsInBlocks(ctx context.Context, sel *logql.Selection, note func(group.ID) error) error {
	receiver := block.Receiver{Counts: func(id group.ID) (bool, error) { return false, note(id) }}
	decode := func(ctx context.Context, f block.Fetched) error {
		return s.borrowing(f.DecodedBytes, func() error {
			d := decoderPool.Get().(*decoders)
			err := f.Scan(ctx, &d.blocks, receiver)
			decoderPool.Put(d) // but not after a panic
			return err
		})
	}
	return runTasks(ctx, sel, s.blockTasks(&block.Query{Selection: sel}, s.planBlock(decode)))
}
