package loki

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
)

func instantQuery(c *call) (any, error) {
	e, at := c.expr(), c.time("time", c.now)
	matrix, err := read(c, e, func(ctx context.Context, r logql.Reader) (promql.Matrix, error) {
		return r.Range(ctx, e, logql.Steps{Start: at, End: at, Step: 1})
	})
	if err != nil {
		return nil, err
	}
	if _, ok := e.(syntax.Number); ok {
		return append(appendPoint(c.resultHead("scalar"), matrix[0].Floats[0]), resultTail...), nil
	}
	return c.samples("vector", matrix)
}

func rangeQuery(c *call) (any, error) {
	e := c.expr()
	start, end := c.span(time.Hour)
	if q, ok := e.(*syntax.LogQuery); ok {
		return search(c, q, start, end)
	}
	steps := logql.Steps{Start: start, End: end, Step: c.step(start, end)}
	matrix, err := read(c, e, func(ctx context.Context, r logql.Reader) (promql.Matrix, error) { return r.Range(ctx, e, steps) })
	if err != nil {
		return nil, err
	}
	return c.samples("matrix", matrix)
}

func search(c *call, q *syntax.LogQuery, start, end int64) (any, error) {
	if interval := c.get("interval"); interval != "" && interval != "0" && interval != "0s" {
		c.fail(refusal.Invalid.Errorf("the parameter interval is not supported"))
	}
	entries, err := c.entries(q, logql.Search{
		Start: start, End: end, Limit: c.limit("limit", 100), Backward: c.choice("direction", "backward", "forward") == "backward",
	})
	flags := encodingFlags(c.request)
	return c.success(struct {
		ResultType    string    `json:"resultType"`
		EncodingFlags []string  `json:"encodingFlags,omitempty"`
		Result        []*stream `json:"result"`
		Stats         struct{}  `json:"stats"`
	}{ResultType: "streams", EncodingFlags: flags, Result: streams(entries, flags != nil, false)}), err
}

func (c *call) entries(q *syntax.LogQuery, s logql.Search) ([]logql.Entry, error) {
	return read(c, q, func(ctx context.Context, r logql.Reader) ([]logql.Entry, error) { return r.Entries(ctx, q, s) })
}

const categorizeLabels = "categorize-labels"

func encodingFlags(r *http.Request) []string {
	if strings.Contains(strings.Join(r.Header.Values("X-Loki-Response-Encoding-Flags"), ","), categorizeLabels) {
		return []string{categorizeLabels}
	}
	return nil
}

type stream struct {
	Labels map[string]string `json:"stream"`
	Values [][]any           `json:"values"`
	// Groups has the logql.Entry.Group of each value, in a resumable tail.
	Groups []uint64 `json:"groups,omitempty"`
}

type categories struct {
	Metadata map[string]string `json:"structuredMetadata,omitempty"`
	Parsed   map[string]string `json:"parsed,omitempty"`
}

// streams groups entries by all their labels or, to categorize, by those of
// their stream, with the others beside each line. It keeps their order.
func streams(entries []logql.Entry, categorize, groups bool) []*stream {
	result, byKey := []*stream{}, map[string]*stream{}
	var key []byte
	for _, e := range entries {
		common, others := map[string]string{}, categories{map[string]string{}, map[string]string{}}
		key = key[:0]
		for _, l := range e.Labels {
			switch {
			case !categorize || l.Origin == pipeline.Stream:
				common[l.Name] = l.Value
				key = strconv.AppendQuote(append(key, l.Name...), l.Value)
			case l.Origin == pipeline.Metadata:
				others.Metadata[l.Name] = l.Value
			default:
				others.Parsed[l.Name] = l.Value
			}
		}
		s := byKey[string(key)]
		if s == nil {
			s = &stream{Labels: common}
			byKey[string(key)], result = s, append(result, s)
		}
		value := []any{strconv.FormatInt(e.Time, 10), e.Line}
		if categorize {
			value = append(value, others)
		}
		s.Values = append(s.Values, value)
		if groups {
			s.Groups = append(s.Groups, e.Group)
		}
	}
	return result
}

const resultTail = `,"stats":{}}}`

func (c *call) resultHead(resultType string) []byte {
	b := []byte(`{"status":"success",`)
	if warnings, err := json.Marshal(c.warnings); err == nil && len(c.warnings) > 0 {
		b = append(append(append(b, `"warnings":`...), warnings...), ',')
	}
	return append(b, `"data":{"resultType":"`+resultType+`","result":`...)
}

// samples encodes a matrix or, from each series' only point, a vector.
func (c *call) samples(resultType string, matrix promql.Matrix) ([]byte, error) {
	b := append(c.resultHead(resultType), '[')
	for i, series := range matrix {
		metric, err := series.Metric.MarshalJSON()
		if err != nil {
			return nil, err
		}
		b = append(append(comma(b, i), `{"metric":`...), metric...)
		if resultType == "vector" {
			b = append(appendPoint(append(b, `,"value":`...), series.Floats[0]), '}')
			continue
		}
		b = append(b, `,"values":[`...)
		for i, p := range series.Floats {
			b = appendPoint(comma(b, i), p)
		}
		b = append(b, "]}"...)
	}
	return append(append(b, ']'), resultTail...), nil
}

func comma(b []byte, item int) []byte {
	if item > 0 {
		return append(b, ',')
	}
	return b
}

func appendPoint(b []byte, p promql.FPoint) []byte {
	b = strconv.AppendFloat(append(b, '['), float64(p.T)/1000, 'f', -1, 64)
	return append(strconv.AppendFloat(append(b, `,"`...), p.F, 'f', -1, 64), `"]`...)
}
