package metrics

import (
	"context"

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
		if alternatives := only.Alternatives(); selector.LabelsOnly && alternatives != nil { // a listing may meet a series twice
			for _, matchers := range alternatives {
				if err := all(ctx, selector.Requiring(matchers), work); err != nil {
					return err
				}
			}
			return nil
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
					if ok, err := only.Admits(matching, one.Get); !ok {
						return err
					}
					return visit(one)
				})
			})
		})
	}
}
