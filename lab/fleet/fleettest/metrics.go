package fleettest

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
)

type series = promql.Series

func (s *Store) addSamples(body []byte) error {
	var req prompb.WriteRequest
	if err := req.Unmarshal(body); err != nil {
		return err
	}
	var builder labels.ScratchBuilder
	for _, ts := range req.Timeseries {
		s.addSample(ts.ToLabels(&builder, nil), promql.FPoint{T: ts.Samples[0].Timestamp, F: ts.Samples[0].Value})
	}
	return nil
}

func (s *Store) addSample(set labels.Labels, point promql.FPoint) {
	key := string(set.Bytes(nil))
	if s.series[key] == nil {
		s.series[key] = &series{Metric: set}
	}
	if slices.Contains(s.series[key].Floats, point) {
		point.T-- // or the engine would hide the second copy
	}
	s.series[key].Floats = sorted(append(s.series[key].Floats, point))
}

func sorted(points []promql.FPoint) []promql.FPoint {
	slices.SortFunc(points, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	return points
}

const replicaLabel = "__replica__"

// joinPairs shows each pair as its first server, and fills in with those samples of the second that have none of the first's near them.
func joinPairs(all []*series) (joined []*series) {
	const nearMs = 5000
	slices.SortFunc(all, func(a, b *series) int { return cmp.Compare(a.Metric.Get(replicaLabel), b.Metric.Get(replicaLabel)) })
	byLabels := map[string]*series{}
	for _, one := range all {
		set := labels.NewBuilder(one.Metric).Del(replicaLabel).Labels()
		first := byLabels[set.String()]
		if first == nil {
			first = &series{Metric: set, Floats: slices.Clone(one.Floats)}
			byLabels[set.String()], joined = first, append(joined, first)
			continue
		}
		for _, p := range one.Floats {
			if !slices.ContainsFunc(first.Floats, func(o promql.FPoint) bool { return max(o.T-p.T, p.T-o.T) < nearMs }) {
				first.Floats = sorted(append(first.Floats, p))
			}
		}
	}
	return joined
}

// selection is a storage.SeriesSet.
type selection struct {
	storage.SeriesSet
	rest    []*series
	current *series
}

func (s *selection) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *selection) At() storage.Series { return promql.NewStorageSeries(*s.current) }

func (s *Store) selectSeries(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	found := &selection{SeriesSet: storage.EmptySeriesSet()}
	for _, one := range s.series {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(one.Metric.Get(m.Name)) }) {
			found.rest = append(found.rest, one)
		}
	}
	if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == replicaLabel }) {
		found.rest = joinPairs(found.rest)
	}
	return found
}

var engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e8, Timeout: time.Minute})

func (s *Store) promQL(ctx context.Context, v url.Values) (data object, err error) {
	seconds := func(name string) time.Duration {
		d, _ := time.ParseDuration(v.Get(name) + "s")
		return d
	}
	at := func(name string) time.Time { return time.Unix(0, 0).Add(seconds(name)) }
	source := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{SelectMockFunction: s.selectSeries}}
	var q promql.Query
	if v.Has("step") {
		q, err = engine.NewRangeQuery(ctx, source, nil, v.Get("query"), at("start"), at("end"), seconds("step"))
	} else {
		q, err = engine.NewInstantQuery(ctx, source, nil, v.Get("query"), at("time"))
	}
	if err != nil {
		return nil, err
	}
	result := q.Exec(ctx)
	return object{"result": result.Value}, result.Err
}
