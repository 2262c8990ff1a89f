package quota

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pail/internal/store/bucket"
)

// formerSeries is the series that an earlier build gave a place, by the numbers that it knew them by.
// Each keeps that place until it is written again, and takes it along, or until it is no longer active.
type formerSeries struct {
	activeSeries
	// moved is how many of them may have taken their places along under an earlier keeper, and must not count twice.
	moved int
}

func (f *formerSeries) places() int64 { return int64(max(f.len()-f.moved, 0)) }

// handOver gives the series of a request the places that they have under their former numbers.
func (f *formerSeries) handOver(to *activeSeries, req Request) {
	f.advance(time.Now())
	if f.len() == 0 || len(req.Former) != len(req.Series) {
		return
	}
	for i, former := range req.Former {
		if !f.has(former) {
			continue
		}
		delete(f.recent, former)
		delete(f.older, former)
		if to.has(req.Series[i]) {
			f.moved = max(f.moved-1, 0)
		}
		to.renew(req.Series[i])
	}
}

func (s *activeSeries) has(id uint64) bool {
	_, recent := s.recent[id]
	_, older := s.older[id]
	return recent || older
}

// readFormer is for an account that has just been read.
func (l *Ledger) readFormer(ctx context.Context, a *account) error {
	object, err := l.client.Get(ctx, a.formerKey(), bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read the active series of tenant %s: %w", a.tenant, err)
	}
	saved, _ := decodeSeries(object.Data) // if it is damaged, they are counted anew
	a.mu.Lock()
	defer a.mu.Unlock()
	a.former.advance(time.Now())
	a.former.merge(saved)
	a.former.moved = a.active.len()
	return nil
}
