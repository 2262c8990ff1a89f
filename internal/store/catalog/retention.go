package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/signal"
)

// DefaultRetention is how long a new store keeps rows.
const DefaultRetention = 30 * 24 * time.Hour

// Retention says how long rows are kept, by their event time.
type Retention struct {
	// Version changes with every change, so that nothing expires by an old rule.
	// It also does when a repair gives rows up, so that alerting rules do not take them for absent.
	Version uint64
	// Changed is when this version was made, in Unix seconds by the bucket's
	// clock. A block's Expired up to then says nothing about these rules.
	Changed int64
	Default time.Duration
	Tenants map[string]time.Duration
	// Signals has the rules for one signal alone, by tenant. The empty name stands for the tenants that have no rule of their own.
	Signals [signal.Kinds]map[string]time.Duration
	// Matches is in the order of Match.Compare.
	Matches []Match
}

// Of returns how long a tenant's rows of a signal are kept, unless a Match takes them.
func (r Retention) Of(tenant string, kind signal.Kind) time.Duration {
	tenant = signal.OwnerOf(tenant)
	return cmp.Or(r.Signals[kind][tenant], r.Tenants[tenant], r.Signals[kind][""], r.Default)
}

// For returns the rules of one signal, as a Retention without Signals or Matches.
func (r Retention) For(kind signal.Kind) Retention {
	own := Retention{Version: r.Version, Changed: r.Changed, Default: r.Of("", kind), Tenants: r.Tenants}
	if len(r.Signals[kind]) > 0 {
		own.Tenants = maps.Collect(maps.All(r.Tenants))
		maps.Copy(own.Tenants, r.Signals[kind])
		delete(own.Tenants, "")
	}
	return own
}

// Shortest returns the least retention of a signal for any tenant that may be in the set.
func (r Retention) Shortest(tenants signal.TenantSet, kind signal.Kind) time.Duration {
	own := r.For(kind)
	shortest := own.Default
	for tenant, d := range own.Tenants {
		if tenants&signal.OwnedBy(tenant, kind) != 0 {
			shortest = min(shortest, d)
		}
	}
	for _, m := range r.Matches {
		if m.IsFor(kind) && tenants&m.Tenants() != 0 {
			shortest = min(shortest, m.Keep)
		}
	}
	return shortest
}

// Lengthens reports whether some tenant's Least of a signal may be longer in r than in a retention that it follows.
// If there were versions between the two, they may have been shorter.
func (r Retention) Lengthens(old Retention, kind signal.Kind) bool {
	if r.Version == old.Version {
		return false
	}
	longer := r.Version != old.Version+1
	for _, tenant := range tenantsIn(kind, r, old) {
		longer = longer || r.Least(tenant, kind) > old.Least(tenant, kind)
	}
	return longer
}

// Shortened returns the least retention of a signal among the tenants that may be in the set, and whose rows r keeps for less long than old.
func (r Retention) Shortened(old Retention, tenants signal.TenantSet, kind signal.Kind) (least time.Duration, found bool) {
	for _, tenant := range tenantsIn(kind, r, old) {
		keep := r.shortenedFor(old, tenant, kind)
		if keep > 0 && (tenant == "" || tenants&signal.OwnedBy(tenant, kind) != 0) {
			least = min(cmp.Or(least, keep), keep)
		}
	}
	return least, least > 0
}

// tenantsIn returns the empty name, and then the tenants that have a rule of their own for a signal in any of some retentions.
func tenantsIn(kind signal.Kind, all ...Retention) []string {
	names := []string{""}
	for _, r := range all {
		names = slices.AppendSeq(names, maps.Keys(r.For(kind).Tenants))
		for _, m := range r.Matches {
			if m.IsFor(kind) {
				names = append(names, m.Tenant)
			}
		}
	}
	return names
}

// AtLeast returns rules that keep each row for as long as either r or other does.
func (r Retention) AtLeast(other Retention) Retention {
	both := Retention{Changed: max(r.Changed, other.Changed), Default: max(r.Default, other.Default), Tenants: map[string]time.Duration{}}
	for _, one := range []Retention{r, other} {
		for tenant := range one.Tenants {
			both.Tenants[tenant] = max(cmp.Or(r.Tenants[tenant], r.Default), cmp.Or(other.Tenants[tenant], other.Default))
		}
	}
	for kind := range signal.Kinds {
		both.Signals[kind] = map[string]time.Duration{}
		for _, tenant := range tenantsIn(kind, r, other) {
			if keep := max(r.Of(tenant, kind), other.Of(tenant, kind)); keep != both.Of(tenant, kind) {
				both.Signals[kind][tenant] = keep
			}
		}
	}
	both.Matches = r.matchesAtLeast(other)
	return both
}

// BySignal reports whether any rule is for one signal alone.
func (r Retention) BySignal() bool {
	return slices.ContainsFunc(r.Signals[:], func(rules map[string]time.Duration) bool { return len(rules) > 0 })
}

func (r Retention) encode(w *wire.Writer) {
	w.Uint(r.Version)
	w.Int(r.Changed)
	w.Int(int64(r.Default))
	encodeRules(w, r.Tenants)
}

func decodeRetention(r *wire.Reader) Retention {
	return Retention{Version: r.Uint(), Changed: r.Int(), Default: time.Duration(r.Int()), Tenants: decodeRules(r)}
}

func (r Retention) encodeSignals(w *wire.Writer) {
	for _, rules := range r.Signals {
		encodeRules(w, rules)
	}
}

func (r *Retention) decodeSignals(from *wire.Reader) {
	for kind := range r.Signals {
		if rules := decodeRules(from); len(rules) > 0 {
			r.Signals[kind] = rules
		}
	}
}

func encodeRules(w *wire.Writer, rules map[string]time.Duration) {
	wire.WriteList(w, slices.Sorted(maps.Keys(rules)), func(tenant string, w *wire.Writer) {
		w.Text(tenant)
		w.Int(int64(rules[tenant]))
	})
}

func decodeRules(r *wire.Reader) map[string]time.Duration {
	rules := map[string]time.Duration{}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		tenant := r.Text()
		rules[tenant] = time.Duration(r.Int())
	}
	return rules
}
