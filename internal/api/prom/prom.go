// Package prom serves Prometheus's HTTP API: remote write 1.0 and 2.0, and the
// reads that Grafana and promtool make, with Prometheus's JSON and error types.
package prom

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/query"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Register adds the routes to s.
func Register(s *api.Server) {
	held := new(direct.Held)
	s.Collectors = append(s.Collectors, held.Collectors()...)
	s.HandleWrite("POST /api/v1/write", remoteWrite)
	s.HandleQuery("POST /api/v1/read", api.Fail, func(w http.ResponseWriter, r *http.Request) { newCall(s, w, r).remoteRead() })
	for path, serve := range map[string]func(*call) (any, error){
		"query":               (*call).instantQuery,
		"query_range":         (*call).rangeQuery,
		"query_exemplars":     (*call).exemplars,
		"format_query":        (*call).formatQuery,
		"series":              (*call).series,
		"labels":              (*call).labelNames,
		"label/{name}/values": (*call).labelValues,
		"metadata":            (*call).metadata,
		"status/buildinfo":    (*call).buildInfo,
		"status/tsdb":         (*call).tsdbStatus,

		"cardinality/label_names":   (*call).namesByCardinality,
		"cardinality/label_values":  (*call).valuesByCardinality,
		"cardinality/active_series": (*call).activeSeries,
	} {
		handler := func(w http.ResponseWriter, r *http.Request) {
			c := newCall(s, w, r)
			c.held = held
			c.reply(c.run(serve))
		}
		s.HandleQuery("GET /api/v1/"+path, Refuse, handler)
		s.HandleQuery("POST /api/v1/"+path, Refuse, handler)
	}
}

// Refuse answers with err in Prometheus's JSON.
func Refuse(w http.ResponseWriter, err error) { (&call{w: w}).reply(nil, err) }

// call is one read.
type call struct {
	server   *api.Server
	w        http.ResponseWriter
	r        *http.Request
	snapshot signal.Query
	notes    query.Notes
	regexps  regex.Budget
	held     *direct.Held
	// invalid is the first problem with a parameter.
	invalid error
}

func newCall(s *api.Server, w http.ResponseWriter, r *http.Request) *call {
	return &call{server: s, w: w, r: r, regexps: regex.Budget{Pay: api.Payer(r)}}
}

// open reads what the request asks of its snapshot.
func (c *call) open() (err error) {
	c.snapshot, err = c.server.QueryAcross(c.r, signal.Metrics)
	return cmp.Or(err, parameters.Check(c.r))
}

func (c *call) run(serve func(*call) (any, error)) (any, error) {
	if err := c.open(); err != nil {
		return nil, err
	}
	return serve(c)
}

// scope is a request that knows which keys it scans.
type scope interface {
	Keys(h *keys.Hasher, tenant string) keys.Range
}

// read calls run at a snapshot, unless a parameter was invalid.
func read[T any](c *call, s scope, run func(query.Client, context.Context) (T, error)) (result T, err error) {
	timeout := c.duration("timeout", query.Timeout)
	if c.invalid != nil {
		return result, c.invalid
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), min(timeout, query.Timeout))
	defer cancel()
	client := query.Client{Hasher: c.server.Backend.Hasher(), Tenant: c.snapshot.Tenant, Only: c.snapshot.Only}
	if !c.snapshot.Uncached {
		client.Held = c.held
	}
	c.snapshot.Narrow(func(tenant string) keys.Range { return s.Keys(client.Hasher, tenant) })
	c.notes.Warnings, err = c.server.Read(ctx, c.w, c.snapshot, func(ctx context.Context, scanner signal.Scanner) (err error) {
		client.Scanner = scanner
		result, err = run(client, ctx)
		return err
	})
	return result, err
}

// errorType returns Prometheus's name for an error, and its status code.
func errorType(w http.ResponseWriter, err error) (string, int) {
	if _, ok := errors.AsType[query.ExecutionError](err); ok {
		return "execution", http.StatusUnprocessableEntity
	}
	status := api.Status(w, err)
	switch class := refusal.Of(err); {
	case class == refusal.Invalid || class == refusal.TooLarge:
		return "bad_data", status
	case class == refusal.OverLimit:
		return "execution", status
	case class == refusal.Unauthenticated:
		return "unauthorized", status
	case class == refusal.Forbidden:
		return "forbidden", status
	case class == refusal.Damaged || class == refusal.Bug:
		return "internal", status
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout", status
	case errors.Is(err, context.Canceled):
		return "canceled", status
	}
	return "unavailable", status
}
