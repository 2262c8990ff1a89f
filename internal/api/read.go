package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
)

const maxQueryBytes = 4 << 20

// Query is QueryAcross for a route that acts for one tenant.
func (s *Server) Query(r *http.Request, kind signal.Kind) (signal.Query, error) {
	q, err := s.QueryAcross(r, kind)
	if q.Across != nil {
		return signal.Query{}, errOneTenant
	}
	return q, err
}

// QueryAcross returns what the request's headers and parameters ask of its snapshot, which may span tenants.
// A caller that knows which keys it will scan should Narrow it.
func (s *Server) QueryAcross(r *http.Request, kind signal.Kind) (q signal.Query, err error) {
	q = signal.Query{Kind: kind, Keys: keys.All, Only: narrowingsIn(r), OverRange: strings.HasSuffix(r.URL.Path, "/query_range")}
	var tenants []string
	if q.Tenant, tenants, err = tenantsOf(r.Header); err != nil {
		return q, err
	}
	for _, tenant := range tenants {
		q.Across = append(q.Across, signal.Scope{Tenant: tenant, Keys: keys.All})
	}
	if err := parseForm(r); err != nil {
		return q, BodyError(fmt.Errorf("read the parameters: %w", err))
	}
	q.Asked = askedIn(r)
	for _, lists := range [][]string{r.Header.Values(HeaderToken), r.Form["commit_token"]} {
		for _, list := range lists {
			for token := range strings.SplitSeq(list, ",") {
				if token = strings.TrimSpace(token); token != "" {
					q.Tokens = append(q.Tokens, token)
				}
			}
		}
	}
	q.Uncached = strings.Contains(strings.ToLower(r.Header.Get("Cache-Control")), "no-store")
	switch level := r.Header.Get(HeaderConsistency); strings.ToLower(level) {
	case "", "bounded":
	case "strong":
		q.Consistency = signal.Strong
	case "any":
		q.Consistency = signal.Any
	default:
		return q, refusal.Invalid.Errorf("%s is %q: use bounded, strong or any", HeaderConsistency, level)
	}
	return q, nil
}

// askedIn knows each protocol's name for its query. Jaeger's has none, but only parameters.
func askedIn(r *http.Request) *signal.Asked {
	body, _ := r.Body.(*form)
	if body != nil && body.asked != nil {
		return body.asked
	}
	f := r.Form
	asked := &signal.Asked{
		Path: r.URL.Path, Text: cmp.Or(f.Get("query"), f.Get("q"), f.Get("match[]"), f.Get("selector"), r.URL.RawQuery),
		Start: f.Get("start"), End: cmp.Or(f.Get("end"), f.Get("time")), Step: f.Get("step"),
	}
	if body != nil {
		body.asked = asked
	}
	return asked
}

// BodyError classifies a failure to read the body of a request that is not a write. A timeout may be the fault of a node that was paused.
func BodyError(err error) error {
	if refusal.Of(err) == refusal.Unavailable && !errors.Is(err, os.ErrDeadlineExceeded) {
		return refusal.Invalid.Errorf("%w", err)
	}
	return err
}

// Read is Backend.Read, and also puts the warnings in the reply's headers. The
// query's memory stays charged until the handler has sent the reply.
// run may be called more than once, so it must not write the reply unless q Streams.
func (s *Server) Read(ctx context.Context, w http.ResponseWriter, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if reply, ok := w.(*recorder); ok {
		if q.Streams {
			reply.unsent.Free() // nothing will be sent of an earlier read
		}
		ctx = reply.unsent.Context(ctx)
	}
	warnings, err := s.Backend.Read(ctx, q, run)
	if err != nil {
		return warnings, err // the handler may read again, and the age of that answer is another
	}
	for _, warning := range warnings {
		addWarning(w, warning)
	}
	return warnings, nil
}

func addWarning(w http.ResponseWriter, text string) {
	w.Header().Add("Warning", "110 pail "+strconv.QuoteToASCII(text))
}
