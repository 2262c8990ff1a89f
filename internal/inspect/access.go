package inspect

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pail/internal/access"
	"pail/internal/base/report"
)

// Access is a store's policy without its hashes and secrets.
type Access access.Policy

// AccessOf returns what may be shown of p.
func AccessOf(p access.Policy) Access {
	p.Salt, p.Credentials = nil, append([]access.Credential{}, p.Credentials...)
	for i := range p.Credentials {
		p.Credentials[i].Hash = nil
	}
	if p.Issuer != nil {
		p.Issuer = new(*p.Issuer)
		p.Issuer.ClientSecret = ""
	}
	p.Alertmanagers = maps.Clone(p.Alertmanagers)
	for tenant, set := range p.Alertmanagers {
		p.Alertmanagers[tenant] = set.Shown()
	}
	maps.DeleteFunc(p.Alertmanagers, func(_ string, set access.Alertmanagers) bool { return len(set.URLs) == 0 })
	return Access(p)
}

// WriteText writes the credentials and limits for a person.
func (a Access) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	if a.Authentication {
		p.Line("Authentication is on.")
		printGrants(p, "CREDENTIAL", a.Credentials)
	} else {
		p.Line("Authentication is off.")
	}
	if i := a.Issuer; i != nil {
		audiences := strings.Join(append([]string{i.ClientID}, i.Audiences...), " or ")
		p.Line("\nTokens of %s count if they are for %s. Their claim %s names the groups.", i.URL, audiences, i.GroupsClaim)
	}
	if a.Issuer != nil || len(a.Groups) > 0 {
		printGrants(p, "GROUP", a.Groups)
	}
	p.Line("\nTENANT\tROWS A SECOND\tSERIES\tQUERY SIZE")
	for _, tenant := range slices.Sorted(maps.Keys(a.Limits)) {
		l := a.Limits[tenant]
		size := func(n int64) string { return humanize.IBytes(uint64(n)) }
		p.Line("%s\t%s\t%s\t%s", tenant, limit(l.RowsPerSecond, humanize.Comma), limit(l.Series, humanize.Comma), limit(l.QueryBytes, size))
	}
	if _, hasDefault := a.Limits[access.AnyTenant]; hasDefault {
		p.Line("\nThe limits of * hold wherever a tenant has none of its own.")
	} else {
		p.Line("(any other)\t-\t-\t-")
	}
	if len(a.Alertmanagers) > 0 {
		p.Line("\nTENANT\tITS OWN ALERTMANAGERS")
	}
	for _, tenant := range slices.Sorted(maps.Keys(a.Alertmanagers)) {
		shown := strings.Join(a.Alertmanagers[tenant].URLs, " ")
		if a.Alertmanagers[tenant].Suspended {
			shown += " (suspended by a restore: set them again)"
		}
		p.Line("%s\t%s", tenant, shown)
	}
	return p.Flush()
}

// printGrants leaves out the last columns if no row needs them.
func printGrants(p *report.Printer, what string, all []access.Credential) {
	rows, columns := [][]string{{what, "TENANT", "RIGHTS", "READS ONLY", "EXPIRES"}}, 3
	for _, c := range all {
		rows = append(rows, []string{c.Name, c.Tenants(), c.Rights.String(), cmp.Or(strings.Join(c.Match, " or "), "-"), expiry(c.Expires)})
		if len(c.Match) > 0 {
			columns = max(columns, 4)
		}
		if !c.Expires.IsZero() {
			columns = 5
		}
	}
	p.Line("")
	for _, row := range rows {
		p.Line("%s", strings.Join(row[:columns], "\t"))
	}
}

func expiry(at time.Time) string {
	switch {
	case at.IsZero():
		return "-"
	case at.After(time.Now()):
		return at.Format(time.RFC3339)
	}
	return at.Format(time.RFC3339) + " (expired)"
}

func limit(n int64, format func(int64) string) string {
	if n == 0 {
		return "-"
	}
	return format(n)
}
