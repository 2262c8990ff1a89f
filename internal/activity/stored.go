package activity

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"pail/internal/audit"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/signal/pack"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Each process has one object for each month in which it has counted anything, with all that it has counted then.
// Nobody else writes that object, and a month's usage is the sum of them. So nothing is ever folded or counted twice.

// UsageFolder holds those objects.
const UsageFolder = "usage/"

const (
	// A node stores what is new once in as many seconds as the cluster has members, within these bounds. So a cluster of
	// any size makes about two puts a second at most, and a crash loses about a second of an even load.
	leastInterval, mostInterval = 10 * time.Second, 5 * time.Minute
	// expireEvery is how often the leader looks for old events and months.
	expireEvery = time.Hour
	// keptYears is how long a month is kept after its end.
	keptYears = 3
	// beginTimeout is how long a request's change waits for its record.
	beginTimeout = 10 * time.Second
	// maxUsageBytes is more than the names of all accounts and services can take.
	maxUsageBytes = 64 << 20
)

var usageFormat = wire.Format{Magic: "PailUsage", Version: 1}

func monthFolder(month time.Time) string { return UsageFolder + month.Format(MonthLayout) + "/" }

func usageKey(month time.Time, node commit.NodeID) string { return monthFolder(month) + node.String() }

func encodeUsage(usage []*calls.TenantUsage) ([]byte, error) {
	body, err := proto.Marshal(&calls.Activity{Usage: usage})
	return usageFormat.Seal(func(w *wire.Writer) { w.Bytes(pack.Compress(nil, body)) }), err
}

func decodeUsage(object []byte) (*calls.Activity, error) {
	var packed []byte
	if err := usageFormat.Open(object, func(r *wire.Reader) { packed = r.Bytes() }); err != nil {
		return nil, err
	}
	body, err := pack.Decompress(nil, packed, maxUsageBytes)
	if err != nil {
		return nil, err
	}
	stored := new(calls.Activity)
	return stored, proto.Unmarshal(body, stored)
}

// Run stores what is new until ctx ends. A node that has served nobody makes no request.
// members returns the size of the cluster, and passed a time by which to expire events and months, or zero if another node does that.
func (b *Book) Run(ctx context.Context, members func() int, passed func() time.Time) {
	stored, expired := time.Now(), time.Now()
	for {
		interval := min(max(time.Duration(members())*time.Second, leastInterval), mostInterval)
		round.Wait(ctx, b.Queries.Filled(), min(interval-time.Since(stored), leastInterval))
		if ctx.Err() != nil {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, mostInterval)
		err := b.Queries.Store(attempt, b.Client, false)
		if time.Since(stored) >= interval {
			stored = time.Now()
			err = b.Store(attempt)
		}
		if by := passed(); !by.IsZero() && time.Since(expired) >= expireEvery {
			expired = time.Now()
			err = errors.Join(err, audit.Expire(attempt, b.Client, by), b.expireUsage(attempt, by))
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			b.Log.Warn("cannot keep the record of usage and queries, and will try again", "err", err)
			round.Sleep(ctx, leastInterval)
		}
	}
}

// expireUsage deletes the months that had ended keptYears before a time that has passed. A listing has the oldest first.
func (b *Book) expireUsage(ctx context.Context, passed time.Time) error {
	horizon := monthOf(passed).AddDate(-keptYears, 0, 0)
	for after := ""; ; {
		page, err := b.Client.List(ctx, UsageFolder, after)
		if err != nil {
			return err
		}
		var old []string
		for _, e := range page.Entries {
			after = e.Key
			// A month goes whole, and so by no object's date. Only a node whose clock was years behind loses anything by that.
			if e.Key < monthFolder(horizon) {
				old = append(old, e.Key)
			}
		}
		if len(old) > 0 {
			err = b.Client.Delete(ctx, old)
		}
		if err != nil || !page.More || after > monthFolder(horizon) {
			return err
		}
	}
}

// Store puts in the bucket all that only this node knows.
func (b *Book) Store(ctx context.Context) error {
	b.noteSeries()
	for _, p := range b.usage.allMonths() {
		if err := b.storeUsage(ctx, p); err != nil {
			return fmt.Errorf("store the usage: %w", err)
		}
	}
	return errors.Join(b.Queries.Store(ctx, b.Client, true), b.storeOutcomes(ctx))
}

func (b *Book) storeOutcomes(ctx context.Context) error {
	b.mu.Lock()
	left := b.unended
	b.unended = nil
	b.mu.Unlock()
	for ; len(left) > 0; left = left[1:] {
		if err := left[0].Store(ctx); err != nil {
			b.endLater(left...)
			return fmt.Errorf("record how a change has ended: %w", err)
		}
	}
	return nil
}

func (b *Book) endLater(changes ...*audit.Change) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unended = append(b.unended, changes...)
}

// storeUsage puts conditionally, so that a copy of an earlier put which lands late takes no count back.
func (b *Book) storeUsage(ctx context.Context, p *month) (err error) {
	p.storing.Lock()
	defer p.storing.Unlock()
	if !p.changed.Swap(false) {
		return nil
	}
	defer func() {
		if err != nil {
			p.changed.Store(true)
		}
	}()
	object, err := encodeUsage(b.usage.copies(&calls.Inquiry{EveryTenant: true}, &p.period))
	if err != nil {
		return err
	}
	for key := usageKey(p.began, b.Self.Node); ; {
		etag, err := b.Client.Put(ctx, key, object, bucket.Condition{IfAbsent: p.etag == "", IfMatch: p.etag})
		if err == nil {
			p.etag = etag
		}
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
		held, err := b.Client.Get(ctx, key, bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if p.etag = held.ETag; string(held.Data) == string(object) {
			return nil
		}
	}
}

// Queried implements api.Auditor.
func (b *Book) Queried(e *audit.Event) { b.Queries.Add(e) }

// Changing implements api.Auditor.
func (b *Book) Changing(ctx context.Context, e audit.Event) (end func(outcome string), err error) {
	ctx, cancel := context.WithTimeout(ctx, beginTimeout)
	defer cancel()
	change, err := audit.Begin(ctx, b.Client, e)
	return func(outcome string) {
		if err := change.End(ctx, outcome); err != nil {
			b.Log.Warn("cannot record how a change has ended, and will try again", "action", excerpt(e.Action, maxTextBytes), "outcome", outcome, "err", err)
			b.endLater(change)
		}
	}, err
}
