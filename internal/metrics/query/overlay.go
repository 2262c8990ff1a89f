package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Overlay is a Client that has some of a query's selectors answered from elsewhere.
type Overlay struct {
	Client
	// Over answers for the metrics that Covers names for a selector, with its samples up to the time that Covers gives.
	Over   signal.Scanner
	Covers func([]*labels.Matcher) (until int64, names []string)
}

// Evaluate answers a query. The Client's snapshot must cover the statement's Keys.
func (o Overlay) Evaluate(ctx context.Context, s *Statement) (Result, error) {
	return evaluate(ctx, s.query, o, &s.irregular)
}

func (o Overlay) selectSeries(ctx context.Context, s series.Selector) ([]*selected, error) {
	until, names := o.Covers(s.Matchers)
	if len(names) == 0 {
		return o.Client.selectSeries(ctx, s)
	}
	over, covered := o.Client, s
	over.Scanner = o.Over
	covered.MaxTime = min(s.MaxTime, until)
	found, err := over.selectSeries(ctx, covered)
	if err != nil || slices.ContainsFunc(s.Matchers, spellsName) {
		return found, err
	}
	s.Matchers = slices.Clone(s.Matchers)
	for _, name := range names {
		s.Matchers = append(s.Matchers, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, name))
	}
	others, err := o.Client.selectSeries(ctx, s)
	return append(found, others...), err
}

func spellsName(m *labels.Matcher) bool {
	return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual
}

func (o Overlay) takes(a *aggregation) bool {
	_, names := o.Covers(a.selector.LabelMatchers)
	return len(names) == 0
}
