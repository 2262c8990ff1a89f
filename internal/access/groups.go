package access

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxGroupName leaves room for a directory's distinguished names.
const maxGroupName = 500

// SetIssuer has the store take an issuer's tokens in place of the last one's, and turns authentication on.
func (p *Policy) SetIssuer(settings Issuer) {
	p.Issuer = &settings
	p.Authentication = true
}

// AddGroup gives the members of a group what a credential of that name would have. Repeating it changes nothing.
// A group may be added again for other tenants.
func (p *Policy) AddGroup(added Credential) error {
	if p.Issuer == nil {
		return errors.New("the store has no issuer, whose groups these would be: name one with `pail access issuer set`")
	}
	if err := CheckMatch(added.Match, added.Rights); err != nil {
		return err
	}
	for _, g := range p.Groups {
		if g.equal(added) {
			return nil
		}
		if g.Name == added.Name && slices.ContainsFunc(SplitTenants(added.Tenants()), g.Covers) {
			return fmt.Errorf("the group %s has rights for %s already: remove it first", g.Name, g.Tenants())
		}
	}
	p.Groups = append(p.Groups, added)
	return nil
}

// RemoveGroup takes all rights from a group, and reports whether it had any.
func (p *Policy) RemoveGroup(name string) bool {
	before := len(p.Groups)
	p.Groups = slices.DeleteFunc(p.Groups, func(g Credential) bool { return g.Name == name })
	return len(p.Groups) < before
}

// RevokeAll removes every way in. It leaves authentication as it is.
func (p *Policy) RevokeAll() { p.Credentials, p.Groups, p.Issuer = []Credential{}, nil, nil }

// LetsIn reports whether the policy has anything that could be revoked.
func (p *Policy) LetsIn() bool { return len(p.Credentials) > 0 || len(p.Groups) > 0 || p.Issuer != nil }

func (p *Policy) checkGroups() (err error) {
	if p.Issuer != nil {
		err = p.Issuer.Check()
	}
	for _, g := range p.Groups {
		if g.Name == "" || len(g.Name) > maxGroupName || !utf8.ValidString(g.Name) || strings.ContainsFunc(g.Name, unicode.IsControl) {
			return fmt.Errorf("a group's name must be 1 to %d bytes of text", maxGroupName)
		}
		err = errors.Join(err, g.checkGrant())
	}
	return err
}

// fingerprintOf stands for all that a group or an issuer allows, so that any change revokes what went before.
func fingerprintOf(grant any) uint64 {
	encoded, _ := json.Marshal(grant) // strings and numbers always marshal
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:])
}

// issuerFingerprint leaves out what only a sign-in uses.
func issuerFingerprint(s *Issuer) uint64 {
	return fingerprintOf(append([]string{s.URL, s.ClientID, s.GroupsClaim}, s.Audiences...))
}

// groupFingerprints returns those of the groups and the issuer.
func (p *Policy) groupFingerprints() (all []uint64) {
	for _, g := range p.Groups {
		all = append(all, fingerprintOf(g))
	}
	if p.Issuer != nil {
		all = append(all, issuerFingerprint(p.Issuer))
	}
	return all
}
