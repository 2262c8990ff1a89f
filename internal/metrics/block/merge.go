package block

import (
	"bytes"
	"context"
	"math"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// Merge implements signal.Signal.
func Merge(ctx context.Context, h *keys.Hasher, inputs []signal.Block, horizon func(tenant string) int64, out signal.BlockSink) error {
	return Thin(ctx, h, inputs, signal.ByTenant(horizon), out)
}

// Thin is Merge with a horizon for each series.
func Thin(ctx context.Context, h *keys.Hasher, inputs []signal.Block, horizons signal.Horizons, out signal.BlockSink) error {
	m := merger{ids: identifier{keyer: keyer{hasher: h}}, horizons: horizons}
	return m.run(ctx, inputs, out)
}

// Purge implements signal.Signal, given what is deleted of each tenant.
func Purge(ctx context.Context, h *keys.Hasher, b signal.Block, deleted map[string]series.Deleted, out signal.BlockSink) error {
	m := merger{ids: identifier{keyer: keyer{hasher: h}}, horizons: signal.ByTenant(func(string) int64 { return math.MinInt64 }), deletedOf: deleted}
	return m.run(ctx, []signal.Block{b}, out)
}

func (m *merger) run(ctx context.Context, inputs []signal.Block, out signal.BlockSink) error {
	w := newWriter(ctx, out, pack.Balanced)
	write := func(_ context.Context, g encodedGroup) error { return w.write(g) }
	m.out = grouper{maxRows: w.sizes.MergedGroupRows, level: w.level, encoder: new(columns.Encoder), emit: write, noteRow: w.noteRow}
	defer m.out.release()
	take := func(r *Row, newSeries bool) error { return m.take(ctx, r, newSeries) }
	if err := join(ctx, inputs, nil, (*file).allGroups, take); err != nil {
		return err
	}
	if err := m.endSeries(ctx); err != nil {
		return err
	}
	if err := m.out.endGroup(ctx); err != nil {
		return err
	}
	return w.finish()
}

// Weigh implements signal.Signal.
func Weigh(ctx context.Context, b signal.Block) (signal.Weight, error) {
	if _, err := open(ctx, b); err != nil {
		return signal.Weight{}, err
	}
	return columns.Weigh(ctx, b, readAhead)
}

func (f *file) allGroups() []int { return indexes(len(f.Groups)) }

// merger makes new rows of the rows of one series after another.
type merger struct {
	out       grouper
	ids       identifier
	horizons  signal.Horizons
	deletedOf map[string]series.Deleted

	begun    bool
	family   series.Family
	ofTenant signal.Horizon
	horizon  int64
	deleted  series.Deleted
	set      []byte
	key      uint64

	points    series.Points
	blobBytes int // taken since points were last written
	codec     series.Codec
}

// take relies on the order of a series' rows: the points before r's first are final, and need not be held.
func (m *merger) take(ctx context.Context, r *Row, newSeries bool) error {
	if newSeries {
		if err := m.endSeries(ctx); err != nil {
			return err
		}
		if err := m.beginSeries(ctx, r); err != nil {
			return err
		}
	} else if err := m.writeBefore(ctx, r); err != nil {
		return err
	}
	held := len(m.points.Blobs)
	err := r.Decode(&m.codec, &m.points)
	for i := held; i < len(m.points.Blobs); i++ {
		blob := &m.points.Blobs[i]
		blob.Data = bytes.Clone(blob.Data)
		m.blobBytes += len(blob.Data)
	}
	return damaged("points", err)
}

func (m *merger) beginSeries(ctx context.Context, r *Row) (err error) {
	if !m.begun || r.Tenant != m.family.Tenant {
		m.ofTenant = m.horizons(r.Tenant)
	}
	if m.horizon, err = horizonOf(ctx, m.ofTenant, &r.Family, r.Set); err != nil {
		return err
	}
	m.begun = true
	m.family = r.Family
	m.set = append(m.set[:0], r.Set...)
	jobKeys, id := m.ids.identify(&m.family, m.set)
	m.key = series.Key(jobKeys, id.ID)
	if m.deleted = m.deletedOf[r.Tenant]; len(m.deleted) > 0 {
		m.deleted, err = m.deleted.Of(ctx, r.Stream, &series.Series{Name: r.Name, Job: r.Job, Pairs: series.SplitSet(nil, m.set)})
	}
	return err
}

func (m *merger) endSeries(ctx context.Context) error {
	m.points.Normalize()
	err := m.write(ctx, m.points)
	m.points.Reset()
	m.blobBytes = 0
	return err
}

func (m *merger) write(ctx context.Context, points series.Points) error {
	return m.out.add(ctx, &m.family, m.key, m.set, m.deleted.Spare(points.Between(m.horizon, math.MaxInt64)))
}

// writeBefore writes whole rows of the points before the first of next, once many are held.
func (m *merger) writeBefore(ctx context.Context, next *Row) error {
	const manyBlobBytes = 1 << 20
	if m.points.Len() <= series.MaxPoints && m.blobBytes <= manyBlobBytes {
		return nil
	}
	m.blobBytes = 0
	m.points.Normalize()
	for {
		rest := m.points
		row := rest.Cut()
		if rest.Len() == 0 || m.end(row).compare(next.start()) >= 0 {
			return nil
		}
		if err := m.write(ctx, row); err != nil {
			return err
		}
		m.points = rest
	}
}

// end returns the position of the last of some normal points.
func (m *merger) end(points series.Points) position {
	_, last := points.Span()
	if n := len(points.Blobs); n > 0 && points.Blobs[n-1].T == last && series.SharesTime(points.Blobs[n-1].Data) {
		return position{last, points.Blobs[n-1].Data}
	}
	return position{time: last}
}
