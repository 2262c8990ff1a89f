package block

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// horizonOf returns that of all a stream's instances. If they may differ, it returns the latest that any can have.
func (s *indexedStream) horizonOf(ctx context.Context, h signal.Horizon) (horizon int64, mayDiffer bool, err error) {
	horizon, err = h.For(ctx, func(name string) string {
		mayDiffer = mayDiffer || s.hasInstanceLabel(name)
		return s.labels.Get(name)
	})
	if mayDiffer {
		horizon = h.Latest
	}
	return horizon, mayDiffer, err
}

// hasExpired reports whether all rows of c's group have.
func (m *merge) hasExpired(ctx context.Context, c *cursor) (bool, error) {
	newest := group.Millis(c.header.MaxTime)
	if newest >= m.horizon || !m.byInstance {
		return newest < m.horizon, nil
	}
	stored, err := c.decoder.gather(c.decoder.rowsOf(c.group))
	if err != nil {
		return false, err
	}
	instance, _, err := c.streams[0].cutInstance(stored.Shared)
	if err != nil {
		return false, err
	}
	horizon, err := m.horizons(m.stream.Tenant).For(ctx, c.streams[0].labelsWith(new(labels.ScratchBuilder), instance).Get)
	return err == nil && newest < horizon, err
}

// Expiring implements signal.Thinner. The index counts rows by run, which all instances of a stream share.
func Expiring(ctx context.Context, b signal.Block, horizons signal.Horizons, found func(signal.Covered)) error {
	f, err := Open(ctx, b)
	if err != nil {
		return err
	}
	var name string
	var latest int64
	runs := f.walkRuns()
	for err = runs.step(ctx); err == nil && !runs.done(); err = runs.step(ctx) {
		if s := &runs.streams[0]; runs.next == 1 {
			if name, latest, err = s.firstToExpire(ctx, horizons(s.Tenant)); err != nil {
				return err
			}
		}
		if r := runs.run(); group.Millis(r.minTime) < latest {
			found(signal.Covered{Name: name, Rows: int64(r.end - r.first), MinTime: group.Millis(r.minTime), MaxTime: group.Millis(r.maxTime)})
		}
	}
	return err
}

// firstToExpire returns the labels and the horizon of the instance whose horizon is latest.
func (s *indexedStream) firstToExpire(ctx context.Context, h signal.Horizon) (name string, latest int64, err error) {
	latest = math.MinInt64
	var builder labels.ScratchBuilder
	judge := func(_ instance, pairs []logql.Pair) error {
		set := s.labelsWith(&builder, pairs)
		horizon, err := h.For(ctx, set.Get)
		if horizon > latest {
			name, latest = set.String(), horizon
		}
		return err
	}
	if len(s.instances) == 0 {
		err = judge(instance{}, nil)
	} else {
		err = s.eachChosen(ctx, nil, judge)
	}
	return name, latest, err
}
