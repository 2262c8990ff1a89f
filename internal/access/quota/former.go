package quota

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/store/bucket"
)

// formerSeries is the series that an earlier build gave a place, by the numbers that it knew them by.
// Each keeps that place until it is written again, and takes it along, or until it is no longer active.
type formerSeries struct {
	activeSeries
	// moved is how many of them may have taken their places along under an earlier keeper, and must not count twice.
	moved int
	// gone is those that have taken their places along here. The earlier build's object goes on listing them.
	gone map[uint64]struct{}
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
		f.remove(former)
		if to.has(req.Series[i]) {
			f.moved = max(f.moved-1, 0)
		}
		to.renew(req.Series[i])
	}
}

func (f *formerSeries) remove(id uint64) {
	delete(f.recent, id)
	delete(f.older, id)
	if f.gone == nil {
		f.gone = map[uint64]struct{}{}
	}
	f.gone[id] = struct{}{}
}

// learn adds what the earlier build has saved.
func (f *formerSeries) learn(saved savedSeries) {
	isGone := func(id uint64) bool {
		_, gone := f.gone[id]
		return gone
	}
	saved.recent = slices.DeleteFunc(saved.recent, isGone)
	saved.older = slices.DeleteFunc(saved.older, isGone)
	f.advance(time.Now())
	f.merge(saved)
}

func (s *activeSeries) has(id uint64) bool {
	_, recent := s.recent[id]
	_, older := s.older[id]
	return recent || older
}

// readFormer reports whether the earlier build's object is still in use. Its nodes renew their series there until they are upgraded.
func (l *Ledger) readFormer(ctx context.Context, a *account) (inUse bool, err error) {
	object, err := l.client.Get(ctx, a.formerKey(), bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return true, fmt.Errorf("read the active series of tenant %s: %w", a.tenant, err)
	}
	saved, _ := decodeSeries(object.Data) // if it is damaged, they are counted anew
	a.mu.Lock()
	defer a.mu.Unlock()
	a.former.learn(saved)
	return saved.period >= a.former.period-1, nil
}

// load is for an account that nobody uses yet. It reports whether the earlier build's object is still in use.
func (l *Ledger) load(a *account) (upgrading bool, err error) {
	if err := l.sync(l.life, a); err != nil {
		return false, err
	}
	a.mu.Lock()
	a.former.moved = a.active.len()
	a.mu.Unlock()
	return l.readFormer(l.life, a)
}
