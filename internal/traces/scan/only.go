package scan

import (
	"context"

	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
)

// newJudge returns nil unless the scan is narrowed.
func (s *Scan) newJudge(ctx context.Context) *span.Judge {
	if s.view.Only == nil {
		return nil
	}
	return span.NewJudge(ctx, s.view.Only)
}

// newChunk returns the only kind of chunk with which a scan may read the tail.
func (s *Scan) newChunk(ctx context.Context) chunk.Reader {
	return chunk.Reader{Judge: s.newJudge(ctx)}
}

// admittedServices returns those that have an admitted resource in a block, of any tenant.
// A listing then need not read rows in search of the others.
func (l *listing) admittedServices(ctx context.Context, b *block.Reader) (map[string]bool, error) {
	services := map[string]bool{}
	for _, p := range b.Origins {
		leave, err := l.inFlight.Enter(ctx, 2*p.Memory, block.AtOnce)
		if err != nil {
			return nil, err
		}
		d, err := b.Directory(ctx, p, l.view.Borrow)
		if err == nil {
			err = d.AddAdmitted(services, l.newJudge(ctx))
		}
		if leave(); err != nil {
			return nil, err
		}
	}
	return services, nil
}
