// Package jaeger serves traces through the HTTP API of Jaeger's query service,
// which Jaeger's own UI and Grafana speak, and through its version 3.
package jaeger

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// ErrNotFound is answered with 404.
var ErrNotFound = errors.New("trace not found")

// Register adds Jaeger's routes to s.
func Register(s *api.Server) {
	register(s, refuse, &parameters, map[string]func(*call) error{
		"GET /api/traces":                        (*call).search,
		"GET /api/traces/{id}":                   (*call).trace,
		"GET /api/services":                      (*call).services,
		"GET /api/services/{service}/operations": (*call).operationNames,
		"GET /api/operations":                    (*call).operations,
		dependenciesRoute:                        (*call).dependencies,
	})
	register(s, refuseV3, &parametersV3, map[string]func(*call) error{
		"GET /api/v3/traces":          (*call).searchV3,
		"GET /api/v3/traces/{id}":     (*call).traceV3,
		"GET /api/v3/services":        (*call).servicesV3,
		"GET /api/v3/operations":      (*call).operationsV3,
		"GET /api/v3/dependencies":    (*call).dependenciesV3,
		"GET /api/v3/trace-summaries": (*call).summariesV3,
	})
}

func register(s *api.Server, refuse func(http.ResponseWriter, error), known *api.Parameters, routes map[string]func(*call) error) {
	for pattern, serve := range routes {
		s.HandleQuery(pattern, refuse, func(w http.ResponseWriter, r *http.Request) {
			c, err := newCall(s, w, r)
			if err = cmp.Or(err, known.Check(r)); err == nil {
				err = serve(c)
			}
			if err != nil {
				refuse(w, err)
			}
		})
	}
}

func refuse(w http.ResponseWriter, err error) {
	status := statusOf(w, err)
	w.Header().Set("Content-Type", api.JSON)
	w.WriteHeader(status)
	out := api.NewJSONWriter(w)
	writeEnvelope(out, func() { out.Raw("null") }, 0, []failure{{Code: status, Message: err.Error()}})
	_ = out.Flush() // the client has gone
}

func statusOf(w http.ResponseWriter, err error) int {
	if errors.Is(err, ErrNotFound) {
		return http.StatusNotFound
	}
	return api.Status(w, err)
}

// call is one request.
type call struct {
	server *api.Server
	w      http.ResponseWriter
	r      *http.Request
	query  signal.Query
	window span.Window
}

func newCall(s *api.Server, w http.ResponseWriter, r *http.Request) (c *call, err error) {
	c = &call{server: s, w: w, r: r}
	if c.query, err = s.QueryAcross(r, signal.Traces); err == nil {
		c.window, err = windowOf(r)
	}
	return c, err
}

func windowOf(r *http.Request) (span.Window, error) {
	if r.Pattern == dependenciesRoute {
		return parseMillisWindow(r.Form)
	}
	return parseWindow(r.Form)
}

func read[T any](c *call, run func(context.Context, signal.Scanner) (T, error)) (result T, err error) {
	_, err = c.server.Read(c.r.Context(), c.w, c.query, func(ctx context.Context, sc signal.Scanner) (err error) {
		result, err = run(ctx, sc)
		return err
	})
	return result, err
}

// body notes whether any of a reply has been sent.
type body struct {
	to    io.Writer
	begun bool
}

func (b *body) Write(p []byte) (int, error) {
	b.begun = true
	return b.to.Write(p)
}

// send answers with what write writes. If that passes a limit before it has sent anything, send
// returns the error for the reply to say. After any other failure, the reply is cut off.
func (c *call) send(contentType string, write func(io.Writer) error) error {
	c.w.Header().Set("Content-Type", contentType)
	b := &body{to: c.w}
	err := write(b)
	if !b.begun && refusal.Of(err) == refusal.OverLimit {
		return err
	}
	if err == nil {
		return nil
	}
	if b.begun && !c.r.ProtoAtLeast(1, 1) {
		spoil(c.w)
	}
	api.CutOff(c.w)
	return nil
}

// spoil ends a reply with a byte that neither JSON nor protobuf can end with. In HTTP/1.0,
// which some proxies speak, a connection that is cut looks like the end of the reply.
func spoil(w http.ResponseWriter) {
	_, _ = w.Write([]byte{0xff}) // if these fail, the client has gone
	_ = http.NewResponseController(w).Flush()
}

// reply is send for JSON.
func (c *call) reply(write func(*api.JSONWriter) error) error {
	return c.send(api.JSON, func(to io.Writer) error {
		w := api.NewJSONWriter(to)
		if err := write(w); err != nil {
			return err
		}
		return w.Flush()
	})
}

// find asks only the shards from the least of the traces' keys to the greatest.
func (c *call) find(texts ...string) (a *answer, missing []span.ID, err error) {
	ids := make([]span.ID, len(texts))
	for i, text := range texts {
		if ids[i], err = parseID(text); err != nil {
			return nil, nil, err
		}
	}
	c.query = c.about(ids)
	a, err = c.answer(question{
		whole: func(ctx context.Context, sc signal.Scanner) ([]span.Trace, error) {
			return query.Find(ctx, sc, c.query.Keys, ids, c.window)
		},
		outlined: func(ctx context.Context, sc signal.Scanner) ([]query.Outline, error) {
			return query.FindOutlines(ctx, sc, c.query.Keys, ids, c.window)
		},
		surveyed: func(ctx context.Context, sc signal.Scanner) ([]query.Survey, error) {
			return query.FindSurveys(ctx, sc, c.query.Keys, ids, c.window)
		},
	})
	if err != nil {
		return nil, nil, err
	}
	return a, slices.DeleteFunc(ids, func(id span.ID) bool { return slices.Contains(a.ids, id) }), nil
}

func (c *call) findOne() (*answer, error) {
	a, missing, err := c.find(c.r.PathValue("id"))
	if len(missing) > 0 {
		return nil, ErrNotFound
	}
	return a, err
}

func (c *call) trace() error {
	a, err := c.findOne()
	if err != nil {
		return err
	}
	return c.replyWithTraces(a, nil)
}

func (c *call) replyWithTraces(a *answer, missing []span.ID) error {
	defer a.free()
	var failures []failure
	for _, id := range missing {
		failures = append(failures, failure{Message: ErrNotFound.Error(), TraceID: formatID(id)})
	}
	return c.reply(func(w *api.JSONWriter) (err error) {
		writeEnvelope(w, func() {
			var commas api.Commas
			w.Raw("[")
			for i := 0; i < len(a.ids) && err == nil; i++ {
				commas.Next(w)
				err = writeTrace(w, a.ids[i], a.pages(i))
			}
			w.Raw("]")
		}, 0, failures)
		return err
	})
}

func (c *call) search() error {
	if ids := slices.Concat(c.r.Form["traceID"], c.r.Form["traceId"]); len(ids) > 0 {
		c.window = span.AllTime // the UI sends its search's times along
		a, missing, err := c.find(ids...)
		if err != nil {
			return err
		}
		return c.replyWithTraces(a, missing)
	}
	a, err := c.matching(c.r.Form)
	if err != nil {
		return err
	}
	return c.replyWithTraces(a, nil)
}

func (c *call) matching(form url.Values) (*answer, error) {
	filter, limit, err := parseSearch(form, c.window)
	if err != nil {
		return nil, err
	}
	return c.answer(question{
		whole: func(ctx context.Context, sc signal.Scanner) ([]span.Trace, error) {
			return query.Search(ctx, sc, filter, limit)
		},
		outlined: func(ctx context.Context, sc signal.Scanner) ([]query.Outline, error) {
			return query.SearchOutlines(ctx, sc, filter, limit)
		},
		surveyed: func(ctx context.Context, sc signal.Scanner) ([]query.Survey, error) {
			return query.SearchSurveys(ctx, sc, filter, limit)
		},
	})
}

func replyWithList[T any](c *call, items []T, write func(*api.JSONWriter, T)) error {
	return c.reply(func(w *api.JSONWriter) error {
		writeEnvelope(w, func() {
			api.WriteList(w, slices.Values(items), func(item T) { write(w, item) })
		}, len(items), nil)
		return nil
	})
}

func (c *call) serviceNames() ([]string, error) {
	return read(c, func(ctx context.Context, sc signal.Scanner) ([]string, error) {
		return query.Services(ctx, sc, c.window)
	})
}

func (c *call) services() error {
	services, err := c.serviceNames()
	if err != nil {
		return err
	}
	return replyWithList(c, services, (*api.JSONWriter).String)
}

func (c *call) operationsOf(service string) ([]query.Operation, error) {
	if service == "" {
		return nil, refusal.Invalid.Errorf("parameter service is required")
	}
	return read(c, func(ctx context.Context, sc signal.Scanner) ([]query.Operation, error) {
		return query.Operations(ctx, sc, service, c.window)
	})
}

func (c *call) operationNames() error {
	all, err := c.operationsOf(c.r.PathValue("service"))
	if err != nil {
		return err
	}
	all = slices.CompactFunc(all, func(a, b query.Operation) bool { return a.Name == b.Name })
	return replyWithList(c, all, func(w *api.JSONWriter, op query.Operation) { w.String(op.Name) })
}

func (c *call) operationsOfKind() ([]query.Operation, error) {
	all, err := c.operationsOf(c.r.Form.Get("service"))
	kind := strings.TrimPrefix(strings.ToLower(cmp.Or(c.r.Form.Get("spanKind"), c.r.Form.Get("span_kind"))), "span_kind_")
	return slices.DeleteFunc(all, func(op query.Operation) bool { return kind != "" && kind != op.Kind }), err
}

func (c *call) operations() error {
	all, err := c.operationsOfKind()
	if err != nil {
		return err
	}
	return replyWithList(c, all, writeOperation)
}

func writeOperation(w *api.JSONWriter, op query.Operation) {
	w.Raw(`{"name":`)
	w.String(op.Name)
	w.Raw(`,"spanKind":`)
	w.String(op.Kind)
	w.Raw("}")
}
