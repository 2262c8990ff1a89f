package ruler

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/rules"
	"pail/internal/sched/regex"
)

func (c call) rules(ctx context.Context) (any, error) {
	form, err := url.ParseQuery(c.r.URL.RawQuery)
	if err != nil {
		return nil, refusal.Invalid.Errorf("the request's parameters: %w", err)
	}
	f, err := parseFilter(form, &regex.Budget{Pay: api.Payer(c.r)})
	if err != nil {
		return nil, err
	}
	chosen := page{filter: f}
	statuses, err := c.statuses(ctx, func(g *rules.Group) bool { return chosen.takes(ctx, g) })
	v := view{excludeAlerts: f.excludeAlerts, undelivered: c.Undelivered(c.tenant)}
	return listing(func(w *api.JSONWriter) {
		w.Raw(`{"groups":`)
		writeList(w, len(statuses), func(i int) { v.writeGroup(w, statuses[i], chosen.places[i]) })
		if chosen.next != "" {
			w.Raw(`,"groupNextToken":`)
			w.String(chosen.next)
		}
		w.Raw("}")
	}), cmp.Or(err, chosen.check())
}

// statuses pays for what a reply is made from, which a slow reader keeps long after the groups have gone on.
func (c call) statuses(ctx context.Context, wanted func(*rules.Group) bool) ([]rules.Status, error) {
	statuses, err := c.Status(ctx, c.tenant, wanted)
	if err != nil {
		return nil, err
	}
	var bytes int64
	for _, s := range statuses {
		bytes += s.Bytes()
	}
	return statuses, api.Payer(c.r)(bytes)
}

func (c call) alerts(ctx context.Context) (any, error) {
	statuses, err := c.statuses(ctx, func(g *rules.Group) bool {
		return g.Unread() || slices.ContainsFunc(g.Rules, func(r *rules.Rule) bool { return r.Alerting })
	})
	if err != nil {
		return nil, err
	}
	return listAlerts(statuses)
}

func listAlerts(statuses []rules.Status) (listing, error) {
	var alerts []*rules.Alert
	for _, s := range statuses {
		if s.Unread() {
			return nil, refusal.Busy.Errorf("this node cannot list the alerts of the rule file %s, so ask a query node with more memory: %s", s.File, s.Results[0].Error)
		}
		for _, result := range s.Results {
			for i := range result.Alerts {
				alerts = append(alerts, &result.Alerts[i])
			}
		}
	}
	return func(w *api.JSONWriter) {
		w.Raw(`{"alerts":`)
		writeList(w, len(alerts), func(i int) { writeAlert(w, alerts[i]) })
		w.Raw("}")
	}, nil
}
