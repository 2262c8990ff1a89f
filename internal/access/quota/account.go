package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
)

const (
	// An account is synced with the bucket every syncEvery. It leaves memory if it was not used since the last time.
	syncEvery = 30 * time.Second
	// loadWait is how long a write waits for an account to be read. The reading goes on.
	loadWait = 10 * time.Second
	// giveTimeout bounds a put of places. It must outlast a directory's wait for the claim of a dead keeper.
	giveTimeout = 10 * time.Minute
)

// account is a ledger's copy of one tenant's active series.
type account struct {
	tenant string
	used   bool // lately; guarded by Ledger.mu

	loaded  chan struct{} // closed once loadErr is set
	loadErr error
	crowded chan struct{} // says that the newer series have become many

	all, additions object
	// behind says that another ledger has given places which this one has yet to read. The lock of additions guards it.
	behind bool
	giving *round.Shared[struct{}] // runs giveToWaiting
	took   time.Duration           // the last put of places, if the bucket answered it; the lock of additions guards it

	mu      sync.Mutex
	active  activeSeries
	stored  *storedSeries // or nil
	census  *census       // or nil
	need    censusNeed
	waiting []*Request // for places
	putting []uint64   // the series of the put of places that is under way, in order
	// answered is when the bucket last answered such a put, and due when it will have answered the next if it is as quick.
	answered, due time.Time
	// changes counts the series that were added or renewed here, and saved how many of those the object of all series has.
	changes, saved int
	newer          map[uint64]int // the series that are newer than that object, each with its change
}

// account returns a tenant's account, once it holds what the bucket does.
func (l *Ledger) account(ctx context.Context, tenant string) (*account, error) {
	a := l.use(tenant)
	if a == nil {
		return nil, errors.New("this node is stopping: try another")
	}
	round.Wait(ctx, a.loaded, loadWait)
	select {
	case <-a.loaded:
		return a, a.loadErr
	default:
		return nil, fmt.Errorf("the active series of tenant %s are still being read from the bucket: try again", tenant)
	}
}

// use returns a tenant's account, or nil after Wait.
func (l *Ledger) use(tenant string) *account {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accounts == nil {
		return nil
	}
	a := l.accounts[tenant]
	if a == nil {
		a = &account{tenant: tenant, loaded: make(chan struct{}), crowded: make(chan struct{}, 1), newer: map[uint64]int{}}
		a.all = newObject(a.key())
		a.additions = newObject(a.key() + ".new")
		a.giving = round.New(l.life, 0, giveTimeout, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, a.additions.alone(ctx, func() error { return l.giveToWaiting(ctx, a) })
		}).AtMost(1)
		l.accounts[tenant] = a
		l.syncing.Go(func() error {
			l.keep(a)
			return nil
		})
	}
	a.used = true
	return a
}

// place returns the series of a request that get no place.
func (l *Ledger) place(ctx context.Context, a *account, req Request) (refused []uint64, err error) {
	if err := l.awaitCensus(ctx, a, &req); err != nil {
		return nil, err
	}
	if refused, err = l.admit(ctx, a, req); err != nil {
		return nil, err
	}
	return l.spare(ctx, a, seriesLimit{req.MaxSeries, req.LimitedSince}, refused)
}

// admit renews the series of a request that have a place, gives places to those that fit, and returns the others.
func (l *Ledger) admit(ctx context.Context, a *account, req Request) (refused []uint64, err error) {
	for {
		refused, fits := a.renew(&req)
		if !fits {
			return refused, nil
		}
		if err := l.give(ctx, a, &req); err != nil {
			return nil, fmt.Errorf("the bucket has not taken the new series of tenant %s: %w", a.tenant, err)
		}
	}
}

// renew returns the series of a request that have no place, and whether any of them would fit.
func (a *account) renew(req *Request) (unplaced []uint64, fits bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	recent := len(a.active.recent)
	unplaced = a.active.renewAll(req.Series)
	a.changes += len(a.active.recent) - recent
	return unplaced, len(unplaced) > 0 && len(a.active.choose(req)) > 0
}

func (a *account) unsaved() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.saved != a.changes
}

// keep loads an account, and keeps it and the bucket in step for as long as it is used.
func (l *Ledger) keep(a *account) {
	a.loadErr = a.additions.alone(l.life, func() error { return l.load(l.life, a) })
	a.mu.Lock()
	if a.active.len() == 0 && l.Stored != nil {
		a.need.begin()
	}
	a.mu.Unlock()
	if a.loadErr != nil {
		l.mu.Lock()
		delete(l.accounts, a.tenant)
		l.mu.Unlock()
	}
	close(a.loaded)
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for a.loadErr == nil {
		select {
		case <-l.life.Done():
			return
		case <-a.crowded:
		case <-ticker.C:
			if l.retire(a) {
				return
			}
		}
		l.save(l.life, a)
	}
}

// retire drops an account that has been saved, and not used since the last call.
// So a node that is the keeper again later does not judge by an old copy.
func (l *Ledger) retire(a *account) bool {
	unsaved := a.unsaved()
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.used || unsaved {
		a.used = false
		return false
	}
	delete(l.accounts, a.tenant)
	return true
}

// Save puts in the bucket what only this ledger knows, for the next keeper.
func (l *Ledger) Save(ctx context.Context) {
	l.mu.Lock()
	accounts := slices.Collect(maps.Values(l.accounts))
	l.mu.Unlock()
	var saving round.Group
	for _, a := range accounts {
		if a.unsaved() {
			saving.Go(func() error {
				l.save(ctx, a)
				return nil
			})
		}
	}
	_ = saving.Wait() // save logs its own errors
}
