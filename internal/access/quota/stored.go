package quota

import (
	"context"
	"math"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// A write waits askWait for the stored series, which is less than another node waits for this one. The asking goes on for askTimeout.
	askWait    = 2 * time.Second
	askTimeout = 20 * time.Second
)

// completeIfNearlyFull has an account learn of all established series before it gives away its last places. It lacks some
// if the limit is new, if the last keeper crashed before it had saved them, or if its object was lost.
func (l *Ledger) completeIfNearlyFull(ctx context.Context, a *account, req Request) error {
	if l.Stored == nil || a.isComplete() || !a.wouldBeNearlyFull(req) {
		return nil
	}
	a.complete.Do(func() { l.askForStored(a) })
	if round.Wait(ctx, a.completed, askWait); !a.isComplete() {
		return refusal.Busy.Errorf("tenant %s is near its series limit, and its established series are still being listed: try again", a.tenant)
	}
	return nil
}

func (a *account) isComplete() bool {
	select {
	case <-a.completed:
		return true
	default:
		return false
	}
}

// wouldBeNearlyFull reports whether a request has new series, and would leave fewer places than may have gone unsaved.
func (a *account) wouldBeNearlyFull(req Request) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	added := len(a.active.unknown(req.Series))
	return added > 0 && int64(a.active.len()+added) > req.MaxSeries-req.MaxSeries/(unsavedShare/2)
}

func (l *Ledger) askForStored(a *account) {
	round.Go(func() error {
		ctx, cancel := context.WithTimeout(l.life, askTimeout)
		defer cancel()
		ids, err := l.Stored(ctx, a.tenant, time.Now().Add(-period))
		a.mu.Lock()
		ids = a.active.unknown(ids) // the others keep their age
		a.mu.Unlock()
		a.admit(Request{Series: ids, MaxSeries: math.MaxInt64})
		return err
	}, func(err error) {
		if err != nil && l.life.Err() == nil {
			l.log.Warn("cannot list all of a tenant's series, so established ones may be refused as new", "tenant", a.tenant, "err", err)
		}
		close(a.completed)
	})
}
