package access

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// maxMatchBytes bounds a credential's selectors, since each scan carries them to its shard.
const maxMatchBytes = 16 << 10

// CheckMatch refuses selectors that cannot narrow the reads of someone with these rights.
func CheckMatch(match []string, rights Rights) error {
	if len(match) == 0 {
		return nil
	}
	if rights != Read && rights != Read|Write {
		return fmt.Errorf("a selector narrows only the rights read and read,write, and not %s", rights)
	}
	size := 0
	for _, text := range match {
		size += len(text)
	}
	if size > maxMatchBytes {
		return fmt.Errorf("the selectors pass the limit of %d KiB", maxMatchBytes>>10)
	}
	union, err := signal.ParseUnion(match, new(regex.Budget))
	if err == nil && slices.ContainsFunc(union, func(s signal.Selector) bool { return len(s) == 0 }) {
		return errors.New("the selector {} takes every row: name a label, or give no selector")
	}
	return err
}

// IsNarrowed reports whether MatchIn has selectors for any tenant.
func (c *Caller) IsNarrowed() bool { return len(c.Match) > 0 || len(c.matchByTenant) > 0 }

// MatchIn returns the selectors of which a tenant's row must match one for c to read it. With none, c may read all.
func (c *Caller) MatchIn(tenant string) []string {
	if c.matchByTenant != nil {
		return c.matchByTenant[tenant]
	}
	return c.Match
}

// matchesOf returns the union of some groups' selectors for each tenant. It leaves out a tenant that any of them has whole.
func matchesOf(groups []Credential) map[string][]string {
	byTenant, whole := map[string][]string{}, map[string]bool{}
	for _, g := range groups {
		for _, tenant := range SplitTenants(g.Tenants()) {
			byTenant[tenant] = append(byTenant[tenant], g.Match...)
			whole[tenant] = whole[tenant] || len(g.Match) == 0
		}
	}
	maps.DeleteFunc(byTenant, func(tenant string, _ []string) bool { return whole[tenant] })
	return byTenant
}
