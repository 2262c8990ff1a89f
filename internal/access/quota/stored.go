package quota

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// A write waits askWait for the stored series, which is less than another node waits for this one. The asking goes on for askTimeout.
	askWait    = 2 * time.Second
	askTimeout = 20 * time.Second
)

// storedSeries is those that had samples lately, as of an account's first refusal under some limit. The account does not know them all
// if the limit is new, or if its object was lost.
// They take no places until they are written, since rules may have recorded them.
type storedSeries struct {
	limit  seriesLimit
	asked  time.Time
	known  chan struct{} // closed once the rest is set
	ids    []uint64      // in order
	failed atomic.Bool
}

// seriesLimit tells one setting of a tenant's limit from another.
type seriesLimit struct {
	most  int64
	since uint64
}

// isOutdated reports whether the shards should be asked again. For some seconds after a change, nodes bring two limits by turns.
func (s *storedSeries) isOutdated(limit seriesLimit) bool {
	return s == nil || limit != s.limit && time.Since(s.asked) > 2*askWait || s.failed.Load() && time.Since(s.asked) > period/2
}

// spare gives places, whatever the limit, to those of some refused series that are not new. It returns the others.
func (l *Ledger) spare(ctx context.Context, a *account, limit seriesLimit, refused []uint64) ([]uint64, error) {
	if len(refused) == 0 || l.Stored == nil {
		return refused, nil
	}
	a.mu.Lock()
	if a.stored.isOutdated(limit) {
		a.stored = l.askForStored(a.tenant, limit)
	}
	s := a.stored
	a.mu.Unlock()
	round.Wait(ctx, s.known, askWait)
	select {
	case <-s.known:
	default:
		return nil, refusal.Busy.Errorf("tenant %s is at its series limit, and its established series are still being listed: try again", a.tenant)
	}
	if time.Since(s.asked) > period {
		return refused, nil
	}
	var spared []uint64
	refused = slices.DeleteFunc(refused, func(id uint64) bool {
		_, stored := slices.BinarySearch(s.ids, id)
		if stored {
			spared = append(spared, id)
		}
		return stored
	})
	_, err := l.admit(ctx, a, Request{Series: spared, MaxSeries: math.MaxInt64})
	return refused, err
}

func (l *Ledger) askForStored(tenant string, limit seriesLimit) *storedSeries {
	s := &storedSeries{limit: limit, asked: time.Now(), known: make(chan struct{})}
	round.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(l.life, askTimeout)
		defer cancel()
		s.ids, err = l.Stored(ctx, tenant, time.Now().Add(-period))
		slices.Sort(s.ids)
		return err
	}, func(err error) {
		if err != nil && l.life.Err() == nil {
			l.log.Warn("cannot list all of a tenant's series, so established ones may be refused as new", "tenant", tenant, "err", err)
		}
		s.failed.Store(err != nil)
		close(s.known)
	})
	return s
}
