package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/api"
	"pail/internal/cluster/calls"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// vitals is what this node tells a peer that asks how it is doing.
func (n *Node) vitals() (*calls.Vitals, error) {
	telemetry, ok := n.cfg.Registerer.(prometheus.Gatherer)
	if !ok {
		return nil, errors.New("this node keeps no telemetry")
	}
	v, err := inspect.ReadVitals(telemetry)
	n.recent.AddTo(v)
	v.Shut, v.Now = n.guard.Stale(), time.Now().UnixMilli()
	if damage := n.catalog.Damage(); damage != nil {
		inspect.Complain(v, inspect.CatalogDamaged, damage.Error(), 0)
	}
	if trouble := n.cfg.Watch.Trouble(); trouble != nil {
		inspect.Complain(v, inspect.BucketFailing, bucket.Diagnose(trouble).String(), 0)
	}
	return v, err
}

// peerIsShut reports whether a member says that it refuses all clients.
func (n *Node) peerIsShut(ctx context.Context, m catalog.Member) bool {
	v, err := n.cluster.AskVitals(ctx, m)
	return err == nil && v.Shut
}

// zoneOf returns a peer's zone, if the roster lists it.
func (n *Node) zoneOf(id commit.NodeID) (string, bool) {
	m, listed := n.catalog.Roster().Member(id)
	return m.Zone, listed
}

// overview returns the handler of GET /api/v1/cluster.
func (n *Node) overview() http.HandlerFunc {
	monitor := inspect.NewMonitor(n.life, n.catalog, n.cluster.AskVitals)
	return func(w http.ResponseWriter, r *http.Request) {
		overview, err := monitor.Overview(r.Context())
		if err != nil {
			api.Fail(w, err)
			return
		}
		api.WriteJSON(w, http.StatusOK, struct {
			*inspect.Overview
			Departed []inspect.AbsentState `json:"departed"`
		}{overview, n.departed.From(n.catalog.Roster())})
	}
}
