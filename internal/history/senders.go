package history

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// Another Pail joins the servers of a pair, and labels OTLP senders only in the windows in which they collide.
// The import asks for what each has sent, so that the target decides as the source does.

// showing returns matchers that every series passes, and that make Pail show some hidden labels.
func showing(places ...int) (matchers []*labels.Matcher) {
	for _, place := range places {
		matchers = append(matchers, matching(series.HiddenLabels[place], ".*"))
	}
	return matchers
}

// held is a series of a reply that was not streamed.
type held struct {
	labels labels.Labels
	add    func(*sender) error
}

// eachAsSent is like each, but a colliding sender's series has series.SentLabels besides its hidden ones.
func (w window) eachAsSent(ctx context.Context, matchers []*labels.Matcher, f found) error {
	matchers = slices.Concat(matchers, showing(series.Replica, series.OperatorReplica))
	labelled := map[string][]held{}
	var order []string
	collide := false
	err := w.eachEither(ctx, matchers, f, func(set labels.Labels, add func(*sender) error) error {
		stored := asStored(set)
		if stored.Len() == set.Len() {
			return f(set, add)
		}
		key := stored.String()
		if labelled[key] = append(labelled[key], held{set, add}); len(labelled[key]) == 1 {
			order = append(order, key)
		} else {
			collide = true
		}
		return nil
	})
	if err == nil && collide {
		err = w.replaceBySenders(ctx, matchers, labelled)
	}
	for _, key := range order {
		for _, one := range labelled[key] {
			if err == nil {
				err = f(one.labels, one.add)
			}
		}
	}
	return err
}

// replaceBySenders asks again for the series that differ only in the labels of OTLP senders.
func (w window) replaceBySenders(ctx context.Context, matchers []*labels.Matcher, labelled map[string][]held) error {
	replaced := map[string]bool{}
	return w.each(ctx, slices.Concat(matchers, showing(series.OTLPPlaces[:]...)), func(set labels.Labels, add func(*sender) error) error {
		key := asStored(set).String()
		if !replaced[key] && len(labelled[key]) > 1 {
			replaced[key], labelled[key] = true, nil
		}
		if !replaced[key] {
			return nil
		}
		b := labels.NewBuilder(set)
		if set.Has(series.HiddenLabels[series.Sender]) {
			for _, place := range series.OTLPPlaces {
				b.Set(series.SentLabels[place], set.Get(series.HiddenLabels[place]))
			}
		}
		labelled[key] = append(labelled[key], held{b.Labels(), add})
		return nil
	})
}

// asSent takes the hidden labels off a series that says who sent it.
func asSent(set labels.Labels) labels.Labels {
	if set.Has(series.SentLabels[series.Sender]) {
		return asStored(set)
	}
	return set
}
