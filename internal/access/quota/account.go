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
)

// account is a ledger's copy of one tenant's active series.
type account struct {
	tenant string
	used   bool // lately; guarded by Ledger.mu

	loaded   chan struct{} // closed once loadErr is set
	loadErr  error
	added    chan struct{} // says that new series wait to be saved
	progress round.Broadcast

	syncing        chan struct{} // a lock that is held for a whole sync, and guards the objects
	all, additions object

	mu     sync.Mutex
	active activeSeries
	stored *storedSeries // or nil
	// changes counts the series that were added or renewed here, and saved how many of those the object of all series has.
	// A save of either object has been tried for so many.
	changes, saved, tried int
	newer                 map[uint64]int // the series that are newer than that object, each with its change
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
		a = &account{tenant: tenant, loaded: make(chan struct{}), added: make(chan struct{}, 1), syncing: make(chan struct{}, 1), newer: map[uint64]int{}}
		a.all.key = a.key()
		a.additions.key = a.key() + ".new"
		l.accounts[tenant] = a
		l.syncing.Go(func() error {
			l.keep(a)
			return nil
		})
	}
	a.used = true
	return a
}

// admit judges the series of a request.
func (a *account) admit(req Request) (refused []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	recent := len(a.active.recent)
	added, refused := a.active.admit(req)
	a.changes += len(a.active.recent) - recent
	for _, id := range added {
		a.newer[id] = a.changes
	}
	if len(added) > 0 && len(a.added) == 0 {
		a.added <- struct{}{}
	}
	return refused
}

func (a *account) unsaved() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.saved != a.changes
}

// keep loads an account, and keeps it and the bucket in step for as long as it is used.
func (l *Ledger) keep(a *account) {
	a.loadErr = l.load(l.life, a)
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
		case <-a.added:
			l.save(l.life, a, &a.additions)
		case <-ticker.C:
			if l.retire(a) {
				return
			}
			l.save(l.life, a, &a.all)
		}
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
				l.save(ctx, a, &a.all)
				return nil
			})
		}
	}
	_ = saving.Wait() // save logs its own errors
}
