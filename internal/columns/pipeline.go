package columns

import (
	"context"

	"pail/internal/base/round"
	"pail/internal/sched"
)

// Pipeline encodes a writer's row group on a second core, if its work may have one, while the writer fills the next.
// Each is about half of the work, and encoding takes many times a row group's memory, so only one is encoded at a time.
// One goroutine uses it, and must Stop it. The zero value is ready.
type Pipeline struct {
	encoder  Encoder
	encoding round.Group
	write    func() error // or nil, if nothing is being encoded
}

// Add drains p, and starts encode. Once that has succeeded, the next Add or Drain calls write.
func (p *Pipeline) Add(ctx context.Context, encode func(context.Context, *Encoder) error, write func() error) error {
	if err := p.Drain(ctx); err != nil {
		return err
	}
	if sched.Cores(ctx) == 1 {
		if err := encode(ctx, &p.encoder); err != nil {
			return err
		}
		p.write = write
		return nil
	}
	p.write = write
	p.encoding.Go(func() error {
		return sched.Do(ctx, func(ctx context.Context) error { return encode(ctx, &p.encoder) })
	})
	return nil
}

// Drain writes the row group that was added last, unless it has been.
func (p *Pipeline) Drain(ctx context.Context) error {
	write := p.write
	if write == nil {
		return nil
	}
	p.write = nil
	sched.Pause(ctx)
	if err := p.encoding.Wait(); err != nil {
		return err
	}
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	return write()
}

// Stop waits for what is still being encoded, and drops it.
func (p *Pipeline) Stop(ctx context.Context) {
	if p.write != nil {
		p.write = nil
		sched.Pause(ctx)
		_ = p.encoding.Wait() // its writer has failed already
	}
	p.encoder.Release()
}
