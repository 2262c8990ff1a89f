package prom

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/metrics/query"
)

type statistic struct {
	Name  string `json:"name"`
	Value uint64 `json:"value"`
}

// tsdbStatus counts the series of the last hour, as Prometheus counts those of its head.
func (c *call) tsdbStatus() (any, error) {
	m := query.Match{Selectors: c.selectors(), MaxTime: c.time("end", time.Now().UnixMilli())}
	m.MinTime = c.time("start", m.MaxTime-inMemoryFor.Milliseconds())
	if len(m.Selectors) > 1 {
		c.refuse("match[]", errors.New("give one selector at most"))
	}
	limit := cmp.Or(c.limit("limit"), 10)
	counts, err := read(c, m, func(client query.Client, ctx context.Context) (query.Cardinality, error) { return client.Count(ctx, m) })
	var all uint64
	names, values, bytes := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	pairs, pairCount := ranking{limit: limit}, 0
	for l, count := range counts {
		switch l.Name {
		case "":
			all = *count
			continue
		case model.MetricNameLabel:
			names[l.Value] = *count
		}
		values[l.Name]++
		bytes[l.Name] += *count * uint64(len(l.Name)+len(l.Value))
		if pairCount++; pairs.mayTake(*count) {
			pairs.add(statistic{l.Name + "=" + l.Value, *count})
		}
	}
	return map[string]any{
		"headStats":                   map[string]any{"numSeries": all, "numLabelPairs": pairCount, "chunkCount": 0, "minTime": m.MinTime, "maxTime": m.MaxTime},
		"seriesCountByMetricName":     largest(names, limit),
		"labelValueCountByLabelName":  largest(values, limit),
		"memoryInBytesByLabelName":    largest(bytes, limit),
		"seriesCountByLabelValuePair": pairs.largest(),
	}, err
}

func largest(counts map[string]uint64, limit int) []statistic {
	r := ranking{limit: limit}
	for name, count := range counts {
		if r.mayTake(count) {
			r.add(statistic{name, count})
		}
	}
	return r.largest()
}

// ranking keeps the largest of many statistics. Of equal ones it keeps the first by name.
type ranking struct {
	limit int
	kept  []statistic
	least uint64 // that can still be among them
}

func (r *ranking) mayTake(value uint64) bool { return value >= r.least && r.limit > 0 }

func (r *ranking) add(s statistic) {
	if r.kept = append(r.kept, s); len(r.kept)/2 > r.limit {
		r.kept = r.largest()
		r.least = r.kept[r.limit-1].Value
	}
}

func (r *ranking) largest() []statistic {
	slices.SortFunc(r.kept, func(a, b statistic) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), strings.Compare(a.Name, b.Name))
	})
	return append([]statistic{}, r.kept[:min(r.limit, len(r.kept))]...)
}
