package access

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// markKey is put once authentication is on, and stays. It tells a lost policy
// from none, and one that was opened from one that is older than authentication.
// It also lists what was revoked, so that an old copy of the policy does not bring that back.
const markKey = "guarded"

var markFormat = wire.Format{Magic: "PailGuarded", Version: 2}

// mark is the object at markKey. It has no etag if there is none.
type mark struct {
	// version is that of the last policy that asked for credentials. It is 0 if the mark is corrupt, or an earlier build's.
	version uint64
	revoked revocations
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
	if corrupt := markFormat.Open(object.Data, m.decode); corrupt != nil {
		return mark{etag: object.ETag}, nil
	}
	return m, nil
}

func (m *mark) decode(r *wire.Reader) {
	m.version = r.Uint()
	if len(r.B) > 0 {
		m.revoked = decodeRevocations(r)
	}
}

func (m mark) encode(w *wire.Writer) {
	w.Uint(m.version)
	if len(m.revoked) > 0 {
		m.revoked.encode(w)
	}
}

// outdates reports whether authentication was on at some time after a policy that has it off. One that was never stored has version 0.
func (m mark) outdates(p Policy) bool {
	return m.etag != "" && !p.Authentication && p.Version <= m.version
}

// putMark adds to the mark what a policy has revoked, and its version if it asks for credentials.
func putMark(ctx context.Context, client *bucket.Client, p Policy) error {
	if !p.Authentication {
		if len(p.revoked) == 0 {
			return nil
		}
		p.Version = 0
	}
	for {
		m, err := readMark(ctx, client)
		next := mark{version: max(m.version, p.Version), revoked: m.revoked.join(p.revoked)}
		if err == nil && (next.version != m.version || !maps.Equal(next.revoked, m.revoked)) {
			_, err = client.Put(ctx, markKey, markFormat.Seal(next.encode), bucket.Condition{IfAbsent: m.etag == "", IfMatch: m.etag})
		}
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}
