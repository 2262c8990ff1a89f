package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/activity"
	"pail/internal/api"
	"pail/internal/audit"
	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// activityTimeout bounds a request for usage or events, which the bucket may hold up.
const activityTimeout = time.Minute

func (n *Node) wireActivity() {
	members := func() int { return len(n.catalog.Roster().Members) }
	passed := func() time.Time {
		if !n.cluster.Leads() {
			return time.Time{}
		}
		return n.catalog.Current().Passed()
	}
	n.run(n.chores, func(ctx context.Context) { n.book.Run(ctx, members, passed) })
	promauto.With(n.cfg.Registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "pail_unrecorded_queries_total", Help: "Queries whose events found no room while the bucket was down.",
	}, func() float64 { return float64(n.book.Queries.Lost()) })
	if n.cfg.Registerer != nil {
		n.cfg.Registerer.MustRegister(seriesGauges(n.activeSeries))
	}
}

// storeActivity is for a node that is ending.
func (n *Node) storeActivity(ctx context.Context) {
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := n.book.Store(ctx); err != nil {
		n.cfg.Log.Warn("this node's last usage and queries are not recorded", "err", err)
	}
}

// wrote is told how each write has ended.
func (n *Node) wrote(tenant string, w signal.Write, err error) {
	n.recent.Wrote(tenant, w, err)
	if w.AlwaysNew {
		n.refusals.alwaysNew.Inc()
	}
	if tenant != "" {
		n.book.Wrote(tenant, w, err)
	}
}

// handleActivity adds the routes that tell what the request's tenants are doing, on all nodes.
func (n *Node) handleActivity(s *api.Server) {
	handle := func(pattern string, serve func(*http.Request, activity.Inspector) (any, error)) {
		s.Handle(pattern, api.Manage, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), activityTimeout)
			defer cancel()
			var reply any
			tenants, err := s.Tenants(r.Header)
			if err == nil {
				reply, err = serve(r.WithContext(ctx), activity.Inspector{Client: n.client, Members: n.catalog.Roster().Members, Ask: n.cluster.Inquire, Tenants: tenants, Charge: api.Payer(r)})
			}
			switch {
			case errors.Is(err, activity.ErrNotRunning):
				http.Error(w, err.Error(), http.StatusNotFound)
			case err != nil:
				api.Fail(w, err)
			default:
				api.WriteJSON(w, http.StatusOK, reply)
			}
		})
	}
	handle("GET /api/v1/usage", func(r *http.Request, i activity.Inspector) (any, error) {
		return i.Usage(r.Context(), r.URL.Query().Get("month"))
	})
	for name, kind := range map[string]audit.Kind{"changes": audit.Changes, "queries": audit.Queries} {
		handle("GET /api/v1/audit/"+name, func(r *http.Request, i activity.Inspector) (any, error) {
			search, err := searchIn(r.URL.Query())
			if err = cmp.Or(err, i.Charge(audit.SearchBytes)); err != nil {
				return nil, err
			}
			search.Kind = kind
			search.Tenants = i.Tenants
			return search.Run(r.Context(), n.client)
		})
	}
	handle("GET /api/v1/queries", func(r *http.Request, i activity.Inspector) (any, error) { return i.Queries(r.Context()) })
	handle("DELETE /api/v1/queries/{id}", func(r *http.Request, i activity.Inspector) (any, error) {
		return i.Stop(r.Context(), r.PathValue("id"))
	})
}

// searchIn reads the parameters of a search for events.
func searchIn(parameters url.Values) (search audit.Search, err error) {
	for name := range parameters {
		switch value := parameters.Get(name); {
		case value == "" || name == "commit_token":
		case name == "start":
			search.Start, err = time.Parse(time.RFC3339, value)
		case name == "end":
			search.End, err = time.Parse(time.RFC3339, value)
		case name == "limit":
			search.Limit, err = strconv.Atoi(value)
		default:
			err = errors.ErrUnsupported
		}
		if err != nil {
			return search, refusal.Invalid.Errorf("the parameter %.60q is wrong: give only start and end, in RFC 3339, and limit", name)
		}
	}
	return search, nil
}
