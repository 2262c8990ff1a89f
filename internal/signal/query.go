package signal

import (
	"context"

	"pail/internal/base/keys"
)

// Consistency says how fresh a snapshot must be, tokens aside.
type Consistency uint8

// The levels of consistency.
const (
	Bounded Consistency = iota // all that was acknowledged over ten seconds ago
	Strong                     // all that was acknowledged before the query arrived
	Any                        // whatever the node has
	Latest                     // as Bounded, and all that an earlier strong read on this node saw
)

// Query says what a read's snapshot must hold.
type Query struct {
	Tenant string
	Kind   Kind
	// Keys covers every key that the query will scan.
	Keys        keys.Range
	Tokens      []string
	Consistency Consistency
	// OverRange tells a graph or a search from a query of one instant.
	OverRange bool
	// RulesOf is the tenant whose rules make the read, if any do. Such a read is never refused for overload.
	RulesOf string
}

type restarted struct{}

// Restart returns the context for a query that compaction has overtaken before.
func Restart(ctx context.Context) context.Context { return context.WithValue(ctx, restarted{}, true) }

// Restarted reports whether ctx came from Restart. Such a query must start all
// its scans together, whatever that costs, or it may be overtaken for ever.
func Restarted(ctx context.Context) bool { return ctx.Value(restarted{}) != nil }
