package access

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// revokedKey has a copy of the policy's revocations, which stays when an old policy is put back.
const revokedKey = "revoked"

var revokedFormat = wire.Format{Magic: "PailRevoked", Version: 1}

// revocations gives the version of the policy that last removed each credential, by the start of its hash.
// It also has the groups, the issuers and the tenants' settings of Alertmanagers, by their fingerprints.
// They only grow. A policy that lists a revocation and has that credential has added it again.
type revocations map[uint64]uint64

func (c Credential) fingerprint() uint64 { return binary.BigEndian.Uint64(c.Hash) }

// join returns both, and changes neither.
func (r revocations) join(other revocations) revocations {
	if len(r) == 0 {
		return other
	}
	both := maps.Clone(r)
	for credential, version := range other {
		both[credential] = max(both[credential], version)
	}
	return both
}

// latest returns the last version that has revoked anything, or 0.
func (r revocations) latest() (latest uint64) {
	for _, version := range r {
		latest = max(latest, version)
	}
	return latest
}

func (r revocations) encode(w *wire.Writer) {
	w.Uint(uint64(len(r)))
	for _, credential := range slices.Sorted(maps.Keys(r)) {
		w.Uint(credential)
		w.Uint(r[credential])
	}
}

func decodeRevocations(r *wire.Reader) revocations {
	revoked := revocations{}
	for range r.Count() {
		credential := r.Uint()
		revoked[credential] = r.Uint()
	}
	return revoked
}

// noteRevoked lists those of the last version's credentials that this one lacks, or has on other terms.
// It does the same for that version's groupFingerprints.
func (p *Policy) noteRevoked(before []Credential, groupsBefore []uint64) {
	gone := revocations{}
	for _, c := range before {
		if !slices.ContainsFunc(p.Credentials, c.equal) {
			gone[c.fingerprint()] = p.Version
		}
	}
	groups := p.groupFingerprints()
	for _, fingerprint := range groupsBefore {
		if !slices.Contains(groups, fingerprint) {
			gone[fingerprint] = p.Version
		}
	}
	p.revoked = gone.join(p.revoked)
}

// dropRevoked takes out the credentials, groups and issuer of whose last revocation the stored policy did not know, since it stems from an old copy.
// It suspends such Alertmanagers, and reports whether the object at revokedKey lacks any revocation.
func (p *Policy) dropRevoked(ctx context.Context, client *bucket.Client) (lacks bool, err error) {
	stored, _, err := readRevoked(ctx, client)
	p.revoked = stored.join(p.revoked)
	revoked := func(fingerprint uint64) bool { return p.revoked[fingerprint] > p.listed[fingerprint] }
	p.Credentials = slices.DeleteFunc(slices.Clone(p.Credentials), func(c Credential) bool { return revoked(c.fingerprint()) })
	p.Groups = slices.DeleteFunc(slices.Clone(p.Groups), func(g Credential) bool { return revoked(fingerprintOf(g)) })
	if p.Issuer != nil && revoked(issuerFingerprint(p.Issuer)) {
		p.Issuer = nil
	}
	p.suspendRevoked(revoked)
	return !maps.Equal(stored, p.revoked), err
}

// readRevoked takes a corrupt object for an empty one. The policy has the same list, from which it is stored again.
func readRevoked(ctx context.Context, client *bucket.Client) (revoked revocations, etag string, err error) {
	object, err := client.Get(ctx, revokedKey, bucket.GetOptions{})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", fmt.Errorf("read which credentials were revoked: %w", err)
	}
	if corrupt := revokedFormat.Open(object.Data, func(r *wire.Reader) { revoked = decodeRevocations(r) }); corrupt != nil {
		revoked = nil
	}
	return revoked, object.ETag, nil
}

// put adds them to those at revokedKey.
func (r revocations) put(ctx context.Context, client *bucket.Client) error {
	if len(r) == 0 {
		return nil
	}
	for {
		stored, etag, err := readRevoked(ctx, client)
		if all := stored.join(r); err == nil && !maps.Equal(all, stored) {
			_, err = client.Put(ctx, revokedKey, revokedFormat.Seal(all.encode), bucket.Condition{IfAbsent: etag == "", IfMatch: etag})
		}
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}
