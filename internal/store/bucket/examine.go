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
