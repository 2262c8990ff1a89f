package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// folder holds an object for each tenant that has had a series limit. Losing one loses no rows.
const folder = "quota/"

const (
	// An account is synced with the bucket every syncEvery. It leaves memory if it was not used since the last time.
	syncEvery = 30 * time.Second
	// It is also synced as soon as more than one in unsavedShare of its series are new, and after saveAfter and savePerSeries if any is.
	unsavedShare  = 16
	saveAfter     = time.Second
	savePerSeries = 4 * time.Microsecond
	// loadWait is how long a write waits for an account to be read. The reading goes on.
	loadWait = 10 * time.Second
)

// account is a ledger's copy of one tenant's active series.
type account struct {
	tenant string
	used   bool // lately; guarded by Ledger.mu

	loaded  chan struct{} // closed once loadErr is set
	loadErr error
	early   *time.Timer // for a sync that new series bring forward

	syncing chan struct{} // a lock that is held for a whole sync, and guards etag
	etag    string

	mu     sync.Mutex
	active activeSeries
	stored *storedSeries // or nil
	// changes counts the series that were added or renewed here, and saved how many of those the bucket has.
	changes, saved int
	added          int // since the last save began
}

// key ends in the version of the series' identities. Those of another version would take places for the same series.
func (a *account) key() string {
	return fmt.Sprintf("%s%016x.2", folder, xxh3.HashString(a.tenant))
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
		a = &account{tenant: tenant, loaded: make(chan struct{}), early: time.NewTimer(math.MaxInt64), syncing: make(chan struct{}, 1)}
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
	all := a.active.len()
	recent := len(a.active.recent)
	refused = a.active.admit(req.Series, req.MaxSeries)
	a.changes += len(a.active.recent) - recent
	wasSaved := a.added == 0
	a.added += a.active.len() - all
	if a.added*unsavedShare > a.active.len() {
		a.early.Reset(0)
	} else if wasSaved && a.added > 0 {
		a.early.Reset(saveAfter + time.Duration(all)*savePerSeries)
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
	a.loadErr = l.sync(l.life, a)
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
		case <-a.early.C:
			l.save(l.life, a)
		case <-ticker.C:
			if l.retire(a) {
				return
			}
			l.save(l.life, a)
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
				l.save(ctx, a)
				return nil
			})
		}
	}
	_ = saving.Wait() // save logs its own errors
}

func (l *Ledger) save(ctx context.Context, a *account) {
	if err := l.sync(ctx, a); err != nil && l.life.Err() == nil {
		l.log.Warn("cannot save a tenant's active series", "tenant", a.tenant, "err", err)
	}
}

// sync leaves both the account and the bucket with all that either knew.
func (l *Ledger) sync(ctx context.Context, a *account) (err error) {
	defer round.Catch(&err)
	select {
	case a.syncing <- struct{}{}:
		defer func() { <-a.syncing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := l.read(ctx, a); err != nil {
			return fmt.Errorf("read the active series of tenant %s: %w", a.tenant, err)
		}
		if err := l.write(ctx, a); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

func (l *Ledger) read(ctx context.Context, a *account) error {
	object, err := l.client.Get(ctx, a.key(), bucket.GetOptions{IfNoneMatch: a.etag})
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		return nil
	case errors.Is(err, bucket.ErrNotFound):
		a.etag = ""
		return nil
	case err != nil:
		return err
	}
	a.etag = object.ETag
	other, err := decodeSeries(object.Data)
	if err != nil {
		l.log.Warn("a tenant's active series are damaged, and are counted anew", "tenant", a.tenant, "key", a.key(), "err", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	a.active.merge(other)
	return nil
}

func (a *account) beginSave() (series savedSeries, changes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.added = 0
	return a.active.copy(), a.changes
}

func (l *Ledger) write(ctx context.Context, a *account) error {
	if !a.unsaved() {
		return nil
	}
	series, changes := a.beginSave()
	etag, err := l.client.Put(ctx, a.key(), series.encode(), bucket.Condition{IfAbsent: a.etag == "", IfMatch: a.etag})
	if err != nil {
		return err
	}
	a.etag = etag
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved = changes
	return nil
}
