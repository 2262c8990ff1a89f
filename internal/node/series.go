package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// storedSeries is quota.Ledger.Stored.
func (n *Node) storedSeries(ctx context.Context, tenant string, since time.Time) ([]uint64, error) {
	return n.listSeries(ctx, tenant, since, func(labels.Labels) bool { return false })
}

// doubtfulSeries is quota.Ledger.Doubtful: those that rules may have recorded, and those with a label that the listing may have added.
func (n *Node) doubtfulSeries(ctx context.Context, tenant string, since time.Time) ([]uint64, error) {
	shelf, err := n.ruler.Library.Shelf(ctx, strings.TrimSuffix(tenant, replicasSuffix))
	if err != nil {
		return nil, err
	}
	recorded := shelf.Recorded()
	return n.listSeries(ctx, tenant, since, func(set labels.Labels) bool {
		added := slices.ContainsFunc(series.OTLPPlaces[:], func(place int) bool { return set.Has(series.HiddenLabels[place]) })
		return !added && !recorded[set.Get(model.MetricNameLabel)]
	})
}

// listSeries leaves out those that omit is true of. If one listing cannot hold them all, it lists each metric alone, so that a flood hides no other.
func (n *Node) listSeries(ctx context.Context, tenant string, since time.Time, omit func(labels.Labels) bool) (ids []uint64, err error) {
	m := query.Match{MinTime: since.UnixMilli(), MaxTime: time.Now().Add(time.Minute).UnixMilli()}
	identities := chunk.Identities
	var showing []*labels.Matcher
	tenant, ofReplicas := strings.CutSuffix(tenant, replicasSuffix)
	if ofReplicas {
		identities = func(chunks []signal.Chunk) ([]uint64, error) {
			ids, _, err := chunk.ReplicaWholes(chunks, nil)
			return ids, err
		}
		showing = series.Showing(series.Replica, series.OperatorReplica)
		m.Selectors = append(m.Selectors, showing)
	}
	q := signal.Query{Tenant: tenant, Payer: tenant + "/limits", Kind: signal.Metrics, Keys: keys.All, Consistency: signal.Strong}
	read := func(run func(context.Context, query.Client) error) error {
		_, err := n.read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
			return run(ctx, query.Client{Scanner: s, Hasher: n.hasher, Tenant: tenant})
		})
		return err
	}
	list := func(ctx context.Context, c query.Client) error {
		sets, err := c.Series(ctx, m)
		if err == nil {
			ids, err = n.appendIdentities(ids, tenant, slices.DeleteFunc(sets, omit), identities)
		}
		return err
	}
	if err := read(list); refusal.Of(err) != refusal.OverLimit {
		return ids, err
	}
	q.Consistency = signal.Latest
	var names []string
	err = read(func(ctx context.Context, c query.Client) (err error) {
		names, err = c.LabelValues(ctx, m, model.MetricNameLabel)
		return err
	})
	for _, name := range names {
		m.Selectors = [][]*labels.Matcher{append(slices.Clip(showing), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))}
		err = cmp.Or(err, read(list))
	}
	return ids, err
}

// appendIdentities appends the identities of a write of some series.
func (n *Node) appendIdentities(ids []uint64, tenant string, sets []labels.Labels, identities func([]signal.Chunk) ([]uint64, error)) ([]uint64, error) {
	for some := range slices.Chunk(sets, 1000) {
		b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: n.hasher})
		for _, set := range some {
			b.Series(set)
			b.Float(time.Now().UnixMilli(), 0)
			for _, place := range slices.Backward(series.OTLPPlaces[:]) { // a listing adds these where senders collide
				if name := series.HiddenLabels[place]; set.Has(name) {
					set = labels.NewBuilder(set).Del(name).Labels()
					b.Series(set)
					b.Float(time.Now().UnixMilli(), 0)
				}
			}
		}
		w, err := b.Finish()
		if err != nil {
			return ids, err
		}
		more, err := identities(w.Chunks)
		if err != nil {
			return ids, err
		}
		ids = append(ids, more...)
	}
	return ids, nil
}
