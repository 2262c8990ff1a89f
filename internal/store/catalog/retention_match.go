package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Match gives the series or streams that a selector takes a retention of their own, in place of their tenant's.
// Where several take one, the longest holds.
type Match struct {
	// Tenant is empty for all, and Kind is BothSignals for metrics and logs.
	Tenant   string
	Kind     signal.Kind
	Selector string
	Keep     time.Duration
}

// BothSignals is the Kind of a Match that is for metrics and logs. None is for traces.
const BothSignals = signal.Kinds

// Compare orders rules by what they are for, and so finds a rule equal to another that would replace it.
func (m Match) Compare(o Match) int {
	return cmp.Or(cmp.Compare(m.Tenant, o.Tenant), cmp.Compare(m.Kind, o.Kind), cmp.Compare(m.Selector, o.Selector))
}

// IsFor reports whether m may take rows of a signal.
func (m Match) IsFor(kind signal.Kind) bool {
	return kind != signal.Traces && (m.Kind == kind || m.Kind == BothSignals)
}

// Tenants returns the set of those whose rows m may take.
func (m Match) Tenants() signal.TenantSet {
	if m.Tenant == "" {
		return signal.AnyTenant
	}
	return signal.TenantOf(m.Tenant)
}

// MatchesOf returns the rules that may take a tenant's rows. None takes the states of alerting rules, though those have labels.
func (r Retention) MatchesOf(tenant string, kind signal.Kind) (own []Match) {
	for _, m := range r.Matches {
		if m.IsFor(kind) && (m.Tenant == "" || m.Tenant == tenant) && !signal.HoldsStates(tenant) {
			own = append(own, m)
		}
	}
	return own
}

// Least returns how long all of a tenant's rows of a signal are kept. What must not take expired rows for absent ones goes by it.
func (r Retention) Least(tenant string, kind signal.Kind) time.Duration {
	keep := r.Of(tenant, kind)
	for _, m := range r.MatchesOf(tenant, kind) {
		keep = min(keep, m.Keep)
	}
	return keep
}

// Longest returns how long any of them may be kept. What drops rows without a look at their labels goes by it.
func (r Retention) Longest(tenant string, kind signal.Kind) time.Duration {
	keep := r.Of(tenant, kind)
	for _, m := range r.MatchesOf(tenant, kind) {
		keep = max(keep, m.Keep)
	}
	return keep
}

// WithMatch returns r's Matches with m in its place, or without that rule if m.Keep is zero, and what was there. It changes no copy of r.
func (r Retention) WithMatch(m Match) (changed []Match, was time.Duration) {
	changed = slices.Clone(r.Matches)
	i, found := slices.BinarySearchFunc(changed, m, Match.Compare)
	if found {
		was = changed[i].Keep
		changed = slices.Delete(changed, i, i+1)
	}
	if m.Keep != 0 {
		changed = slices.Insert(changed, i, m)
	}
	return changed, was
}

// keepOf returns the Keep of r's rule in the place of m, or zero.
func (r Retention) keepOf(m Match) time.Duration {
	if i, found := slices.BinarySearchFunc(r.Matches, m, Match.Compare); found {
		return r.Matches[i].Keep
	}
	return 0
}

// shortenedFor returns no more than the retention of any row of a tenant that r keeps for less long than old, or zero if there can be none.
func (r Retention) shortenedFor(old Retention, tenant string, kind signal.Kind) (least time.Duration) {
	note := func(keep, was time.Duration) {
		if keep < was {
			least = min(cmp.Or(least, keep), keep)
		}
	}
	note(r.Of(tenant, kind), old.Of(tenant, kind))
	for _, m := range r.MatchesOf(tenant, kind) {
		note(m.Keep, cmp.Or(old.keepOf(m), old.Of(tenant, kind)))
	}
	for _, m := range old.MatchesOf(tenant, kind) {
		if r.keepOf(m) == 0 {
			note(r.Least(tenant, kind), m.Keep)
		}
	}
	return least
}

// matchesAtLeast is AtLeast for the Matches. A rule that only one side has must also keep its rows for as long as the other's tenants do.
func (r Retention) matchesAtLeast(other Retention) []Match {
	var both Retention
	for _, m := range slices.Concat(r.Matches, other.Matches) {
		m.Keep = max(cmp.Or(r.keepOf(m), r.longestWithout(m)), cmp.Or(other.keepOf(m), other.longestWithout(m)))
		both.Matches, _ = both.WithMatch(m)
	}
	return both.Matches
}

// longestWithout returns the longest that a row of m's tenants and signals is kept, if no selector takes it.
func (r Retention) longestWithout(m Match) (keep time.Duration) {
	for kind := range signal.Kinds {
		for _, tenant := range tenantsIn(kind, r) {
			if m.IsFor(kind) {
				keep = max(keep, r.Of(cmp.Or(m.Tenant, tenant), kind))
			}
		}
	}
	return keep
}

// Keeper says how long each series or stream of one signal is kept. It is safe for concurrent use.
type Keeper struct {
	Retention
	kind    signal.Kind
	filters map[string]*signal.Filter // by selector
}

// KeeperOf compiles the selectors that may take rows of a signal.
func (r Retention) KeeperOf(ctx context.Context, kind signal.Kind) (*Keeper, error) {
	k := &Keeper{r, kind, map[string]*signal.Filter{}}
	for _, m := range r.Matches {
		if !m.IsFor(kind) {
			continue
		}
		selector, err := signal.ParseSelector(m.Selector, new(regex.Budget))
		if err != nil {
			return nil, err
		}
		if k.filters[m.Selector], err = (signal.Narrowing{{selector}}).Compile(ctx); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// Keep returns the retention of a series or a stream with these labels.
func (k *Keeper) Keep(ctx context.Context, tenant string, valueOf func(name string) string) (keep time.Duration, err error) {
	for _, m := range k.MatchesOf(tenant, k.kind) {
		takes, err := k.filters[m.Selector].Admits(ctx, valueOf)
		if err != nil {
			return 0, err
		}
		if takes {
			keep = max(keep, m.Keep)
		}
	}
	return cmp.Or(keep, k.Of(tenant, k.kind)), nil
}

func (m Match) encode(w *wire.Writer) {
	w.Text(m.Tenant)
	w.Byte(byte(m.Kind))
	w.Text(m.Selector)
	w.Int(int64(m.Keep))
}

func decodeMatch(r *wire.Reader) Match {
	m := Match{r.Text(), signal.Kind(r.Byte()), r.Text(), time.Duration(r.Int())}
	if m.Kind > BothSignals || m.Keep <= 0 {
		r.Fail()
	}
	return m
}
