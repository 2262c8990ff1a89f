package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
)

// ErrUnfit means that a store does not enforce the conditions of writes.
var ErrUnfit = errors.New("the store does not enforce conditional writes, so Pail would lose data on it")

// ProbeLifetime is how long an object of a Probe must be left alone.
const ProbeLifetime = 30 * time.Second

const (
	rivals = 3
	// maxRounds bounds the races that nobody wins. A good store may answer 409 to all rivals.
	maxRounds = 20
)

// Probe checks that the store enforces If-None-Match and If-Match, also when
// requests race, and otherwise returns ErrUnfit. It uses a random key that
// starts with prefix, and deletes it in the background while ctx lasts.
//
// It refuses only on evidence that no delay, lost reply or late request can
// produce. Every write is conditional and has its own bytes, so a good store
// takes exactly two of them: one creates the object, and one replaces it.
//
// Meanwhile it finds out which checksum an S3 server's puts should carry.
func Probe(ctx context.Context, c *Client, prefix string) error {
	var both round.Group
	both.Go(func() error { return probeConditions(ctx, c, prefix) })
	if b, ok := c.bucket.(*s3Bucket); ok {
		key := prefix + rand.Text()
		both.Go(func() error {
			err := b.chooseChecksum(ctx, c, key)
			go func() { _ = c.Delete(ctx, []string{key}) }()
			return err
		})
	}
	return both.Wait()
}

func probeConditions(ctx context.Context, c *Client, prefix string) error {
	for {
		p, start := probe{c, prefix + rand.Text()}, time.Now()
		err := p.run(ctx)
		go func() { _ = c.Delete(ctx, []string{p.key}) }() // the sweeper gets what this misses
		switch {
		case err == nil:
			return nil
		case errors.Is(err, ErrUnfit) && time.Since(start) >= ProbeLifetime:
			// The object may have been swept, which voids the evidence.
		default:
			return fmt.Errorf("probe the bucket: %w", err)
		}
	}
}

type probe struct {
	client *Client
	key    string
}

func (p probe) run(ctx context.Context) error {
	create := Condition{IfAbsent: true}
	first, err := p.contest(ctx, create)
	if err != nil {
		return err
	}
	replace := Condition{IfMatch: first}
	if _, err := p.contest(ctx, replace); err != nil {
		return err
	}
	var both round.Group
	both.Go(func() error { return p.checkLateWrites(ctx, create, replace) })
	both.Go(func() error { return p.checkListing(ctx) })
	return both.Wait()
}

func (p probe) checkLateWrites(ctx context.Context, stale ...Condition) error {
	late, err := p.putAll(ctx, "late", stale...)
	if err == nil && len(late) > 0 {
		return fmt.Errorf("%w: it took a write whose %s no longer held", ErrUnfit, late[0].cond.header())
	}
	return err
}

// checkListing lists what follows the probe's own key, and begins with it.
func (p probe) checkListing(ctx context.Context) error {
	page, err := p.client.List(ctx, p.key, p.key)
	if err == nil && len(page.Entries) > 0 {
		return errors.New("the store's listings ignore start-after, so Pail could not find where a lane ends on it")
	}
	return err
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
		winners, err := p.putAll(ctx, fmt.Sprint(cond.header(), round), conds...)
		switch {
		case err != nil:
			return "", err
		case len(winners) > 1:
			return "", fmt.Errorf("%w: it took %d racing writes with the same %s", ErrUnfit, len(winners), cond.header())
		case len(winners) == 1:
			return winners[0].etag, nil
		}
		object, err := p.client.Get(ctx, p.key, GetOptions{})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return "", err
		}
		if err == nil && object.ETag != cond.IfMatch {
			return object.ETag, nil // the winner's reply was lost
		}
	}
	return "", fmt.Errorf("%w: it takes no write with %s, even one that holds", ErrUnfit, cond.header())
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
			etag, err := p.client.Put(ctx, p.key, fmt.Appendf(nil, "pail probe: %s, rival %d\n", name, i), cond)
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
