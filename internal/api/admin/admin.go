// Package admin serves the routes that delete rows: Pail's own, and those that Prometheus and Loki document.
// All need the right manage, and act for the credential's tenant alone.
package admin

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"time"

	"pail/internal/api"
	"pail/internal/api/prom"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/deletion"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// Register adds the routes to s.
func Register(s *api.Server, deleter *deletion.Deleter) {
	handle := func(pattern string, refuse func(http.ResponseWriter, error), serve func(*call) (any, error)) {
		s.HandleWith(pattern, api.Manage, refuse, func(w http.ResponseWriter, r *http.Request) {
			var reply any
			q, err := s.Query(r, signal.Metrics)
			if err == nil {
				reply, err = serve(&call{Request: r, deleter: deleter, tenant: q.Tenant})
			}
			switch {
			case err != nil:
				refuse(w, err)
			case reply == nil:
				w.WriteHeader(http.StatusNoContent)
			default:
				api.WriteJSON(w, http.StatusOK, reply)
			}
		})
	}
	guarded := func(change func(*call) (any, error)) func(*call) (any, error) {
		return func(c *call) (any, error) {
			if err := s.CheckDeleter(c.Request); err != nil {
				return nil, err
			}
			return change(c)
		}
	}
	handle("GET /api/v1/deletions", api.Fail, (*call).list)
	handle("POST /api/v1/deletions", api.Fail, guarded((*call).delete))
	handle("POST /api/v1/deletions/preview", api.Fail, (*call).preview)
	handle("DELETE /api/v1/deletions/{id}", api.Fail, guarded((*call).lift))
	for _, method := range []string{"POST ", "PUT "} {
		handle(method+"/api/v1/admin/tsdb/delete_series", prom.Refuse, guarded((*call).deleteSeries))
		handle(method+"/api/v1/admin/tsdb/clean_tombstones", prom.Refuse, (*call).cleanTombstones)
		handle(method+lokiPath, api.Fail, guarded((*call).deleteLines))
	}
	handle("GET "+lokiPath, api.Fail, (*call).listForLoki)
	handle("DELETE "+lokiPath, api.Fail, (*call).cancel)
}

// wholeTenant is the value of the parameter signal that deletes all of a tenant's rows.
const wholeTenant = "whole-tenant"

// described is a deletion in a reply.
type described struct {
	ID        uint64    `json:"id,omitempty"`
	Tenant    string    `json:"tenant"`
	Signal    string    `json:"signal"`
	Selectors []string  `json:"selectors,omitempty"`
	Start     time.Time `json:"start,omitzero"`
	End       time.Time `json:"end,omitzero"`
	Made      time.Time `json:"made,omitzero"`
}

func describe(d catalog.Deletion) described {
	out := described{ID: d.ID, Tenant: d.Tenant, Signal: d.Kind.String(), Selectors: d.Selectors}
	if d.Kind == signal.WholeTenant {
		out.Signal = wholeTenant
	}
	if d.Start != math.MinInt64 {
		out.Start = time.Unix(0, d.Start).UTC()
	}
	if d.End != math.MaxInt64 {
		out.End = time.Unix(0, d.End).UTC()
	}
	if d.Since != 0 {
		out.Made = time.Unix(d.Since, 0).UTC()
	}
	return out
}

// asked reads the deletion that one of Pail's own routes is given. Only these take an end that is still to come.
func (c *call) asked() (signal.Deletion, error) {
	kinds := map[string]signal.Kind{"metrics": signal.Metrics, "logs": signal.Logs, "traces": signal.Traces, wholeTenant: signal.WholeTenant}
	kind, known := kinds[c.Form.Get("signal")]
	if !known {
		return signal.Deletion{}, refusal.Invalid.Errorf("the parameter signal must be metrics, logs, traces or %s", wholeTenant)
	}
	d, err := c.deletion(kind, c.Form[matchParam])
	return d, cmp.Or(c.only("signal", matchParam, "start", "end"), err)
}

func (c *call) delete() (any, error) {
	d, err := c.asked()
	if err != nil {
		return nil, err
	}
	stands, err := c.deleter.Delete(c.Context(), d, api.Payer(c.Request))
	return describe(stands), err
}

// counted is some rows in a preview.
type counted struct {
	Name     string    `json:"name"`
	Rows     int64     `json:"rows"`
	Oldest   int64     `json:"oldest_ms"`
	Newest   int64     `json:"newest_ms"`
	Examples []counted `json:"examples,omitempty"`
}

func (c *call) preview() (any, error) {
	d, err := c.asked()
	if err != nil {
		return nil, err
	}
	tallies, err := c.deleter.Preview(c.Context(), d, api.Payer(c.Request))
	var signals []counted
	for kind := range signal.Kinds {
		t := tallies[kind]
		total := counted{Name: kind.String(), Rows: t.Total.Rows, Oldest: t.Total.MinTime, Newest: t.Total.MaxTime}
		for _, e := range t.Examples {
			total.Examples = append(total.Examples, counted{Name: e.Name, Rows: e.Rows, Oldest: e.MinTime, Newest: e.MaxTime})
		}
		if d.Kind == signal.WholeTenant || d.Kind == kind {
			signals = append(signals, total)
		}
	}
	reply := map[string]any{"deletion": describe(catalog.Deletion{Deletion: d}), "signals": signals}
	if err != nil || c.Form.Has("end") { // whoever gives an end means to spare the rest, and that may be too much to count
		return reply, err
	}
	later, err := c.deleter.Spared(c.Context(), d, api.Payer(c.Request))
	if later.Rows > 0 {
		reply["after_end"] = counted{Name: d.Kind.String(), Rows: later.Rows, Oldest: later.MinTime, Newest: later.MaxTime}
	}
	return reply, err
}

func (c *call) list() (any, error) {
	storedBy, err := c.number("stored_by")
	id, idErr := c.number("id")
	if err := cmp.Or(err, idErr); err != nil {
		return nil, err
	}
	report, err := c.deleter.Survey(c.Context(), c.tenant, storedBy, func(d catalog.Deletion) bool { return id == 0 || d.ID == uint64(id) })
	type progress struct {
		described
		Gone     bool     `json:"gone"`
		Segments int      `json:"segments_left"`
		Blocks   int      `json:"blocks_left"`
		Damaged  []string `json:"damaged_left,omitempty"`
	}
	all := []progress{}
	for _, p := range report.Deletions {
		all = append(all, progress{describe(p.Deletion), p.Gone(), p.Segments, p.Blocks, p.Damaged})
	}
	return map[string]any{"deletions": all, "stored_by": report.Newest}, err
}

func (c *call) lift() (any, error) {
	id, err := strconv.ParseUint(c.PathValue("id"), 10, 64)
	if err != nil {
		return nil, refusal.Invalid.Errorf("%.50q is not the id of a deletion", c.PathValue("id"))
	}
	storedBy, err := c.number("stored_by")
	if err := cmp.Or(c.only("stored_by"), err); err != nil {
		return nil, err
	}
	lifted, storedBy, err := c.deleter.Lift(c.Context(), c.tenant, id, storedBy)
	return map[string]any{"lifted": lifted, "stored_by": storedBy}, err
}

// of returns a test for the deletions that concern a signal.
func of(kind signal.Kind) func(catalog.Deletion) bool {
	return func(d catalog.Deletion) bool { return d.Concerns(kind, keys.All) }
}
