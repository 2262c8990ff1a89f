// Package quota holds tenants to their limits on rows a second and on active series.
//
// All of a tenant's writes are judged by one Ledger, on the node that the cluster
// picks as its keeper, so a limit means the same however writes are spread over
// nodes. A write past the rate is refused whole, and uses up nothing. A write
// past the series limit loses only the new series that do not fit.
//
// A series that is being written keeps its place. A new place is given by a conditional
// put to the bucket, so no two ledgers give the same one, and the next keeper knows them all.
package quota

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// burst is how far a tenant may run ahead of its rate. Senders batch, so it must cover their rhythm.
const burst = 5 * time.Second

// ReplicasSuffix, after a tenant's name, makes that of the account in which its series count once for each replica. No tenant can have such a name.
const ReplicasSuffix = " (replicas)"

// Request is what one write asks for, with the limits as its node knows them. A limit of zero is none.
type Request struct {
	Tenant             string
	MaxRate, MaxSeries int64
	Rows               int64
	// Series identifies the write's series, perhaps with repeats.
	Series []uint64
	// Runs divides the first of Series into runs of these lengths. The new series of one get places together or not at all.
	Runs []uint32
	// LimitedSince changes when the series limit is removed and set again. No ledger has heard of the series that began meanwhile.
	LimitedSince uint64
}

func (r Request) runs() iter.Seq[[]uint64] {
	return func(yield func([]uint64) bool) {
		for i, ids := 0, r.Series; len(ids) > 0; i++ {
			n := 1
			if i < len(r.Runs) {
				n = min(int(r.Runs[i]), len(ids))
			}
			if !yield(ids[:n]) {
				return
			}
			ids = ids[n:]
		}
	}
}

// Ledger records what tenants have used.
type Ledger struct {
	// Stored, which may be nil, returns a tenant's series that have samples since some time. With an error it returns some of them.
	Stored func(ctx context.Context, tenant string, since time.Time) ([]uint64, error)
	// Written returns those of Stored that clients have surely written. If it is nil, all were.
	Written func(ctx context.Context, tenant string, since time.Time) ([]uint64, error)

	life   context.Context
	client *bucket.Client
	log    *slog.Logger
	rates  sync.Map // a *rate for each tenant that has had a limit on it

	mu       sync.Mutex
	accounts map[string]*account // of the tenants whose series it has judged lately
	syncing  round.Group
}

// NewLedger returns a Ledger that works until life ends.
func NewLedger(life context.Context, client *bucket.Client, log *slog.Logger) *Ledger {
	return &Ledger{life: life, client: client, log: log, accounts: map[string]*account{}}
}

// Wait returns once the Ledger's life has ended and its goroutines have stopped.
func (l *Ledger) Wait() {
	<-l.life.Done()
	l.mu.Lock()
	l.accounts = nil // so that none starts
	l.mu.Unlock()
	_ = l.syncing.Wait() // only a panic is an error, and that has been logged
}

// Grant records c, and returns those of its series that must not be stored, as
// often as c names them. After an error nothing may be stored. Each of them counts as one row
// less. Only the caller knows how many more they have, and may GiveBack those.
func (l *Ledger) Grant(ctx context.Context, req Request) (refused []uint64, err error) {
	var a *account
	if req.MaxSeries > 0 && len(req.Series) > 0 {
		a, err = l.account(ctx, req.Tenant)
		if err != nil {
			return nil, err
		}
	}
	r := l.rate(req.Tenant)
	if !r.take(req.Rows, req.MaxRate) {
		return nil, refusal.OverRate.Errorf("tenant %s is over its write rate limit of %d rows a second: try again", req.Tenant, req.MaxRate)
	}
	if a != nil {
		if refused, err = l.place(ctx, a, req); err != nil {
			r.giveBack(req.Rows)
			return nil, err
		}
		// A flood of refused series must not use up the rate of the others.
		r.giveBack(int64(len(refused)))
	}
	return refused, nil
}

func (l *Ledger) rate(tenant string) *rate {
	held, ok := l.rates.Load(tenant)
	if !ok {
		held, _ = l.rates.LoadOrStore(tenant, new(rate))
	}
	return held.(*rate)
}

// Active returns the number of active series of each tenant whose series this ledger has judged lately.
func (l *Ledger) Active() map[string]int64 {
	l.mu.Lock()
	accounts := maps.Clone(l.accounts)
	l.mu.Unlock()
	counts := map[string]int64{}
	for tenant, a := range accounts {
		if !strings.HasSuffix(tenant, ReplicasSuffix) {
			a.mu.Lock()
			counts[tenant] = int64(a.active.len() + len(a.active.kept))
			a.mu.Unlock()
		}
	}
	return counts
}

// Ahead returns how much of its burst a tenant has used. More than the whole is left out, since it may yet be given back.
func (l *Ledger) Ahead(tenant string) time.Duration {
	r := l.rate(tenant)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.earn()
	return time.Duration(min(r.seconds, burst.Seconds()) * float64(time.Second))
}

// Inherit records that the tenant of a request has got so far ahead of its rate under another keeper.
func (l *Ledger) Inherit(req Request, ahead time.Duration) {
	r := l.rate(req.Tenant)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.earn()
	if seconds := ahead.Seconds(); seconds > r.seconds && req.MaxRate > 0 {
		r.seconds = seconds
		r.rows = seconds * float64(req.MaxRate)
	}
}

// GiveBack returns to a tenant's rate some rows that were granted and will not be stored.
func (l *Ledger) GiveBack(tenant string, rows int64) {
	if held, ok := l.rates.Load(tenant); ok {
		held.(*rate).giveBack(rows)
	}
}

// rate is one tenant's use of its rows a second. For some seconds after a change, nodes bring different
// limits by turns. So a limit never forgives rows: a higher one only has them earned sooner.
type rate struct {
	mu      sync.Mutex
	rows    float64 // granted, and not yet earned
	seconds float64 // until they will have been
	updated time.Time
	limit   float64 // of the last write
}

// take reports whether rows may be written now. They may be more than the burst: later writes then wait for them.
func (r *rate) take(rows, limit int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limit = float64(limit)
	if limit <= 0 {
		return true
	}
	r.earn()
	r.seconds = min(r.seconds, r.rows/r.limit)
	if r.seconds >= burst.Seconds() {
		return false
	}
	r.rows += float64(rows)
	r.seconds += float64(rows) / r.limit
	return true
}

func (r *rate) earn() {
	now := time.Now()
	left := max(r.seconds-now.Sub(r.updated).Seconds(), 0)
	if r.seconds > 0 {
		r.rows *= left / r.seconds
	}
	r.seconds = left
	r.updated = now
}

func (r *rate) giveBack(rows int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.limit <= 0 {
		return
	}
	r.rows -= float64(rows)
	r.seconds -= float64(rows) / r.limit
	if r.rows <= 0 || r.seconds <= 0 {
		r.rows = 0
		r.seconds = 0
	}
}
