package loki

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/api"
	"pail/internal/logs/logql"
)

func detectedLabels(c *call) (any, error) {
	type detected struct {
		Label       string `json:"label"`
		Cardinality int    `json:"cardinality"`
	}
	streams, err := c.streams(time.Hour, c.logQuery(c.get("query")).Selector())
	seen, cardinality := map[labels.Label]bool{}, map[string]int{}
	for _, stream := range streams {
		stream.Range(func(l labels.Label) {
			if !seen[l] {
				seen[l] = true
				cardinality[l.Name]++
			}
		})
	}
	found := []detected{}
	for _, name := range slices.Sorted(maps.Keys(cardinality)) {
		found = append(found, detected{name, cardinality[name]})
	}
	return map[string]any{"detectedLabels": found}, err
}

// fields looks at the newest lines of the query.
func (c *call) fields() (fields []logql.Field, limit int, err error) {
	q, limit := c.logQuery(c.get("query")), c.limit("limit", c.limit("field_limit", 1000))
	start, end := c.span(time.Hour)
	search := logql.Search{Start: start, End: end, Limit: c.limit("line_limit", 100), Backward: true}
	fields, err = read(c, q, func(ctx context.Context, r logql.Reader) ([]logql.Field, error) { return r.Fields(ctx, q, search) })
	return fields, limit, err
}

func detectedFields(c *call) (any, error) {
	type detected struct {
		Label       string   `json:"label"`
		Type        string   `json:"type"`
		Cardinality int      `json:"cardinality"`
		Parsers     []string `json:"parsers"`
	}
	fields, limit, err := c.fields()
	found := []detected{}
	for _, f := range fields[:min(len(fields), limit)] {
		found = append(found, detected{f.Name, f.Type(), len(f.Values), f.Parsers})
	}
	return map[string]any{"fields": found, "limit": limit}, err
}

func detectedFieldValues(c *call) (any, error) {
	fields, limit, err := c.fields()
	var values []string
	if i := slices.IndexFunc(fields, func(f logql.Field) bool { return f.Name == c.request.PathValue("name") }); i >= 0 {
		values = fields[i].Values
	}
	return body(func(w *api.JSONWriter) {
		w.Raw(`{"limit":`)
		w.Int(int64(limit))
		w.Raw(`,"values":`)
		textList(values[:min(len(values), limit)])(w)
		w.Raw("}")
	}), err
}
