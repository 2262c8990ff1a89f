package columns

import (
	"context"

	"pail/internal/base/round"
	"pail/internal/sched"
)

// pipelineDepth is how many row groups are encoded while the next is filled. Filling is over
// a third of the work, so more would only hold memory.
const pipelineDepth = 2

// Pipeline encodes a writer's row groups on other cores while the writer fills the next, and
// has them written in order. One goroutine uses it, and must Stop it. The zero value is ready.
type Pipeline struct{ stages []*stage }

type stage struct {
	encoding round.Group
	write    func() error
}

// Add starts encode. Once that has succeeded, write is called by a later Add or by Drain.
func (p *Pipeline) Add(ctx context.Context, encode func(context.Context) error, write func() error) error {
	if err := p.drainTo(ctx, pipelineDepth-1); err != nil {
		return err
	}
	s := &stage{write: write}
	s.encoding.Go(func() error { return sched.Do(ctx, encode) })
	p.stages = append(p.stages, s)
	return nil
}

// Drain writes all that was added.
func (p *Pipeline) Drain(ctx context.Context) error { return p.drainTo(ctx, 0) }

func (p *Pipeline) drainTo(ctx context.Context, left int) error {
	for len(p.stages) > left {
		s := p.stages[0]
		p.stages[0] = nil
		p.stages = p.stages[1:]
		sched.Pause(ctx)
		if err := s.encoding.Wait(); err != nil {
			return err
		}
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		if err := s.write(); err != nil {
			return err
		}
	}
	return nil
}

// Stop waits for what is still being encoded, and drops it.
func (p *Pipeline) Stop(ctx context.Context) {
	for _, s := range p.stages {
		sched.Pause(ctx)
		_ = s.encoding.Wait() // its writer has failed already
	}
	p.stages = nil
}
