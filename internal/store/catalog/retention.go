package catalog

import (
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
}

// Of returns how long a tenant's rows are kept.
func (r Retention) Of(tenant string) time.Duration {
	if d, ok := r.Tenants[tenant]; ok {
		return d
	}
	return r.Default
}

// Shortest returns the least retention of any tenant that may be in the set.
func (r Retention) Shortest(tenants signal.TenantSet) time.Duration {
	shortest := r.Default
	for tenant, d := range r.Tenants {
		if tenants&signal.TenantOf(tenant) != 0 {
			shortest = min(shortest, d)
		}
	}
	return shortest
}

// Lengthens reports whether r may keep some tenant's rows for longer than a retention that it follows did.
// If there were versions between the two, they may have been shorter.
func (r Retention) Lengthens(old Retention) bool {
	if r.Version == old.Version {
		return false
	}
	longer := r.Version != old.Version+1 || r.Default > old.Default
	for _, tenants := range []map[string]time.Duration{r.Tenants, old.Tenants} {
		for tenant := range tenants {
			longer = longer || r.Of(tenant) > old.Of(tenant)
		}
	}
	return longer
}

func (r Retention) encode(w *wire.Writer) {
	w.Uint(r.Version)
	w.Int(r.Changed)
	w.Int(int64(r.Default))
	wire.WriteList(w, slices.Sorted(maps.Keys(r.Tenants)), func(tenant string, w *wire.Writer) {
		w.Text(tenant)
		w.Int(int64(r.Tenants[tenant]))
	})
}

func decodeRetention(r *wire.Reader) Retention {
	v := Retention{r.Uint(), r.Int(), time.Duration(r.Int()), map[string]time.Duration{}}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		tenant := r.Text()
		v.Tenants[tenant] = time.Duration(r.Int())
	}
	return v
}
