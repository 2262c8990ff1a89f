package scan

import (
	"context"

	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// Cover reports the spans that a deletion would take: those of each trace, or of the whole tenant.
func (s *Scan) Cover(ctx context.Context, d signal.Deletion, found func(signal.Covered) error) error {
	everySpan, err := traceql.Parse("{}", regex.OfTask(ctx))
	if err != nil {
		return err
	}
	if d.Kind == signal.WholeTenant {
		visit := func(start uint64, _ []traceql.Value) error {
			millis := int64(start / span.NanosPerMilli)
			return found(signal.Covered{Name: "all traces", Rows: 1, MinTime: millis, MaxTime: millis})
		}
		return s.eachSpan(ctx, everySpan, span.AllTime, func(*traceql.Evaluator) resultVisitor { return visit })
	}
	ids := span.IDSet{}
	if err := ids.Add(d.Selectors); err != nil || len(ids) == 0 {
		return err
	}
	q := surveying{Scan: s, window: span.AllTime} // which holds little of a trace, however long that is
	for id := range ids {
		q.hits = append(q.hits, protocol.Hit{ID: id})
	}
	return q.eachSection(ctx, func(spans []surveyed) error {
		first, last := spans[0], spans[len(spans)-1]
		minTime, maxTime := span.Window{Start: first.Start, End: last.Start}.Millis()
		return found(signal.Covered{Name: q.hits[first.trace].ID.String(), Rows: int64(len(spans)), MinTime: minTime, MaxTime: maxTime})
	})
}
