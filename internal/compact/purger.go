package compact

import (
	"context"
	"slices"
	"sync"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// purger carries out a Merger's purges. A selector can make one take any time, so none waits for another's end,
// and each takes its cores and its memory as the tenant that asked for it.
type purger struct {
	*Merger
	cores   int
	running map[block.ID]*purging
	ended   round.Broadcast
}

// purging is a purge that has begun.
type purging struct {
	tenant string
	memory int64
	stop   context.CancelFunc
	// worked is closed once it needs no more cores or memory, and judged once the checkpoint shows what became of it.
	worked, judged chan struct{}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (p *purger) run(ctx context.Context) {
	ctx = sched.Unhurried(bucket.WithLimit(ctx, bucket.Limit{Timeout: longWait})) // each goroutine of a scan would compile the selectors again
	p.running = map[block.ID]*purging{}
	var wg sync.WaitGroup
	defer wg.Wait()
	var planned *catalog.Checkpoint
	var due []Merge
	for ctx.Err() == nil {
		ended := p.ended.Next()
		for id, r := range p.running {
			if isClosed(r.judged) {
				delete(p.running, id)
			} else if p.proposer.catalog.Current().Block(id) == nil {
				r.stop()
			}
		}
		if cp := p.proposer.catalog.Current(); cp != planned {
			planned, due = cp, nil
			if len(cp.Deletions.Standing) > 0 {
				due = slices.DeleteFunc(p.plan(ctx, cp), func(merge Merge) bool { return merge.Reason != Purge })
			}
		}
		due = slices.DeleteFunc(due, func(merge Merge) bool {
			return p.running[merge.Inputs[0].ID] != nil || p.begin(ctx, &wg, planned, merge)
		})
		round.Doze(ctx, ended, nil, CheckpointInterval/2)
	}
}

// begin starts a purge, if there is room for it.
func (p *purger) begin(ctx context.Context, wg *sync.WaitGroup, cp *catalog.Checkpoint, merge Merge) (begun bool) {
	taskBytes := sched.From(ctx).TaskBytes()
	r := &purging{tenant: merge.Tenant, memory: min(merge.memory(taskBytes), taskBytes)}
	if !p.hasRoom(r, taskBytes) {
		return false
	}
	r.worked, r.judged = make(chan struct{}), make(chan struct{})
	ctx, r.stop = context.WithCancel(ctx)
	p.running[merge.Inputs[0].ID] = r
	wg.Go(func() {
		defer close(r.judged)
		defer r.stop()
		var proposed bool
		err := round.Try(func() (err error) {
			proposed, err = p.try(ctx, cp, job{Merge: merge})
			return err
		})
		if err != nil && ctx.Err() == nil {
			p.opt.Log.Warn("a merge failed, and will be tried again", "err", err)
			round.Sleep(ctx, planEvery)
		}
		close(r.worked)
		p.ended.Notify()
		if proposed {
			_, _ = p.proposer.Judged(ctx) // if that fails, the block may be purged twice, and the second is rejected
		}
	})
	return true
}

// hasRoom gives each tenant's purges what the merges have, and all together twice that memory.
func (p *purger) hasRoom(next *purging, taskBytes int64) bool {
	all, own, jobs := next.memory, next.memory, 1
	for _, r := range p.running {
		if isClosed(r.worked) {
			continue
		}
		all += r.memory
		if r.tenant == next.tenant {
			own += r.memory
			jobs++
		}
	}
	return all <= 2*taskBytes && own <= taskBytes && jobs <= p.cores
}

// purge rewrites a block without its deleted rows, or has the proposal spare it.
func (m *Merger) purge(ctx context.Context, cp *catalog.Checkpoint, merge Merge, b signal.Block, p *catalog.Proposal, out signal.BlockSink) error {
	taskBytes := sched.From(ctx).TaskBytes()
	search := Search{Signals: m.signals, Kind: merge.Kind, Block: b, held: merge.memory(taskBytes)}
	var covering []signal.Deletion
	for _, d := range cp.Deletions.Unpurged(merge.Inputs[0]) {
		if search.compiled > taskBytes/4 {
			p.Purged = 0 // so the output is purged of the others
			break
		}
		covers, err := search.Covers(ctx, d)
		if err != nil {
			return err
		} else if covers {
			covering = append(covering, d)
		}
	}
	if p.Spared = len(covering) == 0; p.Spared {
		return nil
	}
	err := m.rewrite(ctx, cp, b, covering, p, out)
	nothingLeft := len(out.(*block.Sink).Finished()) == 0
	lifted := m.proposer.catalog.Current().Deletions.Lifted[merge.Kind] > cp.Deletions.Version
	if nothingLeft || lifted { // after a lift, the version has the proposal rejected
		p.Purged = cp.Deletions.Version
	}
	return err
}

// rewrite purges b, and adds to the proposal the blocks that must lose a copy of a row in the same step.
func (m *Merger) rewrite(ctx context.Context, cp *catalog.Checkpoint, b signal.Block, deletions []signal.Deletion, p *catalog.Proposal, out signal.BlockSink) error {
	purger, copiesDiffer := m.signals[p.Kind].(signal.CopyPurger)
	if !copiesDiffer {
		return m.signals[p.Kind].Purge(ctx, b, deletions, out)
	}
	own := b.Contents()
	near := slices.DeleteFunc(cp.BlocksIn(p.Kind, own.Keys), func(o *catalog.Block) bool {
		return o.ID == p.Inputs[0] || !o.MayHold(own.Tenants, own.Keys, own.MinTime, own.MaxTime)
	})
	others := make([]signal.Block, len(near))
	for i, o := range near {
		others[i] = block.OpenUncached(m.proposer.client, o.Dated())
	}
	rewritten, err := purger.PurgeWithCopies(ctx, b, others, deletions, out)
	for _, i := range rewritten {
		p.Inputs = append(p.Inputs, near[i].ID)
		p.Keys = p.Keys.Hull(near[i].Keys)
		p.Purged = 0 // so the outputs are searched again
	}
	return err
}

// Search looks for deleted rows in one block. It has the context's task reserve the memory that their selectors take.
type Search struct {
	Signals signal.Set
	Kind    signal.Kind
	Block   signal.Block

	// held is what the task needs besides, compiled what the deletions take that cover a row, and reserved what it has for selectors.
	held, compiled, reserved int64
}

// Covers reports whether a deletion covers a row of the block.
func (s *Search) Covers(ctx context.Context, d signal.Deletion) (bool, error) {
	const unpaid = 1 << 20
	var price int64
	err := s.Signals.Price(d, func(bytes int64) error {
		price += bytes
		if needed := s.compiled + 2*price; needed > s.reserved+unpaid { // a scan compiles it twice
			s.reserved = needed
			if err := sched.TaskOf(ctx).ReserveAll(ctx, s.held+needed); err != nil {
				return err
			}
		}
		return sched.Yield(ctx)
	})
	if err != nil {
		return false, err
	}
	covers, err := signal.Covers(ctx, s.Signals[s.Kind], s.Block, []signal.Deletion{d})
	if covers {
		s.compiled += price
	}
	return covers, err
}
