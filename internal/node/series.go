package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/access/quota"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// storedSeries is quota.Ledger.Stored.
func (n *Node) storedSeries(ctx context.Context, tenant string, since time.Time) ([]uint64, error) {
	return n.listSeries(ctx, tenant, since, func(sets []labels.Labels) []labels.Labels { return sets })
}

// writtenSeries is quota.Ledger.Written. It leaves out those that rules may have recorded.
func (n *Node) writtenSeries(ctx context.Context, tenant string, since time.Time) ([]uint64, error) {
	shelf, err := n.ruler.Library.Shelf(ctx, strings.TrimSuffix(tenant, quota.ReplicasSuffix))
	if err != nil {
		return nil, err
	}
	recorded := shelf.Recorded()
	return n.listSeries(ctx, tenant, since, func(sets []labels.Labels) []labels.Labels {
		return slices.DeleteFunc(sets, func(set labels.Labels) bool { return recorded[set.Get(model.MetricNameLabel)] })
	})
}

// listSeries returns the identities of what edit makes of the series, as they were sent. If one listing cannot hold them all, it lists
// each metric alone, so that a flood hides no other. Then it lists those that were still too large, in parts.
func (n *Node) listSeries(ctx context.Context, tenant string, since time.Time, edit func([]labels.Labels) []labels.Labels) (ids []uint64, err error) {
	since = since.Add(-n.aheadOfBucket(ctx))
	m := query.Match{MinTime: since.UnixMilli(), MaxTime: time.Now().Add(time.Minute).UnixMilli()}
	identities := chunk.Identities
	var showing []*labels.Matcher
	tenant, ofReplicas := strings.CutSuffix(tenant, quota.ReplicasSuffix)
	if ofReplicas {
		identities = func(chunks []signal.Chunk) ([]uint64, error) {
			ids, _, err := chunk.ReplicaWholes(chunks, nil)
			return ids, err
		}
		showing = series.Showing(series.Replica, series.OperatorReplica)
		m.Selectors = append(m.Selectors, showing)
	}
	q := signal.Query{Tenant: tenant, Payer: tenant + "/limits", Kind: signal.Metrics, Keys: keys.All, Consistency: signal.Strong}
	read := func(part keys.Range, run func(context.Context, query.Client) error) error {
		_, err := n.read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
			return run(ctx, query.Client{Scanner: clipped{s, part}, Hasher: n.hasher, Tenant: tenant})
		})
		return err
	}
	list := func(part keys.Range) error {
		return read(part, func(ctx context.Context, c query.Client) error {
			sets, err := c.SeriesAsSent(ctx, m)
			if err == nil {
				ids, err = n.appendIdentities(ids, tenant, edit(sets), identities)
			}
			return err
		})
	}
	valuesOf := func(label string) (values []string, err error) {
		err = read(keys.All, func(ctx context.Context, c query.Client) (err error) {
			values, err = c.LabelValues(ctx, m, label)
			return err
		})
		return values, err
	}
	choose := func(name string) {
		m.Selectors = [][]*labels.Matcher{append(slices.Clip(showing), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))}
	}
	if err := list(keys.All); refusal.Of(err) != refusal.OverLimit {
		return ids, err
	}
	q.Consistency = signal.Latest
	names, err := valuesOf(model.MetricNameLabel)
	var large []string
	for _, name := range names {
		choose(name)
		if failed := list(keys.All); refusal.Of(failed) == refusal.OverLimit {
			large = append(large, name)
		} else {
			err = cmp.Or(err, failed)
		}
	}
	for _, name := range large {
		choose(name)
		jobs, failed := valuesOf(model.JobLabel)
		var parts []keys.Range
		for _, job := range append(jobs, "") {
			parts = append(parts, n.hasher.Service(tenant, job))
		}
		slices.SortFunc(parts, func(a, b keys.Range) int { return cmp.Compare(a.Lo, b.Lo) })
		err = cmp.Or(err, failed, listInHalves(parts, list))
	}
	return ids, err
}

// listInHalves lists each half of some ordered ranges, or of a single one, and goes on halving those that are too large.
func listInHalves(parts []keys.Range, list func(keys.Range) error) (err error) {
	if whole := parts[0]; len(parts) == 1 {
		middle := whole.Lo + (whole.Hi-whole.Lo)/2
		parts = []keys.Range{{Lo: whole.Lo, Hi: middle}, {Lo: middle + 1, Hi: whole.Hi}}
	}
	for _, half := range [][]keys.Range{parts[:len(parts)/2], parts[len(parts)/2:]} {
		hull := half[0].Hull(half[len(half)-1])
		failed := list(hull)
		if refusal.Of(failed) == refusal.OverLimit && hull.Lo < hull.Hi {
			failed = listInHalves(half, list)
		}
		err = cmp.Or(err, failed)
	}
	return err
}

// clipped scans only a part of the keys, which all its scans must overlap.
type clipped struct {
	signal.Scanner
	part keys.Range
}

func (c clipped) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	return c.Scanner.Scan(ctx, r.Clip(c.part), request)
}

// aheadOfBucket returns how far this node's clock is ahead of the bucket's, if that is over a minute.
// The checkpoint that the node has found at its start may just be old, so it then waits for the next.
func (n *Node) aheadOfBucket(ctx context.Context) time.Duration {
	const leastAhead, nextWithin = time.Minute, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, nextWithin)
	defer cancel()
	for {
		changed := n.catalog.Changed()
		switch cp := n.catalog.Current(); {
		case cp.AgeWhenRead() < leastAhead:
			return 0
		case !cp.Stored.Equal(n.firstStored):
			return cp.AgeWhenRead()
		case !round.Wait(ctx, changed, nextWithin):
			return 0
		}
	}
}

// appendIdentities appends the identities of a write of some series.
func (n *Node) appendIdentities(ids []uint64, tenant string, sets []labels.Labels, identities func([]signal.Chunk) ([]uint64, error)) ([]uint64, error) {
	for some := range slices.Chunk(sets, 1000) {
		b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: n.hasher})
		for _, set := range some {
			b.Series(set)
			b.Float(time.Now().UnixMilli(), 0)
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
