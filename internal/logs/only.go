package logs

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// admitted is those of some rows whose streams a filter admits.
type admitted struct {
	logql.Source
	only *signal.Filter
}

// require leaves to storage what its indexes can judge, and reports whether that is all.
// It changes the selection, since consumers narrow the window of that very one.
func (a admitted) require(sel *logql.Selection) (enough bool) {
	required, enough := a.only.Required()
	for _, m := range required {
		if !slices.Contains(sel.Matchers, m) {
			sel.Matchers = append(slices.Clip(sel.Matchers), m)
		}
	}
	return enough
}

func (a admitted) Scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	if a.require(sel) {
		return a.Source.Scan(ctx, sel, newConsumer)
	}
	sel.SomeLabels = false
	return a.Source.Scan(ctx, sel, func() logql.Consumer {
		consume := newConsumer()
		return func(ctx context.Context, b *logql.Batch) error {
			if ok, err := a.only.Admits(ctx, b.Stream.Get); !ok {
				return err
			}
			return consume(ctx, b)
		}
	})
}

func (a admitted) Streams(ctx context.Context, sel *logql.Selection, found func(labels.Labels) error) error {
	a.require(sel)
	sel.SomeLabels = false
	return a.Source.Streams(ctx, sel, func(stream labels.Labels) error {
		// This runs under a lock, so it must not give way to other work.
		if ok, err := a.only.Admits(context.Background(), stream.Get); !ok {
			return err
		}
		return found(stream)
	})
}
