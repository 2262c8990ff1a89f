package access

import (
	"context"

	"pail/internal/store/bucket"
)

// Keys are those of all the objects that hold the policy.
var Keys = []string{Key, markKey, revokedKey}

// Export returns the stored policy for a backup, or nil if there never was one.
func Export(ctx context.Context, client *bucket.Client) ([]byte, error) {
	p, err := Load(ctx, client)
	if err != nil || p.Version == 0 {
		return nil, err
	}
	return p.encode(), nil
}

// Import gives a new store an exported policy, unless it has one, and returns the policy that it then has.
// Without keepCredentials it lets nobody in if authentication is on, since any credential, group or issuer may have been revoked since the export.
func Import(ctx context.Context, client *bucket.Client, exported []byte, keepCredentials bool) (Policy, error) {
	if len(exported) == 0 {
		return Policy{}, nil
	}
	p, err := decode(exported)
	if err != nil {
		return p, err
	}
	if !keepCredentials {
		p.RevokeAll()
	}
	p.suspendAlertmanagers()
	held, err := client.Create(ctx, 1, Key, p.encode())
	if err != nil {
		return p, err
	}
	if p, err = decode(held); err != nil || !p.Authentication {
		return p, err
	}
	return p, putMark(ctx, client, p.Version)
}
