package metrics

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/block"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Reach implements signal.Signal. The selectors are PromQL's.
func (*metrics) Reach(_ context.Context, h *keys.Hasher, d signal.Deletion) (reach keys.Range, err error) {
	if err := query.CheckText(new(regex.Budget), d.Selectors...); err != nil {
		return reach, err
	}
	for i, text := range d.Selectors {
		matchers, err := query.Parser.ParseMetricSelector(text)
		if err != nil {
			return reach, refusal.Invalid.Errorf(`%q is not a selector of series, such as up{job="api"}: %w`, text, err)
		}
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			return reach, refusal.Invalid.Errorf("the selector %s requires no label, and so could delete any series: add a matcher that an empty value does not pass", text)
		}
		for _, m := range matchers {
			if isOfScope(m) && m.Matches("") {
				return reach, refusal.Invalid.Errorf("the matcher %s would also take every series that has no scope: name the scopes to delete", m)
			}
			if m.Name == "" || series.ShownBy(m.Name) != 0 && !isOfScope(m) {
				return reach, refusal.Invalid.Errorf("a deletion cannot choose by the label %q, since it takes a series from all its senders", m.Name)
			}
		}
		if r := (series.Selector{Matchers: matchers}).Keys(h, d.Tenant); i == 0 {
			reach = r
		} else {
			reach = reach.Hull(r)
		}
	}
	return reach, nil
}

func isOfScope(m *labels.Matcher) bool { return m.Name == series.HiddenLabels[series.Scope] }

// Price implements signal.Pricer.
func (*metrics) Price(d signal.Deletion, pay func(bytes int64) error) error {
	return query.CheckText(&regex.Budget{Pay: pay}, d.Selectors...)
}

func compile(ctx context.Context, deletions ...signal.Deletion) (deleted series.Deleted, err error) {
	for _, d := range deletions {
		selectors, err := query.Parser.ParseMetricSelectors(d.Selectors)
		if err != nil {
			return nil, err
		}
		if d.Kind == signal.WholeTenant {
			selectors = append(selectors, nil)
		}
		for _, matchers := range selectors {
			s := series.Selector{Matchers: slices.DeleteFunc(slices.Clone(matchers), isOfScope)}
			s.MinTime, s.MaxTime = d.Millis()
			f, err := s.Filter(ctx)
			if err == nil && len(s.Matchers) < len(matchers) {
				f.WithScope, err = series.Selector{Matchers: matchers}.Filter(ctx)
			}
			if err != nil {
				return nil, err
			}
			deleted = append(deleted, f)
		}
	}
	return deleted, nil
}

// Purge implements signal.Signal.
func (m *metrics) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	byTenant := map[string]series.Deleted{}
	for _, d := range deletions {
		deleted, err := compile(ctx, d)
		if err != nil {
			return err
		}
		byTenant[d.Tenant] = append(byTenant[d.Tenant], deleted...)
	}
	return block.Purge(ctx, m.hasher, b, byTenant, out)
}

// Cover implements signal.Tail. Samples and exemplars count as rows, and metadata does not.
func (s *shard) Cover(ctx context.Context, v signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	deleted, err := compile(ctx, d)
	for stream := series.Samples; stream < series.Streams && err == nil; stream++ {
		err = s.coverStream(ctx, v, stream, deleted, found)
	}
	return err
}

// coverStream compiles the deletions that stand once, for all the selectors of another, which have one span.
func (s *shard) coverStream(ctx context.Context, v signal.View, stream series.Stream, deleted series.Deleted, found func(signal.Covered) error) error {
	if len(deleted) == 0 || deleted[0].MinTime > deleted[0].MaxTime {
		return nil
	}
	hull := deleted[0].Selector
	hull.Stream = stream
	if len(deleted) > 1 {
		hull.Matchers = nil
	}
	loan := &signal.Loan{From: &v}
	defer loan.Repay()
	standing, err := s.deletedFrom(ctx, v, hull, loan)
	if err != nil {
		return err
	}
	for i, f := range deleted {
		selector := f.Selector
		selector.Stream = stream
		selector.Workers = 1
		uncounted := mask{mask{s.all(v), standing}.spread, deleted[:i]}
		err := uncounted.spread(ctx, selector, func(ctx context.Context, _ int, batch series.Batch) error {
			return batch(func(one *series.Series) error {
				if passes, err := f.PassesScope(ctx, one); !passes {
					return err
				}
				return found(covered(stream, *one))
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func covered(stream series.Stream, s series.Series) signal.Covered {
	if series.HasSource(s.Pairs) {
		s.Pairs = s.Pairs[1:]
	}
	c := signal.Covered{Name: s.Labels(new(labels.ScratchBuilder)).String()}
	c.MinTime, c.MaxTime = s.Span()
	if stream != series.Metadata {
		c.Rows = int64(s.Len())
	}
	return c
}

// all scans a view with its deleted points, and so is only for a mask.
func (s *shard) all(v signal.View) series.Spread {
	return func(ctx context.Context, selector series.Selector, work series.Work) error {
		f, err := selector.Filter(ctx)
		if err != nil {
			return err
		}
		return s.scan(ctx, v, f, work)
	}
}

// stored is the only way from a query to the series of a view. It leaves out the points that are deleted.
func (s *shard) stored(v signal.View) series.Spread {
	all := s.all(v)
	if len(v.Deleted) == 0 {
		return all
	}
	return func(ctx context.Context, selector series.Selector, work series.Work) error {
		f, err := selector.Filter(ctx)
		if err != nil {
			return err
		}
		selector = f.Selector
		loan := &signal.Loan{From: &v}
		defer loan.Repay()
		deleted, err := s.deletedFrom(ctx, v, selector, loan)
		switch {
		case err != nil:
			return err
		case len(deleted) == 0:
			return s.scan(ctx, v, f, work)
		case selector.LabelsOnly:
			return mask{all, deleted}.list(ctx, selector.Plain(), work)
		}
		return mask{all, deleted}.spread(ctx, selector.Plain(), work)
	}
}

// deletedFrom returns the deletions whose points a scan may meet. So one costs next to nothing once its points are gone.
func (s *shard) deletedFrom(ctx context.Context, v signal.View, selector series.Selector, loan *signal.Loan) (met series.Deleted, err error) {
	for _, d := range v.Deleted {
		minTime, maxTime := d.Millis()
		if max(minTime, selector.MinTime) > min(maxTime, selector.MaxTime) || !d.Keys.Overlaps(v.Keys) {
			continue
		}
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		before := len(met)
		deleted, err := compile(ctx, d.Deletion)
		for _, f := range deleted {
			mayMeet := d.InBlocks || !s.warmth.done() || s.extension.running.Load() // those may be loading older blocks
			if !mayMeet && err == nil {
				mayMeet, err = s.inTail(ctx, v, selector.Narrowed(f, minTime, maxTime))
			}
			if mayMeet {
				met = append(met, f)
			}
		}
		if err == nil && len(met) > before {
			err = query.CheckText(&regex.Budget{Pay: loan.Borrow}, d.Selectors...)
		}
		if err != nil {
			return nil, err
		}
	}
	return met, nil
}

var errInTail = errors.New("the tail has a point")

// inTail reports whether the tail or its cache has any point of a selector.
func (s *shard) inTail(ctx context.Context, v signal.View, selector series.Selector) (bool, error) {
	selector.Workers = 1
	selector.LabelsOnly = true // which also finds the points of which only the time is kept
	f, err := selector.Filter(ctx)
	if err != nil {
		return false, err
	}
	pinned, err := s.Pin(ctx, v, f)
	if err != nil {
		return false, err
	}
	defer pinned.Release()
	err = pinned.Spread(ctx, func(_ context.Context, _ int, batch series.Batch) error {
		return batch(func(*series.Series) error { return errInTail })
	})
	if errors.Is(err, errInTail) {
		return true, nil
	}
	return false, err
}

// mask scans all series but for their deleted points. Its selectors are plain.
type mask struct {
	all     series.Spread
	deleted series.Deleted
}

// each lets visit decide what becomes of each series that a deletion matches.
func (m mask) each(ctx context.Context, selector series.Selector, work series.Work, matched func(*series.Series, series.Deleted, series.Visit) error) error {
	return m.all(ctx, selector, func(ctx context.Context, worker int, batch series.Batch) error {
		matching := ctx
		if selector.LabelsOnly {
			matching = context.Background() // a listing visits under a lock, so it must not give way to other work
		}
		return work(ctx, worker, func(visit series.Visit) error {
			return batch(func(one *series.Series) error {
				by, err := m.deleted.Of(matching, selector.Stream, one)
				switch {
				case err != nil:
					return err
				case len(by) == 0:
					return visit(one)
				}
				return matched(one, by, visit)
			})
		})
	})
}

func (m mask) spread(ctx context.Context, selector series.Selector, work series.Work) error {
	return m.each(ctx, selector, work, func(one *series.Series, by series.Deleted, visit series.Visit) error {
		rest := series.Series{Name: one.Name, Job: one.Job, Pairs: one.Pairs, Siblings: one.Siblings, Points: by.Spare(one.Points)}
		if rest.Len() == 0 {
			return nil
		}
		return visit(&rest)
	})
}

// list reads points only of the series that a deletion matches, and only before and after its span.
func (m mask) list(ctx context.Context, selector series.Selector, work series.Work) error {
	var met sync.Map
	selector.LabelsOnly = true
	err := m.each(ctx, selector, work, func(_ *series.Series, by series.Deleted, _ series.Visit) error {
		met.LoadOrStore(by[0], nil)
		return nil
	})
	for _, f := range m.deleted {
		if _, ok := met.Load(f); !ok {
			continue
		}
		if err == nil && selector.MinTime < f.MinTime {
			err = m.spread(ctx, selector.Narrowed(f, selector.MinTime, f.MinTime-1), work)
		}
		if err == nil && f.MaxTime < selector.MaxTime {
			err = m.spread(ctx, selector.Narrowed(f, f.MaxTime+1, selector.MaxTime), work)
		}
	}
	return err
}
