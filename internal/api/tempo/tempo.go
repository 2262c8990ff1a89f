// Package tempo serves traces and TraceQL, under /tempo, through the HTTP API that Grafana Tempo documents.
package tempo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"

	"pail/internal/api"
	"pail/internal/api/jaeger"
	"pail/internal/signal"
	"pail/internal/traces/span"
)

// compatibleVersion is the release of Tempo whose documents this API follows. Clients choose their features by it.
const compatibleVersion = "2.9.0"

// Register adds Tempo's routes to s.
func Register(s *api.Server) {
	for path, serve := range map[string]func(*call) error{
		"traces/{id}":                     trace(jaeger.Envelope{Open: `{"batches":`, Close: "}", Spelling: jaeger.AsProtobuf}),
		"v2/traces/{id}":                  trace(jaeger.Envelope{Open: `{"trace":{"resourceSpans":`, Close: `},"metrics":{}}`, Spelling: jaeger.AsProtobuf, Field: 1}),
		"search":                          (*call).search,
		"search/tags":                     (*call).tags,
		"v2/search/tags":                  (*call).tagsV2,
		"search/tag/{tagAndValues...}":    (*call).tagValues,
		"v2/search/tag/{tagAndValues...}": (*call).tagValuesV2,
		"metrics/query_range":             (*call).metricOverRange,
		"metrics/query":                   (*call).metricAtInstant,
		"echo":                            (*call).echo,
		"status/buildinfo":                (*call).buildInfo,
		"{other...}":                      (*call).unsupported,
	} {
		s.HandleQuery("GET /tempo/api/"+path, api.Fail, func(w http.ResponseWriter, r *http.Request) {
			q, err := s.QueryAcross(r, signal.Traces)
			if err = cmp.Or(err, checkParameters(r)); err == nil {
				err = serve(&call{server: s, w: w, r: r, query: q})
			}
			switch {
			case errors.Is(err, jaeger.ErrNotFound), errors.Is(err, errUnsupported):
				http.Error(w, err.Error(), http.StatusNotFound)
			case err != nil:
				api.Fail(w, err)
			}
		})
	}
}

// call is one request.
type call struct {
	server *api.Server
	w      http.ResponseWriter
	r      *http.Request
	query  signal.Query
	// err is what was first found wrong with its parameters.
	err error
}

// read runs a query, unless a parameter was wrong.
func (c *call) read(run func(context.Context, signal.Scanner) error) error {
	if c.err != nil {
		return c.err
	}
	c.query.OverRange = true
	_, err := c.server.Read(c.r.Context(), c.w, c.query, run)
	return err
}

// replyWithList answers with an object that has one list.
func replyWithList[T any](c *call, name string, items []T, write func(*api.JSONWriter, T)) error {
	c.w.Header().Set("Content-Type", api.JSON)
	w := api.NewJSONWriter(c.w)
	w.Raw(`{"` + name + `":`)
	writeList(w, items, write)
	w.Raw(`,"metrics":{}}` + "\n")
	if w.Flush() != nil {
		api.CutOff(c.w)
	}
	return nil
}

func trace(e jaeger.Envelope) func(*call) error {
	return func(c *call) error {
		window := c.window(span.AllTime.End, forever)
		if c.err != nil {
			return c.err
		}
		return jaeger.ServeTrace(c.server, c.w, c.r, c.query, window, e)
	}
}

func (c *call) echo() error {
	_, _ = io.WriteString(c.w, "echo") // the client has gone
	return nil
}

func (c *call) buildInfo() error {
	api.WriteJSON(c.w, http.StatusOK, map[string]string{"application": "Pail", "version": compatibleVersion, "goVersion": runtime.Version()})
	return nil
}

var errUnsupported = errors.New("is not supported")

func (c *call) unsupported() error { return fmt.Errorf("%.200q %w", c.r.URL.Path, errUnsupported) }
