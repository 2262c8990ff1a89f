package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	loads          atomic.Int64 // that have begun

	mu     sync.Mutex
	active activeSeries
	stored *storedSeries // or nil
	// changes counts the series that were added or renewed here, and saved how many of those the object of all series has.
	// A save of either object has been tried for so many.
	changes, saved, tried int
	newer                 map[uint64]int // the series that are newer than that object, each with its change
}

// account returns a tenant's account, once it holds what the bucket does, and how many loads had begun before the call.
func (l *Ledger) account(ctx context.Context, tenant string) (*account, int64, error) {
	a, loads := l.use(tenant)
	if a == nil {
		return nil, 0, errors.New("this node is stopping: try another")
	}
	round.Wait(ctx, a.loaded, loadWait)
	select {
	case <-a.loaded:
		return a, loads, a.loadErr
	default:
		return nil, 0, fmt.Errorf("the active series of tenant %s are still being read from the bucket: try again", tenant)
	}
}

// use returns a tenant's account, or nil after Wait.
func (l *Ledger) use(tenant string) (a *account, loads int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accounts == nil {
		return nil, 0
	}
	if a = l.accounts[tenant]; a != nil {
		loads = a.loads.Load()
	} else {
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
	return a, loads
}

// place returns the series of a request that get no place. Before it gives any, it learns which another keeper has given, and afterwards it saves them.
// If the bucket fails or is slow it goes on without, since the write would otherwise go to another judge, which would allow the whole limit.
func (l *Ledger) place(ctx context.Context, a *account, loads int64, req Request) (refused []uint64, err error) {
	briefly, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	if a.mayAdd(req) {
		round.Pause(ctx)
		_ = l.load(briefly, a, loads) // the save logs what is wrong with the bucket
	}
	if refused, err = l.spare(ctx, a, req.MaxSeries, a.admit(req)); err == nil {
		a.awaitSave(briefly, req.Series)
	}
	return refused, err
}

func (a *account) mayAdd(req Request) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	room := req.MaxSeries - int64(a.active.len())
	for run := range req.runs() {
		if _, distinct := a.active.unplaced(run); len(distinct) > 0 && int64(len(distinct)) <= room {
			return true
		}
	}
	return false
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
	a.loadErr = l.load(l.life, a, 0)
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
