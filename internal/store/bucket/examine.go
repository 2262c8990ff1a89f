package bucket

import (
	"context"
	"errors"
)

// Examine is Probe for someone who can wait. It gives no check up, and also fails
// if the credentials do not allow deletions or multipart uploads.
func Examine(ctx context.Context, c *Client, prefix string) error {
	return probeWith(ctx, c, prefix, func(ctx context.Context, check func(context.Context) error) error { return check(ctx) })
}

// TakesDamagedUploads reports whether the store takes a put whose checksum is wrong. It may write key.
func TakesDamagedUploads(ctx context.Context, c *Client, key string) (bool, error) {
	if !isRemote(c.bucket) {
		return false, nil
	}
	data := []byte(probeText + "a wrong checksum\n")
	put := c.put(key, data, newChecksums(data[1:]), Condition{})
	return repeat(ctx, c, call{op: opPut, key: key}, func(ctx context.Context) (bool, int64, error) {
		_, bytes, err := put(ctx)
		if errors.Is(err, errBadChecksum) {
			return false, bytes, nil
		}
		return true, bytes, err
	})
}

// HidesDeletions reports whether a server's store shows no difference between a key that was deleted and one that was never written.
// One that keeps versions does, by the marker that Pail goes by. It writes key, and deletes it.
func HidesDeletions(ctx context.Context, c *Client, key string) (bool, error) {
	if !isRemote(c.bucket) {
		return false, nil
	}
	if _, err := c.Put(ctx, key, []byte(key), Condition{}); err != nil {
		return false, err
	}
	for range soundTries { // a copy of the put may land after the deletion
		if err := c.Delete(ctx, []string{key}); err != nil {
			return false, err
		}
		if _, err := c.getOnce(ctx, key, GetOptions{}); errors.Is(err, ErrNotFound) {
			return !errors.Is(err, ErrDeleted), nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
