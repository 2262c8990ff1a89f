package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// This is the one place that decides which rows a request may read. signal.Narrowing says how that is obeyed.

// HeaderLabelPolicy is how a gateway confines a reader to some rows. It has entries TENANT:SELECTOR, with commas between
// them or in several headers. A selector is percent-encoded. Those of one tenant give their union.
const HeaderLabelPolicy = "X-Prom-Label-Policy"

// maxPolicyBytes bounds the header, since each scan carries it to its shard.
const maxPolicyBytes = 16 << 10

// narrowings has those of a request's tenants, and leaves out any that it may read whole.
type narrowings map[string]signal.Narrowing

type narrowingsKey struct{}

// narrow returns the request with its narrowings, and refuses it if it has any and the route could not obey them.
func narrow(r *http.Request, route Route, caller *access.Caller, pay func(int64) error) (*http.Request, error) {
	only, err := narrowingsOf(r.Header, caller, pay)
	switch {
	case err != nil || len(only) == 0:
		return r, err
	case route.Narrows:
		return r.WithContext(context.WithValue(r.Context(), narrowingsKey{}, only)), nil
	}
	by := "the header " + HeaderLabelPolicy
	if !hasValue(r.Header.Values(HeaderLabelPolicy)) {
		by = "the credential " + caller.Name
	}
	return r, refusal.Forbidden.Errorf("%s allows only the rows that match a selector, and this route would show or change more: use a credential for the whole tenant", by)
}

// narrowingsIn returns what narrow has found.
func narrowingsIn(r *http.Request) narrowings {
	only, _ := r.Context().Value(narrowingsKey{}).(narrowings)
	return only
}

// narrowingsOf joins what the caller, who may be nil, and the header allow. A row must be allowed by both.
func narrowingsOf(h http.Header, caller *access.Caller, pay func(int64) error) (narrowings, error) {
	policy := h.Values(HeaderLabelPolicy)
	if !hasValue(policy) && (caller == nil || !caller.IsNarrowed()) {
		return nil, nil
	}
	first, tenants, err := tenantsOf(h)
	if err != nil {
		return nil, err
	}
	if tenants == nil {
		tenants = []string{first}
	}
	budget := &regex.Budget{Pay: pay}
	inHeader, err := parsePolicy(policy, budget)
	if err != nil {
		return nil, err
	}
	only := narrowings{}
	for _, tenant := range tenants {
		if len(inHeader) > 0 && inHeader[tenant] == nil {
			return nil, refusal.Forbidden.Errorf("the header %s has no selector for the tenant %s: add one, or %s:%%7B%%7D to allow all its rows", HeaderLabelPolicy, tenant, tenant)
		}
		var own signal.Union
		if caller != nil {
			if own, err = signal.ParseUnion(caller.MatchIn(tenant), &regex.Budget{Pay: pay}); err != nil {
				return nil, err
			}
		}
		for _, union := range []signal.Union{own, inHeader[tenant]} {
			if len(union) > 0 && !slices.ContainsFunc(union, func(s signal.Selector) bool { return len(s) == 0 }) {
				only[tenant] = append(only[tenant], union)
			}
		}
	}
	return only, nil
}

func parsePolicy(values []string, budget *regex.Budget) (map[string]signal.Union, error) {
	policy := strings.Join(values, ",")
	if len(policy) > maxPolicyBytes {
		return nil, refusal.Invalid.Errorf("the header %s passes the limit of %d KiB", HeaderLabelPolicy, maxPolicyBytes>>10)
	}
	byTenant := map[string]signal.Union{}
	for entry := range strings.SplitSeq(policy, ",") {
		if entry = strings.TrimSpace(entry); entry == "" {
			continue
		}
		tenant, encoded, found := strings.Cut(entry, ":")
		if _, err := url.PathUnescape(encoded); !found || err != nil || access.CheckName("", tenant) != nil {
			return nil, refusal.Invalid.Errorf("the header %s has %.200q: give TENANT:SELECTOR, and percent-encode the selector and its commas", HeaderLabelPolicy, entry)
		}
		selector, err := decodeSelector(encoded, budget)
		if err != nil {
			return nil, refusal.Of(err).Errorf("the header %s is wrong: %w", HeaderLabelPolicy, err)
		}
		byTenant[tenant] = append(byTenant[tenant], selector)
	}
	if len(byTenant) == 0 && hasValue(values) {
		return nil, refusal.Invalid.Errorf("the header %s has no entry: give TENANT:SELECTOR", HeaderLabelPolicy)
	}
	return byTenant, nil
}

// decodeSelector takes well-formed percent-encoding. Some encoders write a space as a plus, and others leave a plus as it is.
// The wrong reading could show more rows, so a selector that has two is refused.
func decodeSelector(encoded string, budget *regex.Budget) (signal.Selector, error) {
	asPath, _ := url.PathUnescape(encoded)
	asForm, _ := url.QueryUnescape(encoded)
	selector, err := signal.ParseSelector(asForm, budget)
	if asPath == asForm {
		return selector, err
	}
	other, otherErr := signal.ParseSelector(asPath, budget)
	switch {
	case refusal.Of(otherErr) == refusal.Invalid:
		return selector, err
	case refusal.Of(err) == refusal.Invalid:
		return other, otherErr
	case err == nil && otherErr == nil:
		return nil, refusal.Invalid.Errorf("a + in %.200q could be a space: write %%2B or %%20", encoded)
	}
	return nil, cmp.Or(otherErr, err)
}

// Reauthorize is for a route that streams. It fails once r's credential no longer allows just what q reads.
func (s *Server) Reauthorize(r *http.Request, q signal.Query) error {
	caller, err := s.authorize(r, Read)
	if err != nil {
		return err
	}
	if tenant, _ := s.Tenant(r.Header); tenant != q.Tenant {
		return refusal.Forbidden.Errorf("the credential is now for another tenant")
	}
	only, err := narrowingsOf(r.Header, caller, nil)
	if err == nil && only[q.Tenant].Key() != q.Only[q.Tenant].Key() {
		return refusal.Forbidden.Errorf("the credential is now for other rows")
	}
	return err
}
