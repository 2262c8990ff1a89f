package block

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// horizonOf returns that of a stored series. Metadata has only some of the labels of what it describes, and goes by its tenant's retention.
func horizonOf(ctx context.Context, h signal.Horizon, f *series.Family, set []byte) (int64, error) {
	if h.Of == nil {
		return h.Latest, nil
	}
	var s series.Series
	if f.Stream != series.Metadata {
		s = series.Series{Name: f.Name, Job: f.Job, Pairs: series.SplitSet(nil, set)}
	}
	return h.Of(ctx, s.Get)
}

// Expiring implements signal.Thinner. Samples and exemplars count as rows, and metadata does not.
func Expiring(ctx context.Context, b signal.Block, horizons signal.Horizons, found func(signal.Covered)) error {
	f, err := open(ctx, b)
	for group := 0; err == nil && group < len(f.Groups); group++ {
		err = f.expiringIn(ctx, group, horizons, found)
	}
	return err
}

func (f *file) expiringIn(ctx context.Context, group int, horizons signal.Horizons, found func(signal.Covered)) error {
	pages, err := f.Revisit(ctx, []int{group}, indexes(timesColumn))
	if err != nil {
		return err
	}
	rows := newVectors()
	defer rows.release()
	for column := range timesColumn {
		if err := pages[0].Decode(column, &rows[column]); err != nil {
			return err
		}
	}
	var family series.Family
	var builder labels.ScratchBuilder
	for row := range rows[labelsColumn].Len() {
		if family, err = rows.family(row, &family); err != nil {
			return err
		}
		set := rows[labelsColumn].Bytes(row)
		horizon, err := horizonOf(ctx, horizons(family.Tenant), &family, set)
		if err != nil {
			return err
		}
		if minTime := rows[minTimeColumn].Ints[row]; minTime < horizon && family.Stream != series.Metadata {
			s := series.Series{Name: family.Name, Job: family.Job, Pairs: series.SplitSet(nil, set)}
			if series.HasSource(s.Pairs) {
				s.Pairs = s.Pairs[1:]
			}
			found(signal.Covered{Name: s.Labels(&builder).String(), Rows: rows[pointsColumn].Ints[row], MinTime: minTime, MaxTime: rows[maxTimeColumn].Ints[row]})
		}
	}
	return sched.Yield(ctx)
}
