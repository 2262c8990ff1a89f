package logql

import (
	"context"
	"sync/atomic"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Reader answers one tenant's queries at one snapshot, or those across several if its Scanner is a signal.Federation.
// Times are in Unix nanoseconds.
type Reader struct {
	Scanner signal.Scanner
	Hasher  *keys.Hasher
	Tenant  string
}

// Parse parses a query, and checks all else that can be checked without rows.
func Parse(query string) (syntax.Expr, error) { return ParseWithin(query, new(regex.Budget)) }

// ParseWithin is Parse, and adds the query's regular expressions to a count.
func ParseWithin(query string, regexps *regex.Budget) (syntax.Expr, error) {
	e, err := syntax.Parse(query, regexps)
	if err != nil {
		return nil, err
	}
	for _, l := range leaves(e) {
		if _, err := pipeline.Compile(l.query.Stages); err != nil {
			return nil, err
		}
	}
	return e, nil
}

// Keys returns a range that covers every key that e's scans will touch.
func Keys(h *keys.Hasher, tenant string, e syntax.Expr) keys.Range {
	hull := keys.One(0) // for an expression that scans nothing
	for i, l := range leaves(e) {
		if r := selectorKeys(h, tenant, l.query); i == 0 {
			hull = r
		} else {
			hull = hull.Hull(r)
		}
	}
	return hull
}

func selectorKeys(h *keys.Hasher, tenant string, q *syntax.LogQuery) keys.Range {
	for _, m := range q.Matchers {
		if m.Name != ServiceLabel {
			continue
		}
		// Dashboards write =~ for a variable that mostly has one value.
		if values := m.Only(); len(values) == 1 && values[0] != "" {
			return h.Service(tenant, values[0])
		}
	}
	return keys.All
}

// ask sends q, about the rows of query, to the shards that may have some.
func (r Reader) ask(ctx context.Context, query *syntax.LogQuery, q request) ([][]byte, error) {
	switch {
	case q.windows.width <= 0:
		return nil, nil
	case q.windows.count > MaxSteps:
		return nil, errTooManySteps
	case !q.windows.valid():
		return nil, errTimeRange
	}
	q.query = query.Text
	if q.keys != nil {
		return r.Scanner.Scan(ctx, *q.keys, q.encode())
	}
	if f, ok := r.Scanner.(signal.Federation); ok {
		return r.askEach(ctx, f, query, q)
	}
	return r.Scanner.Scan(ctx, selectorKeys(r.Hasher, r.Tenant, query), q.encode())
}

var (
	errTooManySteps = refusal.OverLimit.Errorf("the query passes the limit of %d steps: use a longer step", MaxSteps-1)
	errTimeRange    = refusal.Invalid.Errorf("the query's times, with its ranges and offsets, must lie between 1970 and 2262")
)

// Search asks for the first Limit entries from Start up to but without End,
// or if Backward for the last.
type Search struct {
	Start, End int64
	Limit      int
	Backward   bool

	groups *groupRange
	keys   *keys.Range
}

// Entries answers a log query, in the order of the search.
func (r Reader) Entries(ctx context.Context, query *syntax.LogQuery, s Search) ([]Entry, error) {
	return r.entries(ctx, askEntries, query, s)
}

func (r Reader) entries(ctx context.Context, asked question, query *syntax.LogQuery, s Search) ([]Entry, error) {
	if s.Limit < 1 {
		return nil, refusal.Invalid.Errorf("limit must be at least 1")
	}
	if s.Limit > MaxEntries {
		return nil, refusal.OverLimit.Errorf("limit passes the limit of %d entries a query", MaxEntries)
	}
	q := request{question: asked, windows: between(s.Start, s.End), limit: s.Limit, backward: s.Backward, groups: s.groups, keys: s.keys}
	replies, err := r.ask(ctx, query, q)
	if err != nil {
		return nil, err
	}
	var all []packedEntry
	for _, reply := range replies {
		in := wire.NewReader(reply)
		all = append(all, wire.ReadList(in, q.readEntry)...)
		if err := in.Done(); err != nil {
			return nil, replyError(err)
		}
	}
	best := q.best(all)
	if err := r.Scanner.Charge(unpackedLabelBytes * countLabels(best)); err != nil {
		return nil, err
	}
	return unpackAll(best)
}

func unpackAll(packed []packedEntry) (entries []Entry, err error) {
	entries = make([]Entry, len(packed))
	for i, e := range packed {
		if entries[i], err = e.unpack(); err != nil {
			return nil, replyError(err)
		}
	}
	return entries, nil
}

// budget counts the memory that a query holds at the front end.
type budget struct {
	scanner signal.Scanner
	used    atomic.Int64
}

func (r Reader) newBudget() *budget { return &budget{scanner: r.Scanner} }

func (b *budget) charge(bytes int64) error {
	if b.used.Add(bytes) > maxQueryBytes {
		return overLimit(maxQueryBytes, "bytes of series")
	}
	return b.scanner.Charge(bytes)
}

func (r Reader) table(ctx context.Context, query *syntax.LogQuery, q request, memory *budget) (*table, error) {
	q.question = askTable
	replies, err := r.ask(ctx, query, q)
	t := newTable(&q, memory.charge)
	t.distinct = len(replies) == 1
	for i := 0; i < len(replies) && err == nil; i++ {
		err = sched.Yield(ctx)
		if err == nil {
			err = t.absorb(ctx, replies[i], q.windows)
		}
	}
	return t, err
}
