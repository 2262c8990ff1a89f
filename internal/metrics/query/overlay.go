package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/sched/regex"
)

// Overlay holds samples in memory, and answers queries as if they were stored too.
// The zero value is empty. It must not be changed while it answers one.
type Overlay struct {
	// Sift, unless it is nil, says what becomes of each stored sample of a series of a covered metric. It may be called concurrently.
	Sift    func(labels.Labels) func(t int64, stale bool) Fate
	metrics map[string]map[uint64]*addedSeries // by name, and by the hash of their labels
}

// Fate is what an Overlay makes of a stored sample.
type Fate int

// A sample is kept, is read as a staleness marker, or is not read at all.
const (
	Kept Fate = iota
	Ended
	Dropped
)

type addedSeries struct {
	labels labels.Labels
	points series.Points
}

// Cover has the stored samples of a metric sifted.
func (o *Overlay) Cover(name string) {
	if o.metrics == nil {
		o.metrics = map[string]map[uint64]*addedSeries{}
	}
	if o.metrics[name] == nil {
		o.metrics[name] = map[uint64]*addedSeries{}
	}
}

// Add adds a valid sample, and covers its metric.
func (o *Overlay) Add(s promql.Sample) {
	name, hash := s.Metric.Get(model.MetricNameLabel), s.Metric.Hash()
	o.Cover(name)
	added := o.metrics[name][hash]
	if added == nil {
		added = &addedSeries{labels: s.Metric}
		o.metrics[name][hash] = added
	}
	if s.H != nil {
		added.points.Blobs = append(added.points.Blobs, series.Blob{T: s.T, Data: series.AppendHistogram(nil, s.H)})
	} else {
		added.points.Floats = append(added.points.Floats, series.Float{T: s.T, F: s.F})
	}
}

// Has reports whether any sample has been added to a series.
func (o *Overlay) Has(set labels.Labels) bool {
	return o.metrics[set.Get(model.MetricNameLabel)][set.Hash()] != nil
}

// Evaluate answers a query. The Client's snapshot must cover the statement's Keys.
func (o *Overlay) Evaluate(ctx context.Context, c Client, s *Statement) (Result, error) {
	if len(o.metrics) == 0 {
		return c.Evaluate(ctx, s)
	}
	return evaluate(ctx, s.query, overlaid{c, o}, &s.failed)
}

type overlaid struct {
	Client
	over *Overlay
}

// covered returns the covered metrics that some matchers may select.
func (o overlaid) covered(matchers []*labels.Matcher) (names []string) {
	var ofName []*regex.Matcher
	for _, m := range matchers {
		if m.Name != model.MetricNameLabel {
			continue
		}
		if m.Type == labels.MatchEqual {
			if o.over.metrics[m.Value] == nil {
				return nil
			}
			return []string{m.Value}
		}
		if compiled, err := regex.From(m); err == nil { // the scan reports the error
			ofName = append(ofName, compiled)
		}
	}
	for name := range o.over.metrics {
		if !slices.ContainsFunc(ofName, func(m *regex.Matcher) bool { return !m.MayMatch(name) }) {
			names = append(names, name)
		}
	}
	return names
}

func (o overlaid) takes(_ context.Context, a *aggregation) bool {
	return len(o.covered(a.selector.LabelMatchers)) == 0
}

func (o overlaid) selectSeries(ctx context.Context, s series.Selector) ([]*selected, error) {
	names := o.covered(s.Matchers)
	if len(names) == 0 {
		return o.Client.selectSeries(ctx, s)
	}
	s.Windows = series.Windows{} // what becomes of a point depends on its neighbours
	added, err := o.added(ctx, names, s)
	if err != nil {
		return nil, err
	}
	apart := s // an added sample belongs to one server of a pair, so those are joined only afterwards
	for _, one := range added {
		for _, place := range []int{series.Replica, series.OperatorReplica} {
			if one.labels.Has(series.HiddenLabels[place]) {
				apart.Shown |= 1 << place
			}
		}
	}
	found, err := o.selectWith(ctx, apart, added)
	if err != nil {
		return nil, err
	}
	var changed []*selected // are read again, which also settles two values for one time
	found = slices.DeleteFunc(found, func(one *selected) bool {
		if apart.Shown == s.Shown && o.over.metrics[one.labels.Get(model.MetricNameLabel)] == nil {
			return false
		}
		changed = append(changed, one)
		return true
	})
	changed, err = Piece{Stored: scanOf(changed).InOneBatch, Whole: func(string) bool { return true }, Charge: o.charge}.selectSeries(ctx, s)
	return append(found, changed...), err
}

// scanOf returns a scan of series that have been selected, as if they were stored with all their labels.
func scanOf(found []*selected) series.Scan {
	slices.SortStableFunc(found, func(a, b *selected) int {
		by := func(name string) int { return cmp.Compare(a.labels.Get(name), b.labels.Get(name)) }
		return cmp.Or(by(model.MetricNameLabel), by(model.JobLabel))
	})
	return func(ctx context.Context, _ series.Selector, visit series.Visit) (err error) {
		var codec series.Codec
		for i := 0; i < len(found) && err == nil; i++ {
			set := found[i].labels
			one := series.Series{Name: set.Get(model.MetricNameLabel), Job: set.Get(model.JobLabel), Siblings: true}
			labels.NewBuilder(set).Del(model.MetricNameLabel, model.JobLabel).Labels().Range(func(l labels.Label) {
				one.Pairs = append(one.Pairs, series.AppendPair(nil, []byte(l.Name), []byte(l.Value)))
			})
			one.Points, err = found[i].decode(&codec)
			if err = cmp.Or(malformed(err), sched.Yield(ctx)); err == nil {
				err = visit(&one)
			}
		}
		return err
	}
}

// selectWith returns the stored series, sifted, together with some that were added.
func (o overlaid) selectWith(ctx context.Context, s series.Selector, added map[uint64]*addedSeries) ([]*selected, error) {
	found, err := o.Client.selectSeries(ctx, s)
	if err != nil {
		return nil, err
	}
	var merged seriesWriter
	add := func(set labels.Labels, points series.Points) {
		if more := added[set.Hash()]; more != nil {
			points.Append(more.points)
			delete(added, set.Hash())
		}
		points.Normalize()
		if points = points.Between(s.MinTime, s.MaxTime); points.Len() > 0 {
			merged.add(set, points)
		}
	}
	var others []*selected
	var codec series.Codec
	for _, stored := range found {
		if o.over.metrics[stored.labels.Get(model.MetricNameLabel)] == nil {
			others = append(others, stored)
			continue
		}
		points, err := stored.decode(&codec)
		if err := cmp.Or(malformed(err), sched.Yield(ctx)); err != nil {
			return nil, err
		}
		add(stored.labels, o.sift(stored.labels, points))
	}
	for _, unstored := range added {
		add(unstored.labels, series.Points{})
	}
	if err := o.charge(int64(len(merged.B))); err != nil {
		return nil, err
	}
	return readSeries(others, merged.B)
}

// added returns, by the hash of their labels, the added series of some metrics that a selector chooses.
func (o overlaid) added(ctx context.Context, names []string, s series.Selector) (map[uint64]*addedSeries, error) {
	chosen := map[uint64]*addedSeries{}
	for _, name := range names {
		for hash, added := range o.over.metrics[name] {
			chosen[hash] = added
		}
	}
	for _, given := range s.Matchers {
		m, err := regex.From(given)
		if err != nil {
			return nil, err
		}
		for hash, added := range chosen {
			matches, err := m.Matches(ctx, added.labels.Get(m.Name))
			if err != nil {
				return nil, err
			}
			if !matches {
				delete(chosen, hash)
			}
		}
	}
	return chosen, nil
}

func (o overlaid) sift(set labels.Labels, stored series.Points) (left series.Points) {
	if o.over.Sift == nil {
		return stored
	}
	fateOf := o.over.Sift(set)
	keeps := func(t int64, stale bool) bool {
		fate := fateOf(t, stale)
		if fate == Ended {
			left.Floats = append(left.Floats, series.Float{T: t, F: math.Float64frombits(value.StaleNaN)})
		}
		return fate == Kept
	}
	for _, point := range stored.Floats {
		if keeps(point.T, value.IsStaleNaN(point.F)) {
			left.Floats = append(left.Floats, point)
		}
	}
	for _, blob := range stored.Blobs {
		if keeps(blob.T, false) {
			left.Blobs = append(left.Blobs, blob)
		}
	}
	return left
}
