package jaeger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pail/internal/api"
	"pail/internal/signal"
	"pail/internal/traces/query"
)

func (c *call) summariesV3() error {
	form, err := c.searchFormV3()
	if err != nil {
		return err
	}
	filter, limit, err := parseSearch(form, c.window)
	if err != nil {
		return err
	}
	found, err := read(c, func(ctx context.Context, sc signal.Scanner) ([]query.Match, error) {
		return query.SearchSummaries(ctx, sc, filter, limit)
	})
	if err != nil {
		return err
	}
	return replyWithMember(c, "summaries", found, writeSummary)
}

func writeSummary(w *api.JSONWriter, m query.Match) {
	w.Raw(fmt.Sprintf(`{"traceId":"%s","rootServiceName":`, m.ID))
	w.String(m.RootService)
	w.Raw(`,"rootOperationName":`)
	w.String(m.RootName)
	w.Raw(`,"services":`)
	var spans, errors int
	api.WriteList(w, slices.Values(slices.Sorted(maps.Keys(m.Services))), func(name string) {
		tally := m.Services[name]
		spans += tally.Spans
		errors += tally.Errors
		w.Raw(`{"name":`)
		w.String(name)
		w.Raw(fmt.Sprintf(`,"spanCount":%d,"errorSpanCount":%d}`, tally.Spans, tally.Errors))
	})
	w.Raw(fmt.Sprintf(`,"minStartTimeUnixNano":"%d","maxEndTimeUnixNano":"%d"`, m.Start, m.Start+uint64(m.Duration)))
	w.Raw(fmt.Sprintf(`,"spanCount":%d,"errorSpanCount":%d,"orphanSpanCount":%d}`, spans, errors, m.Orphans))
}
