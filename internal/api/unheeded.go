package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"pail/internal/base/refusal"
)

// A parameter or a header that would change an answer is obeyed or refused by its name, and is never passed over.
// Every request has headers that mean nothing to Pail, so this file lists the headers to refuse.
// A parameter is there because someone meant it, so each API lists those that it takes, and all others are refused.

var (
	// boundingHeaders narrow what a query of Loki may read, and how old an answer of Mimir may be.
	boundingHeaders = []string{"X-Loki-Query-Limits", "X-Read-Consistency-Max-Delay"}
	// tenantHeaders choose the tenant in Jaeger, Thanos and VictoriaLogs. Each has a value that chooses none,
	// which Thanos's query frontend adds to every request.
	tenantHeaders = []struct{ name, none string }{{"X-Tenant", ""}, {"Thanos-Tenant", "default-tenant"}, {"AccountID", "0"}}
)

func checkHeaders(h http.Header) error {
	for _, name := range boundingHeaders {
		if hasValue(h.Values(name)) {
			return refusal.Invalid.Errorf("the header %s is not supported: leave it out", name)
		}
	}
	for _, header := range tenantHeaders {
		chooses := func(value string) bool { return value != "" && value != header.none }
		// If the request or its credential names a tenant in Pail's way too, a gateway has obeyed the other header.
		if slices.ContainsFunc(h.Values(header.name), chooses) && !hasValue(h[tenantKey]) {
			return refusal.Invalid.Errorf("the header %s is not supported: name the tenant in %s", header.name, HeaderTenant)
		}
	}
	return nil
}

func hasValue(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return value != "" })
}

// Parameters are those that an API's reads take. A route obeys each to which the API's own documents give a meaning there.
type Parameters struct {
	// Obeyed has their names.
	Obeyed []string
	// Harmless has those that clients send, and that ask for nothing but what Pail does anyway. One that is harmless with only one value is NAME=VALUE.
	Harmless []string
	// Also, unless it is nil, reports whether a name that follows a pattern is one of either.
	Also func(name string) bool
	// Advice ends a refusal.
	Advice string
}

// everywhere has the parameters of all APIs. With the second, browsers' scripts get past caches.
var everywhere = []string{"commit_token", "_"}

// Check refuses a read that has another parameter with a value, or a header that Pail would have to pass over. It comes after Query.
func (p *Parameters) Check(r *http.Request) error {
	const mostNamed = 5
	var unknown []string
	for name, values := range r.Form {
		if slices.ContainsFunc(values, func(value string) bool { return !p.takes(name, value) }) {
			unknown = append(unknown, name)
		}
	}
	if len(unknown) == 0 {
		return checkHeaders(r.Header)
	}
	slices.Sort(unknown)
	var named []string
	for _, name := range unknown[:min(len(unknown), mostNamed)] {
		named = append(named, fmt.Sprintf("%.60q", name))
	}
	return refusal.Invalid.Errorf("the parameter %s is not supported, and could change the answer: %s", strings.Join(named, " or "), p.Advice)
}

func (p *Parameters) takes(name, value string) bool {
	isHarmless := func(listed string) bool {
		listedName, only, hasOnly := strings.Cut(listed, "=")
		return listedName == name && (!hasOnly || strings.EqualFold(only, value))
	}
	return value == "" || slices.Contains(p.Obeyed, name) || slices.Contains(everywhere, name) ||
		slices.ContainsFunc(p.Harmless, isHarmless) || p.Also != nil && p.Also(name)
}
