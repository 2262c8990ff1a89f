package metrics

import (
	"context"

	"github.com/prometheus/common/model"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// admitted scans those of some series that a filter admits. Metadata has none of their labels, so query.Client.Metadata narrows that.
func admitted(all series.Spread, only *signal.Filter) series.Spread {
	if only == nil {
		return all
	}
	required, enough := only.Required()
	return func(ctx context.Context, selector series.Selector, work series.Work) error {
		if selector.Stream == series.Metadata {
			return all(ctx, selector, work)
		}
		if selector = selector.Requiring(required); enough {
			return all(ctx, selector, work)
		}
		whole := selector.Plain()
		whole.LabelsOnly = selector.LabelsOnly
		return all(ctx, whole, func(ctx context.Context, worker int, batch series.Batch) error {
			matching := ctx
			if whole.LabelsOnly {
				matching = context.Background() // a listing visits under a lock, so it must not give way to other work
			}
			return work(ctx, worker, func(visit series.Visit) error {
				return batch(func(one *series.Series) error {
					if ok, err := only.Admits(matching, func(name string) string { return labelOf(one, name) }); !ok {
						return err
					}
					return visit(one)
				})
			})
		})
	}
}

func labelOf(s *series.Series, label string) string {
	switch label {
	case model.MetricNameLabel:
		return s.Name
	case model.JobLabel:
		return s.Job
	}
	for _, p := range s.Pairs {
		if name, value := p.Split(); string(name) == label {
			return string(value)
		}
	}
	return ""
}
