package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
)

// Get makes any read of the HTTP API, at a path that serves the signal s, and returns the reply's body.
func (c *Client) Get(ctx context.Context, s Signal, path string, params url.Values) ([]byte, error) {
	return c.get(ctx, s, path, params, c.readHeader(s))
}

func (c *Client) get(ctx context.Context, s Signal, path string, params url.Values, h http.Header) ([]byte, error) {
	return c.do(ctx, request{method: http.MethodGet, path: path + "?" + params.Encode(), header: h, timeout: readTimeout, signal: s})
}

func (c *Client) readHeader(s Signal) http.Header {
	h := c.header()
	for _, token := range c.config.Tokens {
		h.Add("X-Commit-Token", token)
	}
	c.tokens[s].demand(h, c.config.Strong)
	return h
}

// getData decodes the member "data" of a reply, which is where all three APIs put the answer.
func getData[T any](ctx context.Context, c *Client, s Signal, path string, params url.Values) (T, error) {
	return getDataWith[T](ctx, c, s, path, params, c.readHeader(s))
}

func getDataWith[T any](ctx context.Context, c *Client, s Signal, path string, params url.Values, h http.Header) (T, error) {
	var reply struct {
		Data            T
		Warnings, Infos []string
	}
	body, err := c.get(ctx, s, path, params, h)
	if err != nil {
		return reply.Data, err
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply.Data, fmt.Errorf("decode the reply to %s: %w", path, err)
	}
	for _, warning := range slices.Concat(reply.Warnings, reply.Infos) {
		c.config.Warn(ctx, warning)
	}
	return reply.Data, nil
}

// result is an answer to PromQL or LogQL.
type result struct {
	ResultType string
	Result     json.RawMessage
}

func decoded[T model.Value](raw []byte) (model.Value, error) {
	var v T
	err := json.Unmarshal(raw, &v)
	return v, err
}

func (c *Client) evaluate(ctx context.Context, s Signal, path string, params url.Values) (model.Value, error) {
	if s == Traces {
		return c.measureSpans(ctx, path, params)
	}
	r, err := getData[result](ctx, c, s, map[Signal]string{Logs: "/loki"}[s]+"/api/v1/"+path, params)
	if err != nil {
		return nil, err
	}
	switch r.ResultType {
	case "vector":
		return decoded[model.Vector](r.Result)
	case "matrix":
		return decoded[model.Matrix](r.Result)
	case "scalar":
		return decoded[*model.Scalar](r.Result)
	case "string":
		return decoded[*model.String](r.Result)
	}
	return nil, fmt.Errorf("the query gives %s, not samples", r.ResultType)
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// Query evaluates, at one time, PromQL for Metrics or a LogQL metric query for Logs.
// For Traces it evaluates a TraceQL metrics function on the hour before that time.
func (c *Client) Query(ctx context.Context, s Signal, query string, at time.Time) (model.Value, error) {
	return c.evaluate(ctx, s, "query", url.Values{"query": {query}, "time": {stamp(at)}})
}

// QueryRange is Query at every step from start to end. For Traces each point is of the step before it.
func (c *Client) QueryRange(ctx context.Context, s Signal, query string, start, end time.Time, step time.Duration) (model.Value, error) {
	seconds := strconv.FormatFloat(step.Seconds(), 'f', -1, 64)
	return c.evaluate(ctx, s, "query_range", url.Values{"query": {query}, "start": {stamp(start)}, "end": {stamp(end)}, "step": {seconds}})
}

// Span is one span of a trace. Its Attributes include Jaeger's tags for its kind and status, such as "error".
// One whose name is taken gets a number, as in "error_2".
type Span struct {
	ID         string         `json:"id"`
	Parent     string         `json:"parent,omitempty"`
	Service    string         `json:"service"`
	Name       string         `json:"name"`
	Start      time.Time      `json:"start"`
	Duration   time.Duration  `json:"duration_ns"`
	Attributes map[string]any `json:"attributes"`
}

// jaegerTrace is as much of Jaeger's model as a Span needs. Its times are microseconds.
type jaegerTrace struct {
	Processes map[string]struct{ ServiceName string }
	Spans     []struct {
		SpanID, OperationName, ProcessID string
		StartTime, Duration              int64
		References                       []struct{ RefType, SpanID string }
		Tags                             []struct {
			Key   string
			Value any
		}
	}
}

// Trace returns the spans of the trace with a hexadecimal id, or an Error with the status 404.
// For every field of a span, Get /api/v3/traces/ID.
func (c *Client) Trace(ctx context.Context, id string) (spans []Span, err error) {
	traces, err := getData[[]jaegerTrace](ctx, c, Traces, "/api/traces/"+url.PathEscape(id), nil)
	for _, t := range traces {
		for _, s := range t.Spans {
			span := Span{
				ID: s.SpanID, Service: t.Processes[s.ProcessID].ServiceName, Name: s.OperationName,
				Start: time.UnixMicro(s.StartTime), Duration: time.Duration(s.Duration) * time.Microsecond, Attributes: map[string]any{},
			}
			for _, r := range s.References {
				if r.RefType == "CHILD_OF" && span.Parent == "" {
					span.Parent = r.SpanID
				}
			}
			for _, tag := range s.Tags {
				key := tag.Key
				for n := 2; span.Attributes[key] != nil; n++ {
					key = fmt.Sprint(tag.Key, "_", n)
				}
				span.Attributes[key] = tag.Value
			}
			spans = append(spans, span)
		}
	}
	return spans, err
}
