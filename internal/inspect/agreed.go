package inspect

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
)

// agreed reads something twice, and a third time if the two differ. So one reply
// that was damaged on its way, or wrongly says that an object is missing, decides nothing.
func agreed[T any](read func() (T, error)) (T, error) {
	first, firstErr := read()
	if !isVerdict(firstErr) {
		return first, firstErr
	}
	second, err := read()
	if !isVerdict(err) || (firstErr == nil) == (err == nil) && reflect.DeepEqual(first, second) {
		return second, err
	}
	return read()
}

// isVerdict reports whether err, which may be nil, is about the object and not about the request.
func isVerdict(err error) bool {
	return err == nil || errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged && !errors.Is(err, bucket.ErrSpoiltReply)
}

// listTwice returns, in order, all that either of two listings has. So one that wrongly lacks a key decides nothing.
func listTwice(ctx context.Context, client *bucket.Client, folder string) ([]bucket.Entry, error) {
	var all []bucket.Entry
	for range 2 {
		entries, err := client.ListAll(ctx, folder, "")
		if err != nil {
			return nil, err
		}
		all = append(entries, all...)
	}
	slices.SortStableFunc(all, func(a, b bucket.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b bucket.Entry) bool { return a.Key == b.Key }), nil
}
