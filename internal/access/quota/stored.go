package quota

import (
	"context"
	"math"
	"slices"
	"sync"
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
// if the limit is new, if the last keeper ran 872a33df and crashed, or if its object was lost.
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

// differsFrom goes by the number alone for a node of 872a33df, which does not say since when it holds.
func (l seriesLimit) differsFrom(last seriesLimit) bool {
	return l.most != last.most || l.since != 0 && l.since != last.since
}

// isOutdated reports whether the shards should be asked again. For some seconds after a change, nodes bring two limits by turns.
func (s *storedSeries) isOutdated(limit seriesLimit) bool {
	return s == nil || limit.differsFrom(s.limit) && time.Since(s.asked) > 2*askWait || s.failed.Load() && time.Since(s.asked) > period/2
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

// census keeps places for a tenant's established series when its account is empty, as under a new limit. A flood that comes first would take them.
type census struct {
	begin sync.Once
	asked time.Time
	taken chan struct{} // closed when it has ended
}

// awaitCensus begins an account's census, if it needs one. Writes wait only for its first askWait, since the tenant may be far below its limit.
func (l *Ledger) awaitCensus(ctx context.Context, a *account, limit int64) {
	c := a.census
	if c == nil {
		return
	}
	c.begin.Do(func() {
		c.asked = time.Now()
		round.Go(func() error { return l.takeCensus(a, limit, c.asked) }, func(err error) {
			if err != nil && l.life.Err() == nil {
				l.log.Warn("cannot count a tenant's established series, so it may pass its limit by them", "tenant", a.tenant, "err", err)
			}
			close(c.taken)
		})
	})
	if left := askWait - time.Since(c.asked); left > 0 {
		round.Wait(ctx, c.taken, left)
	}
}

func (l *Ledger) takeCensus(a *account, limit int64, asked time.Time) error {
	ctx, cancel := context.WithTimeout(l.life, askTimeout)
	defer cancel()
	ids, err := l.Stored(ctx, a.tenant, asked.Add(-period))
	if err == nil && len(ids) > 0 && l.Doubtful != nil {
		var doubtful []uint64
		doubtful, err = l.Doubtful(ctx, a.tenant, asked.Add(-period))
		slices.Sort(doubtful)
		ids = slices.DeleteFunc(ids, func(id uint64) bool {
			_, found := slices.BinarySearch(doubtful, id)
			return found
		})
	}
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.keepFree(ids, limit, asked.Add(period))
	return nil
}
