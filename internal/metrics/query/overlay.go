package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Overlay is a Client that has some of a query's selectors answered from elsewhere.
type Overlay struct {
	Client
	// Over answers the selectors for which Covers reports true, with its samples up to the time that Covers gives.
	Over   signal.Scanner
	Covers func([]*labels.Matcher) (until int64, covered bool)
}

// Evaluate answers a query. The Client's snapshot must cover the statement's Keys.
func (o Overlay) Evaluate(ctx context.Context, s *Statement) (Result, error) {
	return evaluate(ctx, s.query, o, &s.irregular)
}

func (o Overlay) selectSeries(ctx context.Context, s series.Selector) ([]*selected, error) {
	c := o.Client
	if until, covered := o.Covers(s.Matchers); covered {
		c.Scanner = o.Over
		s.MaxTime = min(s.MaxTime, until)
	}
	return c.selectSeries(ctx, s)
}

func (o Overlay) takes(a *aggregation) bool {
	_, covered := o.Covers(a.selector.LabelMatchers)
	return !covered
}
