package quota

import (
	"context"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// censusWait is how long new series wait for a census, which then goes on without them: writes must not stop with the
// query nodes. It leaves time for a commit before OTLP's senders give up, after 10 s.
const censusWait = 8 * time.Second

// census keeps places for the established series that no ledger has heard of. A flood that comes first would take them.
type census struct {
	need  censusNeed
	asked time.Time
	taken chan struct{} // closed when it has ended
}

// censusNeed is stored with the newest series, since the places that a census keeps are only in one ledger's memory.
type censusNeed struct {
	limitedSince uint64 // the latest of any request
	until        int64  // the last period in which each ledger must take a census
}

func (n *censusNeed) join(other censusNeed) {
	n.limitedSince = max(n.limitedSince, other.limitedSince)
	n.until = max(n.until, other.until)
}

// begin notes that series may have been written unjudged until now. They are active in this period and the next.
func (n *censusNeed) begin() { n.until = max(n.until, periodAt(time.Now())+1) }

// awaitCensus holds back a request that would take a place while a census is under way.
func (l *Ledger) awaitCensus(ctx context.Context, a *account, req *Request) error {
	c := l.censusOf(a, req)
	wait := censusWait
	if strings.HasSuffix(req.Tenant, ReplicasSuffix) { // the write has waited for its tenant's own
		wait = askWait
	}
	if c == nil || time.Since(c.asked) >= wait || isClosed(c.taken) {
		return nil
	}
	if _, fits := a.renew(req); fits && !round.Wait(ctx, c.taken, wait-time.Since(c.asked)) {
		return refusal.Busy.Errorf("the established series of tenant %s are still being listed: try again", a.tenant)
	}
	return nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// censusOf returns an account's last census, or nil. It begins one if that is needed.
func (l *Ledger) censusOf(a *account, req *Request) *census {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.need.limitedSince != 0 && req.LimitedSince > a.need.limitedSince {
		a.need.begin()
	}
	a.need.limitedSince = max(a.need.limitedSince, req.LimitedSince)
	if l.Stored == nil || periodAt(time.Now()) > a.need.until || a.census != nil && a.census.need == a.need {
		return a.census
	}
	c := &census{need: a.need, asked: time.Now(), taken: make(chan struct{})}
	a.census = c
	limit := req.MaxSeries
	round.Go(func() error { return l.takeCensus(a, limit, c.asked) }, func(err error) {
		if err != nil && l.life.Err() == nil {
			l.log.Warn("cannot count a tenant's established series, so it may pass its limit by them", "tenant", a.tenant, "err", err)
		}
		close(c.taken)
	})
	return c
}

func (l *Ledger) takeCensus(a *account, limit int64, asked time.Time) error {
	ctx, cancel := context.WithTimeout(l.life, askTimeout)
	defer cancel()
	list := l.Written
	if list == nil {
		list = l.Stored
	}
	ids, err := list(ctx, a.tenant, asked.Add(-period))
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.keepFree(ids, limit, asked.Add(period))
	return nil
}
