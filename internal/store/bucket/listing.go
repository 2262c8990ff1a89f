package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pail/internal/base/round"
)

// A listing has no checksum, so it is only a hint: a key or a date in it may be damaged, and keys may be missing or extra.
// Whoever acts on a listed key reads it first, by Stored, AnyStored or a read of their own.
// Whoever acts on the absence of a key reads that key. Only if its name cannot be known do they list twice.

const confirmationsAtOnce = 32

// List returns the first page of the keys that start with prefix and sort after `after`.
// It is empty only if there are none, which may take any number of calls to find out.
func (c *Client) List(ctx context.Context, prefix, after string) (Page, error) {
	for {
		page, err := c.ListStep(ctx, prefix, after)
		if err != nil || page.Resume == "" {
			return page, err
		}
		after = page.Resume
	}
}

// ListStep is List for a single page, which may have only a place to Resume from.
func (c *Client) ListStep(ctx context.Context, prefix, after string) (page Page, err error) {
	err = blameIfAlways(func() (err error) {
		page, err = c.listOnce(ctx, prefix, after)
		return err
	})
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

func (c *Client) listOnce(ctx context.Context, prefix, after string) (Page, error) {
	page, err := repeat(ctx, c, call{op: opList, key: prefix}, func(ctx context.Context) (Page, int64, error) {
		page, err := c.bucket.List(ctx, prefix, after)
		return page, 0, err
	})
	if err != nil {
		return Page{}, err
	}
	return page, page.check(prefix, after)
}

// check refuses a page from which a listing could not go on. No probe can try every listing.
func (p Page) check(prefix, after string) error {
	after, _, _ = strings.Cut(after, tokenMark)
	for i, e := range p.Entries {
		switch {
		case !strings.HasPrefix(e.Key, prefix):
			return fmt.Errorf("%w: its listings ignore the prefix", ErrUnfit)
		case after != "" && e.Key <= after:
			return fmt.Errorf("%w: its listings ignore start-after, so Pail could not find where a lane ends", ErrUnfit)
		case i > 0 && e.Key <= p.Entries[i-1].Key:
			return fmt.Errorf("%w: its listings are out of order, so Pail could not find where a lane ends", ErrUnfit)
		}
	}
	return nil
}

// ListAll is List for every page. Each page is read at a moment of its own.
func (c *Client) ListAll(ctx context.Context, prefix, after string) ([]Entry, error) {
	var entries []Entry
	for {
		page, err := c.List(ctx, prefix, after)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Entries...)
		if !page.More {
			return entries, nil
		}
		after = entries[len(entries)-1].Key
	}
}

// ListTwice returns, in order, the keys that two listings both have, and those that only one has and a read finds.
// So a listing that wrongly lacks a key, or has one, decides nothing.
func (c *Client) ListTwice(ctx context.Context, folder string) ([]Entry, error) {
	first, err := c.ListAll(ctx, folder, "")
	if err != nil {
		return nil, err
	}
	second, err := c.ListAll(ctx, folder, "")
	if err != nil {
		return nil, err
	}
	return c.reconcile(ctx, second, first)
}

// ListPageTwice is ListTwice for one page, which ends where the shorter of the two does.
func (c *Client) ListPageTwice(ctx context.Context, prefix, after string) (Page, error) {
	pages, err := round.Map(ctx, []string{after, after}, func(ctx context.Context, after string) (Page, error) {
		return c.List(ctx, prefix, after)
	})
	if err != nil {
		return Page{}, err
	}
	var both Page
	if both.Entries, err = c.reconcile(ctx, pages[0].Entries, pages[1].Entries); err != nil {
		return Page{}, err
	}
	for _, page := range pages {
		if page.More {
			end := page.Entries[len(page.Entries)-1].Key
			both.Entries = slices.DeleteFunc(both.Entries, func(e Entry) bool { return e.Key > end })
			both.More = true
		}
	}
	if both.More && len(both.Entries) == 0 { // they have all been deleted meanwhile
		return c.ListPageTwice(ctx, prefix, after)
	}
	return both, nil
}

// reconcile takes the entry of a key that two listings have from the first, with the later of its dates. It reads the other keys.
func (c *Client) reconcile(ctx context.Context, first, second []Entry) ([]Entry, error) {
	byKey := func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) }
	both := slices.Concat(first, second)
	slices.SortStableFunc(both, byKey)
	var agreed, disputed []Entry
	for i := 0; i < len(both); i++ {
		e := both[i]
		if i+1 == len(both) || both[i+1].Key != e.Key {
			disputed = append(disputed, e)
			continue
		}
		i++
		e.notBefore(both[i].Modified)
		agreed = append(agreed, e)
	}
	stored, err := c.Stored(ctx, disputed)
	if err != nil {
		return nil, err
	}
	agreed = append(agreed, stored...)
	slices.SortFunc(agreed, byKey)
	return agreed, nil
}

func (e *Entry) notBefore(date time.Time) {
	if date.After(e.Modified) {
		e.Modified = date
	}
}

// Stored returns those of some listed entries whose objects a read finds. Each has the later
// of the listing's date and the read's, so a date that is damaged makes no object old.
func (c *Client) Stored(ctx context.Context, listed []Entry) (stored []Entry, err error) {
	for some := range slices.Chunk(listed, confirmationsAtOnce) {
		found, err := round.Map(ctx, some, c.confirm)
		if err != nil {
			return nil, err
		}
		stored = append(stored, slices.Concat(found...)...)
	}
	return stored, nil
}

// AnyStored reports whether a read finds the object of any listed entry. As a rule that takes one read.
func (c *Client) AnyStored(ctx context.Context, listed []Entry) (bool, error) {
	for _, e := range listed {
		if found, err := c.confirm(ctx, e); err != nil || len(found) > 0 {
			return len(found) > 0, err
		}
	}
	return false, nil
}

// confirm returns the entry, or none if there is no such object.
func (c *Client) confirm(ctx context.Context, e Entry) ([]Entry, error) {
	object, err := c.getOnce(ctx, e.Key, GetOptions{Length: 1})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("look for %s: %w", e.Key, err)
	}
	e.notBefore(object.Modified)
	return []Entry{e}, nil
}

// blameIfAlways runs a check of a listing again while it finds the store unfit, since one reply may have been damaged on its way.
func blameIfAlways(check func() error) (err error) {
	for range soundTries {
		if err = check(); !errors.Is(err, ErrUnfit) {
			break
		}
	}
	return err
}
