package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
)

// deleteAttempts bounds the requests for one batch of keys.
const deleteAttempts = 4

// Undeleted is the error of a Delete that the store answered, but that left some keys in place.
type Undeleted struct {
	Keys   []string
	Reason error // for the first of them, in the store's words
}

func (u *Undeleted) Error() string {
	return fmt.Sprintf("the store kept %d objects, the first of them %s: %v", len(u.Keys), u.Keys[0], u.Reason)
}

func (u *Undeleted) Unwrap() error { return u.Reason }

// add notes that a key was kept. It makes u if that is nil.
func (u *Undeleted) add(reason error, keys ...string) *Undeleted {
	if u == nil {
		u = &Undeleted{Reason: reason}
	}
	u.Keys = append(u.Keys, keys...)
	return u
}

// orNil returns u as an error.
func (u *Undeleted) orNil() error {
	if u == nil {
		return nil
	}
	return u
}

// Delete removes any number of keys, in order. Nothing waits for a deletion, so
// it is not hedged, and is given up after a few attempts or the time of one.
//
// If the store keeps some keys, the others are still deleted, and the error is an
// *Undeleted. Any other error means that a whole request failed, and no more were sent.
func (c *Client) Delete(ctx context.Context, keys []string) error {
	var kept *Undeleted
	left := len(keys)
	for batch := range slices.Chunk(slices.Clone(keys), PageSize) {
		err := c.deleteBatch(ctx, batch)
		if some, ok := errors.AsType[*Undeleted](err); ok {
			c.undeleted.Add(float64(len(some.Keys)))
			kept = kept.add(some.Reason, some.Keys...)
		} else if err != nil {
			c.undeleted.Add(float64(left))
			return err
		}
		left -= len(batch)
	}
	return kept.orNil()
}

func (c *Client) deleteBatch(ctx context.Context, batch []string) error {
	ctx = WithLimit(ctx, Limit{Timeout: attemptTimeout(0), Failures: deleteAttempts})
	return c.do(ctx, call{op: opDelete, key: batch[0], single: true}, func(ctx context.Context) error {
		return c.bucket.Delete(ctx, batch)
	})
}

// deletesAtOnce is for a store that is asked key by key. A page of keys then takes about a second.
const deletesAtOnce = 32

// keyBackoff doubles between the attempts for one key. Together they outlast the second in which Google lets an object change only once.
const keyBackoff = 200 * time.Millisecond

// deleteEach is a Bucket's Delete, by one request for each key. It goes on past those that a policy, a lock or a lease keeps.
func deleteEach(ctx context.Context, keys []string, remove func(ctx context.Context, key string) error) error {
	var mu sync.Mutex
	var kept *Undeleted
	err := round.Each(ctx, keys, deletesAtOnce, func(ctx context.Context, key string) error {
		err := remove(ctx, key)
		for retries := 0; !definite(err) && !isKept(err) && retries < deleteAttempts-1 && round.Sleep(ctx, keyBackoff<<retries); retries++ {
			err = remove(ctx, key)
		}
		if isKept(err) {
			mu.Lock()
			defer mu.Unlock()
			kept = kept.add(err, key)
		} else if !errors.Is(err, ErrNotFound) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return kept.orNil()
}

func isKept(err error) bool {
	status, _ := refusalOf(err)
	return status == http.StatusForbidden || status == http.StatusConflict || status == http.StatusPreconditionFailed
}
