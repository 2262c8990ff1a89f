package access

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// markKey is put once authentication is on, and stays. It tells a lost policy
// from none, and one that was opened from one that is older than authentication.
const markKey = "guarded"

var markFormat = wire.Format{Magic: "PailGuarded", Version: 2}

// mark is the object at markKey. It has no etag if there is none.
type mark struct {
	// version is that of the last policy that asked for credentials. It is 0 if the mark is corrupt, or an earlier build's.
	version uint64
	etag    string
}

func readMark(ctx context.Context, client *bucket.Client) (mark, error) {
	object, err := client.Get(ctx, markKey, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return mark{}, nil
	} else if err != nil {
		return mark{}, fmt.Errorf("see whether the store ever asked for credentials: %w", err)
	}
	m := mark{etag: object.ETag}
	if corrupt := markFormat.Open(object.Data, func(r *wire.Reader) { m.version = r.Uint() }); corrupt != nil {
		m.version = 0
	}
	return m, nil
}

// outdates reports whether authentication was on at some time after a policy that has it off. One that was never stored has version 0.
func (m mark) outdates(p Policy) bool {
	return m.etag != "" && !p.Authentication && p.Version <= m.version
}

// putMark notes that a version of the policy asks for credentials.
func putMark(ctx context.Context, client *bucket.Client, version uint64) error {
	for {
		m, err := readMark(ctx, client)
		if err == nil && m.version < version {
			object := markFormat.Seal(func(w *wire.Writer) { w.Uint(version) })
			_, err = client.Put(ctx, markKey, object, bucket.Condition{IfAbsent: m.etag == "", IfMatch: m.etag})
		}
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}
