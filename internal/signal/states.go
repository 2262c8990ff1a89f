package signal

import "strings"

// statesPrefix begins names that no request can give.
const statesPrefix = "/rules/"

// StatesOf returns the name under which the states of a tenant's rules are stored, as log lines.
// They have the labels of its alerts, so they are kept for as long as its own lines are.
func StatesOf(tenant string) string { return statesPrefix + tenant }

// HoldsStates reports whether a name is that of rules' states, in any format. No tenant's name begins with a slash.
func HoldsStates(name string) bool { return strings.HasPrefix(name, "/") }

// OwnerOf returns the tenant whose retention applies to the rows that are stored under a name.
func OwnerOf(name string) string { return strings.TrimPrefix(name, statesPrefix) }

// OwnedBy returns the set of the names whose rows of a signal go by a tenant's retention.
func OwnedBy(tenant string, kind Kind) TenantSet {
	if kind == Logs {
		return TenantOf(tenant) | TenantOf(StatesOf(tenant))
	}
	return TenantOf(tenant)
}
