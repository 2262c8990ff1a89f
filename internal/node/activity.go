package node

import (
	"errors"
	"net/http"

	"pail/internal/activity"
	"pail/internal/api"
	"pail/internal/signal"
)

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
			var reply any
			tenants, err := s.Tenants(r.Header)
			if err == nil {
				reply, err = serve(r, activity.Inspector{Members: n.catalog.Roster().Members, Ask: n.cluster.Inquire, Tenants: tenants, Charge: api.Payer(r)})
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
	handle("GET /api/v1/usage", func(r *http.Request, i activity.Inspector) (any, error) { return i.Usage(r.Context()) })
	handle("GET /api/v1/queries", func(r *http.Request, i activity.Inspector) (any, error) { return i.Queries(r.Context()) })
	handle("DELETE /api/v1/queries/{id}", func(r *http.Request, i activity.Inspector) (any, error) {
		return i.Stop(r.Context(), r.PathValue("id"))
	})
}
