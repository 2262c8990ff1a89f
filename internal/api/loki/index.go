package loki

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
)

const (
	labelsSince  = 6 * time.Hour
	maxSelectors = 100
)

func labelNames(c *call) (any, error) {
	selectors := c.selectors()
	start, end := c.span(labelsSince)
	names, err := read(c, only(selectors), func(ctx context.Context, r logql.Reader) ([]string, error) {
		return r.Names(ctx, selectors, start, end)
	})
	return c.success(textList(names)), err
}

func labelValues(c *call) (any, error) {
	selectors := c.selectors()
	start, end := c.span(labelsSince)
	values, err := read(c, only(selectors), func(ctx context.Context, r logql.Reader) ([]string, error) {
		return r.Values(ctx, c.request.PathValue("name"), selectors, start, end)
	})
	return c.success(textList(values)), err
}

func series(c *call) (any, error) {
	found, err := c.streams(labelsSince, c.selectors()...)
	return c.success(func(w *api.JSONWriter) {
		api.WriteList(w, slices.Values(found), func(set labels.Labels) { writeLabels(w, set) })
	}), err
}

// selectors reads those of a listing, under any of the names that listings have for them. Without one, it selects every stream.
func (c *call) selectors() (selectors []*syntax.LogQuery) {
	form := c.request.Form
	texts := slices.DeleteFunc(slices.Concat(form["match[]"], form["match"], form["query"]), func(text string) bool { return text == "" })
	if len(texts) > maxSelectors {
		c.fail(refusal.OverLimit.Errorf("the request passes the limit of %d selectors", maxSelectors))
		return nil
	}
	if len(texts) == 0 {
		texts = []string{"{}"}
	}
	for _, text := range texts {
		selectors = append(selectors, c.selector(text))
	}
	return selectors
}

// only returns the selector if there is just one, and otherwise nil.
func only(selectors []*syntax.LogQuery) syntax.Expr {
	if len(selectors) == 1 {
		return selectors[0]
	}
	return nil
}

func (c *call) streams(since time.Duration, selectors ...*syntax.LogQuery) ([]labels.Labels, error) {
	start, end := c.span(since)
	return read(c, only(selectors), func(ctx context.Context, r logql.Reader) ([]labels.Labels, error) {
		return r.Streams(ctx, selectors, start, end)
	})
}

func (c *call) usage(q *syntax.LogQuery, names []string, start, end, step int64) ([]logql.Usage, error) {
	return read(c, q, func(ctx context.Context, r logql.Reader) ([]logql.Usage, error) {
		return r.Usage(ctx, q, names, start, end, step)
	})
}

// stats ignores a pipeline. Pail has no chunks in Loki's sense, and counts one for each stream.
func stats(c *call) (any, error) {
	q := c.logQuery(c.get("query")).Selector()
	start, end := c.span(time.Hour)
	usage, err := c.usage(q, nil, start, end, 0)
	var entries, bytes int64
	for _, u := range usage {
		entries, bytes = entries+u.Entries, bytes+u.Bytes
	}
	return map[string]any{"streams": len(usage), "chunks": len(usage), "entries": entries, "bytes": bytes}, err
}

func volume(c *call) (any, error) {
	start, end := c.span(time.Hour)
	return volumes(c, "vector", start, end, 0)
}

func volumeRange(c *call) (any, error) {
	start, end := c.span(time.Hour)
	return volumes(c, "matrix", start, end, c.step(start, end))
}

// volumeOf is the bytes of one group of streams, by the end of each step.
type volumeOf struct {
	metric labels.Labels
	total  int64
	steps  map[int64]int64
}

// volumes answers with the groups that have most bytes over the whole range.
func volumes(c *call, resultType string, start, end, step int64) (any, error) {
	q := c.selector(c.get("query"))
	names, groupsOf := volumeGrouping(c, q)
	limit := c.limit("limit", 100)
	usage, err := c.usage(q, names, start, end, step)
	if err != nil {
		return nil, err
	}
	groups := map[string]*volumeOf{}
	for _, u := range usage {
		for _, metric := range groupsOf(u.Stream) {
			key := metric.String()
			if groups[key] == nil {
				groups[key] = &volumeOf{metric: metric, steps: map[int64]int64{}}
			}
			groups[key].total += u.Bytes
			groups[key].steps[u.End] += u.Bytes
		}
	}
	ranked := slices.SortedFunc(maps.Values(groups), func(a, b *volumeOf) int {
		return cmp.Or(cmp.Compare(b.total, a.total), labels.Compare(a.metric, b.metric))
	})
	var matrix promql.Matrix
	for _, v := range ranked[:min(len(ranked), limit)] {
		matrix = append(matrix, v.series())
	}
	return c.samples(resultType, matrix), nil
}

func (v *volumeOf) series() promql.Series {
	s := promql.Series{Metric: v.metric}
	for _, t := range slices.Sorted(maps.Keys(v.steps)) {
		s.Floats = append(s.Floats, promql.FPoint{T: t / int64(time.Millisecond), F: float64(v.steps[t])})
	}
	return s
}

// volumeGrouping returns the labels that matter, or none if all do, and a function
// that gives the groups of a stream with only those labels.
func volumeGrouping(c *call, q *syntax.LogQuery) ([]string, func(labels.Labels) []labels.Labels) {
	targets := strings.FieldsFunc(c.get("targetLabels"), func(r rune) bool { return r == ',' || r == ' ' })
	byName, names := c.choice("aggregateBy", "series", "labels") == "labels", targets
	if len(names) == 0 && !byName {
		for _, m := range q.Matchers {
			names = append(names, m.Name)
		}
	}
	return names, func(stream labels.Labels) (groups []labels.Labels) {
		if slices.ContainsFunc(targets, func(name string) bool { return !stream.Has(name) }) {
			return nil
		}
		if !byName {
			return []labels.Labels{stream}
		}
		stream.Range(func(l labels.Label) { groups = append(groups, labels.FromStrings(l.Name, "")) })
		return groups
	}
}
