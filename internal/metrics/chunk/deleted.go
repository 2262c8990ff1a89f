package chunk

import (
	"errors"
	"slices"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

var errCovered = errors.New("a point is covered")

// WithoutDeleted returns w without the samples and exemplars that some deletions cover, which it counts as rejected.
func WithoutDeleted(src signal.Source, w signal.Write, deleted series.Deleted) (signal.Write, error) {
	f := newFilter(src)
	f.deleted = deleted
	if err := f.walk(w, f.findCovered); !errors.Is(err, errCovered) {
		return w, err
	}
	w, err := f.copyWrite(w)
	w.RejectDeleted(f.dropped.Rejected, "those of "+f.dropped.First)
	return w, err
}

func (f *filter) findCovered(job []byte, s *Section, _ uint64) error {
	by, err := f.deletionsOf(job, s)
	if len(by) == 0 {
		return err
	}
	for t, value := f.cursor.Point(); value != nil; t, value = f.cursor.Point() {
		if covers(by, t) {
			return errCovered
		}
	}
	return nil
}

// deletionsOf returns those that match the cursor's series. Metadata is no row, and is left to the deletion itself.
func (f *filter) deletionsOf(job []byte, s *Section) (series.Deleted, error) {
	if len(f.deleted) == 0 || s.Stream == series.Metadata {
		return nil, nil
	}
	return f.deleted.Of(f.src.Context, s.Stream, &series.Series{Name: string(s.Name), Job: string(job), Pairs: f.cursor.Pairs()})
}

func covers(by series.Deleted, t int64) bool {
	return slices.ContainsFunc(by, func(f *series.Filter) bool { return f.MinTime <= t && t <= f.MaxTime })
}
