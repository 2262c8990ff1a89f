package quota

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// An account has two objects. One has all its series. The other has only those that are newer than that, and so is quick to put.
// Every place is given by a put to the second, so a ledger that has seen its last version, and then the first, knows them all.

// folder holds those of each tenant that has had a series limit. Losing one loses no rows.
const folder = "quota/"

// All of an account's series are saved early if more than one in newShare are new, and more than fewNew.
const newShare, fewNew = 16, 4096

// A ledger's puts of places begin putsApart times as far apart as one takes, or longestGap. So a rival has time to read the last, and put its own.
const putsApart, longestGap = 3, 500 * time.Millisecond

// key ends in the version of the series' identities. Those of another version would take places for the same series.
func (a *account) key() string {
	return fmt.Sprintf("%s%016x.2", folder, xxh3.HashString(a.tenant))
}

// object is one of an account's, as it was last seen.
type object struct {
	key, etag string
	lock      chan struct{}
}

func newObject(key string) object { return object{key: key, lock: make(chan struct{}, 1)} }

func (o *object) alone(ctx context.Context, use func() error) (err error) {
	defer round.Catch(&err)
	round.Pause(ctx)
	select {
	case o.lock <- struct{}{}:
		defer func() { <-o.lock }()
		return use()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *Ledger) put(ctx context.Context, o *object, series savedSeries) error {
	etag, err := l.client.Put(ctx, o.key, series.encode(), bucket.Condition{IfAbsent: o.etag == "", IfMatch: o.etag})
	if err == nil {
		o.etag = etag
	}
	return err
}

// give gives places to those of a request's series that fit. All the requests that wait share one put.
func (l *Ledger) give(ctx context.Context, a *account, req *Request) (err error) {
	a.mu.Lock()
	a.waiting = append(a.waiting, req)
	underWay := len(a.putting) > 0 && !slices.ContainsFunc(a.active.choose(req), func(id uint64) bool {
		_, found := slices.BinarySearch(a.putting, id)
		return !found
	})
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting = slices.DeleteFunc(a.waiting, func(other *Request) bool { return other == req })
	}()
	began := time.Now()
	if underWay {
		err = a.additions.alone(ctx, func() error { return nil })
	} else {
		_, err = a.giving.Join(ctx)
	}
	if err != nil && a.isAnswered(began) {
		// A further judge would be one more rival, and they would keep each other out for good.
		return refusal.Busy.Errorf("it is slow, or other nodes are giving places too: try again")
	}
	return err
}

// isAnswered reports whether the bucket has answered a put of places since some time, or is not yet late with one.
func (a *account) isAnswered(since time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.answered.After(since) || a.due.After(time.Now())
}

// expect allows the bucket twice the time of its last answer. It needs both locks.
func (a *account) expect() { a.due = time.Now().Add(min(2*a.took, loadWait)) }

// giveToWaiting goes on when the writes that wait have left. In a backlog each would else end the put that it has begun.
func (l *Ledger) giveToWaiting(ctx context.Context, a *account) error {
	for {
		if a.behind {
			if err := l.load(ctx, a); err != nil {
				return err
			}
		}
		series, chosen := a.propose()
		if len(chosen) == 0 {
			return nil
		}
		began := time.Now()
		err := l.put(ctx, &a.additions, series)
		if err == nil {
			a.noteGiven(chosen)
			a.giving.SetGap(min(putsApart*time.Since(began), longestGap))
		}
		a.behind = errors.Is(err, bucket.ErrConflict)
		a.endPut(began, err == nil || a.behind)
		if !a.behind {
			return err
		}
	}
}

func (a *account) endPut(began time.Time, answered bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.putting, a.took = nil, 0
	if answered {
		a.answered, a.took = time.Now(), time.Since(began)
	}
	a.expect()
}

// propose chooses among the waiting series, and returns the next version of the additions.
func (a *account) propose() (series savedSeries, chosen []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.advance(time.Now())
	if chosen = a.active.choose(a.waiting...); len(chosen) == 0 {
		return series, nil
	}
	slices.Sort(chosen)
	a.putting = chosen
	a.expect()
	series = savedSeries{period: a.active.period, recent: slices.Clone(chosen), need: a.need}
	for id := range a.newer {
		if _, recent := a.active.recent[id]; recent {
			series.recent = append(series.recent, id)
		} else if _, older := a.active.older[id]; older {
			series.older = append(series.older, id)
		}
	}
	return series, chosen
}

func (a *account) noteGiven(ids []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active.add(ids, a.active.period)
	a.noteNewer(ids)
	if len(a.newer) > max(a.active.len()/newShare, fewNew) && len(a.crowded) == 0 {
		a.crowded <- struct{}{}
	}
}

func (a *account) noteNewer(ids []uint64) {
	a.changes++
	for _, id := range ids {
		a.newer[id] = a.changes
	}
}

// load reads both objects, and needs the lock of additions. It reads those first, since series leave them only once the other has them.
func (l *Ledger) load(ctx context.Context, a *account) error {
	err := l.read(ctx, a, &a.additions)
	if err == nil {
		err = a.all.alone(ctx, func() error { return l.read(ctx, a, &a.all) })
	}
	a.behind = err != nil
	return err
}

// save leaves both the account and the object of all series with all that either knew.
func (l *Ledger) save(ctx context.Context, a *account) {
	err := a.all.alone(ctx, func() error {
		for {
			if err := l.read(ctx, a, &a.all); err != nil {
				return err
			}
			if err := l.writeAll(ctx, a); !errors.Is(err, bucket.ErrConflict) {
				return err
			}
		}
	})
	if err != nil && l.life.Err() == nil {
		l.log.Warn("cannot save a tenant's active series", "tenant", a.tenant, "err", err)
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
		a.noteNewer(slices.Concat(other.recent, other.older))
	}
	a.active.merge(other)
	a.need.join(other.need)
	return nil
}

func (l *Ledger) writeAll(ctx context.Context, a *account) error {
	if !a.unsaved() {
		return nil
	}
	a.mu.Lock()
	series, changes := a.active.copy(), a.changes
	a.mu.Unlock()
	if err := l.put(ctx, &a.all, series); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved = changes
	maps.DeleteFunc(a.newer, func(_ uint64, change int) bool { return change <= changes })
	a.newer = maps.Collect(maps.All(a.newer)) // a map keeps the memory that it once needed
	return nil
}
