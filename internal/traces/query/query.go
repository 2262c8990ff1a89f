// Package query finds, searches and measures traces, at the node that was asked.
//
// Each function sends a request to the shards through a signal.Scanner, and joins their replies. All of a tenant's
// trace is in one shard, so the shards evaluate TraceQL themselves. Only a query that spans tenants joins the parts of traces here.
//
// An answer that is too large for one query is read in pages. The caller first asks for an Outline, which names the spans,
// and then has Fetch bring some at a time. If even that is too large, a Survey divides it into sections.
// The pages together hold exactly the spans of the first query's snapshot, or else one of them fails.
package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/chunk"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
)

// Operation is the name and kind of some spans. The kind is "server", "client" and so on, or empty.
type Operation struct{ Name, Kind string }

// asking is a protocol.Request at the node that asks.
type asking protocol.Request

// ask has each piece of r answer, and calls read with each reply.
func (q asking) ask(ctx context.Context, sc signal.Scanner, r keys.Range, read func(*wire.Reader)) error {
	if max(q.Limit, len(q.IDs)) > protocol.MaxTraces {
		return refusal.OverLimit.Errorf("the query passes the limit of %d traces: ask for fewer", protocol.MaxTraces)
	}
	replies, err := sc.Scan(ctx, r, protocol.Request(q).Encode())
	if err != nil {
		return err
	}
	for _, reply := range replies {
		r := wire.NewReader(reply)
		if read(r); r.Done() != nil {
			return fmt.Errorf("read the reply to a scan of traces: %w", r.Err())
		}
	}
	return nil
}

// traces is ask for a request whose replies have traces.
func (q asking) traces(ctx context.Context, sc signal.Scanner, r keys.Range) (all []protocol.Found, err error) {
	err = q.ask(ctx, sc, r, func(r *wire.Reader) { all = append(all, wire.ReadList(r, protocol.ReadFound)...) })
	return all, err
}

// decodeFound also charges for the reply that will be made of the traces.
func decodeFound(ctx context.Context, sc signal.Scanner, all []protocol.Found) ([]span.Trace, error) {
	decoded, size := make([]span.Trace, len(all)), 0
	for i, f := range all {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		t, c := &decoded[i], new(chunk.Reader)
		t.ID = f.ID
		if err := c.EachSpan(f.Data, func(s *span.Span) { t.Spans = append(t.Spans, *s) }); err != nil {
			return nil, err
		}
		expanded := len(c.Body)
		for j := range t.Spans {
			attributes, _ := span.SizeOfPairs(t.Spans[j].Attributes)
			expanded += attributes - len(t.Spans[j].Attributes)
		}
		size += expanded + span.Overhead*len(t.Spans)
		if size > chunk.MaxAnswerBytes {
			return nil, protocol.ErrAnswerTooLarge
		}
		// Whoever scanned has paid for three more copies of the chunk, which are these same copies.
		memory := 3*max(expanded-len(f.Data), 0) + 2*span.Overhead*len(t.Spans)
		if err := sc.Charge(int64(memory)); err != nil {
			return nil, err
		}
	}
	return joinParts(decoded, joinTrace), nil
}

// Find returns the traces with these ids, in order of id, leaving out those
// that have no spans. Their keys must lie in r. A window narrower than AllTime
// makes it cheaper, and leaves out the spans that start outside it.
func Find(ctx context.Context, sc signal.Scanner, r keys.Range, ids []span.ID, w span.Window) ([]span.Trace, error) {
	all, err := asking{Verb: protocol.FindVerb, IDs: ids, Filter: span.Filter{Window: w}}.traces(ctx, sc, r)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, byID)
	return decodeFound(ctx, sc, all)
}

func byID(a, b protocol.Found) int { return bytes.Compare(a.ID[:], b.ID[:]) }

// Search returns up to limit whole traces that have a span matching f: those
// whose newest such span is newest, in that order, with ties in order of id.
//
// Left to itself each piece would read blocks until it had limit traces of its
// own, nearly all to be thrown away. So Search first asks how far back the pieces
// together need to go. A wrong estimate costs another scan, never a trace.
func Search(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) ([]span.Trace, error) {
	if isFederation(sc) {
		return searchThenFind(ctx, sc, f, limit, Find, func(t span.Trace) span.ID { return t.ID })
	}
	best, err := search(ctx, sc, protocol.SearchVerb, f, limit)
	if err != nil {
		return nil, err
	}
	return decodeFound(ctx, sc, best)
}

// aheadBytes is what a piece may fetch of whole row groups before it knows that they have hits: about six of the fleet's.
// More saves a round trip of a search for a rare span, and is fetched in vain for a common one. See journal/searches-of-traces.md.
const aheadBytes = 8 << 20

func search(ctx context.Context, sc signal.Scanner, v protocol.Verb, f span.Filter, limit int) (best []protocol.Found, err error) {
	if limit <= 0 {
		return nil, nil
	}
	starts, ahead := []uint64{f.Start}, 0
	if len(sc.Pieces(keys.All)) > 1 && !signal.Restarted(ctx) {
		if starts, err = estimateStarts(ctx, sc, f, limit); err != nil {
			return nil, err
		}
		if f.IsIndexed() {
			ahead = aheadBytes
		}
	}
	for _, start := range starts {
		f.Start = start
		best, err = asking{Verb: v, Filter: f, Limit: limit, Bytes: ahead}.traces(ctx, sc, keys.All)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(best, func(a, b protocol.Found) int { return protocol.CompareHits(a.Hit, b.Hit) })
		if isFederation(sc) {
			best = firstOfEach(best)
		}
		if len(best) >= limit {
			break
		}
	}
	return best[:min(len(best), limit)], nil
}

// estimateStarts returns ever earlier starts for a search's window. The first
// is likely to leave limit traces in it, and the last is the window's own.
func estimateStarts(ctx context.Context, sc signal.Scanner, f span.Filter, limit int) (starts []uint64, err error) {
	var times []uint64
	err = asking{Verb: protocol.EstimateVerb, Filter: f, Limit: limit}.ask(ctx, sc, keys.All, func(r *wire.Reader) {
		times = append(times, wire.ReadList(r, (*wire.Reader).Fixed)...)
	})
	slices.Sort(times)
	for _, rank := range []int{limit + limit/8, 3 * limit} {
		if rank <= len(times) {
			starts = append(starts, max(times[len(times)-rank], f.Start))
		}
	}
	return slices.Compact(append(starts, f.Start)), err
}

// Services returns, sorted, every service that has a span in the window.
func Services(ctx context.Context, sc signal.Scanner, w span.Window) ([]string, error) {
	names, err := askNames(ctx, sc, asking{Verb: protocol.ServicesVerb, Filter: span.Filter{Window: w}})
	services := make([]string, len(names))
	for i, name := range names {
		services[i] = name.Name
	}
	return services, err
}

// Operations is like Services, for the operations of one service.
func Operations(ctx context.Context, sc signal.Scanner, service string, w span.Window) ([]Operation, error) {
	return askNames(ctx, sc, asking{Verb: protocol.OperationsVerb, Filter: span.Filter{Window: w, Service: service}})
}

func askNames(ctx context.Context, sc signal.Scanner, q asking) ([]Operation, error) {
	names := map[Operation]bool{}
	err := q.ask(ctx, sc, keys.All, func(r *wire.Reader) {
		for range r.Count() {
			names[Operation{r.Text(), r.Text()}] = true
		}
	})
	if err == nil && len(names) > protocol.MaxNames {
		err = protocol.ErrTooManyNames
	}
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Keys(names), func(a, b Operation) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind))
	}), nil
}

// These parts of the shards' replies are also parts of answers.
type (
	// Match is a trace that a TraceQL search has found.
	Match = protocol.Match
	// OutlinedSpan is a span without its content.
	OutlinedSpan = protocol.OutlinedSpan
)
