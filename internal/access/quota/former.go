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
	// gone has the new numbers of those that have taken their places along here. The earlier build's object goes on listing them.
	gone map[uint64]uint64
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
		f.remove(former, req.Series[i])
		if to.has(req.Series[i]) {
			f.moved = max(f.moved-1, 0)
		}
		to.renew(req.Series[i])
	}
}

func (f *formerSeries) remove(former, current uint64) {
	delete(f.recent, former)
	delete(f.older, former)
	if f.gone == nil {
		f.gone = map[uint64]uint64{}
	}
	f.gone[former] = current
}

// learn adds what the earlier build has saved. It returns those that are gone, by their new numbers.
func (f *formerSeries) learn(saved savedSeries) (gone savedSeries) {
	gone.period = saved.period
	saved.recent, gone.recent = f.split(saved.recent)
	saved.older, gone.older = f.split(saved.older)
	f.advance(time.Now())
	f.merge(saved)
	return gone
}

func (f *formerSeries) split(ids []uint64) (staying, gone []uint64) {
	for _, id := range ids {
		if current, isGone := f.gone[id]; isGone {
			gone = append(gone, current)
		} else {
			staying = append(staying, id)
		}
	}
	return staying, gone
}

// returning picks the series of an earlier build's request that have taken their places along, and are still active.
func (l *Ledger) returning(req Request) (placed []uint64) {
	l.mu.Lock()
	a := l.accounts[accountID{tenant: req.Tenant}]
	l.mu.Unlock()
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	for _, id := range req.Series {
		if current, isGone := a.former.gone[id]; isGone && a.active.has(current) {
			placed = append(placed, id)
		}
	}
	return placed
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
	a.active.advance(time.Now())
	recent := len(a.active.recent)
	a.active.merge(a.former.learn(saved))
	a.changes += len(a.active.recent) - recent
	return saved.period >= a.former.period-1, nil
}

// load is for an account that nobody uses yet. It reports whether the earlier build's object is still in use.
func (l *Ledger) load(a *account) (upgrading bool, err error) {
	if err := l.sync(l.life, a); err != nil || a.ofFormer {
		return false, err
	}
	a.mu.Lock()
	a.former.moved = a.active.len()
	a.mu.Unlock()
	return l.readFormer(l.life, a)
}
