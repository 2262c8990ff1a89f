// Package activity knows what tenants are doing: which queries are running, and what each tenant
// and service has used and been refused, lately and in each month.
//
// Every node keeps a Book of the requests that clients sent to it, in bounded memory, and stores it now and then.
// An Inspector adds up the books of a cluster and those that are stored, and sees only the tenants that it is for.
package activity

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"pail/internal/audit"
	"pail/internal/cluster/calls"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Book is one node's. It is safe for concurrent use.
type Book struct {
	Self commit.Writer
	Log  *slog.Logger
	// Slow, unless it is zero, is how long a query must take to be logged.
	Slow time.Duration
	// Client and Queries are needed only to store anything.
	Client  *bucket.Client
	Queries *audit.Buffer
	// Series, unless it is nil, returns those of the tenants whose count this node keeps.
	Series func() []Series

	mu      sync.Mutex
	begun   uint64              // queries
	running map[uint64]*running // by their numbers
	// unended has the changes whose outcomes the bucket has not taken yet. No change begins while it takes nothing, so they are few.
	unended []*audit.Change

	usage ledger
}

// Series is how many active ones a tenant has, and may have.
type Series struct {
	Tenant        string
	Active, Limit int64
}

// Answer serves another node's Inspector.
func (b *Book) Answer(inquiry *calls.Inquiry) *calls.Activity {
	switch wanted := inquiry.Wanted.(type) {
	case *calls.Inquiry_Stop:
		return b.stop(inquiry, wanted.Stop)
	case *calls.Inquiry_UsageSince:
		b.noteSeries()
		return &calls.Activity{Usage: b.usage.since(inquiry, time.Unix(wanted.UsageSince, 0))}
	case *calls.Inquiry_UsageInMonth:
		b.noteSeries()
		return &calls.Activity{Usage: b.usage.inMonth(inquiry, time.Unix(wanted.UsageInMonth, 0))}
	}
	return b.list(inquiry)
}

// covers reports whether an inquiry is for all of some tenants.
func covers(inquiry *calls.Inquiry, tenants ...string) bool {
	return inquiry.EveryTenant || !slices.ContainsFunc(tenants, func(tenant string) bool { return !slices.Contains(inquiry.Tenants, tenant) })
}

// excerpt returns the start of a client's text, as valid UTF-8.
func excerpt(text string, bytes int) string {
	if len(text) > bytes {
		text = text[:bytes] + "..."
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}
