package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Client reads one tenant's metrics at one snapshot, or those of several if its Scanner is a signal.Federation.
type Client struct {
	Scanner signal.Scanner
	Hasher  *keys.Hasher
	Tenant  string
	// Only is signal.Query's.
	Only map[string]signal.Narrowing
	// Held, which may be nil, has this node's earlier graphs, so that pieces send only their last steps.
	Held *direct.Held
}

// Evaluate answers a query. The snapshot must cover the statement's Keys.
func (c Client) Evaluate(ctx context.Context, s *Statement) (Result, error) {
	if f, ok := c.federation(); ok {
		return evaluate(ctx, s.query, f, &s.failed)
	}
	all := s.Keys(c.Hasher, c.Tenant)
	if len(s.selectors) == 0 || len(c.Scanner.Pieces(all)) != 1 {
		return evaluate(ctx, s.query, c, &s.failed)
	}
	w := wire.Writer{B: []byte{evaluateRequest}}
	s.query.write(&w)
	replies, err := c.Scanner.Scan(ctx, all, w.B)
	if err != nil {
		return Result{}, err
	}
	r := wire.NewReader(replies[0])
	if err := readOutcome(r); err != nil {
		return Result{}, err
	}
	return readResult(r, c.charge)
}

func (Client) remote() bool { return true }

func (c Client) charge(bytes int64) error { return c.Scanner.Charge(bytes) }

func (c Client) selectSeries(ctx context.Context, s series.Selector) (found []*selected, err error) {
	if f, ok := c.federation(); ok {
		return f.selectSeries(ctx, s)
	}
	w := wire.Writer{B: []byte{selectRequest}}
	writeSelector(s, &w)
	replies, err := c.Scanner.Scan(ctx, s.Keys(c.Hasher, c.Tenant), w.B)
	for i := 0; i < len(replies) && err == nil; i++ {
		r := wire.NewReader(replies[i])
		if err = cmp.Or(sched.Yield(ctx), readOutcome(r)); err == nil {
			found, err = readSeries(found, r.B)
		}
	}
	if errors.Is(err, errIrregular) {
		return c.asOnePiece().selectSeries(ctx, s)
	}
	return found, err
}

func (Client) takes(context.Context, *aggregation) bool { return true }

func (c Client) aggregate(ctx context.Context, a *aggregation) (*partial, error) {
	alone := a.query
	alone.Text = a.alone.text // and what the whole query shows stays shown
	w := wire.Writer{B: []byte{aggregateRequest}}
	alone.write(&w)
	w.Count(0)
	replies, err := c.Scanner.Scan(ctx, a.between(0, 0).Keys(c.Hasher, c.Tenant), w.B)
	whole := newPartial(a)
	for i := 0; i < len(replies) && err == nil; i++ {
		r := wire.NewReader(replies[i])
		err = cmp.Or(sched.Yield(ctx), readOutcome(r))
		if err == nil {
			err = whole.join(r)
		}
	}
	a.alone.relocate(whole.notes.Warnings)
	a.alone.relocate(whole.notes.Infos)
	return whole, err
}

// selectAny returns, in order, the series that any of some selectors chooses.
func (c Client) selectAny(ctx context.Context, selectors []series.Selector) ([]*selected, error) {
	found, err := round.Map(ctx, selectors, c.selectSeries)
	if err != nil {
		return nil, err
	}
	return inOrder(slices.Concat(found...)), nil
}

func inOrder(all []*selected) []*selected {
	slices.SortFunc(all, func(a, b *selected) int { return labels.Compare(a.labels, b.labels) })
	return slices.CompactFunc(all, func(a, b *selected) bool { return labels.Equal(a.labels, b.labels) })
}

// AsksAsSent reports whether a selector has series.AsSent.
func AsksAsSent(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(one *labels.Matcher) bool { return one.Name == series.AsSent.Name })
}

func (m Match) sampleSelectors() []series.Selector {
	selectors := m.selectors(series.Samples, 0)
	for i, s := range selectors {
		if AsksAsSent(s.Matchers) {
			selectors[i].Shown |= sources.AsSent
		}
	}
	return selectors
}

// Samples returns the samples and staleness markers of the series that any selector of m chooses.
// For a function that reads counters, deltas are added up to totals.
func (c Client) Samples(ctx context.Context, m Match) (_ promql.Matrix, err error) {
	var all []*selected
	if m.Page != nil {
		all, err = c.selectPage(ctx, m.sampleSelectors()[0], *m.Page)
	} else {
		all, err = c.selectAny(ctx, m.sampleSelectors())
	}
	if err != nil {
		return nil, err
	}
	matrix, err := matrixOf(all, signal.Tab{Charge: c.charge})
	memory := signal.Tab{Charge: c.charge}
	for i := 0; i < len(matrix) && err == nil; i++ {
		switch {
		case len(all[i].deltas) == 0:
		case direct.ReadsCounter(m.Function):
			matrix[i], err = asTotals(ctx, matrix[i], all[i].deltas, m.MinTime, &memory)
		case m.NoteDeltas != nil:
			m.NoteDeltas(all[i].labels.Get(model.MetricNameLabel))
		}
	}
	return matrix, err
}

// Exemplars returns the exemplars of the series that any selector of m chooses.
func (c Client) Exemplars(ctx context.Context, m Match) ([]exemplar.QueryResult, error) {
	all, err := c.selectAny(ctx, m.selectors(series.Exemplars, 0))
	if err != nil {
		return nil, err
	}
	results := make([]exemplar.QueryResult, len(all))
	var codec series.Codec
	for i, s := range all {
		points, err := s.decode(&codec)
		results[i] = exemplar.QueryResult{SeriesLabels: s.labels, Exemplars: make([]exemplar.Exemplar, len(points.Blobs))}
		for j, b := range points.Blobs {
			var problem error
			results[i].Exemplars[j], problem = b.Exemplar()
			err = cmp.Or(err, problem)
		}
		if err != nil {
			return nil, malformed(err)
		}
	}
	return results, nil
}
