package access

import (
	"context"
	"crypto/rand"
	"errors"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
)

// Reset replaces a policy that is lost or corrupt with one that asks for
// credentials and has none, since nothing can show whom the old one let in.
// It keeps the revocations, so that tenants' Alertmanagers are suspended. It leaves a sound policy alone.
func Reset(ctx context.Context, client *bucket.Client) error {
	object, err := client.Get(ctx, Key, bucket.GetOptions{})
	if err == nil {
		if _, err := Load(ctx, client); refusal.Of(err) != refusal.Damaged {
			return err
		}
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	m, err := readMark(ctx, client)
	if err != nil {
		return err
	}
	revoked, _, err := readRevoked(ctx, client)
	if err != nil {
		return err
	}
	p := Policy{Version: max(m.version, revoked.latest()) + 1, Authentication: true, Salt: make([]byte, saltBytes), Credentials: []Credential{}, revoked: revoked}
	if err := putMark(ctx, client, p.Version); err != nil {
		return err
	}
	_, _ = rand.Read(p.Salt) // it never fails
	_, err = client.Put(ctx, Key, p.encode(), bucket.Condition{IfAbsent: object.ETag == "", IfMatch: object.ETag})
	return err
}
