package history

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// Another Pail joins the servers of a pair, and labels OTLP senders only in the windows in which they collide.
// The import asks for what each has sent, so that the target decides as the source does.

// held is a series of a reply that was not streamed.
type held struct {
	labels labels.Labels
	add    func(*sender) error
}

// heldReply groups those series that differ only in the labels of OTLP senders.
type heldReply struct {
	order  []string
	groups map[string][]held
}

func (r *heldReply) hold(set labels.Labels, add func(*sender) error) error {
	key := asStored(set).String()
	if r.groups[key] == nil {
		r.order = append(r.order, key)
	}
	r.groups[key] = append(r.groups[key], held{set, add})
	return nil
}

func (h held) instance() [2]string {
	return [2]string{h.labels.Get(model.JobLabel), h.labels.Get(model.InstanceLabel)}
}

// eachAsSent is like each, but a colliding sender's series has series.SentLabels besides its hidden ones.
func (w window) eachAsSent(ctx context.Context, matchers []*labels.Matcher, f found) error {
	matchers = slices.Concat(matchers, series.Showing(series.Replica, series.OperatorReplica))
	plain, bySender := heldReply{groups: map[string][]held{}}, heldReply{groups: map[string][]held{}}
	if err := w.eachEither(ctx, matchers, f, plain.hold); err != nil {
		return err
	}
	collides := map[[2]string]bool{}
	for _, group := range plain.groups {
		if len(group) > 1 {
			collides[group[0].instance()] = true
		}
	}
	recorded := map[string]bool{}
	if len(collides) > 0 {
		if err := w.each(ctx, slices.Concat(matchers, series.Showing(series.OTLPPlaces[:]...)), bySender.hold); err != nil {
			return err
		}
		if err := w.findRecorded(ctx, matchers, bySender.groups, recorded); err != nil {
			return err
		}
	}
	for _, key := range plain.order {
		group, senders := plain.groups[key], bySender.groups[key]
		// A series with one sender needs it too, to find its partner in a ratio.
		lone := len(senders) == 1 && collides[group[0].instance()] && group[0].labels.String() == key
		if lone || len(group) > 1 && len(senders) > 0 {
			group = senders
			for i, one := range group {
				if !recorded[one.labels.String()] {
					group[i].labels = withSent(one.labels)
				}
			}
		}
		for _, one := range group {
			if err := f(one.labels, one.add); err != nil {
				return err
			}
		}
	}
	return nil
}

// findRecorded notes the series in which a sender's id is stored as an ordinary label, as a rule records it.
func (w window) findRecorded(ctx context.Context, matchers []*labels.Matcher, groups map[string][]held, recorded map[string]bool) error {
	id := series.HiddenLabels[series.Sender]
	for _, group := range groups {
		if slices.ContainsFunc(group, func(h held) bool { return h.labels.Has(id) }) { // so the source is a Pail
			return w.each(ctx, append(slices.Clip(matchers), series.NotFromOTLP), func(set labels.Labels, _ func(*sender) error) error {
				if set.Has(id) {
					recorded[set.String()] = true
				}
				return nil
			})
		}
	}
	return nil
}

func withSent(set labels.Labels) labels.Labels {
	if !set.Has(series.HiddenLabels[series.Sender]) {
		return set
	}
	b := labels.NewBuilder(set)
	for _, place := range series.OTLPPlaces {
		b.Set(series.SentLabels[place], set.Get(series.HiddenLabels[place]))
	}
	return b.Labels()
}

// asSent takes the hidden labels off a series that says who sent it.
func asSent(set labels.Labels) labels.Labels {
	if set.Has(series.SentLabels[series.Sender]) {
		return asStored(set)
	}
	return set
}
