package signal

import (
	"context"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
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
	// Across is nil unless the query spans tenants. Then it lists them all, Tenant is the
	// one of them that pays, and the query's Scanner is a Federation.
	Across []Scope
	// Only has the Narrowing of each tenant that may not be read whole.
	Only map[string]Narrowing
	Kind Kind
	// Keys covers every key that the query will scan.
	Keys        keys.Range
	Tokens      []string
	Consistency Consistency
	// OverRange tells a graph or a search from a query of one instant.
	OverRange bool
	// RulesOf is the tenant whose rules make the read, if any do. Such a read is never refused for overload.
	RulesOf string
	// Payer, unless it is empty, is admitted and charged in place of Tenant.
	Payer string
	// Streams means that the query sends its answer between its scans, and so cannot start again. The shards are asked to hold its snapshot.
	Streams bool
	// Lasts is nil unless a query that Streams may take any time, of which only each round of scans is limited.
	// It is then the keys that it needs after its first round, whose shards hold the snapshot for as long.
	Lasts *keys.Range
	// Uncached is View's.
	Uncached bool
	// Asked is nil unless the query is a client's.
	Asked *Asked
	// Watcher may be nil.
	Watcher Watcher
}

// Asked is what a client sent, for a person to read. All the reads of one request share it.
type Asked struct {
	Path, Text, Start, End, Step string

	mu    sync.Mutex
	spent sched.Usage
	ran   bool
}

// Spend adds the cost of one read.
func (a *Asked) Spend(u sched.Usage) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = a.spent.Plus(u)
	a.ran = true
}

// Ran reports whether any read has ended, and so whether the text was understood.
func (a *Asked) Ran() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.ran
}

// Spent returns the cost of those that have ended.
func (a *Asked) Spent() sched.Usage {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spent
}

// Watcher follows the cost of a query.
type Watcher interface {
	// Admitted is told of each task that the query runs as, one after another, and of the tenant that pays.
	Admitted(tenant string, task *sched.Task)
}

type restarted struct{}

// Restart returns the context for a query that compaction has overtaken before.
func Restart(ctx context.Context) context.Context { return context.WithValue(ctx, restarted{}, true) }

// Restarted reports whether ctx came from Restart. Such a query must start all
// its scans together, whatever that costs, or it may be overtaken for ever.
func Restarted(ctx context.Context) bool { return ctx.Value(restarted{}) != nil }

type stuckWatcher struct{}

// WatchStuck returns a context whose queries call stuck about once a second for each scan that only waits for the store.
func WatchStuck(ctx context.Context, stuck func()) context.Context {
	return context.WithValue(ctx, stuckWatcher{}, stuck)
}

// NoteStuck tells the watcher of ctx, if it has one, that a scan only waits for the store.
func NoteStuck(ctx context.Context) {
	if stuck, watched := ctx.Value(stuckWatcher{}).(func()); watched {
		stuck()
	}
}

// Cursor names a set of commits. It means the same on every node, and is safe in a URL.
type Cursor string

// History is a Scanner that can also read by commit, as a live tail does.
type History interface {
	// Now returns the cursor of the Scanner's snapshot.
	Now() Cursor
	// Advance makes the later scans read only the rows that some commits have added to those of a cursor.
	// It takes up to most of the snapshot's commits that the cursor lacks, or as many epochs if they are flushed.
	Advance(from Cursor, most int) (Step, error)
	// Repeat is Advance by the same commits as an earlier step.
	Repeat(Step) error
	// DeletionsVersion returns that of the snapshot, or zero until one of the signal is lifted, since no deleted row can be back before.
	DeletionsVersion() uint64
}

// Step is the commits between two cursors.
type Step struct {
	From, To Cursor
	// Size counts its commits or its epochs. A step of one cannot be divided.
	Size int
	// Last means that To has all of the snapshot.
	Last bool
}

// ErrLinesBack means that a retry has brought back deleted lines since a cursor, and a merge has left no way to tell which.
var ErrLinesBack = refusal.Invalid.Errorf("deleted lines were sent again, and the tail cannot go on without a gap: query for them, and start a new one")

// ErrGap means that rows without an Origin have been flushed since a cursor, so they cannot be told from those before it.
// Or else an older checkpoint has been put back since, and the epochs have been counted twice.
var ErrGap = refusal.Invalid.Errorf("after an upgrade or damage the tail cannot go on without a gap: query for its lines, older ones too, and start a new one")
