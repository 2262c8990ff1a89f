package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pail/internal/base/round"
)

// unhedgedWithin bounds the checks whose requests are never hedged, so that one stall does not hold up a start. They then show nothing.
const unhedgedWithin = 2 * time.Second

// probeServer checks what only a server may lack.
func probeServer(ctx context.Context, c *Client, prefix string, await patience) error {
	checks := []func(key string) error{
		func(key string) error { return probeOrder(ctx, c, key+"/") },
		func(key string) error {
			return await(ctx, func(ctx context.Context) error { return probeParts(ctx, c, key) })
		},
		func(key string) error {
			return await(ctx, func(ctx context.Context) error { return probeDeletion(ctx, c, key) })
		},
	}
	var all round.Group
	for _, check := range checks {
		all.Go(func() error { return check(prefix + rand.Text()) })
	}
	return all.Wait()
}

func unlessLate(ctx context.Context, check func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, unhedgedWithin)
	defer cancel()
	if err := check(limited); errors.Is(err, ErrUnfit) {
		return err
	}
	return ctx.Err()
}

// probeOrder lists from the start and from the middle. The first key is written last, for a store that lists by age.
// ListStep itself refuses keys that are out of order.
func probeOrder(ctx context.Context, c *Client, folder string) error {
	var keys []string
	for _, name := range []string{"0", "09", "1", "10", "9", "a", "f"} {
		keys = append(keys, folder+name)
	}
	defer c.discard(ctx, keys...)
	for _, batch := range [][]string{keys[1:], keys[:1]} {
		err := round.Each(ctx, batch, len(batch), func(ctx context.Context, key string) error {
			_, err := c.Put(ctx, key, []byte(key), Condition{})
			return err
		})
		if err != nil {
			return err
		}
	}
	if _, err := c.List(ctx, keys[2], ""); err != nil { // which refuses the keys that lack that prefix
		return err
	}
	starts := map[string][]string{"": keys, folder + "2": keys[4:]} // a lane is listed from a slot that is empty
	return round.Each(ctx, []string{"", folder + "2"}, len(starts), func(ctx context.Context, after string) error {
		return blameIfAlways(func() error { return checkListed(ctx, c, folder, after, starts[after]) })
	})
}

func checkListed(ctx context.Context, c *Client, folder, after string, keys []string) error {
	entries, err := c.ListAll(ctx, strings.TrimSuffix(folder, "/"), after)
	if len(entries) > 0 && entries[0].Key+"/" == folder {
		return fmt.Errorf("%w: it lists folders among its objects, as an account with a hierarchical namespace does", ErrUnfit)
	}
	if err == nil && !slices.EqualFunc(entries, keys, func(e Entry, key string) bool { return e.Key == key }) {
		return fmt.Errorf("%w: a listing has %d of the %d keys that were just written", ErrUnfit, len(entries), len(keys))
	}
	return err
}

func probeParts(ctx context.Context, c *Client, key string) error {
	data := []byte("pail probe: a multipart upload\n")
	upload, err := c.StartUpload(ctx, key)
	if err == nil {
		if err = upload.PutPart(ctx, 1, data); err == nil {
			err = upload.Complete(ctx)
		}
		if err != nil {
			go func() { _ = upload.Abort(context.WithoutCancel(ctx)) }() // or else the bucket's lifecycle rule does
		}
	}
	if unsupported(err) {
		return fmt.Errorf("%w: it has no multipart uploads, which large blocks need (%v)", ErrUnfit, err)
	} else if err != nil {
		return err
	}
	defer c.discard(ctx, key)
	object, err := c.GetSound(ctx, key, GetOptions{}, func(got []byte) bool { return bytes.Equal(got, data) })
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(object.Data, data) {
		return fmt.Errorf("%w: it does not give back what a multipart upload has stored", ErrUnfit)
	}
	return err
}

// probeDeletion has keys deleted one by one if DeleteObjects leaves them in place. One that is denied
// stops no node, since no answer depends on deletions, and the sweeper says so each time.
func probeDeletion(ctx context.Context, c *Client, key string) error {
	const tries = 2 // a copy of the put may land after the first
	if _, err := c.Put(ctx, key, []byte(key), Condition{}); err != nil {
		return err
	}
	for _, singly := range []bool{false, true} {
		if b, ok := c.bucket.(*s3Bucket); ok && singly {
			b.deletesSingly.Store(true)
		}
		for range tries {
			if err := c.Delete(ctx, []string{key}); unsupported(err) {
				return fmt.Errorf("%w: it has neither DeleteObjects nor DeleteObject (%v)", ErrUnfit, err)
			} else if err != nil {
				return err
			}
			if _, err := c.getOnce(ctx, key, GetOptions{}); errors.Is(err, ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w: it still gives out an object that it says it has deleted", ErrUnfit)
}
