package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// An account has two objects. One has all its series. The other has only those that are newer than that, and so is quick to put.

// folder holds those of each tenant that has had a series limit. Losing one loses no rows.
const folder = "quota/"

// If more than one in newShare of an account's series are new, all of them are saved.
const newShare = 16

// key ends in the version of the series' identities. Those of another version would take places for the same series.
func (a *account) key() string {
	return fmt.Sprintf("%s%016x.2", folder, xxh3.HashString(a.tenant))
}

// object is one of an account's, as it was last seen.
type object struct{ key, etag string }

func (l *Ledger) save(ctx context.Context, a *account, o *object) {
	a.mu.Lock()
	changes := a.changes
	if len(a.newer)*newShare > a.active.len() {
		o = &a.all
	}
	a.mu.Unlock()
	if err := a.alone(ctx, func() error { return l.sync(ctx, a, o) }); err != nil && l.life.Err() == nil {
		l.log.Warn("cannot save a tenant's active series", "tenant", a.tenant, "err", err)
	}
	a.mu.Lock()
	a.tried = max(a.tried, changes)
	a.mu.Unlock()
	a.progress.Notify()
}

// awaitSave returns once the next keeper would know the places of some series, or saving them has failed.
func (a *account) awaitSave(ctx context.Context, ids []uint64) {
	for {
		progress := a.progress.Next()
		a.mu.Lock()
		waits := len(a.newer) > 0 && slices.ContainsFunc(ids, func(id uint64) bool { return a.newer[id] > a.tried })
		a.mu.Unlock()
		if !waits || ctx.Err() != nil {
			return
		}
		round.Wait(ctx, progress, askWait)
	}
}

// load reads both objects, unless another load has begun since the account had so many.
// It reads the newer series first, since they leave their object only once the other has them.
func (l *Ledger) load(ctx context.Context, a *account, loads int64) error {
	return a.alone(ctx, func() error {
		if !a.loads.CompareAndSwap(loads, loads+1) {
			return nil
		}
		if err := l.read(ctx, a, &a.additions); err != nil {
			return err
		}
		return l.read(ctx, a, &a.all)
	})
}

func (a *account) alone(ctx context.Context, useObjects func() error) (err error) {
	defer round.Catch(&err)
	select {
	case a.syncing <- struct{}{}:
		defer func() { <-a.syncing }()
		return useObjects()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sync leaves both the account and one of its objects with all that either knew.
func (l *Ledger) sync(ctx context.Context, a *account, o *object) error {
	for unread := o == &a.all; ; unread = true {
		if unread {
			if err := l.read(ctx, a, o); err != nil {
				return err
			}
		}
		if err := l.write(ctx, a, o); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

func (l *Ledger) read(ctx context.Context, a *account, o *object) error {
	found, err := l.client.Get(ctx, o.key, bucket.GetOptions{IfNoneMatch: o.etag})
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		return nil
	case errors.Is(err, bucket.ErrNotFound):
		o.etag = ""
		return nil
	case err != nil:
		return fmt.Errorf("read the active series of tenant %s: %w", a.tenant, err)
	}
	o.etag = found.ETag
	other, err := decodeSeries(found.Data)
	if err != nil {
		l.log.Warn("a tenant's active series are damaged, and are counted anew", "tenant", a.tenant, "key", o.key, "err", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	if o == &a.additions && other.period >= a.active.period-1 {
		a.changes++
		for _, id := range other.recent {
			a.newer[id] = 0
		}
	}
	a.active.merge(other)
	return nil
}

func (a *account) beginSave(o *object) (series savedSeries, changes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if o == &a.all {
		return a.active.copy(), a.changes
	}
	series.period = a.active.period
	for id := range a.newer {
		if _, recent := a.active.recent[id]; recent {
			series.recent = append(series.recent, id)
		} else if _, older := a.active.older[id]; older {
			series.older = append(series.older, id)
		}
	}
	return series, a.changes
}

func (l *Ledger) write(ctx context.Context, a *account, o *object) error {
	if !a.unsaved() {
		return nil
	}
	series, changes := a.beginSave(o)
	etag, err := l.client.Put(ctx, o.key, series.encode(), bucket.Condition{IfAbsent: o.etag == "", IfMatch: o.etag})
	if err != nil {
		return err
	}
	o.etag = etag
	a.mu.Lock()
	defer a.mu.Unlock()
	if o == &a.all {
		a.saved = changes
		maps.DeleteFunc(a.newer, func(_ uint64, change int) bool { return change <= changes })
		a.newer = maps.Collect(maps.All(a.newer)) // a map keeps the memory that it once needed
	}
	return nil
}
