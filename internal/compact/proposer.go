package compact

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// judgementPoll is how often Judged reads the checkpoint, if nothing else on the node does.
const judgementPoll = 3 * time.Second

// longWait is how long the store may leave a request unanswered before finished work is given up: a proposal, or a merge under way.
const longWait = 3 * time.Minute

// Proposer writes blocks and proposes them on this node's compaction lane.
// It is safe for concurrent use, and a slow proposal holds up no other.
type Proposer struct {
	// Proposed, which may be nil, is called after each proposal.
	Proposed func()
	// Flushed, which may be nil, is told of the blocks that each flush has proposed.
	Flushed func([]block.Meta)

	lanes   *commit.Lanes
	client  *bucket.Client
	catalog *catalog.Catalog
	signals signal.Set
	cache   *block.Cache

	opening chan struct{} // holds a value while someone may open a lane
	lane    atomic.Pointer[commit.Lane]
}

// NewProposer returns a Proposer that opens a lane when it first needs one, and
// another whenever that is over. cache, which may be nil, is primed with new blocks.
func NewProposer(lanes *commit.Lanes, client *bucket.Client, cat *catalog.Catalog, signals signal.Set, cache *block.Cache) *Proposer {
	return &Proposer{lanes: lanes, client: client, catalog: cat, signals: signals, cache: cache, opening: make(chan struct{}, 1)}
}

// Propose has build write blocks of one signal, and commits the proposal that it
// returns, with Kind and Outputs filled in. The signal has opened every output by
// then. Only a checkpoint can say whether it is accepted. After an error it may
// yet be committed, so its finished blocks are left to the sweeper.
//
// It gives up when the store leaves one request unanswered for as long as ctx's
// bucket.Limit allows, so ctx needs no deadline.
func (p *Proposer) Propose(ctx context.Context, kind signal.Kind, build func(signal.BlockSink) (catalog.Proposal, error)) (err error) {
	defer round.Catch(&err)
	lane, err := p.liveLane(ctx)
	if err != nil {
		return err
	}
	claim := lane.Claim()
	defer claim.Abandon()
	sink := block.NewSink(p.client, kind, func() block.ID { return block.ID{Lane: uint64(lane.Lane), N: claim.Number()} })
	sink.Prime(p.cache).WeighWith(p.signals[kind].Weigh)
	if kind == signal.Logs {
		sink.KeepWhole()
	}
	defer sink.Discard()
	proposal, err := build(sink)
	if err != nil {
		return err
	}
	proposal.Kind = kind
	proposal.Outputs = sink.Finished()
	for i := range proposal.Outputs {
		proposal.Outputs[i].Full = len(proposal.Inputs) > 0 && proposal.Purged == 0 && i < len(proposal.Outputs)-1
	}
	proposal.Basis = p.catalog.Current().Version()
	ctx, cancel := context.WithTimeout(ctx, longWait)
	defer cancel()
	if _, err := claim.Commit(ctx, proposal.Encode(), nil); err != nil {
		return fmt.Errorf("propose blocks of %s %s: %w", kind, proposal.Keys, err)
	}
	if p.Proposed != nil {
		p.Proposed()
	}
	if p.Flushed != nil && proposal.To > proposal.From {
		p.Flushed(proposal.Outputs)
	}
	return nil
}

// flush writes chunks as blocks.
func (p *Proposer) flush(ctx context.Context, kind signal.Kind, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	if len(chunks) == 0 {
		return nil
	}
	return round.Try(func() error { return p.signals[kind].Flush(ctx, r, chunks, out) })
}

func (p *Proposer) liveLane(ctx context.Context) (*commit.Lane, error) {
	select {
	case p.opening <- struct{}{}:
		defer func() { <-p.opening }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if lane := p.lane.Load(); lane != nil {
		if known, _ := p.catalog.Current().Lane(lane.Lane); known.Closed {
			lane.End("the checkpoint has closed it")
		}
		if !lane.Over() {
			return lane, nil
		}
	}
	lane, err := p.lanes.Open(ctx, commit.Compaction, nil)
	if err == nil {
		p.lane.Store(lane)
	}
	return lane, err
}

// position holds every proposal that the present lane has committed.
func (p *Proposer) position() commit.Position {
	if lane := p.lane.Load(); lane != nil {
		return lane.Position()
	}
	return commit.Position{}
}

// judged reports whether cp has accepted or rejected the proposals up to a position.
func judged(cp *catalog.Checkpoint, proposed commit.Position) bool {
	lane, _ := cp.Lane(proposed.Lane)
	return lane.Next >= proposed.Next || lane.Closed
}

// Judged returns a checkpoint that has accepted or rejected every proposal that
// the present lane committed before the call.
func (p *Proposer) Judged(ctx context.Context) (*catalog.Checkpoint, error) {
	for goal := p.position(); ; {
		changed := p.catalog.Changed()
		cp := p.catalog.Current()
		if judged(cp, goal) {
			return cp, nil
		}
		if !round.Wait(ctx, changed, judgementPoll) {
			return nil, context.Cause(ctx)
		}
		if p.catalog.Current() == cp {
			if _, err := p.catalog.Refresh(ctx); err != nil {
				return nil, err
			}
		}
	}
}
