package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pail/internal/base/round"
)

// ErrUnfit means that a store lacks something that Pail relies on.
var ErrUnfit = errors.New("this store is unfit for Pail")

var errUnconditional = fmt.Errorf("%w: it does not enforce conditional writes, so Pail would lose data on it", ErrUnfit)

// noETag is that of no object.
const noETag = `"00000000000000000000000000000000"`

// ProbeLifetime is how long an object of a Probe must be left alone.
const ProbeLifetime = 30 * time.Second

const (
	probeText = "pail probe: "
	rivals    = 3
	// maxRounds bounds the races that nobody wins. A good store may answer 409 to all rivals, but only in the first, since they then wait.
	maxRounds = 20
)

// Probe checks all that Pail relies on of a store: conditional writes, also when they race, reads and listings
// that show the last write, also behind a cache, and on a server the order of listings, deletions and multipart uploads. What the Client can make up
// for it does from then on, and Workarounds says so. For the rest the error is ErrUnfit.
// It uses random keys that start with prefix, and deletes them in the background.
//
// It refuses only on evidence that no delay, lost reply or late request can produce. Every write to the contested
// key is conditional and has its own bytes, so a good store takes exactly two: one creates it, and one replaces it.
func Probe(ctx context.Context, c *Client, prefix string) error {
	return probeWith(ctx, c, prefix, unlessLate)
}

// patience runs a check whose requests are never hedged.
type patience func(ctx context.Context, check func(context.Context) error) error

func probeWith(ctx context.Context, c *Client, prefix string, await patience) error {
	for {
		start := time.Now()
		var all round.Group
		all.Go(func() error { return probeCommits(ctx, c, prefix) })
		if isRemote(c.bucket) {
			all.Go(func() error { return probeServer(ctx, c, prefix, await) })
		}
		switch err := all.Wait(); {
		case err == nil:
			return nil
		case errors.Is(err, ErrUnfit) && time.Since(start) >= ProbeLifetime:
			// The objects may have been swept, which voids the evidence.
		default:
			return fmt.Errorf("probe the bucket: %w", err)
		}
	}
}

// probeCommits checks what an acknowledged write relies on: conditions, fresh reads and listings, and the store's checksums.
func probeCommits(ctx context.Context, c *Client, prefix string) error {
	var all round.Group
	all.Go(func() error { return probe{client: c, key: prefix + rand.Text()}.run(ctx) })
	all.Go(func() error { return probe{client: c, key: prefix + rand.Text()}.checkAbsent(ctx) })
	if b, ok := c.bucket.(*s3Bucket); ok {
		all.Go(func() error {
			key := prefix + rand.Text()
			defer c.discard(ctx, key)
			return b.chooseChecksum(ctx, c, key)
		})
	}
	return all.Wait()
}

// Workarounds says what the store has been seen to lack, and what is done about each.
func (c *Client) Workarounds() (all []string) {
	if c.looksFirst.Load() {
		all = append(all, "the store ignores If-Match on an absent key, so Pail reads a key before it replaces it")
	}
	if b, ok := c.bucket.(*s3Bucket); ok && b.deletesSingly.Load() {
		all = append(all, "the store has no working DeleteObjects, so Pail deletes objects one by one")
	}
	return all
}

// discard deletes a probe's objects in the background, until the Client is closed. The sweeper gets what this misses.
func (c *Client) discard(ctx context.Context, keys ...string) {
	go func() { _ = c.Delete(context.WithoutCancel(ctx), keys) }()
}

type probe struct {
	client *Client
	key    string
	// waits means that a put which finds the key busy is sent again. Otherwise it has lost, which shows nothing about the store.
	waits bool
}

func (p probe) run(ctx context.Context) error {
	defer p.client.discard(ctx, p.key)
	if _, err := p.client.getOnce(ctx, p.key, GetOptions{}); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	create := Condition{IfAbsent: true}
	first, err := p.contest(ctx, create)
	if err != nil {
		return err
	}
	if err := p.checkUncached(ctx, create); err != nil {
		return err
	}
	replace := Condition{IfMatch: first}
	last, err := p.contest(ctx, replace)
	if err != nil {
		return err
	}
	checks := []func() error{ // a store that fails the first may fail the others for that reason
		func() error { return p.checkLateWrites(ctx, create, replace) },
		func() error { return p.checkRead(ctx, first, last) },
		func() error { return p.checkUncached(ctx, replace) },
		func() error { return p.checkRange(ctx) },
		func() error { return blameIfAlways(func() error { return p.checkListing(ctx, first) }) },
		func() error {
			_, err := p.client.List(ctx, p.key, p.key) // which refuses the key itself
			return err
		},
	}
	failures := make([]error, len(checks))
	var all round.Group
	for i, check := range checks {
		all.Go(func() error {
			failures[i] = check()
			return nil
		})
	}
	return cmp.Or(all.Wait(), cmp.Or(failures...))
}

// checkAbsent tries to replace a key that was never written.
func (p probe) checkAbsent(ctx context.Context) error {
	taken, err := p.putAll(ctx, "absent", Condition{IfMatch: noETag})
	if err == nil && len(taken) == 0 && p.exists(ctx) || len(taken) > 0 {
		p.client.looksFirst.Store(true)
		p.client.discard(ctx, p.key)
	}
	return err
}

// exists is for a put that was refused because a copy of itself had been taken.
func (p probe) exists(ctx context.Context) bool {
	_, err := p.client.getOnce(ctx, p.key, GetOptions{})
	return err == nil
}

// checkUncached reads the key after a write, whose condition names the version before it. The key
// has been read before that write too, so that a cache before the store has something old to show.
func (p probe) checkUncached(ctx context.Context, cond Condition) error {
	object, err := p.client.getOnce(ctx, p.key, GetOptions{})
	if errors.Is(err, ErrNotFound) || err == nil && !cond.IfAbsent && object.ETag == cond.IfMatch {
		return fmt.Errorf("%w: a read does not show the last write, as behind a cache", ErrUnfit)
	}
	return err
}

// checkRead reads the key as a node does that has its first version.
func (p probe) checkRead(ctx context.Context, first, last string) error {
	object, err := p.client.GetSound(ctx, p.key, GetOptions{IfNoneMatch: first}, func(data []byte) bool {
		return bytes.Contains(data, []byte("If-Match")) || bytes.Contains(data, []byte("If-None-Match"))
	})
	switch {
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrNotModified), err == nil && !bytes.Contains(object.Data, []byte("If-Match")):
		return fmt.Errorf("%w: a read does not show the last write", ErrUnfit)
	case err != nil:
		return err
	case strings.Trim(object.ETag, `"`) != strings.Trim(last, `"`):
		return fmt.Errorf("%w: a read has another ETag than the write, as behind a proxy that compresses", ErrUnfit)
	case object.Modified.IsZero():
		return fmt.Errorf("%w: its objects have no Last-Modified, by which rows expire", ErrUnfit)
	}
	return nil
}

func (p probe) checkRange(ctx context.Context) error {
	const from, to = 2, 7
	right := func(data []byte) bool { return string(data) == probeText[from:to] }
	object, err := p.client.GetSound(ctx, p.key, GetOptions{Offset: from, Length: to - from}, right)
	if err == nil && !right(object.Data) || errors.Is(err, errCutReply) {
		return fmt.Errorf("%w: a read of a range gives other bytes", ErrUnfit)
	}
	return err
}

func (p probe) checkLateWrites(ctx context.Context, stale ...Condition) error {
	late, err := p.putAll(ctx, "late", stale...)
	if err == nil && len(late) > 0 {
		return fmt.Errorf("%w: it took a write whose %s no longer held", errUnconditional, late[0].cond.header())
	}
	return err
}

func (p probe) checkListing(ctx context.Context, first string) error {
	page, err := p.client.List(ctx, p.key, "")
	switch {
	case err != nil:
		return err
	case len(page.Entries) == 0 || page.Entries[0].ETag == first:
		return fmt.Errorf("%w: a listing does not show the last write", ErrUnfit)
	case page.Entries[0].Size == 0 || page.Entries[0].Modified.IsZero():
		return fmt.Errorf("%w: its listings lack the sizes or the times of objects", ErrUnfit)
	}
	return nil
}

func (c Condition) header() string {
	if c.IfAbsent {
		return "If-None-Match"
	}
	return "If-Match"
}

// contest races writes under one condition until one has won, and returns its ETag.
func (p probe) contest(ctx context.Context, cond Condition) (string, error) {
	conds := slices.Repeat([]Condition{cond}, rivals)
	for round := range maxRounds {
		p.waits = round > 0
		winners, err := p.putAll(ctx, fmt.Sprint(cond.header(), round), conds...)
		switch {
		case err != nil:
			return "", err
		case len(winners) > 1:
			return "", fmt.Errorf("%w: it took %d racing writes with the same %s", errUnconditional, len(winners), cond.header())
		case len(winners) == 1:
			return winners[0].etag, nil
		}
		object, err := p.client.getOnce(ctx, p.key, GetOptions{})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return "", err
		}
		if err == nil && object.ETag != cond.IfMatch {
			return object.ETag, nil // the winner's reply was lost
		}
	}
	return "", fmt.Errorf("%w: it takes no write with %s, even one that holds", errUnconditional, cond.header())
}

type winner struct {
	cond Condition
	etag string
}

// putAll sends one write for each condition at once, and returns those that succeeded.
func (p probe) putAll(ctx context.Context, name string, conds ...Condition) ([]winner, error) {
	won := make(chan winner, len(conds))
	group, ctx := round.NewGroup(ctx)
	for i, cond := range conds {
		group.Go(func() error {
			etag, err := p.put(ctx, fmt.Appendf(nil, "%s%s, rival %d\n", probeText, name, i), cond)
			if err == nil {
				won <- winner{cond, etag}
			} else if errors.Is(err, ErrConflict) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	close(won)
	var winners []winner
	for w := range won {
		winners = append(winners, w)
	}
	return winners, err
}

func (p probe) put(ctx context.Context, data []byte, cond Condition) (etag string, err error) {
	put := p.client.put(p.key, data, newChecksums(data), cond)
	return repeat(ctx, p.client, call{op: opPut, key: p.key, size: int64(len(data))}, func(ctx context.Context) (string, int64, error) {
		etag, bytes, err := put(ctx)
		if errors.Is(err, ErrBusy) && !p.waits {
			err = ErrConflict
		}
		return etag, bytes, err
	})
}
