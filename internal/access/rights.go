// Package access decides who may do what, and how much of it.
//
// Credentials, the issuer with its groups, and tenants' limits are one object in the bucket, the policy.
// Every node keeps a copy and checks requests against it without locks. A node
// that cannot know the policy refuses requests; it never falls back to none.
package access

import (
	"fmt"
	"slices"
	"strings"
)

// Rights is a set of things that a credential may do, or that a route needs.
type Rights uint8

// The rights. Rules includes the first two, since a rule reads and writes its tenant's rows.
// Manage is all that concerns one tenant, and shows no other. Monitor shows every tenant's load, and changes nothing. Admin includes all.
const (
	Read Rights = 1 << iota
	Write
	changeRules
	oversee
	Monitor
	profile
	Rules  = Read | Write | changeRules
	Manage = Rules | oversee
	Admin  = Manage | Monitor | profile
)

// Allow reports whether r includes all of need.
func (r Rights) Allow(need Rights) bool { return r&need == need }

// Names lists each right that r allows.
func (r Rights) Names() []string {
	names := []string{}
	for i, right := range rights {
		if r.Allow(right) {
			names = append(names, rightNames[i])
		}
	}
	return names
}

var (
	rights     = []Rights{Read, Write, Rules, Manage, Monitor, Admin}
	rightNames = []string{"read", "write", "rules", "manage", "monitor", "admin"}
)

func (r Rights) String() string {
	if i := slices.Index(rights, r); i >= 0 {
		return rightNames[i]
	}
	return strings.Join(r.Names(), ",")
}

// MarshalText implements encoding.TextMarshaler.
func (r Rights) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads names joined by commas.
func (r *Rights) UnmarshalText(text []byte) error {
	*r = 0
	for name := range strings.SplitSeq(string(text), ",") {
		i := slices.Index(rightNames, name)
		if i < 0 {
			return fmt.Errorf("%q is not a right: use read, write, rules, manage, monitor or admin", name)
		}
		*r |= rights[i]
	}
	return nil
}
