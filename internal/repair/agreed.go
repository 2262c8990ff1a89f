package repair

import (
	"errors"
	"reflect"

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
