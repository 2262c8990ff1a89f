package access

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// revocations gives the version of the policy that last removed each credential, by the start of its hash.
// They only grow. A secret that is added again holds in the policies from then on.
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

// noteRevoked lists those of the last version's credentials that this one lacks, or has with other rights or tenants.
func (p *Policy) noteRevoked(before []Credential) {
	gone := revocations{}
	for _, c := range before {
		if !slices.ContainsFunc(p.Credentials, c.equal) {
			gone[c.fingerprint()] = p.Version
		}
	}
	p.revoked = gone.join(p.revoked)
}

// dropRevoked takes out the credentials that a later version has removed, in case this one is an old copy that was put back.
func (p *Policy) dropRevoked(ctx context.Context, client *bucket.Client) error {
	if len(p.Credentials) == 0 {
		return nil
	}
	m, err := readMark(ctx, client)
	p.revoked = m.revoked.join(p.revoked)
	p.Credentials = slices.DeleteFunc(slices.Clone(p.Credentials), func(c Credential) bool { return p.revoked[c.fingerprint()] > p.Version })
	return err
}
