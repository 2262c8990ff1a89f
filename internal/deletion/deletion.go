// Package deletion removes rows on request.
//
// A deletion is a standing rule in the checkpoint, which names rows by their tenant, content and time. Snapshots carry the version
// of those rules, scans leave out what they cover, and merges purge it from the blocks. So it does not matter when or how often a row is stored.
//
// This package checks, counts, adds and lifts deletions, and finds out whether their bytes have left the bucket.
// It acknowledges one only when every strong read leaves its rows out, and a repair would keep it.
package deletion

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/compact"
	"pail/internal/ingest"
	"pail/internal/query"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const (
	// maxBytes bounds the deletions that stand, since every query node reads them with each checkpoint.
	maxBytes = 512 << 10
	// maxCompiled bounds the memory of a tenant's selectors of one signal, since a scan may need them all at once.
	maxCompiled = 64 << 20
	// uploadTime is how long a write that has been sent may take to show in a healthy bucket, by the time of a checkpoint.
	uploadTime = ingest.MaxFlushInterval + compact.CheckpointInterval
	// spreadTime is how long healthy query nodes take to read a checkpoint. Waiting for that hides the rows from ordinary reads too.
	spreadTime = compact.CheckpointInterval + time.Second
)

// Deleter works on the deletions of one store. Any number of nodes may use theirs at once.
type Deleter struct {
	Catalog *catalog.Catalog
	Client  *bucket.Client
	Signals signal.Set
	Hasher  *keys.Hasher
	Sched   *sched.Scheduler
	Random  func() uint64
	// Read is api.Backend's.
	Read func(context.Context, signal.Query, func(context.Context, signal.Scanner) error) ([]string, error)
	// Buffered returns the age of a tenant's oldest write that any ingester has acknowledged and not yet committed, or zero.
	Buffered func(ctx context.Context, tenant string) (time.Duration, error)

	began   time.Time
	changes *round.Shared[struct{}]
	prices  map[string]int64 // of encoded deletions

	mu      sync.Mutex
	waiting []*edit
	holders map[question]holders
}

// Start readies a Deleter, which then works until life ends.
func (s *Deleter) Start(life context.Context) *Deleter {
	s.began = time.Now()
	s.changes = round.New(life, 0, changeTimeout, s.storeWaiting).AtMost(1)
	s.prices = map[string]int64{}
	s.holders = map[question]holders{}
	return s
}

// Now returns the end of a deletion that is to cover all rows so far, in Unix nanoseconds. It also returns a refusal if this
// node's clock is behind the bucket's. Nothing says which is right, and the earlier would spare rows while the later would take new ones.
func (s *Deleter) Now() (end int64, behind error) {
	now := time.Now()
	if lag := s.Catalog.Current().Stored.Sub(now); lag > compact.CheckpointInterval {
		behind = refusal.Invalid.Errorf("this node's clock is at least %s behind the bucket's, so nothing is deleted: put the clocks right, or run pail delete with --end", lag.Truncate(time.Second))
	}
	return now.UnixNano(), behind
}

// Payer is charged for the memory that a request's selectors take. It may be nil.
type Payer = func(bytes int64) error

// check refuses a deletion that is not plainly meant, and sets its Keys.
func (s *Deleter) check(ctx context.Context, d *signal.Deletion, pay Payer) (err error) {
	switch {
	case d.Kind == signal.WholeTenant && (len(d.Selectors) > 0 || d.Start != math.MinInt64 || d.End != math.MaxInt64):
		return refusal.Invalid.Errorf("a whole tenant is deleted with no selector, no start and no end")
	case d.Kind == signal.WholeTenant:
		d.Keys = keys.All
		return nil
	case len(d.Selectors) == 0 || slices.Contains(d.Selectors, ""):
		return refusal.Invalid.Errorf("the selector is missing or empty: say which %s to delete", d.Kind)
	case d.End < d.Start:
		return refusal.Invalid.Errorf("the deletion would end before it starts: without an end, it ends now")
	}
	if err := checkRoom(sizeOf(*d), 0); err != nil {
		return err
	}
	if err := s.Signals.Price(*d, pay); err != nil {
		return err
	}
	if d.Keys, err = s.Signals[d.Kind].Reach(ctx, s.Hasher, *d); err != nil {
		return err
	}
	return s.checkOldRows(*d)
}

// checkOldRows refuses a deletion that would pass over rows only because they were stored before format 5.
// It would be reported as done, and the older copy of a line that it covers would go on showing.
func (s *Deleter) checkOldRows(d signal.Deletion) error {
	enriched, ok := s.Signals[d.Kind].(signal.Enriched)
	upgraded := s.Catalog.Current().Upgraded
	if !ok || upgraded == 0 || d.Start > upgraded {
		return nil
	}
	name, err := enriched.NewLabel(d)
	if name == "" {
		return err
	}
	start := time.Unix(0, upgraded).UTC().Truncate(time.Second).Add(time.Second)
	return refusal.Invalid.Errorf("rows from before the store's upgrade to format 5 lack the label %.100s, and would stay: "+
		"give the start %s, and delete earlier rows by the labels that a query shows for them", name, start.Format(time.RFC3339))
}

// checkRoom lets a tenant's deletions take as much as they leave free, so that no tenant can stop the others from deleting.
func checkRoom(own, others int) error {
	if limit := (maxBytes - others) / 2; own > limit {
		return refusal.OverLimit.Errorf("the tenant's deletions would pass the limit of %d KiB: end old ones with pail delete --lift, or cover many rows with one selector", limit>>10)
	}
	return nil
}

func sizeOf(d signal.Deletion) int { return len(encode(d)) }

func encode(d signal.Deletion) []byte {
	var w wire.Writer
	d.Encode(&w)
	return w.B
}

// Preview counts, for each signal, the acknowledged rows that a deletion would remove.
func (s *Deleter) Preview(ctx context.Context, d signal.Deletion, pay Payer) (tallies [signal.Kinds]signal.Tally, err error) {
	err = s.check(ctx, &d, pay)
	for kind := range signal.Kinds {
		if err != nil || !d.Concerns(kind, keys.All) {
			continue
		}
		q := signal.Query{Tenant: d.Tenant, Kind: kind, Keys: d.Keys, Consistency: signal.Strong, OverRange: true}
		_, err = s.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) (err error) {
			tallies[kind], err = signal.TallyOf(ctx, scanner, d)
			return err
		})
	}
	return tallies, err
}

// Spared counts the acknowledged rows that a deletion would remove but for its end. A sender whose clock is ahead has some after now.
func (s *Deleter) Spared(ctx context.Context, d signal.Deletion, pay Payer) (signal.Covered, error) {
	if d.End == math.MaxInt64 || d.Kind == signal.WholeTenant {
		return signal.Covered{}, nil
	}
	d.Start = d.End + 1
	d.End = math.MaxInt64
	tallies, err := s.Preview(ctx, d, pay)
	return tallies[d.Kind].Total, err
}

// Delete makes a deletion stand, unless an equal one does. After an error that allows a retry it may stand or not.
func (s *Deleter) Delete(ctx context.Context, d signal.Deletion, pay Payer) (catalog.Deletion, error) {
	if err := s.check(ctx, &d, pay); err != nil {
		return catalog.Deletion{}, err
	}
	cp, err := s.change(ctx, spreadTime, func(next *catalog.Deletions) error {
		if next.FindEqual(d) != nil {
			return nil
		}
		if err := s.checkBeside(next.Standing, d); err != nil {
			return err
		}
		next.Add(d)
		return nil
	})
	if err != nil {
		return catalog.Deletion{}, err
	}
	dated := catalog.Deletions{Standing: cp.DatedDeletions()}
	return *dated.FindEqual(d), nil
}

// checkBeside refuses a deletion for which those that stand leave no room. Only an edit may call it.
func (s *Deleter) checkBeside(standing []catalog.Deletion, d signal.Deletion) error {
	if len(s.prices) > 2*len(standing) {
		clear(s.prices)
	}
	own, others, compiled := sizeOf(d), 0, s.priceOf(d)
	for _, stands := range standing {
		if stands.Tenant != d.Tenant {
			others += sizeOf(stands.Deletion)
			continue
		}
		own += sizeOf(stands.Deletion)
		if compiled > 0 && compiled <= maxCompiled && stands.Kind == d.Kind {
			compiled += s.priceOf(stands.Deletion)
		}
	}
	if compiled > maxCompiled {
		return refusal.OverLimit.Errorf("the regular expressions of the tenant's deletions of %s would pass the limit of %d MiB when compiled: end old ones with pail delete --lift, or use plain filters", d.Kind, maxCompiled>>20)
	}
	return checkRoom(own, others)
}

func (s *Deleter) priceOf(d signal.Deletion) int64 {
	key := string(encode(d))
	price, known := s.prices[key]
	if !known {
		_ = s.Signals.Price(d, func(bytes int64) error { // it has been checked
			price += bytes
			return nil
		})
		s.prices[key] = price
	}
	return price
}

// Lift ends a tenant's deletion, so that rows which it covers can be stored again. It reports false, and does nothing, while
// the bucket may have such rows from up to storedBy. For 0 it takes, and returns, a time by which all that were sent so far are stored.
func (s *Deleter) Lift(ctx context.Context, tenant string, id uint64, storedBy int64) (lifted bool, _ int64, err error) {
	if storedBy == 0 {
		if err := s.awaitBuffered(ctx, tenant); err != nil {
			return false, 0, err
		}
		now, err := s.Survey(ctx, tenant, 0, func(catalog.Deletion) bool { return false })
		if err != nil {
			return false, 0, err
		}
		storedBy = max(now.Newest, s.Catalog.Current().Stored.Unix()) + int64(uploadTime/time.Second)
	}
	early := s.Catalog.Current().Stored.Unix() <= storedBy
	gone, err := s.mayLift(ctx, tenant, id, storedBy)
	if gone && early {
		round.Sleep(ctx, uploadTime)
		gone, err = s.mayLift(ctx, tenant, id, storedBy)
	}
	if !gone {
		return false, storedBy, err
	}
	lift := catalog.Lift{Deletion: catalog.Deletion{ID: id}}
	note := catalog.Lift.Note
	if d := s.Catalog.Current().Deletions.Find(id); d != nil {
		lift.Deletion, note = *d, catalog.Lift.NoteAnew
	}
	lift.By, err = s.change(ctx, 0, func(next *catalog.Deletions) error {
		if next.Find(id) != nil {
			next.Lift(id)
		}
		return nil
	})
	if err == nil {
		err = note(lift, bucket.WithLimit(ctx, bucket.JobLimit), s.Client)
	}
	// A read with an older proof could still leave out a row that is written next.
	if err == nil && !round.Sleep(ctx, query.Staleness) {
		err = context.Cause(ctx)
	}
	return true, storedBy, err
}

// awaitBuffered returns once the bucket has the tenant's buffered writes from before the call.
func (s *Deleter) awaitBuffered(ctx context.Context, tenant string) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTime)
	defer cancel()
	for began := time.Now(); ; {
		waited := time.Since(began)
		oldest, err := s.Buffered(ctx, tenant)
		if err == nil && oldest <= waited {
			return nil
		}
		if !round.Sleep(ctx, time.Second/4) {
			return refusal.Unavailable.Errorf("buffered writes that the deletion covers may be on their way, so ask again: %v", cmp.Or(err, errors.New("the bucket is slow")))
		}
	}
}

func (s *Deleter) mayLift(ctx context.Context, tenant string, id uint64, storedBy int64) (bool, error) {
	report, err := s.Survey(ctx, tenant, storedBy, func(d catalog.Deletion) bool { return d.ID == id })
	if err != nil {
		return false, err
	}
	cp := s.Catalog.Current()
	switch d := cp.Deletions.Find(id); {
	case id == 0 || id > cp.Deletions.Version || d != nil && len(report.Deletions) == 0:
		return false, refusal.Invalid.Errorf("the tenant %s has no deletion %d: see pail delete --list", tenant, id)
	case d == nil: // this is a retry
		return true, nil
	}
	return report.Deletions[0].Gone(), nil
}
