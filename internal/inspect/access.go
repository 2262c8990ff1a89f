package inspect

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"pail/internal/access"
	"pail/internal/base/report"
)

// Access is a store's policy without its hashes.
type Access access.Policy

// AccessOf returns what may be shown of p.
func AccessOf(p access.Policy) Access {
	p.Salt, p.Credentials = nil, append([]access.Credential{}, p.Credentials...)
	for i := range p.Credentials {
		p.Credentials[i].Hash = nil
	}
	return Access(p)
}

// WriteText writes the credentials and limits for a person.
func (a Access) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	if a.Authentication {
		p.Line("Authentication is on.\n\nCREDENTIAL\tTENANT\tRIGHTS\tREADS ONLY")
	} else {
		p.Line("Authentication is off.")
	}
	for _, c := range a.Credentials {
		p.Line("%s\t%s\t%s\t%s", c.Name, c.Tenants(), c.Rights, cmp.Or(strings.Join(c.Match, " or "), "-"))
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
	return p.Flush()
}

func limit(n int64, format func(int64) string) string {
	if n == 0 {
		return "-"
	}
	return format(n)
}
