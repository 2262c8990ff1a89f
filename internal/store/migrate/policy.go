package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"pail/internal/access"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

var policyFormat = wire.Format{Magic: "PailAccess", Version: 1}

// revokedTenant is how format 4 stored a revocation: as a tenant without limits, whose name has the credential and the version.
const revokedTenant = "revoked.%016x.%d"

// oldPolicy has the fields of a policy up to format 4.
type oldPolicy struct {
	Version        uint64            `json:"version"`
	Authentication bool              `json:"authentication"`
	Salt           []byte            `json:"salt,omitempty"`
	Credentials    []json.RawMessage `json:"credentials"`
	// More has the credentials with rights that the first builds of format 4 did not know.
	More         []json.RawMessage        `json:"more_credentials,omitempty"`
	Limits       map[string]access.Limits `json:"limits"`
	LimitedSince map[string]uint64        `json:"limited_since,omitempty"`
	Revoked      map[uint64]uint64        `json:"revoked,omitempty"`
}

// upgradePolicy returns a stored policy as format 5 has it, and the limits of the tenant "*", which it leaves out.
// It returns nil if the policy is damaged, or has nothing that format 5 stores differently.
func upgradePolicy(object []byte) (upgraded []byte, dropped access.Limits) {
	var body []byte
	p := oldPolicy{Revoked: map[uint64]uint64{}}
	if policyFormat.Open(object, func(r *wire.Reader) { body = r.Bytes() }) != nil || json.Unmarshal(body, &p) != nil {
		return nil, dropped
	}
	tenants := len(p.Limits)
	for tenant, limits := range p.Limits {
		var credential, version uint64
		if _, err := fmt.Sscanf(tenant, revokedTenant, &credential, &version); err == nil && limits == (access.Limits{}) {
			p.Revoked[credential] = max(p.Revoked[credential], version)
			delete(p.Limits, tenant)
		}
	}
	dropped = p.Limits[access.AnyTenant]
	delete(p.Limits, access.AnyTenant)
	if len(p.Limits) == tenants && len(p.More) == 0 {
		return nil, dropped
	}
	delete(p.LimitedSince, access.AnyTenant)
	p.Credentials = slices.Concat(p.Credentials, p.More)
	p.More = nil
	body, _ = json.Marshal(p) // what has been unmarshalled always marshals
	return policyFormat.Seal(func(w *wire.Writer) { w.Bytes(body) }), dropped
}

func rewritePolicy(ctx context.Context, m Migration) error {
	for {
		object, err := m.Client.GetSound(ctx, access.Key, bucket.GetOptions{}, wire.Sealed)
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		upgraded, dropped := upgradePolicy(object.Data)
		if upgraded == nil {
			return nil
		}
		if dropped != (access.Limits{}) { // before the put, or a node that is killed after it would never say so
			m.Log.Warn("the upgrade drops the limits of the tenant *, which never held for other tenants: to make them the default, set them again with pail access limit '*'",
				"rate", dropped.RowsPerSecond, "series", dropped.Series, "query_size", dropped.QueryBytes)
		}
		if _, err = m.Client.Put(ctx, access.Key, upgraded, bucket.Condition{IfMatch: object.ETag}); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// View shows a store that has yet to be upgraded to a command that only reads. Its policy looks as the upgrade will leave it.
type View struct{ bucket.Bucket }

// Get implements bucket.Bucket.
func (v View) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := v.Bucket.Get(ctx, key, opt)
	if err != nil || key != access.Key {
		return object, err
	}
	if upgraded, _ := upgradePolicy(object.Data); upgraded != nil {
		object.Data = upgraded
	}
	return object, nil
}
