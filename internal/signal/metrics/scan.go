package metrics

import (
	"context"
	"errors"
	"math"
	"sync"

	"pail/internal/refusal"
	"pail/internal/round"
	"pail/internal/signal"
	"pail/internal/signal/metrics/block"
	"pail/internal/signal/metrics/series"
	"pail/internal/wire"
)

// parallelBlocks is how many blocks one scan reads at a time.
const parallelBlocks = 16

// scan visits the series of the tail and the blocks as one. It reads blocks only
// for the time before the tail's cache is complete.
func (s shard) scan(ctx context.Context, v signal.View, f *series.Filter, visit series.Visit) error {
	pinned := s.Pin(v, f)
	older := *f
	if pinned.From != math.MaxInt64 { // which stands for never
		if f.MinTime >= pinned.From {
			return pinned.Each(ctx, visit)
		}
		older.MaxTime = min(f.MaxTime, pinned.From-1)
	}
	j := joined{filter: f, visit: visit, charge: v.Charge, byIdentity: map[string]*stored{}}
	defer func() { _ = v.Charge(-j.charged) }() // giving back cannot fail
	take := j.keep
	if f.LabelsOnly {
		take = j.visitLabels
	}
	if err := s.scanBlocks(ctx, v, &older, take); err != nil {
		return err
	}
	if err := pinned.Each(ctx, j.visitRecent); err != nil {
		return err
	}
	return j.visitRest(ctx)
}

// scanBlocks reads blocks in parallel, and calls take with one row at a time.
func (s shard) scanBlocks(ctx context.Context, v signal.View, f *series.Filter, take func(*block.Row) error) error {
	if v.Cold != nil {
		done, err := v.Cold()
		if err != nil {
			return err
		}
		defer done()
	}
	var mu sync.Mutex
	return round.Each(ctx, v.Blocks(f.MinTime, f.MaxTime), parallelBlocks, func(ctx context.Context, b signal.Block) error {
		return block.Scan(ctx, s.hasher, b, v, f, func(r *block.Row) error {
			mu.Lock()
			defer mu.Unlock()
			return take(r)
		})
	})
}

// joined holds the rows that blocks have for a scan, still encoded, and joins
// them with the series of the tail.
type joined struct {
	filter *series.Filter
	visit  series.Visit

	charge        func(int64) error
	held, charged int64

	byIdentity map[string]*stored
	all        []*stored

	identity []byte
	series   series.Series
	points   series.Points
	codec    series.Codec
}

// stored is a series as blocks have it.
type stored struct {
	name, job string
	set       []byte
	rows      wire.Writer // the times and the values of each; nil once visited
}

func (j *joined) visitLabels(r *block.Row) error {
	j.series = series.Series{Name: r.Name, Job: r.Job, Pairs: series.SplitSet(j.series.Pairs[:0], r.Set)}
	if err := j.visit(&j.series); !errors.Is(err, series.ErrSkipFamily) {
		return err
	}
	return nil
}

func (j *joined) keep(r *block.Row) error {
	const overhead, chargeStep = 160, 1 << 20
	j.identity = append(series.AppendFamily(j.identity[:0], r.Name, r.Job), r.Set...)
	s := j.byIdentity[string(j.identity)]
	if s == nil {
		s = &stored{name: r.Name, job: r.Job, set: append([]byte(nil), r.Set...)}
		j.byIdentity[string(j.identity)], j.all = s, append(j.all, s)
		j.held += int64(2*len(j.identity) + overhead)
	}
	before := cap(s.rows.B)
	s.rows.Bytes(r.Times)
	s.rows.Bytes(r.Values)
	if j.held += int64(cap(s.rows.B) - before); j.held < j.charged+chargeStep {
		return nil
	}
	if err := j.charge(j.held - j.charged); err != nil {
		return err
	}
	j.charged = j.held
	return nil
}

func (j *joined) visitRecent(recent *series.Series) error {
	if len(j.all) > 0 {
		j.identity = series.AppendSet(series.AppendFamily(j.identity[:0], recent.Name, recent.Job), recent.Pairs)
		if s := j.byIdentity[string(j.identity)]; s != nil {
			return j.visitStored(s, recent.Points)
		}
	}
	return j.visit(recent)
}

func (j *joined) visitRest(ctx context.Context) error {
	for _, s := range j.all {
		if err := j.visitStored(s, series.Points{}); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (j *joined) visitStored(s *stored, recent series.Points) error {
	j.points.Reset()
	for r := (wire.Reader{B: s.rows.B}); len(r.B) > 0; {
		if err := j.codec.Decode(&j.points, series.Encoded{Times: r.Bytes(), Values: r.Bytes()}); err != nil {
			return refusal.Damaged.Errorf("the points of a metrics block: %w", err)
		}
	}
	s.rows.B = nil
	j.points.Append(recent)
	j.points.Normalize()
	j.series.Name, j.series.Job, j.series.Points = s.name, s.job, j.points.Between(j.filter.MinTime, j.filter.MaxTime)
	if j.series.Len() == 0 {
		return nil
	}
	j.series.Pairs = series.SplitSet(j.series.Pairs[:0], s.set)
	return j.visit(&j.series)
}
