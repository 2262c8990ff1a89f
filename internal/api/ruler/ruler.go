// Package ruler serves rules: Prometheus's /api/v1/rules and /api/v1/alerts, silences, and
// the routes for loading rules: Pail's own, Mimir's and Loki's.
package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/rules"
	"pail/internal/rules/rulefile"
)

const timeout = 20 * time.Second

// notFound is answered with 404.
type notFound string

func (e notFound) Error() string { return string(e) }

const errNoFile = notFound("the tenant has no rule file with that name")

// call is one request.
type call struct {
	*rules.Ruler
	server *api.Server
	r      *http.Request
	tenant string
}

// text is a reply that is not JSON.
type text []byte

// changed is the reply to a change of the rules.
type changed struct {
	status   int
	warnings []string
}

// listing is data that may be long, and so writes itself in pieces.
type listing func(*api.JSONWriter)

// Register adds the routes to s.
func Register(s *api.Server, ruler *rules.Ruler) {
	route := func(pattern string, need api.Need, serve func(call, context.Context) (any, error)) {
		s.Handle(pattern, need, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), timeout)
			defer cancel()
			var data any
			tenant, err := s.Tenant(r.Header)
			if err == nil {
				data, err = serve(call{ruler, s, r, tenant}, rulefile.PaidBy(ctx, api.Payer(r)))
			}
			reply(w, data, err)
		})
	}
	route("GET /api/v1/rules", api.Read, call.rules)
	route("GET /api/v1/alerts", api.Read, call.alerts)
	route("GET /api/v1/silences", api.Read, call.listSilences)
	route("POST /api/v1/silences", api.Rules, call.addSilence)
	route("DELETE /api/v1/silences/{id}", api.Rules, call.endSilence)
	route("GET /api/v1/rules/files", api.Read, call.listFiles)
	route("GET /api/v1/rules/files/{name}", api.Read, call.getFile)
	route("PUT /api/v1/rules/files/{name}", api.Rules, call.putFile)
	route("DELETE /api/v1/rules/files/{name}", api.Rules, call.deleteFile)
	for path, kind := range map[string]rules.API{"/prometheus/config/v1/rules": rules.Mimir, "/loki/api/v1/rules": rules.Loki, "/api/prom/rules": rules.Loki} {
		in := func(serve func(namespaces, context.Context) (any, error)) func(call, context.Context) (any, error) {
			return func(c call, ctx context.Context) (any, error) { return serve(namespaces{c, kind}, ctx) }
		}
		route("GET "+path, api.Read, in(namespaces.list))
		route("GET "+path+"/{namespace}", api.Read, in(namespaces.list))
		route("GET "+path+"/{namespace}/{group}", api.Read, in(namespaces.getGroup))
		route("POST "+path+"/{namespace}", api.Rules, in(namespaces.setGroup))
		route("DELETE "+path+"/{namespace}", api.Rules, in(namespaces.deleteAll))
		route("DELETE "+path+"/{namespace}/{group}", api.Rules, in(namespaces.deleteGroup))
	}
}

func reply(w http.ResponseWriter, data any, err error) {
	if file, ok := data.(text); ok && err == nil {
		w.Header().Set("Content-Type", "application/yaml")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		_, _ = w.Write(file) // the client has gone
		return
	}
	w.Header().Set("Content-Type", api.JSON)
	if write, ok := data.(listing); ok && err == nil {
		out := api.NewJSONWriter(w)
		out.Raw(`{"status":"success","data":`)
		write(out)
		out.Raw("}\n")
		_ = out.Flush() // the client has gone
		return
	}
	body := map[string]any{"status": "success", "data": data}
	if err != nil {
		status := http.StatusNotFound
		if _, missing := errors.AsType[notFound](err); !missing {
			status = api.Status(w, err)
		}
		kind := map[int]string{http.StatusNotFound: "not_found", http.StatusInternalServerError: "internal"}[status]
		if kind == "" && refusal.Of(err).Retryable() {
			kind = "unavailable"
		} else if kind == "" {
			kind = "bad_data"
		}
		body = map[string]any{"status": "error", "errorType": kind, "error": err.Error()}
		w.WriteHeader(status)
	} else if change, ok := data.(changed); ok {
		body["data"] = nil
		if len(change.warnings) > 0 {
			body["warnings"] = change.warnings
		}
		w.WriteHeader(change.status)
	}
	_ = json.NewEncoder(w).Encode(body) // the client has gone
}

func (c call) listFiles(ctx context.Context) (any, error) {
	shelf, err := c.Library.Shelf(ctx, c.tenant)
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, f := range shelf.Files {
		names = append(names, f.Name)
	}
	return names, nil
}

func (c call) getFile(ctx context.Context) (any, error) {
	shelf, err := c.Library.Shelf(ctx, c.tenant)
	if err != nil {
		return nil, err
	} else if f, ok := shelf.File(c.r.PathValue("name")); ok {
		return text(f.Text), nil
	}
	return nil, errNoFile
}

// body pays for parsing it.
func (c call) body() ([]byte, error) {
	body, err := io.ReadAll(c.r.Body)
	if limit, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, refusal.TooLarge.Errorf("the file passes the limit of %d MiB: divide it", limit.Limit>>20)
	} else if err != nil {
		return nil, api.BodyError(err)
	} else if len(body) == 0 {
		return nil, refusal.Invalid.Errorf("the request's body must be a rule file")
	}
	return body, api.Payer(c.r)(rulefile.ParseBytes(body))
}

func (c call) putFile(ctx context.Context) (any, error) {
	language := strings.ToLower(c.r.URL.Query().Get("language"))
	if language != "" && language != "logql" {
		return nil, refusal.Invalid.Errorf(`language is %q, and can only be logql: for PromQL, add __name__=~".+" to each selector that names no metric`, language)
	}
	body, err := c.body()
	if err != nil {
		return nil, err
	}
	loaded, err := c.Library.Load(ctx, c.tenant, map[string][]byte{c.r.PathValue("name"): body}, rules.Reading{LogQL: language != ""})
	return changed{http.StatusOK, c.warnings(loaded)}, err
}

func (c call) warnings(loaded rules.Loaded) []string {
	return loaded.Warnings(c.Members.Current(), c.Undelivered(c.tenant))
}

func (c call) deleteFile(ctx context.Context) (any, error) {
	return nil, c.Library.Change(ctx, c.tenant, map[string][]byte{c.r.PathValue("name"): nil})
}
