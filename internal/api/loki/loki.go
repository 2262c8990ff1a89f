// Package loki serves Loki's HTTP API, as its public documentation describes it.
// An error is plain text, under the status of its refusal class.
package loki

import (
	"context"
	"net/http"
	"runtime"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

const prefix = "/loki/api/v1/"

// compatibleVersion is the release of Loki whose documents this API follows. Clients choose their features by it.
const compatibleVersion = "3.2.0"

// Register adds the routes of the Loki API.
func Register(s *api.Server) {
	catchingUp := &turns{queues: map[string][]*place{}}
	for path, handler := range map[string]func(*call) (any, error){
		"query":                        instantQuery,
		"query_range":                  rangeQuery,
		"labels":                       labelNames,
		"label":                        labelNames,
		"label/{name}/values":          labelValues,
		"series":                       series,
		"index/stats":                  stats,
		"index/volume":                 volume,
		"index/volume_range":           volumeRange,
		"detected_labels":              detectedLabels,
		"detected_fields":              detectedFields,
		"detected_field/{name}/values": detectedFieldValues,
		"patterns":                     patterns,
		"format_query":                 formatQuery,
		"status/buildinfo":             buildInfo,
	} {
		for _, method := range []string{"GET ", "POST "} {
			s.HandleQuery(method+prefix+path, api.Fail, serve(s, handler))
		}
	}
	s.HandleQuery("GET "+prefix+"tail", api.Fail, func(w http.ResponseWriter, r *http.Request) { tail(s, catchingUp, w, r) })
	s.HandleWrite("POST "+prefix+"push", push)
}

func buildInfo(c *call) (any, error) {
	return map[string]string{"application": "Pail", "version": compatibleVersion, "goVersion": runtime.Version()}, c.err
}

// call is one request to read.
type call struct {
	params
	server   *api.Server
	writer   http.ResponseWriter
	snapshot signal.Query
	warnings []string
}

func newCall(s *api.Server, w http.ResponseWriter, r *http.Request) *call {
	c := &call{params: newParams(r), server: s, writer: w}
	c.snapshot, c.err = s.QueryAcross(r, signal.Logs)
	c.fail(parameters.Check(r))
	return c
}

// body writes an answer that may be large.
type body func(*api.JSONWriter)

// serve answers with what handler returns: a body, or a small value to encode.
func serve(s *api.Server, handler func(*call) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := handler(newCall(s, w, r))
		if err != nil {
			api.Fail(w, err)
			return
		}
		w.Header().Set("Content-Type", api.JSON)
		out := api.NewJSONWriter(w)
		if write, ok := reply.(body); ok {
			write(out)
		} else {
			out.Value(reply)
		}
		_ = out.Flush() // a client that has left cannot be told
	}
}

// read runs a query about e, or if that is nil about any stream, unless a parameter was wrong.
func read[T any](c *call, e syntax.Expr, run func(context.Context, logql.Reader) (T, error)) (result T, err error) {
	if c.err != nil {
		return result, c.err
	}
	c.narrow(e)
	c.warnings, err = c.server.Read(c.request.Context(), c.writer, c.snapshot, func(ctx context.Context, s signal.Scanner) (err error) {
		result, err = run(ctx, c.reader(s))
		return err
	})
	return result, err
}

// narrow asks the snapshot for no more keys than e needs.
func (c *call) narrow(e syntax.Expr) {
	if e != nil {
		c.snapshot.Narrow(func(tenant string) keys.Range { return logql.Keys(c.server.Backend.Hasher(), tenant, e) })
	}
}

func (c *call) reader(s signal.Scanner) logql.Reader {
	return logql.Reader{Scanner: s, Hasher: c.server.Backend.Hasher(), Tenant: c.snapshot.Tenant}
}
